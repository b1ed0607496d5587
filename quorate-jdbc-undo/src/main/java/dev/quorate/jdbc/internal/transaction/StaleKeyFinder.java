package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.CheckResult;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Validates each key of a query on the primary separately, to find those that an undo affects. */
record StaleKeyFinder(Resource resource, Snapshot snapshot) {
  /** Bounds the time for which one request occupies the leader's event loop. */
  private static final int MAX_CHECK_READ_COUNT = 5_000;

  /**
   * Waits for the writers of {@code keys} while {@code mayWait} is true. Returns null if one stays
   * undecided, or the coordinator does not answer.
   */
  @Nullable Set<ReadKey> findStaleKeys(Collection<ReadKey> keys, BooleanSupplier mayWait) {
    Set<ReadKey> staleKeys = new HashSet<>();
    try {
      List<ReadKey> undecidedKeys = checkKeys(List.copyOf(keys), Duration.ZERO, staleKeys);
      while (!undecidedKeys.isEmpty() && mayWait.getAsBoolean()) {
        undecidedKeys = checkKeys(undecidedKeys, QueryWait.WAIT_INTERVAL, staleKeys);
      }
      return undecidedKeys.isEmpty() ? staleKeys : null;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return null;
    } catch (ExecutionException | TimeoutException unanswered) {
      return null; // The validation of a whole result handles outages and reports refusals.
    }
  }

  /** Adds to {@code staleKeys}, and returns the undecided keys. */
  private List<ReadKey> checkKeys(List<ReadKey> keys, Duration maxWait, Set<ReadKey> staleKeys)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<ReadKey> undecidedKeys = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += MAX_CHECK_READ_COUNT) {
      List<ReadKey> batch =
          keys.subList(start, Math.min(keys.size(), start + MAX_CHECK_READ_COUNT));
      List<ReadSet> reads =
          batch.stream().map(key -> snapshot.createReadSet(List.of(key))).toList();
      CheckResult result =
          FutureWaits.getResult(
              resource.checkAsync(List.of(), reads, maxWait),
              maxWait.toMillis() + Timeouts.OUTAGE_MS,
              MILLISECONDS);
      for (int index = 0; index < batch.size(); index++) {
        ReadStatus status = result.readStatuses().get(index);
        if (status == ReadStatus.UNDECIDED) {
          undecidedKeys.add(batch.get(index));
        } else if (status != ReadStatus.VALID) {
          staleKeys.add(batch.get(index));
        }
      }
    }
    return undecidedKeys;
  }
}
