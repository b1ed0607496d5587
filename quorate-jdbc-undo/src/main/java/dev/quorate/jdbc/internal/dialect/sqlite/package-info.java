/** The SQLite dialect. */
@NullMarked
package dev.quorate.jdbc.internal.dialect.sqlite;

import org.jspecify.annotations.NullMarked;
