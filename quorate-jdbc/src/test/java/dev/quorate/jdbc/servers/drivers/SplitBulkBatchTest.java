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
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * MariaDB's driver starts a new bulk command where a parameter's type changes. If one command
 * fails, it reports every entry as failed, although the other commands stay applied.
 */
@MethodSource("listEngines")
final class SplitBulkBatchTest extends EngineTest {
  private static final int ENTRY_COUNT = 7;

  static List<Engine> listEngines() {
    return List.of(Engine.MARIADB);
  }

  @BeforeEach
  void createTable() throws SQLException {
    database.execute("CREATE TABLE item (id INT PRIMARY KEY, amount BIGINT)");
  }

  @Test
  void entriesThatAreReportedAsFailedAreNotApplied() throws SQLException {
    for (int duplicateId = 1; duplicateId <= ENTRY_COUNT; duplicateId++) {
      assertThat(executeFailingBatch(wrapped.getInstance().getDataSource(), duplicateId)).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keptRowsEqualBareDriver() throws SQLException {
    assertThat(executeFailingBatch(wrapped.getInstance().getDataSource(), 4))
        .isEqualTo(executeFailingBatch(database.createDataSource(""), 4));
  }

  /** Returns the ids that the batch has inserted. */
  private List<String> executeFailingBatch(DataSource source, int duplicateId) throws SQLException {
    database.execute("DELETE FROM item", "INSERT INTO item VALUES (" + duplicateId + ", 0)");
    try (Connection connection = source.getConnection();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO item VALUES (?, ?)")) {
      for (int id = 1; id <= ENTRY_COUNT; id++) {
        insert.setInt(1, id);
        if (id == 3 || id == 4) {
          insert.setLong(2, 1);
        } else {
          insert.setInt(2, 1);
        }
        insert.addBatch();
      }
      BatchUpdateException failure =
          catchThrowableOfType(BatchUpdateException.class, insert::executeBatch);
      assertThat(failure.getSQLState()).isEqualTo("23000");
      assertThat(failure.getUpdateCounts())
          .hasSize(ENTRY_COUNT)
          .containsOnly(Statement.EXECUTE_FAILED);
    }
    return database.queryRows("SELECT id FROM item WHERE amount = 1 ORDER BY id");
  }
}
