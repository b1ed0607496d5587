package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator's open bugs, which the README lists. Each test fails on its last assertion. */
class KnownIssueTest {
  private static final long MARK = 77;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void transactionIdAloneDoesNotPermitARollback() {
    long transactionId = stock.prepare(1);

    cluster.connectToHome().decide(transactionId, RollbackCause.BRANCH_FAILED);

    assertThat(queryOutcome(transactionId)).isEqualTo(Status.UNDECIDED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void locksOfOneUnreachableDatabaseLeaveMemoryForBegins() {
    TestCluster small = new TestCluster(CoordinatorSettings.DEFAULTS, 2 << 20);
    TestInstance instance = small.connectInstance(1);
    List<Long> transactionIds = IntStream.range(0, 50).mapToObj(_ -> small.begin()).toList();
    for (int index = 0; index < transactionIds.size(); index++) {
      instance.lock(
          transactionIds.get(index), IntStream.range(1_000 * index, 1_000 * (index + 1)).toArray());
      instance.vote(transactionIds.get(index), Vote.PREPARED);
    }
    transactionIds.forEach(small::rollBack);

    Reply begin = small.connectToHome().begin(TestCluster.TIMEOUT_MS).getReply();

    assertThat(begin.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void repeatedRequestDoesNotCountItsOwnGrant() {
    long transactionId = cluster.begin();
    int[] rows = IntStream.range(0, Limits.MAX_KEY_COUNT).toArray();
    stock.lock(transactionId, rows);

    assertThat(stock.lock(transactionId, rows).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void waitingReadsDoNotDeadlockAfterAFailover() {
    new TestReads(stock).prepareMarks(MARK);
    List<Long> readerIds = List.of(cluster.begin(), cluster.begin());
    startReads(readerIds);

    stock.group.electLeader();

    assertThat(startReads(readerIds)).noneMatch(Call::isAnswered);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deadlockBehindManyReserversHasAVictim() {
    List<Long> reserverIds = IntStream.range(0, 200).mapToObj(_ -> cluster.begin()).toList();
    reserverIds.forEach(id -> stock.reserve(id, 1));
    long writerId = cluster.begin();
    stock.lock(writerId, 2);

    List<Call> waits = List.of(stock.lock(writerId, 1), stock.lock(reserverIds.getLast(), 2));
    cluster.runFor(TestInstance.WAIT_MS / 2);

    assertThat(waits).anyMatch(Call::isAnswered);
  }

  private List<Call> startReads(List<Long> readerIds) {
    TestReads reads = new TestReads(cluster.connectInstance(1));
    List<Call> calls = new ArrayList<>();
    for (long readerId : readerIds) {
      calls.add(
          reads
              .instance()
              .acquire(reads.createAcquire(readerId, MARK).addReads(reads.createRead(MARK))));
    }
    return calls;
  }

  private Status queryOutcome(long transactionId) {
    return cluster.connectToHome().queryOutcome(transactionId).getStatus();
  }
}
