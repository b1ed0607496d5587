package dev.quorate.jdbc.internal.product;

import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** The classes of SQLSTATE that the SQL standard defines. */
public final class SqlStates {
  private SqlStates() {}

  /** Refuses {@code construct} with SQLSTATE 0A000. */
  public static SQLFeatureNotSupportedException createRefusal(String construct) {
    return new SQLFeatureNotSupportedException("Quorate refuses " + construct, "0A000");
  }

  /** Reports a rollback after which a retry may succeed, with SQLSTATE 40001. */
  public static SQLTransactionRollbackException createSerializationFailure(
      String reason, @Nullable Throwable cause) {
    return new SQLTransactionRollbackException(
        "The transaction was rolled back and may be retried: " + reason, "40001", cause);
  }

  /** Classifies by the first two characters. A pool reports a closed connection with no state. */
  public static FailureKind classifyFailure(SQLException failure) {
    String state = failure.getSQLState();
    if (state == null) {
      boolean isClosed = String.valueOf(failure.getMessage()).endsWith("is closed");
      return isClosed ? FailureKind.CONNECTION : FailureKind.STATEMENT;
    }
    if (state.startsWith("08")) {
      return FailureKind.CONNECTION;
    }
    if (state.startsWith("40")) {
      return FailureKind.TRANSACTION_ROLLBACK;
    }
    return state.startsWith("22") || state.startsWith("23")
        ? FailureKind.CONSTRAINT
        : FailureKind.STATEMENT;
  }
}
