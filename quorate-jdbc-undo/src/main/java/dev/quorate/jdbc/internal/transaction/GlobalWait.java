package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.capture.MarginConflictException;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One step's waits for other global transactions, which share one timeout. */
final class GlobalWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Bounds a wait that the coordinator's deadlock detection does not see. */
  private static final Duration MAX_SCAN_VALIDATION_WAIT = Duration.ofSeconds(1);

  private final Participant participant;
  private final SessionHolder holder;
  private final CommitConditions conditions;
  private final Duration timeout;
  private final boolean isQueryTimeout;
  private final long deadlineNanos;
  private long remainingScanWaitNanos = MAX_SCAN_VALIDATION_WAIT.toNanos();

  GlobalWait(
      Participant participant, SessionHolder holder, CommitConditions conditions, WaitLimit limit) {
    this.participant = participant;
    this.holder = holder;
    this.conditions = conditions;
    Duration queryTimeout = Duration.ofSeconds(limit.queryTimeoutSeconds());
    isQueryTimeout =
        !queryTimeout.isZero() && queryTimeout.compareTo(participant.lockWaitTimeout()) < 0;
    timeout = isQueryTimeout ? queryTimeout : participant.lockWaitTimeout();
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  void checkDeadline() throws SQLException {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw createTimeout(null);
    }
  }

  /**
   * Waits for {@code missing} and for the writers on which a read depends, without a connection
   * unless the application depends on its state. No database transaction may be open.
   *
   * @return whether the locks are granted and all reads are valid
   */
  boolean awaitConditions(LockSet missing) throws SQLException {
    ReadTracker tracker = conditions.getReads();
    awaitScanValidations(tracker);
    List<RecordedRead> reads = tracker.listReads();
    ReadTracker.RequestBatch batch = tracker.createRequestBatch(reads, conditions.getLocks());
    while (batch.needsPolling()) {
      checkDeadline();
      sleepForPollInterval();
      batch = tracker.createRequestBatch(reads, conditions.getLocks());
    }
    List<RecordedRead.Request> requests = batch.requests();
    // Marks may be granted before the wait ends, and readers would then wait for this transaction.
    LockSet awaited = requests.isEmpty() ? missing : missing.withoutMarks();
    boolean isConfirmed =
        (CommitConditions.isEmpty(awaited) && requests.isEmpty())
            || awaitConfirmation(awaited, requests);
    if (!reads.isEmpty() && reads.stream().anyMatch(RecordedRead::isStale)) {
      awaitScanValidations(tracker);
      return false;
    }
    return isConfirmed;
  }

  /**
   * Waits until the margin of the addition of {@code conflict} may have fallen. No database
   * transaction may be open.
   */
  void awaitEarlierAmounts(BranchLocks branch, MarginConflictException conflict)
      throws SQLException {
    checkDeadline();
    try {
      runWait(
          () ->
              branch.awaitEarlierAmounts(
                  conflict,
                  Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())).plusMillis(1)));
    } catch (QuorateException refusal) {
      if (isQueryTimeout && refusal.getCode() == ErrorCode.LOCK_WAIT_TIMEOUT) {
        throw createTimeout(refusal);
      }
      throw refusal;
    }
  }

  /** Waits for the answers of {@link ScanValidator}, which ignore writers that followed a scan. */
  private void awaitScanValidations(ReadTracker tracker) throws SQLException {
    List<CompletableFuture<Void>> validations = tracker.listPendingScanValidations();
    long startNanos = System.nanoTime();
    long timeoutNanos = Math.min(remainingScanWaitNanos, (deadlineNanos - startNanos) / 2);
    // The wait is optional, so it must not fail for lack of a permit.
    if (!validations.isEmpty() && timeoutNanos > 0 && !holder.isPinned()) {
      holder.releaseSession();
      try {
        FutureWaits.getResult(
            CompletableFuture.allOf(validations.toArray(CompletableFuture[]::new)),
            timeoutNanos,
            TimeUnit.NANOSECONDS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException ignored) {
        // The transaction's own request validates the scans.
      }
      remainingScanWaitNanos -= System.nanoTime() - startNanos;
    }
    tracker.applyScanValidations();
  }

  private boolean awaitConfirmation(LockSet missing, List<RecordedRead.Request> requests)
      throws SQLException {
    for (TransactionContext suspended : TransactionContext.listSuspended()) {
      if (conditions.isBlockedOnlyBy(
          participant.resource().openBranch(suspended), missing, requests)) {
        throw SqlErrors.createSerializationFailure(
            "it reads or writes rows of global transaction "
                + suspended
                + ", which this thread has suspended; do that inside the transaction or after its end",
            null);
      }
    }
    boolean hasPermit = prepareWait();
    try {
      long remainingMs = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
      return conditions.awaitConfirmation(
          missing, requests, Duration.ofMillis(Math.max(0, remainingMs) + 1));
    } catch (QuorateException refusal) {
      if (isQueryTimeout && refusal.getCode() == ErrorCode.LOCK_WAIT_TIMEOUT) {
        throw createTimeout(refusal);
      }
      throw refusal;
    } finally {
      endWait(hasPermit);
    }
  }

  /** Sleeps without a connection, unless the application depends on its state. */
  void sleepForPollInterval() throws SQLException {
    boolean hasPermit = prepareWait();
    try {
      Thread.sleep(POLL_INTERVAL.toMillis());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw SqlErrors.createSerializationFailure(
          "its thread was interrupted in a wait for a global transaction", interruption);
    } finally {
      endWait(hasPermit);
    }
  }

  /** Runs {@code wait} without a connection, unless the application depends on its state. */
  void runWait(Runnable wait) throws SQLException {
    boolean hasPermit = prepareWait();
    try {
      wait.run();
    } finally {
      endWait(hasPermit);
    }
  }

  /** Releases the connection, or takes a permit to keep it. Returns whether it took a permit. */
  private boolean prepareWait() throws SQLException {
    if (conditions.getLocks() instanceof BranchLocks branch) {
      branch.reportWait();
    }
    if (!holder.isPinned()) {
      holder.releaseSession();
      return false;
    } else if (!participant.waiterPermits().tryAcquire()) {
      throw SqlErrors.createSerializationFailure(
          "too many connections with open results or session settings wait for global locks", null);
    }
    return true;
  }

  private void endWait(boolean hasPermit) {
    if (hasPermit) {
      participant.waiterPermits().release();
    }
  }

  private SQLException createTimeout(@Nullable Throwable cause) {
    String reason =
        "the rows that it reads or writes were not free of undecided global transactions within "
            + timeout.toMillis()
            + " ms";
    return isQueryTimeout
        ? participant
            .sessions()
            .getDialect()
            .createQueryTimeout("The statement timed out: " + reason, cause)
        : SqlErrors.createSerializationFailure(reason, cause);
  }
}
