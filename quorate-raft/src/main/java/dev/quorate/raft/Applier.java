package dev.quorate.raft;

import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.SnapshotDescriptor;

/** Feeds committed entries to the state machine, and saves and loads its snapshots. */
final class Applier {
  static final byte[] EMPTY_PAYLOAD = new byte[0];

  /** Takes about 0.2 ms to apply. */
  private static final int MIN_FOLLOWER_SLICE_BYTES = 32 << 10;

  private final RaftSettings settings;
  private final GroupStorage storage;
  private final RaftLog log;
  private final TimeoutClock clock;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private long lastBatchMs = TimeoutClock.NEVER;
  private long nextBatchMs = TimeoutClock.NEVER;
  private long bytesSinceSnapshot;
  private long peakStateBytes;
  private int pendingLoadCount;

  Applier(ReplicaContext context, StateMachine stateMachine) {
    this.settings = context.getSettings();
    this.storage = context.storage();
    this.log = context.log();
    this.clock = context.clock();
    this.stateMachine = stateMachine;
    storage.setSnapshotRequestHandler(this::saveSnapshot);
    if (storage.getSnapshot().index() > 0) {
      loadSnapshot(storage.getSnapshot());
    }
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  boolean isLoadingSnapshot() {
    return pendingLoadCount > 0;
  }

  /**
   * Returns whether {@link #applyEntries} should run. Nobody waits for a follower's state, so it
   * applies in batches, during which the state stays in the processor's cache.
   */
  boolean hasDueEntries(boolean isLeader) {
    return hasApplicableEntries() && (isLeader || clock.getNowMs() >= nextBatchMs);
  }

  void shortenBatchInterval() {
    nextBatchMs = Math.min(nextBatchMs, lastBatchMs + settings.getShortBatchIntervalMs());
  }

  /**
   * Applies one slice, so that a large backlog does not delay heartbeats. A follower's batch takes
   * several slices, between which the leaders on its thread have their turns.
   */
  void applyEntries(boolean isLeader) {
    long sliceBytes = settings.maxBatchBytes();
    if (!isLeader) {
      long backlogBytes = log.countBytes(appliedIndex, log.getCommitIndex());
      sliceBytes = Math.min(sliceBytes, Math.max(MIN_FOLLOWER_SLICE_BYTES, backlogBytes / 4));
    }
    long appliedBytes = 0;
    while (hasApplicableEntries() && appliedBytes < sliceBytes) {
      LogEntry entry = log.getEntry(++appliedIndex);
      byte[] payload = entry.type() == RaftLog.COMMAND_TYPE ? entry.payload() : EMPTY_PAYLOAD;
      stateMachine.apply(entry.index(), entry.term(), entry.timeMs(), payload);
      appliedBytes += EntryBuffer.getSizeBytes(entry);
    }
    if (!hasApplicableEntries()) {
      lastBatchMs = clock.getNowMs();
      nextBatchMs = lastBatchMs + settings.getFollowerBatchIntervalMs();
    }
    bytesSinceSnapshot += appliedBytes;
    // A large state is saved less often, so snapshots never write more than the log does.
    if (bytesSinceSnapshot
        >= Math.max(settings.snapshotThresholdBytes(), storage.getSnapshotSizeBytes())) {
      saveSnapshot();
    }
  }

  /**
   * Removes applied entries from memory: those up to {@code releasableIndex}, and those beyond the
   * retention limit up to {@code pinnedIndex}.
   */
  void releaseEntries(long releasableIndex, long pinnedIndex) {
    long limitIndex = Math.min(appliedIndex, pinnedIndex);
    long index = Math.max(log.getBaseIndex(), Math.min(releasableIndex, limitIndex));
    while (index < limitIndex
        && log.countBytes(index, appliedIndex) > settings.maxRetainedBytes()) {
      index++;
    }
    log.releaseEntries(index);
  }

  /**
   * A restart passes through the largest state since the snapshot, in all groups at once. This
   * keeps that near the current state, which is known to fit the heap.
   */
  void saveSnapshotIfStateShrank() {
    long stateBytes = stateMachine.estimateSizeBytes();
    peakStateBytes = Math.max(peakStateBytes, stateBytes);
    if (peakStateBytes - stateBytes > stateBytes / 2 + settings.snapshotThresholdBytes() / 2) {
      saveSnapshot();
    }
  }

  /** Starts to save the applied state, unless a snapshot is being saved or loaded. */
  void saveSnapshot() {
    if (storage.isSavingSnapshot() || isLoadingSnapshot()) {
      return;
    }
    bytesSinceSnapshot = 0;
    peakStateBytes = stateMachine.estimateSizeBytes();
    storage.saveSnapshot(
        describeAppliedState(),
        stateMachine.captureSnapshot(),
        log.getEntries(appliedIndex + 1, Long.MAX_VALUE),
        () -> {});
  }

  /** Moves the applied state and the later entries to an archive. No snapshot may be loading. */
  void archiveGroup(Runnable onDropped) {
    storage.archiveGroup(
        describeAppliedState(),
        stateMachine.captureSnapshot(),
        log.getEntries(appliedIndex + 1, Long.MAX_VALUE),
        onDropped);
  }

  private SnapshotDescriptor describeAppliedState() {
    return new SnapshotDescriptor(
        appliedIndex,
        log.getTerm(appliedIndex),
        log.getTimeMs(appliedIndex),
        log.getMembershipAt(appliedIndex).encode());
  }

  /** Replaces the state with storage's current {@code snapshot}. Nothing is applied meanwhile. */
  void loadSnapshot(SnapshotDescriptor snapshot) {
    pendingLoadCount++;
    storage.loadSnapshot(
        stateMachine::readSnapshot,
        installer -> {
          if (--pendingLoadCount == 0) {
            installer.run();
            appliedIndex = snapshot.index();
            bytesSinceSnapshot = 0;
            peakStateBytes = stateMachine.estimateSizeBytes();
          }
        });
  }

  private boolean hasApplicableEntries() {
    return appliedIndex < log.getCommitIndex() && !isLoadingSnapshot();
  }
}
