package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule M5: a decision request names the initiator's branches that have sent no acquire. */
class CoveredMemberTest {
  private static final long COVERING_ID = BranchIds.createId(1_000, /* isReceipted= */ false);
  private static final long COVERED_ID = BranchIds.createId(2_000, /* isReceipted= */ false);

  private TestCluster cluster = new TestCluster();
  private TestInstance orders = cluster.connectInstance(1);
  private long transactionId = cluster.begin();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitCountsTheRecordOfACoveredBranch(int groupId) {
    orders = cluster.connectInstance(groupId);
    prepareBranch(COVERING_ID);

    assertThat(sendDecide(createDecide())).isEqualTo(Status.COMMITTED);
    assertThat(sendDecide(createDecide())).isEqualTo(Status.COMMITTED);

    assertThat(orders.applyOrders().getVerificationRecordCountsList()).containsExactly(2);
  }

  @Test
  void rollbackNamesItAsPreparedAndItsVoteDeletesTheBarrier() {
    prepareBranch(COVERING_ID);

    sendDecide(createDecide().setRollbackCause(RollbackCause.REQUESTED));
    sendVote(COVERED_ID, Vote.COVERED);

    assertThat(orders.applyOrders().getUndos(0).getPreparedBranchIdsList())
        .containsExactly(COVERING_ID, COVERED_ID);
    assertThat(orders.applyOrders().getEndedBranches(0).getBranchId()).isEqualTo(COVERED_ID);
  }

  @Test
  void groupKeepsNoMoreEndedBranchesThanATransactionCanHave() {
    prepareBranch(COVERING_ID);
    for (long branchId = 1; branchId <= 1_500; branchId++) {
      sendVote(4 * branchId, Vote.COVERED);
    }

    var resource = orders.group.coordinator.getState().findResource(orders.resource.computeId());
    assertThat(resource.find(transactionId).endedBranchIds()).hasSize(1_100);
  }

  @Test
  void branchOfAParticipantCoversNothing() {
    long participantId = BranchIds.createId(1_000, /* isReceipted= */ true);
    prepareBranch(participantId);

    assertThat(sendDecide(createDecide().setReceiptedBranchCount(1))).isEqualTo(Status.ROLLED_BACK);

    assertThat(orders.applyOrders().getUndos(0).getPreparedBranchIdsList())
        .containsExactly(participantId);
  }

  @Test
  void invalidListIsRefused() {
    prepareBranch(COVERING_ID);

    assertThat(
            sendDecide(
                createDecide().setRollbackCause(RollbackCause.REQUESTED).setInitiatorToken(1)))
        .isEqualTo(Status.PERMISSION_DENIED);
    assertThat(sendDecide(createDecide().addCoveredBranches(1))).isEqualTo(Status.INVALID_REQUEST);
    assertThat(
            sendDecide(
                createDecide()
                    .addAllCoveredBranches(
                        Collections.nCopies(2 * Limits.MAX_COVERED_BRANCH_COUNT, 1L))))
        .isEqualTo(Status.INVALID_REQUEST);
  }

  @Test
  void formatVersionThreeIgnoresTheList() {
    cluster = TestCluster.startAtFormatVersion(FormatVersions.V3);
    orders = cluster.connectInstance(1);
    transactionId = cluster.begin();
    prepareBranch(COVERING_ID);

    assertThat(sendDecide(createDecide())).isEqualTo(Status.COMMITTED);
    assertThat(orders.applyOrders().getVerificationRecordCountsList()).containsExactly(1);
  }

  private void prepareBranch(long branchId) {
    orders.acquire(orders.createAcquire(transactionId).setBranchId(branchId));
    sendVote(branchId, Vote.PREPARED);
  }

  private void sendVote(long branchId, Vote vote) {
    orders.call(
        (batch, id) ->
            batch
                .addVotesBuilder()
                .setRequestId(id)
                .setResourceId(orders.resource.computeId())
                .setTransactionId(transactionId)
                .setBranchId(branchId)
                .setVote(vote));
  }

  private DecideRequest.Builder createDecide() {
    return DecideRequest.newBuilder()
        .setTransactionId(transactionId)
        .addCoveredBranches(orders.resource.computeId())
        .addCoveredBranches(COVERED_ID);
  }

  private Status sendDecide(DecideRequest.Builder request) {
    return cluster
        .connectToHome()
        .call((batch, id) -> batch.addDecides(request.setRequestId(id)))
        .getStatus();
  }
}
