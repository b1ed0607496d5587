package dev.quorate.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.Role;
import dev.quorate.server.admin.ClusterHistory;
import dev.quorate.server.admin.ClusterHistory.Event;
import dev.quorate.server.admin.ClusterHistory.Sample;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.server.admin.ReplicaStatus;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.config.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryBuilderTest {
  private static final Address ADDRESS = new Address("localhost", 7450);
  private static final long MINUTE_MS = 60_000;

  private final HistoryBuilder builder = new HistoryBuilder(ClusterHistory.EMPTY);

  @Test
  void sampleCoversOnlyItsIntervalAndARestartCountsNothing() {
    builder.addStatus(createStatus(Map.of(10L, 5_000L), null), 0);
    builder.addStatus(createStatus(Map.of(10L, 5_010L, 528L, 88L, 992L, 2L), null), 5_000);
    ClusterHistory history = builder.addStatus(createStatus(Map.of(), null), 10_000);

    assertThat(history.samples())
        .containsExactly(
            new Sample(5_000, 20, 0, 528L, 992L, 0, 0), new Sample(10_000, 0, 0, null, null, 0, 0));
  }

  @Test
  void samplesAndEventsAreRetainedForAnHour() {
    ClusterHistory history = ClusterHistory.EMPTY;
    for (int minute = 0; minute <= 90; minute++) {
      String failure = minute == 5 || (minute >= 40 && minute < 50) ? "refused" : null;
      history = builder.addStatus(createStatus(Map.of(), failure), minute * MINUTE_MS);
    }

    assertThat(history.samples().getFirst().timeMs()).isEqualTo(30 * MINUTE_MS);
    assertThat(history.events())
        .containsExactly(
            new Event(40 * MINUTE_MS, Event.Kind.PROBLEM, "Node 2 is unreachable: refused"),
            new Event(50 * MINUTE_MS, Event.Kind.RECOVERY, "Node 2 is no longer unreachable"));
  }

  @Test
  void lostLeaderIsNoRecoveryOfItsResources() {
    builder.addStatus(createConflictStatus(/* leaderNodeId= */ 1), 0);
    ClusterHistory history = builder.addStatus(createConflictStatus(/* leaderNodeId= */ 0), 5_000);

    assertThat(history.events())
        .extracting(Event::description)
        .containsExactly("stock has 1 parked conflict", "No leader in group 0");
  }

  @Test
  void historyContinuesAfterAGroupIsAdded() {
    builder.addStatus(createConflictStatus(/* leaderNodeId= */ 1), 0);
    GroupStatus added = new GroupStatus(1, 1, 3, List.of(), List.of(), List.of(), 0, 0, List.of());
    List<GroupStatus> groups = List.of(createConflictStatus(1).groups().getFirst(), added);

    ClusterHistory history =
        builder.addStatus(
            new ClusterStatus("test", createStatus(Map.of(), null).nodes(), groups), 5_000);

    assertThat(history.leaderTerms()).containsExactly(1L, 3L);
  }

  /** The resource also has a recent order and no instance, as just after an election. */
  private static ClusterStatus createConflictStatus(int leaderNodeId) {
    ResourceStatus stock = new ResourceStatus("stock", 2, 1, 1, 0, 0, 100, null, null, 0);
    GroupStatus group =
        new GroupStatus(0, leaderNodeId, 1, List.of(), List.of(), List.of(), 0, 0, List.of(stock));
    return new ClusterStatus("test", List.of(), List.of(group));
  }

  private static ClusterStatus createStatus(
      Map<Long, Long> commitCounts, String secondNodeFailure) {
    ReplicaStatus replica =
        new ReplicaStatus(
            0,
            1,
            Role.LEADER,
            1,
            1,
            1,
            List.of(1),
            List.of(),
            0,
            0,
            List.of(),
            false,
            null,
            Map.of(),
            commitCounts);
    return new ClusterStatus(
        "test",
        List.of(
            new NodeStatus(1, ADDRESS, null, null, 1, List.of(replica), null, null),
            new NodeStatus(2, ADDRESS, null, secondNodeFailure, 1, List.of(), null, null)),
        List.of());
  }
}
