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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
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

  private static final String ABSENT_ROW_QUERY = "SELECT quantity FROM stock WHERE id = 3";

  /** Starts a statement that another transaction runs and commits. */
  private static final String CONCURRENT_PREFIX = "/* concurrent */ ";

  private static final String CONCURRENT_INSERT =
      CONCURRENT_PREFIX + "INSERT INTO stock VALUES (3, 5)";

  /** Has no effect, as an alternative to {@link #READ_COMMITTED}. */
  private static final String DEFAULT_ISOLATION = "SELECT 'default isolation'";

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
  void eachUpsertAfterEmptyResultIsChecked() throws Exception {
    for (String isolation : List.of(DEFAULT_ISOLATION, READ_COMMITTED)) {
      for (String sql : listUpsertsOfAbsentRow()) {
        String otherInsert = CONCURRENT_INSERT.replace("5", "4");
        for (String insert :
            sql.startsWith("REPLACE")
                ? List.of(otherInsert)
                : List.of(otherInsert, CONCURRENT_INSERT)) {
          assertThat(runStatements(isolation, ABSENT_ROW_QUERY, insert, sql))
              .as("%s, %s, %s", isolation, insert, sql)
              .hasMessageContaining("another transaction has inserted")
              .isInstanceOfSatisfying(
                  SQLException.class,
                  failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
          assertThat(runStatements(isolation, ABSENT_ROW_QUERY, sql)).as("retry").isNull();
          database.execute("DELETE FROM stock WHERE id = 3");
        }
        assertThat(runStatements(isolation, ABSENT_ROW_QUERY, sql, sql)).as(sql).isNull();
        database.execute("DELETE FROM stock WHERE id = 3");
      }
    }
  }

  @Test
  void eachLookupWithEmptyResultIsRecorded() throws Exception {
    String upsert = formatUpsert(3);
    for (String query :
        List.of(
            "SELECT * FROM stock WHERE id = 3",
            "SELECT s.id, s.quantity FROM stock s WHERE s.id = 3 LIMIT 1",
            ABSENT_ROW_QUERY + " FOR UPDATE")) {
      assertConflict(READ_COMMITTED, query, CONCURRENT_INSERT, DEBIT_SQL, formatUpsert(2), upsert);
      database.execute("DELETE FROM stock WHERE id = 3");
    }
    assertConflict(formatUpsert(2), DEBIT_SQL, ABSENT_ROW_QUERY, CONCURRENT_INSERT, upsert);
  }

  @Test
  void upsertAfterEmptyResultOfPartitionedTableIsChecked() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute(
        "DROP TABLE stock",
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT) PARTITION BY RANGE (id)",
        "CREATE TABLE stock_default PARTITION OF stock DEFAULT");
    assertConflict(ABSENT_ROW_QUERY, CONCURRENT_INSERT, formatUpsert(3));
  }

  /** Each result is empty although the row exists, or the upsert does not depend on it. */
  @Test
  void upsertAfterEmptyResultThatLosesNothingCommits() throws Exception {
    for (String isolation : List.of(DEFAULT_ISOLATION, READ_COMMITTED)) {
      for (String suffix :
          List.of(
              " AND quantity > 99",
              " AND quantity = 99",
              " LIMIT 0",
              " LIMIT 1 OFFSET 1",
              " GROUP BY quantity HAVING count(*) > 1")) {
        assertThat(runStatements(isolation, QUERY + suffix, formatUpsert(1))).as(suffix).isNull();
      }
      String upsert = formatUpsert(3);
      for (List<String> statements :
          List.of(
              List.of("SELECT quantity FROM stock WHERE id = 2 AND id = 1", formatUpsert(1)),
              List.of(
                  "SELECT s.quantity FROM stock s JOIN stock o ON o.id > 9 WHERE s.id = 1",
                  formatUpsert(1)),
              List.of("DELETE FROM stock WHERE id = 1", QUERY, formatUpsert(1)),
              List.of(
                  "DELETE FROM stock WHERE id = 1",
                  QUERY,
                  "INSERT INTO stock VALUES (1, 4)",
                  formatUpsert(1)),
              List.of(
                  "UPDATE stock SET id = 3 WHERE id = 1",
                  QUERY,
                  "UPDATE stock SET id = 1 WHERE id = 3",
                  formatUpsert(1)),
              List.of(ABSENT_ROW_QUERY, "INSERT INTO stock VALUES (3, 4)", upsert),
              List.of(
                  ABSENT_ROW_QUERY, CONCURRENT_INSERT, ABSENT_ROW_QUERY + " FOR UPDATE", upsert),
              List.of("SELECT id FROM stock WHERE id = 3", CONCURRENT_INSERT, upsert),
              List.of(
                  ABSENT_ROW_QUERY, CONCURRENT_INSERT, upsert.replace("quantity = 5", "id = 3")),
              List.of(ABSENT_ROW_QUERY, CONCURRENT_INSERT, upsert + " + stock.quantity"))) {
        assertThat(
                runStatements(
                    Stream.concat(Stream.of(isolation), statements.stream())
                        .toArray(String[]::new)))
            .as("%s %s", isolation, statements)
            .isNull();
        database.execute("DELETE FROM stock WHERE id = 3");
      }
    }
  }

  /** The trigger makes the insert count as an update, and only the default schema has the key. */
  @Test
  void upsertAfterEmptyResultInOtherSchemaCommits() throws Exception {
    assumeTrue(!engine.isMysql());
    String schema = database.getName() + "_tenant";
    database.execute(
        "CREATE SCHEMA " + schema,
        "CREATE TABLE " + schema + ".stock (LIKE stock INCLUDING ALL)",
        "CREATE FUNCTION debit_stock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "
            + DEBIT_SQL
            + "; RETURN NEW; END'",
        "CREATE TRIGGER debit_stock AFTER INSERT ON "
            + schema
            + ".stock FOR EACH ROW EXECUTE FUNCTION debit_stock()");
    for (String setting :
        List.of(
            "SET search_path = " + schema,
            "SELECT set_config('search_path', '" + schema + "', false)")) {
      assertThat(runStatements(setting, QUERY, formatUpsert(1))).as(setting).isNull();
      waitUntilSettled();
      database.execute("DELETE FROM " + schema + ".stock");
    }
    database.execute("DROP SCHEMA " + schema + " CASCADE");
  }

  @Test
  void upsertAfterDeletionByTriggerAndOwnInsertCommits() throws Exception {
    String deletion = "DELETE FROM stock WHERE id = 1";
    String trigger = "CREATE TRIGGER delete_stock AFTER INSERT ON stock_removal FOR EACH ROW ";
    database.execute("CREATE TABLE stock_removal (id INT)");
    if (!engine.isMysql()) {
      database.execute(
          "CREATE FUNCTION delete_stock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "
              + deletion
              + "; RETURN NEW; END'");
    }
    database.execute(trigger + chooseSql("EXECUTE FUNCTION delete_stock()", deletion));
    for (String isolation : List.of(DEFAULT_ISOLATION, READ_COMMITTED)) {
      assertThat(
              runStatements(
                  isolation,
                  "INSERT INTO stock_removal VALUES (1)",
                  QUERY,
                  "INSERT INTO stock VALUES (1, 4)",
                  formatUpsert(1)))
          .as(isolation)
          .isNull();
    }
  }

  /** Each later locking query would compare its key with every row that is still recorded. */
  @Test
  void ownInsertDiscardsAbsentRow() throws Exception {
    List<String> statements = new CopyOnWriteArrayList<>();
    instance.preparationListener = statements::add;
    assertThat(
            runStatements(
                ABSENT_ROW_QUERY + " FOR UPDATE",
                "INSERT INTO stock VALUES (3, 4)",
                formatUpsert(3)))
        .isNull();
    assertThat(statements).noneMatch(sql -> sql.startsWith("SELECT 1 FROM stock"));
  }

  @Test
  void emptyResultIsRecordedOnlyIfBoundLimitIsPositive() throws Exception {
    for (int limit = 0; limit <= 1; limit++) {
      int rowLimit = limit;
      int id = 3 + limit;
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              try (PreparedStatement query =
                  connection.prepareStatement(QUERY.replace("1", "?") + " LIMIT ?")) {
                query.setInt(1, id);
                query.setInt(2, rowLimit);
                assertThat(query.executeQuery().next()).isFalse();
              }
              database.execute("INSERT INTO stock VALUES (" + id + ", 4)");
              Throwable failure =
                  catchThrowable(() -> Queries.executeSql(connection, formatUpsert(id)));
              if (rowLimit == 0) {
                assertThat(failure).isNull();
              } else {
                assertThat(failure).hasMessageContaining("another transaction has inserted");
              }
            });
      }
      waitUntilSettled();
    }
  }

  @Test
  void upsertAfterEmptyResultKeepsWarningsAndRowCountOfMysql() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute("ALTER TABLE stock MODIFY quantity DECIMAL(9, 0)");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            readRows(connection, ABSENT_ROW_QUERY);
            try (Statement upsert = connection.createStatement()) {
              upsert.executeUpdate(formatUpsert(3).replace("5", "5.25"));
              assertThat((Throwable) upsert.getWarnings()).hasMessageContaining("Data truncated");
            }
            readRows(connection, QUERY.replace("1", "4"));
            try (PreparedStatement batch =
                connection.prepareStatement(formatUpsert(4).replace("4", "?"))) {
              for (int id : new int[] {4, 1}) {
                batch.setInt(1, id);
                batch.addBatch();
              }
              assertThat(batch.executeBatch()).containsExactly(1, 2);
            }
            assertThat(Queries.queryString(connection, "SELECT ROW_COUNT()")).isEqualTo("2");
          });
      transaction.commit();
    }
  }

  /** The check's locking query would fail outside the handler, as it does without a privilege. */
  @Test
  void procedureWithExceptionHandlerIsNotChecked() throws Exception {
    assumeTrue(!engine.isMysql());
    createProcedure("set_stock", UPDATE + "; EXCEPTION WHEN insufficient_privilege THEN NULL");
    List<String> statements = new CopyOnWriteArrayList<>();
    instance.preparationListener = statements::add;
    assertThat(runStatements(QUERY, "CALL set_stock(5, 1)")).isNull();
    assertThat(statements).noneMatch(sql -> sql.matches("SELECT .* FROM stock .* FOR .*UPDATE.*"));
    createProcedure("put_stock", UPDATE + "; IF NOT FOUND THEN RAISE EXCEPTION ''no row''; END IF");
    assertConflict(QUERY, CONCURRENT_DEBIT, "CALL put_stock(5, 1)");
  }

  @Test
  void exhaustedResultIsNoEmptyResult() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            try (Statement query =
                connection.createStatement(
                    ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY)) {
              query.execute(QUERY);
              assertThat(query.getResultSet().next()).isTrue();
              assertThat(query.getResultSet().next()).isFalse();
              ResultSet rows = query.executeQuery(QUERY);
              rows.afterLast();
              assertThat(rows.next()).isFalse();
            }
            Queries.executeSql(connection, formatUpsert(1));
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("5", "20");
  }

  /** A gap lock would block the other branch's insert, and a second connection would time out. */
  @Test
  void firstInsertsOfDifferentKeysNeedNoGapLockAndNoSecondConnection() throws Exception {
    for (int isolation :
        List.of(Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ)) {
      try (GlobalTransaction first = instance.beginTransaction();
          GlobalTransaction second = instance.beginTransaction()) {
        List<String> statements = new CopyOnWriteArrayList<>();
        instance.preparationListener = statements::add;
        // The keys are new in each iteration, because the purge of a deleted row creates gap locks.
        for (int id = 10 * isolation; id < 10 * isolation + 4; id++) {
          String query = QUERY.replace("1", Integer.toString(id));
          String upsert = formatUpsert(id);
          instance.runBound(
              (id % 2 == 0 ? first : second).getContext(),
              connection -> {
                connection.setTransactionIsolation(isolation);
                readRows(connection, query);
                Queries.executeSql(connection, upsert);
                if (engine.isMysql()) {
                  assertThat(Queries.queryString(connection, "SELECT ROW_COUNT()")).isEqualTo("1");
                }
              });
        }
        // Only the query of the second connection ends without a lock clause.
        assertThat(statements).noneMatch(sql -> sql.endsWith(" LIMIT 2"));
        first.commit();
        second.commit();
      }
    }
    assertThat(readQuantities()).hasSize(10);
  }

  @Test
  void batchAfterEmptyResultIsChecked() throws Exception {
    String upsert = "INSERT INTO stock VALUES (?, 5)" + formatConflictClause("id") + "quantity = 5";
    for (boolean hasConflict : List.of(false, true)) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              try (PreparedStatement batch = connection.prepareStatement(upsert)) {
                for (int id = 1; id <= 4; id++) {
                  executeWithKey(connection, QUERY.replace("1", "?"), id);
                  batch.setInt(1, id);
                  batch.addBatch();
                }
                if (hasConflict) {
                  database.execute("INSERT INTO stock VALUES (3, 4)");
                  assertThat(catchThrowable(batch::executeBatch))
                      .hasMessageContaining("another transaction has inserted");
                } else {
                  assertThat(batch.executeBatch()).hasSize(4);
                }
              }
            });
      }
      waitUntilSettled();
    }
  }

  /** InnoDB rewrites the equal row, so the branch cannot distinguish that from an insert. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replaceOfEqualRowAfterEmptyResultIsRefused() throws Exception {
    assumeTrue(engine.isMysql());
    assertConflict(ABSENT_ROW_QUERY, CONCURRENT_INSERT, "REPLACE INTO stock VALUES (3, 5)");
  }

  /** No unique key refuses the second row. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void insertAfterEmptyResultIsRefused() throws Exception {
    assertConflict(
        "SELECT id FROM stock WHERE quantity = 5",
        CONCURRENT_INSERT,
        "INSERT INTO stock VALUES (4, 5)");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertAfterEmptyResultOfOtherQueryIsRefused() throws Exception {
    assertConflict(
        "SELECT quantity FROM stock WHERE id IN (3, 4)", CONCURRENT_INSERT, formatUpsert(3));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void updateWithSubqueryIsRefused() throws Exception {
    assertConflict(QUERY, CONCURRENT_DEBIT, "UPDATE stock SET quantity = 5 WHERE id IN (SELECT 1)");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertOfSelectedRowIsRefused() throws Exception {
    assertConflict(
        QUERY, CONCURRENT_DEBIT, formatUpsert(1).replace("VALUES (1, 5)", "SELECT 1, 5"));
  }

  @Test
  void eachMergeFormIsChecked() throws Exception {
    assumeTrue(supportsMerge());
    for (String sql :
        List.of(
            // Hibernate
            "merge into stock as t using (select cast(1 as integer) id, cast(5 as numeric(9,0)) quantity) as s on (t.id=s.id) when not matched then insert (id, quantity) values (s.id, s.quantity) when matched and s.quantity is null then delete when matched then update set quantity=s.quantity",
            // jOOQ
            "merge into \"stock\" using (select 1 as \"one\") as \"dual\" on \"stock\".\"id\" = 1 when matched then update set \"quantity\" = 5 when not matched then insert (\"id\", \"quantity\") values (1, 5)",
            "MERGE INTO stock t USING (VALUES (5, 9), (5, 1)) s (id, code) ON s.code = t.id WHEN MATCHED THEN UPDATE SET quantity = s.id")) {
      assertConflict(QUERY, CONCURRENT_DEBIT, sql);
      assertThat(runStatements(QUERY, sql, sql, QUERY, DEBIT_SQL, sql)).as(sql).isNull();
      assertThat(readQuantities()).containsExactly("5", "20");
    }
    database.execute(
        "CREATE TABLE account (code VARCHAR(9) PRIMARY KEY, quantity INT)",
        "INSERT INTO account VALUES ('a', 9)");
    String query = "SELECT * FROM account";
    for (String source :
        List.of(
            "(VALUES (5, ?)) AS s (quantity, code)",
            "(SELECT 5 AS quantity, CAST(? AS varchar(9)) code) s")) {
      String merge =
          "MERGE INTO account USING %s ON account.code = s.code WHEN MATCHED THEN UPDATE SET quantity = s.quantity"
              .formatted(source);
      assertThat(runWithKey("a", query, merge)).isNull();
      assertThat(runWithKey("a", query, CONCURRENT_DEBIT, merge))
          .hasMessageContaining("would overwrite a row of account");
    }
  }

  @Test
  void mergeThatLosesNothingCommits() throws Exception {
    assumeTrue(supportsMerge());
    String prefix = "MERGE INTO stock t USING (VALUES (1, 5)) s (id, quantity) ON t.id = s.id ";
    String action = "WHEN MATCHED THEN UPDATE SET quantity = s.quantity";
    for (String sql :
        List.of(
            prefix + action + " + t.quantity",
            prefix + "WHEN MATCHED THEN UPDATE SET quantity = t.quantity",
            prefix + "WHEN MATCHED AND t.quantity = 99 THEN UPDATE SET quantity = 5",
            prefix + "WHEN MATCHED AND t.quantity < 99 THEN DO NOTHING " + action,
            prefix + "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.quantity)",
            prefix + "AND t.quantity = 99 " + action,
            prefix + "AND t.quantity > 99 " + action,
            prefix + "+ 1 " + action,
            prefix.replace("(1, 5)", "(2, 1)") + action,
            prefix.replace("(1, 5)", "(1, 5) LIMIT 0") + action,
            "MERGE INTO stock t USING (SELECT 1 id, 5 quantity WHERE false) s ON t.id = s.id "
                + action,
            "MERGE INTO stock t USING (SELECT 1 id, 5 quantity) s ON s.id = 1 AND t.id = 2 "
                + action,
            "MERGE INTO stock t USING stock s ON t.id = s.id " + action)) {
      assertThat(runStatements(QUERY, CONCURRENT_DEBIT, sql)).as(sql).isNull();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void mergeFromTableIsRefused() throws Exception {
    assumeTrue(supportsMerge());
    database.execute("CREATE TABLE new_stock AS SELECT 1 AS id, 5 AS quantity");
    assertConflict(
        QUERY,
        CONCURRENT_DEBIT,
        "MERGE INTO stock t USING new_stock s ON t.id = s.id WHEN MATCHED THEN UPDATE SET quantity = s.quantity");
  }

  private boolean supportsMerge() throws SQLException {
    return !engine.isMysql()
        && database.getConnection().getMetaData().getDatabaseMajorVersion() >= 15;
  }

  private String formatUpsert(int id) {
    return "INSERT INTO stock VALUES (%d, 5)%squantity = 5"
        .formatted(id, formatConflictClause("id"));
  }

  private List<String> listUpsertsOfAbsentRow() throws SQLException {
    List<String> upserts = new ArrayList<>(List.of(formatUpsert(3)));
    if (engine.isMysql()) {
      upserts.add("REPLACE INTO stock VALUES (3, 5)");
    } else if (supportsMerge()) {
      upserts.add(
          "MERGE INTO stock t USING (VALUES (3, 5)) s (id, quantity) ON t.id = s.id WHEN MATCHED THEN UPDATE SET quantity = s.quantity WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.quantity)");
    }
    return upserts;
  }

  @Test
  void procedureThatReplacesStaleValueIsRefused() throws Exception {
    database.execute(
        "CREATE PROCEDURE set_stock() " + chooseSql("LANGUAGE sql AS '" + UPDATE + "'", UPDATE));
    assertConflict(QUERY, CONCURRENT_DEBIT, "CALL set_stock()");
  }

  @Test
  void argumentsOfRoutineAreChecked() throws Exception {
    createProcedure("set_stock", "UPDATE stock SET quantity = new_quantity WHERE id = stock_id");
    createProcedure("put_stock", formatUpsert(1).replace("1, 5", "stock_id, new_quantity"));
    List<String> calls =
        new ArrayList<>(
            List.of(
                "CALL set_stock(5, ?)",
                "call put_stock(5, ?);",
                "CALL "
                    + database.getName()
                    + ".set_stock(CAST(5 AS %s), ?)".formatted(chooseSql("int", "SIGNED"))));
    if (engine.isMysql()) {
      calls.add("{call set_stock(5, ?)}");
    } else {
      database.execute(
          "CREATE FUNCTION store_stock(int, int) RETURNS int LANGUAGE sql AS 'UPDATE stock SET quantity = $2 WHERE id = $1 RETURNING id'");
      calls.addAll(List.of("SELECT store_stock(?::int, 5)", "SELECT * FROM store_stock(?, 5)"));
    }
    for (String call : calls) {
      for (int id = 1; id <= 2; id++) {
        int stockId = id;
        try (GlobalTransaction transaction = instance.beginTransaction()) {
          instance.runBound(
              transaction.getContext(),
              connection -> {
                readRows(connection, "SELECT * FROM stock");
                database.execute(DEBIT_SQL);
                Throwable failure = catchThrowable(() -> executeWithKey(connection, call, stockId));
                if (stockId == 1) {
                  assertThat(failure)
                      .as(call)
                      .hasMessageContaining("would overwrite a row of stock");
                } else {
                  assertThat(failure).as(call).isNull();
                }
              });
          if (id == 2) {
            transaction.commit();
          }
        }
      }
    }
  }

  @Test
  void procedureThatLosesNothingCommits() throws Exception {
    List<String> bodies =
        List.of(
            "UPDATE stock SET quantity = quantity + new_quantity WHERE id = stock_id",
            "UPDATE stock SET quantity = new_quantity WHERE id = stock_id + 1",
            "UPDATE stock SET quantity = new_quantity WHERE id = stock_id AND quantity = 99",
            "IF new_quantity > 99 THEN " + DEBIT_SQL + "; " + UPDATE + "; END IF",
            "INSERT INTO stock VALUES (9, new_quantity)");
    for (int index = 0; index < bodies.size(); index++) {
      createProcedure("write_stock" + index, bodies.get(index));
      assertThat(runStatements(QUERY, CONCURRENT_DEBIT, "CALL write_stock" + index + "(5, 1)"))
          .as(bodies.get(index))
          .isNull();
    }
    createProcedure("set_stock", "UPDATE stock SET quantity = new_quantity WHERE id = stock_id");
    String call = "CALL set_stock(5, 1)";
    assertThat(runStatements(QUERY, call, call, QUERY, DEBIT_SQL, call)).isNull();
    assertThat(runStatements("CALL write_stock0(-1, 1)", QUERY, "CALL write_stock0(1, 1)", call))
        .as("own writes that restore the committed value")
        .isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void laterStatementOfProcedureIsChecked() throws Exception {
    createProcedure("set_stock", OTHER_DEBIT_SQL + "; " + UPDATE);
    assertConflict(QUERY, CONCURRENT_DEBIT, "CALL set_stock(5, 1)");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void upsertOfProcedureAfterEmptyResultIsRefused() throws Exception {
    createProcedure("put_stock", formatUpsert(3));
    assertConflict(ABSENT_ROW_QUERY, CONCURRENT_INSERT, "CALL put_stock(5, 3)");
  }

  private void createProcedure(String name, String bodySql) throws SQLException {
    database.execute(
        "CREATE PROCEDURE %s(new_quantity INT, stock_id INT) ".formatted(name)
            + chooseSql("LANGUAGE plpgsql AS 'BEGIN %s; END'", "BEGIN %s; END").formatted(bodySql));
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

  @Test
  void lockOfOtherTableOrOfKeyDoesNotDisableCheck() throws Exception {
    database.execute("CREATE TABLE shop (id INT PRIMARY KEY)", "INSERT INTO shop VALUES (1)");
    String join = "SELECT s.quantity FROM stock s JOIN shop ON shop.id = 1 WHERE s.id = 1";
    for (String sql :
        engine.isMysql()
            ? List.of(join + " FOR UPDATE OF shop")
            : List.of(join + " FOR UPDATE OF shop", QUERY + " FOR KEY SHARE")) {
      assertConflict(sql, CONCURRENT_DEBIT, UPDATE);
      assertConflict(QUERY, sql, CONCURRENT_DEBIT, UPDATE);
      assertThat(runStatements(sql, DEBIT_SQL, sql, UPDATE)).as(sql).isNull();
    }
    for (String sql :
        List.of(
            join + " FOR UPDATE OF s",
            join + " FOR UPDATE OF shop, s",
            QUERY + " FOR UPDATE OF stock",
            "SELECT o.quantity FROM stock s JOIN stock o ON o.id = 1 FOR UPDATE OF o")) {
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
                    } else if (sql.startsWith(CONCURRENT_PREFIX)) {
                      database.execute(sql);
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
