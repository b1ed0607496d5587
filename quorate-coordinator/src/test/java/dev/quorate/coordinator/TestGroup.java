package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.protocol.TransactionIds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One group with a perfect log. A test decides when entries commit and when the leader changes. */
final class TestGroup implements GroupRuntime {
  final GroupCoordinator coordinator;

  /** While set, no entry commits and no linearizable read passes. */
  boolean isQuorumLost;

  /** While set, no turn ends, so requests accumulate in one batch. */
  boolean isPaused;

  /** While set, the group uses {@link #sendToGroupAtCommit}. */
  boolean sendsAtCommit;

  /** The value of {@link #getGroupCount}. */
  int raisedGroupCount;

  private final List<Runnable> sendsAtNextCommit = new ArrayList<>();
  private final TestCluster cluster;
  private LoopAdmission admission = new LoopAdmission(() -> 0, /* loopCount= */ 1);
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();
  private final List<Runnable> barriers = new ArrayList<>();
  private long term;
  private long appliedIndex;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(long timeMs, byte[] payload) {}

  TestGroup(TestCluster cluster, int groupId, int groupCount, CoordinatorSettings settings) {
    this.cluster = cluster;
    this.coordinator =
        new GroupCoordinator(groupId, groupCount, settings, this, new SplittableRandom(groupId));
    electLeader();
  }

  /** Starts a new term. The uncommitted entries and the clients' sessions are lost. */
  void electLeader() {
    coordinator.stopLeading();
    uncommitted.clear();
    sendsAtNextCommit.clear();
    barriers.clear();
    isQuorumLost = false;
    coordinator.apply(++appliedIndex, ++term, getTimeMs(), new byte[0]);
    admission = new LoopAdmission(this::getTimeMs, /* loopCount= */ 1);
    coordinator.startLeading(term);
  }

  /** Like {@link #electLeader}, after a forced recovery at the Unix time {@code wallTimeMs}. */
  void forceRecovery(long wallTimeMs) {
    term = wallTimeMs;
    electLeader();
  }

  /** Ends the leadership, and logs a begin as release 0.2 did. Returns the transaction's id. */
  long beginWithUnloggedMembers() {
    coordinator.stopLeading();
    long sequence = coordinator.getState().getTransactions().getNextSequence();
    CommandBatch.Builder begin =
        CommandBatch.newBuilder()
            .setFormatVersion(2)
            .addBeginTimeoutsMs(TestCluster.TIMEOUT_MS)
            .setAllowsUnloggedMembers(true);
    coordinator.apply(++appliedIndex, term, getTimeMs(), begin.build().toByteArray());
    return TransactionIds.create(0, sequence);
  }

  void copyState(TestGroup source) throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    source.coordinator.captureSnapshot().writeTo(snapshot);
    coordinator.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())).run();
    term = source.term;
    appliedIndex = source.appliedIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Runs one turn and returns whether it did anything. */
  boolean runTurn() {
    if (isPaused) {
      return false;
    }
    coordinator.chargeMemoryBudget();
    coordinator.flush();
    if (isQuorumLost || (uncommitted.isEmpty() && barriers.isEmpty())) {
      return false;
    }
    commitWithoutApplying();
    for (Entry entry = uncommitted.poll(); entry != null; entry = uncommitted.poll()) {
      coordinator.apply(++appliedIndex, term, entry.timeMs(), entry.payload());
    }
    passPendingReads();
    return true;
  }

  /** Acts as a follower that knows of the commit of all appended entries before the leader. */
  void commitWithoutApplying() {
    sendsAtNextCommit.forEach(Runnable::run);
    sendsAtNextCommit.clear();
  }

  /**
   * A linearizable read needs no fsync, so it can pass before entries that were appended earlier.
   */
  void passPendingReads() {
    List<Runnable> passed = List.copyOf(barriers);
    barriers.clear();
    passed.forEach(Runnable::run);
  }

  @Override
  public int getGroupCount() {
    return raisedGroupCount;
  }

  @Override
  public long getWallTimeMs() {
    return 1_800_000_000_000L + cluster.timeMs;
  }

  @Override
  public long getTimeMs() {
    return cluster.timeMs;
  }

  @Override
  public int getClusterFormatVersion() {
    return cluster.formatVersion;
  }

  @Override
  public LoopAdmission getLoopAdmission() {
    return admission;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return cluster.memoryBudget;
  }

  @Override
  public DiagnosticLog getDiagnosticLog() {
    return cluster.diagnostics;
  }

  @Override
  public int getBatchLevel() {
    return cluster.batchLevel;
  }

  @Override
  public int getRoundTripUs() {
    return cluster.roundTripUs;
  }

  @Override
  public long append(byte[] payload) {
    uncommitted.add(new Entry(getTimeMs(), payload));
    return appliedIndex + uncommitted.size();
  }

  @Override
  public void runLinearizableRead(Runnable action) {
    barriers.add(action);
  }

  @Override
  public void sendToGroup(int groupId, byte[] message) {
    cluster.send(groupId, message);
  }

  @Override
  public boolean canSendAtCommit(int groupId) {
    return sendsAtCommit;
  }

  @Override
  public void sendToGroupAtCommit(int groupId, long index, byte[] message) {
    assertThat(index).isEqualTo(appliedIndex + uncommitted.size());
    sendsAtNextCommit.add(() -> cluster.send(groupId, message));
  }
}
