package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;
import org.jspecify.annotations.Nullable;

/** The home group has logged a rollback, so every branch is or will be undone. */
public final class TransactionRolledBackException extends QuorateException {
  private static final long serialVersionUID = 1;

  /** Why a transaction rolled back. */
  public enum Reason {
    /** The group retains only the outcome of a settled transaction. */
    UNKNOWN,
    REQUESTED,
    TIMED_OUT,
    BRANCH_FAILED,
    VOTE_MISSING,
    OPERATOR
  }

  private final long transactionId;
  private final Reason reason;

  public TransactionRolledBackException(long transactionId, Reason reason) {
    this(transactionId, reason, null);
  }

  public TransactionRolledBackException(
      long transactionId, Reason reason, @Nullable Throwable cause) {
    super(
        ErrorCode.ROLLED_BACK,
        "Transaction " + TransactionIds.format(transactionId) + " rolled back, reason " + reason,
        cause);
    this.transactionId = transactionId;
    this.reason = reason;
  }

  public long getTransactionId() {
    return transactionId;
  }

  public Reason getReason() {
    return reason;
  }
}
