package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SessionSource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection of phase two, for one thread at a time. By default it is retained, so that
 * application threads waiting for an undo can never keep that undo from getting a connection.
 */
public final class PhaseTwoSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTwoSession.class);
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(250);

  private record RetainedSession(Session session, SessionReset reset) {}

  @FunctionalInterface
  interface SessionAction<T> {
    T runAction(Session session) throws SQLException;
  }

  private final SessionSource sessions;
  private final boolean retainsConnection;
  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private @Nullable RetainedSession retained;
  private boolean isClosed;

  /**
   * With {@code retainsConnection}, borrows it now, before the application can exhaust the pool.
   */
  public PhaseTwoSession(SessionSource sessions, boolean retainsConnection) throws SQLException {
    this.sessions = sessions;
    this.retainsConnection = retainsConnection;
    retained = retainsConnection ? retainSession(sessions) : null;
  }

  <T> T runAction(SessionAction<T> action) throws SQLException {
    lock.lock();
    try {
      return useSession(action);
    } finally {
      lock.unlock();
    }
  }

  /** Returns empty if the connection is in use for all of {@code timeout}. */
  <T> Optional<T> tryRunAction(SessionAction<T> action, Duration timeout)
      throws SQLException, InterruptedException {
    if (!lock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(useSession(action));
    } finally {
      lock.unlock();
    }
  }

  /** Waits for the current action and returns the connection. */
  @Override
  public void close() {
    lock.lock();
    try {
      isClosed = true;
      releaseSession();
    } finally {
      lock.unlock();
    }
  }

  private <T> T useSession(SessionAction<T> action) throws SQLException {
    if (isClosed) {
      throw new SQLException("The data source is closed", "08003");
    }
    try {
      if (retained == null) {
        retained = retainSession(sessions);
      }
      return action.runAction(retained.session);
    } catch (SQLException failure) {
      if (sessions.recordFailure(failure) == FailureKind.CONNECTION || isSessionClosed()) {
        releaseSession();
      }
      throw failure;
    } finally {
      if (!retainsConnection) {
        releaseSession();
      }
    }
  }

  private boolean isSessionClosed() {
    try {
      return retained != null && retained.session.getConnectionForSettings().isClosed();
    } catch (SQLException unusable) {
      return true;
    }
  }

  private void releaseSession() {
    RetainedSession current = retained;
    retained = null;
    if (current != null) {
      try (Session session = current.session) {
        session.getConnection();
        current.reset.resetSession();
      } catch (SQLException failure) {
        LOGGER.debug("Returning the connection of phase two failed", failure);
      }
    }
  }

  private static RetainedSession retainSession(SessionSource sessions) throws SQLException {
    Session session = sessions.openSession();
    session.configureForPhaseTwo(LOCK_TIMEOUT);
    try {
      return new RetainedSession(
          session,
          session.getDialect().configurePhaseTwoSession(session.getConnection(), LOCK_TIMEOUT));
    } catch (SQLException | RuntimeException failure) {
      try (session) {
        throw failure;
      }
    }
  }
}
