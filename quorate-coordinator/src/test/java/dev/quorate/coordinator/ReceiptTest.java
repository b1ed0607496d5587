package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule R13: a commit requires exactly the prepared branches that the receipts report. */
class ReceiptTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final long transactionId = cluster.begin();

  @ParameterizedTest
  @CsvSource({
    "true, PREPARED, 1, COMMITTED",
    "true, PREPARED, 0, ROLLED_BACK",
    "true, PREPARED_DEFERRED, 0, ROLLED_BACK",
    "true, READ_ONLY, 0, COMMITTED",
    "true, READ_ONLY, 1, ROLLED_BACK",
    "false, PREPARED, 0, COMMITTED"
  })
  void countIsVerifiedAtTheLastVoteAfterFailover(
      boolean isReceipted, Vote vote, int receiptedBranchCount, Status expectedOutcome)
      throws IOException {
    long branchId = BranchIds.createId(1_000, isReceipted);
    stock.acquire(stock.createAcquire(transactionId).setBranchId(branchId));

    assertOutcomeAfterFailover(
        DecideRequest.newBuilder().setReceiptedBranchCount(receiptedBranchCount),
        branchId,
        vote,
        expectedOutcome);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, true, COMMITTED",
    "true, true, false, ROLLED_BACK",
    "true, false, false, COMMITTED",
    "false, true, false, COMMITTED"
  })
  void markerIsVerifiedAtTheLastVoteAfterFailover(
      boolean listsExecutions,
      boolean isCallerReceipted,
      boolean isCallerListed,
      Status expectedOutcome)
      throws IOException {
    // A client of release 0.3 creates these ids and keys.
    long branchId = 0x1FFFFFC02L;
    long markerId = isCallerReceipted ? 0xFFFFFFFF12347FFFL : 0xFDFFFFFF12347FFFL;
    stock.acquire(stock.createAcquire(transactionId).setBranchId(markerId));
    sendVote(markerId, Vote.READ_ONLY);
    stock.acquire(stock.createAcquire(transactionId).setBranchId(branchId));
    long listedKey =
        (isCallerReceipted ? 0xFFFFFFC48D1L : 0x7FFFFFC48D1L) + (isCallerListed ? 0 : 1);

    assertOutcomeAfterFailover(
        DecideRequest.newBuilder()
            .setReceiptedBranchCount(0)
            .setListsExecutions(listsExecutions)
            .addAllReceiptedExecutionKeys(List.of(listedKey, 2L, 1L)),
        branchId,
        Vote.PREPARED,
        expectedOutcome);
  }

  @Test
  void commitWithTooManyExecutionKeysIsRefused() {
    Call commit =
        sendCommit(
            DecideRequest.newBuilder()
                .setReceiptedBranchCount(0)
                .addAllReceiptedExecutionKeys(
                    Collections.nCopies(Limits.MAX_EXECUTION_KEY_COUNT + 1, 1L)));

    assertThat(commit.getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
  }

  private Call sendCommit(DecideRequest.Builder request) {
    return cluster
        .connectToHome()
        .call(
            (batch, id) ->
                batch.addDecides(request.setRequestId(id).setTransactionId(transactionId)));
  }

  private void assertOutcomeAfterFailover(
      DecideRequest.Builder request, long branchId, Vote vote, Status expectedOutcome)
      throws IOException {
    assertThat(sendCommit(request).isAnswered()).isFalse();

    cluster.replaceLeader(0);
    sendVote(branchId, vote);
    cluster.runFor(200);

    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus())
        .isEqualTo(expectedOutcome);
  }

  private void sendVote(long branchId, Vote vote) {
    stock.call(
        (batch, id) ->
            batch.addVotes(
                VoteRequest.newBuilder()
                    .setRequestId(id)
                    .setResourceId(stock.resource.computeId())
                    .setTransactionId(transactionId)
                    .setBranchId(branchId)
                    .setVote(vote)));
  }
}
