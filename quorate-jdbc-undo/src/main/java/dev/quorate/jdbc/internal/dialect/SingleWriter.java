package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Transaction control for a database with one write lock. The wrapper keeps such connections in
 * autocommit mode and sends BEGIN, COMMIT and ROLLBACK itself.
 *
 * @param writerPermit one permit, shared by every data source of this process for that database
 * @param beginWriteSql begins a transaction that holds the write lock
 * @param upgradeSql takes the write lock inside a transaction that has only read
 */
public record SingleWriter(Semaphore writerPermit, String beginWriteSql, String upgradeSql) {
  public void acquirePermit(Duration timeout) throws SQLException {
    try {
      // The untimed attempt ignores the interrupt status, as an uncontended database would.
      if (!writerPermit.tryAcquire()
          && !writerPermit.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new SQLTransactionRollbackException(
            "The database's write lock was not free within " + timeout.toMillis() + " ms", "40001");
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "Interrupted while waiting for the database's write lock", "HY008", interrupted);
    }
  }
}
