/** The identity, checkpoints, fencing and durability of a database, for every kind of branch. */
@NullMarked
package dev.quorate.jdbc.internal.core;

import org.jspecify.annotations.NullMarked;
