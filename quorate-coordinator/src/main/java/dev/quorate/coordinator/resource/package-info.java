/** The resource group's state machine: locks, waiters and the backlog of phase two. */
@NullMarked
package dev.quorate.coordinator.resource;

import org.jspecify.annotations.NullMarked;
