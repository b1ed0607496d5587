package dev.quorate.coordinator;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongList;

/** The requests of read validation, through one instance. */
record TestReads(TestInstance instance) {
  /** Returns the result of the call's first read. */
  static ReadResult getReadResult(Call call) {
    return call.getReply().getReadResultsCount() == 0
        ? ReadResult.READ_VALID
        : call.getReply().getReadResults(0);
  }

  /** Creates a read at the current position. */
  Read.Builder createRead(long... patterns) {
    return Read.newBuilder()
        .setPosition(instance.group.getAppliedIndex())
        .setRejectsIntermediateState(true)
        .addAllMarkPatterns(LongList.of(patterns));
  }

  AcquireRequest.Builder createAcquire(long transactionId, long... marks) {
    return instance.createAcquire(transactionId).clearMarks().addAllMarks(LongList.of(marks));
  }

  /** Begins a transaction whose branch holds {@code marks} and has voted PREPARED. */
  long prepareMarks(long... marks) {
    return prepareBranch(createAcquire(instance.cluster.begin(), marks));
  }

  long prepareBranch(AcquireRequest.Builder acquire) {
    instance.acquire(acquire);
    instance.vote(acquire.getTransactionId(), Vote.PREPARED);
    return acquire.getTransactionId();
  }

  void undoTransaction(long transactionId) {
    instance.cluster.rollBack(transactionId);
    while (instance.getStatistics().lockHoldingBacklogCount() > 0) {
      instance.applyOrders();
    }
  }

  Call checkRead(Read.Builder read, int waitMs) {
    return sendCheck(CheckLocksRequest.newBuilder().addReads(read).setWaitMs(waitMs));
  }

  ReadResult validateRead(Read.Builder read) {
    return getReadResult(checkRead(read, 0));
  }

  Call sendCheck(CheckLocksRequest.Builder check) {
    check.setResourceId(instance.resource.computeId());
    return instance.call((batch, id) -> batch.addLockChecks(check.setRequestId(id)));
  }
}
