package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.ArrivalIndex;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that a client sends again after a reconnect or a failover. */
class RepeatedRequestTest {
  private static final long MARK = 77;
  private static final LockKey TABLE = LockKey.inNamespace("table").build();

  private final TestCluster cluster = new TestCluster();
  private TestInstance stock = cluster.connectInstance(1);
  private TestReads reads = new TestReads(stock);

  @Test
  void grantedRequestDoesNotCountItsOwnKeysOrMarks() {
    AcquireRequest.Builder request =
        reads
            .createAcquire(
                cluster.begin(), LongStream.rangeClosed(1, Limits.MAX_MARK_COUNT).toArray())
            .addAllWriteKeys(
                TestInstance.createKeys(IntStream.range(0, Limits.MAX_KEY_COUNT).toArray()));
    stock.acquire(request);

    assertThat(stock.acquire(request).getStatus()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedRequestsKeepTheirWaitersAndOrder(boolean isFailover) {
    long holderId = stock.prepare(1);
    List<Long> waiterIds = IntStream.range(0, 20).mapToObj(_ -> cluster.begin()).toList();
    waiterIds.forEach(id -> stock.lock(id, 1));
    cluster.runFor(1_500);

    reconnect(isFailover);
    List<Call> calls =
        waiterIds.reversed().stream()
            .map(
                id ->
                    stock.acquire(
                        stock
                            .createAcquire(id)
                            .addAllWriteKeys(TestInstance.createKeys(1))
                            .setWaitMs(1_000)))
            .toList()
            .reversed();
    cluster.runFor(900);

    assertThat(stock.getStatistics().waiterCount()).isEqualTo(20);
    cluster.commit(holderId);
    for (int index = 0; index < calls.size(); index++) {
      assertThat(calls.get(index).getStatus()).isEqualTo(Status.OK);
      stock.vote(waiterIds.get(index), Vote.PREPARED);
      cluster.commit(waiterIds.get(index));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingReadIgnoresHoldersAfterItsFirstArrival(boolean isFailover) {
    long writerId = reads.prepareMarks(MARK);
    List<Long> readerIds = List.of(cluster.begin(), cluster.begin());
    readerIds.forEach(id -> stock.acquire(reads.createAcquire(id, MARK + 1)));
    List<AcquireRequest.Builder> requests = new ArrayList<>();
    for (long readerId : readerIds) {
      requests.add(reads.createAcquire(readerId, MARK).addReads(reads.createRead(MARK)));
      stock.acquire(requests.getLast());
      requests.getLast().setFirstArrivalIndex(getLastArrivalIndex());
    }

    reconnect(isFailover);
    List<Call> calls = requests.stream().map(stock::acquire).toList();
    cluster.runFor(500);
    assertThat(calls).noneMatch(Call::isAnswered);

    cluster.commit(writerId);
    cluster.runFor(100);
    assertThat(calls.getFirst().getStatus()).isEqualTo(Status.OK);
    assertThat(TestReads.getReadResult(calls.getFirst())).isEqualTo(ReadResult.READ_VALID);
    assertThat(calls.getLast().isAnswered()).isFalse();

    reads.undoTransaction(readerIds.getFirst());
    assertThat(TestReads.getReadResult(calls.getLast())).isEqualTo(ReadResult.READ_STALE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterWriterThatIsUndoneBeforeTheRepetitionLeavesAReadValid(boolean isFailover) {
    CheckLocksRequest.Builder check = createRepeatedCheck(createReadOfRowAndMarks());
    for (int count = 0; count < 3; count++) {
      reads.undoTransaction(reads.prepareMarks(MARK, MarkHashes.hashTable(TABLE, 1)));
      reads.undoTransaction(stock.prepare(1));
    }
    reconnect(isFailover);

    assertThat(validateCheck(check)).isEqualTo(ReadResult.READ_VALID);
    assertThat(validateCheck(check.clearFirstArrivalIndex())).isEqualTo(ReadResult.READ_STALE);
  }

  /** 10,000 later marks displace the earlier writer from the recent undos. */
  @ParameterizedTest
  @CsvSource({"mark, 1", "table, 1", "row, 1", "undeclared, 1", "mark, 10000"})
  void earlierWriterThatIsUndoneBeforeTheRepetitionMakesAReadStale(String kind, int markCount) {
    Read.Builder read = createReadOfRowAndMarks();
    long writerId = cluster.begin();
    stock.acquire(
        switch (kind) {
          case "mark" -> reads.createAcquire(writerId, MARK);
          case "table" -> reads.createAcquire(writerId, MarkHashes.hashTable(TABLE, 1));
          case "row" -> reads.createAcquire(writerId).addAllWriteKeys(TestInstance.createKeys(1));
          default -> stock.createAcquire(writerId);
        });
    CheckLocksRequest.Builder check = createRepeatedCheck(read);
    reads.undoTransaction(reads.prepareBranch(reads.createAcquire(writerId, MARK + 1)));
    reads.undoTransaction(reads.prepareMarks(LongStream.range(MARK, MARK + markCount).toArray()));

    assertThat(validateCheck(check)).isEqualTo(ReadResult.READ_STALE);
  }

  @Test
  void confirmBeforeTheRepetitionMakesAReadOfItsCounterStale() {
    long counter = MarkHashes.hashCounter(TABLE);
    long writerId = cluster.begin();
    stock.acquire(reads.createAcquire(writerId, counter));
    CheckLocksRequest.Builder check = createRepeatedCheck(reads.createRead(counter));
    stock.vote(writerId, Vote.PREPARED_DEFERRED);
    cluster.commit(writerId);
    while (stock.getStatistics().lockHoldingBacklogCount() > 0) {
      stock.applyOrders();
    }

    assertThat(validateCheck(check)).isEqualTo(ReadResult.READ_STALE);
  }

  private Read.Builder createReadOfRowAndMarks() {
    return reads
        .createRead(MARK, MarkHashes.hashTable(TABLE))
        .addAllLockKeys(TestInstance.createKeys(1));
  }

  private CheckLocksRequest.Builder createRepeatedCheck(Read.Builder read) {
    return CheckLocksRequest.newBuilder()
        .addReads(read)
        .setFirstArrivalIndex(cluster.getGroup(1).getAppliedIndex());
  }

  private ReadResult validateCheck(CheckLocksRequest.Builder check) {
    return TestReads.getReadResult(reads.sendCheck(check));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingCheckIgnoresOnlyHoldersThatAreKnownToBeLater(boolean isSnapshotLoaded)
      throws IOException {
    long writerId = reads.prepareMarks(MARK);
    CheckLocksRequest.Builder check =
        CheckLocksRequest.newBuilder().addReads(reads.createRead(MARK)).setWaitMs(1_000);
    reads.sendCheck(check);
    check.setFirstArrivalIndex(getLastArrivalIndex());
    reads.prepareMarks(MARK);

    if (isSnapshotLoaded) {
      cluster.replaceLeader(1);
      check.getReadsBuilder(0).setPosition(cluster.getGroup(1).getAppliedIndex());
    }
    reconnect(/* isFailover= */ true);
    Call call = reads.sendCheck(check);
    cluster.commit(writerId);
    cluster.runFor(1_100);

    assertThat(TestReads.getReadResult(call))
        .isEqualTo(isSnapshotLoaded ? ReadResult.READ_UNDECIDED : ReadResult.READ_VALID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheUndoOfAnEarlierHolderMakesAWaitingReadStale(boolean isEarlierHolderUndone) {
    long earlierId = reads.prepareMarks(MARK);
    CheckLocksRequest.Builder check =
        CheckLocksRequest.newBuilder().addReads(reads.createRead(MARK)).setWaitMs(3_000);
    reads.sendCheck(check);
    check.setFirstArrivalIndex(getLastArrivalIndex());
    long laterId = reads.prepareMarks(MARK);

    reconnect(/* isFailover= */ true);
    Call call = reads.sendCheck(check);
    reads.undoTransaction(laterId);
    assertThat(call.isAnswered()).isFalse();
    if (isEarlierHolderUndone) {
      reads.undoTransaction(earlierId);
    } else {
      cluster.commit(earlierId);
    }

    assertThat(TestReads.getReadResult(call))
        .isEqualTo(isEarlierHolderUndone ? ReadResult.READ_STALE : ReadResult.READ_VALID);
  }

  @Test
  void leaderWithoutAQuorumReportsNoArrivalIndex() {
    reads.prepareMarks(MARK);
    stock.group.isQuorumLost = true;

    reads.checkRead(reads.createRead(MARK), 1_000);

    assertThat(getLastArrivalIndex()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void hundredsOfLaterUndosBeforeTheRepetitionLeaveAReadValid() {
    CheckLocksRequest.Builder check = createRepeatedCheck(reads.createRead(MARK));
    for (int count = 0; count < 400; count++) {
      reads.undoTransaction(reads.prepareMarks(MARK));
    }

    assertThat(validateCheck(check)).isEqualTo(ReadResult.READ_VALID);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void readThatIsRepeatedAtALeaderWithANewSnapshotIsValid() throws IOException {
    CheckLocksRequest.Builder check = createRepeatedCheck(reads.createRead(MARK));
    reads.prepareMarks(MARK + 1);

    cluster.replaceLeader(1);
    reconnect(/* isFailover= */ true);

    assertThat(validateCheck(check)).isEqualTo(ReadResult.READ_VALID);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void readThatIsRepeatedBeforeItsArrivalIsReportedIgnoresLaterHolders() {
    long writerId = reads.prepareMarks(MARK);
    CheckLocksRequest.Builder check =
        CheckLocksRequest.newBuilder().addReads(reads.createRead(MARK)).setWaitMs(1_000);
    stock.group.isQuorumLost = true;
    reads.sendCheck(check);
    check.setFirstArrivalIndex(getLastArrivalIndex());
    stock.group.isQuorumLost = false;
    reconnect(/* isFailover= */ true);
    reads.prepareMarks(MARK);

    Call call = reads.sendCheck(check);
    cluster.commit(writerId);
    cluster.runFor(1_100);

    assertThat(TestReads.getReadResult(call)).isEqualTo(ReadResult.READ_VALID);
  }

  private long getLastArrivalIndex() {
    return stock.lastFrame.getArrivalIndexesList().stream()
        .map(ArrivalIndex::getIndex)
        .findAny()
        .orElse(0L);
  }

  private void reconnect(boolean isFailover) {
    if (isFailover) {
      cluster.getGroup(1).electLeader();
    }
    stock = cluster.connectInstance(1);
    reads = new TestReads(stock);
  }
}
