package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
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
  @ProvisionalReads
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

  @Test
  void firstReadOfALargeObjectBeginsATransaction() throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Blob content = queryValue(connection, "SELECT content FROM document", Blob.class);
      connection.commit();

      assertThat(content.getBytes(1, 3)).asString(UTF_8).isEqualTo("old");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void largeObjectOpensASecondStreamAfterACommit() throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Blob content = queryValue(connection, "SELECT content FROM document", Blob.class);
      content.getBinaryStream().close();
      connection.commit();
      executeSql(connection, "SELECT 1");

      assertThat(catchThrowable(content::getBinaryStream)).isNull();
    }
  }

  @Test
  void openedLargeObjectFailsAfterAReplay() throws Exception {
    assertStaleReadFails(
        Blob.class,
        content -> {
          assertThat(content.length()).isEqualTo(3);
          return () -> content.getBytes(1, 3);
        });
  }

  @Test
  void binaryStreamFailsAfterAReplay() throws Exception {
    assertStaleReadFails(Blob.class, content -> content.getBinaryStream()::read);
  }

  @Test
  void characterStreamFailsAfterAReplay() throws Exception {
    assertStaleReadFails(Clob.class, content -> content.getCharacterStream()::read);
  }

  @Test
  void staleLargeObjectClosesNoOtherDescriptor() throws Exception {
    runAfterUndo(
        DEBIT,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              Blob opened = queryValue(connection, "SELECT content FROM document", Blob.class);
              InputStream staleStream = opened.getBinaryStream();
              executeSql(connection, DEBIT);
              Blob current = queryValue(connection, "SELECT content FROM document", Blob.class);
              try (InputStream stream = current.getBinaryStream()) {
                staleStream.close(); // Neither call may close the reused descriptors.
                opened.free();
                assertThat(stream).hasContent("old");
              }
            }));
  }

  @Test
  @ProvisionalReads
  void writeOfALargeObjectValidatesTheReads() throws Exception {
    CompletableFuture<Void> editor =
        runBesideUndo(
            "UPDATE document SET flags = 'x' WHERE id = 1",
            connection ->
                queryValue(connection, "SELECT content FROM document", Blob.class)
                    .setBytes(
                        1,
                        queryValue(
                                connection,
                                "SELECT encode(flags, 'escape') FROM document",
                                String.class)
                            .getBytes(UTF_8)));
    assertSerializationFailure(editor::join);
    assertThat(readContents()).containsExactly("old");
  }

  @Test
  void writesOfALargeObjectCommitWithoutAConflict() throws Exception {
    startReader(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  Blob content = queryValue(connection, "SELECT content FROM document", Blob.class);
                  content.setBytes(1, "n".getBytes(UTF_8));
                  try (OutputStream stream = content.setBinaryStream(2)) {
                    stream.write("ew".getBytes(UTF_8));
                  }
                }))
        .join();
    assertThat(readContents()).containsExactly("new");
  }

  @Test
  void unopenedLargeObjectIsReadableThroughANewHandle() throws Exception {
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      pool.setMaximumPoolSize(2); // The wrapper keeps one, so each borrow gets the other.
      DataSource source =
          Interceptors.createProxy(
              DataSource.class,
              pool,
              (method, arguments, invocation) -> {
                Object result = invocation.call();
                return result instanceof Connection connection ? createHandle(connection) : result;
              });
      try (QuorateClient client = TestCluster.connectClient();
          QuorateDataSource dataSource =
              QuorateDataSource.wrap(
                  client,
                  database.getName(),
                  source,
                  DataSourceOptions.builder().disableStrictMode().build())) {
        runAfterUndo(
            DEBIT,
            Scope.LOCAL,
            unused -> {
              try (Connection connection = dataSource.getConnection()) {
                connection.setAutoCommit(false);
                Blob content = queryValue(connection, "SELECT content FROM document", Blob.class);
                executeSql(connection, DEBIT);
                assertThat(content.getBinaryStream()).hasContent("old");
              }
            });
      }
    }
  }

  /** Returns a handle that unwraps {@link Connection} to the pool's own proxy, as DBCP2 does. */
  private static Connection createHandle(Connection pooled) {
    return Interceptors.createProxy(
        Connection.class,
        pooled,
        (method, arguments, invocation) ->
            method.getName().equals("unwrap") && arguments[0] == Connection.class
                ? pooled
                : invocation.call());
  }

  private List<String> readContents() throws SQLException {
    return database.queryRows("SELECT encode(lo_get(content), 'escape') FROM document");
  }

  private interface ContentOpener<T> {
    /** Opens a descriptor of {@code content}, and returns a read through it. */
    Callable<?> openContent(T content) throws SQLException;
  }

  private <T> void assertStaleReadFails(Class<T> type, ContentOpener<T> opener)
      throws SQLException {
    database.execute("INSERT INTO document (id, content) VALUES (2, lo_from_bytea(0, 'two'))");
    String query = "SELECT content FROM document WHERE id = ";
    CompletableFuture<Void> reader =
        runBesideUndo(
            DEBIT,
            connection -> {
              Callable<?> staleRead = opener.openContent(queryValue(connection, query + 1, type));
              executeSql(connection, DEBIT);
              var unused = opener.openContent(queryValue(connection, query + 2, type));
              staleRead.call();
            });
    assertThat(catchThrowable(reader::join))
        .rootCause()
        .hasMessageContaining("earlier large object")
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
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
