package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A request for generated keys changes which entries of a failed batch a driver keeps. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class FailedBatchKeysTest extends EngineTest {
  @Test
  void countsAndRowsEqualBareDriver() throws Exception {
    database.execute("CREATE TABLE item (id INT PRIMARY KEY, sku INT UNIQUE, note TEXT)");
    try (Connection local = wrapped.getInstance().getDataSource().getConnection();
        Connection bare = database.createDataSource("").getConnection()) {
      for (int failingId : new int[] {1, 3, 4}) {
        assertThat(executeFailingBatch(local, failingId))
            .as("failing id %d", failingId)
            .isEqualTo(executeFailingBatch(bare, failingId));
      }
    }
  }

  private String executeFailingBatch(Connection connection, int failingId) throws SQLException {
    database.execute("DELETE FROM item", "INSERT INTO item (id, sku) VALUES (9, 9)");
    try (PreparedStatement statement =
        connection.prepareStatement(
            "INSERT INTO item (id, sku) VALUES (?, ?)", Statement.RETURN_GENERATED_KEYS)) {
      for (int id = 1; id <= 4; id++) {
        statement.setInt(1, id);
        statement.setInt(2, id == failingId ? 9 : id);
        statement.addBatch();
      }
      SQLException failure = catchThrowableOfType(SQLException.class, statement::executeBatch);
      // SQLite's driver reports no counts.
      int[] counts =
          engine == Engine.SQLITE ? new int[0] : ((BatchUpdateException) failure).getUpdateCounts();
      return Arrays.toString(counts) + database.dumpTable("item");
    }
  }
}
