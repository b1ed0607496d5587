package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Group time across leader changes. Every process has a clock with another origin. */
@PropertyDefaults(tries = 10, shrinking = ShrinkingMode.OFF)
class GroupTimeTest {
  @Property(seed = "1")
  void timeContinuesThroughFailover(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    long offsetMs = measureOffsetMs(cluster);

    cluster.getNode(1).pauseFor(10_000);

    assertThat(measureOffsetMs(cluster) - offsetMs).isBetween(0L, 5L);
  }

  @Property(seed = "2")
  void restartedLeaderTakesTimeFromVoter(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    long offsetMs = measureOffsetMs(cluster);
    cluster.isolateNode(3);
    cluster.commitEntries(1);
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.getNetwork().unblockLinks();

    cluster.runFor(10_000);
    cluster.getNode(2).start();

    assertThat(cluster.waitForLeader().getId()).isEqualTo(2);
    assertThat(measureOffsetMs(cluster) - offsetMs).isBetween(0L, 5L);
  }

  @Property(seed = "3")
  void timeJumpsIfNoVoterRanContinuously(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    long offsetMs = measureOffsetMs(cluster);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.runFor(10_000);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(measureOffsetMs(cluster) - offsetMs).isGreaterThan(1L << 31);
  }

  @Property(seed = "4")
  void estimateFromBeforeAJumpIsNotContinuous(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.isolateNode(3);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.getNode(nodeId).kill();
      cluster.getNode(nodeId).start();
    }
    cluster.commitEntries(1);
    long offsetMs = measureOffsetMs(cluster);
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.getNetwork().unblockLinks();

    cluster.runFor(10_000);
    cluster.getNode(2).start();

    assertThat(measureOffsetMs(cluster) - offsetMs).isGreaterThan(1L << 31);
  }

  @Property(seed = "5")
  void timeContinuesIfANewLeaderCrashesAtOnce(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.commitEntries(1);
    long offsetMs = measureOffsetMs(cluster);

    cluster.getNode(1).submit(replica -> replica.transferLeadership(2));
    for (int elapsedMs = 0; !cluster.getNode(2).isLeading(); elapsedMs++) {
      assertThat(elapsedMs).isLessThan(100);
      cluster.runFor(1);
    }
    cluster.getNode(2).kill();

    assertThat(measureOffsetMs(cluster) - offsetMs).isBetween(0L, 10L);
  }

  private static long measureOffsetMs(SimulatedCluster cluster) {
    return cluster.waitForLeader().getReplica().getTimeMs() - cluster.getScheduler().getNowMs();
  }
}
