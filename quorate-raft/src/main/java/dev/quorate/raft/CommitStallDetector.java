package dev.quorate.raft;

/**
 * Detects a leader that hears a quorum but commits nothing, because a disk of that quorum stalls.
 * It outlives terms: its timeout is twice the longest recent delay, so disks that are merely slow
 * cause only a few elections. A stall of only its own disk has a separate timeout, which doubles at
 * each use.
 */
final class CommitStallDetector {
  /** A delay is remembered for this multiple of its length or of the progress timeout. */
  private static final int RETENTION_FACTOR = 10;

  /** Bounds, in progress timeouts, what an earlier stall of this disk adds to the timeout. */
  private static final int MAX_WRITE_DELAY_FACTOR = 8;

  /** One entry can be fast on a slow disk, by joining a write that is about to end. */
  private static final int MIN_FAST_SAMPLE_COUNT = 3;

  private final ReplicaContext context;
  private long term;
  private long commitIndex;
  private long progressMs;
  private long longestDelayMs;
  private long longestDelayExpiryMs = TimeoutClock.NEVER;

  /** The entry whose replication is being timed, or 0. */
  private long sampleIndex;

  private long sampleStartMs;
  private long previousLastIndex;
  private int fastSampleCount;

  /** Counts until the timeout is back at its minimum, so that a slow disk adds few elections. */
  private int earlyStepDownCount;

  CommitStallDetector(ReplicaContext context) {
    this.context = context;
  }

  long getTimeoutMs() {
    return Math.max(context.getSettings().getProgressTimeoutMs(), 2 * longestDelayMs);
  }

  /**
   * Runs at each tick of any other role, so that a new leader knows that its disk is slow. A write
   * that other disks have already committed is ignored: another leader would avoid its delay.
   */
  void recordWriteDelay() {
    if (context.log().getCommitIndex() > context.log().getDurableIndex()) {
      return;
    }
    long nowMs = context.clock().getNowMs();
    long maxDelayMs = MAX_WRITE_DELAY_FACTOR * context.getSettings().getProgressTimeoutMs();
    long delayMs = Math.min(context.log().getWriteDelayMs(nowMs), maxDelayMs);
    if (delayMs > longestDelayMs) {
      recordDelay(delayMs, nowMs);
    }
  }

  /** Runs at each tick of a leader. Returns false if it must step down. */
  boolean checkProgress(ReplicatorSet replicators) {
    RaftLog log = context.log();
    long nowMs = context.clock().getNowMs();
    if (term != context.getTerm()) {
      term = context.getTerm();
      sampleIndex = 0;
      previousLastIndex = 0;
      fastSampleCount = 0;
      commitIndex = log.getCommitIndex();
      progressMs = nowMs;
    }
    long minTimeoutMs = context.getSettings().getProgressTimeoutMs();
    if (getTimeoutMs() == minTimeoutMs) {
      earlyStepDownCount = 0;
    }
    long replicatedIndex =
        replicators.getQuorumValue(log.getLastIndex(), Replicator::getMatchIndex);
    measureReplication(replicatedIndex, nowMs);
    long delayMs = nowMs - progressMs;
    if (commitIndex < log.getCommitIndex() || commitIndex == log.getLastIndex()) {
      commitIndex = log.getCommitIndex();
      progressMs = nowMs;
      // One long stall is no evidence of slow disks, so it at most doubles the timeout.
      recordDelay(Math.min(delayMs, getTimeoutMs()), nowMs);
      return true;
    }
    if (delayMs <= minTimeoutMs || !mayOtherLeaderCommit()) {
      return true;
    }
    if (delayMs <= getTimeoutMs()) {
      if (delayMs <= minTimeoutMs << earlyStepDownCount || !isOnlyOwnDiskStalled(replicatedIndex)) {
        return true;
      }
      earlyStepDownCount++;
    }
    recordDelay(delayMs, nowMs);
    return false;
  }

  /** {@code replicatedIndex} would be committed if this disk had no delay. */
  private void measureReplication(long replicatedIndex, long nowMs) {
    if (sampleIndex != 0 && replicatedIndex >= sampleIndex) {
      boolean isFast = nowMs - sampleStartMs <= context.getSettings().getProgressTimeoutMs() / 2;
      fastSampleCount = isFast ? Math.min(fastSampleCount + 1, MIN_FAST_SAMPLE_COUNT) : 0;
      sampleIndex = 0;
    }
    // An older entry may have spent most of a slow fsync already, and would seem fast.
    long lastIndex = context.log().getLastIndex();
    if (sampleIndex == 0 && replicatedIndex < lastIndex && previousLastIndex < lastIndex) {
      sampleIndex = lastIndex;
      sampleStartMs = nowMs;
    }
    previousLastIndex = lastIndex;
  }

  private boolean isOnlyOwnDiskStalled(long replicatedIndex) {
    return context.isDiskStalled()
        && fastSampleCount == MIN_FAST_SAMPLE_COUNT
        && replicatedIndex > context.log().getDurableIndex();
  }

  /** Of three voters, the two others include the responding one, whose disk is then the cause. */
  private boolean mayOtherLeaderCommit() {
    int voterCount = context.log().getMembership().getVoters().size();
    return voterCount > 3 || (voterCount == 3 && context.isDiskStalled());
  }

  private void recordDelay(long delayMs, long nowMs) {
    if (delayMs >= longestDelayMs || nowMs >= longestDelayExpiryMs) {
      longestDelayMs = delayMs;
    }
    if (2 * delayMs >= longestDelayMs) {
      long boundedMs = Math.min(longestDelayMs, context.getSettings().getProgressTimeoutMs());
      longestDelayExpiryMs = nowMs + RETENTION_FACTOR * boundedMs;
    }
  }
}
