package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.GroupInspector.ParticipationState;
import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.state.SnapshotReader;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.BranchReference;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.PreparedBranches;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivery, fencing, pacing and repair of phase two. */
class PhaseTwoTest {
  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void newLeaderRaisesTheTermThroughTheFirstPollAndOneQuorumRound() {
    long firstTerm = stock.applyOrders().getTerm();
    stock.group.electLeader();
    TestInstance reconnected = cluster.connectInstance(1);

    stock.group.isQuorumLost = true;
    assertThat(reconnected.poll().getReply().getOrders().getTerm()).isGreaterThan(firstTerm);
    Call check = reconnected.call((batch, id) -> batch.addLeaderChecksBuilder().setRequestId(id));
    cluster.runFor(100);
    assertThat(check.isAnswered()).isFalse();

    stock.group.isQuorumLost = false;
    cluster.runUntilIdle();
    assertThat(check.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void onlyAGrantedBranchWithoutAVoteGetsABarrier() {
    long voted = stock.prepare(1);
    long unvoted = cluster.begin();
    long neverGranted = cluster.begin();
    long failed = cluster.begin();
    stock.lock(unvoted, 2);
    stock.lock(neverGranted, 2);
    stock.lock(failed, 3);
    stock.vote(failed, Vote.FAILED);
    List.of(voted, neverGranted, unvoted).forEach(cluster::rollBack);

    assertThat(stock.applyOrders().getUndosList())
        .containsExactlyInAnyOrder(
            UndoOrder.newBuilder()
                .setTransactionId(voted)
                .setPreparedBranchCount(1)
                .addPreparedBranchIds(stock.getBranchId())
                .build(),
            UndoOrder.newBuilder()
                .setTransactionId(unvoted)
                .addUnvotedBranchIds(stock.getBranchId())
                .build());
  }

  @Test
  void barrierIsDeletedOnlyAfterTheBranchEndedAndTheUndoIsDone() {
    long transactionId = cluster.begin();
    stock.lock(transactionId, 1);
    cluster.rollBack(transactionId);
    stock.vote(transactionId, Vote.FAILED);

    assertThat(stock.applyOrders().getEndedBranchesList()).isEmpty();

    assertThat(stock.applyOrders().getEndedBranchesList())
        .extracting(BranchReference::getBranchId)
        .containsExactly(stock.getBranchId());
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void batchOfAPausedInstanceGoesToAnother() {
    cluster.rollBack(stock.prepare(1));
    cluster.commit(stock.prepare(2));
    OrderBatch first = stock.receiveOrders();

    TestInstance other = cluster.connectInstance(1);
    OrderBatch second = other.applyOrders();

    assertThat(second.getUndosList()).hasSize(1).isEqualTo(first.getUndosList());
    assertThat(second.getVerificationTransactionIdsList()).hasSize(1);
    assertThat(other.applyOrders().getCleanupTransactionIdsList()).hasSize(1);
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void instanceThatSucceedsSlowlyDoesNotGetTheNextBatch() {
    cluster.rollBack(stock.prepare(1));
    OrderBatch slowBatch = stock.receiveOrders();
    var otherPoll = cluster.connectInstance(1).poll();
    cluster.runFor(500);
    stock.report(slowBatch, OrderReport.newBuilder());
    var slowPoll = stock.poll();

    cluster.rollBack(stock.prepare(2));
    cluster.runFor(10);

    assertThat(otherPoll.getReply().getOrders().getUndosList()).hasSize(1);
    assertThat(slowPoll.isAnswered()).isFalse();
  }

  @Test
  void failingDatabaseIsProbedSlowlyAndThenDrainedWithSlowStart() {
    for (int row = 0; row < 2_000; row++) {
      cluster.commit(stock.prepare(row));
    }
    long startMs = cluster.timeMs;
    for (int attempt = 0; attempt < 20; attempt++) {
      stock.report(stock.receiveOrders(), OrderReport.newBuilder().setFailure("unreachable"));
    }
    assertThat(cluster.timeMs - startMs).isGreaterThan(5_000);
    assertThat(stock.getStatistics().delivery().lastFailure()).isEqualTo("unreachable");

    List<Integer> batchSizes = new ArrayList<>();
    while (stock.getStatistics().backlogCount() > 0) {
      batchSizes.add(stock.applyOrders().getCleanupTransactionIdsCount());
    }
    assertThat(batchSizes).containsExactly(0, 0, 128, 160, 200, 250, 312, 390, 487, 0, 73);
  }

  @Test
  void undoThatARequestWaitsForGoesFirst() {
    List<Long> ids = IntStream.range(0, 200).mapToObj(stock::prepare).toList();
    ids.forEach(cluster::rollBack);

    stock.lock(cluster.begin(), 199);

    assertThat(stock.receiveOrders().getUndos(0).getTransactionId()).isEqualTo(ids.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoThatACheckWaitsForGoesFirst(boolean isRead) {
    List<Long> ids = IntStream.range(0, 200).mapToObj(stock::prepare).toList();
    ids.forEach(cluster::rollBack);
    TestReads reads = new TestReads(stock);
    CheckLocksRequest.Builder check = CheckLocksRequest.newBuilder().setWaitMs(1_000);

    reads.sendCheck(
        isRead
            ? check.addReads(reads.createRead().addAllLockKeys(TestInstance.createKeys(199)))
            : check.addAllKeys(TestInstance.createKeys(199)));

    assertThat(stock.receiveOrders().getUndos(0).getTransactionId()).isEqualTo(ids.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 12})
  void backlogOfUndosWithSeveralBranchesShrinksDuringItsDrain(int branchCount) {
    // The barriers of the last batch remain, so the backlog must be larger than any batch.
    IntStream.range(0, 10_000).mapToObj(stock::prepare).forEach(cluster::rollBack);

    while (stock.getStatistics().lockHoldingBacklogCount() > 2_000) {
      OrderBatch batch = stock.receiveOrders();
      OrderReport.Builder report = OrderReport.newBuilder();
      for (UndoOrder undo : batch.getUndosList()) {
        for (int branchId = 1; branchId <= branchCount; branchId++) {
          report
              .addAppliedBranchesBuilder()
              .setTransactionId(undo.getTransactionId())
              .setBranchId(branchId);
        }
      }
      stock.report(batch, report);
    }

    assertThat(stock.getStatistics().backlogCount()).isLessThan(10_000);
  }

  @Test
  void windowFollowsTheReportedApplyTimeWhileTheLatencyVaries() {
    int undoTimeUs = 50;
    IntStream.range(0, 10_000).mapToObj(stock::prepare).forEach(cluster::rollBack);
    stock.group.electLeader();
    TestInstance instance = cluster.connectInstance(1);
    int applyTimeUs = 0;

    for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
      OrderBatch batch = instance.receiveOrders();
      applyTimeUs = 1_000 + undoTimeUs * batch.getUndosCount();
      cluster.runFor(applyTimeUs / 1_000 + (batchIndex % 2 == 0 ? 0 : 40));
      instance.report(batch, OrderReport.newBuilder().setApplyTimeUs(applyTimeUs));
    }

    assertThat(applyTimeUs).isBetween(10_000, 25_000);
  }

  @Test
  void lateReportOfTheOnlyInstanceCompletesItsBatch() {
    cluster.rollBack(stock.prepare(1));
    OrderBatch batch = stock.receiveOrders();
    cluster.runFor(5_000);

    stock.report(batch, OrderReport.newBuilder());

    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void slowDatabaseGetsABatchTwiceOnlyAfterFourSeconds() {
    cluster.rollBack(stock.prepare(1));
    OrderBatch slowBatch = stock.receiveOrders();
    cluster.runFor(2_000);
    stock.report(slowBatch, OrderReport.newBuilder());
    cluster.rollBack(stock.prepare(2));
    stock.receiveOrders();
    Call otherPoll = cluster.connectInstance(1).poll();

    cluster.runFor(3_900);
    assertThat(otherPoll.isAnswered()).isFalse();
    cluster.runFor(200);
    assertThat(otherPoll.getReply().getOrders().getUndosList()).hasSize(1);
  }

  @Test
  void blockedOrdersGoToAnotherInstanceEvenIfTheirBatchMadeProgress() {
    long blockedUndo = stock.prepare(1);
    long blockedCleanup = stock.prepare(2);
    cluster.rollBack(blockedUndo);
    cluster.commit(blockedCleanup);
    cluster.rollBack(stock.prepare(3));
    OrderBatch first = stock.receiveOrders();
    Call otherPoll = cluster.connectInstance(1).poll();
    cluster.runFor(100);

    stock.report(
        first,
        OrderReport.newBuilder().addAllBlockedTransactionIds(List.of(blockedUndo, blockedCleanup)));
    stock.poll();

    OrderBatch next = otherPoll.getReply().getOrders();
    assertThat(listUndoIds(next)).containsExactly(blockedUndo);
    assertThat(next.getVerificationTransactionIdsList()).containsExactly(blockedCleanup);
    assertThat(next.getCleanupTransactionIdsList()).isEmpty();
  }

  @Test
  void blockedOrdersAreRetriedSlowlyAndThenDrainAtFullSpeed() {
    IntStream.range(0, 900).forEach(row -> cluster.rollBack(stock.prepare(row)));
    long startMs = cluster.timeMs;
    Set<Long> deliveredIds = new HashSet<>();
    long retryCount = 0;
    while (cluster.timeMs - startMs < 60_000) {
      OrderBatch batch = stock.receiveOrders();
      retryCount += listUndoIds(batch).stream().filter(id -> !deliveredIds.add(id)).count();
      stock.report(batch, OrderReport.newBuilder().addAllBlockedTransactionIds(listUndoIds(batch)));
    }
    assertThat(deliveredIds).hasSize(900);
    assertThat(retryCount).isBetween(900L, 1_500L);
    assertThat(stock.getStatistics().delivery().oldestOrderAgeMs()).isGreaterThanOrEqualTo(60_000);

    int batchCount = 0;
    for (; stock.getStatistics().backlogCount() > 0; batchCount++) {
      stock.applyOrders();
    }
    assertThat(batchCount).isLessThan(15);
    assertThat(cluster.timeMs - startMs).isLessThan(63_000);
    assertThat(stock.getStatistics().delivery().oldestOrderAgeMs()).isZero();
  }

  /**
   * After the outage, an order's first delivery starts a slow callback, and its next one settles.
   */
  @Test
  void onlyInstanceDrainsABacklogOfSlowCallbacksUnderLoad() {
    Set<Long> startedIds = new HashSet<>();
    int reportedSuccessCount = 0;
    int row = 0;
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      OrderBatch batch = stock.receiveOrders();
      for (int count = 0; count < 50; count++) {
        cluster.rollBack(stock.prepare(row++));
      }
      boolean isOutage = batchIndex < 40;
      int lateSuccessCount = startedIds.size() - reportedSuccessCount;
      reportedSuccessCount = startedIds.size();
      cluster.runFor(isOutage ? 10 : 750);
      List<Long> blockedIds =
          listUndoIds(batch).stream().filter(id -> isOutage || startedIds.add(id)).toList();
      stock.report(
          batch,
          OrderReport.newBuilder()
              .addAllBlockedTransactionIds(blockedIds)
              .setLateSuccessCount(lateSuccessCount));
    }

    assertThat(stock.getStatistics().backlogCount()).isLessThan(500);
  }

  @Test
  void callbacksThatFailSlowlyDoNotEnlargeTheBatchesOfTheOnlyInstance() {
    IntStream.range(0, 500).forEach(row -> cluster.rollBack(stock.prepare(row)));
    for (int batchIndex = 0; batchIndex < 50; batchIndex++) {
      OrderBatch batch = stock.receiveOrders();
      assertThat(batch.getUndosCount()).isLessThanOrEqualTo(16);
      cluster.runFor(750);
      stock.report(batch, OrderReport.newBuilder().addAllBlockedTransactionIds(listUndoIds(batch)));
    }
  }

  @Test
  void orderThatStaysBlockedIsLeftOutOfMostBatches() {
    long blockedId = stock.prepare(0);
    cluster.rollBack(blockedId);
    int attemptCount = 0;
    long startMs = cluster.timeMs;
    for (int row = 1; row <= 100; row++) {
      cluster.rollBack(stock.prepare(row));
      OrderBatch batch = stock.receiveOrders();
      attemptCount += listUndoIds(batch).contains(blockedId) ? 1 : 0;
      stock.report(batch, OrderReport.newBuilder().addBlockedTransactionIds(blockedId));
      cluster.runFor(10);
    }

    assertThat(attemptCount).isBetween(2, 6);
    assertThat(cluster.timeMs - startMs).isEqualTo(1_000);
    assertThat(stock.getStatistics().backlogCount()).isEqualTo(1);
  }

  @Test
  void ordersAgeAtALeaderThatNoInstanceHasReached() {
    long transactionId = stock.prepare(1);
    stock.group.electLeader();
    cluster.runFor(1_000);
    cluster.commit(transactionId);
    cluster.runFor(40_000);

    assertThat(stock.getStatistics().delivery())
        .isEqualTo(new GroupStatistics.DeliveryStatistics(0, 40_000, null, null));
  }

  @Test
  void writeRefusalOfAnInstanceIsShownUntilItsReportsEnd() {
    stock.report(stock.receiveOrders(), OrderReport.newBuilder().setWriteRefusal("no standby"));
    stock.poll();
    assertThat(stock.getStatistics().delivery().writeObstacle()).isEqualTo("no standby");

    cluster.runFor(3_000);
    assertThat(stock.getStatistics().delivery().writeObstacle()).isNull();
  }

  @Test
  void batchesThatFailForFiveSecondsAreAnObstacleToWrites() {
    long startMs = cluster.timeMs;
    OrderBatch batch = stock.receiveOrders();
    while (stock.getStatistics().delivery().writeObstacle() == null) {
      assertThat(cluster.timeMs - startMs).isLessThan(8_000);
      stock.report(batch, OrderReport.newBuilder().setFailure("read-only"));
      batch = stock.receiveOrders();
    }
    assertThat(cluster.timeMs - startMs).isGreaterThanOrEqualTo(5_000);
    assertThat(stock.getStatistics().delivery().writeObstacle()).endsWith(" s: read-only");

    stock.report(batch, OrderReport.newBuilder());
    stock.poll();
    assertThat(stock.getStatistics().delivery().writeObstacle()).isNull();
  }

  @Test
  void conflictKeepsItsLocksAcrossAFailoverUntilAnOperatorResolvesIt() {
    long transactionId = stock.prepare(1);
    cluster.rollBack(transactionId);
    stock.report(
        stock.receiveOrders(),
        OrderReport.newBuilder()
            .addConflicts(
                UndoConflict.newBuilder()
                    .setTransactionId(transactionId)
                    .setDescription("qty 50")));
    stock.group.electLeader();
    TestInstance reconnected = cluster.connectInstance(1);

    assertThat(reconnected.applyOrders().getUndosList()).isEmpty();
    assertThat(reconnected.checkLock(1).getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    GroupInspector inspector = stock.group.coordinator.getInspector();
    assertThat(inspector.listConflicts(0, 10))
        .containsExactly(
            new GroupInspector.ParticipationView(
                stock.resource.value(),
                transactionId,
                ParticipationState.PARKED,
                1,
                "qty 50",
                GroupInspector.Outcome.ROLLED_BACK));

    List<Boolean> results = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      inspector.resolveConflict(
          stock.resource.value(), transactionId, UndoOrder.Mode.KEEP, "operator", results::add);
    }
    assertThat(reconnected.applyOrders().getUndos(0).getMode()).isEqualTo(UndoOrder.Mode.KEEP);
    assertThat(results).containsExactly(true, false);
    assertThat(reconnected.checkLock(1).getStatus()).isEqualTo(Status.OK);
    assertThat(stock.group.coordinator.getInspector().listResolutions()).hasSize(1);
  }

  @Test
  void fullBacklogRefusesOnlyThatResourcesNewBranches() {
    TestCluster small = new TestCluster(new CoordinatorSettings(Duration.ofHours(1), 1, 100));
    TestInstance full = small.connectInstance(1);
    long inProgress = full.prepare(1);
    small.commit(full.prepare(2));

    assertThat(full.lock(small.begin(), 3).getStatus()).isEqualTo(Status.BACKLOG_FULL);
    assertThat(full.lock(inProgress, 3).getStatus()).isEqualTo(Status.OK);
    assertThat(small.connectInstance(2).lock(small.begin(), 3).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void commitIsVerifiedByEveryLeaderUntilAReportIsLoggedAndDeletedOnlyThen() {
    long transactionId = prepareBranches(1, 2, Vote.PREPARED);
    cluster.commit(transactionId);
    OrderBatch unreported = stock.receiveOrders();
    stock.group.electLeader();
    OrderBatch repeated = cluster.connectInstance(1).applyOrders();
    stock.group.electLeader();
    OrderBatch deletion = cluster.connectInstance(1).applyOrders();

    for (OrderBatch batch : List.of(unreported, repeated)) {
      assertThat(batch.getVerificationTransactionIdsList()).containsExactly(transactionId);
      assertThat(batch.getVerificationRecordCountsList()).containsExactly(2);
      assertThat(batch.getCleanupTransactionIdsList()).isEmpty();
    }
    assertThat(deletion.getVerificationTransactionIdsList()).isEmpty();
    assertThat(deletion.getCleanupTransactionIdsList()).containsExactly(transactionId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void slowInstanceDrainsSteadyLoadBesideInstancesThatBlockEveryOrder(int brokenCount) {
    List<TestInstance> instances = new ArrayList<>(List.of(stock));
    IntStream.range(0, brokenCount).forEach(_ -> instances.add(cluster.connectInstance(1)));
    List<Call> polls = new ArrayList<>(instances.stream().map(TestInstance::poll).toList());
    int busyStepCount = 0;

    // Each step of 25 ms adds an order, and a batch takes the healthy instance 28 steps.
    for (int step = 0; step < 2_400; step++) {
      cluster.rollBack(stock.prepare(step));
      cluster.runFor(25);
      for (int index = 0; index < instances.size(); index++) {
        if (polls.get(index).isAnswered() && (index > 0 || ++busyStepCount % 28 == 0)) {
          OrderBatch batch = polls.get(index).getReply().getOrders();
          List<Long> blockedIds = index == 0 ? List.of() : listUndoIds(batch);
          instances
              .get(index)
              .report(batch, OrderReport.newBuilder().addAllBlockedTransactionIds(blockedIds));
          polls.set(index, instances.get(index).poll());
        }
      }
    }

    assertThat(stock.getStatistics().delivery().oldestOrderAgeMs()).isLessThan(10_000);
  }

  @Test
  void instanceThatBlocksEveryOrderLosesItsShareUntilItRecovers() {
    List<TestInstance> instances = List.of(stock, cluster.connectInstance(1));
    List<Call> polls = new ArrayList<>(instances.stream().map(TestInstance::poll).toList());
    int busyStepCount = 0;
    int blockedCount = 0;
    int recoveredCount = 0;

    // Each step of 25 ms adds an order, and a batch takes the healthy instance 12 steps.
    for (int step = 0; step < 1_800; step++) {
      cluster.rollBack(stock.prepare(step));
      cluster.runFor(25);
      for (int index = 0; index < instances.size(); index++) {
        if (polls.get(index).isAnswered() && (index > 0 || ++busyStepCount % 12 == 0)) {
          OrderBatch batch = polls.get(index).getReply().getOrders();
          List<Long> blockedIds = index > 0 && step < 1_200 ? listUndoIds(batch) : List.of();
          blockedCount += blockedIds.size();
          recoveredCount += index > 0 && step >= 1_200 ? batch.getUndosCount() : 0;
          // A client's poll is in the frame of its report, so it precedes the next delivery.
          polls.set(index, instances.get(index).poll());
          instances
              .get(index)
              .report(batch, OrderReport.newBuilder().addAllBlockedTransactionIds(blockedIds));
        }
      }
    }

    assertThat(blockedCount).isLessThan(120);
    assertThat(recoveredCount).isGreaterThan(120);
  }

  @Test
  void slowInstanceThatPassesTheProbeGetsTheFailedBatch() {
    cluster.rollBack(stock.prepare(1));
    stock.report(stock.receiveOrders(), OrderReport.newBuilder().setFailure("unreachable"));
    TestInstance slow = cluster.connectInstance(1);
    OrderBatch probe = slow.receiveOrders();
    stock.poll();
    cluster.runFor(400);

    long resourceId = stock.resource.computeId();
    Call poll =
        slow.call(
            (batch, id) ->
                batch
                    .addOrderReports(
                        OrderReport.newBuilder()
                            .setResourceId(resourceId)
                            .setBatchId(probe.getBatchId()))
                    .addPolls(PollRequest.newBuilder().setRequestId(id).setResourceId(resourceId)));

    assertThat(poll.getReply().getOrders().getUndosList()).hasSize(1);
  }

  @Test
  void parkingABacklogAddsLittleMemory() throws IOException {
    IntStream.range(0, 1_000).forEach(row -> cluster.rollBack(stock.prepare(row)));
    String description = "x".repeat(Limits.MAX_DESCRIPTION_LENGTH);
    for (int parkedCount = 0; parkedCount < 1_000; ) {
      OrderBatch batch = stock.receiveOrders();
      OrderReport.Builder report = OrderReport.newBuilder();
      listUndoIds(batch)
          .forEach(
              id -> report.addConflictsBuilder().setTransactionId(id).setDescription(description));
      stock.report(batch, report);
      parkedCount += batch.getUndosCount();
    }

    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    stock.group.coordinator.captureSnapshot().writeTo(snapshot);
    assertThat(
            SnapshotReader.read(1, new ByteArrayInputStream(snapshot.toByteArray()))
                .estimateSizeBytes())
        .isLessThan(2 << 20);
  }

  @Test
  void commitIsShownUntilItsRecordsAreDeleted() {
    long transactionId = stock.prepare(1);
    cluster.commit(transactionId);
    GroupInspector inspector = stock.group.coordinator.getInspector();

    for (int batchCount = 0; batchCount < 2; batchCount++) {
      assertThat(inspector.findParticipations(List.of(transactionId)))
          .extracting(GroupInspector.ParticipationView::outcome)
          .containsExactly(GroupInspector.Outcome.COMMITTED);
      stock.applyOrders();
    }
    assertThat(inspector.findParticipations(List.of(transactionId))).isEmpty();
  }

  @Test
  void pageOfConflictsEndsBetweenTwoTransactions() {
    var conflicts =
        Stream.of(3L, 2L, 1L, 2L)
            .map(
                id ->
                    new GroupInspector.ParticipationView(
                        "stock", id, ParticipationState.PARKED, 1, "", null));

    assertThat(GroupInspector.selectConflictPage(conflicts, 2))
        .extracting(GroupInspector.ParticipationView::transactionId)
        .containsExactly(1L, 2L, 2L);
  }

  @Test
  void lossIsShownForAnHourAlsoAfterARestart() throws IOException {
    long transactionId = stock.prepare(1);
    cluster.commit(transactionId);
    stock.report(
        stock.receiveOrders(),
        OrderReport.newBuilder().addMissingRecordTransactionIds(transactionId));
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    stock.group.coordinator.captureSnapshot().writeTo(snapshot);
    stock.group.coordinator.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())).run();
    cluster.timeMs += 1L << 32; // Group time jumps after a restart of all replicas.
    stock.group.electLeader();

    assertThat(stock.getStatistics().hasRecentLoss()).isTrue();
    cluster.timeMs += Duration.ofHours(1).toMillis();
    cluster.runFor(10);
    assertThat(stock.getStatistics().hasRecentLoss()).isFalse();
  }

  @Test
  void confirmNamesItsBranches() {
    cluster.commit(prepareBranches(1, 2, Vote.PREPARED_DEFERRED));

    assertThat(stock.applyOrders().getConfirmBranchesList())
        .containsExactly(
            PreparedBranches.newBuilder()
                .setBranchCount(2)
                .addBranchIds(1)
                .addBranchIds(2)
                .build());
  }

  @Test
  void batchIsLimitedByItsBranches() {
    IntStream.range(0, 12)
        .forEach(row -> cluster.rollBack(prepareBranches(row, 1_000, Vote.PREPARED)));

    assertThat(stock.applyOrders().getUndosCount()).isEqualTo(9);
    assertThat(stock.applyOrders().getUndosCount()).isEqualTo(3);
  }

  private long prepareBranches(int row, int branchCount, Vote vote) {
    long transactionId = cluster.begin();
    for (long branchId = 1; branchId <= branchCount; branchId++) {
      stock.acquire(
          stock
              .createAcquire(transactionId)
              .setBranchId(branchId)
              .addAllWriteKeys(TestInstance.createKeys(row)));
      VoteRequest.Builder request =
          VoteRequest.newBuilder()
              .setResourceId(stock.resource.computeId())
              .setTransactionId(transactionId)
              .setBranchId(branchId)
              .setVote(vote);
      stock.call((batch, id) -> batch.addVotes(request.setRequestId(id)));
    }
    return transactionId;
  }

  private static List<Long> listUndoIds(OrderBatch batch) {
    return batch.getUndosList().stream().map(UndoOrder::getTransactionId).toList();
  }

  @Test
  void orderThatFailsEveryBatchDoesNotBlockTheOthers() {
    List<Long> ids = IntStream.range(0, 10).mapToObj(stock::prepare).toList();
    ids.forEach(cluster::rollBack);
    cluster.commit(stock.prepare(10));

    for (int count = 0; count < 100 && stock.getStatistics().backlogCount() > 1; count++) {
      OrderBatch batch = stock.receiveOrders();
      boolean fails =
          batch.getUndosList().stream().anyMatch(undo -> undo.getTransactionId() == ids.get(3));
      stock.report(batch, OrderReport.newBuilder().setFailure(fails ? "connection reset" : ""));
    }
    assertThat(stock.getStatistics().backlogCount()).isEqualTo(1);

    for (int count = 0; count < 10 && stock.getStatistics().backlogCount() > 0; count++) {
      stock.applyOrders();
    }
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void failingOrdersDoNotDelayTheRestOfTheirBatchByTheirRetryDelays() {
    List<Long> ids = IntStream.range(0, 8).mapToObj(stock::prepare).toList();
    ids.forEach(cluster::rollBack);
    List<Long> failingIds = ids.subList(0, 7);
    long longestWaitMs = 0;

    for (int count = 0; count < 200 && stock.getStatistics().backlogCount() > 7; count++) {
      long startMs = cluster.timeMs;
      reportUnlessFailing(failingIds);
      longestWaitMs = Math.max(longestWaitMs, cluster.timeMs - startMs);
    }

    assertThat(stock.getStatistics().backlogCount()).isEqualTo(7);
    // That is the longest backoff after a failed batch; the retry delay is 2 s.
    assertThat(longestWaitMs).isLessThanOrEqualTo(1_000);
  }

  @Test
  void newOrderPrecedesTheBisectionOfFailingOrders() {
    List<Long> failingIds = IntStream.range(0, 16).mapToObj(stock::prepare).toList();
    failingIds.forEach(cluster::rollBack);
    for (int count = 0; count < 60; count++) {
      reportUnlessFailing(failingIds);
    }

    long transactionId = stock.prepare(16);
    cluster.rollBack(transactionId);

    // Isolating all 16 orders takes 186 batches.
    assertThat(IntStream.range(0, 24).mapToObj(_ -> reportUnlessFailing(failingIds)))
        .flatExtracting(OrderBatch::getUndosList)
        .anyMatch(undo -> undo.getTransactionId() == transactionId);
  }

  private OrderBatch reportUnlessFailing(List<Long> failingIds) {
    OrderBatch batch = stock.receiveOrders();
    boolean fails =
        batch.getUndosList().stream()
            .anyMatch(undo -> failingIds.contains(undo.getTransactionId()));
    stock.report(batch, OrderReport.newBuilder().setFailure(fails ? "connection reset" : ""));
    return batch;
  }
}
