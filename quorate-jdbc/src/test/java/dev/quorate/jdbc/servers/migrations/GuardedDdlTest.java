package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The guard against invalidated undos does not change the outcome of valid DDL. */
@MethodSource("dev.quorate.jdbc.servers.capture.ConcurrentCaptureTest#listEngines")
final class GuardedDdlTest extends EngineTest {
  @Test
  void statementThatCannotRunUnderTableLockSucceeds() throws SQLException {
    database.execute(
        "CREATE TABLE archive (id INT PRIMARY KEY)"
            + chooseSql(
                " PARTITION BY LIST (id); CREATE TABLE part PARTITION OF archive FOR VALUES IN (1)",
                ""));
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(
          connection,
          chooseSql(
              "ALTER TABLE archive DETACH PARTITION part CONCURRENTLY",
              "DROP TABLE IF EXISTS archive, missing"));
    }
    assertThat(
            database.queryRows(
                chooseSql(
                    "SELECT 1 FROM pg_inherits WHERE inhparent = to_regclass('archive')",
                    "SHOW TABLES LIKE 'archive'")))
        .isEmpty();
  }

  @Test
  void temporaryTableDoesNotCommit() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (id INT PRIMARY KEY)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 1");
      Queries.executeSql(connection, "CREATE TEMPORARY TABLE report AS SELECT * FROM stock");
      Queries.executeSql(
          connection, chooseSql("DROP", "DROP TEMPORARY") + " TABLE IF EXISTS report");
      connection.rollback();
    }
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }
}
