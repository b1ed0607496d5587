package dev.quorate.coordinator.leader.context;

/**
 * Tells every leader that some lock is passed along a queue. The holder's other branches and its
 * decision can be in any group, and each microsecond of their latency lowers that row's rate.
 */
public final class ContentionSignal {
  private static final long DURATION_MS = 100;

  /** Shorter queues form by chance in any busy database. */
  private static final int MIN_WAITER_COUNT = 3;

  private final LeaderContext context;
  private long nextBroadcastMs = Long.MIN_VALUE;
  private long expiryMs = Long.MIN_VALUE;

  ContentionSignal(LeaderContext context) {
    this.context = context;
  }

  /** Records a grant to one of the {@code waiterCount} requests that are queued in a resource. */
  public void recordGrant(int waiterCount) {
    if (waiterCount >= MIN_WAITER_COUNT && context.nowMs >= nextBroadcastMs) {
      nextBroadcastMs = context.nowMs + DURATION_MS / 2;
      for (int groupId = 0; groupId < context.groupCount; groupId++) {
        context.channels.get(groupId).getMessage().setHasContendedLock(true);
      }
    }
  }

  public void handleBroadcast() {
    expiryMs = context.nowMs + DURATION_MS;
  }

  public boolean isActive() {
    return context.nowMs < expiryMs;
  }
}
