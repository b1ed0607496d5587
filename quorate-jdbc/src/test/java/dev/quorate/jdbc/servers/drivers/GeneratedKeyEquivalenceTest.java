package dev.quorate.jdbc.servers.drivers;

import static java.sql.Statement.RETURN_GENERATED_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Each method that executes a write returns the generated keys that it does on the bare driver. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class GeneratedKeyEquivalenceTest extends EngineTest {
  private static final String UPSERT =
      "INSERT INTO %s (email) VALUES (%s) ON DUPLICATE KEY UPDATE visits = visits + 1";

  private int tableCount;

  private interface Write {
    List<Long> executeWrite(Connection connection, String table) throws SQLException;
  }

  @Test
  void upsertReturnsNoKeyOfAnotherRow() throws Exception {
    assertSameKeys(
        (connection, table) -> {
          try (PreparedStatement statement =
              connection.prepareStatement(UPSERT.formatted(table, "?"), RETURN_GENERATED_KEYS)) {
            for (String email : List.of("cid", "ann", "dan")) {
              statement.setString(1, email);
              statement.addBatch();
            }
            statement.executeBatch();
            return readKeys(statement);
          }
        });
    assertSameKeys(
        (connection, table) -> {
          try (PreparedStatement statement =
              connection.prepareStatement(
                  UPSERT.formatted(table, "'ann'"), RETURN_GENERATED_KEYS)) {
            statement.execute();
            return readKeys(statement);
          }
        });
    assertSameKeys(
        (connection, table) -> {
          try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(UPSERT.formatted(table, "'ann'"), RETURN_GENERATED_KEYS);
            return readKeys(statement);
          }
        });
  }

  @Test
  void plainBatchReturnsKeys() throws Exception {
    assertSameKeys(
        (connection, table) -> {
          try (Statement statement = connection.createStatement()) {
            statement.addBatch("INSERT INTO " + table + " (email) VALUES ('cid')");
            statement.addBatch("UPDATE " + table + " SET visits = 5 WHERE id = 1");
            statement.addBatch("INSERT INTO " + table + " (email) VALUES ('dan')");
            statement.executeBatch();
            return readKeys(statement);
          }
        });
  }

  @Test
  void firstMovesToFirstKey() throws Exception {
    assertSameKeys(
        (connection, table) -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute(UPSERT.formatted(table, "'cid'"), RETURN_GENERATED_KEYS);
            ResultSet keys = statement.getGeneratedKeys();
            return keys.first() ? List.of(keys.getLong(1)) : List.of();
          }
        });
  }

  private void assertSameKeys(Write write) throws Exception {
    try (Connection bare = database.createDataSource("").getConnection();
        Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      List<Long> expected = write.executeWrite(bare, createTable());
      assertThat(write.executeWrite(local, createTable())).isNotEmpty().isEqualTo(expected);
      String table = createTable();
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(
          transaction,
          connection -> assertThat(write.executeWrite(connection, table)).isEqualTo(expected));
      wrapped.rollBack(transaction);
    }
  }

  private String createTable() throws SQLException {
    String table = "customer" + tableCount++;
    database.execute(
        "CREATE TABLE %s (%s, email VARCHAR(9) UNIQUE, visits INT DEFAULT 1)"
            .formatted(table, getGeneratedKeyDefinition()),
        "INSERT INTO " + table + " (email) VALUES ('ann'), ('bob')");
    return table;
  }

  private static List<Long> readKeys(Statement statement) throws SQLException {
    List<Long> keys = new ArrayList<>();
    for (ResultSet rows = statement.getGeneratedKeys(); rows.next(); ) {
      keys.add(rows.getLong(1));
    }
    return keys;
  }
}
