package dev.quorate.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.Replica;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import org.junit.jupiter.api.Test;

class IdleGroupTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Network(scheduler, 4, 100_000),
          new History(scheduler, null),
          new SimulatedCluster.Size(3, 3, 1, 1),
          LimitChoice.DEFAULTS);

  @Test
  void messagesAndStorageCallbacksDoNotWaitForATick() {
    cluster.startFoundingNodes();
    scheduler.runFor(1_000);
    Replica leader = cluster.findLeader(0).orElseThrow().findReplica(0).orElseThrow();

    for (int count = 0; count < 20; count++) {
      long expectedIndex = leader.getAppliedIndex() + 1;
      cluster.runOnLeader(0, group -> group.getReplica().append(new byte[0]));
      scheduler.runFor(7);
      assertThat(leader.getAppliedIndex()).isEqualTo(expectedIndex);
    }
  }
}
