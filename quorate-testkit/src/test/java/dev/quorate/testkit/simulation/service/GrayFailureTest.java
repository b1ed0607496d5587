package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.service.CheckoutTrial.Checkout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that fail partly, under 100 checkouts per second. */
class GrayFailureTest {
  private static final int GROUP_COUNT = 9;
  private static final int RATE_PER_S = 100;
  private static final int BRANCH_COUNT = 3;

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 2", "1, 4", "1, 16"})
  void leadershipLeavesANodeWithAFractionOfItsBandwidth(long seed, int divisor) {
    CheckoutTrial trial = startTrial(seed, 3);
    long packetCount = trial.network.getSentPacketCount(1);
    List<Checkout> healthy = trial.offerLoad(RATE_PER_S, 2_000);
    long packetsPerS = (trial.network.getSentPacketCount(1) - packetCount) / 2;
    trial.network.limitUplink(1, packetsPerS / divisor);

    checkRecovery(trial, healthy);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leadershipLeavesANodeThatLosesAFifthOfItsPackets(long seed) {
    CheckoutTrial trial = startTrial(seed, 3);
    List<Checkout> healthy = trial.offerLoad(RATE_PER_S, 2_000);
    trial.network.setRetransmissionProbability(1, 0.2);

    checkRecovery(trial, healthy);
  }

  @Test
  void equalPacketLossOfAllNodesMovesNoLeader() {
    CheckoutTrial trial = startTrial(1, 3);
    List<Long> terms = trial.listTerms();
    IntStream.rangeClosed(1, 3).forEach(id -> trial.network.setRetransmissionProbability(id, 0.02));
    trial.offerLoad(RATE_PER_S, 20_000);

    assertThat(trial.listTerms()).isEqualTo(terms);
  }

  @Test
  void oneBusyNodeKeepsItsGroups() {
    CheckoutTrial trial = startTrial(1, 3);
    List<Long> terms = trial.listTerms();
    trial.cluster.getNodes().getFirst().setRequestCostNanos(MILLISECONDS.toNanos(4));
    List<Checkout> checkouts = trial.offerLoad(RATE_PER_S, 10_000);

    assertThat(computeP99Ms(checkouts.subList(0, 900))).isGreaterThan(100);
    assertThat(trial.listTerms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoveredNodeSharesTheGroupsWithARestartedOneUntilThatIsWarm(long seed) {
    CheckoutTrial trial = startTrial(seed, 3);
    trial.scheduler.runFor(20_000);
    trial.network.setRetransmissionProbability(1, 0.2);
    trial.offerLoad(RATE_PER_S, 4_000);
    trial.network.setRetransmissionProbability(1, 0);
    trial.cluster.getNodes().get(2).crash(/* isPowerLoss= */ false);
    trial.scheduler.runFor(2_000);
    trial.cluster.getNodes().get(2).start();
    trial.scheduler.runFor(9_000);
    assertThat(countLedGroups(trial, 1)).isZero();

    trial.cluster.getNodes().get(1).crash(/* isPowerLoss= */ true);
    trial.scheduler.runFor(3_000);
    assertThat(countLedGroups(trial, 1)).isGreaterThanOrEqualTo(GROUP_COUNT / 3);

    trial.scheduler.runFor(22_000);
    assertThat(countLedGroups(trial, 3)).isEqualTo(GROUP_COUNT);
  }

  /** With the second pair of sets, a sender reaches members that cannot reach their leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodesThatReachEachOtherOnlyThroughOthersLoseNoTransaction(int firstNodeId) {
    CheckoutTrial trial = startTrial(1, 9);
    for (int nodeId = firstNodeId; nodeId < firstNodeId + 3; nodeId++) {
      for (int otherId = firstNodeId + 3; otherId < firstNodeId + 6; otherId++) {
        trial.network.blockLink(nodeId, otherId);
        trial.network.blockLink(otherId, nodeId);
      }
    }
    List<Checkout> checkouts = trial.offerLoad(RATE_PER_S, 3_000);
    trial.scheduler.runFor(2_000);

    assertThat(checkouts).allMatch(Checkout::isCommitted);
  }

  private static CheckoutTrial startTrial(long seed, int nodeCount) {
    return new CheckoutTrial(
        seed, new SimulatedCluster.Size(nodeCount, 3, GROUP_COUNT, 2), BRANCH_COUNT);
  }

  private static void checkRecovery(CheckoutTrial trial, List<Checkout> healthy) {
    List<Checkout> early = trial.offerLoad(RATE_PER_S, 5_000);
    List<Checkout> late = trial.offerLoad(RATE_PER_S, 10_000);
    trial.scheduler.runFor(1_000);

    assertThat(early).allMatch(checkout -> checkout.isCommitted() && checkout.beginMs <= 2_000);
    assertThat(late).allMatch(Checkout::isCommitted);
    assertThat(computeP99Ms(late)).isLessThanOrEqualTo(2 * computeP99Ms(healthy));
    assertThat(IntStream.range(0, GROUP_COUNT).mapToObj(trial.cluster::findLeader))
        .allMatch(leader -> leader.orElseThrow().getId() != 1);
  }

  private static long countLedGroups(CheckoutTrial trial, int nodeId) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(groupId -> trial.cluster.findLeader(groupId).orElseThrow().getId() == nodeId)
        .count();
  }

  private static long computeP99Ms(List<Checkout> checkouts) {
    return checkouts.stream()
        .map(checkout -> checkout.commitMs)
        .sorted()
        .toList()
        .get(checkouts.size() * 99 / 100);
  }
}
