package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.leader.channel.GroupChannels;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a branch joins its transaction across two groups, and what happens if it cannot. */
class MembershipTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void grantNeedsBothLogs() {
    long first = cluster.begin();
    long second = cluster.begin();

    for (int groupId : new int[] {0, 1}) {
      cluster.getGroup(groupId).isQuorumLost = true;
      Call acquire = stock.lock(groupId == 0 ? first : second, groupId);
      assertThat(acquire.isAnswered()).isFalse();

      cluster.getGroup(groupId).isQuorumLost = false;
      cluster.runUntilIdle();
      assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    }
  }

  @Test
  void acceptanceThatWasSentToAnEarlierLeaderDoesNotCount() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(1);
    stock.group.isQuorumLost = true;
    stock.lock(transactionId, 1);

    stock.group.electLeader();
    cluster.unreachableGroupIds = Set.of(0, 1);
    Call repeated = cluster.connectInstance(1).lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(0);
    cluster.runUntilIdle();

    assertThat(repeated.isAnswered()).isFalse();
  }

  @Test
  void lostEnlistmentIsRepeated() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    Call acquire = stock.lock(transactionId, 1);
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();

    cluster.runFor(300);

    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void repeatedEnlistmentIsLoggedOnceAndAnsweredAgain() {
    long transactionId = cluster.begin();
    TestGroup home = cluster.getGroup(0);
    long appliedIndex = home.getAppliedIndex();
    home.isQuorumLost = true;
    Call acquire = stock.lock(transactionId, 1);
    cluster.runFor(600);
    assertThat(acquire.isAnswered()).isFalse();

    home.isQuorumLost = false;
    cluster.unreachableGroupIds = Set.of(1);
    cluster.runUntilIdle();
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(300);

    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    assertThat(home.getAppliedIndex()).isEqualTo(appliedIndex + 1);
  }

  @Test
  void newLeaderFreesALockWhoseEnlistmentWasLost() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    stock.lock(transactionId, 1);
    cluster.dropMessages();
    stock.group.electLeader();
    cluster.rollBack(transactionId);
    assertThat(stock.getStatistics().lockedKeyCount()).isEqualTo(1);

    cluster.unreachableGroupIds = Set.of();
    cluster.runUntilIdle();

    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void duplicateOfACommittedBranchIsDiscardedWithoutAnUndo() {
    long transactionId = stock.prepare(1);
    cluster.commit(transactionId);
    cluster.runFor(200);

    assertThat(stock.lock(transactionId, 1).getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);

    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
    OrderBatch orders = stock.applyOrders();
    assertThat(orders.getUndosList()).isEmpty();
    assertThat(orders.getVerificationTransactionIdsList()).containsExactly(transactionId);
    assertThat(stock.applyOrders().getCleanupTransactionIdsList()).containsExactly(transactionId);
  }

  @Test
  void lateBranchIsFreedWhileAnotherGroupDelaysTheOutcome() {
    long transactionId = stock.prepare(1);
    TestInstance wallet = cluster.connectInstance(2);
    wallet.lock(transactionId, 1);
    wallet.vote(transactionId, Vote.PREPARED);
    cluster.unreachableGroupIds = Set.of(2);
    cluster.commit(transactionId);

    Call late =
        stock.acquire(
            stock
                .createAcquire(transactionId)
                .setBranchId(99)
                .addAllWriteKeys(TestInstance.createKeys(2)));

    assertThat(late.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
    assertThat(stock.getStatistics().backlogCount()).isEqualTo(1);
  }

  @Test
  void acceptedBranchAcquiresWithoutItsHomeGroup() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(0);

    assertThat(stock.lock(transactionId, 2).getStatus()).isEqualTo(Status.OK);
    assertThat(stock.acquire(stock.createAcquire(transactionId).setBranchId(99)).isAnswered())
        .isFalse();
  }

  @Test
  void undoCoversAGrantThatPrecedesTheRollbackInOneTurn() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    stock.group.isPaused = true;
    Call second = stock.lock(transactionId, 2);
    cluster.rollBack(transactionId);

    stock.group.isPaused = false;
    cluster.runUntilIdle();

    assertThat(second.getStatus()).isEqualTo(Status.OK);
    assertThat(stock.getStatistics().lockedKeyCount()).isEqualTo(2);
    assertThat(stock.applyOrders().getUndosCount()).isEqualTo(1);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void waiterThatPrecedesTheRollbackInOneTurnIsNeverGranted() {
    long holderId = stock.prepare(1);
    long transactionId = cluster.begin();
    stock.acquire(
        stock
            .createAcquire(transactionId)
            .addAllWriteKeys(TestInstance.createKeys(1))
            .setWaitMs(0));
    stock.group.isPaused = true;
    Call waiting = stock.reserve(transactionId, 1);
    cluster.rollBack(transactionId);

    stock.group.isPaused = false;
    cluster.runUntilIdle();
    cluster.commit(holderId);
    cluster.runFor(10);

    assertThat(waiting.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void acceptanceThatTheOutcomeHasOvertakenIsNotReused() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(1);
    stock.lock(transactionId, 1);
    Runnable sendAcceptance = cluster.copyMessages();
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.rollBack(transactionId);
    sendAcceptance.run();
    cluster.runUntilIdle();
    stock.applyOrders();

    assertThat(stock.lock(transactionId, 2).getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberGetsNoGrantBehindTheOutcome(boolean isOutcomeApplied) {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    stock.vote(transactionId, Vote.READ_ONLY);
    cluster.runFor(10);
    stock.group.isQuorumLost = !isOutcomeApplied;
    cluster.rollBack(transactionId);

    Call late = stock.lock(transactionId, 2);
    stock.group.isQuorumLost = false;
    cluster.runUntilIdle();

    assertThat(late.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
  }

  @Test
  void badRequestsAreRefusedWithoutALogEntry() {
    long transactionId = cluster.begin();
    long appliedIndex = stock.group.getAppliedIndex();
    ByteString longKey = ByteString.copyFrom(new byte[Limits.MAX_KEY_BYTES + 1]);

    assertThat(stock.attach("no spaces").getStatus()).isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.attach(TestInstance.findName("stock", 2).value()).getStatus())
        .isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.attach(TestInstance.findName("forbidden", 1).value()).getStatus())
        .isEqualTo(Status.PERMISSION_DENIED);
    assertThat(stock.acquire(stock.createAcquire(transactionId).setResourceId(1)).getStatus())
        .isEqualTo(Status.PERMISSION_DENIED);
    assertThat(stock.acquire(stock.createAcquire(transactionId).addWriteKeys(longKey)).getStatus())
        .isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(stock.lock(TransactionIds.create(TestCluster.GROUP_COUNT, 1), 1).getStatus())
        .isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.lock(0, 1).getStatus()).isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.vote(transactionId, Vote.VOTE_UNSPECIFIED).getStatus())
        .isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.decide(transactionId, null).getStatus()).isEqualTo(Status.INVALID_REQUEST);
    assertThat(stock.group.getAppliedIndex()).isEqualTo(appliedIndex);
  }

  @Test
  void unreachableGroupDoesNotPreventACommitAfterAFailover() {
    long transactionId = stock.prepare(1);
    cluster.unreachableGroupIds = Set.of(1, 2);

    cluster.getGroup(0).electLeader();

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void retransmittedOutcomesFitInAFrame() {
    GroupChannels channels = new GroupChannels(0, TestCluster.GROUP_COUNT, 1, cluster.getGroup(0));
    Resolve outcome =
        new Resolve(1, 1, false, false, new long[Limits.MAX_BRANCH_COUNT], new long[0]);
    for (int count = 0; count < 5_000; count++) {
      channels.get(1).sendResolve(outcome, () -> {});
    }

    channels.flush(cluster.timeMs, 1);
    channels.flush(cluster.timeMs + 1_000, 1);

    assertThat(cluster.maxMessageBytes).isBetween(1 << 20, 8 << 20);
  }
}
