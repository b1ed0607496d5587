package dev.quorate.jdbc.internal.core;

import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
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

  private static final Duration MAX_RESULT_AGE = INTERVAL.multipliedBy(2);

  private final DataSource pool;

  private final ResourceName name;
  private final LongSupplier nanoClock;
  private final AtomicBoolean isReading = new AtomicBoolean();
  private volatile long nextReadNanos;
  private volatile long resultNanos;
  private volatile List<String> risks = List.of();

  /** The database must have just passed the check. */
  public DurabilityMonitor(DataSource pool, ResourceName name, LongSupplier nanoClock) {
    this.pool = pool;

    this.name = name;
    this.nanoClock = nanoClock;
    resultNanos = nanoClock.getAsLong();
    nextReadNanos = resultNanos + INTERVAL.toNanos();
  }

  /**
   * Fails if the latest check has found a risk. The next one gets its own thread, because the
   * caller may hold the pool's last connection. An outdated result is first replaced, through
   * {@code callerConnection} if the caller holds one.
   */
  public void checkDatabase(@Nullable CatalogReader callerConnection) throws SQLException {
    if (nanoClock.getAsLong() - resultNanos >= MAX_RESULT_AGE.toNanos()) {
      setRisks(
          callerConnection == null
              ? queryPool()
              : callerConnection.readCatalog(DurabilityCheck::listFailoverRisks));
    } else if (nanoClock.getAsLong() - nextReadNanos >= 0 && isReading.compareAndSet(false, true)) {
      Thread thread = new Thread(this::readRisks, "quorate-durability-check");
      thread.setDaemon(true);
      thread.start();
    }
    DurabilityCheck.checkRisks(risks, name);
  }

  private void setRisks(List<String> currentRisks) {
    risks = currentRisks;
    resultNanos = nanoClock.getAsLong();
  }

  private List<String> queryPool() throws SQLException {
    try (Connection connection = ConnectionLease.borrowConnection(pool)) {
      List<String> currentRisks = DurabilityCheck.listFailoverRisks(connection);
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      return currentRisks;
    }
  }

  private void readRisks() {
    try {
      setRisks(queryPool());
    } catch (SQLException failure) {
      LOGGER.debug("The durability check of {} failed", name, failure);
    } finally {
      nextReadNanos =
          nanoClock.getAsLong() + (risks.isEmpty() ? INTERVAL : REFUSAL_INTERVAL).toNanos();
      isReading.set(false);
    }
  }
}
