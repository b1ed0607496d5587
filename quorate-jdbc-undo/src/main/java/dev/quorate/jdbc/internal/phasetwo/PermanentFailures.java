package dev.quorate.jdbc.internal.phasetwo;

import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Set;

/** The errors besides violated constraints with which a table rejects every attempt of an undo. */
final class PermanentFailures {
  /**
   * An exceeded limit such as that of an index entry, a violated check option, and the errors that
   * triggers and functions raise.
   */
  private static final Set<String> STATE_CLASSES = Set.of("54", "44", "45", "P0", "2F", "09");

  /** PostgreSQL's state for a published table without a replica identity. */
  private static final String PREREQUISITE_STATE = "55000";

  /**
   * MySQL's and MariaDB's errors for a row without a partition, and for a value that a functional
   * or multi-valued index rejects.
   */
  private static final Set<Integer> MYSQL_CODES =
      Set.of(1526, 3751, 3752, 3903, 3904, 3905, 3906, 3907);

  /** An SQL function has failed, as in an indexed expression. SQLite sets no SQLSTATE. */
  private static final int SQLITE_ERROR = 1;

  private PermanentFailures() {}

  static boolean isPermanent(SQLException failure) {
    String state = failure.getSQLState();
    if (failure instanceof SQLDataException || failure instanceof SQLFeatureNotSupportedException) {
      return true;
    } else if (state == null || state.length() < 2) {
      return failure.getErrorCode() == SQLITE_ERROR
          && String.valueOf(failure.getMessage()).matches("(?s).*(JSON|overflow).*");
    }
    return (STATE_CLASSES.contains(state.substring(0, 2)) && !isInternalAssertion(failure))
        || (state.equals(PREREQUISITE_STATE)
            && String.valueOf(failure.getMessage()).contains("REPLICA IDENTITY"))
        || MYSQL_CODES.contains(failure.getErrorCode());
  }

  /** The wrapper's own routines raise errors after which an attempt with new definitions passes. */
  private static boolean isInternalAssertion(SQLException failure) {
    return String.valueOf(failure.getMessage()).contains("quorate_");
  }
}
