/** The SQLite dialect. */
@NullMarked
package dev.quorate.jdbc.dialect.sqlite;

import org.jspecify.annotations.NullMarked;
