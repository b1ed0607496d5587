package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** Results that are specific to SQLite's driver. */
@EnumSource(value = Engine.class, names = "SQLITE")
final class SqliteResultTest extends EngineTest {
  @Test
  void generatedKeyIsTheImplicitRowId() throws SQLException {
    for (String constraint : List.of("PRIMARY KEY", "")) {
      database.execute(
          "DROP TABLE IF EXISTS note",
          "CREATE TABLE note (code INT " + constraint + ", body TEXT)");
      List<Long> keys = new ArrayList<>();
      try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
          Statement statement = connection.createStatement()) {
        for (String values : List.of("(7)", "(9), (8)")) {
          statement.executeUpdate(
              "INSERT INTO note (code) VALUES " + values, Statement.RETURN_GENERATED_KEYS);
          for (ResultSet rows = statement.getGeneratedKeys(); rows.next(); ) {
            keys.add(rows.getLong("last_insert_rowid()"));
          }
        }
      }
      assertThat(keys).containsExactly(1L, 3L);
    }
  }

  @Test
  void attachHasNoFurtherResult() throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("ATTACH ':memory:' AS archive");

      assertThat(statement.getMoreResults()).isFalse();
      assertThat(statement.getUpdateCount()).isEqualTo(-1);
    }
  }
}
