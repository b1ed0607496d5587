package dev.quorate.jdbc.internal.session;

import java.sql.SQLException;
import java.sql.SQLTransientException;
import org.jspecify.annotations.Nullable;

/**
 * The application's current statement was planned under a wrong assumption, and has had no effect.
 * It is planned and run again, after a replay of the transaction's earlier statements.
 */
public final class ReplanException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  public ReplanException(String message, @Nullable SQLException cause) {
    super(message, "40001", cause);
  }

  public ReplanException(NewCodeException cause) {
    this(String.valueOf(cause.getMessage()), cause);
  }
}
