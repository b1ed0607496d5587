package dev.quorate.spring.internal.context;

import dev.quorate.client.Outcome;
import dev.quorate.client.TransactionContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The responses that wait for the decision of a transaction that this service has begun. */
public final class DecisionListeners {
  private static final DecisionListeners NONE =
      new DecisionListeners(CompletableFuture.completedFuture(false));

  private final CompletableFuture<Boolean> decision;
  private final Queue<BooleanSupplier> outputRestorers = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> outputReverters = new ConcurrentLinkedQueue<>();
  private volatile boolean isRolledBack;

  private DecisionListeners(CompletableFuture<Boolean> decision) {
    this.decision = decision;
  }

  public static DecisionListeners attachToInitiator(TransactionContext context) {
    return context.getAttachment(
        DecisionListeners.class, () -> new DecisionListeners(new CompletableFuture<>()));
  }

  /** Returns the calling thread's undecided initiators, from the innermost to the outermost. */
  public static List<DecisionListeners> listUndecided() {
    List<TransactionContext> contexts = new ArrayList<>(TransactionContext.listSuspended());
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null) {
      contexts.add(0, current);
    }
    List<DecisionListeners> initiators = new ArrayList<>(contexts.size());
    for (TransactionContext context : contexts) {
      DecisionListeners initiator = context.getAttachment(DecisionListeners.class, () -> NONE);
      if (!initiator.decision.isDone() && !initiators.contains(initiator)) {
        initiators.add(initiator);
      }
    }
    return initiators;
  }

  /** The result gets true if each of {@code initiators} has a confirmed commit. */
  public static CompletableFuture<Boolean> combineDecisions(
      Collection<DecisionListeners> initiators) {
    CompletableFuture<Boolean> areAllCommitted = CompletableFuture.completedFuture(true);
    for (DecisionListeners initiator : initiators) {
      areAllCommitted = areAllCommitted.thenCombine(initiator.decision, Boolean::logicalAnd);
    }
    return areAllCommitted;
  }

  /** {@code listener} gets true only for a confirmed commit of this transaction. */
  public void addListener(Consumer<Boolean> listener) {
    var unused = decision.thenAccept(listener);
  }

  /** Without a confirmed commit, {@code reverter} runs before any listener can end a response. */
  public void addOutputReverter(Runnable reverter) {
    outputReverters.add(reverter);
  }

  /**
   * Follows an unknown outcome that has withheld a response's output. If a retry confirms the
   * commit, {@code restorer} sends that output, or returns false if it cannot.
   */
  public void addOutputRestorer(BooleanSupplier restorer) {
    outputRestorers.add(restorer);
  }

  /** Follows the commit that a retry has confirmed. Returns false if any output is lost. */
  public boolean tryRestoreOutput() {
    return outputRestorers.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  /** Returns whether the listeners have been notified. */
  public boolean isDecided() {
    return decision.isDone();
  }

  /** Returns false after a commit and after an unknown outcome. */
  public boolean isRolledBack() {
    return isRolledBack;
  }

  /** {@code knownOutcome} is {@code UNDECIDED} if the initiator has not learned the outcome. */
  public void notifyListeners(Outcome knownOutcome) {
    isRolledBack = knownOutcome == Outcome.ROLLED_BACK;
    boolean isCommitted = knownOutcome == Outcome.COMMITTED;
    if (!isCommitted && !decision.isDone()) {
      // As with a listener, a failure on a response that has ended must not reach the initiator.
      for (Runnable reverter : outputReverters) {
        var unused = CompletableFuture.runAsync(reverter, Runnable::run);
      }
    }
    decision.complete(isCommitted);
  }
}
