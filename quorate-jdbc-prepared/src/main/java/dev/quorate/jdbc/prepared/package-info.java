/** Branches that are a database's own prepared transactions. */
@NullMarked
package dev.quorate.jdbc.prepared;

import org.jspecify.annotations.NullMarked;
