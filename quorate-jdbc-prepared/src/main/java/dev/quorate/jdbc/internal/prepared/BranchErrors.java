package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.SqlStates;
import dev.quorate.protocol.ResourceName;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** The errors that prepared mode raises itself. */
final class BranchErrors {
  private BranchErrors() {}

  /** Reports, with SQLSTATE 40001, that the global transaction rolls back and may be retried. */
  static SQLTransactionRollbackException createRollback(String reason, @Nullable Throwable cause) {
    return new SQLTransactionRollbackException(
        "The transaction was rolled back and may be retried: " + reason, "40001", cause);
  }

  static SQLFeatureNotSupportedException createSecondExecutionRefusal(ResourceName name) {
    return SqlStates.createRefusal(
        "a second call of one transaction that uses resource %s. In prepared mode it could not see the writes of the first call, and would wait for its locks. Combine the calls, or use the mode undo"
            .formatted(name));
  }
}
