package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Status;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplyBatchingTest {
  private static final int ROUND_TRIP_MS = 2;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @BeforeEach
  void setRoundTrip() {
    cluster.roundTripUs = 1_000 * ROUND_TRIP_MS;
  }

  @Test
  void completeBatchIsAnsweredWithoutAWait() {
    assertThat(beginWithAcquire(cluster.begin()).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void replyWaitsFourRoundTripsAtMostForTheRestOfItsBatch() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    TestClient.Call begin = beginWithAcquire(transactionId);

    cluster.runFor(4 * ROUND_TRIP_MS - 1);
    assertThat(begin.isAnswered()).isFalse();
    cluster.runFor(1);
    assertThat(begin.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void lockWaitHoldsNoOtherReply() {
    stock.prepare(1);
    assertThat(beginWithAcquire(cluster.begin()).getStatus()).isEqualTo(Status.OK);
  }

  /** Sends a begin in one batch with a request for row 1, and returns the begin. */
  private TestClient.Call beginWithAcquire(long transactionId) {
    return stock.call(
        (batch, id) -> {
          batch.addBeginsBuilder().setRequestId(id).setTimeoutMs(TestCluster.TIMEOUT_MS);
          batch.addAcquires(
              stock
                  .createAcquire(transactionId)
                  .setRequestId(id + 1)
                  .addAllWriteKeys(TestInstance.createKeys(1)));
        });
  }
}
