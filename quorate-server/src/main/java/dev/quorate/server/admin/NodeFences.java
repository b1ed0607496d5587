package dev.quorate.server.admin;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The {@link AdminRequest.FenceNode fences} that one node holds. It is thread-safe. */
final class NodeFences {
  /** How long after its last renewal a fence prevents new replicas. */
  static final Duration DURATION = Duration.ofMinutes(2);

  /**
   * How long after its last renewal a removal may rely on a fence. The recipient of its last
   * request thus knows that every other node renewed within twice this time, which leaves 30 s of
   * {@link #DURATION} for them to learn of the removal.
   */
  static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(45);

  private record Fence(int nodeId, long commandId) {}

  private final Map<Fence, Long> renewalNanosByFence = new HashMap<>();

  /** Returns whether the fence was {@link #isFenceCurrent current}. */
  synchronized boolean renewFence(int nodeId, long commandId, long nowNanos) {
    boolean wasCurrent = isFenceCurrent(nodeId, commandId, nowNanos);
    removeExpiredFences(nowNanos);
    renewalNanosByFence.put(new Fence(nodeId, commandId), nowNanos);
    return wasCurrent;
  }

  synchronized boolean isFenceCurrent(int nodeId, long commandId, long nowNanos) {
    return renewalNanosByFence.get(new Fence(nodeId, commandId)) instanceof Long renewalNanos
        && nowNanos - renewalNanos < RENEWAL_TIMEOUT.toNanos();
  }

  synchronized boolean isNodeFenced(int nodeId, long nowNanos) {
    removeExpiredFences(nowNanos);
    return renewalNanosByFence.keySet().stream().anyMatch(fence -> fence.nodeId() == nodeId);
  }

  private void removeExpiredFences(long nowNanos) {
    renewalNanosByFence.values().removeIf(nanos -> nowNanos - nanos >= DURATION.toNanos());
  }
}
