/** Internal. The undo record, its encoding and the tables that store it. */
@NullMarked
package dev.quorate.jdbc.internal.undo;

import org.jspecify.annotations.NullMarked;
