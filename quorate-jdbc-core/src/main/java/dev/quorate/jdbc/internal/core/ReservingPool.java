package dev.quorate.jdbc.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.internal.participant.FutureWaits;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives phase two the next connection of a pool after it has lost its own. The other borrowers may
 * wait for phase two while they hold their connections, so it must not queue behind them. During a
 * reservation, each of them returns the connection that it gets, and borrows again. That needs
 * neither the pool's size nor its API. Thread-safe.
 */
public final class ReservingPool extends PoolWrapper {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReservingPool.class);

  /** A borrow that gets none of the returned connections for this long waits for something else. */
  private static final long MAX_YIELD_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int VALIDATION_TIMEOUT_SECONDS = 1;

  /** One borrow for phase two, on a thread of its own. */
  private static final class ReservedBorrow {
    final CompletableFuture<Connection> result = new CompletableFuture<>();
    private @Nullable Long yieldDeadlineNanos;

    /** Returns how long other borrowers still wait for it. That time starts with the first call. */
    synchronized long getRemainingYieldNanos() {
      if (yieldDeadlineNanos == null) {
        yieldDeadlineNanos = System.nanoTime() + MAX_YIELD_NANOS;
      }
      return result.isDone() ? 0 : yieldDeadlineNanos - System.nanoTime();
    }
  }

  private volatile boolean isReserving;
  private @Nullable ReservedBorrow borrow;

  public ReservingPool(DataSource pool) {
    super(pool);
  }

  @Override
  public Connection getConnection() throws SQLException {
    Connection connection = getPool().getConnection();
    // During a restart, phase two can get a dead connection, and then needs the next one too.
    while (isReserving) {
      ReservedBorrow reserved = findOrStartBorrow();
      long yieldNanos = reserved == null ? 0 : reserved.getRemainingYieldNanos();
      if (reserved == null || yieldNanos <= 0) {
        break;
      }
      connection.close();
      boolean hasSucceeded = awaitBorrow(reserved, yieldNanos);
      connection = getPool().getConnection();
      if (!hasSucceeded) {
        break;
      }
    }
    return connection;
  }

  /** Returns whether {@code reserved} has got a connection within {@code timeoutNanos}. */
  private static boolean awaitBorrow(ReservedBorrow reserved, long timeoutNanos) {
    try {
      FutureWaits.getResult(reserved.result, timeoutNanos, NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException failure) {
      LOGGER.debug("Phase two has not got a connection that was returned for it", failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  /** Precedes the return of phase two's connection, which another borrower could take. */
  public synchronized void startReservation() {
    isReserving = true;
    findOrStartBorrow();
  }

  /** Follows the setup of phase two's connection, or the end of phase two. */
  public void endReservation() {
    ReservedBorrow unusedBorrow;
    synchronized (this) {
      isReserving = false;
      unusedBorrow = borrow;
      borrow = null;
    }
    if (unusedBorrow != null) {
      var unused = unusedBorrow.result.thenAccept(ReservingPool::closeConnection);
    }
  }

  /** Returns a connection for phase two. A reservation continues, since its setup can fail. */
  public Connection takeReservedConnection() throws SQLException {
    ReservedBorrow reserved = findOrStartBorrow();
    if (reserved == null) {
      return getPool().getConnection();
    }
    boolean mayBeStale = reserved.result.isDone();
    Connection connection = awaitConnection(reserved);
    synchronized (this) {
      borrow = null;
    }
    if (mayBeStale && !isValid(connection)) {
      ReservedBorrow replacement = findOrStartBorrow();
      evictConnection(connection);
      connection = replacement == null ? getPool().getConnection() : awaitConnection(replacement);
      synchronized (this) {
        borrow = null;
      }
    }
    return connection;
  }

  /** Returns null unless a reservation is active. */
  private synchronized @Nullable ReservedBorrow findOrStartBorrow() {
    if (isReserving && (borrow == null || borrow.result.isCompletedExceptionally())) {
      ReservedBorrow started = new ReservedBorrow();
      BatchRunner.THREADS.execute(() -> runBorrow(started));
      borrow = started;
    }
    return borrow;
  }

  private void runBorrow(ReservedBorrow started) {
    try {
      started.result.complete(getPool().getConnection());
    } catch (SQLException | RuntimeException | Error failure) {
      started.result.completeExceptionally(failure);
    }
  }

  private static Connection awaitConnection(ReservedBorrow reserved) throws SQLException {
    try {
      return reserved.result.get();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException("Interrupted while waiting for a connection", "HY008", interrupted);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof SQLException cause
          ? cause
          : new SQLException("The pool failed to lend a connection", failure.getCause());
    }
  }

  private static boolean isValid(Connection connection) {
    try {
      return !connection.isClosed() && connection.isValid(VALIDATION_TIMEOUT_SECONDS);
    } catch (SQLException closed) {
      return false;
    }
  }

  private static void evictConnection(Connection connection) {
    try (connection) {
      // If its pool has reclaimed the handle, the physical connection may have another borrower.
      if (!connection.isClosed()) {
        ConnectionLease.evictConnection(connection);
      }
    } catch (SQLException expected) {
      LOGGER.debug("The connection that was reserved for phase two has ended", expected);
    }
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException failure) {
      LOGGER.debug("Returning a connection that was reserved for phase two failed", failure);
    }
  }
}
