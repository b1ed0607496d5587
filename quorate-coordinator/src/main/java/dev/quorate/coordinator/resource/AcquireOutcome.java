package dev.quorate.coordinator.resource;

import dev.quorate.protocol.wire.Status;

/** The result of an acquire command: an answer, or the waiter that it became. */
public sealed interface AcquireOutcome permits AcquireOutcome.Answer, Waiter {
  record Answer(Status status) implements AcquireOutcome {}
}
