package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rule M3: the home group exchanges no message with itself for an acquire or a commit. */
class HomeResourceTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance orders = cluster.connectInstance(0);

  @Test
  void oneEntryEnlistsAndGrants() {
    long transactionId = cluster.begin();
    long appliedIndex = orders.group.getAppliedIndex();
    cluster.unreachableGroupIds = Set.of(0);

    assertThat(orders.lock(transactionId, 1).getStatus()).isEqualTo(Status.OK);

    assertThat(orders.group.getAppliedIndex()).isEqualTo(appliedIndex + 1);
    assertThat(cluster.commit(transactionId).isAnswered()).as("the vote is missing").isFalse();
  }

  @Test
  void entryThatCommitsGrantsTheNextWaiter() {
    long holderId = orders.prepare(1);
    Call waiter = orders.lock(cluster.begin(), 1);
    cluster.unreachableGroupIds = Set.of(0);
    long appliedIndex = orders.group.getAppliedIndex();

    assertThat(cluster.commit(holderId).getStatus()).isEqualTo(Status.COMMITTED);

    assertThat(waiter.getStatus()).isEqualTo(Status.OK);
    assertThat(orders.group.getAppliedIndex()).isEqualTo(appliedIndex + 2);
    assertThat(orders.applyOrders().getVerificationTransactionIdsList()).containsExactly(holderId);
  }

  @Test
  void newLeaderRepeatsTheCommitWithoutAnEffect() throws IOException {
    long transactionId = orders.prepare(1);
    cluster.commit(transactionId);

    cluster.replaceLeader(0);
    cluster.runFor(200);

    assertThat(cluster.connectInstance(0).getStatistics().backlogCount()).isEqualTo(1);
  }

  @Test
  void refusedBranchLocksNothing() {
    long transactionId = cluster.begin();
    cluster.rollBack(transactionId);
    cluster.unreachableGroupIds = Set.of(0);

    assertThat(orders.lock(transactionId, 1).getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(orders.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void branchBeyondTheLimitRollsBack() {
    long transactionId = cluster.begin();
    for (long branchId = 0; branchId < Limits.MAX_BRANCH_COUNT; branchId++) {
      orders.acquire(orders.createAcquire(transactionId).setBranchId(branchId));
    }

    assertThat(orders.lock(transactionId, 1).getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.ROLLED_BACK);
  }

  @Test
  void transactionSpansTheSwitch() {
    TestCluster upgraded = TestCluster.startAtFormatVersion(FormatVersions.V3);
    TestInstance instance = upgraded.connectInstance(0);
    long transactionId = upgraded.begin();
    upgraded.unreachableGroupIds = Set.of(0);
    Call acquire = instance.lock(transactionId, 1);
    assertThat(acquire.isAnswered()).as("version 3 logs an enlistment").isFalse();

    upgraded.enableFormatVersion(FormatVersions.V4);
    upgraded.unreachableGroupIds = Set.of();
    upgraded.runUntilIdle();
    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    instance.vote(transactionId, Vote.PREPARED);

    assertThat(upgraded.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(instance.getStatistics().lockedKeyCount()).isZero();
  }
}
