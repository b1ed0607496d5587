package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The responses that wait for the decision of a transaction that this service has begun. */
public final class DecisionListeners {
  private static final DecisionListeners NONE =
      new DecisionListeners(CompletableFuture.completedFuture(false));

  private final CompletableFuture<Boolean> decision;

  private DecisionListeners(CompletableFuture<Boolean> decision) {
    this.decision = decision;
  }

  public static DecisionListeners attachToInitiator(TransactionContext context) {
    return context.getAttachment(
        DecisionListeners.class, () -> new DecisionListeners(new CompletableFuture<>()));
  }

  /**
   * Adds {@code listener} to the calling thread's outermost undecided initiator, or returns false
   * if there is none. The listener gets true only for a confirmed commit.
   */
  public static boolean tryAddListener(Consumer<Boolean> listener) {
    List<TransactionContext> contexts = new ArrayList<>(TransactionContext.listSuspended());
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null) {
      contexts.add(0, current);
    }
    for (int index = contexts.size() - 1; index >= 0; index--) {
      CompletableFuture<Boolean> decision =
          contexts.get(index).getAttachment(DecisionListeners.class, () -> NONE).decision;
      if (!decision.isDone()) {
        var unused = decision.thenAccept(listener);
        return true;
      }
    }
    return false;
  }

  public void notifyListeners(boolean isCommitted) {
    decision.complete(isCommitted);
  }
}
