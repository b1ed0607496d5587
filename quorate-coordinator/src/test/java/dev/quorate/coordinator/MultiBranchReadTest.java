package dev.quorate.coordinator;

import static dev.quorate.coordinator.TestInstance.WAIT_MS;
import static dev.quorate.coordinator.TestInstance.createKeys;
import static dev.quorate.coordinator.TestReads.getReadResult;
import static dev.quorate.protocol.wire.ReadResult.READ_STALE;
import static dev.quorate.protocol.wire.ReadResult.READ_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule V11: a read between two branches of a transaction that commits is stale. */
class MultiBranchReadTest {
  private static final LockKey TABLE = LockKey.inNamespace("stock").build();
  private static final long TABLE_MARK = MarkHashes.hashTable(TABLE, 7);
  private static final long TABLE_PATTERN = MarkHashes.hashTable(TABLE);

  private final TestCluster cluster = new TestCluster();
  private TestInstance stock = cluster.connectInstance(1);
  private TestReads reads = new TestReads(stock);
  private final long writerId = cluster.begin();
  private int branchCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowOfTwoBranchesIsStale(boolean waitsForWriter) {
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = createRowRead(1);
    Call wait = waitsForWriter ? reads.checkRead(read, WAIT_MS) : null;
    runBranch(Vote.PREPARED, 1);
    cluster.commit(writerId);

    assertThat(wait == null ? reads.validateRead(read) : getReadResult(wait)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(createRowRead(1))).isEqualTo(READ_VALID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOfAnOlderClientIsValidAfterTheCommit(boolean waitsForWriter) {
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = reads.createRead(TABLE_PATTERN).clearRejectsIntermediateState();
    Call wait = waitsForWriter ? reads.checkRead(read, WAIT_MS) : null;
    runBranch(Vote.PREPARED, 1);
    cluster.commit(writerId);

    assertThat(wait == null ? reads.validateRead(read) : getReadResult(wait)).isEqualTo(READ_VALID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerCountsOnlyFromItsFirstGrant(boolean waitsForWriter) {
    Read.Builder earlierRead = createRowRead(1).setMaxGrantIndex(stock.group.getAppliedIndex());
    long branchId = createBranchId();
    acquireRows(branchId, 1);
    Read.Builder overlappingRead =
        earlierRead.clone().setMaxGrantIndex(stock.group.getAppliedIndex());
    sendVote(branchId, Vote.PREPARED);
    Call wait = waitsForWriter ? reads.checkRead(earlierRead, WAIT_MS) : null;
    runBranch(Vote.PREPARED, 1);
    cluster.commit(writerId);

    assertThat(wait == null ? reads.validateRead(earlierRead) : getReadResult(wait))
        .isEqualTo(READ_VALID);
    assertThat(reads.validateRead(overlappingRead)).isEqualTo(READ_STALE);
  }

  @Test
  void evictedCommitCountsForABoundedRead() {
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = createRowRead(1).setMaxGrantIndex(stock.group.getAppliedIndex());
    runBranch(Vote.PREPARED, IntStream.range(1, 99_000).toArray());
    cluster.commit(writerId);

    assertThat(reads.validateRead(read)).isEqualTo(READ_STALE);
  }

  @Test
  void newLeaderCountsAnEarlierGrantForABoundedRead() throws IOException {
    runBranch(Vote.PREPARED, 1);
    cluster.replaceLeader(1);
    stock = cluster.connectInstance(1);
    reads = new TestReads(stock);
    Read.Builder read = createRowRead(1, 2).setMaxGrantIndex(stock.group.getAppliedIndex());
    runBranch(Vote.PREPARED, 2);
    cluster.commit(writerId);

    assertThat(reads.validateRead(read)).isEqualTo(READ_STALE);
  }

  @Test
  void rowsOfDifferentBranchesAreStaleOnlyTogether() {
    runBranch(Vote.PREPARED, 1);
    Read.Builder firstRow = createRowRead(1);
    Read.Builder secondRow = createRowRead(2);
    Read.Builder otherRow = createRowRead(3).setIsContinuation(true);
    Read.Builder table = reads.createRead(TABLE_PATTERN);
    Call bothRows = reads.checkRead(createRowRead(1, 2), WAIT_MS);
    runBranch(Vote.PREPARED, 2);
    cluster.commit(writerId);

    assertThat(getReadResult(bothRows)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(table)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(firstRow)).isEqualTo(READ_VALID);
    assertThat(reads.validateRead(secondRow)).isEqualTo(READ_VALID);
    assertThat(reads.validateRead(secondRow.setIsContinuation(true))).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(otherRow)).isEqualTo(READ_VALID);
  }

  @Test
  void relatedKeyCountsOnlyBesideAnOwnMatch() {
    runBranch(Vote.PREPARED, 1);
    Read.Builder firstRow = createRowRead(1);
    Read.Builder otherRow = createRowRead(3).addAllRelatedLockKeys(createKeys(1, 2));
    runBranch(Vote.PREPARED, 2);
    cluster.commit(writerId);

    assertThat(reads.validateRead(otherRow)).isEqualTo(READ_VALID);
    assertThat(reads.validateRead(firstRow.addAllRelatedLockKeys(createKeys(3))))
        .isEqualTo(READ_VALID);
    assertThat(reads.validateRead(firstRow.addAllRelatedLockKeys(createKeys(2))))
        .isEqualTo(READ_STALE);
  }

  @Test
  void secondRequestOfABranchSharesAHeldKey() {
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = createRowRead(1);
    long branchId = createBranchId();
    acquireRows(branchId, 2);
    acquireRows(branchId, 1);
    sendVote(branchId, Vote.PREPARED);
    cluster.commit(writerId);

    assertThat(reads.validateRead(read)).isEqualTo(READ_STALE);
  }

  @Test
  void readOnlyBranchDoesNotCount() {
    runBranch(Vote.READ_ONLY, 1);
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = createRowRead(1);
    cluster.commit(writerId);

    assertThat(reads.validateRead(read)).isEqualTo(READ_VALID);
  }

  @Test
  void coveredBranchMayHaveWrittenEveryKey() {
    runBranch(Vote.PREPARED, 1);
    Read.Builder read = createRowRead(1);
    DecideRequest.Builder decide =
        DecideRequest.newBuilder()
            .setTransactionId(writerId)
            .addCoveredBranches(stock.resource.computeId())
            .addCoveredBranches(createBranchId());
    Call commit =
        cluster.connectToHome().call((batch, id) -> batch.addDecides(decide.setRequestId(id)));

    assertThat(commit.getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(reads.validateRead(read)).isEqualTo(READ_STALE);
  }

  @Test
  void newLeaderKnowsTheBranches() throws IOException {
    runBranch(Vote.PREPARED, 1);
    runBranch(Vote.PREPARED, 1);
    cluster.replaceLeader(1);
    stock = cluster.connectInstance(1);
    reads = new TestReads(stock);
    Read.Builder read = createRowRead(1);
    Read.Builder otherRow = createRowRead(2);
    cluster.commit(writerId);

    assertThat(reads.validateRead(read)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(otherRow)).isEqualTo(READ_VALID);
  }

  @Test
  void evictionMakesOlderRowReadsStaleButNoScanOfAnotherTable() {
    Read.Builder evictedRow = createRowRead(1);
    Read.Builder otherTable =
        reads.createRead(MarkHashes.hashTable(LockKey.inNamespace("orders").build()));
    runBranch(Vote.PREPARED, 1);
    runBranch(Vote.PREPARED, IntStream.range(1, 99_999).toArray());
    runBranch(Vote.PREPARED, IntStream.range(100_000, 100_100).toArray());
    cluster.commit(writerId);

    assertThat(stock.group.coordinator.getState().estimateSizeBytes()).isLessThan(8 << 20);
    assertThat(reads.validateRead(evictedRow)).isEqualTo(READ_STALE);
    assertThat(reads.validateRead(otherTable)).isEqualTo(READ_VALID);
  }

  private Read.Builder createRowRead(int... rows) {
    return reads.createRead().addAllLockKeys(createKeys(rows));
  }

  private long createBranchId() {
    return BranchIds.createId(1_000L * ++branchCount, /* isReceipted= */ false);
  }

  private void runBranch(Vote vote, int... rows) {
    long branchId = createBranchId();
    acquireRows(branchId, rows);
    sendVote(branchId, vote);
  }

  private void acquireRows(long branchId, int... rows) {
    Call acquire =
        stock.acquire(
            reads
                .createAcquire(writerId, TABLE_MARK)
                .setBranchId(branchId)
                .addAllWriteKeys(createKeys(rows)));
    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
  }

  private void sendVote(long branchId, Vote vote) {
    stock.call(
        (batch, id) ->
            batch
                .addVotesBuilder()
                .setRequestId(id)
                .setResourceId(stock.resource.computeId())
                .setTransactionId(writerId)
                .setBranchId(branchId)
                .setVote(vote));
  }
}
