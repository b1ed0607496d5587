/** Data structures that both state machines use. */
@NullMarked
package dev.quorate.coordinator.collection;

import org.jspecify.annotations.NullMarked;
