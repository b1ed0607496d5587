package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** The two errors that every layer of the wrapper raises. */
public final class SqlErrors {
  private SqlErrors() {}

  /** Refuses a {@code construct} whose effects cannot be locked or undone, with SQLSTATE 0A000. */
  public static SQLFeatureNotSupportedException createRefusal(String construct) {
    return SqlStates.createRefusal(construct);
  }

  /** Reports a rollback after which a retry may succeed, with SQLSTATE 40001. */
  public static SQLTransactionRollbackException createSerializationFailure(
      String reason, @Nullable Throwable cause) {
    return SqlStates.createSerializationFailure(reason, cause);
  }

  /**
   * Returns the error of the failed entry, without the counts that a rollback invalidates. Callers
   * classify a failure by its type, and a batch's message may contain bound values.
   */
  public static SQLException unwrapBatchFailure(SQLException failure) {
    if (!(failure instanceof BatchUpdateException)) {
      return failure;
    }
    return failure.getCause() instanceof SQLException cause
        ? unwrapBatchFailure(cause)
        : new SQLException(
            failure.getMessage(),
            failure.getSQLState(),
            failure.getErrorCode(),
            failure.getCause());
  }
}
