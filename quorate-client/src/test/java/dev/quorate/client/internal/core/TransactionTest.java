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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
}
