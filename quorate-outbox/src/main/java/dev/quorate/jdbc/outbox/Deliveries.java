package dev.quorate.jdbc.outbox;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.outbox.DeliveryTask.Item;
import dev.quorate.jdbc.outbox.OutboxTables.Entry;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One destination's first attempts, or its retries, between their selection and the storage of
 * their result. Each kind has its own workers and limits, so failing events do not delay new ones.
 * Workers call the listener, and hold no connection. All other methods belong to the relay's
 * thread.
 */
final class Deliveries {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
  private static final long FIRST_RETRY_DELAY_MS = 200;
  private static final long MAX_RETRY_DELAY_MS = 30_000;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_PENDING_COUNT = 4 * Relay.PAGE_SIZE;
  private static final long MAX_PENDING_BYTES = 16 << 20;

  /** The events of long calls do not count as pending, up to this size. */
  private static final long MAX_EXEMPT_BYTES = 4 * MAX_PENDING_BYTES;

  /** How long a task keeps its remaining events while those of other keys may be waiting. */
  private static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this many consecutive failures, a scan gets one page per poll interval. */
  private static final int OUTAGE_FAILURE_COUNT = 64;

  /** The {@code entries} were skipped unless {@code isDelivered} or there is a {@code failure}. */
  private record Result(List<Entry> entries, boolean isDelivered, @Nullable Throwable failure) {}

  private record Retry(long delayMs, String failure) {}

  private final OutboxTables tables;
  private final Subscription subscription;
  private final Workers workers;
  private final BooleanSupplier mayDeliver;
  private final Map<UUID, Entry> pendingEntries = new HashMap<>();
  private final Map<Long, Long> startNanosByKeyHash = new HashMap<>();
  private final Queue<Result> results = new ConcurrentLinkedQueue<>();
  private final Map<DeliveryTask, Long> startNanosByRunningTask = new ConcurrentHashMap<>();

  /** Shared by both kinds of a destination. */
  private final AtomicLong nextLogNanos;

  private int consecutiveFailureCount;
  private long pendingBytes;
  private int exemptCount;
  private long exemptBytes;

  Deliveries(
      OutboxTables tables,
      Subscription subscription,
      Workers workers,
      BooleanSupplier mayDeliver,
      AtomicLong nextLogNanos) {
    this.nextLogNanos = nextLogNanos;
    this.tables = tables;
    this.subscription = subscription;
    this.workers = workers;
    this.mayDeliver = mayDeliver;
  }

  boolean isPending(Entry entry) {
    return pendingEntries.containsKey(entry.eventId());
  }

  /**
   * Returns the hashes of the keys whose pending events were selected within {@code maxAgeNanos}.
   */
  Set<Long> listRecentKeyHashes(long maxAgeNanos) {
    long nowNanos = System.nanoTime();
    startNanosByKeyHash.values().removeIf(startNanos -> nowNanos - startNanos > maxAgeNanos);
    return pendingEntries.values().stream()
        .map(Entry::keyHash)
        .filter(startNanosByKeyHash::containsKey)
        .collect(Collectors.toSet());
  }

  int getPendingCount() {
    return pendingEntries.size();
  }

  /** Returns the size of the further events that may be started; at most 0 if none may. */
  long computeFreeBytes() {
    return pendingEntries.size() - exemptCount >= MAX_PENDING_COUNT
        ? 0
        : MAX_PENDING_BYTES - pendingBytes + exemptBytes;
  }

  /** Returns whether many events have failed since the last success. */
  boolean hasOutage() {
    return consecutiveFailureCount >= OUTAGE_FAILURE_COUNT;
  }

  /**
   * Keeps the keys of slow and blocked calls from using up the workers and the limits. A later pass
   * selects the events that their tasks lose.
   */
  void preemptSlowTasks() {
    workers.resizePool();
    exemptCount = 0;
    exemptBytes = 0;
    if (computeFreeBytes() > 0 && workers.getQueue().isEmpty()) {
      return;
    }
    startNanosByRunningTask.forEach(
        (task, startNanos) -> {
          if (System.nanoTime() - startNanos > TIME_SLICE_NANOS) {
            skipRemainingEvents(task);
            List<Entry> called = task.getCalledEntries();
            exemptCount += called.size();
            exemptBytes += called.stream().mapToLong(Entry::sizeBytes).sum();
          }
        });
    exemptBytes = Math.min(exemptBytes, MAX_EXEMPT_BYTES);
  }

  Workers getWorkers() {
    return workers;
  }

  /**
   * Each of {@code keyGroups} has the first events of one key, in order, and goes to one worker.
   */
  void startDeliveries(Collection<List<Entry>> keyGroups) throws SQLException {
    Map<UUID, OutboxEvent> events = new HashMap<>();
    tables
        .readEvents(
            subscription.destinationHash(), keyGroups.stream().flatMap(List::stream).toList())
        .forEach(event -> events.put(event.id(), event));
    // By their batch size, so that new events do not share the failure of old ones.
    Map<Integer, List<Entry>> tasks = new HashMap<>();
    for (List<Entry> group : keyGroups) {
      int batchSize = computeBatchSize(group.get(0));
      List<Entry> task = tasks.computeIfAbsent(batchSize, absent -> new ArrayList<>());
      group.stream().filter(entry -> events.containsKey(entry.eventId())).forEach(task::add);
      if (task.size() >= batchSize) {
        tasks.remove(batchSize);
        startTask(task, events);
      }
    }
    tasks.values().forEach(task -> startTask(task, events));
  }

  /**
   * Deletes the delivered events and delays the failed ones. Returns whether there were results.
   */
  boolean storeResults() throws SQLException {
    List<Result> finished = List.copyOf(results);
    List<Entry> delivered = new ArrayList<>();
    Map<Retry, List<Entry>> retries = new HashMap<>();
    for (Result result : finished) {
      if (result.isDelivered) {
        delivered.addAll(result.entries);
      } else if (result.failure != null) {
        logFailure(result.entries.get(0), result.failure);
        consecutiveFailureCount += result.entries.size();
        for (Entry entry : result.entries) {
          Retry retry =
              new Retry(computeRetryDelayMs(entry.failureCount()), result.failure.toString());
          retries.computeIfAbsent(retry, absent -> new ArrayList<>()).add(entry);
        }
      }
    }
    if (!delivered.isEmpty()) {
      consecutiveFailureCount = 0;
      tables.deleteEvents(subscription.destinationHash(), delivered);
    }
    for (Map.Entry<Retry, List<Entry>> retry : retries.entrySet()) {
      tables.recordFailure(
          subscription.destinationHash(),
          retry.getValue(),
          retry.getKey().delayMs,
          retry.getKey().failure);
    }
    for (Result result : finished) {
      results.remove();
      for (Entry entry : result.entries) {
        pendingEntries.remove(entry.eventId());
        pendingBytes -= entry.sizeBytes();
      }
    }
    return !finished.isEmpty();
  }

  private static long computeRetryDelayMs(int earlierFailureCount) {
    return Math.min(MAX_RETRY_DELAY_MS, FIRST_RETRY_DELAY_MS << Math.min(earlierFailureCount, 16));
  }

  /** Each failure divides it by 8. */
  private int computeBatchSize(Entry entry) {
    return Math.max(1, subscription.maxBatchSize() >> (3 * Math.min(entry.failureCount(), 10)));
  }

  private void startTask(List<Entry> entries, Map<UUID, OutboxEvent> eventsById) {
    entries.sort(Comparator.comparingLong(Entry::sequenceNumber));
    DeliveryTask task =
        new DeliveryTask(
            entries.stream()
                .map(
                    entry ->
                        new Item(entry, Objects.requireNonNull(eventsById.get(entry.eventId()))))
                .toList());
    workers.execute(() -> runTask(task));
    for (Entry entry : entries) {
      pendingEntries.put(entry.eventId(), entry);
      pendingBytes += entry.sizeBytes();
      startNanosByKeyHash.put(entry.keyHash(), System.nanoTime());
    }
  }

  /** Skips the events behind a failure, because they may have the same key. */
  private void runTask(DeliveryTask task) {
    startNanosByRunningTask.put(task, System.nanoTime());
    Throwable failure = null;
    while (failure == null && mayDeliver.getAsBoolean()) {
      List<Item> batch = task.takeBatch(this::computeBatchSize);
      if (batch.isEmpty()) {
        break;
      }
      try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
        workers.recordCallStart();
        subscription.listener().handleEvents(batch.stream().map(Item::event).toList());
      } catch (Throwable listenerFailure) {
        failure = listenerFailure;
      } finally {
        workers.recordCallEnd();
      }
      recordResults(task.getCalledEntries(), failure);
    }
    startNanosByRunningTask.remove(task);
    skipRemainingEvents(task);
    if (failure != null) {
      workers.recordFailedTask();
    }
  }

  private void recordResults(List<Entry> entries, @Nullable Throwable failure) {
    if (failure instanceof PartialDeliveryException partial) {
      for (Entry entry : entries) {
        UUID id = entry.eventId();
        results.add(new Result(List.of(entry), partial.isDelivered(id), partial.findFailure(id)));
      }
    } else {
      results.add(new Result(entries, failure == null, failure));
    }
  }

  private void skipRemainingEvents(DeliveryTask task) {
    List<Entry> entries = task.takeRemainingEntries();
    if (!entries.isEmpty()) {
      results.add(new Result(entries, false, null));
    }
  }

  private void logFailure(Entry entry, Throwable failure) {
    if (System.nanoTime() - nextLogNanos.get() >= 0) {
      nextLogNanos.set(System.nanoTime() + LOG_INTERVAL_NANOS);
      LOGGER.warn(
          "Delivery {} of event {} to {} failed and will be repeated. The table quorate_outbox has every failure",
          entry.failureCount() + 1,
          entry.eventId(),
          subscription.destination(),
          failure);
    }
  }
}
