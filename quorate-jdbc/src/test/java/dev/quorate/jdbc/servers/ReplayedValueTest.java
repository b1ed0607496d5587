package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replays of transactions that have received mutable values and large objects. */
@MethodSource("listEngines")
final class ReplayedValueTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";

  static List<Engine> listEngines() {
    return List.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, flags BYTEA, tags TEXT[], content OID)",
        "INSERT INTO document VALUES (1, '\\x00', '{new}', lo_from_bytea(0, 'old'))");
  }

  @Test
  void changeOfAReceivedArrayDoesNotHideAnUndo() throws Exception {
    CompletableFuture<Void> reader =
        runBesideUndo(
            "UPDATE document SET flags = '\\x01' WHERE id = 1",
            connection -> {
              try (Statement query = connection.createStatement();
                  ResultSet rows = query.executeQuery("SELECT flags FROM document WHERE id = 1")) {
                rows.next();
                rows.getBytes(1)[0] = 0;
              }
              executeSql(connection, DEBIT);
            });
    assertSerializationFailure(reader::join);
  }

  @Test
  void unchangedSqlArrayIsReplayed() throws Exception {
    assertLockedValueIsReplayed("tags", java.sql.Array.class);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void unchangedLargeObjectIsReplayed() throws Exception {
    assertLockedValueIsReplayed("content", Blob.class);
  }

  @Test
  void writeOfALargeObjectPreventsTheReplay() throws Exception {
    CompletableFuture<Void> editor =
        runBesideUndo(
            DEBIT,
            connection -> {
              queryValue(connection, "SELECT content FROM document", Blob.class)
                  .setBytes(1, new byte[] {1});
              executeSql(connection, DEBIT);
            });
    assertSerializationFailure(editor::join);
  }

  @Test
  void largeObjectDoesNotUseAReturnedConnection() throws Exception {
    Blob content;
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      content = queryValue(connection, "SELECT content FROM document", Blob.class);
    }
    assertThat(catchSqlFailure(content::length).getMessage()).contains("returned to the pool");
  }

  private void assertLockedValueIsReplayed(String column, Class<?> type) throws SQLException {
    CompletableFuture<Void> reader =
        runBesideUndo(
            DEBIT,
            connection -> {
              var unused =
                  queryValue(
                      connection,
                      "SELECT " + column + " FROM document WHERE id = 1 FOR UPDATE",
                      type);
              executeSql(connection, DEBIT);
            });
    assertThat(catchThrowable(reader::join)).isNull();
  }

  private CompletableFuture<Void> runBesideUndo(String writerSql, ConnectionAction action)
      throws SQLException {
    GlobalTransaction writer = beginWriter(writerSql);
    CompletableFuture<Void> reader = startReader(Scope.LOCAL, inTransaction(action));
    WrappedDatabase.createWait()
        .until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();
    WrappedDatabase.createWait().until(reader::isDone);
    wrapped.waitUntilSettled();
    return reader;
  }

  private static <T> T queryValue(Connection connection, String sql, Class<T> type)
      throws SQLException {
    try (Statement query = connection.createStatement();
        ResultSet rows = query.executeQuery(sql)) {
      rows.next();
      return rows.getObject(1, type);
    }
  }
}
