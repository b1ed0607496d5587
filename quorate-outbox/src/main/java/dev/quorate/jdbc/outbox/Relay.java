package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.jdbc.outbox.OutboxTables.Entry;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that finds the due events of one destination. It reads the table in passes, page by
 * page. Every pass starts at the beginning, because events become visible and due in any order.
 */
final class Relay {
  static final int PAGE_SIZE = 512;

  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
  private static final int MAX_PENDING_COUNT = 4 * PAGE_SIZE;
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final long MIN_POLL_INTERVAL_MS = 20;
  private static final long MAX_POLL_INTERVAL_MS = 1_000;

  /** The interval at which results are collected while events are pending. */
  private static final long RESULT_INTERVAL_MS = 5;

  /**
   * How long a page waits for the earlier events of its keys. If the pass went on at once, a busy
   * key would get only one page in each pass over a backlog.
   */
  private static final long MAX_KEY_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private static final long CLOSE_TIMEOUT_MS = 5_000;

  /** After this many consecutive failures, a destination gets one page per poll interval. */
  private static final int OUTAGE_FAILURE_COUNT = 64;

  private final OutboxTables tables;
  private final Subscription subscription;
  private final RelayLease lease;
  private final Workers workers;
  private final Deliveries deliveries;
  private final Thread thread;
  private volatile boolean isStopped;
  private volatile boolean hasPublished;

  /** When this instance last published or delivered an event. */
  private volatile long activityNanos = System.nanoTime();

  private long scanNanos = System.nanoTime();

  /** The last sequence number that the current pass has read; 0 between passes. */
  private long cursor;

  private long lastSequenceNumberOfPass;
  private long pageStartNanos;

  /** Whether the latest page had due events. */
  private boolean hasStartedDeliveries;

  /** The time that the latest pass has spent on pages without a due event. */
  private long wastedNanos;

  Relay(OutboxTables tables, Subscription subscription) {
    this.tables = tables;
    this.subscription = subscription;
    ThreadFactory threadFactory =
        task -> {
          Thread created = new Thread(task, "quorate-outbox-" + subscription.destination());
          created.setDaemon(true);
          return created;
        };
    lease = new RelayLease(tables, subscription.destinationHash());
    workers = new Workers(threadFactory);
    deliveries = new Deliveries(tables, subscription, workers, () -> !isStopped && lease.isHeld());
    thread = threadFactory.newThread(this::runLoop);
  }

  void startRelay() {
    thread.start();
  }

  /** Shortens the poll interval, because an event is about to become due. */
  void recordPublication() {
    hasPublished = true;
    boolean wasIdle = getElapsedMs(activityNanos) > MAX_POLL_INTERVAL_MS;
    activityNanos = System.nanoTime();
    if (wasIdle) {
      LockSupport.unpark(thread);
    }
  }

  /** See {@link Outbox#waitForDeliveries}. */
  void waitForDeliveries(long deadlineNanos) throws SQLException, InterruptedException {
    if (hasPublished) {
      long lastNumber = tables.readLastSequenceNumber(subscription.destinationHash());
      while (System.nanoTime() - deadlineNanos < 0
          && tables.hasUntriedEvent(subscription.destinationHash(), lastNumber)) {
        recordPublication();
        Thread.sleep(MIN_POLL_INTERVAL_MS);
      }
    }
  }

  void requestStop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  void waitUntilStopped() throws InterruptedException {
    thread.join(2 * CLOSE_TIMEOUT_MS);
  }

  private void runLoop() {
    boolean hasFailed = false;
    while (!isStopped) {
      long delayMs = MAX_POLL_INTERVAL_MS;
      try {
        delayMs = runIteration();
        hasFailed = false;
      } catch (SQLException | RuntimeException | Error failure) {
        if (!hasFailed) {
          LOGGER.warn(
              "The relay of {} failed, and retries every second",
              subscription.destination(),
              failure);
        }
        hasFailed = true;
      }
      if (!isStopped) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(delayMs));
      }
    }
    finishDeliveries();
  }

  /** Returns the delay before the next iteration in milliseconds. */
  private long runIteration() throws SQLException {
    workers.resizePool();
    if (deliveries.storeResults()) {
      activityNanos = System.nanoTime();
    }
    if (deliveries.getPendingCount() > 0 && !lease.tryAcquireLease()) {
      return MAX_POLL_INTERVAL_MS;
    }
    if (deliveries.getPendingCount() >= MAX_PENDING_COUNT
        || deliveries.sumPendingBytes() >= MAX_PENDING_BYTES) {
      return RESULT_INTERVAL_MS;
    }
    long remainingMs = computeScanIntervalMs() - getElapsedMs(scanNanos);
    if (remainingMs > 0) {
      return deliveries.getPendingCount() > 0 ? RESULT_INTERVAL_MS : remainingMs;
    }
    if (lease.hasOtherOwner()) {
      cursor = 0;
      return MAX_POLL_INTERVAL_MS;
    }
    boolean isPageComplete = scanPage();
    scanNanos = System.nanoTime();
    // Another instance may succeed where this one fails.
    if (deliveries.getPendingCount() == 0 && cursor == 0) {
      lease.releaseLease();
    }
    return isPageComplete ? 0 : RESULT_INTERVAL_MS;
  }

  private long computeScanIntervalMs() {
    if (deliveries.getConsecutiveFailureCount() >= OUTAGE_FAILURE_COUNT && hasStartedDeliveries) {
      return MAX_POLL_INTERVAL_MS;
    } else if (cursor != 0) {
      return 0;
    }
    long intervalMs =
        Math.max(getElapsedMs(activityNanos) / 8, 4 * NANOSECONDS.toMillis(wastedNanos));
    return Math.min(MAX_POLL_INTERVAL_MS, MIN_POLL_INTERVAL_MS + intervalMs);
  }

  /** Returns false if the same page is to be read again. */
  private boolean scanPage() throws SQLException {
    long startNanos = System.nanoTime();
    List<Entry> page = tables.listEntries(subscription.destinationHash(), cursor, PAGE_SIZE);
    boolean isFull = page.size() == PAGE_SIZE;
    if (cursor == 0) {
      wastedNanos = 0;
      // Without a bound, a pass that follows a fast writer would never return to skipped events.
      lastSequenceNumberOfPass =
          isFull ? tables.readLastSequenceNumber(subscription.destinationHash()) : 0;
    }
    Collection<List<Entry>> keyGroups = selectEntries(page);
    Set<Long> busyKeyHashes = deliveries.listRecentKeyHashes(MAX_KEY_WAIT_NANOS);
    boolean awaitsKey =
        page.stream()
            .anyMatch(
                entry ->
                    entry.isDue()
                        && !deliveries.isPending(entry)
                        && busyKeyHashes.contains(entry.keyHash()));
    hasStartedDeliveries = !keyGroups.isEmpty() && lease.tryAcquireLease();
    if (hasStartedDeliveries) {
      deliveries.startDeliveries(keyGroups);
    } else if (isFull) {
      wastedNanos += System.nanoTime() - startNanos;
    }
    if (awaitsKey && cursor != 0 && System.nanoTime() - pageStartNanos < MAX_KEY_WAIT_NANOS) {
      return false;
    }
    pageStartNanos = System.nanoTime();
    long lastNumber = isFull ? page.get(PAGE_SIZE - 1).sequenceNumber() : Long.MAX_VALUE;
    cursor = lastNumber < lastSequenceNumberOfPass ? lastNumber : 0;
    return true;
  }

  /** Groups by key the due events whose stored predecessors of that key are all selected too. */
  private Collection<List<Entry>> selectEntries(List<Entry> page) {
    Map<Long, List<Entry>> keyGroups = new LinkedHashMap<>();
    Set<Long> blockedKeyHashes = new HashSet<>();
    long sizeBytes = deliveries.sumPendingBytes();
    for (Entry entry : page) {
      if (entry.isDue()
          && !deliveries.isPending(entry)
          && sizeBytes < MAX_PENDING_BYTES
          && !blockedKeyHashes.contains(entry.keyHash())
          && (entry.isFirstOfKey() || keyGroups.containsKey(entry.keyHash()))) {
        keyGroups.computeIfAbsent(entry.keyHash(), absent -> new ArrayList<>()).add(entry);
        sizeBytes += entry.sizeBytes();
      } else {
        blockedKeyHashes.add(entry.keyHash());
      }
    }
    return keyGroups.values();
  }

  /** Lets running listeners finish, so that a restart repeats none of them. */
  private void finishDeliveries() {
    workers.shutdown();
    try {
      workers.awaitTermination(CLOSE_TIMEOUT_MS, MILLISECONDS);
      deliveries.storeResults();
      lease.releaseLease();
    } catch (SQLException | InterruptedException failure) {
      LOGGER.warn(
          "The last events of {} may be delivered again", subscription.destination(), failure);
    } finally {
      workers.shutdownNow();
    }
  }

  private static long getElapsedMs(long startNanos) {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
