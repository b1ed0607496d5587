package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one refresh at a time, on its own thread and with a connection of the pool. Thread-safe. */
final class CatalogRefresher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRefresher.class);

  @FunctionalInterface
  interface Refresh {
    void runRefresh(Session session) throws SQLException;
  }

  private final SessionSupplier pool;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  CatalogRefresher(SessionSupplier pool) {
    this.pool = pool;
  }

  /** Does nothing while another refresh runs. */
  void startRefresh(Refresh refresh) {
    if (isRunning.compareAndSet(false, true)) {
      // The thread must not inherit a request's tenant or transaction.
      Thread thread = new Thread(null, () -> runRefresh(refresh), "quorate-catalog", 0, false);
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void runRefresh(Refresh refresh) {
    try (Session session = pool.getSession()) {
      refresh.runRefresh(session);
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Refreshing the definitions failed, so statements will load them", failure);
    } finally {
      isRunning.set(false);
    }
  }
}
