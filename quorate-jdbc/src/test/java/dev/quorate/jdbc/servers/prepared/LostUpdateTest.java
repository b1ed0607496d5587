package dev.quorate.jdbc.servers.prepared;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertOfStaleValueIsRefused() throws Exception {
    assertConflict(
        QUERY,
        CONCURRENT_DEBIT,
        "INSERT INTO stock VALUES (1, 5) ON "
            + chooseSql("CONFLICT (id) DO UPDATE SET", "DUPLICATE KEY UPDATE")
            + " quantity = 5");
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
