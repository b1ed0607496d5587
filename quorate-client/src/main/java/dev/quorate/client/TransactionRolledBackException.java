package dev.quorate.client;

import dev.quorate.protocol.TransactionIds;
import org.jspecify.annotations.Nullable;

/** The home group has logged a rollback, so every branch is or will be undone. */
public final class TransactionRolledBackException extends QuorateException {
  private static final long serialVersionUID = 1;

  /** Why a transaction rolled back. */
  public enum Reason {
    /**
     * The group retains only the outcome of a settled transaction, and this client saw no cause.
     */
    UNKNOWN,
    REQUESTED,
    TIMED_OUT,
    BRANCH_FAILED,
    VOTE_MISSING,
    OPERATOR,
    /** A call wrote more than its receipt reported, as when a client or a proxy has repeated it. */
    RECEIPT_MISMATCH
  }

  private final long transactionId;
  private final Reason reason;

  public TransactionRolledBackException(long transactionId, Reason reason) {
    this(transactionId, reason, null);
  }

  public TransactionRolledBackException(
      long transactionId, Reason reason, @Nullable Throwable cause) {
    this(transactionId, reason, "", cause);
  }

  /** {@code detail} is this service's {@link TransactionContext#getRollbackReason}. */
  public TransactionRolledBackException(
      long transactionId, Reason reason, String detail, @Nullable Throwable cause) {
    super(
        ErrorCode.ROLLED_BACK,
        formatMessage(TransactionIds.format(transactionId), reason, detail),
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

  private static String formatMessage(String id, Reason reason, String detail) {
    return "Transaction %s rolled back, reason %s%s. See: quorate transactions show %s"
        .formatted(id, reason, detail.isEmpty() ? "" : " (" + detail + ")", id);
  }
}
