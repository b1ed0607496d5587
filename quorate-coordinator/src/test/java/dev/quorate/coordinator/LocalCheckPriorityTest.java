package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Under overload, the checks of local queries follow all other requests. */
class LocalCheckPriorityTest {
  private static final long MARK = 7;
  private static final int CONGESTED_DELAY_MS = 50;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestReads reads = new TestReads(stock);

  @Test
  void checksAreNotDelayedWithoutCongestion() {
    List<Call> checks = sendChecks(5_000, 0);
    runTurns(2);

    assertThat(checks).allMatch(Call::isAnswered);
  }

  @Test
  void branchesAndLocalWritesOvertakeChecks() {
    long transactionId = cluster.begin();
    List<Call> checks = sendChecks(2_000, CONGESTED_DELAY_MS);

    stock.group.isPaused = true;
    Call acquire = stock.acquire(reads.createAcquire(transactionId, MARK));
    Call localWriteCheck = stock.checkLock(1);
    stock.group.isPaused = false;
    runTurns(10);

    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    assertThat(localWriteCheck.getStatus()).isEqualTo(Status.OK);
    assertThat(checks.getFirst().isAnswered()).isTrue();
    assertThat(checks.getLast().isAnswered()).isFalse();

    cluster.runFor(30);
    assertThat(checks).allMatch(Call::isAnswered);
    assertThat(TestReads.getReadResult(checks.getLast())).isEqualTo(ReadResult.READ_UNDECIDED);
  }

  @Test
  void lastingCongestionDelaysACheckByAtMost250Ms() {
    List<Call> checks = sendChecks(10_000, CONGESTED_DELAY_MS);
    for (long endMs = cluster.timeMs + 250; cluster.timeMs < endMs; ) {
      assertThat(checks.getLast().isAnswered()).isFalse();
      cluster.timeMs += 5;
      sendChecks(1, CONGESTED_DELAY_MS);
      runTurns(2);
    }

    assertThat(checks).allMatch(Call::isAnswered);
  }

  @Test
  void queueHasASizeLimit() {
    List<Call> checks = sendChecks(50_000, CONGESTED_DELAY_MS);
    runTurns(2);

    assertThat(checks.stream().filter(check -> !check.isAnswered()).count()).isBetween(1L, 16_384L);
  }

  /** Runs the resource group for {@code turnCount} turns, and the others until they are idle. */
  private void runTurns(int turnCount) {
    for (int count = 0; count < turnCount; count++) {
      stock.group.runTurn();
      stock.group.isPaused = true;
      cluster.runUntilIdle();
      stock.group.isPaused = false;
    }
  }

  private List<Call> sendChecks(int checkCount, long queueDelayMs) {
    List<Call> calls = new ArrayList<>();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    for (int index = 0; index < checkCount; index++) {
      Call call = stock.new Call();
      calls.add(call);
      batch.addLockChecks(
          CheckLocksRequest.newBuilder()
              .setRequestId(call.requestId)
              .setResourceId(stock.resource.computeId())
              .addReads(reads.createRead(MARK)));
    }
    stock.group.coordinator.handleRequests(stock, batch.build(), queueDelayMs);
    return calls;
  }
}
