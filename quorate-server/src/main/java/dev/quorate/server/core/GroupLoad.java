package dev.quorate.server.core;

import dev.quorate.server.wire.RouteRecord;

/**
 * Measures a group's load in bytes of commands per second. The result follows only large changes,
 * so that noise moves no leader.
 */
final class GroupLoad {
  /** Every group counts as this much more, so the load of a hundred checkouts/s moves no leader. */
  private static final long BASE_BYTES_PER_SECOND = 50_000;

  private static final long INTERVAL_MS = 2_000;

  private long intervalStartMs;
  private long intervalBytes;
  private long bytesPerSecond;

  GroupLoad(long nowMs) {
    intervalStartMs = nowMs;
  }

  static long getLoad(RouteRecord route) {
    return BASE_BYTES_PER_SECOND + route.getCommandBytesPerSecond();
  }

  void recordEntry(int payloadBytes) {
    intervalBytes += payloadBytes;
  }

  void tick(long nowMs) {
    if (nowMs - intervalStartMs >= INTERVAL_MS) {
      bytesPerSecond = intervalBytes * 1_000 / (nowMs - intervalStartMs);
      intervalStartMs = nowMs;
      intervalBytes = 0;
    }
  }

  /** Returns the rate for the announcement that follows {@code route}. */
  long selectBytesPerSecond(RouteRecord route) {
    long announced = route.getCommandBytesPerSecond();
    return Math.abs(bytesPerSecond - announced) > getLoad(route) / 4 ? bytesPerSecond : announced;
  }
}
