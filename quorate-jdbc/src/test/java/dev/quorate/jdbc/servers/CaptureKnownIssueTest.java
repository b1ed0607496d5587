package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known differences between captured writes and the bare drivers of MariaDB and MySQL. */
@MethodSource("dev.quorate.jdbc.servers.MysqlCaptureTest#listEngines")
final class CaptureKnownIssueTest extends EngineTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void joinIsRejectedForInvalidComparisonInUnmatchedRow() throws SQLException {
    assumeTrue(engine.isMysql(), "MariaDB's plan examines the invalid row");
    createStock();
    database.execute(
        "CREATE TABLE tag (stock_id INT, code VARCHAR(9))",
        "INSERT INTO tag VALUES (1, '100'), (2, 'abc')");
    compareWithDriver(
        "UPDATE stock JOIN (SELECT stock_id FROM tag WHERE code = 100) chosen ON id = stock_id SET quantity = 0");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void subqueryOfWriteReadsInformationSchema() throws SQLException {
    assumeTrue(engine.isMysql(), "MariaDB accepts a locking clause there");
    createStock();
    compareWithDriver(
        "DELETE FROM stock WHERE id IN (SELECT ordinal_position FROM information_schema.columns WHERE table_name = 'stock')");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertThatRepeatsKeyGeneratesFirstId() throws SQLException {
    database.execute("CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, sku INT UNIQUE)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(
          connection, "INSERT INTO item (sku) VALUES (7), (7) ON DUPLICATE KEY UPDATE sku = 7");
    }
    assertThat(database.queryRows("SELECT id FROM item")).containsExactly("1");
  }

  /** Two such gap locks deadlock. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertDoesNotLockAdjacentKeys() throws SQLException {
    createStock();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(
          connection, "INSERT INTO stock VALUES (8, 0, 0) ON DUPLICATE KEY UPDATE quantity = 0");
      assertThatCode(
              () ->
                  database.execute(
                      "SET innodb_lock_wait_timeout = 1", "INSERT INTO stock VALUES (9, 0, 0)"))
          .doesNotThrowAnyException();
    }
  }

  private void compareWithDriver(String sql) throws SQLException {
    new StatementComparison(wrapped, List.of("stock"), List.of(), List.of())
        .assertEquivalent(sql, false);
  }
}
