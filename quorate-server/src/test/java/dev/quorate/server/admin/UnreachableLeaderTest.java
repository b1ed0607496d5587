package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.Role;
import dev.quorate.server.config.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operator does not reach node 1, which node 2 follows in term 1. */
class UnreachableLeaderTest {
  @ParameterizedTest
  @CsvSource({
    "FOLLOWER, 1, 1, degraded, Node 1 is unreachable",
    "FOLLOWER, 1, 0, unavailable, No leader",
    "FOLLOWER, 2, 1, unavailable, No leader",
    "RECOVERING, 1, 1, unavailable, No leader"
  })
  void leaderCountsOnlyIfNode3FollowsItToo(
      Role role, long term, int leaderNodeId, String expectedHealth, String expectedProblem) {
    ClusterStatus status =
        ClusterStatus.summarizeReports(
            "cluster",
            1,
            List.of(
                new NodeStatus(
                    1, new Address("localhost", 1), null, "timed out", 0, List.of(), null, null),
                createNodeStatus(2, Role.FOLLOWER, 1, 1),
                createNodeStatus(3, role, term, leaderNodeId)));

    assertThat(status.describeHealth()).isEqualTo(expectedHealth);
    assertThat(status.listProblems().getFirst().description()).startsWith(expectedProblem);
    assertThat(status.isAvailable()).isFalse();
  }

  private static NodeStatus createNodeStatus(int nodeId, Role role, long term, int leaderNodeId) {
    ReplicaStatus replica =
        new ReplicaStatus(
            0,
            nodeId,
            role,
            term,
            leaderNodeId,
            1,
            List.of(1, 2, 3),
            List.of(),
            0,
            0,
            List.of(),
            false,
            null,
            Map.of(),
            Map.of());
    return new NodeStatus(
        nodeId, new Address("localhost", nodeId), null, null, 3, List.of(replica), null, null);
  }
}
