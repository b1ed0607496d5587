package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the client sends for marks and reads. The simulator covers the results end to end. */
class ReadRequestsTest extends ClientFixture {
  private static final List<ReadSet> READS = List.of(new ReadSet(3, List.of(ReadKey.EVERY_WRITER)));

  private final TransactionContext context =
      TransactionContext.forTransaction(TransactionIds.create(1, 1));
  private final Resource resource = openResource();

  @Test
  void idleResourceLearnsItsReadPosition() {
    assertThat(resource.getReadPosition()).isZero();
    cluster.runFor(10);

    assertThat(resource.getReadPosition()).isEqualTo(7);
  }

  @Test
  void onlyALockRequestDeclaresMarks() {
    getResult(resource.openBranch(context).acquireAsync(KEYS, List.of()));
    LockRequest request = new LockRequest(KEYS, List.of(), List.of(), READS);

    assertThat(getResult(resource.openBranch(context).acquireAsync(request, Duration.ZERO)))
        .isEqualTo(new AcquireResult(true, List.of(ReadStatus.VALID)));
    assertThat(cluster.listRequests(RequestBatch::getAcquiresList))
        .extracting(AcquireRequest::getMarksList)
        .containsExactly(List.of(MarkHashes.UNDECLARED), List.of());
  }

  @Test
  void waitingRequestWithReadsCanBeDeclinedWithoutARollback() {
    cluster.scripts[0].acquireStatus = Status.LOCK_CONFLICT;
    LockRequest request = new LockRequest(KEYS, List.of(), List.of(), READS);
    Branch branch = resource.openBranch(context);

    assertThat(getResult(branch.acquireAsync(request, Duration.ofSeconds(1))).isGranted())
        .isFalse();
    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  void failedCheckOfABranchNeitherRollsBackNorNeedsAVote() {
    cluster.scripts[0].lockCheckStatus = Status.LIMIT_EXCEEDED;
    Branch branch = resource.openBranch(context);

    assertThat(getFailure(branch.checkAsync(KEYS, READS)).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    branch.vote(BranchVote.READ_ONLY);
    cluster.runFor(1_000);

    assertThat(cluster.listRequests(RequestBatch::getLockChecksList))
        .singleElement()
        .returns(context.getTransactionId(), CheckLocksRequest::getTransactionId)
        .returns(branch.getBranchId(), CheckLocksRequest::getBranchId);
    assertThat(cluster.listRequests(RequestBatch::getVotesList)).isEmpty();
    assertThat(context.isRollbackOnly()).isFalse();
  }
}
