package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Node 1 leads, and node 3 has the fastest disk of its followers. */
@PropertyDefaults(tries = 5, shrinking = ShrinkingMode.OFF)
class SlowReplicaTest {
  @Property(seed = "1")
  void everyFollowerGetsEachEntryAtOnce(@ForAll long seed) {
    SimulatedCluster cluster = startGroup(seed);
    cluster.startLoad(5, 10);
    cluster.runFor(100);

    assertThat(countRequestsInOneSecond(cluster, 2)).isEqualTo(200);
    assertThat(countRequestsInOneSecond(cluster, 3)).isEqualTo(200);
  }

  @Property(seed = "3")
  void stalledDiskDelaysNoCommit(@ForAll long seed, @ForAll boolean isLeader) {
    SimulatedCluster cluster = startGroup(seed);
    cluster.getNode(isLeader ? 1 : 3).setFsyncDelayMs(500, 500);
    long startMs = cluster.getScheduler().getNowMs();

    cluster.commitEntries(2);

    assertThat(cluster.getScheduler().getNowMs() - startMs).isLessThan(20);
  }

  @Property(seed = "4")
  void failedFollowerDelaysNoRead(@ForAll long seed) {
    SimulatedCluster cluster = startGroup(seed);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    cluster.getNode(3).kill();

    cluster.getNode(1).submit(leader -> leader.runLinearizableRead(() -> isConfirmed.set(true)));

    assertThat(cluster.waitUntil("the read is confirmed", isConfirmed::get)).isLessThan(10);
  }

  @Property(seed = "6")
  void transferToTheSlowerFollowerIsQuick(@ForAll long seed) {
    SimulatedCluster cluster = startGroup(seed);
    cluster.commitEntries(1);

    cluster.getNode(1).submit(leader -> leader.transferLeadership(2));

    assertThat(cluster.waitUntil("node 2 leads", cluster.getNode(2)::isLeading)).isLessThan(30);
  }

  @Property(seed = "8")
  void distantFollowerDelaysNoCommit(@ForAll long seed) {
    SimulatedCluster cluster = startGroup(seed);
    cluster.startLoad(1, 10);
    cluster.runFor(100);
    cluster
        .getNetwork()
        .setFilter(
            message -> {
              if (message.recipientNodeId() == 3) {
                cluster
                    .getScheduler()
                    .schedule(7, () -> cluster.getNode(3).receiveMessage(message));
              }
              return message.recipientNodeId() != 3;
            });
    cluster.runFor(200);

    ReplicaStatus status = cluster.getNode(1).getStatus();
    assertThat(status.lastIndex() - status.commitIndex()).isLessThan(7);
  }

  private static SimulatedCluster startGroup(long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(0, 0));
    cluster.getNode(2).setFsyncDelayMs(2, 2);
    cluster.commitEntries(1);
    return cluster;
  }

  private static int countRequestsInOneSecond(SimulatedCluster cluster, int recipientNodeId) {
    AtomicInteger requestCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setFilter(
            message -> {
              if (message.recipientNodeId() == recipientNodeId
                  && message.body() instanceof AppendRequest) {
                requestCount.incrementAndGet();
              }
              return true;
            });
    cluster.runFor(1_000);
    return requestCount.get();
  }
}
