package dev.quorate.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderBalanceTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Network(scheduler, 5, 100_000),
          new History(scheduler, null),
          new SimulatedCluster.Size(3, 3, 6, 2),
          LimitChoice.DEFAULTS);

  @BeforeEach
  void startCluster() {
    cluster.startFoundingNodes();
    scheduler.runFor(11_000);
  }

  @Test
  void leadershipLeavesASlowNodeUntilItsQuarantineHasEnded() {
    cluster.setSchedulingDelayUs(1, 2_000);
    scheduler.runFor(900);
    assertThat(listLeaderIds()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
    scheduler.runFor(4_000);
    assertThat(listLeaderIds()).containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);

    cluster.setSchedulingDelayUs(1, 100);
    scheduler.runFor(70_000);
    assertThat(listLeaderIds()).containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);
    scheduler.runFor(5_000);
    assertThat(listLeaderIds()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void restartEndsAQuarantine() {
    cluster.setSchedulingDelayUs(1, 20_000);
    scheduler.runFor(2_000);
    assertThat(listLeaderIds()).doesNotContain(1);

    cluster.getNodes().getFirst().crash(/* isPowerLoss= */ false);
    cluster.setSchedulingDelayUs(1, 0);
    cluster.getNodes().getFirst().start();
    scheduler.runFor(12_000);

    assertThat(listLeaderIds()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void restartedPeerRespectsAQuarantine() {
    cluster.setSchedulingDelayUs(1, 20_000);
    scheduler.runFor(2_000);
    cluster.setSchedulingDelayUs(1, 0);
    scheduler.runFor(5_000);
    cluster.getNodes().get(1).crash(/* isPowerLoss= */ false);
    cluster.getNodes().get(1).start();
    scheduler.runFor(12_000);

    for (int elapsedS = 0; elapsedS < 25; elapsedS++) {
      scheduler.runFor(1_000);
      assertThat(listLeaderIds()).containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);
    }
  }

  @Test
  void oneOutageCausesNoQuarantine() {
    cluster.getNodes().getFirst().getProcess().pause();
    scheduler.runFor(3_000);
    cluster.getNodes().getFirst().getProcess().resume();
    scheduler.runFor(12_000);

    assertThat(listLeaderIds()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void slowMajorityKeepsItsLeaders() {
    cluster.setSchedulingDelayUs(1, 3_000);
    cluster.setSchedulingDelayUs(2, 2_000);
    scheduler.runFor(12_000);

    assertThat(listLeaderIds()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void onlyTheMuchSlowerNodeOfASlowMajorityLosesItsLeaders() {
    cluster.setSchedulingDelayUs(1, 6_000);
    cluster.setSchedulingDelayUs(2, 2_000);
    scheduler.runFor(12_000);
    List<Integer> leaderIds = listLeaderIds();
    assertThat(leaderIds).containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);

    for (int elapsedS = 0; elapsedS < 30; elapsedS++) {
      scheduler.runFor(1_000);
      assertThat(listLeaderIds()).isEqualTo(leaderIds);
    }
  }

  @Test
  void intermittentlySlowSurvivorLosesItsGroupsOnlyOnce() {
    cluster.getNodes().get(0).crash(/* isPowerLoss= */ false);
    cluster.setSchedulingDelayUs(2, 2_000);
    scheduler.runFor(4_000);
    List<Integer> leaderIds = listLeaderIds();
    assertThat(leaderIds.get(1)).isEqualTo(3);

    for (int delayUs : List.of(100, 2_000, 100, 2_000)) {
      cluster.setSchedulingDelayUs(2, delayUs);
      scheduler.runFor(4_000);
      assertThat(listLeaderIds()).isEqualTo(leaderIds);
    }
  }

  @Test
  void slowSurvivorDoesNotKeepGroupsForTheFailedNode() {
    cluster.getNodes().get(0).crash(/* isPowerLoss= */ false);
    cluster.setSchedulingDelayUs(2, 2_000);
    scheduler.runFor(4_000);

    assertThat(listLeaderIds()).containsOnly(3);
  }

  @Test
  void restartedNodeGetsItsGroupsEarlyOnlyIfAnotherNodeFails() {
    cluster.getNodes().get(1).crash(/* isPowerLoss= */ false);
    scheduler.runFor(2_000);
    cluster.getNodes().get(1).start();
    scheduler.runFor(2_000);
    assertThat(listLeaderIds()).doesNotContain(2);

    int otherNodeId = listLeaderIds().get(1) == 1 ? 3 : 1;
    cluster.getNodes().get(otherNodeId - 1).crash(/* isPowerLoss= */ false);
    scheduler.runFor(2_000);

    assertThat(listLeaderIds()).elements(1, 4).containsOnly(2);
  }

  /** Like {@code node remove}, which needs a new status after each change of the leader. */
  @Test
  void startingNodesDoNotReturnAGroupToTheLeaderThatIsBeingRemoved() {
    cluster.getNodes().forEach(node -> node.crash(/* isPowerLoss= */ false));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.startJoiningNode();
    scheduler.runFor(2_000);
    cluster.runOnLeader(0, group -> group.getReplica().addMember(4, ByteString.EMPTY));
    scheduler.runFor(1_000);
    cluster.runOnLeader(0, group -> group.getReplica().transferLeadership(4));
    scheduler.runFor(200);
    assertThat(listLeaderIds().getFirst()).isEqualTo(4);

    cluster.runOnLeader(0, group -> group.getReplica().removeMember(4));
    scheduler.runFor(200);

    assertThat(listLeaderIds().getFirst()).isNotEqualTo(4);
  }

  private List<Integer> listLeaderIds() {
    return IntStream.range(0, cluster.getGroupCount())
        .mapToObj(groupId -> cluster.findLeader(groupId).orElseThrow().getId())
        .toList();
  }
}
