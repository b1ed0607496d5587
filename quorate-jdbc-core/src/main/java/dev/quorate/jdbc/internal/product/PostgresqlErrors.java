package dev.quorate.jdbc.internal.product;

import java.sql.SQLException;
import java.util.Set;

/**
 * Tells errors with one SQLSTATE apart without their text, which {@code lc_messages} translates.
 */
public final class PostgresqlErrors {
  private PostgresqlErrors() {}

  /** Returns whether DDL has changed the result type of a prepared statement. */
  public static boolean isChangedResultType(SQLException failure) {
    return hasRoutine(failure, Set.of("RevalidateCachedQuery"));
  }

  /** Returns whether the rules of a table do not permit a clause of the statement. */
  public static boolean isRuleConflict(SQLException failure) {
    return "0A000".equals(failure.getSQLState()) && hasRoutine(failure, Set.of("RewriteQuery"));
  }

  /** Returns whether {@code currval} or {@code lastval} has no value in the session. */
  public static boolean isUndefinedSequenceValue(SQLException failure) {
    return "55000".equals(failure.getSQLState())
        && hasRoutine(failure, Set.of("currval_oid", "lastval"));
  }

  /** The application supplies pgJDBC, so its classes are called by reflection. */
  private static boolean hasRoutine(SQLException failure, Set<String> serverRoutines) {
    for (Throwable cause : failure) {
      try {
        Object fields = cause.getClass().getMethod("getServerErrorMessage").invoke(cause);
        if (fields != null) {
          return serverRoutines.contains(
              String.valueOf(fields.getClass().getMethod("getRoutine").invoke(fields)));
        }
      } catch (ReflectiveOperationException otherClass) {
        // The exception of a batch or a pool has the driver's as its cause.
      }
    }
    return false;
  }
}
