package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rules M1 and M2: the loss of a home leader, also with members that release 0.2 did not log. */
class UnloggedMemberTest {

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance wallet = cluster.connectInstance(2);
  private final TestGroup home = cluster.getGroup(0);
  private long transactionId = cluster.begin();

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
  void failedVoteRollsBackTheOtherMembers() {
    wallet.lock(transactionId, 1);
    stock.lock(transactionId, 1);

    wallet.vote(transactionId, Vote.FAILED);

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void inheritedCommitWaitsForTheScanAndTheVotesOfScannedMembers() throws IOException {
    beginInPreviousRelease(stock);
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
    cluster.runUntilIdle();
    long laterId = home.beginWithUnloggedMembers();
    stock.lock(laterId, 1);
    acceptWithoutLog();

    home.electLeader();
    sendDuplicateReports.run();

    assertThat(cluster.commit(laterId).isAnswered()).isFalse();
  }

  @Test
  void scanReportsAQueuedBranch() {
    long holderId = stock.prepare(2);
    beginInPreviousRelease(stock);
    Call queued = lockInSecondBranch(2);

    cluster.runFor(Timeouts.FAILOVER_MS); // The query for its priority times out.
    acceptWithoutLog();
    home.electLeader();
    stock.vote(transactionId, Vote.PREPARED);
    cluster.commit(holderId);

    assertThat(queued.getStatus()).isEqualTo(Status.OK);
    assertThat(cluster.commit(transactionId).isAnswered()).isFalse();
  }

  @Test
  void enlistmentBeforeTheScanReportDoesNotDiscardAMember() {
    beginInPreviousRelease(stock);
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
    beginInPreviousRelease(stock, wallet);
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
    beginInPreviousRelease(stock);
    cluster.unreachableGroupIds = Set.of(1, 2);
    home.electLeader();
    cluster.rollBack(transactionId);

    cluster.unreachableGroupIds = Set.of(2);
    cluster.runUntilIdle();

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void acceptanceOfAReplacedLeaderDoesNotCountForANewResourceLeader() throws IOException {
    cluster.replaceLeader(0);
    home.isQuorumLost = true;
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    cluster.replaceLeader(1);

    cluster.setLeader(0, home);

    assertThat(cluster.connectInstance(1).lock(transactionId, 1).isAnswered()).isFalse();
  }

  @Test
  void successorAnswersAnEnlistmentThatReachedAReplacedLeader() throws IOException {
    stock.group.isQuorumLost = true;
    cluster.replaceLeader(0);
    home.isQuorumLost = true;
    TestGroup successor = cluster.getGroup(0);
    Call commit = cluster.commit(transactionId);

    cluster.setLeader(0, home);
    Call acquire = stock.lock(transactionId, 1);
    cluster.setLeader(0, successor);
    restoreQuorum(stock.group);
    cluster.runFor(300);

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(acquire.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void voteIsAnsweredOnlyOnceItIsLogged() {
    stock.lock(transactionId, 1);
    home.isQuorumLost = true;
    Call vote = stock.vote(transactionId, Vote.PREPARED);
    cluster.runFor(200);
    assertThat(vote.isAnswered()).isFalse();

    restoreQuorum(home);
    assertThat(vote.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void voteReachesANewHomeLeaderWithoutATimer() {
    stock.lock(transactionId, 1);
    home.isQuorumLost = true; // The election discards the vote's entry.
    stock.vote(transactionId, Vote.PREPARED);

    home.electLeader();

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  /** Replaces the transaction by one whose branches in {@code instances} are unlogged members. */
  private void beginInPreviousRelease(TestInstance... instances) {
    transactionId = home.beginWithUnloggedMembers();
    for (TestInstance instance : instances) {
      Call acquire = instance.lock(transactionId, 1);
      acceptWithoutLog();
      assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    }
  }

  private void acceptWithoutLog() {
    GroupMessage.Builder message = GroupMessage.newBuilder().setSourceTerm(1);
    for (int sequence = 0; sequence < 10; sequence++) {
      message.addAcknowledgementsBuilder().setDeliveryTerm(1).setDeliverySequence(sequence);
    }
    cluster.send(1, message.build().toByteArray());
    cluster.send(2, message.build().toByteArray());
    cluster.runUntilIdle();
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
