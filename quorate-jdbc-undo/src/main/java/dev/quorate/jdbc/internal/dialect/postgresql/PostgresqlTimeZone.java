package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** Reads a session's time zone, which pgJDBC initializes with that of the JVM. */
public final class PostgresqlTimeZone {
  private PostgresqlTimeZone() {}

  /** Takes no round trip if {@code connection} unwraps to pgJDBC, which tracks the setting. */
  public static String readTimeZone(Connection connection) throws SQLException {
    try {
      Connection physical = connection.unwrap(Connection.class);
      if (physical
              .getClass()
              .getMethod("getParameterStatus", String.class)
              .invoke(physical, "TimeZone")
          instanceof String timeZone) {
        return timeZone;
      }
    } catch (ReflectiveOperationException | SQLException hiddenDriver) {
      // The pool does not expose the driver's connection.
    }
    return Queries.queryString(connection, "SHOW TimeZone");
  }
}
