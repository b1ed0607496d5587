package dev.quorate.testkit.simulation.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.service.CheckoutTrial.Checkout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step to ten times the capacity of three nodes, each of which has one processor. */
class NodeOverloadTest {
  private static final int NODE_COUNT = 3;
  private static final int REQUESTS_PER_S = 18_000;
  private static final int STEP_S = 10;

  @ParameterizedTest
  @ValueSource(ints = {4, 50})
  void overloadOfManyGroupsKeepsGoodput(int branchCount) {
    SimulatedCluster.Size size =
        new SimulatedCluster.Size(NODE_COUNT, 3, /* groupCount= */ 48, /* eventLoopCount= */ 2);
    CheckoutTrial trial = new CheckoutTrial(/* seed= */ 1, size, branchCount);
    trial.disableRetries();
    long costNanos = NODE_COUNT * 1_000_000_000L / REQUESTS_PER_S;
    trial.cluster.getNodes().forEach(node -> node.setRequestCostNanos(costNanos));
    // An acquire and a vote for each branch, and the decision.
    int capacityPerS = REQUESTS_PER_S / (2 * branchCount + 1);

    trial.offerLoad(capacityPerS / 2, 2_000);
    trial.commitCount = 0;
    trial.offerLoad(10 * capacityPerS, 1_000 * STEP_S);
    assertThat(trial.commitCount).isGreaterThan(capacityPerS * STEP_S * 7 / 10);

    trial.offerLoad(capacityPerS / 2, 3_000);
    List<Checkout> laterCheckouts = trial.offerLoad(capacityPerS / 2, 500);
    trial.scheduler.runFor(2_500);
    assertThat(laterCheckouts).allMatch(Checkout::isCommitted);
  }
}
