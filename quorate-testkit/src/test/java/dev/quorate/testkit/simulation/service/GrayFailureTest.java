package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that fail partly, under 100 checkouts per second. */
class GrayFailureTest {
  private static final int FIRST_INSTANCE_HOST_ID = 10;
  private static final int GROUP_COUNT = 9;
  private static final int ARRIVAL_INTERVAL_MS = 10;
  private static final int BRANCH_COUNT = 3;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leadershipLeavesANodeWithHalfOfItsBandwidth(long seed) {
    Trial trial = new Trial(seed, 3);
    long packetCount = trial.network.getSentPacketCount(1);
    List<Trial.Checkout> healthy = trial.offerLoad(2_000);
    long packetsPerS = (trial.network.getSentPacketCount(1) - packetCount) / 2;
    trial.network.limitUplink(1, packetsPerS / 2);

    checkRecovery(trial, healthy);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leadershipLeavesANodeThatLosesAFifthOfItsPackets(long seed) {
    Trial trial = new Trial(seed, 3);
    List<Trial.Checkout> healthy = trial.offerLoad(2_000);
    trial.network.setRetransmissionProbability(1, 0.2);

    checkRecovery(trial, healthy);
  }

  @Test
  void equalPacketLossOfAllNodesMovesNoLeader() {
    Trial trial = new Trial(1, 3);
    List<Long> terms = trial.listTerms();
    IntStream.rangeClosed(1, 3).forEach(id -> trial.network.setRetransmissionProbability(id, 0.02));
    trial.offerLoad(20_000);

    assertThat(trial.listTerms()).isEqualTo(terms);
  }

  @Test
  void oneBusyNodeKeepsItsGroups() {
    Trial trial = new Trial(1, 3);
    List<Long> terms = trial.listTerms();
    trial.cluster.getNodes().getFirst().setRequestCostNanos(MILLISECONDS.toNanos(3));
    List<Trial.Checkout> checkouts = trial.offerLoad(10_000);

    assertThat(computeP99Ms(checkouts.subList(0, 900))).isGreaterThan(100);
    assertThat(trial.listTerms()).isEqualTo(terms);
  }

  /** With the second pair of sets, a sender reaches members that cannot reach their leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodesThatReachEachOtherOnlyThroughOthersLoseNoTransaction(int firstNodeId) {
    Trial trial = new Trial(1, 9);
    for (int nodeId = firstNodeId; nodeId < firstNodeId + 3; nodeId++) {
      for (int otherId = firstNodeId + 3; otherId < firstNodeId + 6; otherId++) {
        trial.network.blockLink(nodeId, otherId);
        trial.network.blockLink(otherId, nodeId);
      }
    }
    List<Trial.Checkout> checkouts = trial.offerLoad(3_000);
    trial.scheduler.runFor(2_000);

    assertThat(checkouts).allMatch(Trial.Checkout::isCommitted);
  }

  private static void checkRecovery(Trial trial, List<Trial.Checkout> healthy) {
    List<Trial.Checkout> early = trial.offerLoad(5_000);
    List<Trial.Checkout> late = trial.offerLoad(10_000);
    trial.scheduler.runFor(1_000);

    assertThat(early).allMatch(checkout -> checkout.isCommitted() && checkout.beginMs <= 2_000);
    assertThat(late).allMatch(Trial.Checkout::isCommitted);
    assertThat(computeP99Ms(late)).isLessThanOrEqualTo(2 * computeP99Ms(healthy));
    assertThat(IntStream.range(0, GROUP_COUNT).mapToObj(trial.cluster::findLeader))
        .allMatch(leader -> leader.orElseThrow().getId() != 1);
  }

  private static long computeP99Ms(List<Trial.Checkout> checkouts) {
    return checkouts.stream()
        .map(checkout -> checkout.commitMs)
        .sorted()
        .toList()
        .get(checkouts.size() * 99 / 100);
  }

  /** A cluster that has left its startup, with one database for each group. */
  private static final class Trial {
    final Scheduler scheduler;
    final Network network;
    final SimulatedCluster cluster;
    private final List<ServiceInstance.Session> sessions;

    Trial(long seed, int nodeCount) {
      scheduler = new Scheduler(seed);
      History history = new History(scheduler, null);
      network =
          new Network(scheduler, FIRST_INSTANCE_HOST_ID + GROUP_COUNT, MICROSECONDS.toNanos(200));
      cluster =
          new SimulatedCluster(
              scheduler,
              network,
              history,
              new SimulatedCluster.Size(nodeCount, 3, GROUP_COUNT, 2),
              LimitChoice.DEFAULTS);
      cluster.startFoundingNodes();
      scheduler.runFor(10_000);
      List<ServiceInstance> instances = new ArrayList<>();
      for (int index = 0; index < GROUP_COUNT; index++) {
        instances.add(
            new ServiceInstance(
                FIRST_INSTANCE_HOST_ID + index,
                new ModelDatabase(new ResourceName("database-" + index), 1, history),
                scheduler,
                cluster,
                ClientConfig.builder().setSeeds(cluster.listSeeds()).build(),
                ServiceInstance.Defect.NONE));
      }
      scheduler.runFor(1_000);
      sessions = new Services(scheduler, history, instances, 0, 0).listSessions();
    }

    List<Long> listTerms() {
      return cluster.getNodes().stream()
          .flatMap(node -> node.listGroups().stream())
          .map(group -> group.getReplica().getTerm())
          .toList();
    }

    List<Checkout> offerLoad(int durationMs) {
      List<Checkout> checkouts = new ArrayList<>();
      for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += ARRIVAL_INTERVAL_MS) {
        Checkout checkout = new Checkout();
        checkouts.add(checkout);
        checkout.process.execute(checkout::beginTransaction);
        scheduler.runFor(ARRIVAL_INTERVAL_MS);
      }
      return checkouts;
    }

    final class Checkout {
      private final ServiceInstance.Session initiator = scheduler.drawElement(sessions);
      private final SimulatedProcess process = initiator.process();
      private final long arrivalNanos = scheduler.getTimeNanos();
      long beginMs = Long.MAX_VALUE;
      long commitMs = Long.MAX_VALUE;

      boolean isCommitted() {
        return commitMs != Long.MAX_VALUE;
      }

      @Override
      public String toString() {
        return "arrivalNanos=%d beginMs=%d commitMs=%d".formatted(arrivalNanos, beginMs, commitMs);
      }

      void beginTransaction() {
        process.runOnCompletion(
            initiator.client().beginAsync(Duration.ofSeconds(5)),
            (transaction, failure) -> {
              if (failure == null) {
                beginMs = measureElapsedMs();
                runBranches(transaction, BRANCH_COUNT);
              } else {
                process.schedule(MILLISECONDS.toNanos(50), this::beginTransaction);
              }
            });
      }

      private void runBranches(GlobalTransaction transaction, int remainingCount) {
        if (remainingCount == 0) {
          process.runOnCompletion(
              transaction.commitAsync(),
              (_, failure) -> commitMs = failure == null ? measureElapsedMs() : Long.MAX_VALUE);
          return;
        }
        ServiceInstance.Session callee = scheduler.drawElement(sessions);
        LockKey key = LockKey.inNamespace("row").addInteger(transaction.getId()).build();
        Branch branch = callee.resource().openBranch(transaction.getContext());
        callee
            .process()
            .runOnCompletion(
                branch.acquireAsync(List.of(key), List.of()),
                (_, failure) -> {
                  branch.vote(failure == null ? BranchVote.READ_ONLY : BranchVote.FAILED);
                  runBranches(transaction, failure == null ? remainingCount - 1 : 0);
                });
      }

      private long measureElapsedMs() {
        return NANOSECONDS.toMillis(scheduler.getTimeNanos() - arrivalNanos);
      }
    }
  }
}
