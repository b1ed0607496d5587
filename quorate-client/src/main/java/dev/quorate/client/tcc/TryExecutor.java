package dev.quorate.client.tcc;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.BranchRecord.TryState;
import dev.quorate.protocol.TransactionIds;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Phase one of one branch: register, store the record, run the try, store its end, vote. The record
 * precedes the try, so that every try that may have started can be cancelled.
 */
final class TryExecutor {
  private final TccStore store;

  private final Branch branch;
  private final RegisteredAction action;
  private final @Nullable String traceParent;

  /** Null while a record may exist that only an undo order would cancel. */
  private @Nullable BranchVote vote = BranchVote.FAILED;

  TryExecutor(
      TccStore store, Branch branch, RegisteredAction action, @Nullable String traceParent) {
    this.traceParent = traceParent;
    this.store = store;

    this.branch = branch;
    this.action = action;
  }

  /** Runs {@code tryCallback} with the idempotency key, and ends the branch. */
  <R> R executeTry(Object request, Function<String, R> tryCallback) {
    try {
      R result = runTry(registerBranch(request), tryCallback);
      vote = BranchVote.PREPARED_DEFERRED;
      return result;
    } finally {
      endBranch();
    }
  }

  /** Stores the request of an action without a try, and ends the branch. */
  void deferConfirm(Object request) {
    try {
      registerBranch(request);
      vote = BranchVote.PREPARED_DEFERRED;
    } finally {
      endBranch();
    }
  }

  private BranchRecord registerBranch(Object request) {
    String requestJson = action.encodeRequest(request);
    store.checkDurability();
    branch.acquire(List.of(), List.of());
    int lastSequenceNumber = store.readLastSequenceNumber(branch.getTransactionId());
    BranchRecord record =
        new BranchRecord(
            branch.getTransactionId(),
            branch.getBranchId(),
            0,
            lastSequenceNumber + 1,
            action.getName(),
            traceParent == null ? requestJson : requestJson + "\n" + traceParent,
            action.hasTry() ? TryState.RUNNING : TryState.SUCCEEDED,
            null,
            BranchRecord.Progress.INITIAL);
    vote = null;
    if (!store.insertRecord(record)) {
      vote = BranchVote.FAILED;
      throw createRolledBackFailure("before");
    }
    return record;
  }

  private <R> R runTry(BranchRecord record, Function<String, R> tryCallback) {
    R result;
    String resultJson;
    // The cancel compensates the try. Inside the transaction its effects would be undone twice.
    try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
      result = tryCallback.apply(ActionRegistry.formatIdempotencyKey(record));
      resultJson = action.encodeResult(result);
    } catch (Throwable tryFailure) {
      storeFailure(record, tryFailure);
      throw tryFailure;
    }
    if (storeEndState(record, TryState.SUCCEEDED, resultJson)) {
      throw createRolledBackFailure("during");
    }
    return result;
  }

  private void storeFailure(BranchRecord record, Throwable tryFailure) {
    try {
      if (tryFailure instanceof TryRejectedException) {
        RecordUpdates.updateRecord(store, record, current -> Optional.empty());
        vote = BranchVote.FAILED;
      } else {
        storeEndState(record, TryState.FAILED, null);
      }
    } catch (TccStoreException storeFailure) {
      tryFailure.addSuppressed(storeFailure);
    }
  }

  /** Returns whether a cancel was claimed first. The store then schedules another one. */
  private boolean storeEndState(BranchRecord record, TryState state, @Nullable String resultJson) {
    boolean isCancelled =
        RecordUpdates.updateRecord(
                store, record, current -> Optional.of(current.withEndedTry(state, resultJson)))
            .orElseThrow(
                () -> new TccStoreException("The store lost the record of " + branch, null))
            .progress()
            .isClaimed();
    if (isCancelled) {
      vote = BranchVote.FAILED;
    }
    return isCancelled;
  }

  private void endBranch() {
    if (vote == null) {
      branch.reportUnknownCommit();
    } else {
      branch.vote(vote);
    }
  }

  private QuorateException createRolledBackFailure(String timing) {
    return new QuorateException(
        ErrorCode.TRANSACTION_CLOSED,
        "Transaction %s rolled back %s action %s"
            .formatted(TransactionIds.format(branch.getTransactionId()), timing, action.getName()));
  }
}
