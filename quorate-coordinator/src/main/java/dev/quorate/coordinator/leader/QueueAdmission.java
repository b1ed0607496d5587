package dev.quorate.coordinator.leader;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.command.Acquire;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the wait for each write lock that has a queue, so that a request which would wait too
 * long is refused before it costs a log entry.
 *
 * <p>A burst may queue for half of the caller's wait time. A queue that never empties serves no
 * more requests by being long, so it is kept short. So are all queues of the resource for a second
 * after it has had to refuse for that reason, or one that drains would admit a new burst.
 */
final class QueueAdmission {
  private static final long BURST_DURATION_MS = 1_000;
  private static final long STANDING_QUEUE_DELAY_MS = 100;
  private static final int ALWAYS_ADMITTED_COUNT = 3;
  private static final double INITIAL_HOLD_MS = 8;
  private static final double SMOOTHING_FACTOR = 0.125;

  /** One stalled holder says little about the next ones. */
  private static final double MAX_SAMPLE_GROWTH = 4;

  private final Long2ObjectMap<HotKey> hotKeys = new Long2ObjectLinkedOpenHashMap<>();
  private long overloadEndMs;

  /** A key with waiters, counting those whose command is not applied yet. */
  static final class HotKey {
    final long hash;
    final ByteString key;
    final long queuedSinceMs;
    final int[] waiterCountsByPriority = new int[Acquire.MAX_PRIORITY + 1];
    int maxPriority;
    int waiterCount;
    double holdMs = INITIAL_HOLD_MS;
    long lastGrantMs;
    long refusalCount;

    private HotKey(long hash, ByteString key, long nowMs) {
      this.hash = hash;
      this.key = key;
      this.queuedSinceMs = nowMs;
      this.lastGrantMs = nowMs;
    }

    /** Counts the waiters that a request of {@code priority} would not pass. */
    private int countWaitersAhead(int priority) {
      return Arrays.stream(waiterCountsByPriority, priority, waiterCountsByPriority.length).sum();
    }

    void recordGrant(long nowMs) {
      double sampleMs = Math.min((double) (nowMs - lastGrantMs), MAX_SAMPLE_GROWTH * (holdMs + 1));
      holdMs += SMOOTHING_FACTOR * (sampleMs - holdMs);
      lastGrantMs = nowMs;
    }
  }

  @Nullable HotKey find(long hash) {
    return hotKeys.get(hash);
  }

  /** Returns whether one more request, prepared to wait {@code waitMs}, may queue for the key. */
  boolean admit(HotKey hotKey, int priority, long waitMs, long nowMs) {
    boolean isStanding = nowMs < overloadEndMs || nowMs - hotKey.queuedSinceMs > BURST_DURATION_MS;
    // The prediction omits later requests that will pass this one.
    boolean mayBurst = !isStanding && priority >= hotKey.maxPriority;
    long limitMs = mayBurst ? waitMs / 2 : Math.min(waitMs / 2, STANDING_QUEUE_DELAY_MS);
    int aheadCount = hotKey.countWaitersAhead(priority);
    if (aheadCount < ALWAYS_ADMITTED_COUNT || aheadCount * hotKey.holdMs <= limitMs) {
      return true;
    }
    hotKey.refusalCount++;
    if (isStanding) {
      overloadEndMs = nowMs + BURST_DURATION_MS;
    }
    return false;
  }

  Collection<HotKey> getHotKeys() {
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
