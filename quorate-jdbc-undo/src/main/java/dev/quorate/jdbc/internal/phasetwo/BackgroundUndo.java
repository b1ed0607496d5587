package dev.quorate.jdbc.internal.phasetwo;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.internal.session.SessionSource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one large or slow undo at a time on a second connection, so that it delays no other order.
 * Batches report it as blocked until one finds its barriers. After a conflict or a failure, and
 * while the pool has no connection, the next batch applies it instead. Thread-safe.
 */
final class BackgroundUndo {
  /** In the worst case, each change takes a round trip. */
  static final int MIN_CHANGE_COUNT = 2_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundUndo.class);
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_FAILED_ID_COUNT = 1_000;

  private final SessionSource sessions;
  private final UndoAttempts attempts;
  private final BiFunction<PhaseTwoSession, PhaseTwoBatch, PhaseTwoReport> batchRunner;
  private final Cache<Long, Boolean> failedIds =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FAILED_ID_COUNT).build();

  /** The undo that has a thread, which applies it if it connects by the deadline. */
  private @Nullable Undo startedUndo;

  private long connectionDeadlineNanos;
  private boolean isConnected;

  BackgroundUndo(
      SessionSource sessions,
      UndoAttempts attempts,
      BiFunction<PhaseTwoSession, PhaseTwoBatch, PhaseTwoReport> batchRunner) {
    this.sessions = sessions;
    this.attempts = attempts;
    this.batchRunner = batchRunner;
  }

  synchronized boolean isRunning(long transactionId) {
    return startedUndo != null && startedUndo.transactionId() == transactionId && !hasTimedOut();
  }

  /** Starts {@code undo} unless another is running. Returns false if the caller must apply it. */
  synchronized boolean tryDeferUndo(Undo undo, long term) {
    if (failedIds.getIfPresent(undo.transactionId()) != null) {
      return false;
    }
    if (startedUndo == null) {
      PhaseTwoWorker.THREADS.execute(() -> runUndo(undo, term));
      startedUndo = undo;
      connectionDeadlineNanos = System.nanoTime() + CONNECTION_TIMEOUT.toNanos();
    }
    return !hasTimedOut();
  }

  private boolean hasTimedOut() {
    return !isConnected && System.nanoTime() - connectionDeadlineNanos > 0;
  }

  private void runUndo(Undo undo, long term) {
    PhaseTwoBatch batch = new PhaseTwoBatch(term, List.of(), List.of(), List.of(undo), List.of());
    UndoAttempts.SlowUndo earlierTimeout = attempts.findSlowUndo(undo.transactionId());
    boolean hasFailed = true;
    try (PhaseTwoSession session = new PhaseTwoSession(sessions, /* retainsConnection= */ true)) {
      if (recordConnection()
          && batchRunner.apply(session, batch) instanceof PhaseTwoReport.Applied report) {
        hasFailed = !report.conflicts().isEmpty();
      }
    } catch (SQLException failure) {
      LOGGER.debug("The pool has no second connection for a large undo", failure);
    } finally {
      // After a network timeout, the next attempt would delay the other orders even longer.
      recordEnd(
          undo,
          hasFailed && Objects.equals(earlierTimeout, attempts.findSlowUndo(undo.transactionId())));
    }
  }

  private synchronized boolean recordConnection() {
    isConnected = !hasTimedOut();
    return isConnected;
  }

  private synchronized void recordEnd(Undo undo, boolean hasFailed) {
    if (hasFailed) {
      failedIds.put(undo.transactionId(), true);
    }
    startedUndo = null;
    isConnected = false;
  }
}
