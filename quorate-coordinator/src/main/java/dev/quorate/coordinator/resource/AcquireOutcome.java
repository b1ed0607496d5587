package dev.quorate.coordinator.resource;

import dev.quorate.protocol.wire.Status;

/** The result of an acquire command: an answer, or the waiter that it became. */
public sealed interface AcquireOutcome
    permits AcquireOutcome.Answer, AcquireOutcome.NotEnlisted, Waiter {
  record Answer(Status status) implements AcquireOutcome {}

  /** This group is also the transaction's home, and has refused the branch (M3). */
  record NotEnlisted(boolean isOverLimit) implements AcquireOutcome {}
}
