package dev.quorate.coordinator.warmup;

import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One random transaction. Some take each path that a real load takes only in a crisis, such as lock
 * queues, deadlocks and timeouts. The JVM omits a path that has never run from compiled code, and
 * discards that code when it first does.
 */
final class SyntheticTransaction {
  private static final int TIMEOUT_MS = 400;
  private static final int MAX_BRANCH_COUNT = 4;
  private static final int CONTENDED_INSTANCE_COUNT = 2;
  private static final LockKey TABLE = LockKey.inNamespace("table").build();

  private final RandomGenerator random;
  private final List<SyntheticInstance> instances;
  private final VirtualConnection home;
  private final boolean isContended;
  private final int plannedBranchCount;
  private final long token;
  private long transactionId;
  private long signature;
  private int preparedBranchCount;
  private long impliedIdSum;

  SyntheticTransaction(RandomGenerator random, List<SyntheticInstance> instances) {
    this.random = random;
    this.instances = instances;
    home = instances.get(random.nextInt(instances.size())).connection;
    isContended = drawPercent(15);
    plannedBranchCount = random.nextInt(2, MAX_BRANCH_COUNT + 1);
    token = random.nextLong();
  }

  void beginTransaction() {
    home.getFrame()
        .addBegins(
            BeginRequest.newBuilder()
                .setRequestId(home.allocateRequestId(this::handleBegin))
                .setTimeoutMs(TIMEOUT_MS)
                .setInitiatorToken(token)
                .setTransactionToken(drawPercent(50) ? token : 0));
  }

  private void handleBegin(Reply reply) {
    if (reply.getStatus() == Status.OK) {
      transactionId = reply.getTransactionId();
      signature = reply.getTransactionSignature();
      acquireLocks();
    }
  }

  private void acquireLocks() {
    SyntheticInstance instance =
        instances.get(random.nextInt(isContended ? CONTENDED_INSTANCE_COUNT : instances.size()));
    VirtualConnection connection = instance.connection;
    long branchId = BranchIds.createId(random.nextLong(), /* isReceipted= */ true);
    AcquireRequest.Builder acquire =
        AcquireRequest.newBuilder()
            .setRequestId(
                connection.allocateRequestId(reply -> handleAcquire(instance, branchId, reply)))
            .setResourceId(instance.resourceId)
            .setTransactionId(transactionId)
            .setTransactionSignature(signature)
            .setBranchId(branchId)
            .setPreparedBranchCount(preparedBranchCount)
            .setDeclarationsVersion(connection.getDeclarationsVersion())
            .setWaitMs(drawPercent(10) ? 0 : TIMEOUT_MS / 2)
            .addWriteKeys(drawKey().encoded())
            .addMarks(MarkHashes.hashTable(TABLE));
    if (!isContended && drawPercent(20)) {
      LockKey key = drawKey();
      acquire.addWriteKeys(key.encoded()).addMarks(MarkHashes.hashValue(key));
    }
    if (drawPercent(5)) {
      acquire.addReads(
          Read.newBuilder()
              .setPosition(connection.getAppliedIndex())
              .addLockKeys(drawKey().encoded())
              .setRejectsIntermediateState(true));
    }
    connection.getFrame().addAcquires(acquire);
  }

  private void handleAcquire(SyntheticInstance instance, long branchId, Reply reply) {
    boolean isPrepared = reply.getStatus() == Status.OK;
    instance
        .connection
        .getFrame()
        .addVotes(
            VoteRequest.newBuilder()
                .setRequestId(instance.connection.allocateRequestId(_ -> {}))
                .setResourceId(instance.resourceId)
                .setTransactionId(transactionId)
                .setTransactionSignature(signature)
                .setBranchId(branchId)
                .setVote(isPrepared ? Vote.PREPARED_IMPLIED : Vote.FAILED));
    if (!isPrepared) {
      requestDecision(/* isCommit= */ false);
      return;
    }
    impliedIdSum += branchId;
    if (++preparedBranchCount < plannedBranchCount) {
      acquireLocks();
    } else if (isContended || drawPercent(97)) { // The others time out.
      requestDecision(/* isCommit= */ drawPercent(95));
    }
  }

  private void requestDecision(boolean isCommit) {
    DecideRequest.Builder decide =
        DecideRequest.newBuilder()
            .setRequestId(
                home.allocateRequestId(
                    _ -> home.getFrame().addAcknowledgedTransactionIds(transactionId)))
            .setTransactionId(transactionId)
            .setTransactionSignature(signature)
            .setInitiatorToken(token);
    home.getFrame()
        .addDecides(
            isCommit
                ? decide.setReceiptedBranchCount(preparedBranchCount).setImpliedIdSum(impliedIdSum)
                : decide.setRollbackCause(RollbackCause.REQUESTED));
  }

  private LockKey drawKey() {
    return LockKey.inNamespace("table").addInteger(isContended ? 0 : random.nextLong()).build();
  }

  private boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }
}
