package dev.quorate.coordinator;

import static dev.quorate.coordinator.TestInstance.WAIT_MS;
import static dev.quorate.coordinator.TestInstance.createKeys;
import static dev.quorate.coordinator.TestReads.getReadResult;
import static dev.quorate.protocol.wire.ReadResult.READ_STALE;
import static dev.quorate.protocol.wire.ReadResult.READ_STALE_AFTER_OTHER_BRANCH;
import static dev.quorate.protocol.wire.ReadResult.READ_UNDECIDED;
import static dev.quorate.protocol.wire.ReadResult.READ_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cases of V1 to V7 that {@link ReadValidationPropertiesTest} does not generate. */
class ReadValidationTest {
  private static final LockKey TABLE = LockKey.inNamespace("stock").build();
  private static final long TABLE_MARK = MarkHashes.hashTable(TABLE, 7);
  private static final long TABLE_PATTERN = MarkHashes.hashTable(TABLE);
  private static final long VALUE_MARK = 42;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestReads reads = new TestReads(stock);

  @Test
  void acquireWithoutWaitIsDeclinedForAnUndecidedReadAndLeavesNoMark() {
    reads.prepareMarks(TABLE_MARK);
    long reader = cluster.begin();

    Call call =
        stock.acquire(
            reads
                .createAcquire(reader, VALUE_MARK)
                .setWaitMs(0)
                .addReads(reads.createRead(VALUE_MARK))
                .addReads(reads.createRead(TABLE_PATTERN)));

    assertThat(call.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(call.getReply().getReadResultsList()).containsExactly(READ_VALID, READ_UNDECIDED);
    assertThat(reads.validateRead(reads.createRead(VALUE_MARK))).isEqualTo(READ_VALID);
    stock.vote(reader, Vote.READ_ONLY);
    assertThat(cluster.commit(reader).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void readFromBeforeForcedRecoveryStaysStale() {
    Read.Builder lostRead =
        reads.createRead(VALUE_MARK).setPosition(stock.group.getAppliedIndex() + 20);

    stock.group.forceRecovery(1_800_000_000_000L);
    TestReads recovered = new TestReads(cluster.connectInstance(1));
    while (stock.group.getAppliedIndex() <= lostRead.getPosition()) {
      recovered.prepareMarks(TABLE_MARK);
    }

    assertThat(recovered.validateRead(lostRead)).isEqualTo(READ_STALE);
    long position = stock.group.coordinator.getState().getAppliedIndex();
    assertThat(recovered.validateRead(lostRead.setPosition(position))).isEqualTo(READ_VALID);
  }

  @Test
  void readThatIsStaleOnArrivalDoesNotQueue() {
    Read.Builder read = reads.createRead(VALUE_MARK);
    reads.undoTransaction(reads.prepareMarks(VALUE_MARK));
    stock.prepare(1);

    Call call =
        stock.acquire(
            reads.createAcquire(cluster.begin()).addAllWriteKeys(createKeys(1)).addReads(read));

    assertThat(call.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(getReadResult(call)).isEqualTo(READ_STALE);
  }

  @Test
  void readerOfAHotRowDependsOnItsHolderAndNotOnTheQueue() {
    long holder = stock.prepare(1);
    long queued = cluster.begin();
    stock.lock(queued, 1);
    Call call =
        stock.acquire(
            reads
                .createAcquire(cluster.begin())
                .addAllWriteKeys(createKeys(1))
                .addReads(reads.createRead().addAllLockKeys(createKeys(1))));

    cluster.commit(holder);
    assertThat(call.isAnswered()).isFalse();
    stock.vote(queued, Vote.PREPARED);
    reads.undoTransaction(queued);

    assertThat(call.getStatus()).isEqualTo(Status.OK);
    assertThat(getReadResult(call)).isEqualTo(READ_VALID);
  }

  @Test
  void readDoesNotDependOnAReservation() {
    reads.prepareBranch(reads.createAcquire(cluster.begin()).addAllReservationKeys(createKeys(1)));

    assertThat(
            reads.validateRead(
                reads.createRead(MarkHashes.EVERY_TABLE).addAllLockKeys(createKeys(1))))
        .isEqualTo(READ_VALID);
  }

  @Test
  void rolledBackDependencyIsAwaitedUntilItsUndoIsApplied() {
    long writer = reads.prepareMarks(VALUE_MARK);
    cluster.rollBack(writer);

    Call call =
        stock.acquire(reads.createAcquire(cluster.begin()).addReads(reads.createRead(VALUE_MARK)));
    assertThat(call.isAnswered()).isFalse();
    stock.applyOrders();

    assertThat(call.getStatus()).isEqualTo(Status.OK);
    assertThat(getReadResult(call)).isEqualTo(READ_STALE);
  }

  @Test
  void staleReadReportsAnotherBranchWheneverThatWasGranted() {
    long reader = cluster.begin();
    stock.acquire(reads.createAcquire(reader).setBranchId(1));
    CheckLocksRequest.Builder check =
        CheckLocksRequest.newBuilder()
            .setTransactionId(reader)
            .setBranchId(1)
            .addReads(reads.createRead(VALUE_MARK));
    reads.undoTransaction(reads.prepareMarks(VALUE_MARK));
    assertThat(getReadResult(reads.sendCheck(check))).isEqualTo(READ_STALE);

    check.setBranchId(2);

    assertThat(getReadResult(reads.sendCheck(check))).isEqualTo(READ_STALE_AFTER_OTHER_BRANCH);
  }

  @Test
  void snapshotKeepsTheMarksAndRaisesTheFloor() throws IOException {
    Read.Builder earlierRead = reads.createRead(VALUE_MARK);
    long writer = reads.prepareMarks(TABLE_MARK);
    Read.Builder laterRead = reads.createRead(VALUE_MARK);
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    stock.group.coordinator.captureSnapshot().writeTo(snapshot);

    stock.group.coordinator.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())).run();
    stock.group.electLeader();

    TestReads restored = new TestReads(cluster.connectInstance(1));
    assertThat(restored.validateRead(earlierRead)).isEqualTo(READ_STALE);
    assertThat(restored.validateRead(laterRead)).isEqualTo(READ_VALID);
    assertThat(restored.validateRead(reads.createRead(TABLE_PATTERN))).isEqualTo(READ_UNDECIDED);
    Call ofOtherBranch =
        restored.sendCheck(
            CheckLocksRequest.newBuilder().setTransactionId(writer).addReads(earlierRead));
    assertThat(getReadResult(ofOtherBranch)).isEqualTo(READ_STALE_AFTER_OTHER_BRANCH);
  }

  @Test
  void evictionRaisesTheFloor() {
    Read.Builder ofUndoneMark = reads.createRead(TABLE_PATTERN);
    Read.Builder ofUnusedMark = reads.createRead(VALUE_MARK);
    reads.undoTransaction(reads.prepareMarks(TABLE_MARK));
    assertThat(reads.validateRead(ofUnusedMark)).isEqualTo(READ_VALID);

    reads.undoTransaction(reads.prepareMarks(LongStream.range(1_000, 301_000).toArray()));

    assertThat(reads.validateRead(ofUndoneMark)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(ofUnusedMark)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(reads.createRead(TABLE_PATTERN))).isEqualTo(READ_VALID);
  }

  @Test
  void resourceThatIsRegisteredAgainDoesNotValidateEarlierReads() {
    Read.Builder read = reads.createRead(VALUE_MARK);
    reads.undoTransaction(reads.prepareMarks(VALUE_MARK));
    stock.group.electLeader();
    cluster.runFor(3_000);
    assertThat(
            stock.group.coordinator.getInspector().retireResource(stock.resource, false).refusal())
        .isNullOrEmpty();
    cluster.runUntilIdle();
    assertThat(stock.group.coordinator.getStatistics().resources()).isEmpty();

    TestReads successor = new TestReads(cluster.connectInstance(1));

    assertThat(successor.validateRead(read)).isEqualTo(READ_STALE);
    assertThat(successor.validateRead(successor.createRead(VALUE_MARK))).isEqualTo(READ_VALID);
  }

  @Test
  void refusalNamesTheLimitOnReadsOfEveryTable() {
    long[] patterns = LongStream.generate(() -> MarkHashes.EVERY_TABLE).limit(1_001).toArray();

    assertThat(reads.checkRead(reads.createRead(patterns), 0).getReply().getDetail())
        .contains("1001 reads of every table");
  }

  @Test
  void positionBeyondTheLogIsStale() {
    assertThat(reads.validateRead(reads.createRead(VALUE_MARK).setPosition(1_000)))
        .isEqualTo(READ_STALE);
  }

  @Test
  void leaderWithoutAQuorumValidatesNothing() {
    reads.prepareMarks(TABLE_MARK);
    stock.group.isQuorumLost = true;

    Call check = reads.checkRead(reads.createRead(VALUE_MARK), 0);
    Call declined =
        stock.acquire(
            reads
                .createAcquire(cluster.begin())
                .setWaitMs(0)
                .addReads(reads.createRead(VALUE_MARK))
                .addReads(reads.createRead(TABLE_PATTERN)));

    assertThat(Stream.of(check, declined)).noneMatch(Call::isAnswered);
  }

  @Test
  void waitForADependencyEndsAtItsTimeoutOrWithItsTransaction() {
    long writer = reads.prepareMarks(VALUE_MARK);
    Read.Builder read = reads.createRead(VALUE_MARK);
    long cancelledId = cluster.begin();
    Call cancelled = stock.acquire(reads.createAcquire(cancelledId).addReads(read));
    Call timedOut = stock.acquire(reads.createAcquire(cluster.begin()).addReads(read));
    Call check = reads.checkRead(read, WAIT_MS);
    assertThat(stock.getStatistics().waiterCount()).isEqualTo(3);
    assertThat(stock.group.coordinator.getInspector().listLockWaits(10))
        .hasSize(2)
        .allSatisfy(wait -> assertThat(wait.blockerTransactionIds()).containsExactly(writer));

    cluster.rollBack(cancelledId);
    assertThat(cancelled.getStatus()).isEqualTo(Status.TRANSACTION_CLOSED);
    cluster.runFor(WAIT_MS);

    assertThat(timedOut.getStatus()).isEqualTo(Status.LOCK_WAIT_TIMEOUT);
    assertThat(getReadResult(check)).isEqualTo(READ_UNDECIDED);
    assertThat(stock.getStatistics().waiterCount()).isZero();
  }

  @Test
  void deadlockOfAReadAndALockAcrossGroupsHasOneVictimWithoutAnyTimer() {
    TestInstance orders = cluster.connectInstance(2);
    long writer = reads.prepareMarks(TABLE_MARK);
    long reader = orders.prepare(1);

    Call lockWait = orders.lock(writer, 1);
    Call readWait =
        stock.acquire(reads.createAcquire(reader).addReads(reads.createRead(TABLE_PATTERN)));

    assertThat(Stream.of(lockWait, readWait).filter(Call::isAnswered).map(Call::getStatus))
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void laterHolderOfAMarkMayWaitForTheReaderWithoutADeadlock() {
    TestInstance orders = cluster.connectInstance(2);
    long writer = reads.prepareMarks(TABLE_MARK);
    long reader = orders.prepare(1);
    Call readWait =
        stock.acquire(reads.createAcquire(reader).addReads(reads.createRead(TABLE_PATTERN)));
    Call lockWait = orders.lock(reads.prepareMarks(TABLE_MARK), 1);

    cluster.commit(writer);

    assertThat(readWait.getStatus()).isEqualTo(Status.OK);
    assertThat(lockWait.isAnswered()).isFalse();
  }

  @Test
  void checkListsTheKeysOfOtherTransactions() {
    long own = stock.prepare(1);
    stock.prepare(2);
    stock.reserve(cluster.begin(), 4);

    Call check =
        reads.sendCheck(
            CheckLocksRequest.newBuilder()
                .setTransactionId(own)
                .addAllKeys(createKeys(1, 2, 3, 4)));

    assertThat(check.getReply().getLockedKeyIndexesList()).containsExactly(1, 3);
  }

  @Test
  void checkWaitsOnlyForTheHoldersOfItsKeysOnArrival() {
    long writer = stock.prepare(1);
    long reserver =
        reads.prepareBranch(
            reads.createAcquire(cluster.begin()).addAllReservationKeys(createKeys(2)));
    Call check =
        reads.sendCheck(
            CheckLocksRequest.newBuilder().addAllKeys(createKeys(1, 2)).setWaitMs(WAIT_MS));
    stock.reserve(cluster.begin(), 2);

    reads.undoTransaction(writer);
    assertThat(check.isAnswered()).isFalse();
    cluster.commit(reserver);

    assertThat(check.getReply().getLockedKeyIndexesList()).containsExactly(1);
  }

  @Test
  void refusalNamesTheLimitOnMarks() {
    long[] marks = LongStream.range(2, 2 + Limits.MAX_MARK_COUNT).toArray();
    Call tooLarge = stock.acquire(reads.createAcquire(cluster.begin(), marks).addMarks(TABLE_MARK));
    Call tooMany = stock.acquire(reads.createAcquire(reads.prepareMarks(marks), TABLE_MARK));

    assertThat(Stream.of(tooLarge, tooMany))
        .allSatisfy(
            call -> {
              assertThat(call.getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
              assertThat(call.getReply().getDetail()).contains("marks", "400000");
            });
  }

  @Test
  void declinedBranchCannotVoteBeforeItIsAMember() {
    stock.prepare(1);
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    Call declined =
        stock.acquire(
            stock.createAcquire(transactionId).setWaitMs(0).addAllWriteKeys(createKeys(1)));
    assertThat(declined.isAnswered()).isFalse();

    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(500);

    assertThat(declined.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    stock.vote(transactionId, Vote.READ_ONLY);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }
}
