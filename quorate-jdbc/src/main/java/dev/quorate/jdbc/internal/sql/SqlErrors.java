package dev.quorate.jdbc.internal.sql;

import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** The two errors that every layer of the wrapper raises. */
public final class SqlErrors {
  private SqlErrors() {}

  /** Refuses a {@code construct} whose effects cannot be locked or undone, with SQLSTATE 0A000. */
  public static SQLFeatureNotSupportedException createRefusal(String construct) {
    return new SQLFeatureNotSupportedException("Quorate refuses " + construct, "0A000");
  }

  /** Reports a rollback after which a retry may succeed, with SQLSTATE 40001. */
  public static SQLTransactionRollbackException createSerializationFailure(
      String reason, @Nullable Throwable cause) {
    return new SQLTransactionRollbackException(
        "The transaction was rolled back and may be retried: " + reason, "40001", cause);
  }
}
