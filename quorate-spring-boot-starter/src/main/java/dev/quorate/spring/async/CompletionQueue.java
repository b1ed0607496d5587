package dev.quorate.spring.async;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.spring.internal.context.RequestDispatch;
import dev.quorate.spring.internal.context.TransactionOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the completions of one result until their transactions are decided, and then applies them
 * in their original order. A completion depends on every transaction of its thread, including the
 * suspended ones, whose values it may contain.
 */
final class CompletionQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompletionQueue.class);

  /**
   * The incoming call that created the result. The decision of its transaction waits for the
   * response, so no completion depends on it.
   */
  private final @Nullable TransactionContext ownerCall;

  /** The dispatch that created the result. It needs no scope, because it could return any value. */
  private final @Nullable RequestDispatch ownerDispatch;

  /** Guarded by {@code this}. */
  private CompletableFuture<Boolean> lastCompletion = CompletableFuture.completedFuture(true);

  /** Whether this queue has failed the result. Guarded by {@code this}. */
  private boolean isFailed;

  private volatile boolean hasCommittedValue;

  /** A value completes when a completion first depends on its transaction. */
  private final Map<Long, CompletableFuture<Boolean>> dependencyByTransactionId =
      new ConcurrentHashMap<>();

  CompletionQueue() {
    ownerCall =
        listBoundContexts().stream().filter(CompletionQueue::isCall).findFirst().orElse(null);
    ownerDispatch = RequestDispatch.getCurrent();
  }

  /** Creates the queue of a dependent stage. */
  CompletionQueue(CompletionQueue source) {
    ownerCall = source.ownerCall;
    ownerDispatch = source.ownerDispatch;
  }

  /**
   * Runs {@code setValue} after the commit, or now in a local scope. A rollback discards it.
   *
   * @param isDone whether the result is already complete
   * @param setFailure ends the result if the outcome cannot be learned
   * @return false if {@code isDone}, the result of {@code setValue} if it runs now, and otherwise
   *     true
   */
  boolean submitValue(
      boolean isDone, BooleanSupplier setValue, Consumer<RuntimeException> setFailure) {
    List<TransactionContext> contexts = listDependencies();
    if (isDone) {
      rollBackIfFailed(contexts);
      return false;
    }
    if (contexts.isEmpty()) {
      if (TransactionContext.getCurrent() == null
          && !isOwnerDispatch()
          && !TransactionContext.isInLocalScope()) {
        throw refuseValue(
            new OutcomeUnknownException(
                "The thread that completes this result has neither a global transaction nor a local scope, so it may have lost its transaction. Inside a transaction, use an executor that propagates it. After the decision, or without a transaction, complete the result inside TransactionContext.runLocal"),
            setFailure);
      }
      return setValue.getAsBoolean();
    }
    for (TransactionContext context : contexts) {
      var unusedId = context.getTransactionId(); // Sends a deferred begin, which may be refused.
      HeaderVerification.verifyHeader(context);
      if (TransactionOutcome.findForContext(context) == null) {
        contexts.forEach(
            bound -> bound.markRollbackOnly("a result that cannot follow the decision"));
        throw refuseValue(
            new IllegalStateException(
                "Transaction %s comes from QuorateClient.begin or TransactionContext.join, so this result cannot follow its decision. Use @GlobalTransactional, or complete the result after the commit, inside TransactionContext.runLocal"
                    .formatted(context)),
            setFailure);
      }
    }
    enqueueCompletion(
        contexts,
        outcome -> {
          switch (outcome) {
            case COMMITTED -> {
              hasCommittedValue = true;
              var unused = setValue.getAsBoolean();
            }
            case ROLLED_BACK -> discardValue(contexts, setFailure);
            default ->
                setFailure.accept(
                    new OutcomeUnknownException(
                        "Transactions %s have completed this result, and the client is closed or their decisions have expired"
                            .formatted(contexts)));
          }
        });
    rollBackIfFailed(contexts);
    return true;
  }

  /** An error confirms nothing, so it needs no scope, and takes effect after any outcome. */
  boolean submitError(BooleanSupplier setError) {
    List<TransactionContext> contexts = listDependencies();
    contexts.removeIf(
        context ->
            TransactionOutcome.findForContext(context) == null
                || !TransactionOutcome.isObservable(context));
    if (contexts.isEmpty()) {
      return setError.getAsBoolean();
    }
    enqueueCompletion(
        contexts,
        outcome -> {
          var unused = setError.getAsBoolean();
        });
    return true;
  }

  /**
   * Returns one future for each transaction of the calling thread. It completes once the result
   * waits for that transaction, which then must not wait for the result.
   */
  List<CompletableFuture<Boolean>> listDeadlockSignals() {
    return listDependencies().stream().map(this::getDependencySignal).toList();
  }

  /** Refuses a response or a wait that would get the undecided value of another request's call. */
  void verifyConsumer() {
    if (ownerCall != null && listBoundContexts().stream().noneMatch(this::isOwnerTransaction)) {
      throw new IllegalStateException(
          "This result was created in a call of transaction %s, and completes before that is decided, so other requests cannot use it. Create a shared result outside that call"
              .formatted(ownerCall));
    }
  }

  /** The result fails too, because an executor may drop the exception. */
  private RuntimeException refuseValue(
      RuntimeException refusal, Consumer<RuntimeException> setFailure) {
    failResult(() -> setFailure.accept(refusal));
    return refusal;
  }

  /** Only the result's failure ends a wait that {@link #listDeadlockSignals} cannot reach. */
  private void discardValue(
      List<TransactionContext> contexts, Consumer<RuntimeException> setFailure) {
    for (TransactionContext context : contexts) {
      if (requireNonNull(TransactionOutcome.findForContext(context)).isInitiatorRunning()) {
        IllegalStateException failure =
            new IllegalStateException(
                "Transaction %s has completed this result and timed out, and its method has not returned. If it waits for the result, as with allOf, wait after the @GlobalTransactional method has returned"
                    .formatted(context));
        failResult(() -> setFailure.accept(failure));
        return;
      }
    }
    LOGGER.info(
        "A rollback of transactions {} discards the value of a result. It stays incomplete until a retry, an error or its timeout completes it",
        contexts);
  }

  /** Runs {@code setFailure} once no completion is pending, so that a committed value wins. */
  private void failResult(Runnable setFailure) {
    CompletableFuture<Boolean> pending;
    boolean isIdle;
    synchronized (this) {
      pending = lastCompletion;
      isIdle = pending.isDone();
      isFailed |= isIdle && !hasCommittedValue;
    }
    if (isIdle) {
      setFailure.run();
    } else {
      var unused = pending.thenRun(() -> failResult(setFailure));
    }
  }

  /** The request has got an error from {@link #failResult}, so a later value must not commit. */
  private void rollBackIfFailed(List<TransactionContext> contexts) {
    synchronized (this) {
      if (!isFailed) {
        return;
      }
    }
    contexts.forEach(
        context ->
            context.markRollbackOnly("a value for a result that the starter has already failed"));
  }

  private synchronized CompletableFuture<Boolean> replaceLastCompletion(
      CompletableFuture<Boolean> end) {
    CompletableFuture<Boolean> previous = lastCompletion;
    lastCompletion = end;
    return previous;
  }

  private void enqueueCompletion(List<TransactionContext> contexts, Consumer<Outcome> completion) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Outcome> combined =
        replaceLastCompletion(end).thenApply(unused -> Outcome.COMMITTED);
    for (TransactionContext context : contexts) {
      TransactionOutcome outcome = requireNonNull(TransactionOutcome.findForContext(context));
      combined = combined.thenCombine(outcome.fetchOutcome(), CompletionQueue::combineOutcomes);
    }
    var unused =
        combined.thenAccept(completion).whenComplete((ignored, failure) -> end.complete(true));
    contexts.forEach(context -> getDependencySignal(context).complete(true));
  }

  private static Outcome combineOutcomes(Outcome first, Outcome second) {
    return first == Outcome.COMMITTED || second == Outcome.ROLLED_BACK ? second : first;
  }

  private CompletableFuture<Boolean> getDependencySignal(TransactionContext context) {
    return dependencyByTransactionId.computeIfAbsent(
        context.getTransactionId(), unused -> new CompletableFuture<>());
  }

  private List<TransactionContext> listDependencies() {
    List<TransactionContext> contexts = listBoundContexts();
    contexts.removeIf(this::isOwnerTransaction);
    return contexts;
  }

  private boolean isOwnerTransaction(TransactionContext context) {
    return ownerCall != null && ownerCall.hasSameTransaction(context);
  }

  private boolean isOwnerDispatch() {
    return ownerDispatch != null && ownerDispatch.equals(RequestDispatch.getCurrent());
  }

  private static boolean isCall(TransactionContext context) {
    TransactionOutcome outcome = TransactionOutcome.findForContext(context);
    return outcome != null && outcome.isParticipant();
  }

  private static List<TransactionContext> listBoundContexts() {
    List<TransactionContext> contexts = new ArrayList<>(TransactionContext.listSuspended());
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null) {
      contexts.add(0, current);
    }
    return contexts;
  }
}
