package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;

/**
 * A transaction with the same business key has committed, so no new one began. The operation is
 * done: read its result instead of repeating it.
 */
public final class DuplicateTransactionException extends QuorateException {
  private static final long serialVersionUID = 1;

  private final String key;
  private final long transactionId;

  public DuplicateTransactionException(String key, long transactionId) {
    super(
        ErrorCode.DUPLICATE_KEY,
        "Transaction "
            + TransactionIds.format(transactionId)
            + " has committed with this business key");
    this.key = key;
    this.transactionId = transactionId;
  }

  public String getKey() {
    return key;
  }

  /** Returns the id of the transaction that committed. */
  public long getTransactionId() {
    return transactionId;
  }
}
