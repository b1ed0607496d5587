package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BranchTest extends ClientFixture {
  private final TransactionContext context =
      TransactionContext.forTransaction(TransactionIds.create(1, 1));

  @Test
  void refusedAcquireRollsBackBeforeItFails() {
    cluster.scripts[0].acquireStatus = Status.LOCK_QUEUE_FULL;
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.LOCK_QUEUE_FULL);
    assertRollbackRequested();
  }

  @Test
  void acquireOfAClosedTransactionOpensNoConnectionToItsHomeGroup() {
    cluster.scripts[0].acquireStatus = Status.TRANSACTION_CLOSED;
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.TRANSACTION_CLOSED);
    branch.vote(BranchVote.FAILED);
    cluster.runFor(100);

    assertThat(context.isRollbackOnly()).isTrue();
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).hasSize(1);
    assertThat(cluster.listOpenConnections()).hasSize(1);
  }

  @Test
  void acquireReportsWhyItsResourceWasNotAttached() {
    cluster.scripts[0].attachStatus = Status.LIMIT_EXCEEDED;
    cluster.scripts[0].acquireStatus = Status.PERMISSION_DENIED;
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void refusedAttachIsRepeatedOnTheSameConnection() {
    cluster.scripts[0].attachStatus = Status.LIMIT_EXCEEDED;
    cluster.scripts[0].pollStatus = Status.PERMISSION_DENIED;
    Branch branch = openResource().openBranch(context);
    cluster.runFor(100);

    cluster.scripts[0].attachStatus = Status.OK;
    cluster.scripts[0].pollStatus = null;
    cluster.runFor(1_100);

    assertThat(cluster.runUntilDone(branch.acquireAsync(KEYS, List.of()))).isCompleted();
  }

  @Test
  void branchesRefusedByFullBacklogLeaveTheAdmissionWindow() {
    cluster.scripts[0].acquireStatus = Status.BACKLOG_FULL;
    var resource = openResource();
    for (int count = 0; count < AdmissionWindow.IDLE_LIMIT; count++) {
      var unused = resource.openBranch(context).acquireAsync(KEYS, List.of());
    }
    cluster.runFor(10);

    cluster.scripts[0].acquireStatus = Status.OK;

    assertThat(cluster.measureMs(() -> resource.openBranch(context).acquireAsync(KEYS, List.of())))
        .isLessThan(10);
  }

  @Test
  void repeatedAcquireNamesItsFirstArrival() {
    cluster.scripts[0].acquireStatus = null;
    cluster.scripts[0].arrivalIndex = 5;
    var unused = openResource().openBranch(context).acquireAsync(KEYS, List.of());
    cluster.runFor(10);

    cluster.reset(cluster.listOpenConnections().get(0));
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getAcquiresList))
        .map(AcquireRequest::getFirstArrivalIndex)
        .containsExactly(0L, 5L);
  }

  @Test
  void refusedAcquireFailsWhileHomeGroupIsUnreachable() {
    cluster.scripts[0].acquireStatus = Status.BACKLOG_FULL;
    cluster.pauseNode(2);
    Branch branch = openResource().openBranch(context);

    assertThat(cluster.measureMs(() -> branch.acquireAsync(KEYS, List.of()))).isLessThan(300);
    cluster.runFor(10_000);
    cluster.resumeNodes();
    cluster.runFor(1_000);
    assertRollbackRequested();
  }

  @Test
  void branchRefusedByFullBacklogSendsNoVote() {
    cluster.scripts[0].acquireStatus = Status.BACKLOG_FULL;
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.BACKLOG_FULL);
    branch.vote(BranchVote.FAILED);
    cluster.runFor(2_000);

    assertRollbackRequested();
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
  }

  @Test
  void unreachableResourceGroupRollsBackAndNeedsNoVote() {
    cluster.setLeader(0, 0);
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    branch.vote(BranchVote.FAILED);
    cluster.setLeader(0, 1);
    cluster.runFor(2_000);

    assertRollbackRequested();
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
  }

  @Test
  void failureBeforeFirstAcquireRollsBack() {
    openResource().openBranch(context).vote(BranchVote.FAILED);
    cluster.runFor(10);
    assertRollbackRequested();
  }

  @Test
  void unknownLocalCommitRollsBackWithoutVote() {
    openGrantedBranch(context).reportUnknownCommit();
    cluster.runFor(10);

    assertRollbackRequested();
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
  }

  @Test
  void abortWithoutBranchRollsBack() {
    getResult(client.abortTransactionAsync(context));
    assertRollbackRequested();
  }

  @Test
  void conflictWithoutWaitIsNoFailure() {
    cluster.scripts[0].acquireStatus = Status.LOCK_CONFLICT;
    Branch branch = openResource().openBranch(context);

    assertThat(getResult(branch.tryAcquireAsync(KEYS, List.of()))).isFalse();
    assertThat(context.isRollbackOnly()).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> branch.vote(BranchVote.PREPARED));
  }

  @Test
  void voteIsRepeatedUntilAnswered() {
    Branch branch = openGrantedBranch(context);
    cluster.scripts[0].voteStatus = null;
    branch.vote(BranchVote.PREPARED);
    cluster.runFor(600_000);
    cluster.scripts[0].voteStatus = Status.OK;
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.setLeader(0, nodeId + 1);
      cluster.crashNode(nodeId);
      cluster.runFor(1_000);
    }

    assertThat(cluster.listRequests(RequestBatch::getVotesList)).hasSize(2);
    assertThat(cluster.listRequests(RequestBatch::getAttachesList)).hasSize(3);
  }

  @Test
  void endedBranchRefusesFurtherCalls() {
    Branch branch = openGrantedBranch(context);
    branch.vote(BranchVote.PREPARED);

    assertThatIllegalStateException().isThrownBy(() -> branch.vote(BranchVote.FAILED));
    assertThatIllegalStateException().isThrownBy(() -> branch.acquireAsync(KEYS, KEYS).join());
  }

  @Test
  void tooManyKeysAreRefusedLocally() {
    Branch branch = openResource().openBranch(context);
    var keys = Collections.nCopies(Limits.MAX_KEY_COUNT, KEYS.get(0));

    assertThat(getFailure(branch.acquireAsync(keys, KEYS)).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(cluster.listRequests(RequestBatch::getAcquiresList)).isEmpty();
  }

  @Test
  void foreignTransactionIdIsRefusedLocally() {
    Branch branch =
        openResource().openBranch(TransactionContext.forTransaction(TransactionIds.create(99, 1)));
    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void closeDeliversPendingVote() {
    openGrantedBranch(context).vote(BranchVote.PREPARED);
    client.close();
    getResult(client.getTermination());

    assertThat(cluster.listRequests(RequestBatch::getVotesList)).hasSize(1);
    assertThat(cluster.listOpenConnections()).isEmpty();
    assertThat(getFailure(client.beginAsync(TIMEOUT)).getCode()).isEqualTo(ErrorCode.CLOSED);
  }

  @Test
  void abortSendsNothingMore() {
    openGrantedBranch(context).vote(BranchVote.PREPARED);
    client.abort();
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
    assertThat(cluster.listOpenConnections()).isEmpty();
  }

  private void assertRollbackRequested() {
    assertThat(context.isRollbackOnly()).isTrue();
    assertThat(cluster.listRequests(RequestBatch::getDecidesList))
        .extracting(DecideRequest::getRollbackCause)
        .containsExactly(RollbackCause.BRANCH_FAILED);
  }

  @Test
  void branchRefusedForItsDatabaseSendsNoVote() {
    cluster.scripts[0].acquireStatus = Status.WRONG_DATABASE;
    Branch branch = openResource().openBranch(context);

    assertThat(getFailure(branch.acquireAsync(KEYS, List.of())).getCode())
        .isEqualTo(ErrorCode.WRONG_DATABASE);
    branch.vote(BranchVote.FAILED);
    cluster.runFor(2_000);

    assertRollbackRequested();
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
  }

  @Test
  void branchWhoseEarlierAcquireMayBeLoggedVotesAfterARefusalOfItsDatabase() {
    Branch branch = openGrantedBranch(context);
    cluster.scripts[0].acquireStatus = Status.WRONG_DATABASE;

    getFailure(branch.acquireAsync(KEYS, List.of()));
    branch.vote(BranchVote.FAILED);
    cluster.runFor(2_000);

    assertThat(cluster.listRequests(RequestBatch::getVotesList)).hasSize(1);
  }
}
