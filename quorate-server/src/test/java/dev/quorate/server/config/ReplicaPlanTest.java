package dev.quorate.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ReplicaPlanTest {
  private static final int REPLICA_COUNT = 3;
  private static final Zones NO_ZONES = new Zones(Map.of());

  @Property(seed = "1", tries = 300)
  void anyPlacementBecomesCompleteBalancedAndStable(
      @ForAll @IntRange(min = 4, max = 32) int nodeCount,
      @ForAll @IntRange(min = 1, max = 24) int groupCount,
      @ForAll Random random) {
    List<Integer> nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    List<List<Integer>> current = new ArrayList<>();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<Integer> shuffled = new ArrayList<>(nodeIds);
      Collections.shuffle(shuffled, random);
      current.add(shuffled.subList(0, random.nextInt(1, REPLICA_COUNT + 2)));
    }

    List<List<Integer>> planned = drainFirstNode(current, nodeIds, NO_ZONES);

    assertThat(planned).allSatisfy(ids -> assertThat(ids).hasSize(REPLICA_COUNT).doesNotContain(1));
    IntSummaryStatistics replicaCounts =
        nodeIds.stream()
            .skip(1)
            .mapToInt(id -> (int) planned.stream().filter(ids -> ids.contains(id)).count())
            .summaryStatistics();
    assertThat(replicaCounts.getMax() - replicaCounts.getMin()).isLessThanOrEqualTo(1);
    assertThat(drainFirstNode(planned, nodeIds, NO_ZONES)).isEqualTo(planned);
  }

  @Property(seed = "2", tries = 100)
  void noGroupKeepsAMajorityInOneZone(
      @ForAll @IntRange(min = 4, max = 16) int nodeCount, @ForAll Random random) {
    List<Integer> nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    Zones zones =
        new Zones(nodeIds.stream().collect(Collectors.toMap(id -> id, id -> "zone-" + id % 3)));
    List<List<Integer>> current =
        IntStream.range(0, 12)
            .mapToObj(
                _ -> random.ints(1, nodeCount + 1).distinct().limit(REPLICA_COUNT).boxed().toList())
            .toList();

    List<List<Integer>> planned = drainFirstNode(current, nodeIds, zones);

    assertThat(planned)
        .allSatisfy(ids -> assertThat(ids).map(id -> id % 3).containsExactlyInAnyOrder(0, 1, 2));
    assertThat(drainFirstNode(planned, nodeIds, zones)).isEqualTo(planned);
  }

  @Property(seed = "3", tries = 50)
  void growingToSixNodesGivesEachAReplicaOfABusyGroup(
      @ForAll @IntRange(min = 2, max = 6) int busyGroupCount, @ForAll Random random) {
    List<Integer> busyGroupIds =
        random.ints(0, 12).distinct().limit(busyGroupCount).boxed().toList();
    List<Long> loads =
        IntStream.range(0, 12).mapToObj(id -> busyGroupIds.contains(id) ? 10L : 1L).toList();
    List<Integer> nodeIds = List.of(1, 2, 3, 4, 5, 6);
    ReplicaPlan plan =
        new ReplicaPlan(
            Collections.nCopies(12, List.of(1, 2, 3)), loads, nodeIds, REPLICA_COUNT, NO_ZONES);

    plan.balanceReplicas();

    assertThat(busyGroupIds).flatMap(plan::getMembers).containsAll(nodeIds);
  }

  /** No zone has over a third of the nodes, so equal shares are possible. */
  @Property(seed = "4", tries = 500)
  void nodesOfEqualZonesGetEqualSharesInAnyOrderAndFromAnyPlacement(
      @ForAll @IntRange(min = 3, max = 5) int zoneCount,
      @ForAll @IntRange(min = 1, max = 3) int nodesPerZone,
      @ForAll @IntRange(min = 1, max = 24) int groupCount,
      @ForAll @IntRange(max = REPLICA_COUNT) int initialMemberCount,
      @ForAll Random random) {
    List<Integer> nodeIds =
        new ArrayList<>(IntStream.rangeClosed(1, zoneCount * nodesPerZone).boxed().toList());
    Collections.shuffle(nodeIds, random);
    Zones zones =
        new Zones(
            nodeIds.stream()
                .collect(
                    Collectors.toMap(id -> id, id -> "zone-" + nodeIds.indexOf(id) % zoneCount)));
    List<List<Integer>> current =
        IntStream.range(0, groupCount)
            .mapToObj(
                _ ->
                    random
                        .ints(1, nodeIds.size() + 1)
                        .distinct()
                        .limit(initialMemberCount)
                        .boxed()
                        .toList())
            .toList();
    ReplicaPlan plan =
        new ReplicaPlan(
            current, Collections.nCopies(groupCount, 1L), nodeIds, REPLICA_COUNT, zones);

    assertThat(plan.tryRestoreReplicaCount()).isTrue();
    plan.balanceReplicas();

    List<SortedSet<Integer>> planned =
        IntStream.range(0, groupCount).mapToObj(plan::getMembers).toList();
    assertThat(planned)
        .allSatisfy(
            ids ->
                assertThat(ids).map(zones.zonesByNodeId()::get).hasSize(3).doesNotHaveDuplicates());
    IntSummaryStatistics replicaCounts =
        nodeIds.stream()
            .mapToInt(id -> (int) planned.stream().filter(ids -> ids.contains(id)).count())
            .summaryStatistics();
    assertThat(replicaCounts.getMax() - replicaCounts.getMin()).isLessThanOrEqualTo(1);
  }

  /** Node 1 cannot give node 5 a replica, because its groups have node 6 of the same zone. */
  @Test
  void replicaMovesThroughAThirdNodeIfZonesForbidADirectMove() {
    Zones zones = new Zones(Map.of(5, "a", 6, "a"));
    ReplicaPlan plan =
        new ReplicaPlan(
            List.of(List.of(1, 6, 7), List.of(1, 6, 7), List.of(2, 7, 8)),
            List.of(1L, 1L, 1L),
            List.of(1, 2, 5),
            REPLICA_COUNT,
            zones);

    plan.balanceReplicas();

    assertThat(List.of(0, 1, 2)).flatMap(plan::getMembers).containsOnlyOnce(1, 2, 5);
  }

  private static List<List<Integer>> drainFirstNode(
      List<List<Integer>> members, List<Integer> nodeIds, Zones zones) {
    ReplicaPlan plan =
        new ReplicaPlan(
            members, Collections.nCopies(members.size(), 1L), nodeIds, REPLICA_COUNT, zones);
    plan.drainNode(1, 0);
    assertThat(plan.tryRestoreReplicaCount()).isTrue();
    plan.balanceReplicas();
    return IntStream.range(0, members.size())
        .mapToObj(groupId -> List.copyOf(plan.getMembers(groupId)))
        .toList();
  }
}
