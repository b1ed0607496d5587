package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.Replica;
import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Commit rules, message counts and memory bounds. Node 1 leads. */
@PropertyDefaults(tries = 5, shrinking = ShrinkingMode.OFF)
class ReplicationTest {
  private static final RaftSettings SETTINGS = ClusterOptions.SMALL_SETTINGS;

  @Property(seed = "90", tries = 3)
  void snapshotFollowsAShrinkingStateWithoutFurtherEntries(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    SimulatedNode node = cluster.waitForLeader();
    node.getStateMachine().setSizeBytes(100 << 20);
    long appliedIndex = cluster.commitEntries(3).index();
    cluster.runFor(100);
    node.getStateMachine().setSizeBytes(80 << 20);
    cluster.runFor(100);
    assertThat(node.getStatus().snapshotIndex()).isZero();

    node.getStateMachine().setSizeBytes(50 << 20);
    cluster.runFor(100);

    assertThat(node.getStatus().snapshotIndex()).isEqualTo(appliedIndex);
  }

  @Property(seed = "91", tries = 3)
  void statusReportsAStalledDisk(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(3).setFsyncDelayMs(600_000, 600_000);
    cluster.commitEntries(1);
    cluster.runFor(1_500);

    assertThat(cluster.getNodes().subList(0, 3))
        .map(node -> node.getStatus().isDiskStalled())
        .containsExactly(false, false, true);
  }

  @Property(seed = "1")
  void commitWaitsForFsyncOnAQuorum(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(2).setFsyncDelayMs(200, 200);
    cluster.getNode(3).setFsyncDelayMs(300, 300);

    assertThat(measureCommitMs(cluster)).isBetween(200L, 210L);
  }

  @Property(seed = "2")
  void leaderCountsOnlyItsDurableEntries(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(1).setFsyncDelayMs(200, 200);
    cluster.getNode(3).kill();

    assertThat(measureCommitMs(cluster)).isBetween(200L, 210L);
  }

  @Property(seed = "3")
  void commitDoesNotWaitForLeaderDisk(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(1).setFsyncDelayMs(200, 200);

    assertThat(measureCommitMs(cluster)).isLessThan(10);
  }

  @Property(seed = "4")
  void entryAndReadShareTwoMessagesWithEachFollower(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    AtomicInteger passedCount = new AtomicInteger();
    cluster.commitEntries(1);
    cluster.runFor(10);
    long messageCount = cluster.getNetwork().getMessageCount();

    for (int count = 0; count < 20; count++) {
      cluster.proposeEntry(cluster.getNode(1), 10);
      cluster.getNode(1).submit(leader -> leader.runLinearizableRead(passedCount::incrementAndGet));
      cluster.runFor(10);
    }

    assertThat(passedCount).hasValue(20);
    assertThat(cluster.getNetwork().getMessageCount() - messageCount).isEqualTo(20 * 2 * 2L);
  }

  @Property(seed = "5")
  void linearizableReadNeedsQuorumButNoDisk(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(500, 500));
    AtomicInteger passedCount = new AtomicInteger();

    cluster.proposeEntry(cluster.getNode(1), 10);
    cluster.getNode(1).submit(leader -> leader.runLinearizableRead(passedCount::incrementAndGet));
    assertThat(cluster.waitUntil("the read is confirmed", () -> passedCount.get() == 1))
        .isLessThan(25);

    cluster.isolateNode(1);
    cluster.getNode(1).submit(leader -> leader.runLinearizableRead(passedCount::incrementAndGet));
    cluster.runFor(2_000);
    assertThat(passedCount).hasValue(1);
  }

  @Property(seed = "6")
  void leaderReportsNoCapacityWhileEntriesDoNotCommit(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    Replica leader = cluster.getNode(1).getReplica();
    cluster.isolateNode(1);

    cluster.startLoad(1, 500);
    cluster.runFor(300);

    assertThat(leader.hasAppendCapacity()).isFalse();
    assertThat(leader.getStatus().logBytes()).isLessThan(SETTINGS.maxUnappliedBytes() + 1_000);
  }

  @Property(seed = "7")
  void logStaysBoundedWhileFollowerIsDown(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(3).kill();

    cluster.startLoad(1, 200);
    cluster.runFor(2_000);

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      assertThat(cluster.getNode(nodeId).getStatus().snapshotIndex()).isGreaterThan(1_500);
      assertThat(cluster.getNode(nodeId).getStatus().logBytes())
          .isLessThan(2 * SETTINGS.maxRetainedBytes());
    }
  }

  @Property(seed = "21")
  void silentFollowerRetainsNoEntriesThatOutweighASnapshot(@ForAll long seed) {
    RaftSettings settings =
        new RaftSettings(50, 250, 1 << 10, 4 << 10, 16 << 10, 32 << 20, 64 << 20, 8 << 10);
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(seed, ClusterOptions.forFounders(3).withSettings(settings));
    cluster.getNode(3).kill();

    cluster.startLoad(1, 200);
    cluster.runFor(2_000);

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      assertThat(cluster.getNode(nodeId).getStatus().logBytes())
          .isLessThan(2L * settings.maxInFlightBytes());
    }
    long commitIndex = cluster.getNode(1).getStatus().commitIndex();
    cluster.getNode(3).start();
    cluster.runFor(2_000);
    assertThat(cluster.getNode(3).getStatus().appliedIndex()).isGreaterThan(commitIndex);
  }

  /** The log grows by many times the retention limit during the transfer. */
  @Property(seed = "8")
  void followerCatchesUpUnderLoadWithOneLargeSnapshot(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSnapshotPadding(1 << 20));
    AtomicInteger transferCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setFilter(
            message -> {
              if (message.body() instanceof SnapshotChunk chunk && chunk.offset() == 0) {
                transferCount.incrementAndGet();
              }
              return true;
            });
    cluster.getNode(3).kill();
    cluster.startLoad(1, 200);
    cluster.runFor(500);

    cluster.getNode(3).start();
    Replica leader = cluster.getNode(1).getReplica();
    Replica follower = cluster.getNode(3).getReplica();
    cluster.waitUntil(
        "node 3 catches up", () -> follower.getAppliedIndex() > leader.getAppliedIndex() - 10);

    assertThat(transferCount).hasValue(1);
    cluster.runFor(100);
    assertThat(leader.getStatus().logBytes()).isLessThan(SETTINGS.maxRetainedBytes());
  }

  private static long measureCommitMs(SimulatedCluster cluster) {
    long startMs = cluster.getScheduler().getNowMs();
    cluster.commitEntries(1);
    return cluster.getScheduler().getNowMs() - startMs;
  }
}
