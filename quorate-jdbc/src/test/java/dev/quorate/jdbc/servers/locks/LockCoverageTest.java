package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Every row that a statement locks or changes gets its global lock and its bound check. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class LockCoverageTest extends UndecidedWriteTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("wallet", "cents", 0)
        .addReservableColumn("keyless_wallet", "cents", 0);
  }

  @Test
  void lockingReadInRandomOrderLocksReturnedRow() throws SQLException {
    createStock();
    for (int runIndex = 0; runIndex < 6; runIndex++) {
      GlobalTransaction reader = wrapped.beginTransaction();
      List<String> ids = new ArrayList<>();
      String sql =
          "SELECT id FROM stock ORDER BY %s LIMIT 1 FOR UPDATE"
              .formatted(chooseSql("random()", "RAND()"));
      wrapped.runInTransaction(reader, connection -> ids.add(Queries.queryString(connection, sql)));
      assertIsLocked(ids.get(0));
      wrapped.rollBack(reader);
    }
  }

  /** A row that sorts first commits before each call of the wrapper in turn. */
  @Test
  void limitedLockingReadLocksReturnedRowDespiteConcurrentInsert() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no concurrent writers");
    createStock();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    for (String source : List.of("stock", "stock JOIN stock other USING (id)")) {
      for (int callCount : List.of(0, 1, 2, 3, 4, 5)) {
        String sql = "SELECT id FROM " + source + " ORDER BY id LIMIT 1 FOR UPDATE";
        GlobalTransaction reader = wrapped.beginTransaction();
        List<String> ids = new ArrayList<>();
        pausePoint.pauseAfter(Integer.MAX_VALUE);
        CompletableFuture<Void> read =
            wrapped.runAsync(
                reader,
                connection -> {
                  connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
                  connection.setAutoCommit(false);
                  executeUpdate(connection, "UPDATE stock SET depot = 0 WHERE id = 3");
                  pausePoint.skipCalls(callCount);
                  ids.add(Queries.queryString(connection, sql));
                  connection.commit();
                });
        pausePoint.waitUntilPaused(read);
        database.execute("INSERT INTO stock VALUES (0, 0, 0)");
        pausePoint.resume();
        read.join();
        assertIsLocked(ids.get(0));
        wrapped.rollBack(reader);
        database.execute("DELETE FROM stock WHERE id = 0");
      }
    }
  }

  @Test
  void lockingReadWithFetchSizeLocksAllRowsAtOnce() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no row locks");
    createStock();
    for (String predicate : List.of("id IN (1, 2, 3)", "quantity > 0")) {
      WrappedDatabase.ConnectionAction read =
          connection -> {
            try (Statement statement = connection.createStatement()) {
              statement.setFetchSize(engine.usesConnectorJ() ? Integer.MIN_VALUE : 1);
              assertThat(
                      statement
                          .executeQuery("SELECT * FROM stock WHERE " + predicate + " FOR UPDATE")
                          .next())
                  .isTrue();
              assertThatThrownBy(
                      () ->
                          database.queryRows("SELECT * FROM stock WHERE id = 3 FOR UPDATE NOWAIT"))
                  .isInstanceOf(SQLException.class);
            }
          };
      startReader(Scope.LOCAL, inTransaction(read)).join();
    }
  }

  @Test
  void lockingReadLocksRowWithoutKey() throws SQLException {
    database.execute(
        "CREATE TABLE tag (owner INT UNIQUE, uses INT)", "INSERT INTO tag VALUES (1, 0)");
    wrapped.assertWaits(
        "SELECT uses AS n FROM tag WHERE owner = 1 ORDER BY n LIMIT 1 FOR UPDATE",
        "UPDATE tag SET uses = 1");
    createStock();
    String join =
        "SELECT * FROM stock LEFT JOIN tag ON owner = id WHERE id = %d FOR UPDATE"
            + chooseSql("", " OF stock", "");
    wrapped.assertDoesNotWait(join.formatted(2), join.formatted(3));
  }

  @Test
  void lockingReadOfGroupedViewIsRefused() throws SQLException {
    createStock();
    database.execute(
        "CREATE VIEW total AS SELECT depot, SUM(quantity) AS quantity FROM stock GROUP BY depot",
        "CREATE VIEW twice AS SELECT * FROM stock UNION ALL SELECT * FROM stock");
    for (String view : engine == Engine.POSTGRESQL ? List.of("twice") : List.of("total", "twice")) {
      wrapped.assertRefused("stock", "SELECT * FROM " + view + " FOR UPDATE", "cannot trace");
    }
  }

  @Test
  void globallyLockedRowDoesNotCountTowardsOffset() throws SQLException {
    createStock();
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 0 WHERE id = 1");
    String sql = "SELECT id FROM stock ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE SKIP LOCKED";
    startReader(
            Scope.GLOBAL,
            connection -> assertThat(Queries.queryString(connection, sql)).isEqualTo("3"))
        .join();
    String join =
        sql.replace("OFFSET 1", "OFFSET 0").replace("ORDER", "JOIN stock other USING (id) ORDER");
    startReader(
            Scope.GLOBAL,
            connection -> assertThat(Queries.queryString(connection, join)).isEqualTo("2"))
        .join();
    wrapped.rollBack(writer);
  }

  @Test
  void lockingSubqueryOfWriteTakesGlobalLocks() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite rejects a locking clause in a write");
    createStock();
    database.execute(
        "CREATE TABLE sale (id INT PRIMARY KEY, amount INT)", "INSERT INTO sale VALUES (1, 0)");
    for (String sql :
        List.of(
            "INSERT INTO sale SELECT 2, quantity FROM stock WHERE id = 1 FOR UPDATE",
            "UPDATE sale SET amount = 1 WHERE id IN (SELECT id FROM stock WHERE quantity = 10 FOR UPDATE)")) {
      wrapped.assertWaits(sql, "UPDATE stock SET quantity = 0 WHERE id = 1");
    }
    wrapped.assertRefused(
        "sale",
        "DELETE FROM sale WHERE EXISTS (SELECT 1 FROM stock WHERE stock.id = sale.id FOR UPDATE)",
        "enclosing query");
  }

  @Test
  void declaredLockWaitsForLocalWriter() throws Exception {
    createStock();
    WrappedDatabase.ConnectionAction declaration =
        connection ->
            connection.unwrap(QuorateConnection.class).lockRows(List.of(RowKey.of("stock", 1)));
    startReader(Scope.GLOBAL, declaration).join(); // Loads the definition.
    CompletableFuture<Void> declared = new CompletableFuture<>();
    CompletableFuture<Void> branch;
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      local.setAutoCommit(false);
      executeUpdate(local, "UPDATE stock SET quantity = 100 WHERE id = 1");
      branch =
          startReader(
              Scope.GLOBAL,
              inTransaction(
                  connection -> {
                    declaration.runAction(connection);
                    declared.complete(null);
                    assertThat(
                            Queries.queryString(
                                connection, "SELECT quantity FROM stock WHERE id = 1"))
                        .isEqualTo("100");
                  }));
      assertThat(declared).failsWithin(Duration.ofMillis(300));
      local.commit();
    }
    branch.join();
  }

  @Test
  void childWithOtherCollationLocksAndFollowsItsParent() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has nondeterministic collations");
    database.execute(
        "CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "CREATE TABLE coupon (code TEXT COLLATE folded PRIMARY KEY)",
        "INSERT INTO coupon VALUES ('Old')");
    // PostgreSQL 18 requires the parent's collation.
    boolean needsSameCollation =
        database.getConnection().getMetaData().getDatabaseMajorVersion() >= 18;
    database.execute(
        "CREATE TABLE redemption (id INT PRIMARY KEY, code TEXT %s REFERENCES coupon ON DELETE CASCADE)"
            .formatted(needsSameCollation ? "COLLATE folded" : ""),
        "INSERT INTO redemption VALUES (1, 'OLD')");
    wrapped.assertUndone("redemption", "DELETE FROM coupon");
    wrapped.assertWaits(
        "INSERT INTO coupon VALUES ('New')", "INSERT INTO redemption VALUES (2, 'NEW')");
  }

  @Test
  void boundHoldsWithoutKeyAndInKeyUpdate() throws SQLException {
    for (String key : List.of("UNIQUE", "PRIMARY KEY")) {
      String table = key.equals("UNIQUE") ? "keyless_wallet" : "wallet";
      database.execute(
          "CREATE TABLE %s (id INT %s, cents INT)".formatted(table, key),
          "INSERT INTO " + table + " VALUES (1, 1), (2, -3)");
      wrapped.assertUndone(table, "UPDATE " + table + " SET id = id + 2");
      GlobalTransaction transaction = wrapped.beginTransaction();
      String debit = "UPDATE " + table + " SET cents = cents - 2, id = 3 WHERE id = 1";
      assertThat(catchSqlFailure(() -> wrapped.execute(transaction, debit)).getSQLState())
          .isEqualTo("23514");
      wrapped.rollBack(transaction);
    }
  }

  @Test
  void localDeleteWaitsForRowsBeyondRefusedChild() throws SQLException {
    createStock();
    String restock = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";
    String trigger = "CREATE TRIGGER restock AFTER DELETE ON line FOR EACH ROW ";
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES purchase (id) ON DELETE CASCADE)",
        "CREATE TABLE note (id INT PRIMARY KEY, n INT, FOREIGN KEY (id) REFERENCES line (id) ON DELETE CASCADE)",
        chooseSql(
            trigger + "BEGIN " + restock + "; END",
            "CREATE FUNCTION restock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
                + restock
                + "; RETURN NULL; END $$; "
                + trigger
                + "EXECUTE FUNCTION restock()",
            trigger + restock));
    // A cascade of InnoDB fires no trigger.
    String noteUpdate = "UPDATE note SET n = 1";
    for (String write :
        engine.isMysqlFamily() ? List.of(noteUpdate) : List.of(noteUpdate, restock)) {
      database.execute(
          "INSERT INTO purchase VALUES (1)",
          "INSERT INTO line VALUES (1)",
          "INSERT INTO note VALUES (1, 0)");
      runAfterUndo(
          write,
          Scope.LOCAL,
          connection -> executeUpdate(connection, "DELETE FROM purchase WHERE id = 1"));
    }
  }

  /** Uses another thread, because one that has rolled back would first wait for undos. */
  private void assertIsLocked(String id) {
    GlobalTransaction other = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped
                    .executeAsync(
                        other, "SELECT * FROM stock WHERE id = " + id + " FOR UPDATE NOWAIT")
                    .join())
        .hasMessageContaining("NOWAIT");
    other.rollback();
  }
}
