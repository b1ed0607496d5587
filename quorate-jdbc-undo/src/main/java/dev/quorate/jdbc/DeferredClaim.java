package dev.quorate.jdbc;

import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadSet;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.protocol.Timeouts;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims the database of an instance that has started during an outage, as soon as the resource
 * group answers. The database may be an outdated copy with writes that were undone since, which the
 * coordinator's checks would not report. Thread-safe.
 */
final class DeferredClaim {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredClaim.class);

  private final SessionSource sessions;
  private final DatabaseGuard guard;
  private final CompletableFuture<Boolean> acceptance = new CompletableFuture<>();
  private volatile @Nullable SQLException refusal;
  private volatile boolean isClosed;

  DeferredClaim(SessionSource sessions, DatabaseGuard guard) {
    this.sessions = sessions;
    this.guard = guard;
    if (guard.hasAcceptedServer()) {
      acceptance.complete(true);
    }
  }

  /** Returns a future that is complete once the coordinator has accepted the database. */
  CompletableFuture<Boolean> getAcceptance() {
    return acceptance;
  }

  /** Starts a thread that runs until the acceptance, unless the startup has made the claim. */
  void startClaim(Resource resource) {
    if (!acceptance.isDone()) {
      Thread thread = new Thread(() -> retryClaim(resource), "quorate-claim");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Fails with the error that would have stopped a startup outside an outage. */
  void checkDatabase() throws SQLException {
    SQLException cause = refusal;
    if (cause != null) {
      throw new SQLNonTransientException(cause.getMessage(), cause.getSQLState(), cause);
    }
  }

  void close() {
    isClosed = true;
  }

  private void retryClaim(Resource resource) {
    try {
      while (!isClosed && !tryClaim(resource)) {
        Thread.sleep(Timeouts.FAILOVER_MS);
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryClaim(Resource resource) {
    try {
      // The probe waits for the group without a connection.
      resource.check(List.of(), List.of(new ReadSet(0, List.of())), Duration.ZERO);
      try (Session session = sessions.openSession()) {
        guard.verifySession(session);
      }
      refusal = null;
      acceptance.complete(true);
    } catch (SQLException | RuntimeException failure) {
      if (failure instanceof SQLNonTransientException wrongDatabase
          && failure.getCause() instanceof QuorateException) {
        refusal = wrongDatabase;
      }
      LOGGER.debug("Claiming the database of resource {} failed", resource.getName(), failure);
    }
    return acceptance.isDone();
  }
}
