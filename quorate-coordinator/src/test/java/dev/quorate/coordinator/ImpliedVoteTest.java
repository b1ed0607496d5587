package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule M4: the sum in a commit request replaces the votes of the branches that it covers. */
class ImpliedVoteTest {
  private static final long FIRST_ID = BranchIds.createId(1_000, /* isReceipted= */ true);
  private static final long SECOND_ID = BranchIds.createId(20_000, /* isReceipted= */ true);

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final long transactionId = cluster.begin();
  private int refusalCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitAnswersAVoteThatNoGroupLogs(int groupId) {
    TestInstance instance = cluster.connectInstance(groupId);
    acquireKeys(instance, FIRST_ID);
    long homeIndex = cluster.getGroup(0).getAppliedIndex();

    Call vote = sendVote(instance, FIRST_ID, Vote.PREPARED_IMPLIED);
    assertThat(vote.isAnswered()).isFalse();
    assertThat(cluster.getGroup(0).getAppliedIndex()).isEqualTo(homeIndex);

    assertThat(sendCommit(1, FIRST_ID).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(vote.getStatus()).isEqualTo(Status.OK);
    assertThat(instance.applyOrders().getVerificationRecordCountsList()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rollbackIsLoggedWithTheHeldVote(int groupId) {
    TestInstance instance = cluster.connectInstance(groupId);
    acquireKeys(instance, FIRST_ID, SECOND_ID);
    Call vote = sendVote(instance, FIRST_ID, Vote.PREPARED_IMPLIED);

    cluster.rollBack(transactionId);

    assertThat(vote.getStatus()).isEqualTo(Status.OK);
    UndoOrder undo = instance.applyOrders().getUndos(0);
    assertThat(undo.getPreparedBranchIdsList()).containsExactly(FIRST_ID);
    assertThat(undo.getUnvotedBranchIdsList()).containsExactly(SECOND_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void voteThroughAnotherResourceDoesNotPreventTheUndo(int groupId) {
    TestInstance owner = cluster.connectInstance(groupId);
    acquireKeys(owner, FIRST_ID);
    sendVote(owner, FIRST_ID, Vote.PREPARED_IMPLIED);

    sendVote(cluster.connectInstance(2), FIRST_ID, Vote.READ_ONLY);
    cluster.rollBack(transactionId);

    assertThat(owner.applyOrders().getUndos(0).getPreparedBranchIdsList())
        .containsExactly(FIRST_ID);
  }

  @Test
  void branchIdOfAnotherResourceIsNotGranted() {
    acquireKeys(stock, FIRST_ID);
    TestInstance wallet = cluster.connectInstance(2);

    Call acquire = wallet.acquire(wallet.createAcquire(transactionId).setBranchId(FIRST_ID));

    assertThat(acquire.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(sendCommit(1, FIRST_ID).getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void heldVotesAreChargedToTheMemoryBudget() {
    for (long branchIndex = 0; branchIndex < 500; branchIndex++) {
      acquireKeys(stock, 4 * branchIndex);
      sendVote(stock, 4 * branchIndex, Vote.PREPARED_IMPLIED);
    }
    long usedBytes = cluster.memoryBudget.getUsedBytes();

    stock.group.coordinator.stopLeading();

    assertThat(usedBytes - cluster.memoryBudget.getUsedBytes()).isGreaterThan(500 * 64);
  }

  @Test
  void heldVoteIsUnansweredUntilItsRollbackIsApplied() {
    acquireKeys(stock, FIRST_ID);
    Call vote = sendVote(stock, FIRST_ID, Vote.PREPARED_IMPLIED);
    stock.group.isQuorumLost = true;

    cluster.rollBack(transactionId);
    assertThat(vote.isAnswered()).isFalse();

    stock.group.electLeader();
    TestInstance reconnected = cluster.connectInstance(1);
    assertThat(sendVote(reconnected, FIRST_ID, Vote.PREPARED_IMPLIED).getStatus())
        .isEqualTo(Status.OK);
    reconnected.applyOrders();
    assertThat(reconnected.applyOrders().getEndedBranchesList()).hasSize(1);
  }

  @Test
  void repeatedCallRollsBackOnceTheVotesAreRelayed() {
    acquireKeys(stock, FIRST_ID, SECOND_ID);
    sendVote(stock, FIRST_ID, Vote.PREPARED_IMPLIED);
    sendVote(stock, SECOND_ID, Vote.PREPARED_IMPLIED);

    Call commit = sendCommit(1, SECOND_ID);
    cluster.runFor(240);
    assertThat(commit.isAnswered()).isFalse();
    cluster.runFor(10);

    assertThat(commit.getReply().getRollbackCause()).isEqualTo(RollbackCause.RECEIPT_MISMATCH);
  }

  @Test
  void overloadedLeaderRelaysAVoteLate() {
    acquireKeys(stock, FIRST_ID);
    runInOverload(stock, 1_100);
    Call vote = sendVote(stock, FIRST_ID, Vote.PREPARED_IMPLIED);

    runInOverload(stock, 1_490);
    assertThat(vote.isAnswered()).isFalse();
    runInOverload(stock, 30);

    assertThat(vote.getStatus()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "1, true"})
  void commitThatImpliesNoVoteGetsItFromOverloadedLeader(int groupId, boolean replacesHomeLeader)
      throws IOException {
    TestInstance instance = cluster.connectInstance(groupId);
    runInOverload(instance, 1_100);
    acquireKeys(instance, FIRST_ID);
    sendVote(instance, FIRST_ID, Vote.PREPARED_IMPLIED);

    assertThat(sendCommit(1, /* impliedIdSum= */ 0).isAnswered()).isFalse();
    if (replacesHomeLeader) {
      cluster.replaceLeader(0);
    }
    runInOverload(instance, 270);

    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus())
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void equalCountDoesNotImplyTheVoteOfAnotherBranch() {
    acquireKeys(stock, FIRST_ID);

    Call commit = sendCommit(1, SECOND_ID);
    cluster.runFor(3_100);

    assertThat(commit.getReply().getRollbackCause()).isEqualTo(RollbackCause.VOTE_MISSING);
  }

  @Test
  void matchingSumDoesNotReplaceTheCount() {
    acquireKeys(stock, FIRST_ID);

    assertThat(sendCommit(2, FIRST_ID).getReply().getRollbackCause())
        .isEqualTo(RollbackCause.RECEIPT_MISMATCH);
  }

  @ParameterizedTest
  @EnumSource(names = {"PREPARED", "PREPARED_DEFERRED", "READ_ONLY"})
  void commitWaitsOnlyForTheBranchOutsideTheSumAcrossAFailover(Vote vote) throws IOException {
    acquireKeys(stock, FIRST_ID, SECOND_ID);
    assertThat(sendCommit(vote == Vote.READ_ONLY ? 1 : 2, FIRST_ID).isAnswered()).isFalse();
    cluster.replaceLeader(0);

    sendVote(stock, SECOND_ID, vote);

    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus())
        .isEqualTo(Status.COMMITTED);
    OrderBatch orders = stock.applyOrders();
    assertThat(orders.getConfirmTransactionIdsCount())
        .isEqualTo(vote == Vote.PREPARED_DEFERRED ? 1 : 0);
  }

  @Test
  void relayedVoteStaysInTheSum() {
    acquireKeys(stock, FIRST_ID, SECOND_ID);
    Call vote = sendVote(stock, FIRST_ID, Vote.PREPARED_IMPLIED);
    cluster.runFor(260);
    assertThat(vote.getStatus()).isEqualTo(Status.OK);
    cluster.unreachableGroupIds = Set.of(1);

    assertThat(sendCommit(2, FIRST_ID + SECOND_ID).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void formatVersionThreeIgnoresTheSumAndRelaysTheVote() {
    TestCluster upgraded = TestCluster.startAtFormatVersion(FormatVersions.V3);
    TestInstance instance = upgraded.connectInstance(1);
    long earlierId = upgraded.begin();
    instance.lock(earlierId, 1);

    Call commit =
        upgraded
            .connectToHome()
            .call(
                (batch, id) ->
                    batch
                        .addDecidesBuilder()
                        .setRequestId(id)
                        .setTransactionId(earlierId)
                        .setReceiptedBranchCount(
                            BranchIds.isReceipted(instance.getBranchId()) ? 1 : 0)
                        .setImpliedIdSum(instance.getBranchId()));
    assertThat(commit.isAnswered()).isFalse();

    instance.vote(earlierId, Vote.PREPARED_IMPLIED);

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
  }

  private void acquireKeys(TestInstance instance, long... branchIds) {
    for (long branchId : branchIds) {
      instance.acquire(instance.createAcquire(transactionId).setBranchId(branchId));
    }
  }

  /** Offers the group of {@code instance} far more begins than it admits. */
  private void runInOverload(TestInstance instance, long durationMs) {
    LoopAdmission admission = instance.group.getLoopAdmission();
    LoopAdmission.PendingBegin begin =
        new LoopAdmission.PendingBegin() {
          @Override
          public boolean tryStart(long waitMs) {
            return true;
          }

          @Override
          public void refuse(int windowLimit) {
            refusalCount++;
          }
        };
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      for (int count = 0; count < 50; count++) {
        admission.recordFrame(1, 0, 10 * LoopAdmission.MAX_TARGET_DELAY_MS);
        admission.addBegin(begin, 60_000, admission.getTimeMs());
      }
      cluster.runFor(10);
    }
    assertThat(refusalCount).isPositive();
  }

  private Call sendVote(TestInstance instance, long branchId, Vote vote) {
    return instance.call(
        (batch, id) ->
            batch
                .addVotesBuilder()
                .setRequestId(id)
                .setResourceId(instance.resource.computeId())
                .setTransactionId(transactionId)
                .setBranchId(branchId)
                .setVote(vote));
  }

  private Call sendCommit(int receiptedBranchCount, long impliedIdSum) {
    return cluster
        .connectToHome()
        .call(
            (batch, id) ->
                batch
                    .addDecidesBuilder()
                    .setRequestId(id)
                    .setTransactionId(transactionId)
                    .setReceiptedBranchCount(receiptedBranchCount)
                    .setImpliedIdSum(impliedIdSum));
  }
}
