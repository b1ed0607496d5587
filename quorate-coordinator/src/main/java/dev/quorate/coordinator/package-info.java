/** The transaction and resource state machines, and their leader logic. */
@NullMarked
package dev.quorate.coordinator;

import org.jspecify.annotations.NullMarked;
