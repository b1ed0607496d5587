/** What all subsystems of one leader share: its term, clock, proposals and counters. */
@NullMarked
package dev.quorate.coordinator.leader.context;

import org.jspecify.annotations.NullMarked;
