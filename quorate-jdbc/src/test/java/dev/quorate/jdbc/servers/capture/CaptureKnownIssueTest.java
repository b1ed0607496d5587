package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThatCode;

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
