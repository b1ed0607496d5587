package dev.quorate.jdbc.servers.cost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins what a warm branch runs on SQLite, where each statement costs processor time. */
final class SqliteStatementCountTest {
  private final Thread branchThread = Thread.currentThread();
  private final List<String> executedStatements = new ArrayList<>();
  private final List<String> preparedStatements = new ArrayList<>();
  private final List<String> phaseTwoStatements = new CopyOnWriteArrayList<>();
  private int nextParameter = 2;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount >= ? | SELECT,UPDATE |
          UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount >= ? | PRAGMA,SELECT,UPDATE | REFERENCES stock
          INSERT INTO stock (amount, id) VALUES (1, ?)                      | INSERT |
          """)
  void branchRunsPinnedStatementsAndPreparesNone(
      String sql, String ownVerbs, @Nullable String reference) throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, amount BIGINT NOT NULL)",
        "CREATE TABLE item (stock_id INTEGER " + (reference == null ? "" : reference) + ")",
        "INSERT INTO stock VALUES (1, 1000000)");
    DataSource driver = observeDataSource(database.createDataSource(""));
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database,
            pool -> {
              pool.setDataSource(driver);
              pool.setMaximumPoolSize(2); // Phase two retains one.
            },
            DataSourceOptions.builder())) {
      // The first branches load definitions and prepare their statements.
      WrappedDatabase.createWait().untilAsserted(() -> assertStatements(wrapped, sql, ownVerbs));
    }
  }

  @Test
  void undoSharesItsCommitWithItsCheckpoint() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY)");
    DataSource driver = observeDataSource(database.createDataSource(""));
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database, pool -> pool.setDataSource(driver), DataSourceOptions.builder())) {
      // The first batch raises the term in a transaction of its own.
      wrapped.assertUndone("stock", "INSERT INTO stock VALUES (1)");
      phaseTwoStatements.clear();

      wrapped.assertUndone("stock", "INSERT INTO stock VALUES (2)");

      assertThat(
              phaseTwoStatements.stream()
                  .dropWhile(sql -> !sql.contains("SET payload = NULL"))
                  .takeWhile(sql -> !sql.equals("COMMIT")))
          .anyMatch(sql -> sql.contains("quorate_checkpoint` SET log_index"));
    }
  }

  /** Larger records split more pages of the undo table, each of which costs two system calls. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id INTEGER PRIMARY KEY, amount BIGINT            | 65
          id INTEGER PRIMARY KEY, note TEXT, amount BIGINT | 78
          """)
  void recordOfAnUpdateStoresItsLayoutOnce(String columns, int maxByteCount) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.SQLITE)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE stock (" + columns + ")", "INSERT INTO stock (id, amount) VALUES (1, 9)");
      GlobalTransaction transaction = wrapped.beginTransaction();

      wrapped.execute(transaction, "UPDATE stock SET amount = 8 WHERE id = 1");

      // The hash of the identity mark is only in the records of an instance's first minutes.
      assertThat(database.queryRows("SELECT length(payload) - 8 FROM quorate_undo"))
          .singleElement()
          .satisfies(
              length -> assertThat(Integer.parseInt(length)).isLessThanOrEqualTo(maxByteCount));
      wrapped.rollBack(transaction);
    }
  }

  private void assertStatements(WrappedDatabase wrapped, String sql, String ownVerbs)
      throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    executedStatements.clear();
    preparedStatements.clear();

    wrapped.runInTransaction(transaction, connection -> runWrite(connection, sql, nextParameter++));
    transaction.commit();

    assertThat(preparedStatements).isEmpty();
    // The schema version precedes the write. The undo insert also verifies the checkpoint.
    assertThat(executedStatements.stream().map(text -> text.strip().split("\\s", 2)[0]))
        .as("%s", executedStatements)
        .containsExactly(("BEGIN,PRAGMA,SELECT," + ownVerbs + ",INSERT,COMMIT").split(",", -1));
  }

  private static void runWrite(Connection connection, String sql, int parameter) throws Exception {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, parameter);
      assertThat(statement.executeUpdate()).isEqualTo(1);
    }
  }

  private DataSource observeDataSource(DataSource target) {
    return Interceptors.createProxy(
        DataSource.class,
        target,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          return result instanceof Connection connection ? observeConnection(connection) : result;
        });
  }

  private Connection observeConnection(Connection target) {
    return Interceptors.createProxy(
        Connection.class,
        target,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          if (!(result instanceof Statement)) {
            return result;
          }
          String sql = result instanceof PreparedStatement ? (String) arguments[0] : "unprepared";
          recordStatement(preparedStatements, sql);
          return result instanceof PreparedStatement statement
              ? observeStatement(statement, sql)
              : result;
        });
  }

  private PreparedStatement observeStatement(PreparedStatement target, String sql) {
    return Interceptors.createProxy(
        PreparedStatement.class,
        target,
        (method, arguments, invocation) -> {
          if (method.getName().startsWith("execute")) {
            (Thread.currentThread().equals(branchThread) ? executedStatements : phaseTwoStatements)
                .add(sql);
          }
          return invocation.call();
        });
  }

  private void recordStatement(List<String> statements, String sql) {
    if (Thread.currentThread().equals(branchThread)) {
      statements.add(sql);
    }
  }
}
