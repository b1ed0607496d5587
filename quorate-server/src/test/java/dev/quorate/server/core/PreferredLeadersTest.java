package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.wire.RouteRecord;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PreferredLeadersTest {
  private static final List<Integer> IDLE_LEADERS = computeLeaders(_ -> 0);

  @Property(seed = "1", tries = 100)
  void threeBusyGroupsGetThreeLeaders(@ForAll Random random) {
    List<Integer> busyGroupIds = random.ints(0, 12).distinct().limit(3).boxed().toList();

    List<Integer> leaders = computeLeaders(id -> busyGroupIds.contains(id) ? 1_000_000 : 0);

    assertThat(busyGroupIds).map(leaders::get).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Property(seed = "2", tries = 100)
  void similarOrLowLoadsMoveNoLeader(@ForAll Random random) {
    assertThat(computeLeaders(_ -> random.nextLong(800_000, 1_200_000))).isEqualTo(IDLE_LEADERS);
    assertThat(computeLeaders(_ -> random.nextBoolean() ? 0 : 20_000)).isEqualTo(IDLE_LEADERS);
  }

  @Example
  void announcedLoadFollowsOnlyLargeChanges() {
    RouteRecord route = RouteRecord.newBuilder().setCommandBytesPerSecond(1_000_000).build();
    GroupLoad load = new GroupLoad(0);

    load.recordEntry(2_400_000);
    load.tick(2_000);
    assertThat(load.selectBytesPerSecond(route)).isEqualTo(1_000_000);

    load.recordEntry(1_000_000);
    load.tick(4_000);
    assertThat(load.selectBytesPerSecond(route)).isEqualTo(500_000);
  }

  @Example
  void busyNodeReceivesItsGroupsOneByOne() {
    assertThat(listTransferDelaysMs(1_000_000)).containsExactly(0L, 3_000L, 6_000L, 9_000L);
  }

  @Example
  void lightlyLoadedNodeReceivesItsGroupsAtOnce() {
    assertThat(listTransferDelaysMs(20_000)).containsExactly(0L, 0L, 0L, 0L);
  }

  private static List<Long> listTransferDelaysMs(long groupBytesPerSecond) {
    List<RouteRecord> routes = createRoutes(_ -> groupBytesPerSecond);
    return IntStream.range(0, routes.size())
        .filter(groupId -> IDLE_LEADERS.get(groupId) == 2)
        .mapToObj(groupId -> PreferredLeaders.computeTransferDelayMs(routes, IDLE_LEADERS, groupId))
        .toList();
  }

  private static List<Integer> computeLeaders(IntToLongFunction ratesByGroupId) {
    return PreferredLeaders.balanceLoads(createRoutes(ratesByGroupId));
  }

  private static List<RouteRecord> createRoutes(IntToLongFunction ratesByGroupId) {
    return IntStream.range(0, 12)
        .mapToObj(
            groupId ->
                RouteRecord.newBuilder()
                    .setGroupId(groupId)
                    .addAllMemberNodeIds(List.of(1, 2, 3))
                    .setCommandBytesPerSecond(ratesByGroupId.applyAsLong(groupId))
                    .build())
        .toList();
  }
}
