package dev.quorate.server.admin;

import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a recent transaction rolled back or was slow.
 *
 * @param outcome COMMITTED or ROLLED_BACK
 * @param beginTimeMs in milliseconds since the epoch
 * @param durationMs from the begin to the decision
 * @param resourceName the database that {@code reason} names, if any
 * @param key the row that {@code reason} names, if any
 */
public record TransactionDiagnosis(
    long transactionId,
    Status outcome,
    @Nullable RollbackCause rollbackCause,
    long beginTimeMs,
    long durationMs,
    String reason,
    @Nullable String resourceName,
    @Nullable String key,
    List<Step> timeline) {

  /** An event at {@code offsetMs} after the begin. */
  public record Step(
      long offsetMs,
      @Nullable String resourceName,
      String description,
      @Nullable Long blockerTransactionId) {}
}
