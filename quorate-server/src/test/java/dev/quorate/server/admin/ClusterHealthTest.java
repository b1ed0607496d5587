package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Address;
import dev.quorate.server.core.RecentOutcomes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  @Test
  void failingTransactionsAreUnhealthy() {
    ClusterStatus status =
        createStatus(
            createNode(1, "a", new RecentOutcomes(100, 0, 0)),
            createNode(2, "b", new RecentOutcomes(100, 30, 10)));

    assertThat(status.describeHealth()).isEqualTo("unhealthy");
    assertThat(status.listProblems())
        .map(Problem::description)
        .containsExactly(
            "Of 200 recent transactions, 30 timed out and 10 were refused for an overload");
  }

  @Test
  void fewFailuresAreHealthy() {
    assertThat(createStatus(createNode(1, "a", new RecentOutcomes(1_000, 50, 49))).listProblems())
        .isEmpty();
    assertThat(createStatus(createNode(1, "a", new RecentOutcomes(9, 9, 0))).listProblems())
        .isEmpty();
  }

  @Test
  void onlyAZoneWithoutAnyReachableNodeIsNamed() {
    ClusterStatus status =
        createStatus(
            createNode(1, "a", null),
            createNode(2, "b", null),
            createNode(3, "b", RecentOutcomes.NONE),
            createNode(4, "a", null));

    assertThat(status.listProblems())
        .map(Problem::description)
        .filteredOn(description -> description.startsWith("Zone"))
        .containsExactly("Zone a is unreachable");
  }

  private static ClusterStatus createStatus(NodeStatus... nodes) {
    return new ClusterStatus("test", List.of(nodes), List.of());
  }

  /** Without {@code outcomes}, the node is unreachable. */
  private static NodeStatus createNode(int nodeId, String zone, @Nullable RecentOutcomes outcomes) {
    return new NodeStatus(
        nodeId,
        new Address("localhost", nodeId),
        zone,
        outcomes == null ? "no reply" : null,
        3,
        List.of(),
        null,
        outcomes == null ? null : new NodeHealth(false, outcomes, 0, List.of()));
  }
}
