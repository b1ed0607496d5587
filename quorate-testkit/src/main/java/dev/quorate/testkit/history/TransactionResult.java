package dev.quorate.testkit.history;

import java.util.List;

/** What a client learned about a transaction. */
public enum TransactionResult {
  COMMITTED,
  ROLLED_BACK,
  /** The transaction began, and was abandoned or its request got no definite reply. */
  UNKNOWN,
  /** A coordinator refused the begin explicitly. */
  BEGIN_REFUSED,
  /** The begin found no coordinator in time, or the load worker had too many open transactions. */
  BEGIN_FAILED;

  public static final List<TransactionResult> CONSTANTS = List.of(values());

  public boolean isDecided() {
    return this == COMMITTED || this == ROLLED_BACK;
  }
}
