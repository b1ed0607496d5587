package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The shares of new branches, undos, deletions and failing orders in a backlog of phase two. */
class BacklogAdmissionTest {
  private static final int STEP_MS = 10;

  /** The simulated database applies 500 undos per second. */
  private static final int UNDO_TIME_MS = 2;

  private static final int ARRIVALS_PER_STEP = 10;

  private record Arrival(long transactionId, Call acquire) {}

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final List<Arrival> arrivals = new ArrayList<>();
  private @Nullable Call poll;
  private IntUnaryOperator applyTimeMsByUndoCount = count -> UNDO_TIME_MS * count;
  private long reportTimeMs = -1;
  private int nextRow;
  private int grantCount;
  private int refusalCount;

  @Test
  void backlogShrinksUnderTwiceTheLoadThatPhaseTwoCanApply() {
    createBacklog();
    runLoad(7_000, ARRIVALS_PER_STEP, Integer.MAX_VALUE);
    long peakBacklogCount = stock.getStatistics().backlogCount();
    grantCount = 0;
    runLoad(5_000, ARRIVALS_PER_STEP, Integer.MAX_VALUE);

    assertThat(stock.getStatistics().backlogCount()).isLessThan(peakBacklogCount - 200);
    assertThat(grantCount).isGreaterThan(500);
    assertThat(refusalCount).isPositive();
    assertThat(cluster.connectInstance(2).lock(cluster.begin(), 1).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void slowCommitsAreNoLagWhilePhaseTwoKeepsUp() {
    applyTimeMsByUndoCount = _ -> 150;

    runLoad(15_000, 2 * ARRIVALS_PER_STEP, Integer.MAX_VALUE);

    assertThat(refusalCount).isZero();
    assertThat(grantCount).isGreaterThan(29_000);
  }

  @Test
  void fixedNumberOfThreadsIsDelayedAndNotRefused() {
    createBacklog();
    runLoad(7_000, ARRIVALS_PER_STEP, /* maxWaitingCount= */ 20);
    long peakBacklogCount = stock.getStatistics().backlogCount();
    runLoad(5_000, ARRIVALS_PER_STEP, /* maxWaitingCount= */ 20);

    assertThat(stock.getStatistics().backlogCount()).isLessThan(peakBacklogCount - 200);
    assertThat(refusalCount).isZero();
  }

  @Test
  void transactionWithABranchInTheResourceIsNotLimited() {
    createBacklog();
    runLoad(4_000, ARRIVALS_PER_STEP, Integer.MAX_VALUE);
    long transactionId = stock.prepare(nextRow++);
    runLoad(4_000, ARRIVALS_PER_STEP, Integer.MAX_VALUE);

    assertThat(refusalCount).isPositive();
    assertThat(stock.lock(transactionId, nextRow++).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void failingDatabaseIsNotLimited() {
    createBacklog();
    runLoad(7_000, ARRIVALS_PER_STEP, Integer.MAX_VALUE);
    assertThat(refusalCount).isPositive();
    while (poll == null || !poll.isAnswered()) {
      runLoad(STEP_MS, /* arrivalsPerStep= */ 0, 0);
    }
    stock.report(poll.getReply().getOrders(), OrderReport.newBuilder().setFailure("unreachable"));

    for (int count = 0; count < 200; count++) {
      assertThat(stock.lock(cluster.begin(), nextRow++).getStatus()).isEqualTo(Status.OK);
    }
  }

  @Test
  void recordsOfCommitsAreDeletedWhileUndosArePending() {
    IntStream.range(0, 2_000).mapToObj(stock::prepare).forEach(cluster::rollBack);
    IntStream.range(2_000, 6_000).mapToObj(stock::prepare).forEach(cluster::commit);

    int deletionCount = 0;
    while (stock.getStatistics().lockHoldingBacklogCount() > 1_000) {
      deletionCount += stock.applyOrders().getCleanupTransactionIdsCount();
    }

    assertThat(deletionCount).isGreaterThan(1_000);
  }

  @Test
  void blockedOrderIsRetriedWithinABacklogOfNewOnes() {
    List<Long> ids = createBacklog();
    stock.report(
        stock.receiveOrders(), OrderReport.newBuilder().addBlockedTransactionIds(ids.getFirst()));

    assertThat(listUndoIds(stock.receiveOrders())).contains(ids.getFirst());
  }

  @Test
  void healthyOrdersPassFailingOnesThatANewLeaderHasInherited() {
    Set<Long> failingIds = new HashSet<>(createBacklog());
    long inheritedId = stock.prepare(2_000);
    cluster.rollBack(inheritedId);
    stock.group.electLeader();
    TestInstance instance = cluster.connectInstance(1);
    long startMs = cluster.timeMs;
    applyHealthyOrders(instance, failingIds);

    long newId = instance.prepare(2_001);
    cluster.rollBack(newId);
    assertThat(applyHealthyOrders(instance, failingIds)).contains(newId);

    while (!applyHealthyOrders(instance, failingIds).contains(inheritedId)) {
      assertThat(cluster.timeMs - startMs).isLessThan(3_000);
    }
  }

  private List<Long> createBacklog() {
    List<Long> ids = new ArrayList<>();
    while (nextRow < 2_000) {
      ids.add(stock.prepare(nextRow++));
      cluster.rollBack(ids.getLast());
    }
    return ids;
  }

  private static List<Long> applyHealthyOrders(TestInstance instance, Set<Long> failingIds) {
    OrderBatch batch = instance.receiveOrders();
    List<Long> ids = listUndoIds(batch);
    instance.report(
        batch,
        OrderReport.newBuilder()
            .addAllBlockedTransactionIds(ids.stream().filter(failingIds::contains).toList()));
    return ids;
  }

  private static List<Long> listUndoIds(OrderBatch batch) {
    return batch.getUndosList().stream().map(UndoOrder::getTransactionId).toList();
  }

  /** Every transaction rolls back. None arrives while {@code maxWaitingCount} are unanswered. */
  private void runLoad(int durationMs, int arrivalsPerStep, int maxWaitingCount) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      for (int count = 0; count < arrivalsPerStep && arrivals.size() < maxWaitingCount; count++) {
        long transactionId = cluster.begin();
        arrivals.add(new Arrival(transactionId, stock.lock(transactionId, nextRow++)));
      }
      arrivals.removeIf(this::tryEndTransaction);
      advanceDatabase();
      cluster.runFor(STEP_MS);
    }
  }

  private boolean tryEndTransaction(Arrival arrival) {
    if (!arrival.acquire.isAnswered()) {
      return false;
    } else if (arrival.acquire.getStatus() == Status.OK) {
      grantCount++;
      stock.vote(arrival.transactionId, Vote.PREPARED);
    } else {
      assertThat(arrival.acquire.getStatus()).isEqualTo(Status.BACKLOG_FULL);
      refusalCount++;
    }
    cluster.rollBack(arrival.transactionId);
    return true;
  }

  private void advanceDatabase() {
    if (poll == null) {
      poll = stock.poll();
    }
    if (poll.isAnswered()) {
      OrderBatch batch = poll.getReply().getOrders();
      int applyTimeMs = applyTimeMsByUndoCount.applyAsInt(batch.getUndosCount());
      if (reportTimeMs < 0) {
        reportTimeMs = cluster.timeMs + applyTimeMs;
      }
      if (cluster.timeMs >= reportTimeMs) {
        stock.report(batch, OrderReport.newBuilder().setApplyTimeUs(1_000 * applyTimeMs));
        reportTimeMs = -1;
        poll = stock.poll();
      }
    }
  }
}
