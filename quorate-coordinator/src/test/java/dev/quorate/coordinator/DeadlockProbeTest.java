package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cost of deadlock probes, and their choice of a victim. */
class DeadlockProbeTest {
  private static final long MARK = 77;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void probeVisitsEachTransactionOnce() {
    int waiterCount = 14;
    TestReads reads = new TestReads(stock);
    reads.prepareMarks(MARK);
    for (int index = 1; index <= waiterCount; index++) {
      cluster.sentProbeCount = 0;
      Call wait =
          stock.acquire(
              reads.createAcquire(cluster.begin(), MARK).addReads(reads.createRead(MARK)));

      assertThat(wait.isAnswered()).isFalse();
      assertThat(cluster.sentProbeCount).isBetween(index, 2 * index);
    }
  }

  @Test
  void probesDoNotRescanBulkWaiterAndStillFindItsDeadlock() {
    int keyCount = 5_000;
    int waiterCount = 100;
    long holder = cluster.begin();
    stock.lock(holder, keyCount);
    long bulkWriter = cluster.begin();
    stock.lock(bulkWriter, IntStream.range(0, waiterCount).toArray());
    Call bulkWait = stock.lock(bulkWriter, IntStream.rangeClosed(waiterCount, keyCount).toArray());

    IntStream.range(1, waiterCount).forEach(row -> stock.lock(cluster.begin(), row));
    Call holderWait = stock.lock(holder, 0);

    LockTable locks =
        stock.group.coordinator.getState().findResource(stock.resource.computeId()).getLocks();
    assertThat(locks.getKeyCheckCount()).isLessThan(10L * keyCount);
    assertThat(List.of(bulkWait, holderWait))
        .filteredOn(Call::isAnswered)
        .map(Call::getStatus)
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void youngerOfTwoOldTransactionsIsTheVictim() {
    List<Long> olderIds = beginTransactions();
    cluster.runFor(2_000);
    List<Long> youngerIds = beginTransactions();
    cluster.runFor(9_000);

    for (int index = 0; index < olderIds.size(); index++) {
      stock.lock(olderIds.get(index), 2 * index);
      stock.lock(youngerIds.get(index), 2 * index + 1);
      Call youngerWait = stock.lock(youngerIds.get(index), 2 * index);
      Call olderWait = stock.lock(olderIds.get(index), 2 * index + 1);

      assertThat(olderWait.isAnswered()).isFalse();
      assertThat(youngerWait.getStatus()).isEqualTo(Status.DEADLOCK_VICTIM);
    }
  }

  private List<Long> beginTransactions() {
    return IntStream.range(0, 20)
        .mapToObj(_ -> cluster.connectToHome().begin(60_000).getReply().getTransactionId())
        .toList();
  }
}
