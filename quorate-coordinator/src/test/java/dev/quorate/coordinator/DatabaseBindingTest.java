package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.BranchReference;
import dev.quorate.protocol.wire.DatabaseClaim;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Status;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which database server gets a resource's branches and orders, and the end of a resource. */
class DatabaseBindingTest {
  private static final long SERVER_ID = 0xa;
  private static final long OTHER_SERVER_ID = 0xb;
  private static final long WALL_TIME_MS = 1_800_000_000_000L;
  private static final long ENDPOINT_ID = 1;
  private static final long OTHER_ENDPOINT_ID = 2;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance other = cluster.connectInstance(1);

  @Test
  void bindingSurvivesASnapshotAndRefusesAnotherAddressOrAnOlderCheckpoint() throws IOException {
    long checkpoint = bindDatabase();
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    stock.group.coordinator.captureSnapshot().writeTo(snapshot);
    stock.group.coordinator.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())).run();
    stock.group.electLeader();
    TestInstance instance = cluster.connectInstance(1);

    assertThat(
            claimDatabase(instance, OTHER_SERVER_ID, OTHER_ENDPOINT_ID, checkpoint)
                .getReply()
                .getDetail())
        .contains("another address", "rebind " + stock.resource + " 000000000000000b");
    assertThat(claimDatabase(instance, OTHER_SERVER_ID, ENDPOINT_ID, checkpoint - 1).getStatus())
        .isEqualTo(Status.WRONG_DATABASE);
    assertThat(claimDatabase(instance, SERVER_ID, ENDPOINT_ID, checkpoint - 1).getStatus())
        .isEqualTo(Status.WRONG_DATABASE);
    assertThat(claimDatabase(instance, SERVER_ID, OTHER_ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void exactCopyAtTheSameAddressIsRefusedWhileTheOriginalIsInUse() {
    long checkpoint = bindDatabase();
    cluster.runFor(10_000);

    Call claim = claimDatabase(other, OTHER_SERVER_ID, ENDPOINT_ID, checkpoint);
    stock.applyOrders();

    assertThat(claim.getStatus()).isEqualTo(Status.WRONG_DATABASE);
  }

  @Test
  void takeoverEndsTheBranchesAndReportsOfTheOldServer() {
    long checkpoint = bindDatabase();
    cluster.rollBack(stock.prepare(1));
    OrderBatch oldBatch = stock.receiveOrders();

    Call claim = claimDatabase(other, OTHER_SERVER_ID, ENDPOINT_ID, checkpoint);
    cluster.runFor(2_000);
    stock.report(oldBatch, OrderReport.newBuilder());

    assertThat(claim.getStatus()).isEqualTo(Status.OK);
    assertThat(stock.lock(cluster.begin(), 2).getStatus()).isEqualTo(Status.MOVED);
    assertThat(stock.applyOrders().getUndosList()).isEmpty();
    assertThat(other.applyOrders().getNewCheckpoint()).isGreaterThan(checkpoint);
    assertThat(other.applyOrders().getUndosList()).hasSize(1).isEqualTo(oldBatch.getUndosList());
    assertThat(claimDatabase(stock, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.WRONG_DATABASE);
    assertThat(stock.lock(cluster.begin(), 2).getStatus()).isEqualTo(Status.WRONG_DATABASE);
  }

  @Test
  void copyThatLacksASettledOrderIsRefused() {
    long checkpoint = bindDatabase();
    cluster.commit(stock.prepare(1));
    stock.applyOrders();
    OrderBatch deletion = stock.applyOrders();
    assertThat(deletion.getCleanupTransactionIdsList()).hasSize(1);
    assertThat(claimDatabase(other, OTHER_SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.WRONG_DATABASE);

    cluster.rollBack(stock.prepare(1));
    assertThat(stock.applyOrders().getUndosList()).hasSize(1);
    assertThat(
            claimDatabase(other, OTHER_SERVER_ID, ENDPOINT_ID, deletion.getNewCheckpoint())
                .getStatus())
        .isEqualTo(Status.WRONG_DATABASE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unreportedVerificationIsRepeatedOnTheServerThatTakesOver(boolean hasCheckpoint) {
    long checkpoint = bindDatabase();
    cluster.commit(stock.prepare(1));
    long batchCheckpoint = stock.receiveOrders().getNewCheckpoint();

    claimDatabase(
        other, OTHER_SERVER_ID, ENDPOINT_ID, hasCheckpoint ? batchCheckpoint : checkpoint);
    cluster.runFor(2_100);
    other.applyOrders();

    assertThat(other.applyOrders().getVerificationRecordCountsList()).containsExactly(1);
    assertThat(other.applyOrders().getCleanupTransactionIdsList()).hasSize(1);
  }

  @Test
  void repeatedClaimOfTheBoundServerIsNotOvertakenAgain() {
    long checkpoint = bindDatabase();
    for (Status expected : List.of(Status.WRONG_DATABASE, Status.OK)) {
      cluster.commit(stock.prepare(1));
      long nextCheckpoint = stock.applyOrders().getNewCheckpoint();
      assertThat(claimDatabase(other, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
          .isEqualTo(expected);
      checkpoint = nextCheckpoint;
    }
  }

  @Test
  void idleDatabaseStoresNoCheckpoints() {
    long checkpoint = bindDatabase();
    long startMs = cluster.timeMs;

    for (int count = 0; count < 10; count++) {
      OrderBatch batch = stock.applyOrders();
      assertThat(batch.getNewCheckpoint() + batch.getFinalCheckpoint()).isZero();
      assertThat(batch.getMinCheckpoint()).isEqualTo(checkpoint);
    }
    assertThat(cluster.timeMs - startMs).isEqualTo(10_000);
  }

  @Test
  void clientThatGetsNoOrdersStartsNoBranch() {
    bindDatabase();

    assertThat(other.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.WRONG_DATABASE);
  }

  @Test
  void previousServerNeitherPassesChecksNorTakesOverAfterARebind() {
    long checkpoint = bindDatabase();
    stock.group.coordinator.getInspector().rebindResource(stock.resource, OTHER_SERVER_ID, 1);
    claimDatabase(other, OTHER_SERVER_ID, ENDPOINT_ID, 0);

    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.WRONG_DATABASE);
    assertThat(claimDatabase(stock, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.WRONG_DATABASE);
  }

  @Test
  void barrierOfAnAppliedRecordIsDeletedOnlyAfterItsReportIsLogged() {
    long transactionId = stock.prepare(1);
    cluster.rollBack(transactionId);
    BranchReference branch =
        BranchReference.newBuilder().setTransactionId(transactionId).setBranchId(7).build();

    stock.report(stock.receiveOrders(), OrderReport.newBuilder().addAppliedBranches(branch));

    assertThat(stock.checkLock(1).getStatus()).isEqualTo(Status.OK);
    assertThat(stock.applyOrders().getEndedBranchesList()).containsExactly(branch);
    assertThat(stock.getStatistics().backlogCount()).isZero();
  }

  @Test
  void verificationOfAFailedBatchIsRepeated() {
    cluster.commit(stock.prepare(1));

    stock.report(stock.receiveOrders(), OrderReport.newBuilder().setFailure("reset"));
    stock.applyOrders();

    assertThat(stock.receiveOrders().getVerificationRecordCountsList()).containsExactly(1);
  }

  @Test
  void laterConnectionOfAClientSupersedesItsEarlierOnes() {
    AttachRequest.Builder attach = AttachRequest.newBuilder().setClientId(5);
    sendAttach(stock, attach.setConnectionEpoch(1));
    sendAttach(other, attach.setConnectionEpoch(2));

    assertThat(stock.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.PERMISSION_DENIED);
    assertThat(sendAttach(stock, attach.setConnectionEpoch(1)).getStatus())
        .isEqualTo(Status.PERMISSION_DENIED);
    assertThat(other.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void resourceIsRetiredOnlyWithoutClientsAndOrdersAndItsNameIsThenFree() {
    bindDatabase();
    cluster.rollBack(stock.prepare(1));
    assertThat(retireResource(true).refusal()).contains("2 connected clients");
    stock.group.electLeader();
    assertThat(retireResource(false).refusal()).contains("1 pending phase-two commands");
    retireResource(true);
    assertThat(retireResource(true).isDone()).as("before clients can reconnect").isFalse();
    cluster.runFor(3_000);

    retireResource(true);

    assertThat(retireResource(true).isDone()).isTrue();
    assertThat(stock.group.coordinator.getStatistics().resources()).isEmpty();
    TestInstance successor = cluster.connectInstance(1);
    assertThat(claimDatabase(successor, OTHER_SERVER_ID, OTHER_ENDPOINT_ID, 0).getStatus())
        .isEqualTo(Status.OK);
    assertThat(successor.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void instanceThatMissedTheRetirementIsAskedToClaimItsDatabaseAgain() {
    long checkpoint = bindDatabase();
    stock.group.electLeader();
    cluster.runFor(3_000);
    retireResource(false);
    assertThat(retireResource(false).isDone()).isTrue();

    TestInstance resumed = cluster.connectInstance(1);
    sendAttach(resumed, AttachRequest.newBuilder().setServerId(SERVER_ID));

    assertThat(resumed.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.WRONG_DATABASE);
    assertThat(resumed.receiveOrders().getMinCheckpoint()).isEqualTo(Long.MAX_VALUE);
    assertThat(claimDatabase(resumed, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.OK);
    assertThat(resumed.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void resourceIsNotRetiredBeforeADisconnectedClientCanReconnect() {
    bindDatabase();
    cluster.runFor(3_000);
    stock.group.coordinator.handleConnectionClosed(other);
    cluster.runFor(2_000);
    stock.group.coordinator.handleConnectionClosed(stock);
    cluster.runFor(2_000);

    retireResource(false);
    assertThat(retireResource(false).isDone()).isFalse();

    cluster.connectInstance(1);
    cluster.runFor(2_000);
    assertThat(retireResource(false).refusal()).contains("1 connected clients");
  }

  @Test
  void requestInProgressDoesNotOutliveItsRetiredResource() {
    cluster.runFor(3_000);
    long transactionId = cluster.begin();
    cluster.getGroup(0).isQuorumLost = true;
    stock.group.isQuorumLost = true;
    stock.lock(transactionId + 1, 1);
    stock.group.coordinator.handleConnectionClosed(stock);
    stock.group.coordinator.handleConnectionClosed(other);
    cluster.runFor(3_000);

    retireResource(false);
    stock.group.isQuorumLost = false;
    cluster.getGroup(0).isQuorumLost = false;
    cluster.runFor(1_000);

    assertThat(retireResource(false).isDone()).isTrue();
  }

  @Test
  void restoredLogSendsNoOrderToDatabaseWithLaterCheckpoint() throws IOException {
    long checkpoint = restoreLogWithPendingUndo();
    for (int count = 0; count < 100; count++) {
      stock.group.electLeader(); // The log grows past the lost entries.
      cluster.runUntilIdle();
    }
    TestInstance instance = cluster.connectInstance(1);
    sendAttach(instance, AttachRequest.newBuilder().setServerId(SERVER_ID));

    assertThat(instance.applyOrders().getMinCheckpoint()).isEqualTo(Long.MAX_VALUE);
    assertThat(claimDatabase(instance, SERVER_ID, ENDPOINT_ID, checkpoint).getReply().getDetail())
        .contains("ahead of the group's log");
    assertThat(instance.applyOrders().getUndosList()).isEmpty();
    assertThat(instance.lock(cluster.begin(), 100).getStatus()).isEqualTo(Status.WRONG_DATABASE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointsExceedLostOnesAfterRecoveryOrRebind(boolean isRecovered) throws IOException {
    long checkpoint = restoreLogWithPendingUndo();
    if (isRecovered) {
      stock.group.forceRecovery(WALL_TIME_MS);
    } else {
      stock.group.coordinator.getInspector().rebindResource(stock.resource, SERVER_ID, 1);
    }

    for (int leaderCount = 0; leaderCount < 2; leaderCount++) {
      TestInstance instance = cluster.connectInstance(1);
      assertThat(claimDatabase(instance, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
          .isEqualTo(Status.OK);
      long nextCheckpoint = instance.applyOrders().getNewCheckpoint();
      assertThat(nextCheckpoint).isGreaterThan(checkpoint);
      checkpoint = nextCheckpoint;
      stock.group.copyState(stock.group);
      stock.group.electLeader();
    }
  }

  @Test
  void secondRebindInOneTermIssuesNoCheckpointAheadOfTheLog() {
    bindDatabase();
    long checkpoint = 0;
    for (long storedCheckpoint : List.of(1L << 40, 1L)) {
      stock
          .group
          .coordinator
          .getInspector()
          .rebindResource(stock.resource, SERVER_ID, storedCheckpoint);
      claimDatabase(stock, SERVER_ID, ENDPOINT_ID, storedCheckpoint);
      checkpoint = stock.applyOrders().getNewCheckpoint();
    }

    assertThat(claimDatabase(other, SERVER_ID, ENDPOINT_ID, checkpoint).getStatus())
        .isEqualTo(Status.OK);
  }

  /** A stored checkpoint that is ahead of the log adds an offset to all later ones. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 40})
  void readOfAReplicaIsStaleUntilItsCheckpointFollowsTheUndo(long storedCheckpoint) {
    bindDatabase();
    stock.group.coordinator.getInspector().rebindResource(stock.resource, SERVER_ID, 1);
    claimDatabase(stock, SERVER_ID, ENDPOINT_ID, storedCheckpoint);
    long checkpointBeforeUndo = stock.applyOrders().getNewCheckpoint();
    TestReads reads = new TestReads(stock);
    reads.undoTransaction(reads.prepareMarks(7));
    cluster.commit(reads.prepareMarks(8));
    long checkpointAfterUndo = stock.applyOrders().getNewCheckpoint();

    assertThat(reads.validateRead(reads.createRead(7).setCheckpoint(checkpointBeforeUndo)))
        .isEqualTo(ReadResult.READ_STALE);
    assertThat(reads.validateRead(reads.createRead(8).setCheckpoint(checkpointBeforeUndo)))
        .isEqualTo(ReadResult.READ_VALID);
    assertThat(
            reads.validateRead(
                reads.createRead(7).setPosition(0).setCheckpoint(checkpointAfterUndo)))
        .isEqualTo(ReadResult.READ_VALID);
  }

  @Test
  void newCheckpointPrecedesTheDeletionOfABarrierInABatchWithAnUndo() {
    bindDatabase();
    long transactionId = stock.prepare(1);
    cluster.rollBack(transactionId);
    OrderBatch undo = stock.receiveOrders();
    stock.report(
        undo,
        OrderReport.newBuilder()
            .addAppliedBranches(
                BranchReference.newBuilder()
                    .setTransactionId(transactionId)
                    .setBranchId(stock.getBranchId())));
    cluster.rollBack(stock.prepare(2));

    OrderBatch deletion = stock.applyOrders();

    assertThat(deletion.getUndosList()).hasSize(1);
    assertThat(deletion.getEndedBranchesList()).hasSize(1);
    assertThat(deletion.getNewCheckpoint()).isGreaterThan(undo.getFinalCheckpoint());
  }

  @Test
  void electionIsNeverTakenForAForcedRecovery() {
    stock.group.forceRecovery(WALL_TIME_MS + 250);
    long recoveryIndex = stock.group.coordinator.getState().getRecoveryIndex();

    for (int count = 0; count < 300; count++) {
      stock.group.electLeader();
    }

    assertThat(stock.group.coordinator.getState().getRecoveryIndex()).isEqualTo(recoveryIndex);
  }

  /** Returns the checkpoint that the database stored after the backup of the log. */
  private long restoreLogWithPendingUndo() throws IOException {
    long checkpoint = bindDatabase();
    cluster.rollBack(stock.prepare(1));
    cluster.runFor(100);
    TestGroup backup = new TestCluster().getGroup(1);
    backup.copyState(stock.group);
    for (int key = 2; key < 10; key++) {
      cluster.rollBack(stock.prepare(key));
      checkpoint = Math.max(checkpoint, stock.applyOrders().getFinalCheckpoint());
    }
    stock.group.copyState(backup);
    stock.group.electLeader();
    cluster.runFor(100);
    return checkpoint;
  }

  private ResourceChange retireResource(boolean discardsOrders) {
    ResourceChange change =
        stock.group.coordinator.getInspector().retireResource(stock.resource, discardsOrders);
    cluster.runUntilIdle();
    return change;
  }

  /** Returns the first checkpoint. */
  private long bindDatabase() {
    assertThat(claimDatabase(stock, SERVER_ID, ENDPOINT_ID, 0).getStatus()).isEqualTo(Status.OK);
    return stock.applyOrders().getNewCheckpoint();
  }

  private static Call claimDatabase(
      TestInstance instance, long serverId, long endpointId, long checkpoint) {
    return sendAttach(
        instance,
        AttachRequest.newBuilder()
            .setServerId(serverId)
            .setClaim(
                DatabaseClaim.newBuilder().setEndpointId(endpointId).setCheckpoint(checkpoint)));
  }

  private static Call sendAttach(TestInstance instance, AttachRequest.Builder attach) {
    return instance.call(
        (batch, id) ->
            batch.addAttaches(attach.setRequestId(id).setResourceName(instance.resource.value())));
  }
}
