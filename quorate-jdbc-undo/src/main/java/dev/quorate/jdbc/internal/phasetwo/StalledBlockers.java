package dev.quorate.jdbc.internal.phasetwo;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the sessions of phase two's account that block an undo and whose client has been silent for
 * the idle-transaction timeout. The server ends neither a local transaction nor a branch whose
 * instance was paused within a pipeline. Thread-safe.
 */
final class StalledBlockers {
  private static final Logger LOGGER = LoggerFactory.getLogger(StalledBlockers.class);

  /** InnoDB refreshes its lock tables only after 100 ms without a reader. */
  private static final long POLL_INTERVAL_MS = 120;

  /** Stands for a transaction's id while the term is raised. */
  static final long TERM_ID = 0;

  /** One attempt of an undo, or of a statement that must precede it. */
  @FunctionalInterface
  interface UndoAttempt {
    void runAttempt() throws SQLException;
  }

  private final SessionSource sessions;
  private final Cache<Long, Long> firstTimeoutNanosById =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofMinutes(5))
          .build();

  StalledBlockers(SessionSource sessions) {
    this.sessions = sessions;
  }

  /** Only a second connection can see whom {@code session} waits for. */
  void runUndo(Session session, long transactionId, UndoAttempt attempt) throws SQLException {
    CountDownLatch attemptEnd = new CountDownLatch(1);
    Long firstTimeoutNanos = firstTimeoutNanosById.getIfPresent(transactionId);
    Duration timeout = sessions.getIdleTransactionTimeout();
    try {
      if (firstTimeoutNanos != null && System.nanoTime() - firstTimeoutNanos > timeout.toNanos()) {
        String query =
            session.getDialect().formatStalledBlockerQuery(session.getConnection(), timeout);
        if (query != null) {
          PhaseTwoWorker.THREADS.execute(() -> terminateBlockers(query, attemptEnd));
        }
      }
      attempt.runAttempt();
      firstTimeoutNanosById.invalidate(transactionId);
    } catch (SQLException failure) {
      if (session.getDialect().classifyFailure(failure) == FailureKind.LOCK_TIMEOUT) {
        firstTimeoutNanosById.asMap().putIfAbsent(transactionId, System.nanoTime());
      }
      throw failure;
    } finally {
      attemptEnd.countDown();
    }
  }

  private void terminateBlockers(String query, CountDownLatch attemptEnd) {
    try (Session session = sessions.openSession()) {
      do {
        for (String sql : Queries.queryStrings(session.getConnection(), query)) {
          LOGGER.warn(
              "A session has blocked an undo beyond the idle-transaction timeout; running {}", sql);
          Queries.executeSql(session.getConnection(), sql);
        }
      } while (!attemptEnd.await(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS));
    } catch (SQLException failure) {
      LOGGER.warn("An undo is blocked, and ending its blocker failed: {}", failure.getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
