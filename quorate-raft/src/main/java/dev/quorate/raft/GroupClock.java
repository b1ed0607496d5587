package dev.quorate.raft;

import dev.quorate.raft.message.ClockOffset;
import dev.quorate.raft.message.LocalTime;

/**
 * This replica's estimate of the group time, which stamps log entries.
 *
 * <p>An estimate is an upper bound of a leader's clock, so group time never advances less than real
 * time across a leader change. When no voter has an estimate, an unknown time has passed, and the
 * next leader jumps past every deadline in the log.
 */
final class GroupClock {
  /** Far longer than any timeout of the application. */
  static final long JUMP_MS = 1L << 32;

  private final ReplicaHost host;
  private final long clockId;
  private long offsetMs;

  /** The latest term whose leader's clock the estimate bounds, or 0 if there is no estimate. */
  private long sourceTerm;

  GroupClock(ReplicaHost host, long clockId) {
    this.host = host;
    this.clockId = clockId;
  }

  long getTimeMs() {
    return host.getMonotonicTimeMs() + offsetMs;
  }

  LocalTime getLocalTime() {
    return new LocalTime(clockId, host.getMonotonicTimeMs());
  }

  /** Returns whether {@code offset} answers a message that was sent since this replica started. */
  boolean isForThisClock(ClockOffset offset) {
    return offset.clockId() == clockId;
  }

  /** Bounds a peer's offset: the group time was at most the present one when it read its clock. */
  ClockOffset measureOffset(LocalTime peerTime) {
    // One more millisecond covers the rounding of both readings.
    return new ClockOffset(peerTime.clockId(), sourceTerm, getTimeMs() + 1 - peerTime.timeMs());
  }

  /** Replaces the estimate with the current leader's, so that clock drift does not accumulate. */
  void adoptLeaderOffset(ClockOffset offset) {
    if (isForThisClock(offset) && offset.term() > 0) {
      offsetMs = offset.offsetMs();
      sourceTerm = offset.term();
    }
  }

  /** Raises the estimate to a voter's, unless that derives from an earlier leader. */
  void mergeVoterOffset(ClockOffset offset) {
    if (offset.term() > 0 && offset.term() >= sourceTerm) {
      raiseOffset(offset.term(), offset.offsetMs());
    }
  }

  /** Makes this the clock of the leader of {@code term}, after its voters' offsets are merged. */
  void startTerm(long term, RaftLog log) {
    // An estimate from before the last command's term may have missed a jump. Later entries start
    // no timeout, and a leader's first entry arrives before any bound of its clock.
    boolean isContinuous = sourceTerm >= log.findLastCommandTerm();
    long minimumTimeMs = log.getTimeMs(log.getLastIndex()) + (isContinuous ? 0 : JUMP_MS);
    raiseOffset(term, minimumTimeMs - host.getMonotonicTimeMs());
  }

  private void raiseOffset(long term, long minimumOffsetMs) {
    offsetMs = sourceTerm == 0 ? minimumOffsetMs : Math.max(offsetMs, minimumOffsetMs);
    sourceTerm = term;
  }
}
