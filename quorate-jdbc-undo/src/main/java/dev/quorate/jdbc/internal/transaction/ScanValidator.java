package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Validates scans in the background as soon as they have ended. The coordinator ignores writers
 * that follow a request's arrival (V6), whereas the request of a later write would include them.
 * Safety does not depend on it. See journal/bugs/reads/fixes20-03-later-writers-fail-scan.md.
 * Thread-safe.
 */
final class ScanValidator {
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);
  private static final long MIN_BATCH_DELAY_MS = 2;

  /** Bounds the waiters that one instance adds to the resource's limit. */
  private static final int MAX_OPEN_BATCH_COUNT = 64;

  /** Scans with equal keys, which share one request. */
  private static final class Batch {
    private final CompletableFuture<Boolean> validation = new CompletableFuture<>();
    private long minPosition = Long.MAX_VALUE;
    private long maxPosition;
  }

  private final Resource resource;
  private final Map<Set<ReadKey>, Batch> unsentBatchesByKeys = new HashMap<>();
  private int openBatchCount;

  ScanValidator(Resource resource) {
    this.resource = resource;
  }

  /**
   * Follows the end of a read of {@code keys} after {@code position}. The result completes with
   * true if the read is valid, and with false if that is unknown.
   */
  synchronized CompletableFuture<Boolean> validateScan(long position, Set<ReadKey> keys) {
    Batch batch = unsentBatchesByKeys.get(keys);
    if (batch == null) {
      if (openBatchCount == MAX_OPEN_BATCH_COUNT) {
        return CompletableFuture.completedFuture(false);
      }
      // Slow writers cause larger batches before they exhaust MAX_OPEN_BATCH_COUNT.
      long delayMs = MIN_BATCH_DELAY_MS + openBatchCount;
      CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> sendBatch(keys));
      batch = new Batch();
      unsentBatchesByKeys.put(keys, batch);
      openBatchCount++;
    }
    batch.minPosition = Math.min(batch.minPosition, position);
    batch.maxPosition = Math.max(batch.maxPosition, position);
    return batch.validation;
  }

  private synchronized Batch takeBatch(Set<ReadKey> keys) {
    return requireNonNull(unsentBatchesByKeys.remove(keys));
  }

  private synchronized void recordReply() {
    openBatchCount--;
  }

  private void sendBatch(Set<ReadKey> keys) {
    Batch batch = takeBatch(keys);
    // A position beyond the group's log is stale too.
    List<ReadSet> reads =
        List.of(new ReadSet(batch.minPosition, keys), new ReadSet(batch.maxPosition, keys));
    var unused =
        resource
            .checkAsync(List.of(), reads, MAX_WAIT)
            .whenComplete(
                (result, failure) -> {
                  recordReply();
                  batch.validation.complete(
                      result != null
                          && ReadStatus.findMostSevere(result.readStatuses()) == ReadStatus.VALID);
                });
  }
}
