package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The validation of a local query changes neither its result nor its effects. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class DecidedReadShapeTest extends UndecidedWriteTest {
  @Test
  void resultsEqualThoseOfTheBareDriver() throws Exception {
    createStock();
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT quantity -- comment\nFROM stock ORDER BY 1;",
                "SELECT quantity AS id FROM stock ORDER BY id DESC",
                "SELECT -quantity id FROM stock ORDER BY id LIMIT 2",
                "SELECT(quantity)FROM stock",
                "SELECT ALL depot FROM stock",
                "SELECT DISTINCT depot FROM stock",
                "SELECT 1 FROM stock",
                "SELECT depot FROM stock GROUP BY depot",
                "SELECT (SELECT MAX(s.quantity)) FROM stock s",
                "SELECT ROW_NUMBER() OVER (ORDER BY id) FROM stock",
                "SELECT quantity FROM stock NATURAL JOIN stock other",
                "SELECT * FROM stock a JOIN stock b USING (id)",
                "SELECT a.depot FROM stock a LEFT JOIN (stock b JOIN stock c ON c.id = b.id) ON b.id = a.id + 2",
                "WITH low AS (SELECT 15 AS bound) SELECT depot FROM stock, low WHERE quantity > bound",
                "WITH stock AS (SELECT 1 AS depot) SELECT depot FROM stock",
                "SELECT depot FROM stock UNION SELECT quantity FROM stock",
                convertQuotes("SELECT depot FROM \"stock\" AS \"Odd \"\" name\"")));
    if (engine == Engine.POSTGRESQL) {
      Collections.addAll(
          queries,
          "SELECT FROM stock",
          "SELECT b FROM stock AS s (a, b)",
          "SELECT depot FROM ONLY stock",
          "SELECT depot FROM stock TABLESAMPLE SYSTEM (100)",
          "SELECT DISTINCT ON (depot) depot FROM stock",
          "SELECT 1 FROM stock ORDER BY count(*)",
          "SELECT j.id FROM (stock a JOIN stock b USING (id)) AS j",
          "SELECT depot IS DISTINCT FROM 1 FROM stock",
          "SELECT n FROM stock, generate_series(1, depot) n",
          "SELECT nspname FROM pg_catalog.pg_namespace WHERE nspname LIKE 'pg_cat%'",
          "(SELECT depot FROM stock)",
          "TABLE stock");
    } else if (engine.isMysqlFamily()) {
      Collections.addAll(
          queries,
          "SELECT depot FROM stock FORCE INDEX (PRIMARY)",
          "SELECT STRAIGHT_JOIN DISTINCT depot FROM stock",
          "SELECT DISTINCTROW depot FROM stock",
          engine.isMysql() ? "SELECT 1" : "SELECT UNIQUE depot FROM stock",
          "SELECT a.depot FROM stock a STRAIGHT_JOIN stock ON stock.id = a.id",
          "SELECT depot FROM " + database.getName() + ".stock",
          "SELECT depot FROM (stock)",
          "SHOW COLUMNS FROM stock");
    } else {
      Collections.addAll(
          queries, "SELECT depot FROM main.stock NOT INDEXED", "SELECT name FROM sqlite_master");
    }
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        Connection bare = database.createDataSource("").getConnection()) {
      SoftAssertions assertions = new SoftAssertions();
      for (String query : queries) {
        assertions
            .assertThatCode(
                () ->
                    assertThat(describeResult(connection, query))
                        .containsExactlyInAnyOrderElementsOf(describeResult(bare, query)))
            .as("%s", query)
            .doesNotThrowAnyException();
      }
      assertions.assertAll();
    }
  }

  @Test
  void partitionedTableReturnsNoUndoneRow() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL's partitions are tables");
    database.execute(
        "CREATE TABLE event (id INT, created TIMESTAMP, amount INT, PRIMARY KEY (id, created)) PARTITION BY RANGE (created)",
        "CREATE TABLE event_default PARTITION OF event DEFAULT");
    for (String predicate : List.of("id = 1", "id > 0")) {
      runAfterUndo(
          "INSERT INTO event VALUES (1, '2024-01-01', 7)",
          Scope.LOCAL,
          connection ->
              assertThat(queryStrings(connection, "SELECT amount FROM event WHERE " + predicate))
                  .isEmpty());
    }
  }

  @Test
  void unicodeEscapedNameReturnsNoUndoneRow() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has such names");
    createStock();
    for (String name : List.of("U&\"stock\"", "u&\"st!006fck\" UESCAPE '!'")) {
      runAfterUndo(
          "UPDATE stock SET quantity = 7 WHERE id = 1",
          Scope.LOCAL,
          connection ->
              assertThat(queryStrings(connection, "SELECT quantity FROM " + name))
                  .isNotEmpty()
                  .doesNotContain("7"));
    }
  }

  @Test
  void waitDoesNotRepeatTheWriteOfAFunction() throws Exception {
    createStock();
    createVisitFunction();
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 7 WHERE id = 1");
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection ->
                queryString(connection, "SELECT record_visit(id) FROM stock WHERE id = 1"));
    writer.commit();
    reader.join();
    assertThat(database.queryRows("SELECT id FROM visit")).containsExactly("1");
  }

  @Test
  void secondWaitOfATransactionKeepsTheWriteOfAFunction() throws Exception {
    createStock();
    createVisitFunction();
    Deque<GlobalTransaction> writers = new ConcurrentLinkedDeque<>();
    writers.add(beginWriter("UPDATE stock SET quantity = 7 WHERE id = 1"));
    writers.add(wrapped.beginTransaction());
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (BusyTableReadTest.isQueryWait(method, arguments) && !writers.isEmpty()) {
                writers.remove().commit();
                Object reply = invocation.call();
                ((CompletableFuture<?>) reply).join();
                for (GlobalTransaction next : writers) {
                  wrapped.executeAsync(next, "UPDATE stock SET quantity = 8 WHERE id = 1").join();
                }
                return reply;
              }
              return invocation.call();
            });
    startReader(
            Scope.LOCAL,
            inTransaction(
                connection ->
                    queryString(connection, "SELECT record_visit(id) FROM stock WHERE id = 1")))
        .join();
    assertThat(writers).isEmpty();
    assertThat(database.queryRows("SELECT id FROM visit")).containsExactly("1");
  }

  private void createVisitFunction() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "The function uses PostgreSQL's syntax");
    database.execute(
        "CREATE TABLE visit (id INT)",
        "CREATE FUNCTION record_visit(int) RETURNS int LANGUAGE sql AS 'INSERT INTO visit VALUES ($1) RETURNING id'");
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().excludeTable("visit");
  }

  /** Returns the column count, and each row with its labels. */
  private static List<String> describeResult(Connection connection, String query)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      int columnCount = rows.getMetaData().getColumnCount();
      List<String> lines = new ArrayList<>(List.of(columnCount + " columns"));
      while (rows.next()) {
        List<String> cells = new ArrayList<>();
        for (int index = 1; index <= columnCount; index++) {
          cells.add(rows.getMetaData().getColumnLabel(index) + "=" + rows.getString(index));
        }
        lines.add(cells.toString());
      }
      return lines;
    }
  }
}
