package dev.quorate.jdbc.internal.product;

import java.sql.SQLException;
import java.util.Set;

/** Classifies errors by the server's error number, or else by the class of their SQLSTATE. */
public final class MysqlErrors {
  private static final int BAD_DATABASE = 1049;
  public static final int BAD_FIELD = 1054;
  private static final int PARSE_ERROR = 1064;
  private static final int DUPLICATE_ENTRY = 1062;
  public static final int NO_SUCH_TABLE = 1146;
  private static final int ERROR_DURING_COMMIT = 1180;
  public static final int LOCK_WAIT_TIMEOUT = 1205;
  private static final int LOCK_TABLE_FULL = 1206;
  private static final int RECORD_CHANGED = 1020;
  private static final int DATA_TRUNCATED = 1265;
  private static final int NO_SUCH_ROUTINE = 1305;
  public static final int VIEW_INVALID = 1356;
  private static final int NO_DEFAULT_FOR_FIELD = 1364;
  private static final int INCORRECT_VALUE = 1366;
  private static final int TABLE_DEFINITION_CHANGED = 1412;
  private static final int DUPLICATE_ENTRY_WITH_KEY_NAME = 1586;
  private static final int CONNECTION_KILLED = 1927;
  private static final int CHECK_CONSTRAINT_VIOLATED = 3819;
  private static final int CLIENT_INTERACTION_TIMEOUT = 4031;

  /** MariaDB's driver has replaced a lost session. */
  private static final String RECONNECTED_STATE = "25S03";

  /** A cancellation, and the statement timeouts of MariaDB and MySQL. */
  private static final Set<Integer> INTERRUPTIONS = Set.of(1317, 1969, 3024);

  /** A missing table or column privilege, a read-only server, and a read-only transaction. */
  private static final Set<Integer> DENIALS = Set.of(1142, 1143, 1290, 1792);

  private MysqlErrors() {}

  public static boolean isDenial(SQLException failure) {
    return DENIALS.contains(failure.getErrorCode());
  }

  /** Connector/J reports its own timeout or cancellation without an error number. */
  public static boolean isInterruption(SQLException failure) {
    return failure.getErrorCode() <= 0 || INTERRUPTIONS.contains(failure.getErrorCode());
  }

  public static FailureKind classifyFailure(SQLException failure) {
    if (RECONNECTED_STATE.equals(failure.getSQLState())) {
      return FailureKind.CONNECTION;
    }
    return switch (failure.getErrorCode()) {
      case CONNECTION_KILLED, CLIENT_INTERACTION_TIMEOUT, ERROR_DURING_COMMIT ->
          FailureKind.CONNECTION;
      case RECORD_CHANGED, LOCK_TABLE_FULL -> FailureKind.TRANSACTION_ROLLBACK;
      case LOCK_WAIT_TIMEOUT -> FailureKind.LOCK_TIMEOUT;
      case DUPLICATE_ENTRY, DUPLICATE_ENTRY_WITH_KEY_NAME -> FailureKind.DUPLICATE_KEY;
      case DATA_TRUNCATED, NO_DEFAULT_FOR_FIELD, INCORRECT_VALUE, CHECK_CONSTRAINT_VIOLATED ->
          FailureKind.CONSTRAINT;
      case BAD_FIELD, NO_SUCH_TABLE, NO_SUCH_ROUTINE, TABLE_DEFINITION_CHANGED ->
          FailureKind.SCHEMA;
      default -> SqlStates.classifyFailure(failure);
    };
  }

  public static boolean isParseError(SQLException failure) {
    return Set.of(BAD_DATABASE, BAD_FIELD, PARSE_ERROR, NO_SUCH_TABLE)
        .contains(failure.getErrorCode());
  }
}
