package dev.quorate.raft;

/**
 * This replica's estimate of the group time, which stamps log entries.
 *
 * <p>Group time advances with real time while a replica runs that can extrapolate it. When none
 * can, an unknown time has passed, and the next leader jumps past every deadline in the log.
 */
final class GroupClock {
  /** Far longer than any timeout of the application. */
  static final long JUMP_MS = 1L << 32;

  private final ReplicaHost host;
  private long offsetMs;
  private long sourceTerm;

  GroupClock(ReplicaHost host) {
    this.host = host;
  }

  /** Returns the latest term whose leader's clock the estimate covers, or 0 if there is none. */
  long getSourceTerm() {
    return sourceTerm;
  }

  /** Returns the estimate, or 0 if there is none. */
  long getTimeMs() {
    return sourceTerm == 0 ? 0 : host.getMonotonicTimeMs() + offsetMs;
  }

  /** Merges a reading that derives from the clock of the leader of {@code term}, unless it is 0. */
  void observeTime(long term, long timeMs) {
    if (term == 0) {
      return;
    }
    long observedOffsetMs = timeMs - host.getMonotonicTimeMs();
    offsetMs = sourceTerm == 0 ? observedOffsetMs : Math.max(offsetMs, observedOffsetMs);
    sourceTerm = Math.max(sourceTerm, term);
  }

  /** Makes this the clock of the leader of {@code term}, after its voters' readings are merged. */
  void startTerm(long term, RaftLog log) {
    // An estimate from before the last entry's term may have missed a jump.
    boolean isContinuous = sourceTerm >= log.getLastPosition().term();
    observeTime(term, log.getTimeMs(log.getLastIndex()) + (isContinuous ? 0 : JUMP_MS));
  }
}
