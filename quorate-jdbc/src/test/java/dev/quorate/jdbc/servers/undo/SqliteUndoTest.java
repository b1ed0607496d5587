package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.RandomSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** Undos that depend on SQLite's row ids, collations and per-connection state. */
@EnumSource(value = Engine.class, names = "SQLITE")
final class SqliteUndoTest extends EngineTest {
  @Test
  void cascadeIsUndoneAfterWriteWithoutForeignKeys() throws SQLException {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT REFERENCES purchase ON DELETE CASCADE)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      for (String sql :
          List.of(
              "PRAGMA foreign_keys = OFF",
              "INSERT INTO purchase VALUES (1)",
              "INSERT INTO line VALUES (1, 1), (2, 1)",
              "PRAGMA foreign_keys = ON")) {
        Queries.executeSql(connection, sql);
      }
    }
    wrapped.assertUndone("line", "DELETE FROM purchase WHERE id = 1");
  }

  @Test
  void temporaryTriggerIsRefusedDespiteCachedDefinition() throws SQLException {
    createStock();
    database.execute("CREATE TABLE purchase (id INT PRIMARY KEY)");
    String insert = "INSERT INTO purchase VALUES (1)";
    wrapped.assertUndone("purchase", insert);
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(
          connection,
          "CREATE TEMP TRIGGER debit AFTER INSERT ON purchase BEGIN UPDATE stock SET quantity = 0; END");
      wrapped.assertUndone("purchase", insert); // Another connection loads the definition.
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        assertThatThrownBy(() -> Queries.executeSql(connection, insert))
            .hasMessageContaining("its triggers [debit]");
      }
    }
    wrapped.rollBack(transaction);
  }

  @Test
  void keyWithStricterCollationThanColumnIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE coupon (code TEXT COLLATE NOCASE, n INT, PRIMARY KEY (code COLLATE BINARY))",
        "INSERT INTO coupon VALUES ('abc', 1)");
    wrapped.assertRefused("coupon", "INSERT INTO coupon VALUES ('ABC', 2)", "collation");
  }

  @Test
  void undoRestoresEachRowIdThatIsStillFree() throws SQLException {
    database.execute(
        "CREATE TABLE product (sku TEXT PRIMARY KEY)",
        "INSERT INTO product VALUES ('a'), ('b'), ('c')");
    String query = "SELECT rowid, sku FROM product ORDER BY sku";
    wrapped.assertUndone("product", "DELETE FROM product WHERE sku > 'a'");
    wrapped.assertUndone("product", "REPLACE INTO product VALUES ('a'), ('e')");
    assertThat(database.queryRows(query)).containsExactly("1,a", "2,b", "3,c");
    wrapped.assertRefused(
        "product", "REPLACE INTO product (_rowid_, sku) VALUES (1, 'x')", "not a column");

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM product WHERE sku = 'c'");
    database.execute("INSERT INTO product VALUES ('d')");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows(query)).containsExactly("1,a", "2,b", "4,c", "3,d");
  }

  @Test
  void undoRestoresRowIdsOfTablesWithoutPrimaryKey() throws SQLException {
    database.execute(
        "CREATE TABLE note (n INT, body TEXT)",
        "CREATE TABLE coupon (n INT NOT NULL UNIQUE)",
        "INSERT INTO note (n) VALUES (1), (2), (1), (3), (2), (1)",
        "INSERT INTO coupon VALUES (3), (1), (2)");
    List<String> writes =
        List.of(
            "DELETE FROM note WHERE rowid IN (SELECT rowid FROM note LIMIT 1 OFFSET %d - 1)",
            "DELETE FROM note WHERE n <> %d",
            "UPDATE note SET n = %d - n",
            "UPDATE note SET n = 1 WHERE rowid IN (SELECT rowid FROM note LIMIT -1 OFFSET %d)",
            "INSERT INTO note (n) VALUES (%d), (1)",
            "UPDATE note SET body = 'x' FROM coupon WHERE coupon.n = note.n AND note.n < %d",
            "DELETE FROM coupon WHERE n = %d");
    String query =
        "SELECT 1, rowid, n FROM note UNION ALL SELECT 2, rowid, n FROM coupon ORDER BY 1, 2";
    List<String> initialRows = database.queryRows(query);
    Random random = new Random(33);

    for (int round = 0; round < 30; round++) {
      String[] statements =
          Stream.generate(
                  () -> RandomSchema.pickElement(writes, random).formatted(random.nextInt(1, 5)))
              .limit(3)
              .toArray(String[]::new);
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, statements);
      wrapped.rollBack(transaction);

      assertThat(database.queryRows(query)).as("%s", List.of(statements)).isEqualTo(initialRows);
    }
  }

  @Test
  void debitOfFractionInIntegerColumnIsUndoneExactly() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INTEGER PRIMARY KEY, cents INTEGER)",
        "INSERT INTO wallet VALUES (1, 0), (2, 0.1)");

    wrapped.assertUndone("wallet", "UPDATE wallet SET cents = cents - 3 WHERE id = 2");
    wrapped.assertUndone(
        "wallet",
        "UPDATE wallet SET cents = cents + 0.1 WHERE id = 1",
        "UPDATE wallet SET cents = cents - 0.7 WHERE id = 1",
        "UPDATE wallet SET cents = cents - 3 WHERE id = 1");
  }

  @Test
  void lowerBoundAppliesToFractionInIntegerColumn() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INTEGER PRIMARY KEY, cents INTEGER)",
        "INSERT INTO wallet VALUES (1, 10), (2, 10.5)");

    for (String suffix : List.of("300 WHERE id = 2", "110.5 WHERE id = 1", "9e999 WHERE id = 1")) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      assertThatThrownBy(
              () -> wrapped.execute(transaction, "UPDATE wallet SET cents = cents - " + suffix))
          .hasMessageContaining("lower bound");
      wrapped.rollBack(transaction);
    }
    wrapped.assertUndone("wallet", "UPDATE wallet SET cents = cents - 110 WHERE id = 2");
  }

  @Test
  void keylessTableThatHidesItsRowIdIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE note (_rowid_ INT, n INT)",
        "CREATE TABLE coupon (_rowid_ INT, n INT PRIMARY KEY)");
    GlobalTransaction transaction = wrapped.beginTransaction();

    assertThatThrownBy(() -> wrapped.execute(transaction, "INSERT INTO note (n) VALUES (1)"))
        .hasMessageContaining("_rowid_");

    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("note")).isEmpty();
    wrapped.assertUndone("coupon", "INSERT INTO coupon (n) VALUES (1)");
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("wallet", "cents", -100);
  }

  @Test
  void savepointIsReplayedWhateverCountTheDriverReportsForIt() throws SQLException {
    createStock();
    try (Connection pooled = wrapped.getInstance().getPool().getConnection()) {
      Queries.executeSql(pooled, "UPDATE stock SET depot = 0");
    }
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(connection, "SAVEPOINT first");
      Queries.executeSql(connection, "SELECT * FROM stock WHERE id = 3");
      database.execute("DELETE FROM stock WHERE id = 1");

      Queries.executeSql(connection, "INSERT INTO stock VALUES (4, 0, 0)");
      Queries.executeSql(connection, "RELEASE first");
    }

    assertThat(database.queryRows("SELECT id FROM stock")).containsExactly("2", "3", "4");
  }

  @Test
  void replaceOfSeveralRowsWithNullKeyIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE coupon (code TEXT PRIMARY KEY, amount INT UNIQUE)",
        "INSERT INTO coupon VALUES ('b', 1)");
    wrapped.assertRefused("coupon", "REPLACE INTO coupon VALUES ('a', 5), (NULL, 9)", "NULL");
    wrapped.assertRefused("coupon", "REPLACE INTO coupon VALUES ('a', 5), (NULL, 1)", "NULL");
  }
}
