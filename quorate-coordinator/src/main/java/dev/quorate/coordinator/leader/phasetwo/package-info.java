/** Delivery of phase-two orders to the instances of a service. */
@NullMarked
package dev.quorate.coordinator.leader.phasetwo;

import org.jspecify.annotations.NullMarked;
