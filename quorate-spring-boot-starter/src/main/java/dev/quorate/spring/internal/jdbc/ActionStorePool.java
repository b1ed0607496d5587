package dev.quorate.spring.internal.jdbc;

import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.HikariPoolMXBean;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The connections of an action store. A caller may hold one already, as with open-in-view, and such
 * callers deadlock once they hold them all. So if the application's pool is exhausted, they borrow
 * from a small copy of it. See journal/bugs/spring/action-exhausts-pool.md.
 */
final class ActionStorePool extends DelegatingDataSource {
  private static final int MIN_OVERFLOW_SIZE = 2;

  /** HikariCP's minimum. */
  private static final long IDLE_TIMEOUT_MS = TimeUnit.SECONDS.toMillis(10);

  private final HikariDataSource pool;
  private final String resourceName;
  private @Nullable HikariDataSource overflowPool;
  private boolean isClosed;

  /** {@code pool} is a {@link HikariDataSource}. */
  ActionStorePool(DataSource pool, String resourceName) {
    super(pool);
    this.pool = (HikariDataSource) pool;
    this.resourceName = resourceName;
  }

  @Override
  public Connection getConnection() throws SQLException {
    boolean mayHoldConnection = !TransactionSynchronizationManager.getResourceMap().isEmpty();
    return (mayHoldConnection && isExhausted() ? obtainOverflowPool() : pool).getConnection();
  }

  synchronized void closeOverflowPool() {
    isClosed = true;
    if (overflowPool != null) {
      overflowPool.close();
    }
  }

  /** A thread that takes the last connection after this check makes its own check later. */
  private boolean isExhausted() {
    HikariPoolMXBean state = pool.getHikariPoolMXBean();
    return state != null && state.getActiveConnections() >= pool.getMaximumPoolSize();
  }

  private synchronized DataSource obtainOverflowPool() {
    if (isClosed) {
      return pool;
    }
    if (overflowPool == null) {
      overflowPool = PhaseTwoPools.copyPool(pool, "quorate-actions-" + resourceName);
      overflowPool.setMaximumPoolSize(Math.max(MIN_OVERFLOW_SIZE, pool.getMaximumPoolSize() / 4));
      overflowPool.setIdleTimeout(IDLE_TIMEOUT_MS);
    }
    // The application may have rotated its credentials.
    overflowPool.setUsername(pool.getUsername());
    overflowPool.setPassword(pool.getPassword());
    return overflowPool;
  }
}
