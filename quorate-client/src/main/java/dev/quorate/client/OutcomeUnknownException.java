package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;

/**
 * No outcome arrived, so the transaction may have committed or rolled back. Do not repeat the
 * business action before {@link QuorateClient#queryOutcome} has told which.
 */
public sealed class OutcomeUnknownException extends QuorateException
    permits CommitNotVisibleException {
  private static final long serialVersionUID = 1;

  /** The id if the transaction itself is unknown. Its outcome is {@link Outcome#EXPIRED}. */
  public static final long NO_TRANSACTION_ID = 0;

  private final long transactionId;

  /** For work that any transaction, or none, may have performed. */
  public OutcomeUnknownException(String reason) {
    super(ErrorCode.OUTCOME_UNKNOWN, "The outcome is unknown. " + reason);
    transactionId = NO_TRANSACTION_ID;
  }

  /** For work of several transactions. {@code cause} has the id of one that may have committed. */
  public OutcomeUnknownException(String reason, OutcomeUnknownException cause) {
    super(ErrorCode.OUTCOME_UNKNOWN, "The outcome is unknown. " + reason, cause);
    transactionId = NO_TRANSACTION_ID;
  }

  public OutcomeUnknownException(long transactionId, QuorateException cause) {
    super(
        ErrorCode.OUTCOME_UNKNOWN,
        "The outcome of transaction "
            + TransactionIds.format(transactionId)
            + " is unknown: "
            + cause.getMessage(),
        cause);
    this.transactionId = transactionId;
  }

  OutcomeUnknownException(long transactionId, String message) {
    super(ErrorCode.OUTCOME_UNKNOWN, message);
    this.transactionId = transactionId;
  }

  /** Returns {@link #NO_TRANSACTION_ID} if the work cannot be attributed to one transaction. */
  public long getTransactionId() {
    return transactionId;
  }
}
