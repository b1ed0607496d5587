package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.Resource;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.UndoOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PhaseTwoTest extends ClientFixture {
  private static final OrderBatch ORDERS =
      OrderBatch.newBuilder()
          .setBatchId(9)
          .setTerm(4)
          .addCleanupTransactionIds(1)
          .addUndos(UndoOrder.newBuilder().setTransactionId(2).addUnvotedBranchIds(3))
          .build();

  static Stream<PhaseTwoHandler> createFailingHandlers() {
    return Stream.of(
        batch -> {
          throw new IllegalStateException();
        },
        batch -> {
          throw new NoClassDefFoundError();
        },
        batch -> null,
        batch -> CompletableFuture.failedFuture(new IllegalStateException()),
        batch -> CompletableFuture.completedFuture(null),
        batch -> CompletableFuture.completedFuture(new PhaseTwoReport.Failed("")),
        batch -> CompletableFuture.completedFuture(new PhaseTwoReport.Fenced(5)));
  }

  @Test
  void reportSharesFrameWithNextPoll() {
    List<PhaseTwoBatch> batches = new ArrayList<>();
    deliverOrdersTo(
        batch -> {
          batches.add(batch);
          return CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED);
        });

    var undo = new PhaseTwoBatch.Undo(2, List.of(3L), 0, PhaseTwoBatch.UndoMode.VERIFY);
    assertThat(batches)
        .containsExactly(new PhaseTwoBatch(4, List.of(1L), List.of(), List.of(undo), List.of()));
    RequestBatch frame = cluster.leaderFrames.get(cluster.leaderFrames.size() - 1);
    assertThat(frame.getPollsList()).hasSize(1);
    assertThat(frame.getOrderReportsList())
        .containsExactly(
            OrderReport.newBuilder()
                .setResourceId(RESOURCE_NAME.computeId())
                .setBatchId(9)
                .setApplyTimeUs(1)
                .build());
  }

  @ParameterizedTest
  @MethodSource("createFailingHandlers")
  void handlerFailureIsNeverReportedAsSuccess(PhaseTwoHandler handler) {
    deliverOrdersTo(handler);
    assertThat(cluster.listRequests(RequestBatch::getOrderReportsList))
        .singleElement()
        .satisfies(report -> assertThat(report.getFailure()).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchThatArrivesAfterAnElectionIsNotApplied(boolean isOldLeaderPaused) {
    List<Long> appliedTerms = new ArrayList<>();
    client.openResource(
        RESOURCE_NAME,
        batch -> {
          appliedTerms.add(batch.term());
          return CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED);
        });
    cluster.runFor(10);
    var oldConnection = cluster.listOpenConnections().get(0);
    cluster.setLeader(oldConnection.hello.getGroupId(), oldConnection.nodeId % 3 + 1);
    if (isOldLeaderPaused) {
      cluster.pauseNode(oldConnection.nodeId);
    }

    cluster.deliverOrders(ORDERS);
    cluster.runFor(5_000);
    assertThat(appliedTerms).isEmpty();

    cluster.deliverOrders(ORDERS.toBuilder().setTerm(5).build());
    cluster.runFor(10);
    assertThat(appliedTerms).containsExactly(5L);
  }

  @Test
  void connectionIsNotIdleWhileABatchIsApplied() {
    CompletableFuture<PhaseTwoReport> report = new CompletableFuture<>();
    deliverOrdersTo(batch -> report);
    cluster.runFor(40_000);
    report.complete(PhaseTwoReport.ALL_APPLIED);
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getOrderReportsList))
        .singleElement()
        .satisfies(sent -> assertThat(sent.getApplyTimeUs()).isBetween(40_000_000, 40_100_000));
  }

  @Test
  void reportIsDroppedOnAnotherConnection() {
    CompletableFuture<PhaseTwoReport> report = new CompletableFuture<>();
    deliverOrdersTo(batch -> report);
    cluster.reset(cluster.listOpenConnections().get(0));
    cluster.runFor(10);
    report.complete(PhaseTwoReport.ALL_APPLIED);
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getPollsList)).hasSize(2);
    assertThat(cluster.listRequests(RequestBatch::getOrderReportsList)).isEmpty();
  }

  @Test
  void handlesOfOneNameShareOnePollUntilTheLastCloses() {
    Resource first = openResource();
    Resource second = openResource();
    first.close();
    cluster.runFor(10);
    assertThat(cluster.listRequests(RequestBatch::getPollsList)).hasSize(1);
    assertThat(cluster.listOpenConnections()).hasSize(1);

    second.close();
    cluster.runFor(1_000);
    assertThat(cluster.listOpenConnections()).isEmpty();
  }

  @Test
  void higherDatabaseTermIsPresentedInNewHello() {
    Resource resource = openResource();
    cluster.runFor(10);
    resource.witnessTerm(8);
    cluster.runFor(10);

    var position = cluster.listOpenConnections().get(0).hello.getWitnessedPosition();
    assertThat(List.of(position.getTerm(), position.getIndex())).containsExactly(8L, 0L);
  }

  private void deliverOrdersTo(PhaseTwoHandler handler) {
    client.openResource(RESOURCE_NAME, handler);
    cluster.runFor(10);
    cluster.deliverOrders(ORDERS);
    cluster.runFor(10);
  }
}
