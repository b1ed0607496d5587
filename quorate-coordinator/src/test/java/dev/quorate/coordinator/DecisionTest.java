package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a home group decides, and what it remembers. */
class DecisionTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void commitWaitsForEveryVote() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);

    Call commit = cluster.commit(transactionId);
    assertThat(commit.isAnswered()).isFalse();

    stock.vote(transactionId, Vote.PREPARED);
    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void commitRollsBackWhenAVoteStaysMissing() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);

    Call commit = cluster.commit(transactionId);
    cluster.runFor(3_100);

    assertThat(commit.getStatus()).isEqualTo(Status.ROLLED_BACK);
    assertThat(commit.getReply().getRollbackCause()).isEqualTo(RollbackCause.VOTE_MISSING);
  }

  @Test
  void commitRequestClosesTheTransactionToNewBranches() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    cluster.commit(transactionId);

    TestInstance wallet = cluster.connectInstance(2);
    assertThat(wallet.lock(transactionId, 1).getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(wallet.getStatistics().lockedKeyCount()).isZero();
    assertThat(stock.lock(transactionId, 2).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void failedVoteOfANonMemberRollsBack() {
    long transactionId = stock.prepare(1);

    cluster.connectInstance(2).vote(transactionId, Vote.FAILED);

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void commitStampedAtTheDeadlineRollsBackBeforeAnyTimerRuns() {
    long transactionId = stock.prepare(1);

    cluster.timeMs += TestCluster.TIMEOUT_MS;

    assertThat(cluster.commit(transactionId).getReply().getRollbackCause())
        .isEqualTo(RollbackCause.TIMED_OUT);
  }

  @ParameterizedTest
  @CsvSource({"4999, COMMITTED", "5000, ROLLED_BACK", "7200000, ROLLED_BACK"})
  void commitCountsOnlyIfAMajoritySavesItBeforeTheTimeout(long outageMs, Status expected) {
    long transactionId = stock.prepare(1);
    cluster.getGroup(0).isQuorumLost = true;
    Call commit = cluster.commit(transactionId);

    cluster.timeMs += outageMs;
    cluster.getGroup(0).isQuorumLost = false;
    cluster.runUntilIdle();
    cluster.runFor(12_000);

    assertThat(commit.getStatus()).isEqualTo(expected);
    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus()).isEqualTo(expected);
    assertThat(stock.receiveOrders().getUndosCount())
        .isEqualTo(expected == Status.COMMITTED ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"4999, COMMITTED", "5000, ROLLED_BACK"})
  void successorFinishesASavedCommitOnlyBeforeTheTimeout(long outageMs, Status expected)
      throws IOException {
    long transactionId = stock.prepare(1);
    TestGroup home = cluster.getGroup(0);
    home.isPaused = true;
    Call commit = cluster.commit(transactionId);
    home.isPaused = false;
    home.runTurn();
    home.isQuorumLost = true;
    cluster.runUntilIdle();
    assertThat(commit.isAnswered()).isFalse();
    assertThat(stock.getStatistics().lockedKeyCount()).isEqualTo(1);

    cluster.timeMs += outageMs;
    cluster.replaceLeader(0);

    assertThat(cluster.rollBack(transactionId).getStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageDoesNotCountTowardTheRetention(boolean isLeaderReplaced) {
    TestCluster brief = new TestCluster(new CoordinatorSettings(Duration.ofSeconds(20), 10, 10));
    long transactionId = brief.begin();
    brief.commit(transactionId);
    brief.connectToHome().call((batch, _) -> batch.addAcknowledgedTransactionIds(transactionId));
    brief.runFor(1_000);

    brief.timeMs += 60_000;
    if (isLeaderReplaced) {
      brief.getGroup(0).electLeader();
    }
    brief.runFor(18_000);

    TestClient client = brief.connectToHome();
    assertThat(client.queryOutcome(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    brief.runFor(20_000);
    assertThat(client.queryOutcome(transactionId).getStatus()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void queryThatOvertakesTheExpiryReportsTheRollback() {
    long transactionId = stock.prepare(1);
    TestGroup home = cluster.getGroup(0);
    home.isQuorumLost = true;
    TestClient.Call query = cluster.connectToHome().queryOutcome(transactionId);

    cluster.timeMs += TestCluster.TIMEOUT_MS;
    home.passPendingReads();
    home.isQuorumLost = false;
    cluster.runUntilIdle();

    assertThat(query.getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void firstDecisionIsFinal() {
    long committed = stock.prepare(1);
    long rolledBack = stock.prepare(2);
    cluster.commit(committed);
    cluster.rollBack(rolledBack);

    for (int durationMs : new int[] {0, 10_000}) {
      cluster.runFor(durationMs);
      assertThat(cluster.rollBack(committed).getStatus()).isEqualTo(Status.COMMITTED);
      assertThat(cluster.commit(rolledBack).getStatus()).isEqualTo(Status.ROLLED_BACK);
    }
  }

  @Test
  void outcomeIsNotReportedWithoutAQuorum() {
    long transactionId = stock.prepare(1);
    cluster.getGroup(0).isQuorumLost = true;

    assertThat(cluster.commit(transactionId).isAnswered()).isFalse();
    assertThat(cluster.connectToHome().queryOutcome(transactionId).isAnswered()).isFalse();

    cluster.getGroup(0).electLeader();
    assertThat(cluster.connectToHome().queryOutcome(transactionId).getStatus())
        .isEqualTo(Status.UNDECIDED);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void newLeaderTimesOutInheritedTransactions() {
    stock.prepare(1);
    cluster.getGroup(0).electLeader();

    cluster.runFor(TestCluster.TIMEOUT_MS + 20);

    assertThat(stock.getStatistics().lockHoldingBacklogCount()).isEqualTo(1);
  }

  @Test
  void newLeaderRepeatsAnOutcomeThatWasNotDelivered() {
    long transactionId = stock.prepare(1);
    cluster.unreachableGroupIds = Set.of(1);
    cluster.commit(transactionId);
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();

    cluster.getGroup(0).electLeader();
    cluster.runFor(200);

    assertThat(stock.applyOrders().getVerificationTransactionIdsList())
        .containsExactly(transactionId);
    assertThat(stock.applyOrders().getCleanupTransactionIdsList()).containsExactly(transactionId);
    assertThat(cluster.getGroup(0).coordinator.getStatistics().resolvingTransactionCount())
        .isZero();
  }

  @Test
  void outcomeExpiresAfterItsRetentionAndIsNeverGuessed() {
    TestCluster brief = new TestCluster(new CoordinatorSettings(Duration.ofSeconds(20), 10, 10));
    long transactionId = brief.begin();
    brief.commit(transactionId);
    brief.connectToHome().call((batch, _) -> batch.addAcknowledgedTransactionIds(transactionId));
    TestClient client = brief.connectToHome();

    brief.runFor(19_000);
    assertThat(client.queryOutcome(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(client.queryOutcome(transactionId + 1).getStatus()).isEqualTo(Status.EXPIRED);

    brief.runFor(20_000);
    assertThat(client.queryOutcome(transactionId).getStatus()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void unacknowledgedOutcomesOutlastTheRetentionAndSnapshots() throws IOException {
    TestCluster brief = new TestCluster(new CoordinatorSettings(Duration.ofSeconds(1), 10, 10));
    List<Long> ids = IntStream.range(0, 3).mapToObj(_ -> brief.begin()).toList();
    brief.commit(ids.get(0));
    brief.commit(ids.get(1));
    brief.connectToHome().call((batch, _) -> batch.addAcknowledgedTransactionIds(ids.get(1)));

    for (int count = 0; count < 2; count++) {
      brief.getGroup(0).copyState(brief.getGroup(0));
      brief.getGroup(0).electLeader();
      brief.runFor(20_000);
    }

    assertThat(ids)
        .map(id -> brief.connectToHome().queryOutcome(id).getStatus())
        .containsExactly(Status.COMMITTED, Status.EXPIRED, Status.ROLLED_BACK);
  }

  @Test
  void lossOfGroupTimeRollsBackTheUndecidedAndKeepsOutcomes() {
    long committed = stock.prepare(1);
    long undecided = stock.prepare(2);
    cluster.commit(committed);
    cluster.runFor(200);

    cluster.timeMs += 1L << 32;
    cluster.getGroup(0).electLeader();
    cluster.runFor(200);

    TestClient client = cluster.connectToHome();
    assertThat(client.queryOutcome(committed).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(client.queryOutcome(undecided).getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void beginIsRefusedPastItsLimits() {
    TestClient client =
        new TestCluster(new CoordinatorSettings(Duration.ofHours(1), 10, 1)).connectToHome();

    assertThat(client.begin(Limits.MAX_TIMEOUT_MS + 1).getReply().getDetail())
        .contains("3600001 ms");
    assertThat(client.begin(-1).getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(client.begin(1_000).getStatus()).isEqualTo(Status.OK);
    assertThat(client.begin(1_000).getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(client.begin(1_000).getReply().getDetail()).contains("1 undecided transactions");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void branchPastTheLimitRollsBack(int groupId) {
    long transactionId = cluster.begin();
    for (int branchId = 0; branchId < Limits.MAX_BRANCH_COUNT; branchId++) {
      stock.acquire(stock.createAcquire(transactionId).setBranchId(branchId));
    }

    TestInstance instance = cluster.connectInstance(groupId);
    Call refused = instance.lock(transactionId, 1);

    assertThat(refused.getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(refused.getReply().getDetail()).contains("1000 branches");
    assertThat(instance.getStatistics().openCount()).isZero();
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void refusalNamesTheLimitOnKeys() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, IntStream.range(0, Limits.MAX_KEY_COUNT).toArray());

    assertThat(stock.lock(transactionId, -1).getReply().getDetail()).contains("100000 keys");
  }

  @Test
  void inspectorPagesTransactionsById() {
    List<Long> ids = IntStream.range(0, 5).mapToObj(stock::prepare).toList();

    assertThat(cluster.getGroup(0).coordinator.getInspector().listTransactions(ids.get(1), 2))
        .extracting(GroupInspector.TransactionView::transactionId)
        .containsExactly(ids.get(2), ids.get(3));
  }
}
