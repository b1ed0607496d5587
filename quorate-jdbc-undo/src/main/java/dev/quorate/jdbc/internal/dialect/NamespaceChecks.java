package dev.quorate.jdbc.internal.dialect;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Verifies without a round trip that {@link Dialect#inspectBorrowedConnection} would return an
 * expected namespace. Thread-safe. See journal/decisions/jdbc/predicted-namespace.md.
 */
public interface NamespaceChecks {
  /**
   * Returns a query that fails in another namespace; null if the driver sends no scripts. Unless
   * {@code idleTimeout} is null, it also has the effect of {@link Dialect#getLocalIdleTimeoutSql}.
   */
  default @Nullable String formatLeadingQuery(String namespace, @Nullable Duration idleTimeout) {
    return null;
  }

  /** Returns {@code sql} with a check that precedes its effects; null if it cannot have one. */
  default @Nullable String addCheck(String sql, String namespace) {
    return null;
  }

  /** Returns whether one of those checks may have caused {@code failure}. */
  boolean isFailure(SQLException failure);

  /**
   * Returns a value that changes whenever the driver sends a command; null if the driver has none.
   */
  default @Nullable Object readCommandStamp(Connection driverConnection) {
    return null;
  }
}
