package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.Replica;
import dev.quorate.raft.Role;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failover times and stability, in simulated time with the production timeouts. */
@PropertyDefaults(tries = 30, shrinking = ShrinkingMode.OFF)
class ElectionTest {
  @Property(seed = "1")
  void preferredFounderLeadsAtOnce(@ForAll long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, ClusterOptions.forFounders(3));

    assertThat(cluster.waitUntil("node 1 leads", cluster.getNode(1)::isLeading)).isLessThan(50);
  }

  @Property(seed = "2")
  void leaderIsReplacedWithin400MsOfPowerLossPauseOrIsolation(@ForAll long seed) {
    assertThat(measureFailoverMs(seed, cluster -> cluster.getNode(1).losePower())).isLessThan(400);
    assertThat(measureFailoverMs(seed, cluster -> cluster.getNode(1).pauseFor(5_000)))
        .isLessThan(400);
    assertThat(measureFailoverMs(seed, cluster -> cluster.isolateNode(1))).isLessThan(400);
  }

  @Property(seed = "3")
  void closedConnectionShortensFailover(@ForAll long seed) {
    long failoverMs =
        measureFailoverMs(
            seed,
            cluster -> {
              cluster.getNode(1).kill();
              cluster.reportDisconnection(1);
            });

    assertThat(failoverMs).isLessThan(60);
  }

  @Property(seed = "4")
  void transferUnderLoadTakesAFewRoundTrips(@ForAll long seed) {
    long failoverMs =
        measureFailoverMs(
            seed, cluster -> cluster.getNode(1).submit(replica -> replica.transferLeadership(0)));

    assertThat(failoverMs).isLessThan(20);
  }

  @Property(seed = "5")
  void leaderThatCannotReceiveStepsDownAndIsReplaced(@ForAll long seed) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    cluster.getNetwork().blockLink(2, 1);
    cluster.getNetwork().blockLink(3, 1);

    assertThat(cluster.waitUntil("node 1 steps down", () -> !cluster.getNode(1).isLeading()))
        .isLessThan(700);
    assertThat(cluster.waitUntil("a leader serves", () -> cluster.findLeader().isPresent()))
        .isLessThan(800);
  }

  @Property(seed = "6")
  void electionSucceedsWithin2SecondsWhenEveryFsyncTakes500Ms(@ForAll long seed) {
    long failoverMs =
        measureFailoverMs(
            seed,
            cluster -> {
              cluster.getNodes().forEach(node -> node.setFsyncDelayMs(500, 500));
              cluster.getNode(1).losePower();
            });

    assertThat(failoverMs).isLessThan(2_000);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void entryCommitsWithin2SecondsOfAFailureWhenEveryFsyncTakes500Ms() {
    SimulatedCluster cluster = startLoadedGroup(1);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(500, 500));
    cluster.runFor(2_000);
    cluster.getNode(1).losePower();
    long startMs = cluster.getScheduler().getNowMs();

    cluster.commitEntries(1);

    assertThat(cluster.getScheduler().getNowMs() - startMs).isLessThan(2_000);
  }

  @Property(seed = "76", tries = 10)
  void leaderDoesNotStepDownForATargetThatHasJustFailed(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    SimulatedNode leader = cluster.getNode(1);
    long term = leader.getStatus().term();
    cluster.getNode(2).losePower();

    cluster.waitUntil(
        "the leader steps down",
        () -> {
          leader.submit(replica -> replica.transferLeadership(0));
          return !leader.isLeading();
        });
    cluster.runFor(20);

    assertThat(cluster.getNode(3).getStatus().term()).isGreaterThan(term);
  }

  @Property(seed = "7")
  void leaderWithStalledDiskTransfersLeadership(@ForAll long seed) {
    assertThat(
            measureFailoverMs(seed, cluster -> cluster.getNode(1).setFsyncDelayMs(30_000, 30_000)))
        .isLessThan(1_200);
  }

  @Property(seed = "71", tries = 20)
  void leaderWhoseQuorumNeedsItsStalledDiskStepsDown(@ForAll long seed) {
    Consumer<SimulatedCluster> fault =
        cluster -> {
          disconnectFromNode1(cluster, 3);
          cluster.getNode(1).setFsyncDelayMs(600_000, 600_000);
        };

    assertThat(measureFailoverMs(seed, fault)).isLessThan(2_000);
  }

  @Property(seed = "74", tries = 5)
  void earlierDiskStallDoesNotDelayFailover(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    SimulatedNode stalled = cluster.getNode(1);
    cluster.startLoad(50, 20);
    stalled.setFsyncDelayMs(12_000, 12_000);
    cluster.runFor(11_000);
    stalled.setFsyncDelayMs(1, 1);
    cluster.runFor(5_000);
    cluster.waitForLeader().submit(replica -> replica.transferLeadership(1));
    cluster.waitUntil("node 1 leads again", stalled::isLeading);
    cluster.runFor(500);

    disconnectFromNode1(cluster, 3);
    stalled.setFsyncDelayMs(600_000, 600_000);

    assertThat(
            cluster.waitUntil(
                "another node leads",
                () -> cluster.findLeader().filter(node -> node.getId() > 1).isPresent()))
        .isLessThan(2_000);
  }

  @Property(seed = "75", tries = 6)
  void earlierStallOfAMajorityDoesNotDelayFailover(
      @ForAll long seed, @ForAll boolean hasFiveVoters) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed,
            ClusterOptions.forFounders(hasFiveVoters ? 5 : 3).withSettings(RaftSettings.DEFAULTS));
    List<SimulatedNode> majority = cluster.getNodes().subList(1, 4);
    cluster.startLoad(50, 20);
    majority.forEach(node -> node.setFsyncDelayMs(60_000, 60_000));
    cluster.runFor(59_000);
    majority.forEach(node -> node.setFsyncDelayMs(1, 1));
    cluster.runFor(12_000);

    SimulatedNode leader = cluster.waitForLeader();
    leader.setFsyncDelayMs(600_000, 600_000);

    assertThat(
            cluster.waitUntil(
                "another node leads",
                () -> cluster.findLeader().filter(node -> !node.equals(leader)).isPresent()))
        .isLessThan(2_000);
  }

  @Property(seed = "77", tries = 10)
  void recentStallOfAllDisksDoesNotDelayFailover(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(50, 20);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(9_000, 9_000));
    cluster.runFor(8_000);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(1, 1));
    cluster.runFor(4_000);
    SimulatedNode leader = cluster.waitForLeader();

    leader.setFsyncDelayMs(600_000, 600_000);
    cluster.getNetwork().blockLink(leader.getId(), leader.getId() % 3 + 1);
    cluster.runFor(3_000);

    assertThat(cluster.findLeader().filter(node -> !node.equals(leader))).isPresent();
  }

  @Property(seed = "80", tries = 10)
  void secondStallOfALeaderAfterAStallOfAllDisksOnlyDoublesItsFailoverTime(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(50, 20);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(9_000, 9_000));
    cluster.runFor(8_000);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(1, 1));
    cluster.runFor(3_000);
    SimulatedNode leader = cluster.waitForLeader();
    int peerId = leader.getId() % 3 + 1;
    leader.setFsyncDelayMs(2_500, 2_500);
    cluster.getNetwork().blockLink(leader.getId(), peerId);
    cluster.runFor(2_000);
    assertThat(leader.isLeading()).isFalse();
    leader.setFsyncDelayMs(1, 1);
    cluster.getNetwork().unblockLinks();
    cluster.runFor(1_000);
    cluster.waitForLeader().submit(replica -> replica.transferLeadership(leader.getId()));
    cluster.waitUntil("the first leader leads again", leader::isLeading);
    cluster.runFor(500);

    leader.setFsyncDelayMs(600_000, 600_000);
    cluster.getNetwork().blockLink(leader.getId(), peerId);

    assertThat(
            cluster.waitUntil(
                "another node leads",
                () -> cluster.findLeader().filter(node -> !node.equals(leader)).isPresent()))
        .isLessThan(3_000);
  }

  @Property(seed = "72", tries = 20)
  void leaderWhoseQuorumNeedsAStalledFollowerStepsDown(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(5).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(2, 20);
    disconnectFromNode1(cluster, 4);
    disconnectFromNode1(cluster, 5);
    cluster.getNode(2).setFsyncDelayMs(600_000, 600_000);

    assertThat(
            cluster.waitUntil(
                "another node leads",
                () -> cluster.findLeader().filter(node -> node.getId() > 2).isPresent()))
        .isLessThan(2_000);
  }

  @Property(seed = "73", tries = 6)
  void electionsEndWhenEveryFsyncTakes3Seconds(@ForAll long seed, @ForAll boolean hasFiveVoters) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed,
            ClusterOptions.forFounders(hasFiveVoters ? 5 : 3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(50, 20);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(3_000, 3_000));
    cluster.runFor(90_000);
    SimulatedNode leader = cluster.waitForLeader();
    long term = leader.getStatus().term();
    long commitIndex = leader.getStatus().commitIndex();

    cluster.runFor(60_000);

    assertThat(leader.getStatus().term()).isEqualTo(term);
    assertThat(leader.getStatus().commitIndex()).isGreaterThan(commitIndex);
  }

  @Property(seed = "78", tries = 12)
  void electionsEndWithSlowDisksWhileANodeIsDown(
      @ForAll long seed, @ForAll boolean isOneDiskFast, @ForAll boolean isLoadSparse) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(isLoadSparse ? 4_000 : 50, 20);
    cluster.getNode(3).losePower();
    cluster.getNode(1).setFsyncDelayMs(3_000, 3_000);
    if (!isOneDiskFast) {
      cluster.getNode(2).setFsyncDelayMs(3_000, 3_000);
    }
    cluster.runFor(90_000);
    SimulatedNode leader = cluster.waitForLeader();
    long term = leader.getStatus().term();
    long commitIndex = leader.getStatus().commitIndex();
    cluster.runFor(60_000);

    assertThat(leader.getStatus().term()).isEqualTo(term);
    assertThat(leader.getStatus().commitIndex()).isGreaterThan(commitIndex);
  }

  /** A node's balancer returns a group to its preferred leader, whatever that one's disk takes. */
  @Property(seed = "79", tries = 4)
  void electionsEndIfLeadershipReturnsToTheOnlySlowDisk(@ForAll long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(4_000, 20);
    cluster.getNode(3).losePower();
    cluster.getNode(1).setFsyncDelayMs(1_500, 1_500);
    long term = 0;
    for (int elapsedS = 0; elapsedS < 120; elapsedS++) {
      if (elapsedS == 60) {
        term = cluster.getNode(1).getStatus().term();
      }
      cluster.getNode(2).submit(replica -> replica.transferLeadership(1));
      cluster.runFor(1_000);
    }

    assertThat(cluster.getNode(1).isLeading()).isTrue();
    assertThat(cluster.getNode(1).getStatus().term()).isEqualTo(term);
  }

  private static void disconnectFromNode1(SimulatedCluster cluster, int nodeId) {
    cluster.getNetwork().blockLink(1, nodeId);
    cluster.getNetwork().blockLink(nodeId, 1);
  }

  @Property(seed = "70", tries = 3)
  void leaderWithFullLogTransfersLeadership(@ForAll long seed) {
    Consumer<SimulatedCluster> fillLog =
        cluster -> {
          // No snapshot of node 1 completes, so its log is full after about 2 s.
          cluster.getNode(1).setMinBackgroundDelayMs(600_000);
          cluster.startLoad(5, 64 << 10);
        };

    assertThat(measureFailoverMs(seed, fillLog)).isBetween(1_000L, 4_000L);
  }

  @Property(seed = "8", tries = 5)
  void leadershipDoesNotCirculateWhileAllLogsAreFull(@ForAll long seed) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    long initialTerm = cluster.getNode(1).getStatus().term();
    cluster.getNodes().subList(0, 3).forEach(node -> node.setMinBackgroundDelayMs(600_000));
    cluster.startLoad(5, 64 << 10);

    cluster.runFor(60_000);

    assertThat(cluster.getNode(1).getStatus().term() - initialTerm).isLessThanOrEqualTo(3);
  }

  @Property(seed = "8", tries = 5)
  void shortPausesAndSlowDisksCauseNoElection(@ForAll long seed) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    long term = cluster.getNode(1).getStatus().term();
    cluster.getNode(2).setFsyncDelayMs(200, 200);
    cluster.getNode(3).setFsyncDelayMs(200, 900);

    for (int count = 0; count < 100; count++) {
      cluster.getNode(1 + cluster.getRandom().nextInt(3)).pauseFor(100);
      cluster.runFor(110 + cluster.getRandom().nextInt(100));
    }

    assertThat(cluster.waitForLeader().getStatus().term()).isEqualTo(term);
  }

  @Property(seed = "9")
  void pauseOfAllNodesCausesNoElection(@ForAll long seed) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    long term = cluster.getNode(1).getStatus().term();

    cluster.getNodes().forEach(node -> node.pauseFor(5_000 + cluster.getRandom().nextInt(50)));
    cluster.runFor(7_000);

    assertThat(cluster.waitForLeader().getStatus().term()).isEqualTo(term);
  }

  @Property(seed = "10")
  void followerWithoutLeaderContactCausesNoElection(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    long term = cluster.getNode(1).getStatus().term();

    cluster.getNetwork().blockLink(1, 3);
    cluster.getNode(3).submit(replica -> replica.handlePeerDisconnected(1));
    cluster.runFor(3_000);
    assertThat(cluster.getNode(3).getStatus().role()).isEqualTo(Role.CANDIDATE);
    cluster.getNetwork().unblockLinks();
    cluster.runFor(1_000);

    assertThat(cluster.waitForConvergence().term()).isEqualTo(term);
  }

  @Property(seed = "11")
  void leadershipIsNotTransferredToReplicaThatLoadsSnapshot(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithNode3Loading(seed);

    assertThat(cluster.getNode(1).getReplica().transferLeadership(3)).isTrue();
    cluster.runFor(2_000);

    assertThat(cluster.getNode(1).isLeading()).isTrue();
  }

  @Property(seed = "12")
  void leaderThatLoadsSnapshotTransfersLeadership(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithNode3Loading(seed);
    // Only node 3 can win the election, because its log is the longer one.
    cluster.getNetwork().blockLink(1, 2);
    cluster.commitEntries(1);

    cluster.getNode(1).losePower();

    assertThat(cluster.waitUntil("node 2 leads", cluster.getNode(2)::isLeading)).isLessThan(800);
  }

  @Property(seed = "13")
  void heartbeatsWithinTurnsDoNotDisturbCatchUp(@ForAll long seed) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    long term = cluster.getNode(1).getStatus().term();
    cluster.getNetwork().blockLink(1, 3);
    cluster.runFor(100);
    cluster.getNetwork().unblockLinks();
    long missedIndex = cluster.getNode(1).getStatus().lastIndex();

    for (int elapsedMs = 0; elapsedMs < 200; elapsedMs++) {
      cluster.getNodes().forEach(node -> node.submit(Replica::sendHeartbeats));
      cluster.runFor(1);
    }

    assertThat(cluster.getNode(3).getStatus().commitIndex()).isGreaterThan(missedIndex);
    assertThat(cluster.waitForLeader().getStatus().term()).isEqualTo(term);
  }

  private static SimulatedCluster startGroupWithNode3Loading(long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.commitEntries(60);
    cluster.runFor(100);
    cluster.getNode(3).kill();
    cluster.getNode(3).setMinBackgroundDelayMs(10_000);
    cluster.getNode(3).start();
    cluster.runFor(100);
    return cluster;
  }

  private static SimulatedCluster startLoadedGroup(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
    cluster.startLoad(2, 20);
    cluster.runFor(100 + cluster.getRandom().nextInt(50));
    return cluster;
  }

  private static long measureFailoverMs(long seed, Consumer<SimulatedCluster> fault) {
    SimulatedCluster cluster = startLoadedGroup(seed);
    fault.accept(cluster);
    return cluster.waitUntil(
        "another node leads",
        () -> cluster.getNode(2).isLeading() || cluster.getNode(3).isLeading());
  }
}
