package dev.quorate.jdbc.servers.prepared;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A branch reads a row after another has committed it locally, as under a lock of the application.
 * It must not replace a value that it could not see.
 */
class LostUpdateTest extends PreparedEngineTest {
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = 1";
  private static final String UPDATE = "UPDATE stock SET quantity = 5 WHERE id = 1";
  private static final String REFUND_SQL = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  /** Marks the point at which another transaction commits a debit of row 1. */
  private static final String CONCURRENT_DEBIT = "concurrent debit";

  /** Selects that isolation level, as the first entry. */
  private static final String READ_COMMITTED = "read committed";

  @Test
  void updateOfStaleValueIsRefused() throws Exception {
    List<List<String>> cases =
        List.of(
            List.of(QUERY, UPDATE),
            List.of("SELECT * FROM stock ORDER BY id", UPDATE),
            List.of(QUERY, "INSERT INTO stock VALUES (3, 0)", UPDATE),
            List.of(
                "/* load */ select s1_0.quantity, o.quantity from stock s1_0 left join stock o on o.id = 2 where s1_0.id=1",
                "update stock set quantity=5 where id=1"));
    for (List<String> statements : cases) {
      assertThat(runBesideDebit(statements))
          .as("%s", statements)
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
    }
    assertThat(readQuantities()).containsExactly("6", "20");
  }

  @Test
  void updateOfStaleValueWithOtherConditionIsRefused() throws Exception {
    database.execute("ALTER TABLE stock ADD is_deleted INT");
    for (String sql :
        List.of(
            "UPDATE stock SET quantity = 5 WHERE id IN (1)",
            "UPDATE stock SET quantity = 5",
            "UPDATE stock s SET quantity = 5 WHERE s.id = 1",
            "UPDATE stock AS s SET quantity = 5 WHERE s.id <= 2 AND is_deleted IS NULL -- text")) {
      assertConflict(QUERY, CONCURRENT_DEBIT, sql);
    }
    assertThat(runStatements(QUERY, CONCURRENT_DEBIT, "UPDATE stock SET quantity = 5 WHERE id > 1"))
        .isNull();
    assertThat(runStatements("SELECT * FROM stock", DEBIT_SQL, "UPDATE stock SET quantity = 7"))
        .isNull();
  }

  /** jOOQ qualifies each column with its schema, and puts a conjunction in parentheses. */
  @Test
  void qualifiedColumnsAreChecked() throws Exception {
    String table = database.getName() + ".stock";
    for (String sql :
        List.of(
            "SELECT %1$s.quantity FROM %1$s WHERE %1$s.id = 1",
            "SELECT %1$s.quantity FROM %1$s WHERE (%1$s.id = 1 AND stock.id = 1)",
            "SELECT %1$s.* FROM %1$s")) {
      assertConflict(
          sql.formatted(table),
          CONCURRENT_DEBIT,
          "UPDATE %1$s SET %2$squantity = 5 WHERE %1$s.id = 1"
              .formatted(table, chooseSql("", table + ".")));
    }
  }

  @Test
  void filtersAliasesAndCastsAreChecked() throws Exception {
    assertConflict(QUERY + " AND (quantity IS NOT NULL OR false)", CONCURRENT_DEBIT, UPDATE);
    assertConflict("SELECT quantity amount FROM stock WHERE id = 1", CONCURRENT_DEBIT, UPDATE);
    assertConflict(QUERY, CONCURRENT_DEBIT, UPDATE.replace("5", "CAST(5 AS DECIMAL(9, 0))"));
    for (String suffix : List.of(" AND false OR id = 2", " OR id = 2 ORDER BY id DESC")) {
      assertThat(runStatements(QUERY + suffix, UPDATE)).as(suffix).isNull();
    }
  }

  @Test
  void keyOfEnumTypeIsChecked() throws Exception {
    if (!engine.isMysql()) {
      database.execute("CREATE TYPE currency AS ENUM ('EUR')");
    }
    database.execute(
        "DROP TABLE stock",
        "CREATE TABLE stock (id INT, unit %s, quantity INT, PRIMARY KEY (id, unit))"
            .formatted(chooseSql("currency", "ENUM ('EUR')")),
        "INSERT INTO stock VALUES (1, 'EUR', 10)");
    assertThat(runStatements("SELECT * FROM stock", UPDATE)).isNull();
    assertConflict("SELECT * FROM stock", CONCURRENT_DEBIT, "UPDATE stock SET quantity = 7");
  }

  @Test
  void checkDoesNotWaitForRowThatUpdateSkips() throws Exception {
    database.execute("ALTER TABLE stock ADD order_id INT", "UPDATE stock SET order_id = id");
    try (GlobalTransaction holder = instance.beginTransaction()) {
      instance.execute(holder.getContext(), OTHER_DEBIT_SQL);
      for (String query : List.of("SELECT * FROM stock", QUERY.replace("id", "order_id"))) {
        String update = "UPDATE stock SET quantity = 5 WHERE order_id = 1";
        assertThat(runStatements(READ_COMMITTED, query, update)).as(query).isNull();
        assertThat(runStatements(READ_COMMITTED, query, CONCURRENT_DEBIT, update))
            .hasMessageContaining("would overwrite a row of stock");
      }
    }
  }

  @Test
  void conditionWithParametersIsChecked() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            readRows(connection, "SELECT id, quantity FROM stock");
            database.execute(OTHER_DEBIT_SQL);
            try (PreparedStatement update =
                connection.prepareStatement(
                    "UPDATE stock SET quantity = ? WHERE id BETWEEN ? AND ?")) {
              update.setInt(1, 5);
              update.setInt(2, 0);
              update.setInt(3, 1);
              assertThat(update.executeUpdate()).isEqualTo(1);
              update.setInt(3, 2);
              assertThat(catchThrowable(update::executeUpdate))
                  .hasMessageContaining("would overwrite a row of stock");
            }
          });
    }
  }

  @Test
  void upsertOfStaleValueIsRefused() throws Exception {
    assertConflict(
        QUERY,
        CONCURRENT_DEBIT,
        "INSERT INTO stock VALUES (1, 5) ON "
            + chooseSql("CONFLICT (id) DO UPDATE SET", "DUPLICATE KEY UPDATE")
            + " quantity = 5");
  }

  @Test
  void eachUpsertFormIsChecked() throws Exception {
    String insert = "INSERT INTO stock (quantity, id) VALUES (5, 1) ";
    List<String> forms =
        engine.isMysql()
            ? List.of(
                insert + "ON DUPLICATE KEY UPDATE quantity = VALUES(quantity)",
                insert + "as `t` on duplicate key update `stock`.`quantity` = `t`.`quantity`",
                "INSERT INTO stock VALUE (3, 0), (1, 5) AS n ON DUPLICATE KEY UPDATE quantity = n.quantity",
                "REPLACE INTO stock VALUES (1, 5)")
            : List.of(
                insert + "ON CONFLICT (id) DO UPDATE SET quantity = EXCLUDED.quantity RETURNING *",
                insert + "ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET quantity = 5",
                insert
                    + "on conflict (\"id\") do update set id = 1, quantity = 5 where stock.id = 1",
                "INSERT INTO stock AS s VALUES (3, 0), (CAST(1 AS int), 5::int) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity");
    for (String sql : forms) {
      assertConflict(QUERY, CONCURRENT_DEBIT, sql);
      assertThat(runStatements(QUERY, sql, sql, QUERY, DEBIT_SQL, sql)).as(sql).isNull();
      assertThat(readQuantities()).startsWith("5", "20");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertAfterEmptyResultIsRefused() throws Exception {
    GlobalTransaction first = instance.beginTransaction();
    String upsert = "INSERT INTO stock VALUES (3, 1)" + formatConflictClause("id") + "quantity = 1";
    instance.execute(first.getContext(), upsert);
    try (GlobalTransaction second = instance.beginTransaction()) {
      instance.runBound(
          second.getContext(), connection -> readRows(connection, QUERY.replace("1", "3")));
      first.commit();
      assertThat(catchThrowable(() -> instance.execute(second.getContext(), upsert))).isNotNull();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void procedureThatReplacesStaleValueIsRefused() throws Exception {
    database.execute(
        "CREATE PROCEDURE set_stock() " + chooseSql("LANGUAGE sql AS '" + UPDATE + "'", UPDATE));
    assertConflict(QUERY, CONCURRENT_DEBIT, "CALL set_stock()");
  }

  @Test
  void upsertThatLosesNothingCommits() throws Exception {
    String prefix = "INSERT INTO stock (id, quantity) VALUES ";
    String inserted = chooseSql("excluded.quantity", "VALUES(quantity)");
    for (String sql :
        List.of(
            prefix
                + "(1, 5)"
                + formatConflictClause("id")
                + "quantity = stock.quantity + "
                + inserted,
            prefix + "(1, 5)" + formatConflictClause("id") + "id = 1",
            prefix + "(2, 5)" + formatConflictClause("id") + "quantity = 5",
            prefix + "(1 + 1, 5)" + formatConflictClause("id") + "quantity = 5",
            prefix + "(1.6, 5)" + formatConflictClause("id") + "quantity = 5",
            "INSERT INTO stock SELECT 2, 5" + formatConflictClause("id") + "quantity = 5",
            chooseSql(
                prefix + "(1, 5) ON CONFLICT DO NOTHING", "INSERT IGNORE INTO stock VALUES (1, 5)"),
            prefix
                + "(1, 5)"
                + formatConflictClause("id")
                + chooseSql(
                    "quantity = 5 WHERE stock.quantity = 99",
                    "quantity = IF(quantity = 99, 5, quantity)"))) {
      assertThat(runStatements(QUERY, CONCURRENT_DEBIT, sql)).as(sql).isNull();
    }
  }

  /** The upsert's key is a secondary one. On MySQL, its text does not name that key. */
  @Test
  void eachKeyTypeIsChecked() throws Exception {
    UUID uuid = UUID.randomUUID();
    List<Map.Entry<String, Object>> keys =
        List.of(
            Map.entry("BIGINT", 9_007_199_254_740_993L),
            Map.entry("DECIMAL(9, 0)", new BigDecimal("42")),
            Map.entry("VARCHAR(9)", "it's"),
            Map.entry("DATE", LocalDate.of(2020, 1, 2)),
            Map.entry("DATE", Date.valueOf("2020-01-02")),
            Map.entry(chooseSql("BYTEA", "BINARY(2)"), new byte[] {1, -1}),
            Map.entry(chooseSql("UUID", "CHAR(36)"), engine.isMysql() ? uuid.toString() : uuid));
    String query = "SELECT quantity FROM account WHERE code = ?";
    String upsert =
        "INSERT INTO account (quantity, code) VALUES (5, ?)"
            + formatConflictClause("code")
            + "quantity = 5";
    for (Map.Entry<String, Object> key : keys) {
      restartInstance();
      database.execute(
          "DROP TABLE IF EXISTS account",
          "CREATE TABLE account (id SERIAL PRIMARY KEY, code %s UNIQUE, quantity INT)"
              .formatted(key.getKey()));
      assertThat(runWithKey(key.getValue(), query, upsert)).as("%s", key).isNull();
      for (String sql : List.of(upsert, "UPDATE account SET quantity = 5 WHERE code = ?")) {
        assertThat(runWithKey(key.getValue(), query, sql)).as("%s %s", key, sql).isNull();
        assertThat(runWithKey(key.getValue(), query, CONCURRENT_DEBIT, sql))
            .as("%s %s", key, sql)
            .hasMessageContaining("would overwrite a row of account");
      }
    }
  }

  /** The driver alone accepts each of these inserts, but not every comparison with their keys. */
  @Test
  void upsertWithConvertedKeySucceeds() throws Exception {
    if (!engine.isMysql()) {
      database.execute("CREATE TYPE code_type AS ENUM ('42')");
    }
    for (Map.Entry<String, Object> key :
        List.<Map.Entry<String, Object>>of(
            Map.entry("VARCHAR(9)", 42),
            Map.entry("CHAR(9)", 42L),
            Map.entry("INT", 42.0),
            Map.entry("DECIMAL(9, 2)", 42),
            Map.entry("FLOAT", 42),
            Map.entry(chooseSql("code_type", "ENUM ('42')"), "42"))) {
      restartInstance();
      database.execute(
          "DROP TABLE IF EXISTS account",
          "CREATE TABLE account (code %s PRIMARY KEY, quantity INT)".formatted(key.getKey()),
          "INSERT INTO account VALUES ('42', 9)");
      String upsert =
          "INSERT INTO account VALUES (%s, 5)%squantity = 5"
              .formatted(
                  key.getKey().equals("code_type") ? "?::code_type" : "?",
                  formatConflictClause("code"));
      assertThat(runWithKey(key.getValue(), "SELECT * FROM account", upsert))
          .as("%s", key)
          .isNull();
      assertThat(database.queryRows("SELECT quantity FROM account")).containsExactly("5");
    }
  }

  @Test
  void keywordLiteralsAndKeysWithCastsAreChecked() throws Exception {
    assertConflict(QUERY, CONCURRENT_DEBIT, UPDATE.replace("5", "NULL"));
    assumeTrue(!engine.isMysql());
    assertConflict(QUERY + "::bigint", CONCURRENT_DEBIT, UPDATE + "::bigint");
    assertConflict(QUERY.replace("1", "CAST('1' AS int)"), CONCURRENT_DEBIT, UPDATE);
  }

  /** The driver's cached statements do not survive a change of a column's type. */
  private void restartInstance() throws Exception {
    waitUntilSettled();
    instance.close();
    instance = startInstance();
  }

  private String formatConflictClause(String keyColumn) {
    return chooseSql(
        " ON CONFLICT (" + keyColumn + ") DO UPDATE SET ", " ON DUPLICATE KEY UPDATE ");
  }

  /**
   * Like {@link #runStatements} on the table {@code account}, with {@code key} as the parameter.
   */
  private Throwable runWithKey(Object key, String... statements) throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      return catchThrowable(
          () -> {
            instance.runBound(
                transaction.getContext(),
                connection -> {
                  for (String sql : statements) {
                    if (sql.equals(CONCURRENT_DEBIT)) {
                      database.execute("UPDATE account SET quantity = quantity - 1");
                    } else {
                      executeWithKey(connection, sql, key);
                    }
                  }
                });
            transaction.commit();
          });
    }
  }

  private static void executeWithKey(Connection connection, String sql, Object key)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      if (sql.contains("?")) {
        statement.setObject(1, key);
      }
      if (statement.execute()) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          ScratchDatabase.formatRow(rows);
        }
      }
    }
  }

  @Test
  void updateThatLosesNothingCommits() throws Exception {
    List<List<String>> cases =
        List.of(
            List.of(QUERY, DEBIT_SQL),
            List.of(QUERY, QUERY + " FOR UPDATE", UPDATE),
            List.of(QUERY, "UPDATE stock SET quantity = 5 WHERE id = 2"),
            List.of(QUERY, "UPDATE stock SET quantity = 5 WHERE id = 1 AND quantity = 99"),
            List.of("SELECT id FROM stock WHERE id = 1", UPDATE),
            List.of("SELECT quantity + 1 AS quantity FROM stock WHERE id = 1", UPDATE),
            List.of(
                "SELECT quantity FROM stock WHERE id = 2",
                OTHER_DEBIT_SQL,
                "UPDATE stock SET quantity = 7 WHERE id = 2"));
    for (List<String> statements : cases) {
      assertThat(runBesideDebit(statements)).as("%s", statements).isNull();
    }
  }

  @Test
  void batchWithParametersIsChecked() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            readRows(connection, "SELECT id, quantity FROM stock");
            database.execute(OTHER_DEBIT_SQL);
            try (PreparedStatement update =
                connection.prepareStatement("UPDATE stock SET quantity = ? WHERE id = ?")) {
              for (long id = 1; id <= 2; id++) {
                update.setInt(1, 5);
                update.setLong(2, id);
                update.addBatch();
              }
              assertThat(catchThrowable(update::executeBatch))
                  .hasMessageContaining("would overwrite a row of stock");
            }
          });
    }
    assertThat(readQuantities()).containsExactly("10", "19");
  }

  @Test
  void ownWriteBeforeIterationIsNoConflict() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            try (Statement query = connection.createStatement()) {
              query.execute("SELECT id, quantity FROM stock ORDER BY id");
              Queries.executeSql(connection, "UPDATE stock SET quantity = quantity + 100");
              ResultSet rows = query.getResultSet();
              while (rows.next()) {
                Queries.executeSql(
                    connection,
                    "UPDATE stock SET quantity = %d WHERE id = %d"
                        .formatted(rows.getInt(2) + 1, rows.getInt(1)));
              }
            }
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("11", "21");
  }

  @Test
  void ownWriteThatRestoresValueIsNoConflict() throws Exception {
    assertThat(runStatements(DEBIT_SQL, QUERY, REFUND_SQL, UPDATE)).isNull();
    assertThat(runStatements(QUERY, DEBIT_SQL, QUERY, REFUND_SQL, QUERY, UPDATE)).isNull();
    assertThat(
            runStatements(
                "UPDATE stock SET quantity = 0",
                QUERY,
                "DELETE FROM stock WHERE id = 1",
                "INSERT INTO stock VALUES (1, 5)",
                UPDATE))
        .isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void ownWriteThatRestoresValueThroughViewIsNoConflict() throws Exception {
    database.execute("CREATE VIEW item AS SELECT id, quantity FROM stock");
    assertThat(
            runStatements(
                DEBIT_SQL.replace("stock", "item"),
                QUERY,
                REFUND_SQL.replace("stock", "item"),
                UPDATE))
        .isNull();
  }

  @Test
  void resultOfRolledBackWriteIsNoConflict() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            Savepoint savepoint = connection.setSavepoint();
            Queries.executeSql(connection, DEBIT_SQL);
            try (Statement query = connection.createStatement();
                ResultSet rows = query.executeQuery(QUERY)) {
              connection.rollback(savepoint);
              rows.next();
              assertThat(rows.getInt(1)).isEqualTo(9);
            }
            Queries.executeSql(connection, UPDATE);
            connection.commit();
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("5", "20");
  }

  @Test
  void tableOfAnotherSchemaIsNoConflict() throws Exception {
    assumeTrue(!engine.isMysql());
    try (ScratchDatabase tenant = new ScratchDatabase(engine)) {
      tenant.execute(
          "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 77)");
      assertThat(runStatements(QUERY, "SET LOCAL search_path = " + tenant.getName(), QUERY, UPDATE))
          .isNull();
    }
    assertConflict(QUERY, CONCURRENT_DEBIT, "SET LOCAL work_mem = '8MB'", UPDATE);
  }

  @Test
  void writesOfOtherRowsDoNotDisableCheck() throws Exception {
    assertConflict(OTHER_DEBIT_SQL, QUERY, CONCURRENT_DEBIT, OTHER_DEBIT_SQL, UPDATE);
    assertConflict(
        "INSERT INTO stock (id, quantity) VALUES (3, 0)",
        QUERY,
        CONCURRENT_DEBIT,
        "INSERT INTO stock (id, quantity) VALUES (4, 0)",
        UPDATE);
  }

  @Test
  void otherQueryDoesNotDisableCheck() throws Exception {
    database.execute("CREATE TABLE stock_limit (id INTEGER PRIMARY KEY, quantity INT)");
    for (String sql :
        List.of(
            "SELECT quantity FROM stock_limit WHERE id = 1 FOR UPDATE",
            "SELECT count(*) FROM (SELECT id FROM stock) AS ids",
            "SELECT quantity FROM stock WHERE id = 2 FOR UPDATE",
            "SELECT id FROM stock WHERE id = 1 FOR UPDATE")) {
      assertConflict(QUERY, CONCURRENT_DEBIT, sql, UPDATE);
    }
  }

  /** An entity keeps the value of the first query. */
  @Test
  void repeatedQueryDoesNotDisableCheck() throws Exception {
    assertConflict(QUERY, CONCURRENT_DEBIT, QUERY, UPDATE);
  }

  @Test
  void savepointRollbackDoesNotDisableCheck() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            readRows(connection, QUERY);
            database.execute(DEBIT_SQL);
            connection.rollback(connection.setSavepoint());
            assertThat(catchThrowable(() -> Queries.executeSql(connection, UPDATE)))
                .hasMessageContaining("would overwrite a row of stock");
          });
    }
  }

  @Test
  void lockingReadReplacesStaleValue() throws Exception {
    for (String sql :
        List.of(
            "SELECT * FROM stock WHERE id = 1 FOR UPDATE",
            "SELECT quantity FROM stock WHERE id IN (1, 2) FOR UPDATE",
            "SELECT o.quantity FROM stock s JOIN stock o ON o.id = 1 WHERE s.id = 2 FOR UPDATE")) {
      assertThat(runStatements(QUERY, CONCURRENT_DEBIT, sql, UPDATE)).as(sql).isNull();
    }
  }

  private void assertConflict(String... statements) throws Exception {
    assertThat(runStatements(statements))
        .as("%s", List.of(statements))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
  }

  /** Runs {@code statements} in one transaction and reads each result. Returns any failure. */
  private Throwable runStatements(String... statements) throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      return catchThrowable(
          () -> {
            instance.runBound(
                transaction.getContext(),
                connection -> {
                  for (String sql : statements) {
                    if (sql.equals(CONCURRENT_DEBIT)) {
                      database.execute(DEBIT_SQL);
                    } else if (sql.equals(READ_COMMITTED)) {
                      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
                    } else if (sql.startsWith("SELECT")) {
                      readRows(connection, sql);
                    } else {
                      Queries.executeSql(connection, sql);
                    }
                  }
                });
            transaction.commit();
          });
    }
  }

  /** Runs the first statement while another branch's debit is invisible. Returns any failure. */
  private Throwable runBesideDebit(List<String> statements) throws Exception {
    GlobalTransaction first = instance.beginTransaction();
    instance.execute(first.getContext(), DEBIT_SQL);
    try (GlobalTransaction second = instance.beginTransaction()) {
      instance.runBound(second.getContext(), connection -> readRows(connection, statements.get(0)));
      first.commit();
      return catchThrowable(
          () -> {
            instance.execute(
                second.getContext(), statements.stream().skip(1).toArray(String[]::new));
            second.commit();
          });
    }
  }

  private static void readRows(Connection connection, String sql) throws SQLException {
    Queries.queryRows(connection, sql, ScratchDatabase::formatRow);
  }
}
