package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rules M1 to M4: members that only the home leader's memory has, and the loss of that leader. */
class UnloggedMemberTest {
  /** An age at which the members of a transaction are logged. */
  static final int LOGGED_AGE_MS = 550;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance wallet = cluster.connectInstance(2);
  private final TestGroup home = cluster.getGroup(0);
  private final long transactionId = cluster.begin();

  @Test
  void grantAndVoteAppendNothingInTheHomeGroup() {
    long appliedIndex = home.getAppliedIndex();

    assertThat(stock.lock(transactionId, 1).getStatus()).isEqualTo(Status.OK);
    stock.vote(transactionId, Vote.PREPARED);

    assertThat(home.getAppliedIndex()).isEqualTo(appliedIndex);
    assertThat(home.coordinator.getInspector().findTransaction(transactionId).branches())
        .extracting(GroupInspector.BranchView::vote)
        .containsExactly(Vote.PREPARED);
  }

  @Test
  void grantDoesNotWaitForALoggedEnlistmentOfTheSameDelivery() {
    long closedId = cluster.begin();
    cluster.rollBack(closedId);
    home.isQuorumLost = true;

    stock.group.isPaused = true;
    Call accepted = stock.lock(transactionId, 1);
    Call refused = stock.lock(closedId, 2);
    stock.group.isPaused = false;
    cluster.runFor(100);
    assertThat(accepted.getStatus()).isEqualTo(Status.OK);
    assertThat(refused.isAnswered()).isFalse();

    restoreQuorum(home);
    assertThat(refused.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
  }

  @Test
  void appendedDecisionEndsAcceptance() {
    home.isQuorumLost = true;
    Call commit = cluster.commit(transactionId);
    Call acquire = stock.lock(transactionId, 1);

    restoreQuorum(home);

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(acquire.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
  }

  @Test
  void failedVoteRollsBackTheUnloggedMembers() {
    wallet.lock(transactionId, 1);
    stock.lock(transactionId, 1);

    wallet.vote(transactionId, Vote.FAILED);

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void inheritedCommitWaitsForTheScanAndTheVotesOfScannedMembers() throws IOException {
    stock.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(1);
    cluster.replaceLeader(0);

    Call commit = cluster.commit(transactionId);
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(200);
    assertThat(commit.isAnswered()).isFalse();

    stock.vote(transactionId, Vote.PREPARED);
    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void reportForAnEarlierTermDoesNotCount() {
    cluster.unreachableGroupIds = Set.of(0);
    home.electLeader();
    cluster.runUntilIdle();
    Runnable sendDuplicateReports = cluster.copyMessages();
    cluster.unreachableGroupIds = Set.of();
    long laterId = cluster.begin();
    stock.lock(laterId, 1);

    home.electLeader();
    sendDuplicateReports.run();

    assertThat(cluster.commit(laterId).isAnswered()).isFalse();
  }

  @Test
  void scanReportsAQueuedBranch() {
    long holderId = stock.prepare(2);
    stock.lock(transactionId, 1);
    stock.vote(transactionId, Vote.PREPARED);
    Call queued = lockInSecondBranch(2);

    home.electLeader();
    cluster.commit(holderId);

    assertThat(queued.getStatus()).isEqualTo(Status.OK);
    assertThat(cluster.commit(transactionId).isAnswered()).isFalse();
  }

  @Test
  void enlistmentBeforeTheScanReportDoesNotDiscardAMember() {
    stock.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(1);
    home.electLeader();
    cluster.rollBack(transactionId);

    // The new resource leader repeats the enlistment before any scan reaches it.
    stock.group.electLeader();
    cluster.runFor(240);
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(200);

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void inheritedRollbackReachesEachGroupAfterItsOwnReport() {
    stock.lock(transactionId, 1);
    wallet.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(2);
    home.electLeader();
    cluster.runUntilIdle();

    cluster.rollBack(transactionId);
    cluster.runFor(1_000);
    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);

    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(200);
    assertThat(wallet.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
    assertThat(home.coordinator.getStatistics().resolvingTransactionCount()).isZero();
  }

  @Test
  void rollbackBeforeTheReportDoesNotWaitForOtherGroups() {
    stock.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(1, 2);
    home.electLeader();
    cluster.rollBack(transactionId);

    cluster.unreachableGroupIds = Set.of(2);
    cluster.runUntilIdle();

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void oldTransactionCommitsAfterAFailoverWithoutAScan() {
    stock.lock(transactionId, 1);
    Call vote = stock.vote(transactionId, Vote.PREPARED);
    cluster.runFor(LOGGED_AGE_MS + 200);
    assertThat(vote.isAnswered()).isTrue();

    cluster.unreachableGroupIds = Set.of(1, 2);
    home.electLeader();

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void acceptanceOfAReplacedLeaderDoesNotCountForANewResourceLeader() throws IOException {
    cluster.replaceLeader(0);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    cluster.replaceLeader(1);

    cluster.setLeader(0, home);

    assertThat(cluster.connectInstance(1).lock(transactionId, 1).isAnswered()).isFalse();
  }

  @Test
  void acceptanceDoesNotCountIfAScanPrecedesTheBranchInTheLog() throws IOException {
    stock.group.isQuorumLost = true;
    cluster.replaceLeader(0);
    TestGroup successor = cluster.getGroup(0);
    Call commit = cluster.commit(transactionId);

    cluster.setLeader(0, home);
    Call acquire = stock.lock(transactionId, 1);
    cluster.setLeader(0, successor);
    restoreQuorum(stock.group);

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(acquire.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void voteIsAnsweredOnlyOnceItIsLogged() {
    stock.lock(transactionId, 1);
    Call vote = stock.vote(transactionId, Vote.PREPARED);
    cluster.runFor(200);
    assertThat(vote.isAnswered()).isFalse();

    cluster.commit(transactionId);
    cluster.runFor(200);
    assertThat(vote.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void unloggedVoteReachesANewHomeLeaderWithoutATimer() {
    stock.lock(transactionId, 1);
    stock.vote(transactionId, Vote.PREPARED);

    home.electLeader();

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  private Call lockInSecondBranch(int row) {
    return stock.acquire(
        stock
            .createAcquire(transactionId)
            .setBranchId(99)
            .addAllWriteKeys(TestInstance.createKeys(row)));
  }

  private void restoreQuorum(TestGroup group) {
    group.isQuorumLost = false;
    cluster.runUntilIdle();
  }
}
