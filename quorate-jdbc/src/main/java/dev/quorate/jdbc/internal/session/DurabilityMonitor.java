package dev.quorate.jdbc.internal.session;

import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the {@link DurabilityCheck} of replication while a database takes branches, since a
 * standby can be added or become asynchronous at any time. Thread-safe.
 */
public final class DurabilityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurabilityMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration REFUSAL_INTERVAL = Duration.ofSeconds(1);

  private final DataSource pool;

  private final ResourceName name;
  private final LongSupplier nanoClock;
  private final AtomicBoolean isReading = new AtomicBoolean();
  private volatile long nextReadNanos;
  private volatile List<String> risks = List.of();

  /** The database must have just passed the check. */
  public DurabilityMonitor(DataSource pool, ResourceName name, LongSupplier nanoClock) {
    this.pool = pool;

    this.name = name;
    this.nanoClock = nanoClock;
    nextReadNanos = nanoClock.getAsLong() + INTERVAL.toNanos();
  }

  /**
   * Fails if the latest check has found a risk. The next one gets its own thread, because the
   * caller may hold the pool's last connection.
   */
  public void checkDatabase() throws SQLException {
    if (nanoClock.getAsLong() - nextReadNanos >= 0 && isReading.compareAndSet(false, true)) {
      Thread thread = new Thread(this::readRisks, "quorate-durability-check");
      thread.setDaemon(true);
      thread.start();
    }
    DurabilityCheck.checkRisks(risks, name);
  }

  private void readRisks() {
    try (Connection connection = pool.getConnection()) {
      risks = DurabilityCheck.listFailoverRisks(connection);
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
    } catch (SQLException failure) {
      LOGGER.debug("The durability check of {} failed", name, failure);
    } finally {
      nextReadNanos =
          nanoClock.getAsLong() + (risks.isEmpty() ? INTERVAL : REFUSAL_INTERVAL).toNanos();
      isReading.set(false);
    }
  }
}
