package dev.quorate.coordinator;

import static dev.quorate.coordinator.TestInstance.createKeys;
import static dev.quorate.coordinator.TestReads.getReadResult;
import static dev.quorate.protocol.wire.ReadResult.READ_UNDECIDED;
import static dev.quorate.protocol.wire.ReadResult.READ_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Status;
import org.junit.jupiter.api.Test;

/** Rule V12: a pause of new writers gives a read an instant without undecided ones. */
class WriterPauseTest {
  private static final LockKey TABLE = LockKey.inNamespace("stock").build();
  private static final long TABLE_MARK = MarkHashes.hashTable(TABLE, 7);
  private static final long OTHER_MARK =
      MarkHashes.hashTable(LockKey.inNamespace("orders").build(), 7);

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestReads reads = new TestReads(stock);

  @Test
  void pauseDefersOnlyNewWritersUntilAllItsReadersHaveRun() {
    long holder = reads.prepareMarks(TABLE_MARK);
    Call first = requestPause(1);
    Call second = requestPause(2);
    Call newWriter = acquireMark(cluster.begin(), TABLE_MARK);

    assertThat(acquireMark(holder, TABLE_MARK).getStatus()).isEqualTo(Status.OK);
    assertThat(acquireMark(cluster.begin(), OTHER_MARK).getStatus()).isEqualTo(Status.OK);
    assertThat(first.isAnswered()).isFalse();
    cluster.commit(holder);
    cluster.runFor(20);
    assertThat(getReadResult(first)).isEqualTo(READ_VALID);
    assertThat(getReadResult(second)).isEqualTo(READ_VALID);
    endPause(1);
    assertThat(newWriter.isAnswered()).isFalse();
    endPause(2);
    assertThat(newWriter.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void replayableWriterIsDeclinedAndItsWaitIsDeferred() {
    requestPause(1);
    long writer = cluster.begin();

    Call attempt =
        stock.acquire(reads.createAcquire(writer, TABLE_MARK).setWaitMs(0).setIsReplayable(true));
    Call wait = stock.acquire(reads.createAcquire(writer).addAllWriteKeys(createKeys(1)));
    Call unreplayable =
        stock.acquire(reads.createAcquire(cluster.begin(), TABLE_MARK).setWaitMs(0));

    assertThat(attempt.getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    assertThat(wait.isAnswered() || unreplayable.isAnswered()).isFalse();
    endPause(1);
    assertThat(wait.getStatus()).isEqualTo(Status.OK);
    assertThat(unreplayable.getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void abandonedPauseEndsAndTheNextWaitsFourTimesAsLong() {
    requestPause(1);
    Call writer = stock.acquire(reads.createAcquire(cluster.begin(), TABLE_MARK).setWaitMs(10_000));
    cluster.runFor(1_020);
    assertThat(writer.getStatus()).isEqualTo(Status.OK);

    Call next = requestPause(2);
    assertThat(acquireMark(cluster.begin(), TABLE_MARK).getStatus()).isEqualTo(Status.OK);
    cluster.runFor(1_020);
    assertThat(getReadResult(next)).isEqualTo(READ_UNDECIDED);
  }

  @Test
  void noPauseStartsBesideASlowWriter() {
    reads.prepareMarks(TABLE_MARK);
    cluster.runFor(600);
    reads.prepareMarks(TABLE_MARK);
    requestPause(1);

    assertThat(acquireMark(cluster.begin(), TABLE_MARK).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void pauseEndsWhenAWriterBecomesSlow() {
    reads.prepareMarks(TABLE_MARK);
    Call pause = requestPause(1);
    Call writer = stock.acquire(reads.createAcquire(cluster.begin(), TABLE_MARK).setWaitMs(10_000));
    cluster.runFor(520);

    assertThat(getReadResult(pause)).isEqualTo(READ_UNDECIDED);
    assertThat(writer.getStatus()).isEqualTo(Status.OK);
  }

  private Call acquireMark(long transactionId, long mark) {
    return stock.acquire(reads.createAcquire(transactionId, mark));
  }

  private Call requestPause(long pauseId) {
    Call call =
        reads.sendCheck(
            CheckLocksRequest.newBuilder()
                .setPauseId(pauseId)
                .setWaitMs(1_000)
                .addReads(reads.createRead(MarkHashes.hashTable(TABLE))));
    cluster.runFor(20);
    return call;
  }

  private void endPause(long pauseId) {
    reads.sendCheck(CheckLocksRequest.newBuilder().setPauseId(pauseId));
    cluster.runFor(20);
  }
}
