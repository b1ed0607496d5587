package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import java.lang.ref.WeakReference;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Validates local queries in batches, in the background. A confirmed query takes no memory, and no
 * later undo makes it stale. Safety does not depend on it: a write validates any other.
 * Thread-safe.
 */
final class QueryConfirmer {
  private static final long BATCH_DELAY_MS = 1_000;
  private static final long MAX_RETRY_DELAY_MS = 16_000;

  /** Low enough for the reply to precede {@link EarlierQuery#MAX_KEY_COUNT} further keys. */
  private static final int BATCH_KEY_COUNT = 256;

  private static final int MAX_OPEN_REQUEST_COUNT = 64;

  private record Entry(WeakReference<EarlierQuery> query, ReadSet reads) {
    boolean needsValidation() {
      EarlierQuery retained = query.get();
      return retained != null && retained.getState() != EarlierQuery.TransactionState.EXEMPT;
    }
  }

  private final Resource resource;
  private final Semaphore requestPermits = new Semaphore(MAX_OPEN_REQUEST_COUNT);
  private final Semaphore retryPermits = new Semaphore(MAX_OPEN_REQUEST_COUNT);
  private List<Entry> batch = new ArrayList<>();
  private int keyCount;
  private boolean isTimerSet;

  QueryConfirmer(Resource resource) {
    this.resource = resource;
  }

  void submitQuery(EarlierQuery query) throws SQLException {
    ReadKeys covering = query.getCoveringKeys();
    Set<ReadKey> keys = new HashSet<>(covering.getKeys());
    covering.getDebitKeys().values().forEach(keys::addAll);
    ReadSet reads = query.getSnapshot().createReadSet(keys);
    sendBatch(addEntry(new Entry(new WeakReference<>(query), reads)), BATCH_DELAY_MS);
  }

  /** Returns the batch if it is full, and otherwise an empty list. */
  private synchronized List<Entry> addEntry(Entry entry) {
    batch.add(entry);
    keyCount += Math.max(1, entry.reads.keys().size());
    if (!isTimerSet) {
      isTimerSet = true;
      scheduleTask(BATCH_DELAY_MS, () -> sendBatch(expireTimer(), BATCH_DELAY_MS));
    }
    return keyCount < BATCH_KEY_COUNT ? List.of() : takeBatch();
  }

  private synchronized List<Entry> expireTimer() {
    isTimerSet = false;
    return takeBatch();
  }

  private synchronized List<Entry> takeBatch() {
    List<Entry> entries = batch;
    batch = new ArrayList<>();
    keyCount = 0;
    return entries;
  }

  private void sendBatch(List<Entry> candidates, long retryDelayMs) {
    List<Entry> entries = candidates.stream().filter(Entry::needsValidation).toList();
    if (entries.isEmpty() || !requestPermits.tryAcquire()) {
      return;
    }
    var unused =
        resource
            .checkAsync(List.of(), entries.stream().map(Entry::reads).toList(), Duration.ZERO)
            .whenComplete(
                (result, failure) -> {
                  requestPermits.release();
                  scheduleRetry(
                      result == null ? entries : recordStatuses(entries, result.readStatuses()),
                      retryDelayMs);
                });
  }

  /** Returns the entries that are still undecided. */
  private static List<Entry> recordStatuses(List<Entry> entries, List<ReadStatus> statuses) {
    List<Entry> undecided = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      EarlierQuery query = entries.get(index).query.get();
      if (query != null && statuses.get(index) == ReadStatus.VALID) {
        query.markConfirmed();
      } else if (query != null && statuses.get(index) == ReadStatus.UNDECIDED) {
        undecided.add(entries.get(index));
      }
    }
    return undecided;
  }

  private void scheduleRetry(List<Entry> entries, long delayMs) {
    if (!entries.isEmpty() && delayMs <= MAX_RETRY_DELAY_MS && retryPermits.tryAcquire()) {
      scheduleTask(
          delayMs,
          () -> {
            retryPermits.release();
            sendBatch(entries, 2 * delayMs);
          });
    }
  }

  private static void scheduleTask(long delayMs, Runnable task) {
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run).execute(task);
  }
}
