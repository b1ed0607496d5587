package dev.quorate.jdbc.outbox;

import static dev.quorate.jdbc.outbox.Scan.MAX_POLL_INTERVAL_MS;
import static dev.quorate.jdbc.outbox.Scan.MIN_POLL_INTERVAL_MS;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that finds the due events of one destination. It reads the table in passes, page by
 * page. Every pass of the full scan starts at the beginning, because events become visible and due
 * in any order. While that scan is long or delayed, it takes turns with the recent scans.
 */
final class Relay {
  static final int PAGE_SIZE = 512;

  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

  /**
   * The windows of the recent scans grow by this factor, and the last has no bound. So the delay of
   * an event depends on how many were stored after it, and not on how many before it.
   */
  private static final int WINDOW_GROWTH_FACTOR = 8;

  private static final int BOUNDED_WINDOW_COUNT = 5;

  /** An event with more failures is left to the full scan. */
  private static final int MAX_RECENT_FAILURE_COUNT = 2;

  /** The interval at which results are collected while events are pending. */
  private static final long RESULT_INTERVAL_MS = 5;

  /**
   * How long a page waits for the earlier events of its keys. If the pass went on at once, a busy
   * key would get only one page in each pass over a backlog.
   */
  private static final long MAX_KEY_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private static final long CLOSE_TIMEOUT_MS = 5_000;

  private final OutboxTables tables;
  private final Subscription subscription;
  private final RelayLease lease;
  private final Deliveries firstAttempts;
  private final Deliveries retries;
  private final List<Deliveries> allDeliveries;
  private final Scan fullScan = new Scan(0);

  /** The full scan, and then the recent ones in the order of their windows. */
  private final List<Scan> scans = new ArrayList<>(List.of(fullScan));

  private final Thread thread;
  private volatile boolean isStopped;
  private volatile boolean hasPublished;

  /** When this instance last published or delivered an event. */
  private volatile long activityNanos = System.nanoTime();

  private int lastScanIndex;

  /** The range of the stored sequence numbers at the full scan's first page; 0 if that was all. */
  private long backlogRange;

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
    BooleanSupplier mayDeliver = () -> !isStopped && lease.isHeld();
    AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());
    firstAttempts =
        new Deliveries(tables, subscription, new Workers(threadFactory), mayDeliver, nextLogNanos);
    retries =
        new Deliveries(tables, subscription, new Workers(threadFactory), mayDeliver, nextLogNanos);
    allDeliveries = List.of(firstAttempts, retries);
    LongStream.iterate(PAGE_SIZE, size -> size * WINDOW_GROWTH_FACTOR)
        .limit(BOUNDED_WINDOW_COUNT)
        .forEach(size -> scans.add(new Scan(size)));
    scans.add(new Scan(Long.MAX_VALUE));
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
    for (Deliveries deliveries : allDeliveries) {
      deliveries.preemptSlowTasks();
      if (deliveries.storeResults()) {
        activityNanos = System.nanoTime();
      }
    }
    if (hasPendingEvents() && !lease.tryAcquireLease()) {
      return MAX_POLL_INTERVAL_MS;
    }
    if (firstAttempts.computeFreeBytes() <= 0) {
      return RESULT_INTERVAL_MS;
    }
    long delayMs = hasPendingEvents() ? RESULT_INTERVAL_MS : MAX_POLL_INTERVAL_MS;
    int scanCount = countActiveScans();
    scans.subList(scanCount, scans.size()).forEach(Scan::endPass);
    if (fullScan.isDraining() && retries.computeFreeBytes() > 0) {
      // The larger windows would mostly read events that wait for the full scan's.
      scanCount = Math.min(scanCount, 2);
    }
    for (int offset = 1; offset <= scanCount; offset++) {
      int index = (lastScanIndex + offset) % scanCount;
      Scan scan = scans.get(index);
      long remainingMs =
          scan.isFullScan() && retries.computeFreeBytes() <= 0
              ? RESULT_INTERVAL_MS
              : scan.computeRemainingDelayMs(getElapsedMs(activityNanos));
      if (remainingMs <= 0) {
        lastScanIndex = index;
        return runScan(scan);
      }
      delayMs = Math.min(delayMs, remainingMs);
    }
    return delayMs;
  }

  private boolean hasPendingEvents() {
    return firstAttempts.getPendingCount() + retries.getPendingCount() > 0;
  }

  /** A window that covers the whole backlog is needed only while retries delay the full scan. */
  private int countActiveScans() {
    int count = 1;
    while (scans.get(count).getWindowSize() < backlogRange) {
      count++;
    }
    return fullScan.isThrottled() || retries.computeFreeBytes() <= 0 ? count + 1 : count;
  }

  /** Returns the delay before the next iteration in milliseconds. */
  private long runScan(Scan scan) throws SQLException {
    if (lease.hasOtherOwner()) {
      scans.forEach(Scan::endPass);
      return MAX_POLL_INTERVAL_MS;
    }
    boolean isPageComplete = scanPage(scan);
    // Another instance may succeed where this one fails.
    if (!hasPendingEvents() && !fullScan.isInPass()) {
      lease.releaseLease();
    }
    return isPageComplete ? 0 : RESULT_INTERVAL_MS;
  }

  /** Returns false if the same page is to be read again. */
  private boolean scanPage(Scan scan) throws SQLException {
    long startNanos = System.nanoTime();
    long destinationHash = subscription.destinationHash();
    if (!scan.isInPass() && !scan.isFullScan()) {
      scan.beginPass(tables.readLastSequenceNumber(destinationHash));
    }
    List<Entry> page = tables.listEntries(destinationHash, scan.getCursor(), PAGE_SIZE);
    boolean isFull = page.size() == PAGE_SIZE;
    if (!scan.isInPass()) {
      long lastNumber = isFull ? tables.readLastSequenceNumber(destinationHash) : 0;
      backlogRange = isFull ? lastNumber - page.get(0).sequenceNumber() : 0;
      scan.beginPass(lastNumber);
    }
    Map<Deliveries, Collection<List<Entry>>> selections = new LinkedHashMap<>();
    selections.put(firstAttempts, selectEntries(page, firstAttempts, count -> count == 0));
    int maxFailureCount =
        scan.isFullScan()
            ? Integer.MAX_VALUE
            : firstAttempts.hasOutage() ? 0 : MAX_RECENT_FAILURE_COUNT;
    selections.put(
        retries, selectEntries(page, retries, count -> count > 0 && count <= maxFailureCount));
    selections.values().removeIf(Collection::isEmpty);
    boolean awaitsKey = hasBusyKey(page) && scan.isFullScan() && scan.getCursor() != 0;
    if (!selections.isEmpty() && !lease.tryAcquireLease()) {
      selections.clear();
    }
    for (var selection : selections.entrySet()) {
      selection.getKey().startDeliveries(selection.getValue());
    }
    // The few retries of a recent scan must not delay its first attempts.
    scan.recordRead(
        selections.keySet().stream()
            .filter(receiver -> scan.isFullScan() || receiver.equals(firstAttempts))
            .toList(),
        selections.isEmpty() && isFull ? System.nanoTime() - startNanos : 0);
    if (awaitsKey && scan.getPageAgeNanos() < MAX_KEY_WAIT_NANOS) {
      return false;
    }
    scan.advanceCursor(page);
    return true;
  }

  private boolean isPending(Entry entry) {
    return firstAttempts.isPending(entry) || retries.isPending(entry);
  }

  /** Returns whether a due event of {@code page} follows one that has been started recently. */
  private boolean hasBusyKey(List<Entry> page) {
    Set<Long> busyKeyHashes = new HashSet<>();
    allDeliveries.forEach(
        deliveries -> busyKeyHashes.addAll(deliveries.listRecentKeyHashes(MAX_KEY_WAIT_NANOS)));
    return page.stream()
        .anyMatch(
            entry -> entry.isDue() && !isPending(entry) && busyKeyHashes.contains(entry.keyHash()));
  }

  /**
   * Groups by key the due events whose stored predecessors of that key are all selected too.
   *
   * @param failureCountFilter selects the keys by the failure count of their first event
   */
  private Collection<List<Entry>> selectEntries(
      List<Entry> page, Deliveries receiver, IntPredicate failureCountFilter) {
    Map<Long, List<Entry>> keyGroups = new LinkedHashMap<>();
    Set<Long> blockedKeyHashes = new HashSet<>();
    long freeBytes = receiver.computeFreeBytes();
    for (Entry entry : page) {
      if (entry.isDue()
          && !isPending(entry)
          && freeBytes > 0
          && !blockedKeyHashes.contains(entry.keyHash())
          && ((entry.isFirstOfKey() && failureCountFilter.test(entry.failureCount()))
              || keyGroups.containsKey(entry.keyHash()))) {
        keyGroups.computeIfAbsent(entry.keyHash(), absent -> new ArrayList<>()).add(entry);
        freeBytes -= entry.sizeBytes();
      } else {
        blockedKeyHashes.add(entry.keyHash());
      }
    }
    return keyGroups.values();
  }

  /** Lets running listeners finish, so that a restart repeats none of them. */
  private void finishDeliveries() {
    long startNanos = System.nanoTime();
    allDeliveries.forEach(deliveries -> deliveries.getWorkers().shutdown());
    try {
      for (Deliveries deliveries : allDeliveries) {
        deliveries
            .getWorkers()
            .awaitTermination(CLOSE_TIMEOUT_MS - getElapsedMs(startNanos), MILLISECONDS);
        deliveries.storeResults();
      }
      lease.releaseLease();
    } catch (SQLException | InterruptedException failure) {
      LOGGER.warn(
          "The last events of {} may be delivered again", subscription.destination(), failure);
    } finally {
      allDeliveries.forEach(deliveries -> deliveries.getWorkers().shutdownNow());
    }
  }

  private static long getElapsedMs(long startNanos) {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
