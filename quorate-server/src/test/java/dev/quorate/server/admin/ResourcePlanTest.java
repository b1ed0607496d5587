package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourcePlanTest {
  @Test
  void twoBusyResourcesOfOneGroupAreSeparated() {
    assertThat(
            ResourcePlan.listMoves(
                List.of(
                    Map.of("stock", 9_000L, "wallet", 8_000L, "idle", 3L), Map.of("order", 500L))))
        .containsExactly(new ResourcePlan.Move("wallet", 1));
  }

  @Test
  void soleBusyResourceAndALightLoadMoveNothing() {
    assertThat(ResourcePlan.listMoves(List.of(Map.of("stock", 9_000L, "idle", 3L), Map.of())))
        .isEmpty();
    assertThat(ResourcePlan.listMoves(List.of(Map.of("stock", 400L, "wallet", 400L), Map.of())))
        .isEmpty();
  }

  @Test
  void newGroupsGetTheirShareAndASecondSampleMovesNothing() {
    List<Map<String, Long>> groups =
        new ArrayList<>(Stream.<Map<String, Long>>generate(HashMap::new).limit(18).toList());
    Random random = new Random(1);
    for (int index = 0; index < 120; index++) {
      groups.get(index % 3).put("stock-" + index, random.nextLong(950, 1_050));
    }

    for (ResourcePlan.Move move : ResourcePlan.listMoves(groups)) {
      groups.forEach(counts -> counts.remove(move.resourceName()));
      groups.get(move.targetGroupId()).put(move.resourceName(), random.nextLong(950, 1_050));
    }

    assertThat(groups).allSatisfy(counts -> assertThat(counts).hasSizeBetween(6, 7));
    assertThat(ResourcePlan.listMoves(groups)).isEmpty();
  }
}
