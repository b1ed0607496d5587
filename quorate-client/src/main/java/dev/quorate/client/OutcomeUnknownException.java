package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;

/**
 * No outcome arrived, so the transaction may have committed or rolled back. Do not repeat the
 * business action before {@link QuorateClient#queryOutcome} has told which.
 */
public final class OutcomeUnknownException extends QuorateException {
  private static final long serialVersionUID = 1;

  private final long transactionId;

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

  public long getTransactionId() {
    return transactionId;
  }
}
