/**
 * Internal. Computes the read keys of a statement, which match every undecided transaction whose
 * writes it may have seen. See journal/decisions/reads/read-keys.md.
 */
@NullMarked
package dev.quorate.jdbc.internal.reads;

import org.jspecify.annotations.NullMarked;
