package dev.quorate.coordinator.state;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.home.OutcomeHistory.Segment;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.TransactionIds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Pins every constant that decides the result of a log entry. With another value, a stored log
 * would replay to another state, so a new value must be carried by the entries that it applies to.
 */
class StoredConstantsTest {
  private static final long FIRST_ID = TransactionIds.create(0, 1);

  private final GroupState state = new GroupState(0);
  private final TransactionTable table = state.getTransactions();
  private final Resource resource = state.prepareResource(RandomLog.RESOURCE);

  @Test
  void resourceQueues50000Waiters() {
    LongStream.rangeClosed(1, 50_010).forEach(transactionId -> acquireKeys(transactionId, 1));

    assertThat(resource.getLocks().getQueues().getWaiterCount()).isEqualTo(50_000);
  }

  @Test
  void holderOf100000KeysIsGrantedNoMore() {
    acquireKeys(FIRST_ID, LongStream.range(0, 99_999).toArray());
    acquireKeys(FIRST_ID, -1);
    acquireKeys(FIRST_ID, -2);

    assertThat(resource.getLocks().getLockedKeyCount()).isEqualTo(100_000);
  }

  @Test
  void transactionAccepts1000Branches() {
    table.begin(60_000, 0, /* allowsUnloggedMembers= */ false);
    LongStream.range(0, 1_010).forEach(branchId -> table.enlistBranch(FIRST_ID, 0, 0, branchId));

    assertThat(table.find(FIRST_ID).getMemberCount()).isEqualTo(1_000);
  }

  @Test
  void commitRequestWaits3000MsForVotes() {
    table.begin(60_000, 0, /* allowsUnloggedMembers= */ false);
    table.enlistBranch(FIRST_ID, 0, 0, 0);
    table.decide(FIRST_ID, null);

    assertThat(table.find(FIRST_ID).getDeadlineMs()).isEqualTo(3_000);
  }

  @Test
  void termSkips16777216SequenceNumbers() {
    table.advance(1, 0);

    assertThat(table.getNextSequence()).isEqualTo(1 + 16_777_216);
  }

  @Test
  void outcomeSegmentSpans10000Ms() {
    for (long timeMs : new long[] {0, 9_999, 10_000}) {
      table.advance(0, timeMs);
      table.begin(1, 0, /* allowsUnloggedMembers= */ false);
    }

    assertThat(table.getOutcomes().copySegments())
        .extracting(Segment::getCount)
        .containsExactly(2, 1);
  }

  @Test
  void timeStepOf2147483648MsExtendsTheRetention() {
    table.begin(1, 0, /* allowsUnloggedMembers= */ false);
    table.advance(0, 2_147_483_647L);
    table.advance(0, 2_147_483_647L + 2_147_483_648L);

    assertThat(table.getOutcomes().copySegments())
        .extracting(Segment::getLastDecisionMs)
        .containsExactly(1 + 2_147_483_648L);
  }

  @Test
  void groupRetains1000ConflictResolutions() {
    for (int count = 0; count < 1_010; count++) {
      state.addConflictResolution(ConflictResolution.getDefaultInstance());
    }

    assertThat(state.copyConflictResolutions()).hasSize(1_000);
  }

  private void acquireKeys(long transactionId, long... keys) {
    resource.acquire(new Acquire(resource.getId(), transactionId, 0, keys, EMPTY, EMPTY, true, 0));
  }
}
