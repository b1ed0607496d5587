package dev.quorate.jdbc.internal.core;

import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransactionRollbackException;

/** Gives the coordinator's refusals the SQLSTATEs that frameworks understand. */
public final class CoordinatorErrors {
  private CoordinatorErrors() {}

  /** The result has {@code refusal} as its cause. The local transaction is rolled back. */
  public static SQLException translateRefusal(QuorateException refusal) {
    String message = String.valueOf(refusal.getMessage());
    return switch (refusal.getCode()) {
      case LOCK_QUEUE_FULL, LOCK_WAIT_TIMEOUT, DEADLOCK_VICTIM ->
          SqlStates.createSerializationFailure(message, refusal);
      case LIMIT_EXCEEDED -> new SQLNonTransientException(message, "54000", refusal);
      case PERMISSION_DENIED -> new SQLNonTransientException(message, "42501", refusal);
      // Class 08 would make a pool or a framework discard a healthy database connection.
      default -> new SQLTransactionRollbackException(message, "40000", refusal);
    };
  }
}
