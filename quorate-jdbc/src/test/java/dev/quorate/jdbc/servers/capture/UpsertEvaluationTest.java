package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The guard of an upsert does not change the values that its expressions store. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class UpsertEvaluationTest extends UndecidedWriteTest {
  private static final String FORMAT = "INSERT INTO %s ON DUPLICATE KEY UPDATE amount = %s";

  @Test
  void unreplayableTransactionEvaluatesSideEffectsOnce() throws Exception {
    createStock();
    List<String> statements =
        new ArrayList<>(
            List.of(
                FORMAT.formatted("counter VALUES (1, 0)", "(@n := @n + 1)"),
                FORMAT.formatted(
                    "counter VALUES (1, LAST_INSERT_ID(LAST_INSERT_ID() + 1))", "VALUES(amount)"),
                FORMAT.formatted("counter VALUES (2, 0), (2, 0)", "(@n := @n + 1)")));
    String defaultSql = "0";
    if (!engine.isMysql()) {
      database.execute("CREATE SEQUENCE ticket NOCACHE");
      defaultSql = "NEXTVAL(ticket)";
      statements.add(FORMAT.formatted("counter VALUES (1, 0)", "NEXTVAL(ticket)"));
    }
    database.execute(
        "CREATE TABLE counter (id INT PRIMARY KEY, amount INT)",
        "CREATE TABLE receipt (id INT PRIMARY KEY, amount INT DEFAULT " + defaultSql + ")",
        "INSERT INTO receipt VALUES (1, 0)");
    for (String sql : statements) {
      database.execute("DELETE FROM counter", "INSERT INTO counter VALUES (1, 0)");
      runUnreplayable(sql);
      assertThat(database.queryRows("SELECT sum(amount) FROM counter"))
          .as(sql)
          .containsExactly("1");
    }
    if (!engine.isMysql()) {
      runUnreplayable(FORMAT.formatted("receipt (id) VALUES (1)", "VALUES(amount)"));
      assertThat(database.queryRows("SELECT amount FROM receipt")).containsExactly("2");
    }
  }

  @Test
  void simultaneousAssignmentsStoreTheValuesOfTheBareDriver() throws Exception {
    assumeFalse(engine.isMysql(), "Only MariaDB has this mode");
    try (WrappedDatabase simultaneous =
        WrappedDatabase.createWithUrlOptions(
            engine, "&sessionVariables=sql_mode='STRICT_TRANS_TABLES,SIMULTANEOUS_ASSIGNMENT'")) {
      ScratchDatabase server = simultaneous.getDatabase();
      server.execute(
          "CREATE TABLE counter (id INT AUTO_INCREMENT PRIMARY KEY, amount INT, reserve INT)",
          "INSERT INTO counter VALUES (1, 10, 2)");
      String row = "counter VALUES (1, 0, 0)";
      String exchange = FORMAT.formatted(row, "reserve, reserve = amount");
      simultaneous.assertUndone("counter", exchange);
      simultaneous.assertRefused("counter", exchange + ", id = id", "SIMULTANEOUS_ASSIGNMENT");

      try (Connection local = simultaneous.getInstance().getDataSource().getConnection()) {
        executeUpdate(local, FORMAT.formatted(row, "amount + 5"));
        assertThat(server.queryRows("SELECT * FROM counter")).containsExactly("1,15,2");
        executeUpdate(local, exchange);
        assertThat(server.queryRows("SELECT * FROM counter")).containsExactly("1,2,15");
      }
    }
  }

  private void runUnreplayable(String sql) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeUpdate(connection, "SET @n = LAST_INSERT_ID(0)");
      connection.setAutoCommit(false);
      executeUpdate(connection, "UPDATE stock SET depot = depot + 1 WHERE id = 2");
      connection.setCatalog(database.getName()); // This prevents a replay.
      executeUpdate(connection, sql);
      connection.commit();
    }
  }
}
