package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.DeclareRequest;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Rules D1 to D3, as clients see them. */
class DeclarationChangeTest {
  private static final int LONG_WAIT_MS = 60_000;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance proposer = cluster.connectInstance(1);

  @Test
  void everyInstanceReceivesAChange() {
    assertThat(proposeContent(proposer, "first", 0).getStatus()).isEqualTo(Status.OK);

    assertThat(stock.declarations.getContent()).isEqualTo("first");
    assertThat(cluster.connectInstance(1).declarations).isEqualTo(stock.declarations);
  }

  @Test
  void changeWaitsForTheUndoWhileAdmittedTransactionsContinue() {
    long holder = stock.prepare(1);
    Call change = proposeContent(proposer, "first", LONG_WAIT_MS);
    Call newcomer = stock.lock(cluster.begin(), 2);
    assertThat(
            stock
                .acquire(
                    stock
                        .createAcquire(holder)
                        .setBranchId(2)
                        .addAllWriteKeys(TestInstance.createKeys(3)))
                .getStatus())
        .isEqualTo(Status.OK);
    cluster.rollBack(holder);
    assertThat(change.isAnswered() || newcomer.isAnswered()).isFalse();

    stock.applyOrders();

    assertThat(change.getStatus()).isEqualTo(Status.OK);
    assertThat(newcomer.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void acquireOfTheFormerVersionIsDeclined() {
    long holder = stock.prepare(1);
    proposeContent(proposer, "first", LONG_WAIT_MS);
    Call deferred = stock.acquire(createVersionedAcquire(0));

    cluster.commit(holder);

    assertThat(deferred.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(stock.acquire(createVersionedAcquire(0)).getStatus())
        .isEqualTo(Status.LOCK_CONFLICT);
    assertThat(stock.getStatistics().lockedKeyCount()).isZero();
    assertThat(stock.acquire(createVersionedAcquire(stock.declarations.getVersion())).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void grantThatPrecedesTheChangeInTheLogPreventsIt() {
    long transactionId = cluster.begin();
    stock.group.isQuorumLost = true;
    Call acquire = stock.lock(transactionId, 1);
    Call change = proposeContent(proposer, "first", 0);
    stock.group.isQuorumLost = false;
    cluster.runFor(20);

    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    assertThat(change.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(stock.declarations.getVersion()).isZero();
  }

  @Test
  void onlyOneOfTwoCompetingChangesIsApplied() {
    long holder = stock.prepare(1);
    proposeContent(proposer, "first", LONG_WAIT_MS);
    Call second = proposeContent(stock, "second", LONG_WAIT_MS);

    cluster.commit(holder);

    assertThat(second.isAnswered()).isTrue();
    assertThat(stock.declarations.getContent()).isEqualTo("first");
  }

  @Test
  void longTransactionCausesOnePauseOfOneSecond() {
    long holder = cluster.connectToHome().begin(LONG_WAIT_MS).getReply().getTransactionId();
    stock.lock(holder, 1);
    stock.vote(holder, Vote.PREPARED);
    proposeContent(proposer, "first", LONG_WAIT_MS);
    cluster.runFor(1_010);

    for (int count = 0; count < 16; count++) {
      long transactionId = cluster.begin();
      assertThat(stock.lock(transactionId, 2).getStatus()).isEqualTo(Status.OK);
      stock.vote(transactionId, Vote.READ_ONLY);
      cluster.commit(transactionId);
      cluster.runFor(400);
    }
    cluster.commit(holder);
    assertThat(stock.declarations.getContent()).isEqualTo("first");
  }

  @Test
  void parkedUndoCausesNoPause() {
    long holder = stock.prepare(1);
    cluster.rollBack(holder);
    stock.report(
        stock.receiveOrders(),
        OrderReport.newBuilder()
            .addConflicts(
                UndoConflict.newBuilder().setTransactionId(holder).setDescription("row")));
    Call change = proposeContent(proposer, "first", 100);

    assertThat(stock.lock(cluster.begin(), 2).getStatus()).isEqualTo(Status.OK);
    cluster.runFor(110);
    assertThat(change.getReply().getDetail()).contains("1 are parked");
  }

  @Test
  void pauseEndsWithTheProposersConnection() {
    stock.prepare(1);
    proposeContent(proposer, "first", LONG_WAIT_MS);
    Call deferred = stock.lock(cluster.begin(), 2);
    assertThat(deferred.isAnswered()).isFalse();

    proposer.group.coordinator.handleConnectionClosed(proposer);
    cluster.runUntilIdle();

    assertThat(deferred.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void deferralTakesAtMostHalfOfALockWait() {
    stock.prepare(1);
    proposeContent(proposer, "first", LONG_WAIT_MS);
    Call waiting = stock.acquire(createVersionedAcquire(0).setWaitMs(200));
    Call withoutWait = stock.acquire(createVersionedAcquire(0).setWaitMs(0));

    cluster.runFor(60);
    assertThat(withoutWait.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(waiting.isAnswered()).isFalse();
    cluster.runFor(50);
    assertThat(waiting.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void snapshotHasTheDeclarations() throws IOException {
    proposeContent(proposer, "first", 0);
    proposeContent(proposer, "second", 0);

    cluster.replaceLeader(1);

    assertThat(stock.declarations.getPreviousVersion()).isPositive();
    assertThat(cluster.connectInstance(1).declarations).isEqualTo(stock.declarations);
  }

  @Test
  void equalContentGetsANewVersionBesideLocks() {
    proposeContent(proposer, "first", 0);
    long version = proposer.declarations.getVersion();
    stock.prepare(1);

    proposeContent(proposer, "first", 0);

    assertThat(proposer.declarations.getVersion()).isGreaterThan(version);
  }

  @Test
  void invalidProposalsAreRefused() {
    TestInstance beforeSwitch =
        TestCluster.startAtFormatVersion(FormatVersions.V3).connectInstance(1);

    assertThat(proposeContent(beforeSwitch, "first", 0).getStatus())
        .isEqualTo(Status.INVALID_REQUEST);
    assertThat(proposeContent(proposer, "a\tb", 0).getStatus()).isEqualTo(Status.INVALID_REQUEST);
    assertThat(
            proposeContent(proposer, "x".repeat(Limits.MAX_DECLARATION_BYTES + 1), 0).getStatus())
        .isEqualTo(Status.LIMIT_EXCEEDED);
  }

  private AcquireRequest.Builder createVersionedAcquire(long version) {
    return stock
        .createAcquire(cluster.begin())
        .addAllWriteKeys(TestInstance.createKeys(2))
        .setDeclarationsVersion(version);
  }

  private static Call proposeContent(TestInstance instance, String content, int waitMs) {
    return instance.call(
        (batch, id) ->
            batch.addDeclares(
                DeclareRequest.newBuilder()
                    .setRequestId(id)
                    .setResourceId(instance.resource.computeId())
                    .setExpectedVersion(instance.declarations.getVersion())
                    .setContent(content)
                    .setWaitMs(waitMs)));
  }
}
