package dev.quorate.coordinator.leader.lock;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.protocol.LockKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the wait for each write lock that has a queue, so that a request which would wait too
 * long is refused before it costs a log entry. All state belongs to one key and ends with its
 * queue.
 *
 * <p>A burst may queue for half of the caller's lock wait, or of what remains of its transaction's
 * timeout, after which a grant would be wasted. A queue that has outlasted that serves no more
 * requests by being long, so it is kept short. See journal/decisions/hot-rows/hot-row-admission.md.
 */
public final class QueueAdmission {
  private static final double BURST_WAIT_SHARE = 0.5;
  private static final double STANDING_WAIT_MS = 100;
  private static final int ALWAYS_ADMITTED_COUNT = 3;
  private static final double INITIAL_HOLD_MS = 8;

  private final Long2ObjectMap<HotKey> hotKeys = new Long2ObjectLinkedOpenHashMap<>();

  /** A key with waiters, counting those whose command is not applied yet. */
  public static final class HotKey {
    public final long hash;
    public final ByteString key;
    public int waiterCount;
    public long refusalCount;
    public double meanHoldMs = INITIAL_HOLD_MS;

    /** When a waiter was last granted the key, or 0. */
    public long lastGrantMs;

    private final long queuedSinceMs;
    private final int[] waiterCountsByPriority = new int[Acquire.MAX_PRIORITY + 1];
    private int maxPriority;

    private HotKey(long hash, ByteString key, long nowMs) {
      this.hash = hash;
      this.key = key;
      this.queuedSinceMs = nowMs;
    }

    /**
     * Returns null if one more request, prepared to wait {@code lockWaitMs}, may queue, and
     * otherwise why not. Its transaction times out in {@code remainingMs}.
     */
    @Nullable String findRefusal(int priority, long lockWaitMs, long remainingMs, long nowMs) {
      long waitMs = Math.min(lockWaitMs, remainingMs);
      // The prediction omits the later requests that will pass one of a lower priority.
      boolean mayBurst =
          nowMs - queuedSinceMs <= BURST_WAIT_SHARE * waitMs && priority >= maxPriority;
      double limitMs =
          Math.min(BURST_WAIT_SHARE * waitMs, mayBurst ? Double.MAX_VALUE : STANDING_WAIT_MS);
      int aheadCount = countWaitersAhead(priority);
      if (aheadCount < ALWAYS_ADMITTED_COUNT || aheadCount * meanHoldMs <= limitMs) {
        return null;
      }
      refusalCount++;
      String burstLimit =
          remainingMs < lockWaitMs
              ? "half of the transaction's remaining time"
              : "half of the lock wait timeout";
      String limit =
          limitMs < STANDING_WAIT_MS || mayBurst
              ? burstLimit
              : priority < maxPriority
                  ? "the limit behind transactions with more branches"
                  : "the limit of a queue that has not emptied for " + burstLimit;
      return "row "
          + new LockKey(key)
          + " has "
          + aheadCount
          + " waiters and is held for "
          + Math.round(meanHoldMs)
          + " ms on average, so the wait would exceed "
          + Math.round(limitMs)
          + " ms, which is "
          + limit;
    }

    private int countWaitersAhead(int priority) {
      return Arrays.stream(waiterCountsByPriority, priority, waiterCountsByPriority.length).sum();
    }

    /** Averages over one queue length, so a stalled holder adds only its stall to a prediction. */
    void recordGrant(long nowMs) {
      meanHoldMs += (nowMs - Math.max(lastGrantMs, queuedSinceMs) - meanHoldMs) / waiterCount;
      lastGrantMs = nowMs;
    }
  }

  @Nullable HotKey find(long hash) {
    return hotKeys.get(hash);
  }

  /** Returns whether a request with {@code priority} is admitted whatever its timeouts are. */
  boolean areQueuesShort(long[] hashes, int priority) {
    for (long hash : hashes) {
      if (find(hash) instanceof HotKey hotKey
          && hotKey.countWaitersAhead(priority) >= ALWAYS_ADMITTED_COUNT) {
        return false;
      }
    }
    return true;
  }

  public Collection<HotKey> getHotKeys() {
    return hotKeys.values();
  }

  /** Counts a waiter until {@link #leave}. */
  HotKey join(long hash, ByteString key, int priority, long nowMs) {
    HotKey hotKey = hotKeys.computeIfAbsent(hash, _ -> new HotKey(hash, key, nowMs));
    hotKey.maxPriority = Math.max(hotKey.maxPriority, priority);
    hotKey.waiterCount++;
    hotKey.waiterCountsByPriority[priority]++;
    return hotKey;
  }

  void leave(HotKey hotKey, int priority) {
    hotKey.waiterCountsByPriority[priority]--;
    if (--hotKey.waiterCount == 0) {
      hotKeys.remove(hotKey.hash);
    }
  }
}
