package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queues, reservations, early refusal and deadlocks, as clients see them. */
class LockWaitTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void commitHandsTheLockToTheFirstWaiter() {
    long holder = stock.prepare(1);
    Call first = stock.lock(cluster.begin(), 1);
    Call second = stock.lock(cluster.begin(), 1);
    assertThat(first.isAnswered()).isFalse();

    cluster.commit(holder);

    assertThat(first.getStatus()).isEqualTo(Status.OK);
    assertThat(second.isAnswered()).isFalse();
  }

  @Test
  void waiterWithEarlierBranchPassesThoseWithout() {
    long holder = stock.prepare(1);
    Call withoutBranch = stock.lock(cluster.begin(), 1);
    Call withBranch = stock.lock(cluster.connectInstance(2).prepare(1), 1);

    cluster.commit(holder);

    assertThat(withBranch.getStatus()).isEqualTo(Status.OK);
    assertThat(withoutBranch.isAnswered()).isFalse();
  }

  @Test
  void waitersOfEqualPriorityKeepTheirOrder() {
    TestInstance orders = cluster.connectInstance(2);
    long holder = stock.prepare(1);
    Call first = stock.lock(orders.prepare(1), 1);
    Call second = stock.lock(orders.prepare(2), 1);

    cluster.commit(holder);

    assertThat(first.getStatus()).isEqualTo(Status.OK);
    assertThat(second.isAnswered()).isFalse();
  }

  @Test
  void waiterThatBlocksAnotherHolderPassesAnEarlierOne() {
    TestInstance orders = cluster.connectInstance(2);
    long holder = stock.prepare(1);
    Call earlier = stock.lock(orders.prepare(1), 1);
    Call blocking = stock.lock(orders.prepare(2), 1);
    orders.lock(stock.prepare(2), 2);

    cluster.commit(holder);

    assertThat(blocking.getStatus()).isEqualTo(Status.OK);
    assertThat(earlier.isAnswered()).isFalse();
  }

  @Test
  void requestThatNamesItsBranchCountQueuesWithoutAQuery() {
    stock.prepare(1);
    long waiter = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);

    stock.acquire(
        stock
            .createAcquire(waiter)
            .addAllWriteKeys(TestInstance.createKeys(1))
            .setPreparedBranchCount(1));

    assertThat(stock.getStatistics().waiterCount()).isOne();
  }

  @Test
  void priorityOfUnreachableHomeGroupIsNotAwaited() {
    stock.prepare(1);
    long waiter = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    stock.lock(waiter, 1);
    cluster.runFor(250);

    assertThat(stock.getStatistics().waiterCount()).isOne();
  }

  @Test
  void rollbackKeepsTheLockUntilTheUndoIsDone() {
    long holder = stock.prepare(1);
    Call waiter = stock.lock(cluster.begin(), 1);

    cluster.rollBack(holder);
    OrderBatch orders = stock.receiveOrders();
    assertThat(waiter.isAnswered()).isFalse();
    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.LOCK_CONFLICT);

    stock.report(orders, OrderReport.newBuilder());
    assertThat(waiter.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void creditKeepsItsReservationUntilItIsApplied() {
    long transactionId = cluster.begin();
    stock.reserve(transactionId, 1);
    stock.vote(transactionId, Vote.PREPARED_DEFERRED);

    cluster.commit(transactionId);
    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.LOCK_CONFLICT);

    assertThat(stock.applyOrders().getConfirmTransactionIdsList()).containsExactly(transactionId);
    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void writerIsNotStarvedByReservations() {
    List<Long> reservers = List.of(cluster.begin(), cluster.begin());
    reservers.forEach(id -> assertThat(stock.reserve(id, 1).getStatus()).isEqualTo(Status.OK));
    Call writer = stock.lock(cluster.begin(), 1);
    Call laterReserver = stock.reserve(cluster.begin(), 1);

    for (long reserver : reservers) {
      assertThat(writer.isAnswered()).isFalse();
      stock.vote(reserver, Vote.PREPARED);
      cluster.commit(reserver);
    }

    assertThat(writer.getStatus()).isEqualTo(Status.OK);
    assertThat(laterReserver.isAnswered()).isFalse();
  }

  @Test
  void requestWithoutWaitTimeNeverQueues() {
    stock.prepare(2);

    Call acquire =
        stock.acquire(
            stock
                .createAcquire(cluster.begin())
                .setWaitMs(0)
                .addAllWriteKeys(TestInstance.createKeys(1, 2)));

    assertThat(acquire.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void waitEndsAtItsTimeoutOrWithItsTransaction() {
    stock.prepare(1);
    long cancelledId = cluster.begin();
    Call cancelled = stock.lock(cancelledId, 1);
    Call timedOut = stock.lock(cluster.begin(), 1);
    assertThat(stock.group.coordinator.getInspector().listLockWaits(10))
        .extracting(GroupInspector.LockWaitView::key)
        .containsExactly("stock/1", "stock/1");

    cluster.rollBack(cancelledId);
    cluster.runFor(TestInstance.WAIT_MS);

    assertThat(cancelled.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    assertThat(timedOut.getStatus()).isEqualTo(Status.LOCK_WAIT_TIMEOUT);
    assertThat(stock.getStatistics().waiterCount()).isZero();
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void hotRowRefusesEarlyAndLeavesOtherRowsAlone() {
    long holder = stock.prepare(1);
    List<Call> calls =
        IntStream.range(0, 300).mapToObj(_ -> stock.lock(cluster.begin(), 1)).toList();
    assertThat(calls.get(50).isAnswered()).isFalse();
    assertThat(calls.getLast().getStatus()).isEqualTo(Status.LOCK_QUEUE_FULL);

    long refusedId = cluster.begin();
    long appliedIndex = stock.group.getAppliedIndex();
    assertThat(stock.lock(refusedId, 1).getStatus()).isEqualTo(Status.LOCK_QUEUE_FULL);
    assertThat(stock.group.getAppliedIndex()).isEqualTo(appliedIndex);

    assertThat(stock.lock(holder, 1).getStatus()).isEqualTo(Status.OK);
    assertThat(stock.lock(cluster.begin(), 2).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void standingQueueOfOneRowCausesNoRefusalOnAnother() {
    stock.prepare(1);
    IntStream.range(0, 50).forEach(_ -> stock.lock(cluster.begin(), 1));
    cluster.runFor(1_100);
    assertThat(stock.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.LOCK_QUEUE_FULL);

    stock.prepare(2);

    assertThat(IntStream.range(0, 50).mapToObj(_ -> stock.lock(cluster.begin(), 2)))
        .noneMatch(Call::isAnswered);
  }

  @Test
  void standingQueueIsShortEvenForALongLockWait() {
    stock.prepare(1);
    Supplier<Call> lock =
        () ->
            stock.acquire(
                stock
                    .createAcquire(cluster.begin())
                    .addAllWriteKeys(TestInstance.createKeys(1))
                    .setWaitMs(4_000));
    assertThat(IntStream.range(0, 20).mapToObj(_ -> lock.get())).noneMatch(Call::isAnswered);
    cluster.runFor(2_100);

    Call refused = lock.get();
    assertThat(refused.getStatus()).isEqualTo(Status.LOCK_QUEUE_FULL);
    assertThat(refused.getReply().getDetail())
        .isEqualTo(
            "row "
                + new LockKey(TestInstance.createKeys(1).getFirst())
                + " has 20 waiters and is held for 8 ms on average, so the wait would exceed 100 ms, which is the limit of a queue that has not emptied for half of the lock wait timeout");
  }

  /** The lock wait alone would admit 625 waiters, of which most time out before their turn. */
  @Test
  void burstIsLimitedByTheTimeoutOfItsTransactions() {
    stock.prepare(1);
    List<Call> calls =
        IntStream.range(0, 100)
            .mapToObj(_ -> cluster.connectToHome().begin(1_000).getReply().getTransactionId())
            .map(
                id ->
                    stock.acquire(
                        stock
                            .createAcquire(id)
                            .addAllWriteKeys(TestInstance.createKeys(1))
                            .setWaitMs(10_000)))
            .toList();

    assertThat(calls.subList(0, 50)).noneMatch(Call::isAnswered);
    assertThat(calls.subList(64, 100)).allMatch(Call::isAnswered);
    assertThat(calls.getLast().getReply().getDetail())
        .endsWith("which is half of the transaction's remaining time");
  }

  @Test
  void waitAndRefusalOfAnAdditionNameItsColumn() {
    stock.prepare(1);
    List<Call> calls =
        IntStream.range(0, 300)
            .mapToObj(
                _ ->
                    stock.acquire(
                        stock
                            .createAcquire(cluster.begin())
                            .addAllWriteKeys(TestInstance.createKeys(1))
                            .setAdditionColumn("stock.quantity")))
            .toList();

    assertThat(stock.group.coordinator.getInspector().listLockWaits(1))
        .extracting(GroupInspector.LockWaitView::reservableColumn)
        .containsExactly("stock.quantity");
    assertThat(calls.getLast().getReply().getDetail())
        .endsWith(
            "which is half of the lock wait timeout; the statement only adds to stock.quantity, so declare that column reservable");
  }

  @Test
  void hotRowShowsItsHolderAndHoldTime() {
    long holder = stock.prepare(1);
    cluster.runFor(3_000);
    long successor = stock.prepare(2);
    stock.lock(successor, 1);
    stock.lock(cluster.begin(), 1);
    cluster.runFor(500);
    assertHotRowIsHeld(holder, 3_500);

    cluster.commit(holder);
    cluster.runFor(200);

    assertHotRowIsHeld(successor, 200);
  }

  @Test
  void deadlockAcrossGroupsHasOneVictimWithoutAnyTimer() {
    List<TestInstance> instances =
        List.of(cluster.connectInstance(0), stock, cluster.connectInstance(2));
    List<Long> ids = List.of(cluster.begin(), cluster.begin(), cluster.begin());
    IntStream.range(0, 3).forEach(index -> instances.get(index).lock(ids.get(index), 1));

    List<Call> waits =
        IntStream.range(0, 3)
            .mapToObj(index -> instances.get((index + 1) % 3).lock(ids.get(index), 1))
            .toList();

    for (int durationMs : new int[] {0, 500}) {
      cluster.runFor(durationMs);
      assertThat(waits.stream().filter(Call::isAnswered).map(Call::getStatus))
          .containsExactly(Status.DEADLOCK_VICTIM);
    }
  }

  @Test
  void holderPassesTheRequestOfSeveralRowsThatWaitsForIt() {
    long first = cluster.begin();
    long second = cluster.begin();
    stock.lock(first, 1);
    stock.lock(second, 2);
    Call range = stock.lock(first, 2, 3);

    Call last = stock.lock(second, 3);

    cluster.runFor(500);
    assertThat(last.getStatus()).isEqualTo(Status.OK);
    assertThat(range.isAnswered()).isFalse();
  }

  @Test
  void ascendingLocksHaveNoVictimIfARequestAwaitsItsPasserIndirectly() {
    long first = cluster.begin();
    long second = cluster.begin();
    long third = cluster.begin();
    stock.lock(first, 1);
    stock.lock(second, 2);
    stock.lock(third, 3);
    Call range = stock.lock(first, 2, 4);
    Call last = stock.lock(third, 4);

    Call middle = stock.lock(second, 3);

    cluster.runFor(500);
    assertThat(last.getStatus()).isEqualTo(Status.OK);
    assertThat(List.of(range, middle)).noneMatch(Call::isAnswered);
  }

  @Test
  void deadlockWhoseRequestsShareAFreeRowHasAVictimWithoutAnyTimer() {
    long first = cluster.begin();
    long second = cluster.begin();
    stock.lock(first, 1);
    stock.lock(second, 2);

    List<Call> waits = List.of(stock.lock(first, 2, 3), stock.lock(second, 1, 3));

    assertThat(waits.stream().filter(Call::isAnswered).map(Call::getStatus))
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void requestThatBlocksNoHolderStaysBehindOneOfSeveralRows() {
    stock.lock(cluster.begin(), 1);
    Call range = stock.lock(cluster.connectInstance(2).prepare(1), 1, 2);
    Call holder = stock.lock(stock.prepare(3), 2);
    Call newcomer = stock.lock(cluster.begin(), 2);

    cluster.runFor(500);

    assertThat(List.of(range, holder, newcomer)).noneMatch(Call::isAnswered);
  }

  @Test
  void preferredVictimFailsEvenIfItIsOlder() {
    long older = cluster.begin();
    cluster.runFor(2_000);
    long younger = cluster.begin();
    stock.reserve(younger, 1);

    Call pause =
        stock.acquire(
            stock
                .createAcquire(older)
                .addAllWriteKeys(TestInstance.createKeys(1, 2))
                .setIsPreferredVictim(true));
    Call reservation = stock.reserve(younger, 2);
    assertThat(pause.getStatus()).isEqualTo(Status.DEADLOCK_VICTIM);

    stock.vote(older, Vote.FAILED);
    assertThat(reservation.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void youngerUpgraderIsTheVictim() {
    long older = cluster.begin();
    stock.reserve(older, 1);
    cluster.runFor(2_000);
    long younger = cluster.begin();
    stock.reserve(younger, 1);

    Call youngerUpgrade = stock.lock(younger, 1);
    Call olderUpgrade = stock.lock(older, 1);
    assertThat(youngerUpgrade.getStatus()).isEqualTo(Status.DEADLOCK_VICTIM);

    stock.vote(younger, Vote.FAILED);
    assertThat(olderUpgrade.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void repeatedRequestKeepsItsPositionAcrossAFailover() {
    long holder = stock.prepare(1);
    long first = cluster.begin();
    stock.lock(first, 1);
    stock.group.electLeader();
    TestInstance reconnected = cluster.connectInstance(1);
    Call second = reconnected.lock(cluster.begin(), 1);
    Call repeated = reconnected.lock(first, 1);

    cluster.commit(holder);

    assertThat(repeated.getStatus()).isEqualTo(Status.OK);
    assertThat(second.isAnswered()).isFalse();
  }

  private void assertHotRowIsHeld(long holder, long expectedMs) {
    assertThat(stock.group.coordinator.getInspector().listHotKeys(10))
        .singleElement()
        .returns(List.of(holder), GroupInspector.HotKeyView::holderTransactionIds)
        .returns(expectedMs, GroupInspector.HotKeyView::heldMs);
  }
}
