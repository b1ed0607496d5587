package dev.quorate.jdbc.capture;

import java.sql.SQLException;
import java.sql.SQLTransientException;

/** An upsert met a row that its preceding read did not find. Repeating it reads that row. */
public final class ConcurrentInsertException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  ConcurrentInsertException(SQLException duplicateKey) {
    super(
        "An upsert conflicts with a row that a lookup by its inserted values does not find: "
            + duplicateKey.getMessage(),
        duplicateKey.getSQLState(),
        duplicateKey.getErrorCode(),
        duplicateKey);
  }
}
