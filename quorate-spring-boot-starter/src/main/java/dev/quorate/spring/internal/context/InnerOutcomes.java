package dev.quorate.spring.internal.context;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.protocol.TransactionIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unknown outcomes of the transactions that ran inside one method's transaction. Repeating that
 * method could commit their work twice, even after its own rollback. A called service reports its
 * own to its caller in {@link #HEADER}.
 */
public final class InnerOutcomes {
  /** A response header with the comma-separated ids of those transactions. */
  public static final String HEADER = "Quorate-Unknown-Outcomes";

  private static final int MAX_HEADER_ID_COUNT = 32;

  private final Map<Long, OutcomeUnknownException> failuresById = new ConcurrentHashMap<>();

  private final List<InnerOutcomes> enclosingOutcomes;

  private InnerOutcomes(List<InnerOutcomes> enclosingOutcomes) {
    this.enclosingOutcomes = enclosingOutcomes;
  }

  public static InnerOutcomes attachToContext(
      TransactionContext context, List<InnerOutcomes> enclosingOutcomes) {
    return context.getAttachment(InnerOutcomes.class, () -> new InnerOutcomes(enclosingOutcomes));
  }

  /**
   * Records {@code headerValue}, the {@link #HEADER} of a response to a call of {@code context}.
   */
  public static void recordHeader(TransactionContext context, @Nullable String headerValue) {
    if (headerValue == null) {
      return;
    }
    InnerOutcomes outcomes = attachToContext(context, List.of());
    for (String text : headerValue.split(",", -1)) {
      long id = parseId(text.strip());
      OutcomeUnknownException failure =
          new OutcomeUnknownException(
              id,
              new QuorateException(
                  ErrorCode.OUTCOME_UNKNOWN, "A called service got no result for its commit"));
      outcomes.recordCommitResult(id, failure);
      outcomes.enclosingOutcomes.forEach(enclosing -> enclosing.recordCommitResult(id, failure));
    }
  }

  /**
   * Returns the value of {@link #HEADER}, or null if no outcome is unknown. More than {@link
   * #MAX_HEADER_ID_COUNT} ids are replaced by one whose rollback cannot be confirmed.
   */
  public @Nullable String formatHeader() {
    List<String> ids = failuresById.keySet().stream().map(TransactionIds::format).toList();
    if (ids.isEmpty()) {
      return null;
    }
    return ids.size() > MAX_HEADER_ID_COUNT
        ? TransactionIds.format(OutcomeUnknownException.NO_TRANSACTION_ID)
        : String.join(",", ids);
  }

  /** Lists those of the calling thread's transactions, whether current or suspended. */
  public static List<InnerOutcomes> listEnclosing() {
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
  public void recordCommitResult(long transactionId, @Nullable Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown) {
      failuresById.put(transactionId, unknown);
    } else if (failure == null || failure instanceof TransactionRolledBackException) {
      failuresById.remove(transactionId);
    }
  }

  /** Records the unknown outcome, if any, among the causes of the method's {@code failure}. */
  public void recordMethodFailure(Throwable failure) {
    OutcomeUnknownException unknown = UnknownOutcomeCauses.findInnermost(failure);
    if (unknown != null) {
      failuresById.put(unknown.getTransactionId(), unknown);
    }
  }

  /**
   * Returns null if no outcome is unknown. The result has no transaction id, because no single
   * transaction's outcome describes the method.
   */
  public @Nullable OutcomeUnknownException createFailureIfUnknown() {
    OutcomeUnknownException inner = failuresById.values().stream().findFirst().orElse(null);
    return inner == null
        ? null
        : new OutcomeUnknownException(
            "The method's transaction has rolled back, but an inner one may have committed", inner);
  }

  /** Throws {@link OutcomeUnknownException} unless each unknown outcome is a rollback. */
  public void verifyRollbacks(QuorateClient client) {
    failuresById.keySet().removeIf(id -> isRolledBack(client, id));
    OutcomeUnknownException failure = createFailureIfUnknown();
    if (failure != null) {
      throw failure;
    }
  }

  private static long parseId(String text) {
    try {
      return TransactionIds.parse(text);
    } catch (IllegalArgumentException malformed) {
      return OutcomeUnknownException.NO_TRANSACTION_ID;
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
