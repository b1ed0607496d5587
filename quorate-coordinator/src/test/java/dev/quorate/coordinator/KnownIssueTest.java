package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator's open bugs, which the README lists. Each test fails on its last assertion. */
class KnownIssueTest {
  private static final long MARK = 77;

  private final TestCluster cluster = new TestCluster(CoordinatorSettings.DEFAULTS, 2 << 20);

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void openTransactionsOfManyUnreachableDatabasesLeaveMemoryForBegins() {
    List<Long> transactionIds = IntStream.range(0, 10).mapToObj(_ -> cluster.begin()).toList();
    for (int index = 0; index < transactionIds.size(); index++) {
      TestInstance instance = new TestInstance(cluster, 1, "down" + index + "-");
      Status status = Status.OK;
      for (int row = 0; status == Status.OK; row += 100) {
        status =
            instance
                .lock(transactionIds.get(index), IntStream.range(row, row + 100).toArray())
                .getStatus();
      }
    }
    transactionIds.forEach(cluster::rollBack);

    assertThat(cluster.connectToHome().begin(1_000).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void laterWriterThatIsUndoneBeforeTheRepetitionLeavesAReadValid() {
    TestReads reads = new TestReads(cluster.connectInstance(1));
    CheckLocksRequest.Builder check =
        CheckLocksRequest.newBuilder()
            .addReads(reads.createRead(MARK))
            .setFirstArrivalIndex(cluster.getGroup(1).getAppliedIndex());

    reads.undoTransaction(reads.prepareMarks(MARK));

    assertThat(TestReads.getReadResult(reads.sendCheck(check))).isEqualTo(ReadResult.READ_VALID);
  }
}
