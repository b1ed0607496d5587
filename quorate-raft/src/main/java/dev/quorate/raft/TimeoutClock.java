package dev.quorate.raft;

/**
 * The clock of all timeouts. It skips the time in which this replica did not run, so that after a
 * garbage collection or a pause the replica reads its sockets before it suspects a peer.
 */
final class TimeoutClock {
  /** A time so early that every timeout measured from it has expired. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private final ReplicaHost host;
  private final int maxStepMs;
  private long lastReadingMs;
  private long nowMs;

  TimeoutClock(ReplicaHost host, int maxStepMs) {
    this.host = host;
    this.maxStepMs = maxStepMs;
    this.lastReadingMs = host.getMonotonicTimeMs();
  }

  void advance() {
    long readingMs = host.getMonotonicTimeMs();
    nowMs += Math.min(readingMs - lastReadingMs, maxStepMs);
    lastReadingMs = readingMs;
  }

  long getNowMs() {
    return nowMs;
  }

  long getElapsedMs(long sinceMs) {
    return nowMs - sinceMs;
  }
}
