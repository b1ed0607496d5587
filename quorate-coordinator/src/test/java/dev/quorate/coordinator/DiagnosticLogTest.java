package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.diagnosis.DiagnosticLog.Category;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.LockWait;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiagnosticLogTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void quickCommitAddsNoRecord() {
    long transactionId = stock.prepare(1);
    cluster.commit(transactionId);
    stock.applyOrders();

    assertThat(cluster.diagnostics.findRecords(List.of(transactionId)).streamRecords()).isEmpty();
  }

  @Test
  void rollbacksEvictOnlyOlderRollbacks() {
    long slowId = stock.prepare(1);
    cluster.runFor(1_000);
    cluster.commit(slowId);
    long lastId = 0;
    for (int index = 0; index < 200; index++) {
      lastId = cluster.begin();
      cluster.rollBack(lastId);
    }

    assertThat(cluster.diagnostics.listDecisions(Category.ROLLED_BACK, 1_000))
        .hasSizeLessThan(50)
        .extracting(Decision::transactionId)
        .startsWith(lastId, lastId - 1);
    assertThat(cluster.diagnostics.listDecisions(Category.SLOW, 1_000))
        .extracting(Decision::transactionId)
        .containsExactly(slowId);
  }

  @Test
  void fullQueueNamesItsRowAndHolder() {
    long holderId = stock.prepare(1);
    long waiterId;
    do {
      waiterId = cluster.begin();
    } while (!stock.lock(waiterId, 1).isAnswered());

    assertLockWait(waiterId, holderId, 0, Status.LOCK_QUEUE_FULL);
  }

  @Test
  void waitingCheckNamesItsRowAndHolder() {
    long holderId = stock.prepare(1);
    long readerId = cluster.begin();
    stock.call(
        (batch, requestId) ->
            batch.addLockChecks(
                CheckLocksRequest.newBuilder()
                    .setRequestId(requestId)
                    .setResourceId(stock.resource.computeId())
                    .setTransactionId(readerId)
                    .setWaitMs(300)
                    .addAllKeys(TestInstance.createKeys(2, 1))));
    cluster.runFor(300);

    assertLockWait(readerId, holderId, 300, Status.LOCK_WAIT_TIMEOUT);
  }

  private void assertLockWait(long waiterId, long holderId, long durationMs, Status result) {
    long resourceId = stock.resource.computeId();
    assertThat(cluster.diagnostics.findRecords(List.of(waiterId)).lockWaits())
        .containsExactly(
            new LockWait(
                waiterId, cluster.timeMs, durationMs, resourceId, "stock/1", holderId, result));
  }
}
