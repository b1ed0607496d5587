package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.BusinessKeyHash;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's part of K1. */
class BusinessKeyTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);
  private static final long KEY = 0;

  private TestCluster cluster = new TestCluster(new CoordinatorSettings(RETENTION, 1_000, 250_000));
  private long nextToken;
  private int timeoutMs = TestCluster.TIMEOUT_MS;

  @Test
  void retryWaitsAndLearnsTheCommit() {
    long firstId = beginWithKey(KEY).getReply().getTransactionId();
    TestClient.Call retry = beginWithKey(KEY);
    assertThat(retry.isAnswered()).isFalse();

    commitTransaction(firstId, /* token= */ 1);

    for (Reply reply : List.of(retry.getReply(), beginWithKey(KEY).getReply())) {
      assertThat(reply.getStatus()).isEqualTo(Status.COMMITTED);
      assertThat(reply.getTransactionId()).isEqualTo(firstId);
      assertThat(reply.getTransactionSignature()).isZero();
    }
    assertThat(beginWithKey(KEY + 1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void keyOfAbandonedTransactionIsFreeAfterItsTimeout() {
    beginWithKey(KEY);
    TestClient.Call retry = beginWithKey(KEY);
    cluster.runFor(BusinessKey.MAX_LEADER_WAIT_MS + 100);
    assertThat(retry.getStatus()).isEqualTo(Status.UNDECIDED);

    cluster.runFor(TestCluster.TIMEOUT_MS);

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void beginsOfOneEntryStartOneTransaction() {
    cluster.getGroup(0).isPaused = true;
    TestClient.Call first = beginWithKey(KEY);
    TestClient.Call second = beginWithKey(KEY);
    cluster.getGroup(0).isPaused = false;
    cluster.runUntilIdle();
    assertThat(second.isAnswered()).isFalse();

    cluster.rollBack(first.getReply().getTransactionId());

    assertThat(second.getStatus()).isEqualTo(Status.ROLLED_BACK);
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void nextLeaderKnowsKeysFromSnapshotAndRepeatsTheirBegins() throws IOException {
    commitTransaction(beginWithKey(KEY).getReply().getTransactionId(), /* token= */ 1);
    long openId = beginWithKey(KEY + 1).getReply().getTransactionId();

    cluster.replaceLeader(0);

    nextToken--;
    Reply repetition = beginWithKey(KEY + 1).getReply();
    assertThat(repetition.getStatus()).isEqualTo(Status.OK);
    assertThat(repetition.getTransactionId()).isEqualTo(openId);
    assertThat(beginWithKey(KEY + 1).isAnswered()).isFalse();
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void keyExpiresWithItsOutcome() {
    commitTransaction(beginWithKey(KEY).getReply().getTransactionId(), /* token= */ 1);
    cluster.runFor(RETENTION.toMillis());
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.COMMITTED);

    cluster.runFor(RETENTION.toMillis());

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail(
      value = "Bounded memory cannot distinguish every former key from a new one",
      withExceptions = AssertionError.class)
  void repetitionAfterTheRetentionIsADuplicate() {
    commitTransaction(beginWithKey(KEY).getReply().getTransactionId(), /* token= */ 1);

    cluster.runFor(3 * RETENTION.toMillis());

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void fullMemoryRefusesOnlyNewKeys() {
    long budgetBytes = 512 << 10;
    cluster = new TestCluster(CoordinatorSettings.DEFAULTS, budgetBytes);
    long key = KEY;
    Reply reply = beginWithKey(key).getReply();
    while (reply.getStatus() == Status.OK && key < budgetBytes / 24) {
      commitTransaction(reply.getTransactionId(), nextToken);
      reply = beginWithKey(++key).getReply();
    }

    assertThat(reply.getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(reply.getDetail()).contains("outcome_retention");
    assertThat(cluster.memoryBudget.getUsedBytes())
        .isBetween(budgetBytes / 2, budgetBytes * 6 / 10);
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(cluster.commit(cluster.begin()).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void keysLeaveTheReserveThatABacklogHasLeft() {
    long budgetBytes = 512 << 10;
    cluster = new TestCluster(CoordinatorSettings.DEFAULTS, budgetBytes);
    cluster.memoryBudget.addUsedBytes(budgetBytes * 8 / 10);
    long key = KEY;
    Reply reply = beginWithKey(key).getReply();
    while (reply.getStatus() == Status.OK) {
      commitTransaction(reply.getTransactionId(), nextToken);
      reply = beginWithKey(++key).getReply();
    }

    assertThat(key).isGreaterThan(100);
    assertThat(cluster.memoryBudget.getUsedBytes()).isLessThan(budgetBytes * 95 / 100);
    assertThat(cluster.commit(cluster.begin()).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void retentionStartsAtTheCommitAndNotAtTheDeadline() {
    timeoutMs = 3_600_000;
    long transactionId = beginWithKey(KEY).getReply().getTransactionId();
    cluster.runFor(3 * RETENTION.toMillis());
    commitTransaction(transactionId, /* token= */ 1);
    cluster.runFor(RETENTION.toMillis() - 1_000);
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.COMMITTED);

    cluster.runFor(RETENTION.toMillis());

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void keyIsRefusedBeforeTheFormatSwitchAndInAnotherGroup() {
    cluster = TestCluster.startAtFormatVersion(FormatVersions.V3);
    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.INVALID_REQUEST);

    cluster.enableFormatVersion(FormatVersions.V4);

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
    assertThat(sendBegin(BusinessKeyHash.newBuilder().setHigh(1)).getStatus())
        .isEqualTo(Status.INVALID_REQUEST);
  }

  @Test
  void lateCopyFromAnEarlierConnectionTakesNoKey() {
    BeginRequest.Builder begin =
        BeginRequest.newBuilder()
            .setTimeoutMs(TestCluster.TIMEOUT_MS)
            .setInitiatorToken(7)
            .setTransactionToken(++nextToken);
    // The client releases its unanswered begin on the next connection.
    cluster.rollBack(sendRequest(begin.setConnectionEpoch(1)).getReply().getTransactionId());

    begin.setConnectionEpoch(0).setBusinessKey(BusinessKeyHash.newBuilder().setLow(KEY));
    assertThat(sendRequest(begin).getStatus()).isEqualTo(Status.INVALID_REQUEST);

    assertThat(beginWithKey(KEY).getStatus()).isEqualTo(Status.OK);
  }

  private TestClient.Call sendRequest(BeginRequest.Builder begin) {
    return cluster.connectToHome().call((batch, id) -> batch.addBegins(begin.setRequestId(id)));
  }

  private TestClient.Call beginWithKey(long key) {
    return sendBegin(BusinessKeyHash.newBuilder().setLow(key));
  }

  private TestClient.Call sendBegin(BusinessKeyHash.Builder hash) {
    BeginRequest.Builder begin =
        BeginRequest.newBuilder()
            .setTimeoutMs(timeoutMs)
            .setTransactionToken(++nextToken)
            .setBusinessKey(hash);
    return cluster.connectToHome().call((batch, id) -> batch.addBegins(begin.setRequestId(id)));
  }

  private void commitTransaction(long transactionId, long token) {
    DecideRequest.Builder commit =
        DecideRequest.newBuilder().setTransactionId(transactionId).setInitiatorToken(token);
    assertThat(
            cluster
                .connectToHome()
                .call((batch, id) -> batch.addDecides(commit.setRequestId(id)))
                .getStatus())
        .isEqualTo(Status.COMMITTED);
  }
}
