package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists a resource's prepared transactions every second, and reports old ones. No timeout of the
 * database ends them, and they block writers, DDL and the reclamation of old row versions. The
 * query also keeps the connection of phase two from its idle timeout, and is followed by the
 * deletion of ended rows. Thread-safe.
 */
public final class PreparedMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparedMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration WARNING_AGE = Duration.ofMinutes(1);

  private final ResourceName name;
  private final PreparedWorker worker;

  /** By transaction id, the {@link System#nanoTime} at which it is known to have been prepared. */
  private volatile Map<Long, Long> prepareNanosById = Map.of();

  private volatile long nextWarningNanos = System.nanoTime();
  private volatile boolean isClosed;

  private PreparedMonitor(ResourceName name, PreparedWorker worker) {
    this.name = name;
    this.worker = worker;
  }

  static PreparedMonitor startMonitor(ResourceName name, PreparedWorker worker) {
    PreparedMonitor monitor = new PreparedMonitor(name, worker);
    BatchRunner.THREADS.execute(monitor::scanDatabase);
    return monitor;
  }

  /** Returns the age of the oldest transaction of the latest successful scan, or zero. */
  public Duration getOldestAge() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(
        prepareNanosById.values().stream().mapToLong(nanos -> nowNanos - nanos).max().orElse(0));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void scanDatabase() {
    if (isClosed) {
      return;
    }
    try {
      Map<Long, Duration> agesById = worker.listPrepared();
      long nowNanos = System.nanoTime();
      Map<Long, Long> current = new HashMap<>();
      agesById.forEach(
          (id, age) ->
              current.put(id, prepareNanosById.getOrDefault(id, nowNanos - age.toNanos())));
      prepareNanosById = current;
      logOldTransactions(nowNanos);
      worker.deleteEndedRows();
    } catch (SQLException failure) {
      LOGGER.debug("The periodic scan of {} failed", name, failure);
    } finally {
      var unused = Timers.scheduleTask(INTERVAL, this::scanDatabase);
    }
  }

  private void logOldTransactions(long nowNanos) {
    List<String> oldIds =
        prepareNanosById.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= WARNING_AGE.toNanos())
            .map(entry -> TransactionIds.format(entry.getKey()))
            .toList();
    if (!oldIds.isEmpty() && nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_AGE.toNanos();
      LOGGER.warn(
          "Resource {} has {} transactions that have been prepared for over a minute, such as {}. They keep their locks. See \"Old prepared transactions\" in docs/guides/prepared.md",
          name,
          oldIds.size(),
          oldIds.get(0));
    }
  }
}
