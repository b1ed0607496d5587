package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One call changes what a name reaches, and then uses a table with an undecided write. */
final class ScriptNameResolutionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET LOCAL search_path TO %other, %own; INSERT INTO report SELECT id FROM price",
        "SET LOCAL SCHEMA '%other'; ALTER TABLE price ALTER id TYPE BIGINT",
        "SELECT set_config('search_path', '%other', true); INSERT INTO %own.report SELECT id FROM price",
        "SET LOCAL search_path TO %own, %other; CREATE TABLE price (id INT); DROP TABLE price; INSERT INTO report SELECT id FROM price",
        "CREATE /* (1) */ VIEW fresh AS SELECT id FROM %other.price; INSERT INTO report SELECT id FROM fresh",
        "ALTER VIEW offer RENAME TO renamed; INSERT INTO report SELECT id FROM renamed",
        "ALTER FUNCTION count_prices RENAME TO renamed; INSERT INTO report SELECT renamed()",
        "CREATE TABLE fresh (id BIGINT DEFAULT count_prices()); INSERT INTO fresh DEFAULT VALUES",
        "ALTER TABLE report ALTER id SET DEFAULT count_prices(); INSERT INTO report DEFAULT VALUES",
        "CREATE TABLE fresh (LIKE template INCLUDING ALL); INSERT INTO fresh DEFAULT VALUES",
        "CREATE TRIGGER fill BEFORE INSERT ON report FOR EACH ROW EXECUTE PROCEDURE fill_id(); INSERT INTO report VALUES (1)",
        "ALTER TABLE report ENABLE TRIGGER disabled_fill; INSERT INTO report VALUES (1)",
        "CREATE PROCEDURE fill() LANGUAGE sql AS 'INSERT INTO report SELECT id FROM %other.price'; CALL fill()"
      })
  void scriptWaitsForWriter(String sqlFormat) throws Exception {
    assertScriptWaits(sqlFormat);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void defaultOfExistingDomainWaitsForWriter() throws Exception {
    assertScriptWaits("CREATE TABLE fresh (id price_count); INSERT INTO fresh DEFAULT VALUES");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE snapshot AS SELECT query_to_xml('TABLE %other.price', true, true, '')",
        "CREATE TABLE snapshot AS SELECT prices FROM xml_offer",
        "CREATE VIEW fresh AS SELECT query_to_xml('TABLE %other.price', true, true, '') AS prices; CREATE TABLE snapshot AS SELECT prices FROM fresh"
      })
  void queryInStringArgumentWaitsForWriter(String sqlFormat) throws Exception {
    assertScriptWaits(sqlFormat);
  }

  @Test
  void alteredViewWithOwnerColumnWaitsForWriter() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MARIADB);
        WrappedDatabase other = new WrappedDatabase(Engine.MARIADB)) {
      String ownSchema = wrapped.getDatabase().getName();
      other.getDatabase().execute("CREATE TABLE price (id INT PRIMARY KEY)");
      wrapped
          .getDatabase()
          .execute("CREATE TABLE report (id INT PRIMARY KEY)", "CREATE VIEW offer AS SELECT 1");
      GlobalTransaction writer = other.beginTransaction();
      other.execute(writer, "INSERT INTO price VALUES (9)");

      try (Connection connection =
              MigrationOverlapTest.openMigrationConnection(wrapped, Duration.ZERO);
          Statement batch = connection.createStatement()) {
        batch.addBatch("USE " + other.getDatabase().getName());
        batch.addBatch("ALTER VIEW " + ownSchema + ".offer AS SELECT id AS owner FROM price");
        batch.addBatch("INSERT INTO %1$s.report SELECT owner FROM %1$s.offer".formatted(ownSchema));

        assertThatThrownBy(batch::executeBatch).hasMessageContaining("could invalidate the undo");
      } finally {
        other.rollBack(writer);
      }
    }
  }

  private static void assertScriptWaits(String sqlFormat) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL);
        WrappedDatabase other = new WrappedDatabase(Engine.POSTGRESQL)) {
      String otherSchema = other.getDatabase().getName();
      other.getDatabase().execute("CREATE TABLE price (id INT PRIMARY KEY)");
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE report (id BIGINT PRIMARY KEY)",
              "CREATE VIEW offer AS SELECT 1 AS id FROM %s.price".formatted(otherSchema),
              "CREATE VIEW xml_offer AS SELECT query_to_xml('TABLE %s.price', true, true, '') AS prices"
                  .formatted(otherSchema),
              "CREATE FUNCTION count_prices() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM %s.price'"
                  .formatted(otherSchema),
              "CREATE FUNCTION fill_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = count_prices(); RETURN NEW; END'",
              "CREATE TRIGGER disabled_fill BEFORE INSERT ON report FOR EACH ROW EXECUTE FUNCTION fill_id()",
              "ALTER TABLE report DISABLE TRIGGER disabled_fill",
              "CREATE TABLE template (id BIGINT DEFAULT count_prices())",
              "CREATE DOMAIN price_count AS BIGINT DEFAULT count_prices()");
      String sql =
          sqlFormat.replace("%other", otherSchema).replace("%own", wrapped.getDatabase().getName());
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
