package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call creates an object that reads another resource's table, and then copies from it. */
final class ScriptViewMigrationTest {
  private static final String VIEW_SQL_FORMAT =
      "CREATE VIEW offer AS SELECT id FROM %s.price; INSERT INTO stock SELECT id FROM offer";

  @ParameterizedTest
  @ValueSource(
      strings = {
        VIEW_SQL_FORMAT,
        "CREATE FUNCTION count_prices() RETURNS int RETURN (SELECT count(*) FROM %s.price); INSERT INTO stock VALUES (count_prices())"
      })
  void copyIntoTableWithForeignKeyWaitsForWriter(String sqlFormat) throws Exception {
    assertCopyWaits("parent_id INT REFERENCES stock", sqlFormat);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        VIEW_SQL_FORMAT,
        "CREATE VIEW offer AS SELECT id FROM %s.price; CREATE TABLE snapshot AS SELECT id FROM offer",
        "CREATE FUNCTION count_prices() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM %s.price'; INSERT INTO stock VALUES (count_prices())"
      })
  void copyIntoPlainTableWaitsForWriter(String sqlFormat) throws Exception {
    assertCopyWaits("parent_id INT", sqlFormat);
  }

  private static void assertCopyWaits(String columnSql, String sqlFormat) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL);
        WrappedDatabase other = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped.getDatabase().execute("CREATE TABLE stock (id INT PRIMARY KEY, " + columnSql + ")");
      other.getDatabase().execute("CREATE TABLE price (id INT PRIMARY KEY)");
      String sql = sqlFormat.replace("%s", other.getDatabase().getName());
      GlobalTransaction writer = other.beginTransaction();
      other.execute(writer, "INSERT INTO price VALUES (9)");

      try (Connection connection =
          MigrationOverlapTest.openMigrationConnection(wrapped, Duration.ZERO)) {
        assertThatThrownBy(() -> executeSql(connection, sql))
            .hasMessageContaining("could invalidate the undo");
      } finally {
        other.rollBack(writer);
      }
    }
  }
}
