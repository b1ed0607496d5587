package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In a transaction, MariaDB's catalog omits a table that DDL has locked. */
@EnumSource(names = {"MARIADB", "MARIADB_WITH_CONNECTOR_J"})
final class SkippedDefinitionTest extends EngineTest {
  /** The stub answers as MariaDB does if {@code KILL QUERY} reaches the first execution. */
  @Test
  void interruptedCatalogQueryIsRepeated() throws SQLException {
    AtomicInteger executionCount = new AtomicInteger();
    InvocationHandler statement =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "executeQuery" ->
                  database
                      .getConnection()
                      .createStatement()
                      .executeQuery("SELECT 'id' LIMIT " + executionCount.getAndIncrement());
              case "getWarnings" ->
                  executionCount.get() == 1 ? new SQLWarning("Interrupted", null, 1317) : null;
              default -> null;
            };
    Connection connection =
        createStub(
            Connection.class,
            (proxy, method, arguments) -> createStub(PreparedStatement.class, statement));

    assertThat(InformationSchema.queryStrings(connection, "")).containsExactly("id");
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            SkippedDefinitionTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void tableThatDdlHasLockedIsNotTakenForDropped() throws Exception {
    createStock();
    database.execute("CREATE TABLE tag (id INT PRIMARY KEY)", "CREATE TABLE note (id INT)");
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY)",
        "INSERT INTO depot VALUES (1), (2)",
        "ALTER TABLE stock ADD FOREIGN KEY (depot) REFERENCES depot (id) ON DELETE CASCADE");
    Dialect dialect = MigrationConnection.findResourceDialect(database.createDataSource(""));
    TableName stock = new TableName(database.getName(), "stock");
    try (Connection reader = DriverManager.getConnection(database.getUrl());
        Connection blocker = DriverManager.getConnection(database.getUrl());
        Connection migrator = DriverManager.getConnection(database.getUrl())) {
      reader.setAutoCommit(false);
      executeSql(reader, "SELECT * FROM note");
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM tag");
      // It locks the names in ascending order, so it holds stock while it waits for tag.
      String ddl = "RENAME TABLE stock TO swap, swap TO stock, tag TO topic";
      FutureTask<Boolean> migration =
          new FutureTask<>(() -> migrator.createStatement().execute(ddl));
      new Thread(migration).start();
      String waiterSql =
          "SELECT 1 FROM information_schema.processlist WHERE db = database() AND state LIKE '%metadata lock'";
      createWait().until(() -> !database.queryRows(waiterSql).isEmpty());

      try {
        executeSql(reader, "SET lock_wait_timeout = 1");
        // The parent's definition would lack its cascading child.
        for (TableName table : List.of(stock, new TableName(database.getName(), "depot"))) {
          assertThatThrownBy(() -> dialect.loadTable(reader, table), "%s", table)
              .isInstanceOfSatisfying(
                  SQLException.class,
                  failure ->
                      assertThat(dialect.classifyFailure(failure))
                          .isEqualTo(FailureKind.LOCK_TIMEOUT));
        }
        executeSql(reader, "SET lock_wait_timeout = DEFAULT");

        FutureTask<Optional<TableMetadata>> load =
            new FutureTask<>(() -> dialect.loadTable(reader, stock));
        new Thread(load).start();
        createWait().until(() -> load.isDone() || database.queryRows(waiterSql).size() == 2);
        blocker.commit();
        assertThat(load.get().orElseThrow().primaryKey()).containsExactly("id");
      } finally {
        blocker.commit();
        migration.get();
      }
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void loadDoesNotWaitForEachLockedTable() throws Exception {
    createStock();
    List<String> names = List.of("daily", "hourly", "monthly", "weekly", "yearly");
    for (String name : names) {
      database.execute("CREATE TABLE " + name + " (id INT)");
    }
    Dialect dialect = MigrationConnection.findResourceDialect(database.createDataSource(""));
    try (Connection blocker = DriverManager.getConnection(database.getUrl());
        Connection migrator = DriverManager.getConnection(database.getUrl())) {
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM yearly");
      String ddl = "DROP TABLE " + String.join(", ", names);
      FutureTask<Boolean> migration =
          new FutureTask<>(() -> migrator.createStatement().execute(ddl));
      new Thread(migration).start();
      String waiterSql =
          "SELECT 1 FROM information_schema.processlist WHERE db = database() AND state LIKE '%metadata lock'";
      createWait().until(() -> !database.queryRows(waiterSql).isEmpty());

      long startNanos = System.nanoTime();
      dialect.loadTable(database.getConnection(), new TableName(database.getName(), "stock"));
      long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
      blocker.commit();
      migration.get();

      assertThat(elapsedSeconds).isLessThan(3);
    }
  }

  @Test
  void longDdlOnUnrelatedTableStopsNeitherWriteNorUndo() throws Exception {
    createStock();
    try (ScratchDatabase reports = new ScratchDatabase(engine);
        Connection blocker = DriverManager.getConnection(reports.getUrl());
        Connection migrator = DriverManager.getConnection(reports.getUrl())) {
      reports.execute("CREATE TABLE monthly (id INT)", "CREATE TABLE weekly (id INT)");
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM weekly");
      FutureTask<Boolean> migration =
          new FutureTask<>(() -> migrator.createStatement().execute("DROP TABLE monthly, weekly"));
      new Thread(migration).start();
      String waiterSql =
          "SELECT 1 FROM information_schema.processlist WHERE db = database() AND state LIKE '%metadata lock'";
      createWait().until(() -> !reports.queryRows(waiterSql).isEmpty());

      try {
        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped
            .executeAsync(transaction, "INSERT INTO stock VALUES (4, 40, 1)")
            .get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        wrapped.rollBack(transaction);
      } finally {
        blocker.commit();
        migration.get();
      }
    }
    assertThat(database.dumpTable("stock")).hasSize(3);
  }
}
