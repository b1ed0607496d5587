package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection.ConnectionSupplier;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.StatementPreparer;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.protocol.Timeouts;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Borrows connections from a pool and tracks whether the database is reachable. Thread-safe. */
public final class SessionSource {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(Timeouts.PROBE_MS).toNanos();
  private static final long OUTAGE_ASSUMPTION_NANOS =
      Duration.ofMillis(Timeouts.OUTAGE_MS).toNanos();
  private static final int PROBE_TIMEOUT_SECONDS = 2;
  private static final int MAX_PROBED_CONNECTION_COUNT = 64;
  private static final int MAX_KNOWN_CONNECTION_COUNT = 4_096;

  /**
   * Repeats a remembered failure. Remembering it in turn would nest one cause per failed branch.
   */
  private static final class KnownOutageException extends SQLTransientConnectionException {
    private static final long serialVersionUID = 1;

    KnownOutageException(SQLException cause) {
      super("The database is unreachable: " + cause.getMessage(), "08001", cause);
    }
  }

  private record KnownConnection(
      ConnectionLease lease,
      @Nullable StatementCache statementCache,
      @Nullable ServerStatements serverStatements,
      ReturnedNamespace namespace) {}

  private final ReservingPool pool;
  private final Dialect dialect;
  private final Duration idleTransactionTimeout;

  /** The driver connections whose session is initialized. */
  private final Map<Connection, KnownConnection> knownConnections = new ConcurrentHashMap<>();

  private final NamespacePredictor namespacePredictor = new NamespacePredictor();
  private final Lock probeLock = new ReentrantLock();

  /**
   * Until then callers do not wait for a probe. It expires, because an idle database may recover.
   */
  private volatile long outageAssumedUntilNanos = System.nanoTime();

  private long nextProbeNanos = System.nanoTime();
  private volatile @Nullable SQLException connectionFailure;
  private volatile boolean hasBorrowFailed;
  private volatile BooleanSupplier connectivityCheck = () -> false;

  public SessionSource(DataSource pool, Dialect dialect, Duration idleTransactionTimeout) {
    this.pool = new ReservingPool(pool);
    this.dialect = dialect;
    this.idleTransactionTimeout = idleTransactionTimeout;
  }

  public Duration getIdleTransactionTimeout() {
    return idleTransactionTimeout;
  }

  public NamespacePredictor getNamespacePredictor() {
    return namespacePredictor;
  }

  public ReservingPool getPool() {
    return pool;
  }

  public Dialect getDialect() {
    return dialect;
  }

  /** {@code check} returns whether a connection that needs no borrow still reaches the database. */
  public void setConnectivityCheck(BooleanSupplier check) {
    connectivityCheck = check;
  }

  public Session openSession() throws SQLException {
    return openSessionFrom(pool::getConnection);
  }

  /** {@code connections} must be those of {@link #getPool}. */
  public Session openSessionFrom(ConnectionSupplier connections) throws SQLException {
    Connection connection = null;
    KnownConnection known;
    try {
      connection = connections.getConnection();
      known = initializeOnce(connection);
    } catch (SQLException failure) {
      throw abortBorrow(connection, failure);
    }
    if (known.lease.tryEvictConnection(connection)) {
      return openSessionFrom(connections);
    }
    known.lease.acquireLease(connection);
    try {
      return new Session(
          connection,
          known.lease,
          dialect,
          known.statementCache,
          known.serverStatements,
          known.namespace,
          idleTransactionTimeout);
    } catch (SQLException failure) {
      known.lease.releaseLease(connection);
      throw abortBorrow(connection, failure);
    }
  }

  private SQLException abortBorrow(@Nullable Connection connection, SQLException failure) {
    if (mayBeOutage(failure)) {
      recordBorrowFailure(failure);
    }
    closeAfterFailure(connection, failure);
    return failure;
  }

  private void recordBorrowFailure(SQLException failure) {
    // Most pools report their timeout by an exception without a SQLSTATE.
    hasBorrowFailed = dialect.classifyFailure(failure) == FailureKind.CONNECTION;
    connectionFailure = failure;
  }

  /** Classifies {@code failure}, and remembers a lost connection for {@link #checkAvailable}. */
  public FailureKind recordFailure(SQLException failure) {
    FailureKind kind = dialect.classifyFailure(failure);
    if (kind == FailureKind.CONNECTION
        && dialect.getSingleWriter().isEmpty() // SQLite has no server that could be lost.
        && !"25P03".equals(failure.getSQLState()) // A running server ended an idle transaction.
        && !(failure instanceof KnownOutageException)
        && mayBeOutage(failure)) {
      connectionFailure = failure;
    }
    return kind;
  }

  /** Notes that the database is reachable, which a probe that waits for a busy pool cannot tell. */
  public void recordSuccess() {
    if (connectionFailure != null) {
      endOutage();
    }
  }

  /**
   * Fails while the database is unreachable, so that branches take no global locks that they cannot
   * use. One caller at a time probes the database. The others wait briefly for the first probe,
   * because most connection failures concern one connection only, and not at all for later ones.
   *
   * <p>The caller must hold no connection of the pool, because the probe may wait for that one.
   */
  public void checkAvailable() throws SQLException {
    if (connectionFailure == null) {
      return;
    }
    if (tryStartProbe()) {
      try {
        if (connectionFailure == null
            || (System.nanoTime() - nextProbeNanos >= 0 && probeDatabase())) {
          return; // A later failure of another connection is no outage until its own probe.
        }
      } finally {
        probeLock.unlock();
      }
    }
    SQLException failure = connectionFailure;
    // A slow probe may only be waiting for an exhausted pool.
    if (failure != null && (hasBorrowFailed || !connectivityCheck.getAsBoolean())) {
      throw new KnownOutageException(failure);
    }
  }

  /**
   * A pool reports exhaustion as a transient failure without a cause or a state; that is no outage.
   */
  private static boolean isPoolExhausted(SQLException failure) {
    return failure instanceof SQLTransientConnectionException
        && failure.getCause() == null
        && failure.getSQLState() == null;
  }

  private static boolean mayBeOutage(SQLException failure) {
    return !isPoolExhausted(failure) && !isInterruption(failure);
  }

  /** An interrupt ends the wait for the pool, and closes the socket of a virtual thread. */
  private static boolean isInterruption(SQLException failure) {
    return Thread.currentThread().isInterrupted()
        || failure.getCause() instanceof InterruptedException;
  }

  private boolean tryStartProbe() {
    try {
      boolean isOutageAssumed = System.nanoTime() - outageAssumedUntilNanos < 0;
      if (probeLock.tryLock(isOutageAssumed ? 0 : PROBE_INTERVAL_NANOS, TimeUnit.NANOSECONDS)) {
        return true;
      }
      assumeOutage();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  private void assumeOutage() {
    outageAssumedUntilNanos = System.nanoTime() + OUTAGE_ASSUMPTION_NANOS;
  }

  private void endOutage() {
    connectionFailure = null;
    hasBorrowFailed = false;
    outageAssumedUntilNanos = System.nanoTime();
  }

  /** Returns whether the database is reachable. */
  private boolean probeDatabase() throws SQLException {
    try {
      if (hasValidConnection()) {
        endOutage();
        return true;
      }
    } catch (SQLException failure) {
      if (isPoolExhausted(failure)) {
        endOutage();
        return true;
      } else if (isInterruption(failure)) {
        throw failure;
      }
      recordBorrowFailure(failure);
    }
    assumeOutage();
    nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    return false;
  }

  /** A running server can have ended several idle sessions, which the pool evicts one by one. */
  private boolean hasValidConnection() throws SQLException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(PROBE_TIMEOUT_SECONDS);
    for (int attemptCount = 0;
        attemptCount < MAX_PROBED_CONNECTION_COUNT && System.nanoTime() - deadlineNanos < 0;
        attemptCount++) {
      if (validateAndReturn(pool.getConnection())) {
        return true;
      } else if (Thread.currentThread().isInterrupted()) {
        throw new SQLException("The thread was interrupted while it validated a connection");
      }
    }
    return false;
  }

  private static boolean validateAndReturn(Connection connection) {
    try (connection) {
      if (connection.isValid(PROBE_TIMEOUT_SECONDS)) {
        return true;
      }
      connection.unwrap(Connection.class).close();
      Queries.executeSql(connection, "SELECT 1"); // Its failure makes the pool evict it.
      return false;
    } catch (SQLException closed) {
      return false;
    }
  }

  private KnownConnection initializeOnce(Connection connection) throws SQLException {
    Connection driverConnection = connection.unwrap(Connection.class);
    KnownConnection known = knownConnections.get(driverConnection);
    if (known != null) {
      return known;
    }

    dialect.prepareNewConnection(connection);
    recordSuccess();
    if (knownConnections.size() >= MAX_KNOWN_CONNECTION_COUNT) {
      knownConnections.clear();
    }
    knownConnections.keySet().removeIf(ConnectionLease::isClosed);
    DefinitionProbes probes = dialect.getDefinitionProbes();
    StatementPreparer preparer = probes == null ? null : probes.createPreparer(connection);
    known =
        new KnownConnection(
            ConnectionLease.findLease(connection),
            dialect.needsStatementCache() ? StatementCache.forConnection(driverConnection) : null,
            preparer == null ? null : new ServerStatements(preparer),
            new ReturnedNamespace(driverConnection, dialect.getNamespaceChecks()));
    knownConnections.put(driverConnection, known);
    return known;
  }

  private static void closeAfterFailure(@Nullable Connection connection, SQLException failure) {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException closeFailure) {
      failure.addSuppressed(closeFailure);
    }
  }
}
