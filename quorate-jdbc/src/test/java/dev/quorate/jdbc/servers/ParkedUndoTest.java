package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos that an account which cannot disable foreign keys must apply, or else refuse early. */
@EnumSource(
    value = Engine.class,
    names = {"SQLITE", "POSTGRESQL"})
final class ParkedUndoTest extends EngineTest {
  @BeforeEach
  @Override
  void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    String account = database.getName();
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE USER " + account + " PASSWORD 'secret'",
          "GRANT ALL ON SCHEMA " + account + " TO " + account,
          "ALTER DEFAULT PRIVILEGES IN SCHEMA " + account + " GRANT ALL ON TABLES TO " + account);
    }
    String url =
        database
            .getUrl()
            .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account);
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setJdbcUrl(url),
            createOptions().borrowPhaseTwoConnectionPerBatch().declareTriggersSafe("customer"));
  }

  @Test
  void exchangeOfReferencedKeysIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE shelf (id INT PRIMARY KEY, label TEXT)",
        "CREATE TABLE item (id INT PRIMARY KEY, shelf_id INT REFERENCES shelf ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO shelf VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO item VALUES (1, 1), (2, 2)");
    wrapped.assertUndone(
        List.of("shelf", "item"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE shelf SET id = 9 WHERE id = 1");
          executeSql(connection, "UPDATE shelf SET id = 1 WHERE id = 2");
          executeSql(connection, "UPDATE shelf SET id = 2 WHERE id = 9");
          connection.commit();
        });
  }

  @Test
  void renumberingOfTreeIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE category (id INT PRIMARY KEY, parent_id INT REFERENCES category ON DELETE CASCADE)",
        "INSERT INTO category VALUES (1, NULL), (2, 1), (3, 2)");
    wrapped.assertUndone(
        "category",
        "UPDATE category SET id = CASE id WHEN 1 THEN 10 ELSE id END, parent_id = CASE parent_id WHEN 1 THEN 10 ELSE parent_id END");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TEXT"})
  void parentOfOrphanOutsideSampleIsRefused(String keyType) throws SQLException {
    createOrphan(keyType);
    assertOnlyParentOfOrphanIsRefused();
  }

  @Test
  void parentOfOrphanThatNoQueryRevealsIsRefused() throws SQLException {
    createOrphan("INT");
    database.execute(
        engine == Engine.SQLITE
            ? "CREATE TRIGGER check_id BEFORE INSERT ON customer BEGIN SELECT 1; END"
            : "REVOKE ALL ON purchase FROM " + database.getName());
    assertOnlyParentOfOrphanIsRefused();
  }

  private void assertOnlyParentOfOrphanIsRefused() throws SQLException {
    wrapped.assertUndone("customer", "INSERT INTO customer VALUES ('6')");
    wrapped.assertRefused(
        "customer", "INSERT INTO customer VALUES ('7')", "Quorate refuses a write");
  }

  private void createOrphan(String keyType) throws SQLException {
    database.execute(
        "CREATE TABLE customer (id " + keyType + " PRIMARY KEY)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, customer_id "
            + keyType
            + " REFERENCES customer)",
        "CREATE INDEX by_customer ON purchase (customer_id)",
        "INSERT INTO customer VALUES ('900')",
        "WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < 300) INSERT INTO purchase SELECT n, 900 FROM t",
        engine == Engine.SQLITE
            ? "PRAGMA foreign_keys = OFF"
            : "SET session_replication_role = replica",
        "INSERT INTO purchase VALUES (0, '7')");
  }
}
