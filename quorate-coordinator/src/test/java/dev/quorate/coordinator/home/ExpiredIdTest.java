package dev.quorate.coordinator.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ExpiredIdTest {
  private static final long WALL_TIME_MS = 1_800_000_000_000L;

  @Example
  void idsOfAnEarlierReleaseStayExpiredAfterTheFirstSkip() {
    TransactionTable table = new TransactionTable(0, 0, 0, 1);
    List<Long> issuedIds = new ArrayList<>();
    for (int term = 2; term <= 3; term++) {
      table.advance(term, 0);
      issuedIds.add(table.begin(1_000, 0, /* allowsUnloggedMembers= */ false).getId());
      table.decide(issuedIds.getLast(), RollbackCause.REQUESTED);
      table.forget(issuedIds.getLast());
    }
    table.advance(4, 60_000);
    table.dropOutcomes(30_000);
    table.skipSequences(WALL_TIME_MS);

    assertThat(issuedIds)
        .containsExactly((2L << 24) + 1, (3L << 24) + 2)
        .allMatch(table::mayHaveExpired);
    assertThat(table.mayHaveExpired(5L << 24)).isFalse();
  }

  @Property(seed = "1", tries = 100)
  void onlyIssuedIdsMayHaveExpired(@ForAll long seed) {
    Random random = new Random(seed);
    TransactionTable table = new TransactionTable(0, 0, 0, 1);
    List<Long> issuedIds = new ArrayList<>();
    for (long term = 1, timeMs = 0; issuedIds.size() < 50; term += random.nextInt(8) / 7) {
      timeMs += random.nextInt(8_000);
      boolean isNewTerm = term > table.getTerm();
      table.advance(term, timeMs);
      if (isNewTerm) {
        table.skipSequences(WALL_TIME_MS + timeMs);
      }
      long id = table.begin(1_000, 0, /* allowsUnloggedMembers= */ false).getId();
      table.decide(id, null);
      table.forget(id);
      issuedIds.add(id);
      table.dropOutcomes(30_000);

      assertThat(issuedIds)
          .allMatch(each -> table.getOutcome(each) != Status.EXPIRED || table.mayHaveExpired(each))
          .noneMatch(each -> table.mayHaveExpired(each + 50) || table.mayHaveExpired(each - 51));
      assertThat(table.mayHaveExpired(id + 1)).isFalse();
    }
    assertThat(table.getOutcome(issuedIds.getFirst())).isEqualTo(Status.EXPIRED);
  }
}
