package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.Objects;

/**
 * A write has met, or may have changed, a row that the reads around it did not find. Another
 * attempt usually succeeds, because the cause is a concurrent commit.
 */
public final class ConcurrentInsertException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  /** {@code failure} describes the case that no attempt succeeds. */
  ConcurrentInsertException(SQLException failure) {
    super(failure.getMessage(), failure.getSQLState(), failure);
  }

  /** Returns the error for the application once no further attempt follows. */
  public SQLException getFinalFailure() {
    return (SQLException) Objects.requireNonNull(getCause());
  }

  static SQLException forTable(Table table) {
    return new ConcurrentInsertException(
        SqlErrors.createSerializationFailure(
            "a statement could not tell its rows of " + table + " from concurrently inserted ones",
            null));
  }
}
