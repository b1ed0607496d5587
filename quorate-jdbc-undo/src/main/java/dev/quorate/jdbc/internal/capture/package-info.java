/** Internal. Executes a statement and records exactly the rows that it changes. */
@NullMarked
package dev.quorate.jdbc.internal.capture;

import org.jspecify.annotations.NullMarked;
