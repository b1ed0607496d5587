package dev.quorate.jdbc.internal.dialect.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.dialect.SchemaVersion;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SqliteSchemaVersionTest {
  @Test
  void eachChangeOfDefinitionsOrOfTheirEnforcementChangesTheVersion() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement statement = connection.createStatement()) {
      SchemaVersion previous =
          SqliteSchemaVersion.readVersion(() -> connection, SchemaVersion.UNKNOWN);
      for (String sql :
          List.of(
              "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
              "CREATE TABLE child (id INTEGER PRIMARY KEY)",
              "ALTER TABLE child ADD parent_id INTEGER references parent",
              "PRAGMA foreign_keys = ON",
              "PRAGMA foreign_keys = OFF",
              "CREATE TEMP TRIGGER cleanup AFTER DELETE ON parent BEGIN DELETE FROM child; END",
              "CREATE TEMP TABLE parent (id INTEGER UNIQUE)",
              "DROP TRIGGER cleanup")) {
        statement.execute(sql);

        SchemaVersion version = SqliteSchemaVersion.readVersion(() -> connection, previous);

        assertThat(version)
            .as(sql)
            .isNotEqualTo(previous)
            .isEqualTo(SqliteSchemaVersion.readVersion(() -> connection, SchemaVersion.UNKNOWN));
        previous = version;
      }
    }
  }
}
