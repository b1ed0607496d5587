package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The counts of a failed local batch in autocommit mode confirm only entries that stay applied. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class FailedBatchTest extends EngineTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "&useServerPrepStmts=true", "&rewriteBatchedStatements=true"})
  void countsAndRowsEqualBareDriver(String urlOptions) throws Exception {
    try (WrappedDatabase subject = WrappedDatabase.createWithUrlOptions(engine, urlOptions);
        Connection local = subject.getInstance().getDataSource().getConnection();
        Connection bare = subject.getDatabase().createDataSource(urlOptions).getConnection()) {
      ScratchDatabase target = subject.getDatabase();
      target.execute(
          "CREATE TABLE item (id INT PRIMARY KEY, sku INT UNIQUE)",
          "CREATE VIEW article AS SELECT * FROM item");
      for (String sql :
          new String[] {
            "INSERT INTO item (sku, id) VALUES (?, ?)",
            "UPDATE item SET sku = ? WHERE id = ?",
            "UPDATE article SET sku = ? WHERE id = ?"
          }) {
        for (int failingId : new int[] {1, 3, 4}) {
          assertThat(executeFailingBatch(target, local, sql, failingId))
              .as("%s, failing id %d", sql, failingId)
              .isEqualTo(executeFailingBatch(target, bare, sql, failingId));
        }
      }
    }
  }

  @Test
  void uncapturedBatchConfirmsNoEntryAfterLockTimeout() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, sku INT)",
        "CREATE VIEW article AS SELECT * FROM item",
        "INSERT INTO item VALUES (1, 1), (2, 2), (3, 3), (4, 4)",
        "CREATE TRIGGER reject_sku BEFORE UPDATE ON item FOR EACH ROW"
            + " IF NEW.sku = 9 THEN SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1205; END IF");
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      int[] counts = catchCounts(local, "UPDATE article SET sku = ? WHERE id = ?", 3);
      assertThat(database.queryRows("SELECT id FROM item WHERE sku > 10"))
          .hasSize((int) Arrays.stream(counts).filter(count -> count > 0).count());
    }
  }

  private static String executeFailingBatch(
      ScratchDatabase target, Connection connection, String sql, int failingId)
      throws SQLException {
    target.execute(
        "DELETE FROM item",
        "INSERT INTO item VALUES (9, 9)"
            + (sql.startsWith("UPDATE") ? ", (1, 1), (2, 2), (3, 3), (4, 4)" : ""));
    return Arrays.toString(catchCounts(connection, sql, failingId)) + target.dumpTable("item");
  }

  private static int[] catchCounts(Connection connection, String sql, int failingId)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int id = 1; id <= 4; id++) {
        statement.setInt(1, id == failingId ? 9 : id + 10);
        statement.setInt(2, id);
        statement.addBatch();
      }
      return catchThrowableOfType(BatchUpdateException.class, statement::executeBatch)
          .getUpdateCounts();
    }
  }
}
