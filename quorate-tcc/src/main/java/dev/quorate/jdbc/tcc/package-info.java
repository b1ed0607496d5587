/** The storage of try-confirm-cancel branches in a SQL database. */
@NullMarked
package dev.quorate.jdbc.tcc;

import org.jspecify.annotations.NullMarked;
