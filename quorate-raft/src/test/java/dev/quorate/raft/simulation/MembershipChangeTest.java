package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.Member;
import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.raft.Replica;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Changes that an operator requests. Node 1 leads at the start. */
@PropertyDefaults(tries = 10, shrinking = ShrinkingMode.OFF)
class MembershipChangeTest {
  @Property(seed = "1")
  void groupGrowsFromOneToThreeUnderLoad(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 1);
    cluster.startLoad(2, 100);

    addMember(cluster, 2);
    addMember(cluster, 3);
    cluster.runFor(100);
    cluster.getNode(1).kill();

    assertThat(getVoterIds(cluster)).containsExactly(1, 2, 3);
  }

  @Property(seed = "2")
  void leaderIsReplacedAndDeletesItsReplica(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.startLoad(2, 100);

    addMember(cluster, 4);
    repeatUntilComplete(cluster, leader -> leader.removeMember(1));

    assertThat(getVoterIds(cluster)).containsExactly(2, 3, 4);
    cluster.waitUntil("node 1 deletes its replica", () -> cluster.getNode(1).getReplica() == null);
  }

  @Property(seed = "3")
  void memberRemovedWhileDownDeletesItsReplicaWithoutElection(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    long term = cluster.getNode(1).getStatus().term();
    cluster.getNode(3).kill();
    addMember(cluster, 4);
    repeatUntilComplete(cluster, leader -> leader.removeMember(3));
    cluster.runFor(100);

    cluster.getNode(3).start();

    cluster.waitUntil("node 3 deletes its replica", () -> cluster.getNode(3).getReplica() == null);
    assertThat(cluster.waitForConvergence().term()).isEqualTo(term);
  }

  @Property(seed = "4")
  void unreachableLearnerIsNotPromoted(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(4).kill();

    cluster.getNode(1).submit(leader -> leader.addMember(4, SimulatedCluster.getAddress(4)));
    cluster.runFor(2_000);

    assertThat(cluster.getNode(1).getStatus().committedMembership().members()).hasSize(4);
    assertThat(getVoterIds(cluster)).containsExactly(1, 2, 3);
  }

  @Property(seed = "5")
  void removalThatWouldStopGroupIsRefused(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(3).kill();
    cluster.runFor(1_000);

    assertThat(cluster.getNode(1).getReplica().removeMember(2))
        .isEqualTo(MembershipChangeResult.QUORUM_AT_RISK);
    assertThat(cluster.getNode(2).getReplica().removeMember(3))
        .isEqualTo(MembershipChangeResult.NOT_LEADER);
    assertThat(SimulatedCluster.startGroup(seed, 1).getNode(1).getReplica().removeMember(1))
        .isEqualTo(MembershipChangeResult.QUORUM_AT_RISK);
  }

  @Property(seed = "6")
  void newMetadataSurvivesSnapshotAndRestart(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    ByteString address = ByteString.copyFromUtf8("moved");
    repeatUntilComplete(cluster, leader -> leader.addMember(2, address));
    cluster.commitEntries(100);

    cluster.getNode(3).losePower();
    cluster.getNode(3).start();

    assertThat(cluster.getNode(3).getStatus().membership().findMember(2))
        .contains(Member.createFounder(2, address));
  }

  private static void addMember(SimulatedCluster cluster, int nodeId) {
    repeatUntilComplete(
        cluster, leader -> leader.addMember(nodeId, SimulatedCluster.getAddress(nodeId)));
  }

  private static void repeatUntilComplete(
      SimulatedCluster cluster, Function<Replica, MembershipChangeResult> request) {
    cluster.waitUntil(
        "the change is complete",
        () ->
            request.apply(cluster.waitForLeader().getReplica()) == MembershipChangeResult.COMPLETE);
  }

  private static List<Integer> getVoterIds(SimulatedCluster cluster) {
    return cluster.waitForLeader().getStatus().committedMembership().getVoters().stream()
        .map(Member::nodeId)
        .toList();
  }
}
