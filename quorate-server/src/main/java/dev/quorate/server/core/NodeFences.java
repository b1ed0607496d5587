package dev.quorate.server.core;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that this one gives no replica, because a command is removing them. It is thread-safe.
 */
public final class NodeFences {
  /** How long after its last renewal a fence prevents new replicas. */
  public static final Duration DURATION = Duration.ofMinutes(2);

  /**
   * How long after its last renewal a removal may rely on a fence. The recipient of its last
   * request thus knows that every other node renewed within twice this time, which leaves 30 s of
   * {@link #DURATION} for them to learn of the removal.
   */
  public static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(45);

  private record Fence(int nodeId, long commandId) {}

  private final Map<Fence, Long> renewalNanosByFence = new HashMap<>();

  /** Returns whether the fence was {@link #isFenceCurrent current}. */
  public synchronized boolean renewFence(int nodeId, long commandId, long nowNanos) {
    boolean wasCurrent = isFenceCurrent(nodeId, commandId, nowNanos);
    removeExpiredFences(nowNanos);
    renewalNanosByFence.put(new Fence(nodeId, commandId), nowNanos);
    return wasCurrent;
  }

  public synchronized boolean isFenceCurrent(int nodeId, long commandId, long nowNanos) {
    return renewalNanosByFence.get(new Fence(nodeId, commandId)) instanceof Long renewalNanos
        && nowNanos - renewalNanos < RENEWAL_TIMEOUT.toNanos();
  }

  public synchronized boolean isNodeFenced(int nodeId, long nowNanos) {
    removeExpiredFences(nowNanos);
    return renewalNanosByFence.keySet().stream().anyMatch(fence -> fence.nodeId() == nodeId);
  }

  private void removeExpiredFences(long nowNanos) {
    renewalNanosByFence.values().removeIf(nanos -> nowNanos - nanos >= DURATION.toNanos());
  }
}
