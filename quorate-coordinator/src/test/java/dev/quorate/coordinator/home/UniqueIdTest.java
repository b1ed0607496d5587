package dev.quorate.coordinator.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class UniqueIdTest {
  private static final long WALL_TIME_MS = 1_800_000_000_000L;

  @Property(seed = "1", tries = 100)
  void noIdRepeatsAfterRestoresAndRecoveries(@ForAll long seed) {
    Random random = new Random(seed);
    List<TransactionTable> backups = new ArrayList<>(List.of(new TransactionTable(0, 0, 0, 1)));
    List<Long> issuedIds = new ArrayList<>();
    for (long timeMs = WALL_TIME_MS; backups.size() < 40; timeMs += random.nextInt(100, 9_000)) {
      TransactionTable table = copyTable(backups.get(random.nextInt(backups.size())));
      boolean isRecovery = random.nextInt(8) == 0;
      table.advance(isRecovery ? timeMs : table.getTerm() + 1, 0);
      table.skipSequences(timeMs);
      for (int count = random.nextInt(20); count > 0; count--) {
        issuedIds.add(issueId(table));
      }
      backups.add(table);
    }
    assertThat(issuedIds).isNotEmpty().doesNotHaveDuplicates();
  }

  @Example
  void recoveryExceedsIdsOfLeaderWithFastClock() {
    TransactionTable lost = new TransactionTable(0, 0, 0, 1);
    TransactionTable survivor = copyTable(lost);
    lost.advance(2, 0);
    lost.skipSequences(WALL_TIME_MS + Duration.ofDays(50 * 365).toMillis());
    lost.advance(3, 0);
    lost.skipSequences(Long.MAX_VALUE);
    survivor.advance(WALL_TIME_MS, 0);

    assertThat(issueId(survivor)).isGreaterThan(issueId(lost));
  }

  private static long issueId(TransactionTable table) {
    return table.begin(1_000, 0, /* allowsUnloggedMembers= */ false).getId();
  }

  private static TransactionTable copyTable(TransactionTable table) {
    TransactionTable copy = new TransactionTable(0, table.getTerm(), 0, table.getNextSequence());
    table.getSkippedSequences().forEach(copy::addSkippedSequences);
    return copy;
  }
}
