package dev.quorate.coordinator.diagnosis;

import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** One event of a transaction, as one leader saw it. An id is 0 where none applies. */
public sealed interface DiagnosticRecord {
  long transactionId();

  /** The node's wall clock at the end of the event, in milliseconds since the epoch. */
  long timeMs();

  /**
   * The home group's decision.
   *
   * @param rollbackCause null for a commit
   * @param unvotedResourceId the resource of the first member without a vote
   */
  record Decision(
      long transactionId,
      long timeMs,
      long durationMs,
      @Nullable RollbackCause rollbackCause,
      long unvotedResourceId)
      implements DiagnosticRecord {}

  /** A client's request for rollback, or its FAILED vote. {@code reason} may be empty. */
  record Failure(
      long transactionId,
      long timeMs,
      String clientName,
      RollbackCause cause,
      long resourceId,
      String reason)
      implements DiagnosticRecord {}

  /** A wait for {@code key} or, if that is empty, for the writers of rows that were read. */
  record LockWait(
      long transactionId,
      long timeMs,
      long durationMs,
      long resourceId,
      String key,
      long blockerTransactionId,
      Status result)
      implements DiagnosticRecord {}

  /** Progress in one resource. {@code heldMs} is the age of the locks that the step released. */
  record BranchStep(long transactionId, long timeMs, long resourceId, Kind kind, long heldMs)
      implements DiagnosticRecord {
    public enum Kind {
      JOINED,
      VOTED,
      RELEASED,
      UNDONE
    }
  }
}
