package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.SqlStates;
import dev.quorate.protocol.ResourceName;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** The errors that prepared mode raises itself. */
final class BranchErrors {
  private BranchErrors() {}

  /** Reports, with SQLSTATE 40000, that the global transaction rolls back. */
  static SQLTransactionRollbackException createRollback(String reason, @Nullable Throwable cause) {
    return new SQLTransactionRollbackException(
        "The transaction was rolled back: " + reason, "40000", cause);
  }

  /** Reports, with SQLSTATE 40001, a wait that has timed out. */
  static SQLTransactionRollbackException createConflict(String reason) {
    return SqlStates.createSerializationFailure(reason, null);
  }

  static SQLFeatureNotSupportedException createSecondExecutionRefusal(ResourceName name) {
    return SqlStates.createRefusal(
        "a second call of one transaction that uses resource %s. In prepared mode it could not see the writes of the first call, and would wait for its locks. Combine the calls, or use the mode undo"
            .formatted(name));
  }
}
