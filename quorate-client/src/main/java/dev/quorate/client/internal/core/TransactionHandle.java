package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.PendingAcquires;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link GlobalTransaction}. */
final class TransactionHandle implements GlobalTransaction {
  private final Dispatcher dispatcher;
  private final TransactionContext context;
  private final PendingAcquires pendingAcquires;
  private final long deadlineNanos;
  private volatile TransactionContext.@Nullable Scope scope;
  private volatile boolean isDecisionRequested;

  TransactionHandle(Dispatcher dispatcher, TransactionHeader header) {
    this.dispatcher = dispatcher;
    context = TransactionContext.fromHeader(header);
    context.setReadValidationDeferred(true);
    pendingAcquires = PendingAcquires.attachToInitiator(context);
    deadlineNanos = dispatcher.getEnvironment().getTimeNanos() + header.remainingTime().toNanos();
  }

  void bindToThread() {
    scope = context.bind();
  }

  @Override
  public long getId() {
    return context.getTransactionId();
  }

  @Override
  public TransactionContext getContext() {
    return context;
  }

  @Override
  public void commit() {
    QuorateException readFailure = null;
    try {
      context.validateReads();
    } catch (QuorateException failure) {
      readFailure = failure;
    }
    try {
      DecideCall.awaitDecision(dispatcher, getId(), this::requestCommit);
    } catch (TransactionRolledBackException rollback) {
      context.markRolledBack();
      throw readFailure == null
          ? rollback
          : new TransactionRolledBackException(
              getId(), rollback.getReason(), context.getRollbackReason(), readFailure);
    }
  }

  @Override
  public CompletableFuture<Void> commitAsync() {
    if (!context.hasPendingReads()) {
      return requestCommit();
    }
    endPhaseOne();
    return CompletableFuture.runAsync(
        this::commit, task -> new Thread(task, "quorate-read-validation").start());
  }

  @Override
  public void rollback() {
    DecideCall.awaitDecision(dispatcher, getId(), this::rollbackAsync);
  }

  @Override
  public CompletableFuture<Void> rollbackAsync() {
    context.markRolledBack();
    return decide(RollbackCause.REQUESTED, Status.ROLLED_BACK);
  }

  @Override
  public void close() {
    if (!isDecisionRequested) {
      context.markRolledBack();
      endPhaseOne();
      var unused =
          submitCall(
              DecideCall.createBackgroundRollback(
                  dispatcher,
                  getId(),
                  RollbackCause.REQUESTED,
                  Math.max(
                      0,
                      NANOSECONDS.toMillis(
                          deadlineNanos - dispatcher.getEnvironment().getTimeNanos()))));
    }
  }

  @Override
  public String toString() {
    return context.toString();
  }

  private CompletableFuture<Void> requestCommit() {
    CompletableFuture<?> acquires = pendingAcquires.closeForCommit();
    if (!acquires.isDone()) {
      endPhaseOne();
      return acquires.thenCompose(ignored -> requestCommit());
    }
    return decide(context.isRollbackOnly() ? RollbackCause.BRANCH_FAILED : null, Status.COMMITTED);
  }

  private CompletableFuture<Void> decide(@Nullable RollbackCause cause, Status expectedOutcome) {
    endPhaseOne();
    return submitCall(
        new DecideCall(
            dispatcher, getId(), cause, expectedOutcome, dispatcher.getRequestTimeoutNanos()));
  }

  private CompletableFuture<Void> submitCall(DecideCall call) {
    if (dispatcher.getEnvironment().getTimeNanos() >= deadlineNanos) {
      call.markLate();
    }
    return call.setFailure(/* resourceId= */ 0, context.getRollbackReason()).submitTo(dispatcher);
  }

  private void endPhaseOne() {
    isDecisionRequested = true;
    TransactionContext.Scope boundScope = scope;
    if (boundScope != null) {
      boundScope.close();
    }
  }
}
