package dev.quorate.jdbc.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CreditPauseBudgetTest {
  private final CreditPauseBudget budget = new CreditPauseBudget();

  @Test
  void pausesTakeAtMostAFifthOfTheTime() {
    assertThat(budget.tryBeginPause(0)).isNotNull();
    assertThat(budget.tryBeginPause(5)).isNull();
    budget.endPause(0, 10, /* wasGranted= */ true);

    assertThat(budget.tryBeginPause(49)).isNull();
    assertThat(budget.tryBeginPause(50)).isNotNull();
  }

  @Test
  void waitDoublesAfterEachTimeoutUntilAGrant() {
    List<Long> waitsMs = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      waitsMs.add(budget.tryBeginPause(0).toMillis());
      budget.endPause(0, 0, /* wasGranted= */ index == 4);
    }

    assertThat(waitsMs).containsExactly(100L, 200L, 400L, 800L, 800L, 100L);
  }
}
