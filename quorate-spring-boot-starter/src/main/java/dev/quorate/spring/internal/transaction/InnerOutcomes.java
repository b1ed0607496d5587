package dev.quorate.spring.internal.transaction;

import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.spring.internal.context.UnknownOutcomeCauses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unknown outcomes of the transactions that ran inside one method's transaction. Repeating that
 * method could commit their work twice, even after its own rollback.
 */
final class InnerOutcomes {
  private final Map<Long, OutcomeUnknownException> failuresById = new ConcurrentHashMap<>();

  static InnerOutcomes attachToInitiator(TransactionContext context) {
    return context.getAttachment(InnerOutcomes.class, InnerOutcomes::new);
  }

  /** Lists those of the calling thread's transactions, whether current or suspended. */
  static List<InnerOutcomes> listEnclosing() {
    List<TransactionContext> contexts = new ArrayList<>(TransactionContext.listSuspended());
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null) {
      contexts.add(current);
    }
    List<InnerOutcomes> enclosing = new ArrayList<>(0);
    for (TransactionContext context : contexts) {
      InnerOutcomes outcomes = context.findAttachment(InnerOutcomes.class);
      if (outcomes != null) {
        enclosing.add(outcomes);
      }
    }
    return enclosing;
  }

  /** {@code failure} is null after a confirmed commit of the inner transaction. */
  void recordCommitResult(long transactionId, @Nullable Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown) {
      failuresById.put(transactionId, unknown);
    } else if (failure == null || failure instanceof TransactionRolledBackException) {
      failuresById.remove(transactionId);
    }
  }

  /** Records the unknown outcome, if any, among the causes of the method's {@code failure}. */
  void recordMethodFailure(Throwable failure) {
    OutcomeUnknownException unknown = UnknownOutcomeCauses.findInnermost(failure);
    if (unknown != null) {
      failuresById.put(unknown.getTransactionId(), unknown);
    }
  }

  /**
   * Returns null if no outcome is unknown. The result has no transaction id, because no single
   * transaction's outcome describes the method.
   */
  @Nullable OutcomeUnknownException createFailureIfUnknown() {
    OutcomeUnknownException inner = failuresById.values().stream().findFirst().orElse(null);
    return inner == null
        ? null
        : new OutcomeUnknownException(
            "The method's transaction has rolled back, but an inner one may have committed", inner);
  }

  /** Throws {@link OutcomeUnknownException} unless each unknown outcome is a rollback. */
  void verifyRollbacks(QuorateClient client) {
    failuresById.keySet().removeIf(id -> isRolledBack(client, id));
    OutcomeUnknownException failure = createFailureIfUnknown();
    if (failure != null) {
      throw failure;
    }
  }

  private static boolean isRolledBack(QuorateClient client, long transactionId) {
    try {
      return client.queryOutcome(transactionId) == Outcome.ROLLED_BACK;
    } catch (QuorateException unavailable) {
      return false;
    }
  }
}
