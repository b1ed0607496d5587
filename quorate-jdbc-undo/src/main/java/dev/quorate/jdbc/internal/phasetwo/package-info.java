/** Internal. Applies the coordinator's commit and undo orders to a database. */
@NullMarked
package dev.quorate.jdbc.internal.phasetwo;

import org.jspecify.annotations.NullMarked;
