package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.transaction.RequestReads;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows a local transaction that has read an undone value, and has failed with 40001. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
@ProvisionalReads
final class WriteRetryTest extends UndecidedWriteTest {
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";

  @ParameterizedTest
  @ValueSource(strings = {READ, "SELECT MIN(quantity) FROM stock"})
  void retryFailsUntilItRepeatsTheQuery(String query) throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      failCopy(connection, query);
      assertSerializationFailure(() -> insertRow(connection, 4, 7));
      assertCommitOfCopyFails(connection);
      insertRow(connection, 4, Integer.parseInt(queryString(connection, query)));
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30", "10");
  }

  @Test
  void retryOnAnotherConnectionOfTheRequestFailsUntilItRepeatsTheQuery() throws Exception {
    createStock();
    try (RequestReads unused = RequestReads.beginRequest();
        Connection first = openConnection();
        Connection second = openConnection()) {
      failCopy(first, READ);
      assertSerializationFailure(() -> insertRow(second, 4, 7));
      queryString(second, READ);
      insertRow(second, 4, 7);
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30", "7");
  }

  @Test
  void errorHandlerWritesWithoutAQuery() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      failCopy(connection, READ);
      insertRow(connection, 4, 0);
      executeSql(connection, "UPDATE stock SET quantity = 1 WHERE id = 1");
    }
    assertThat(readQuantities()).containsExactly("1", "20", "30", "0");
  }

  private void failCopy(Connection connection, String query) throws SQLException {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.executeAsync(writer, "UPDATE stock SET quantity = 7 WHERE id = 1").join();
    connection.setAutoCommit(false);
    assertThat(queryString(connection, query)).isEqualTo("7");
    wrapped.rollBack(writer);
    assertCommitOfCopyFails(connection);
  }

  private static void assertCommitOfCopyFails(Connection connection) throws SQLException {
    assertSerializationFailure(
        () -> inTransaction(unused -> insertRow(connection, 4, 7)).runAction(connection));
    connection.rollback();
    connection.setAutoCommit(true);
  }

  private static void insertRow(Connection connection, int id, int quantity) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO stock VALUES (?, ?, 0)")) {
      insert.setInt(1, id);
      insert.setInt(2, quantity);
      insert.executeUpdate();
    }
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
