package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends ClientFixture {
  @Test
  void commitOfRolledBackTransactionFails() {
    cluster.scripts[0].commitStatus = Status.ROLLED_BACK;
    assertThat(getFailure(beginTransaction().commitAsync()))
        .isInstanceOf(TransactionRolledBackException.class);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"COMMITTED", "ROLLED_BACK", "UNRECOGNIZED"})
  void replyWithoutLoggedOutcomeIsUnknown(Status status) {
    cluster.scripts[0].commitStatus = status;
    assertThat(getFailure(beginTransaction().commitAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void unansweredCommitIsUnknownAndQueryable() {
    cluster.scripts[0].commitStatus = null;
    cluster.scripts[0].outcomeStatus = Status.COMMITTED;
    GlobalTransaction transaction = beginTransaction();

    assertThat(getFailure(transaction.commitAsync())).isInstanceOf(OutcomeUnknownException.class);
    assertThat(getResult(client.queryOutcomeAsync(transaction.getId())))
        .isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void outcomeOfForeignIdIsExpired() {
    assertThat(getResult(client.queryOutcomeAsync(TransactionIds.create(99, 1))))
        .isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void rollbackAfterCommitFails() {
    cluster.scripts[0].rollbackStatus = Status.COMMITTED;
    assertThat(getFailure(beginTransaction().rollbackAsync()).getCode())
        .isEqualTo(ErrorCode.ALREADY_COMMITTED);
  }

  @Test
  void commitOfRollbackOnlyContextRequestsRollback() {
    GlobalTransaction transaction = beginTransaction();
    transaction.getContext().markRollbackOnly();

    assertThat(getFailure(transaction.commitAsync()))
        .isInstanceOf(TransactionRolledBackException.class);
    assertThat(cluster.listRequests(RequestBatch::getDecidesList))
        .extracting(DecideRequest::getRollbackCause)
        .containsExactly(RollbackCause.BRANCH_FAILED);
  }

  @Test
  void closeRollsBackOnlyWithoutEarlierDecision() {
    GlobalTransaction committed = beginTransaction();
    getResult(committed.commitAsync());
    committed.close();
    beginTransaction().close();
    cluster.runFor(10);

    assertThat(cluster.listRequests(RequestBatch::getDecidesList))
        .extracting(DecideRequest::hasRollbackCause)
        .containsExactly(false, true);
  }

  @Test
  void timeoutOutOfRangeIsRefused() {
    assertThatExceptionOfType(QuorateException.class)
        .isThrownBy(() -> client.begin(Duration.ofDays(1)))
        .withMessageContaining("timeout must be 1 to 3600000 ms")
        .returns(ErrorCode.LIMIT_EXCEEDED, QuorateException::getCode);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.begin(Duration.ZERO))
        .withMessageContaining("timeout must be 1 to 3600000 ms");
  }

  @Test
  void blockingCallOnEventLoopIsRefused() {
    assertThatIllegalStateException().isThrownBy(() -> client.begin(TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOutlastsLongOutage(boolean isExplicit) {
    GlobalTransaction transaction = getResult(client.beginAsync(Duration.ofMinutes(30)));
    cluster.scripts[0].rollbackStatus = null;
    if (isExplicit) {
      assertThat(getFailure(transaction.rollbackAsync()))
          .isInstanceOf(OutcomeUnknownException.class);
    }
    transaction.close();
    cluster.runFor(60_000);

    cluster.leaderFrames.clear();
    cluster.listOpenConnections().forEach(cluster::reset);
    cluster.runFor(1_000);

    assertThat(cluster.listRequests(RequestBatch::getDecidesList))
        .extracting(DecideRequest::getRollbackCause)
        .containsExactly(RollbackCause.REQUESTED);
  }

  @Test
  void closeRollsBackDespiteTheLimitOnPendingRequests() {
    client = cluster.connectClient(MockCluster.createConfig().setMaxPendingRequests(1), 0);
    GlobalTransaction transaction = beginTransaction();
    cluster.scripts[0].outcomeStatus = null;
    var unused = client.queryOutcomeAsync(transaction.getId());

    transaction.close();
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getDecidesList)).hasSize(1);
  }

  @Test
  void delayedBeginNeitherExtendsTheTimeoutNorUnderstatesTheRemainingTime() {
    beginTransaction();
    cluster.oneWayDelayNanos = Duration.ofMillis(40).toNanos();
    long startNanos = System.nanoTime();
    GlobalTransaction transaction = beginTransaction();

    assertThat(
            transaction.getContext().getRemainingTime().plusNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(TIMEOUT);
    cluster.runFor(TIMEOUT.toMillis() - 70);
    assertThat(getFailure(transaction.commitAsync()))
        .isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  void initiatorAcknowledgesOnlyTheOutcomesThatItsCallerHasLearned() {
    GlobalTransaction unknownCommit = beginTransaction();
    GlobalTransaction unknownRollback = getResult(client.beginAsync(Duration.ofMinutes(1)));
    cluster.scripts[0].commitStatus = null;
    cluster.scripts[0].rollbackStatus = null;
    getFailure(unknownCommit.commitAsync());
    getFailure(unknownRollback.rollbackAsync());
    cluster.scripts[0].commitStatus = Status.COMMITTED;
    cluster.scripts[0].rollbackStatus = Status.ROLLED_BACK;

    GlobalTransaction committed = beginTransaction();
    getResult(committed.commitAsync());
    cluster.runFor(1_000);

    assertThat(cluster.listRequests(RequestBatch::getAcknowledgedTransactionIdsList))
        .containsExactly(committed.getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outcomeOfAnAbandonedFutureIsNotAcknowledged(boolean isCommit) {
    GlobalTransaction cancelled = beginTransaction();
    GlobalTransaction timedOut = beginTransaction();

    (isCommit ? cancelled.commitAsync() : cancelled.rollbackAsync()).cancel(true);
    // This is how orTimeout completes the future.
    (isCommit ? timedOut.commitAsync() : timedOut.rollbackAsync())
        .completeExceptionally(new TimeoutException());
    cluster.runFor(1_000);

    assertThat(cluster.listRequests(RequestBatch::getDecidesList)).hasSize(2);
    assertThat(cluster.listRequests(RequestBatch::getAcknowledgedTransactionIdsList)).isEmpty();
  }

  @Test
  void cancelledCommitIsStillRequestedAndCloseRequestsNoRollback() {
    GlobalTransaction transaction = beginTransaction();

    transaction.commitAsync().cancel(true);
    transaction.close();
    cluster.runFor(100);

    assertThat(cluster.listRequests(RequestBatch::getDecidesList))
        .extracting(DecideRequest::hasRollbackCause)
        .containsExactly(false);
  }

  @Test
  void closingClientAcknowledgesItsOutcomes() {
    cluster.scripts[0].commitStatus = Status.ROLLED_BACK;
    GlobalTransaction refused = beginTransaction();
    GlobalTransaction closed = beginTransaction();
    getFailure(refused.commitAsync());
    closed.close();
    cluster.runFor(10);

    client.startClose();
    getResult(client.getTermination());

    assertThat(cluster.listRequests(RequestBatch::getAcknowledgedTransactionIdsList))
        .containsExactly(refused.getId(), closed.getId());
  }

  @Test
  void closingClientStopsWaitingForASilentLeaderToReceiveAcknowledgements() {
    getResult(beginTransaction().commitAsync());
    cluster.pauseNode(1);

    client.startClose();

    assertThat(cluster.measureMs(client::getTermination)).isLessThan(300);
  }
}
