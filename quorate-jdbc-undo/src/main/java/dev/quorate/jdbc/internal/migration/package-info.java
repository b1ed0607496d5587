/** Internal. Protects undecided writes from migrations that do not use the wrapper. */
@NullMarked
package dev.quorate.jdbc.internal.migration;

import org.jspecify.annotations.NullMarked;
