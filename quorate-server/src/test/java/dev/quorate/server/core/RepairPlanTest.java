package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Zones;
import dev.quorate.server.wire.RouteRecord;
import dev.quorate.server.wire.Substitution;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nine nodes, of which 1 to 3, 4 to 6 and 7 to 9 share a zone. */
class RepairPlanTest {
  private static final Zones ZONES =
      new Zones(
          IntStream.rangeClosed(1, 9)
              .boxed()
              .collect(Collectors.toMap(id -> id, id -> "zone-" + (id - 1) / 3)));

  @Test
  void replicasOfALostNodeSpreadOverItsZone() {
    assertThat(listMoves(Set.of(1), createRoute(1, 4, 7), createRoute(1, 5, 8)))
        .containsExactly(createMove(0, 2, 1, 1), createMove(1, 3, 1, 1));
  }

  @Test
  void lostZoneIsNotRebuiltInAnother() {
    assertThat(listMoves(Set.of(1, 2, 3), createRoute(1, 4, 7), createRoute(2, 5, 8))).isEmpty();
  }

  @Test
  void moveInProgressPrecedesTheOthersAndCountsForItsTarget() {
    assertThat(
            listMoves(
                Set.of(1),
                createRoute(1, 4, 7),
                createRoute(1, 2, 5, 8).putSubstitutions(2, createSubstitution(1, 1))))
        .containsExactly(createMove(1, 2, 1, 1), createMove(0, 3, 1, 1));
  }

  @Test
  void groupWithoutAMajorityDelaysNoOther() {
    assertThat(listMoves(Set.of(1, 7), createRoute(1, 4, 7), createRoute(1, 5, 8)))
        .containsExactly(createMove(1, 2, 1, 1));
  }

  @Test
  void substituteOfASubstituteStandsInForTheOriginalNode() {
    assertThat(
            listMoves(
                Set.of(1, 2), createRoute(2, 4, 7).putSubstitutions(2, createSubstitution(0, 1))))
        .containsExactly(createMove(0, 3, 2, 1));
  }

  @Test
  void returnedNodeGetsReplicasOnlyFromNodesThatHaveMore() {
    RouteRecord.Builder substituted =
        createRoute(2, 4, 7).putSubstitutions(2, createSubstitution(0, 1));

    assertThat(listMoves(Set.of(), substituted)).containsExactly(createMove(0, 1, 2, 0));
    assertThat(listMoves(Set.of(), substituted, createRoute(1, 5, 8))).isEmpty();
  }

  private static List<RepairPlan.Move> listMoves(
      Set<Integer> lostIds, RouteRecord.Builder... routes) {
    List<Integer> availableIds =
        IntStream.rangeClosed(1, 9).boxed().filter(id -> !lostIds.contains(id)).toList();
    return RepairPlan.listMoves(
        IntStream.range(0, routes.length)
            .mapToObj(id -> routes[id].setGroupId(id).build())
            .toList(),
        new RepairPlan.Nodes(lostIds, availableIds, ZONES),
        3);
  }

  /** The last member leads. */
  private static RouteRecord.Builder createRoute(Integer... memberIds) {
    return RouteRecord.newBuilder()
        .setLeaderNodeId(memberIds[memberIds.length - 1])
        .addAllMemberNodeIds(Arrays.asList(memberIds));
  }

  private static RepairPlan.Move createMove(
      int groupId, int targetId, int replacedId, int originalId) {
    return new RepairPlan.Move(groupId, targetId, createSubstitution(replacedId, originalId));
  }

  private static Substitution createSubstitution(int replacedId, int originalId) {
    return Substitution.newBuilder()
        .setReplacedNodeId(replacedId)
        .setOriginalNodeId(originalId)
        .build();
  }
}
