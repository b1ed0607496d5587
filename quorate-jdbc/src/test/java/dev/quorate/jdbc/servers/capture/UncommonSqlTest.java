package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uncommon types, triggers and functions are captured correctly or refused. */
final class UncommonSqlTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE DOMAIN element AS NUMERIC       | {1.0}   | {1.00}
          CREATE TYPE element AS (width NUMERIC) | {(1.0)} | {(1.00)}
          """)
  void equalArraysShareALock(String typeSql, String value, String equalValue) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              typeSql,
              "CREATE TABLE item (id INT PRIMARY KEY, code element[] UNIQUE)",
              "INSERT INTO item VALUES (1, '" + value + "')");

      wrapped.assertWaits(
          "DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (2, '" + equalValue + "')");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTIFY placed", "PERFORM pg_advisory_lock(1)"})
  void triggerWithALastingEffectIsRefused(String effectSql) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE purchase (id INT PRIMARY KEY)",
              "CREATE FUNCTION on_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
                  .formatted(effectSql),
              "CREATE TRIGGER on_insert BEFORE INSERT ON purchase FOR EACH ROW EXECUTE FUNCTION on_insert()");

      wrapped.assertRefused("purchase", "INSERT INTO purchase VALUES (1)", "not declared safe");
    }
  }

  @Test
  void setReturningBatchAndRecursiveQueryWithoutASpaceSucceed() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL);
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      wrapped.getDatabase().execute("CREATE TABLE tag (id SERIAL PRIMARY KEY, label TEXT)");
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO tag (label) VALUES (unnest(?))")) {
        for (int index = 0; index < 3; index++) {
          insert.setObject(1, new String[] {"new", "sale"});
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).containsExactly(2, 2, 2);
      }

      assertThat(
              queryString(
                  connection,
                  "WITH RECURSIVE\"number\"(n) AS (SELECT 1 UNION SELECT n + 1 FROM number WHERE n < 3) SELECT sum(n) FROM number, tag WHERE tag.id = 1"))
          .isEqualTo("6");
    }
  }

  @Test
  void sqliteChangeCountIsExactOrRefused() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.SQLITE)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
              "INSERT INTO stock VALUES (1, 5), (2, 5)");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, "UPDATE stock SET quantity = 6");
            assertThat(queryString(connection, "SELECT changes()")).isEqualTo("2");
            connection.commit();
          });
      wrapped.rollBack(transaction);

      wrapped.assertRefused("stock", "SELECT changes()", "changes()");
    }
  }
}
