package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known differences between captured writes and the bare drivers of MariaDB and MySQL. */
@MethodSource("dev.quorate.jdbc.servers.capture.MysqlCaptureTest#listEngines")
final class CaptureKnownIssueTest extends EngineTest {
  @Test
  @ExpectedToFail(withExceptions = SQLException.class)
  void rowWithZeroDateInItsKeyCanBeUpdated() throws SQLException {
    assumeTrue(engine.isMysql(), "MariaDB's default SQL mode accepts a zero date");
    database.execute(
        "CREATE TABLE sale (day DATE PRIMARY KEY, code INT UNIQUE, amount INT)",
        "INSERT IGNORE INTO sale VALUES ('0000-00-00', 1, 0)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try {
      wrapped.execute(transaction, "UPDATE sale SET amount = 1 WHERE code = 1");
      assertThat(database.queryRows("SELECT amount FROM sale")).containsExactly("1");
    } finally {
      wrapped.rollBack(transaction);
    }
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
}
