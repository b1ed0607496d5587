package dev.quorate.raft.simulation;

import dev.quorate.raft.StateMachine;
import dev.quorate.raft.storage.GroupStorage.SnapshotContent;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** A state machine whose state is a hash of all entries, which it reports to the invariants. */
final class HashStateMachine implements StateMachine {
  private final Invariants invariants;
  private final int nodeId;
  private final int snapshotPaddingBytes;
  private long appliedIndex;
  private long hash;
  private boolean isLeading;
  private long sizeBytes;

  HashStateMachine(Invariants invariants, int nodeId, int snapshotPaddingBytes) {
    this.invariants = invariants;
    this.nodeId = nodeId;
    this.snapshotPaddingBytes = snapshotPaddingBytes;
  }

  long getHash() {
    return hash;
  }

  boolean isLeading() {
    return isLeading;
  }

  @Override
  public void apply(long index, long term, long timeMs, byte[] payload) {
    invariants.checkConsecutiveIndex(nodeId, appliedIndex, index);
    appliedIndex = index;
    long previousHash = hash;
    hash = ((hash * 1_000_003 + term) * 1_000_003 + timeMs) * 1_000_003 + Arrays.hashCode(payload);
    invariants.recordPredecessor(hash, previousHash);
    invariants.recordAppliedEntry(nodeId, index, term, timeMs, hash);
  }

  void setSizeBytes(long newSizeBytes) {
    sizeBytes = newSizeBytes;
  }

  @Override
  public long estimateSizeBytes() {
    return sizeBytes;
  }

  @Override
  public SnapshotContent captureSnapshot() {
    long capturedIndex = appliedIndex;
    long capturedHash = hash;
    return output -> {
      DataOutputStream data = new DataOutputStream(output);
      data.write(new byte[snapshotPaddingBytes]);
      data.writeLong(capturedIndex);
      data.writeLong(capturedHash);
      data.flush();
    };
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    data.readFully(new byte[snapshotPaddingBytes]);
    long snapshotIndex = data.readLong();
    long snapshotHash = data.readLong();
    return () -> {
      invariants.checkSnapshot(nodeId, appliedIndex, snapshotIndex, snapshotHash);
      appliedIndex = snapshotIndex;
      hash = snapshotHash;
    };
  }

  @Override
  public void startLeading(long term) {
    invariants.checkLeaderCompleteness(nodeId, term, appliedIndex);
    isLeading = true;
  }

  @Override
  public void stopLeading() {
    isLeading = false;
  }
}
