package dev.quorate.spring.internal.events;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.outbox.OutboxBacklog;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns about stored events that this instance cannot deliver. It repeats the check, because the
 * instances of a former deployment can store events after this one has started.
 */
final class UnclaimedEvents {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurableEvents.class);
  private static final long CHECK_INTERVAL_MINUTES = 10;
  private static final String MISSING_TABLE_STATE = "42S02";

  /** Only the thread of the checks uses it. A database without an outbox is removed. */
  private final List<DataSource> sources;

  private final Set<String> destinations;
  private final CountDownLatch stopRequest = new CountDownLatch(1);

  /** {@code destinations} are those that this instance delivers. */
  UnclaimedEvents(Collection<DataSource> sources, Set<String> destinations) {
    this.sources = new ArrayList<>(sources);
    this.destinations = destinations;
  }

  /** An unreachable database does not delay the caller. */
  void startChecks() {
    Thread thread = new Thread(this::runChecks, "quorate-unclaimed-events");
    thread.setDaemon(true);
    thread.start();
  }

  void stopChecks() {
    stopRequest.countDown();
  }

  private void runChecks() {
    try {
      do {
        sources.removeIf(source -> stopRequest.getCount() == 0 || !checkDatabase(source));
      } while (!sources.isEmpty() && !stopRequest.await(CHECK_INTERVAL_MINUTES, MINUTES));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if the database has no outbox. */
  private boolean checkDatabase(DataSource source) {
    try (Outbox outbox = Outbox.openExisting(source)) {
      outbox.listBacklogs().forEach(this::reportBacklog);
    } catch (SQLException | RuntimeException failure) {
      if (failure instanceof SQLException sql && MISSING_TABLE_STATE.equals(sql.getSQLState())) {
        return false;
      } else if (stopRequest.getCount() > 0) {
        LOGGER.warn("The stored events could not be counted", failure);
      }
    }
    return true;
  }

  private void reportBacklog(OutboxBacklog backlog) {
    if (destinations.contains(backlog.destination())) {
      return;
    }
    LOGGER.warn(
        backlog.destination().equals(Outbox.BROKER_DESTINATION)
            ? "{} stored events are for {}, but this instance has no EventPublisher bean"
            : "{} stored events are for {}, which is no listener method of this instance. If that was renamed, set its id to this name",
        backlog.eventCount(),
        backlog.destination());
  }
}
