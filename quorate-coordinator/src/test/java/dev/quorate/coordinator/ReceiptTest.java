package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.io.IOException;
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
    Call commit =
        cluster
            .connectToHome()
            .call(
                (batch, id) ->
                    batch.addDecides(
                        DecideRequest.newBuilder()
                            .setRequestId(id)
                            .setTransactionId(transactionId)
                            .setReceiptedBranchCount(receiptedBranchCount)));
    assertThat(commit.isAnswered()).isFalse();

    cluster.replaceLeader(0);
    stock.call(
        (batch, id) ->
            batch.addVotes(
                VoteRequest.newBuilder()
                    .setRequestId(id)
                    .setResourceId(stock.resource.computeId())
                    .setTransactionId(transactionId)
                    .setBranchId(branchId)
                    .setVote(vote)));
    cluster.runFor(200);

    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus())
        .isEqualTo(expectedOutcome);
  }
}
