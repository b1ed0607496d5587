package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A random value in a session variable. It proves that a transaction ends in the server session in
 * which it began, although its driver can replace that session without an error.
 */
final class TransactionMarker {
  private final Connection connection;
  private final String variableName;
  private String expectedValue = "";

  TransactionMarker(Connection connection, String variableName) {
    this.connection = connection;
    this.variableName = variableName;
  }

  /**
   * Precedes the first statement of a transaction. Its verification fails if a reconnect has lost
   * {@code expectedNamespace}, for which the wrapper plans its statements.
   */
  void setNewValue(@Nullable String expectedNamespace) throws SQLException {
    expectedValue = Long.toString(ThreadLocalRandom.current().nextLong());
    if (expectedNamespace == null) {
      Queries.executeSql(connection, "SET " + variableName + " = " + expectedValue);
      return;
    }
    String sql =
        "SET %s = IF(COALESCE(DATABASE(), '') = ?, %s, NULL)"
            .formatted(variableName, expectedValue);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, expectedNamespace);
      statement.execute();
    }
  }

  void verifyValue() throws SQLException {
    String query = "SELECT COALESCE(" + variableName + " = " + expectedValue + ", 0) LIMIT 1";
    if (!Queries.queryString(connection, query).equals("1")) {
      throw SqlErrors.createSerializationFailure(
          "the driver has replaced its server session", null);
    }
  }
}
