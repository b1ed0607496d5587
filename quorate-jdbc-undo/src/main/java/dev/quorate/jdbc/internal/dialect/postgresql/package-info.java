/** The dialect of PostgreSQL 14 and later. */
@NullMarked
package dev.quorate.jdbc.internal.dialect.postgresql;

import org.jspecify.annotations.NullMarked;
