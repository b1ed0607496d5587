package dev.quorate.client.internal.core;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.TransactionRolledBackException.Reason;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request for commit or rollback. Only a logged outcome completes it with a definite result, and
 * anything else is an {@link OutcomeUnknownException} (R9).
 */
final class DecideCall extends FutureCall<Void> {

  private final long transactionId;
  private final long signature;
  private long initiatorToken;
  private final @Nullable RollbackCause rollbackCause;
  private final Status expectedOutcome;
  private boolean isLate;
  private long failedResourceId;
  private String rollbackReason = "";
  private int receiptedBranchCount;
  private long impliedIdSum;
  private List<BranchHandle> coveredBranches = List.of();
  private boolean isAlwaysAdmitted;
  private Runnable commitListener = () -> {};

  /** A null {@code rollbackCause} asks for commit. */
  DecideCall(
      Dispatcher dispatcher,
      TransactionContext context,
      @Nullable RollbackCause rollbackCause,
      Status expectedOutcome,
      long timeoutNanos) {
    super(TransactionIds.getGroupId(context.getTransactionId()), timeoutNanos);
    this.transactionId = context.getTransactionId();
    this.signature = context.getSignature();
    this.initiatorToken = DeferredBegin.getCommitToken(dispatcher, context);
    this.rollbackCause = rollbackCause;
    this.expectedOutcome = expectedOutcome;
  }

  /**
   * Nobody repeats it, so it outlasts any failover, unless the transaction expires within {@code
   * remainingMs} anyway.
   */
  static DecideCall createBackgroundRollback(
      Dispatcher dispatcher, TransactionContext context, RollbackCause cause, long remainingMs) {
    return new DecideCall(
        dispatcher,
        context,
        cause,
        Status.ROLLED_BACK,
        TimeUnit.MILLISECONDS.toNanos(remainingMs + Timeouts.SILENCE_MS));
  }

  void setInitiatorToken(long initiatorToken) {
    this.initiatorToken = initiatorToken;
  }

  /** Tells the home group that the transaction expired before its initiator had finished. */
  void markLate() {
    isLate = true;
  }

  /** Makes the commit conditional on the sum of the calls' receipts (R13, M4). */
  void setReceipts(int receiptedBranchCount, long impliedIdSum) {
    this.impliedIdSum = impliedIdSum;
    this.receiptedBranchCount = receiptedBranchCount;
  }

  /** Names {@code branches} as prepared. They vote unless the reply reports a commit (M5). */
  void setCoveredBranches(List<BranchHandle> branches) {
    coveredBranches = branches;
  }

  /** Runs {@code commitListener} before the result completes, if the outcome is a commit. */
  void setCommitListener(Runnable commitListener) {
    this.commitListener = commitListener;
  }

  /** For a call that is made at most once per begin, which the session has admitted. */
  void markAlwaysAdmitted() {
    isAlwaysAdmitted = true;
  }

  @Override
  boolean isAlwaysAdmitted() {
    return isAlwaysAdmitted;
  }

  /** Explains a rollback to operators. {@code resourceId} is 0 unless a branch failed. */
  DecideCall setFailure(long resourceId, String reason) {
    failedResourceId = resourceId;
    rollbackReason = reason;
    return this;
  }

  /** Blocks for {@code decision}. An interrupt leaves the outcome unknown. */
  static void awaitDecision(
      Dispatcher dispatcher, long transactionId, Supplier<CompletableFuture<Void>> decision) {
    try {
      dispatcher.awaitResult(decision);
    } catch (QuorateException e) {
      throw e.getCode() == ErrorCode.INTERRUPTED
          ? new OutcomeUnknownException(transactionId, e)
          : e;
    }
  }

  @Override
  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    if (TransactionIds.getGroupId(transactionId) < dispatcher.getGroupCount()) {
      super.routeToGroup(dispatcher, nowNanos);
    } else {
      handleFailure(
          new QuorateException(ErrorCode.INVALID_REQUEST, "This cluster did not issue the id"));
    }
  }

  @Override
  long getTransactionId() {
    return transactionId;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    DecideRequest.Builder request =
        DecideRequest.newBuilder()
            .setRequestId(requestId)
            .setTransactionId(transactionId)
            .setTransactionSignature(signature)
            .setIsLate(isLate);
    if (rollbackCause != null) {
      request
          .setRollbackCause(rollbackCause)
          .setFailedResourceId(failedResourceId)
          .setRollbackReason(rollbackReason);
    } else {
      request.setInitiatorToken(initiatorToken);
      request.setReceiptedBranchCount(receiptedBranchCount).setImpliedIdSum(impliedIdSum);
      // The empty list refuses what a repeated callee of release 0.3 writes without a receipt.
      request.setListsExecutions(true);
    }
    for (BranchHandle branch : coveredBranches) {
      request
          .setInitiatorToken(initiatorToken)
          .addCoveredBranches(branch.getResource().id())
          .addCoveredBranches(branch.getBranchId());
    }
    frame.addRequest(RequestBatch.DECIDES_FIELD_NUMBER, request.build());
  }

  @Override
  boolean isAwaitedOnClose() {
    return true;
  }

  @Override
  @SuppressWarnings("NullAway") // Null is the only value of Void.
  Void convertReply(Reply reply) {
    if (reply.getStatus() == Status.COMMITTED) {
      coveredBranches = List.of();
      commitListener.run();
    }
    sendCoveredVotes();
    if (reply.getStatus() == expectedOutcome) {
      return null;
    }
    if (reply.getStatus() == Status.PERMISSION_DENIED && expectedOutcome == Status.ROLLED_BACK) {
      throw WireConversions.convertRefusal("The rollback", reply);
    }
    throw switch (reply.getStatus()) {
      case ROLLED_BACK ->
          new TransactionRolledBackException(
              transactionId, findReason(reply), rollbackReason, null);
      case COMMITTED ->
          new QuorateException(
              ErrorCode.ALREADY_COMMITTED,
              "Transaction " + TransactionIds.format(transactionId) + " has committed");
      default ->
          new OutcomeUnknownException(
              transactionId, WireConversions.convertRefusal("The decision", reply));
    };
  }

  /** The group has no cause for a settled transaction, so the client reports what it has seen. */
  private Reason findReason(Reply reply) {
    Reason logged = WireConversions.convertRollbackCause(reply.getRollbackCause());
    if (logged != Reason.UNKNOWN) {
      return logged;
    } else if (isLate) {
      return Reason.TIMED_OUT;
    }
    return rollbackCause == null ? logged : WireConversions.convertRollbackCause(rollbackCause);
  }

  @Override
  void handleRefusal(QuorateException refusal) {
    sendCoveredVotes();
    super.handleFailure(refusal);
  }

  @Override
  public void handleFailure(QuorateException failure) {
    sendCoveredVotes();
    super.handleFailure(new OutcomeUnknownException(transactionId, failure));
  }

  private void sendCoveredVotes() {
    coveredBranches.forEach(BranchHandle::sendCoveredVote);
    coveredBranches = List.of();
  }
}
