/** The entry point for a node: one replica of one group. */
@NullMarked
package dev.quorate.coordinator.replica;

import org.jspecify.annotations.NullMarked;
