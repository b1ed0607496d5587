package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.Batching;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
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
  void replyWaitsUpToMaxFrameDelayForTheRestOfItsBatch() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    TestClient.Call begin = beginWithAcquire(transactionId);

    cluster.runFor(Batching.MAX_FRAME_DELAY_MS - 1);
    assertThat(begin.isAnswered()).isFalse();
    cluster.runFor(1);
    assertThat(begin.getStatus()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "50, 10"})
  void batchLevelScalesTheWaitOfAReplyAndReachesTheClient(int level, int expectedWaitMs) {
    cluster.batchLevel = level;
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    TestClient.Call begin = beginWithAcquire(transactionId);

    for (int elapsedMs = 0; elapsedMs < expectedWaitMs; elapsedMs++) {
      assertThat(begin.isAnswered()).isFalse();
      cluster.runFor(1);
    }

    assertThat(begin.getStatus()).isEqualTo(Status.OK);
    assertThat(stock.lastFrame.hasBatchLevel()).isTrue();
    assertThat(stock.lastFrame.getBatchLevel()).isEqualTo(level);
  }

  @Test
  void beginsDoNotWaitForTheSecondEntryOfACommitInTheirBatch() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    stock.vote(transactionId, Vote.PREPARED);
    cluster.runFor(10);
    TestClient initiator = cluster.connectToHome();

    TestClient.Call begin =
        initiator.call(
            (batch, id) -> {
              batch.addBeginsBuilder().setRequestId(id).setTimeoutMs(TestCluster.TIMEOUT_MS);
              batch.addDecidesBuilder().setRequestId(id + 1).setTransactionId(transactionId);
              batch.addBeginsBuilder().setRequestId(id + 2).setTimeoutMs(TestCluster.TIMEOUT_MS);
            });

    assertThat(begin.getStatus()).isEqualTo(Status.OK);
    assertThat(initiator.lastFrame.getRepliesList())
        .extracting(Reply::getStatus)
        .containsExactly(Status.COMMITTED);
  }

  @Test
  void lockWaitHoldsNoOtherReply() {
    stock.prepare(1);
    assertThat(beginWithAcquire(cluster.begin()).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void requestsThatWaitAreReportedAtOnce() {
    stock.prepare(1);

    stock.lock(cluster.begin(), 1);
    List<Long> acquireIds = stock.lastFrame.getWaitingRequestIdsList();
    stock.call(
        (batch, id) ->
            batch
                .addLockChecksBuilder()
                .setRequestId(id)
                .setResourceId(stock.createAcquire(0).getResourceId())
                .addAllKeys(TestInstance.createKeys(1))
                .setWaitMs(100));

    assertThat(acquireIds).hasSize(1);
    assertThat(stock.lastFrame.getWaitingRequestIdsList())
        .containsExactly(acquireIds.getFirst() + 1);
  }

  @Test
  void voteAndOutcomeShareTheNextEntry() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    long homeIndex = cluster.getGroup(0).getAppliedIndex();
    long resourceIndex = stock.group.getAppliedIndex();

    stock.vote(transactionId, Vote.PREPARED);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);

    // The second entry records that a majority saved the decision in time (R12).
    assertThat(cluster.getGroup(0).getAppliedIndex()).isEqualTo(homeIndex + 2);
    assertThat(stock.group.getAppliedIndex()).isEqualTo(resourceIndex);
    cluster.runFor(10);
    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void voteAndOutcomeThatARequestAwaitsAreLoggedAtOnce() {
    long holderId = cluster.begin();
    stock.lock(holderId, 1);
    TestClient.Call waiter = stock.lock(cluster.begin(), 1);
    TestClient.Call commit = cluster.commit(holderId);

    stock.vote(holderId, Vote.PREPARED);

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(waiter.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void clientsOfEveryGroupLearnTheHolderAndNextHolderOfAContendedLock() {
    TestInstance unrelated = cluster.connectInstance(2);
    long holderId = stock.prepare(1);
    List<Long> waiterIds = List.of(cluster.begin(), cluster.begin(), cluster.begin());
    waiterIds.forEach(waiterId -> stock.lock(waiterId, 1));
    assertThat(unrelated.sendPing().getUrgentTransactionIdsList()).isEmpty();

    cluster.commit(holderId);
    assertThat(unrelated.sendPing().getUrgentTransactionIdsList())
        .isEqualTo(waiterIds.subList(0, 2));
    assertThat(unrelated.group.coordinator.isAnyLockContended()).isTrue();
    cluster.runFor(250);
    assertThat(unrelated.sendPing().getUrgentTransactionIdsList()).isEmpty();
    assertThat(unrelated.group.coordinator.isAnyLockContended()).isFalse();
  }

  @Test
  void commitThatAwaitsAVoteHoldsNoOtherReply() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);

    TestClient.Call begin =
        new TestClient(cluster, 0)
            .call(
                (batch, id) -> {
                  batch.addBeginsBuilder().setRequestId(id).setTimeoutMs(TestCluster.TIMEOUT_MS);
                  batch.addDecidesBuilder().setRequestId(id + 1).setTransactionId(transactionId);
                });

    assertThat(begin.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void replyToAVoteGetsNoFrameOfItsOwn() {
    cluster.commit(stock.prepare(1));
    cluster.runFor(50);

    assertThat(stock.sendPing().getSucceededRequestIdsList()).hasSize(1);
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
