/** Client connections at a leader, and the batching of their replies. */
@NullMarked
package dev.quorate.coordinator.leader.session;

import org.jspecify.annotations.NullMarked;
