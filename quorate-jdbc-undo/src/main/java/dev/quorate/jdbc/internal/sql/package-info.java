/**
 * Internal. Splits statements into clauses and keeps their text, without interpreting expressions.
 */
@NullMarked
package dev.quorate.jdbc.internal.sql;

import org.jspecify.annotations.NullMarked;
