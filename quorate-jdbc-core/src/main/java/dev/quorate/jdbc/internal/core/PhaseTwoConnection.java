package dev.quorate.jdbc.internal.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection of phase two, for one thread at a time. By default it is retained, so that
 * application threads waiting for phase two can never keep it from getting a connection. No pool
 * checks a borrowed connection, so this class validates it and limits its waits.
 *
 * @param <S> the session of one kind of branch
 */
public class PhaseTwoConnection<S extends CoreSession> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTwoConnection.class);

  /** A blocked statement fails after this time, and a later batch repeats it (R11). */
  public static final Duration LOCK_TIMEOUT = Duration.ofMillis(250);

  /** A connection that was idle for this long is validated, with this timeout. */
  private static final int VALIDATION_SECONDS = 1;

  private static final int MIN_NETWORK_TIMEOUT_MS = 5_000;

  private record Settings(String query, String value) {}

  /** {@code settings} is null unless the driver can replace its server session. */
  private record RetainedSession<S>(
      S session, Reset reset, int poolNetworkTimeoutMs, @Nullable Settings settings) {}

  /** Statements of phase two. */
  @FunctionalInterface
  public interface Action<S, T> {
    T runAction(S session) throws SQLException;
  }

  /** Ends any transaction of a session, and restores the settings of its pool. */
  @FunctionalInterface
  public interface Reset {
    void resetSession() throws SQLException;
  }

  /** Borrows a connection of a pool. */
  @FunctionalInterface
  public interface ConnectionSupplier {
    Connection getConnection() throws SQLException;
  }

  /** Borrows, configures and returns the sessions of one kind of branch. */
  public interface Source<S> {
    S openSession(ConnectionSupplier connections) throws SQLException;

    ReservingPool getPool();

    Reset configureSession(S session) throws SQLException;

    void closeSession(S session) throws SQLException;

    FailureKind recordFailure(SQLException failure);

    boolean hasSingleWriter();
  }

  private final Source<S> sessions;
  private final boolean retainsConnection;
  private final boolean setsNetworkTimeout;
  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private volatile @Nullable RetainedSession<S> retained;
  private boolean isClosed;
  private volatile boolean reservesReplacement;
  private long lastUseNanos = System.nanoTime();

  /** Doubles while it keeps expiring, because a statement may be slow and not lost. */
  private int networkTimeoutMs = MIN_NETWORK_TIMEOUT_MS;

  private long lastTimeoutNanos = lastUseNanos;

  /** The connection's timeout, which the current action may have extended. */
  private int appliedTimeoutMs = MIN_NETWORK_TIMEOUT_MS;

  /**
   * With {@code retainsConnection}, borrows it now, before the application can exhaust the pool.
   * {@code setsNetworkTimeout} suits only a caller that repeats an action after that timeout.
   */
  public PhaseTwoConnection(
      Source<S> sessions, boolean retainsConnection, boolean setsNetworkTimeout)
      throws SQLException {
    this.sessions = sessions;
    this.setsNetworkTimeout = setsNetworkTimeout;
    this.retainsConnection = retainsConnection;
    retained = retainsConnection ? retainSession() : null;
  }

  /** Makes the replacement of a retained connection pass the pool's other borrowers. */
  public void enableReservation() {
    reservesReplacement = retainsConnection;
  }

  public boolean retainsConnection() {
    return retainsConnection;
  }

  /** Returns whether the retained connection has no replacement yet. It never blocks. */
  public boolean hasLostConnection() {
    return retainsConnection && retained == null;
  }

  public <T> T runAction(Action<S, T> action) throws SQLException {
    lock.lock();
    try {
      return useSession(action);
    } finally {
      lock.unlock();
    }
  }

  /** Returns empty if the connection is in use for all of {@code timeout}. */
  public <T> Optional<T> tryRunAction(Action<S, T> action, Duration timeout)
      throws SQLException, InterruptedException {
    if (!lock.tryLock(timeout.toNanos(), NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(useSession(action));
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns whether the retained connection is valid, or in use by an action that has not lost it.
   * It never waits for the pool.
   */
  public boolean isConnected() {
    if (!retainsConnection) {
      return false;
    } else if (lock.tryLock()) {
      try {
        RetainedSession<S> current = retained;
        if (current != null && !isUsable(current.session, /* wasIdle= */ true)) {
          releaseSession(/* closesConnection= */ true);
        }
      } finally {
        lock.unlock();
      }
    }
    return retained != null;
  }

  /** Waits for the current action and returns the connection. */
  @Override
  public void close() {
    lock.lock();
    try {
      isClosed = true;
      if (reservesReplacement) {
        reservesReplacement = false;
        sessions.getPool().endReservation();
      }
      releaseSession(/* closesConnection= */ false);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Ends the connection of the current action, so that the next one reaches the server that the
   * address leads to now. Returning it would not do: the pool would lend it again.
   */
  public void discardSession() {
    long nowNanos = System.nanoTime();
    if (retained != null && NANOSECONDS.toMillis(nowNanos - lastUseNanos) >= networkTimeoutMs) {
      networkTimeoutMs = (int) Math.min(2L * networkTimeoutMs, Integer.MAX_VALUE);
      lastTimeoutNanos = nowNanos;
    }
    releaseSession(/* closesConnection= */ !sessions.hasSingleWriter());
  }

  /** Lets the remaining statements of the current action take at least {@code timeout}. */
  public void extendNetworkTimeout(Duration timeout) throws SQLException {
    if (setsNetworkTimeout && timeout.toMillis() > appliedTimeoutMs) {
      appliedTimeoutMs = Math.toIntExact(timeout.toMillis());
      requireNonNull(retained)
          .session
          .getConnectionForSettings()
          .setNetworkTimeout(Runnable::run, appliedTimeoutMs);
    }
  }

  /** Returns whether a statement of the current action can have timed out since {@code nanos}. */
  public boolean hasNetworkTimeoutElapsed(long nanos) {
    // The socket's timer and this clock round differently.
    return setsNetworkTimeout
        && NANOSECONDS.toMillis(System.nanoTime() - nanos) >= 0.9 * appliedTimeoutMs;
  }

  /** Fails in an open transaction of the current action if a reconnect has lost the settings. */
  public void verifySettings() throws SQLException {
    RetainedSession<S> current = requireNonNull(retained);
    Settings settings = current.settings;
    if (settings != null
        && !settings.value.equals(
            Queries.queryString(current.session.getConnection(), settings.query))) {
      throw new SQLTransientConnectionException(
          "The driver has replaced the server session of phase two", "08006");
    }
  }

  private <T> T useSession(Action<S, T> action) throws SQLException {
    if (isClosed) {
      throw new SQLException("The data source is closed", "08003");
    }
    try {
      return action.runAction(prepareSession());
    } catch (SQLException failure) {
      if (sessions.recordFailure(failure) == FailureKind.CONNECTION) {
        discardSession();
      }
      throw failure;
    } finally {
      lastUseNanos = System.nanoTime();
      if (!retainsConnection) {
        releaseSession(/* closesConnection= */ false);
      }
    }
  }

  private S prepareSession() throws SQLException {
    long nowNanos = System.nanoTime();
    boolean wasIdle = NANOSECONDS.toSeconds(nowNanos - lastUseNanos) >= VALIDATION_SECONDS;
    lastUseNanos = nowNanos;
    if (NANOSECONDS.toMillis(nowNanos - lastTimeoutNanos) > networkTimeoutMs) {
      networkTimeoutMs = MIN_NETWORK_TIMEOUT_MS;
    }
    if (retained != null && !isUsable(retained.session, wasIdle)) {
      discardSession();
    }
    if (retained == null) {
      retained = retainSession();
      if (reservesReplacement) {
        sessions.getPool().endReservation();
      }
      lastUseNanos = System.nanoTime();
    }
    return retained.session;
  }

  private boolean isUsable(S session, boolean wasIdle) {
    try {
      Connection connection = session.getConnectionForSettings();
      if (connection.isClosed()) {
        return false; // A handle that Druid has reclaimed fails other calls with an unchecked
        // exception.
      }
      applyNetworkTimeout(connection);
      return !wasIdle || connection.isValid(VALIDATION_SECONDS);
    } catch (SQLException closed) {
      return false;
    }
  }

  private void applyNetworkTimeout(Connection connection) throws SQLException {
    if (setsNetworkTimeout) {
      appliedTimeoutMs = networkTimeoutMs;
      connection.setNetworkTimeout(Runnable::run, networkTimeoutMs);
    }
  }

  private void releaseSession(boolean closesConnection) {
    RetainedSession<S> current = retained;
    retained = null;
    if (current == null) {
      return;
    } else if (reservesReplacement) {
      sessions.getPool().startReservation();
    }
    try {
      try {
        Connection connection = current.session.getConnectionForSettings();
        if (connection.isClosed()) {
          return; // If its pool has reclaimed it, the physical connection may have another
          // borrower.
        } else if (closesConnection) {
          ConnectionLease.evictConnection(connection);
        }
        current.reset.resetSession();
        connection.setNetworkTimeout(Runnable::run, current.poolNetworkTimeoutMs);
      } finally {
        sessions.closeSession(current.session);
      }
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Returning the connection of phase two failed", failure);
    }
  }

  private RetainedSession<S> retainSession() throws SQLException {
    ReservingPool pool = sessions.getPool();
    S session =
        sessions.openSession(
            reservesReplacement ? pool::takeReservedConnection : pool::getConnection);
    try {
      int poolNetworkTimeoutMs = session.getConnectionForSettings().getNetworkTimeout();
      applyNetworkTimeout(session.getConnectionForSettings());
      Connection connection = session.getConnection();
      String query =
          DatabaseProduct.findProduct(connection.getMetaData())
              .getServerInspector()
              .findSettingsQuery(connection)
              .orElse(null);
      Reset reset = sessions.configureSession(session);
      Settings settings =
          query == null ? null : new Settings(query, Queries.queryString(connection, query));
      return new RetainedSession<>(session, reset, poolNetworkTimeoutMs, settings);
    } catch (SQLException | RuntimeException failure) {
      try {
        sessions.closeSession(session);
      } catch (SQLException closeFailure) {
        failure.addSuppressed(closeFailure);
      }
      throw failure;
    }
  }
}
