package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Each shape of statement is undone exactly, or refused before it runs. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
class StatementShapeTest extends EngineTest {
  @Test
  void multiRowInsertReturnsAndUndoesGeneratedKeys() throws Exception {
    database.execute("CREATE TABLE cart_line (" + getGeneratedKeyDefinition() + ", sku CHAR(1))");
    wrapped.assertUndone(
        List.of("cart_line"),
        connection -> {
          if (engine.isMysqlFamily()) {
            Queries.executeSql(connection, "SET auto_increment_increment = 2");
          }
          Queries.executeSql(connection, "INSERT INTO cart_line (sku) VALUES ('a'), ('b'), ('c')");
          try (PreparedStatement insert =
              connection.prepareStatement(
                  "INSERT INTO cart_line (sku) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            insert.setString(1, "d");
            assertThat(insert.executeUpdate()).isEqualTo(1);
            ResultSet keys = insert.getGeneratedKeys();
            assertThat(keys.next()).isTrue();
            assertThat(database.queryRows("SELECT id FROM cart_line WHERE sku = 'd'"))
                .containsExactly(keys.getString(1));
          }
        });
  }

  @Test
  void sessionStillReportsLastGeneratedKey() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", total INT)");
    String query =
        chooseSql("SELECT last_insert_rowid()", "SELECT lastval()", "SELECT LAST_INSERT_ID()");
    wrapped.assertUndone(
        List.of("purchase"),
        connection -> {
          database.execute("INSERT INTO purchase (total) VALUES (1), (2), (3)");
          database.execute("DELETE FROM purchase WHERE total < 3");
          Queries.executeSql(connection, "INSERT INTO purchase (total) VALUES (4)");
          assertThat(Queries.queryString(connection, query)).isEqualTo("4");
          database.execute("DELETE FROM purchase WHERE total = 3");
        });
  }

  @Test
  void keyComputedByExpression() throws Exception {
    database.execute("CREATE TABLE voucher (code VARCHAR(40) PRIMARY KEY)");
    String insert =
        "INSERT INTO voucher (code) VALUES (%1$s), (%1$s)"
            .formatted(chooseSql("hex(randomblob(16))", "gen_random_uuid()", "uuid()"));
    wrapped.assertUndone("voucher", insert);
  }

  @Test
  void upsertRestoresExistingRowAndDeletesNewRow() throws Exception {
    createStock();
    wrapped.assertUndone(
        "stock",
        "INSERT INTO stock VALUES (3, 5, 1), (8, 5, 1) "
            + chooseSql(
                "ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + excluded.quantity",
                "ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)"));
  }

  @Test
  void upsertConflictsOnSecondaryKey() throws Exception {
    database.execute(
        "CREATE TABLE member ("
            + getGeneratedKeyDefinition()
            + ", email VARCHAR(40) UNIQUE, visits INT)",
        "INSERT INTO member (email, visits) VALUES ('a@example.com', 1)");
    wrapped.assertUndone(
        "member",
        "INSERT INTO member (email, visits) VALUES ('A@example.com', 1), ('a@example.com', 1),"
            + " ('b@example.com', 1) "
            + chooseSql(
                "ON CONFLICT (email) DO UPDATE SET visits = member.visits + 1",
                "ON DUPLICATE KEY UPDATE visits = visits + 1"));
  }

  @Test
  void upsertConflictsOnValueAsColumnStoresIt() throws Exception {
    database.execute(
        "CREATE TABLE price (code VARCHAR(9), amount DECIMAL(5, 2), uses INT, PRIMARY KEY (code, amount))",
        "INSERT INTO price VALUES ('07', 1.5, 1), ('8', 1.5, 1)");
    wrapped.assertUndone(
        "price",
        "INSERT INTO price VALUES (7, 1.5, 1), ('8', 1.501, 1) "
            + chooseSql("ON CONFLICT (code, amount) DO UPDATE SET", "ON DUPLICATE KEY UPDATE")
            + " uses = 2");
  }

  @Test
  void upsertKeyedByCurrentDate() throws Exception {
    database.execute("CREATE TABLE daily (day DATE PRIMARY KEY, hits INT)");
    String upsert =
        "INSERT INTO daily VALUES (CURRENT_DATE, 1) "
            + chooseSql("ON CONFLICT (day) DO UPDATE SET", "ON DUPLICATE KEY UPDATE")
            + " hits = daily.hits + 1";
    wrapped.assertUndone("daily", upsert, upsert);
  }

  @Test
  void insertThatSkipsDuplicatesKeepsExistingRow() throws Exception {
    createStock();
    wrapped.assertUndone(
        "stock",
        chooseSql(
            "INSERT INTO stock VALUES (3, 5, 1), (8, 5, 1) ON CONFLICT DO NOTHING",
            "INSERT IGNORE INTO stock VALUES (3, 5, 1), (8, 5, 1)"));
  }

  @Test
  void insertFromQuery() throws Exception {
    createStock();
    String insert = "INSERT INTO stock SELECT id + 10, quantity, depot FROM stock WHERE depot = 2";
    wrapped.assertUndone("stock", insert);
  }

  @Test
  void rewrittenBatches() throws Exception {
    wrapped.close();
    wrapped =
        WrappedDatabase.createWithUrlOptions(
            engine,
            chooseSql(
                "",
                "&reWriteBatchedInserts=true",
                "&rewriteBatchedStatements=true&useBulkStmts=true&useAffectedRows=true"));
    database = wrapped.getDatabase();
    createStock();
    List<List<Integer>> ids = Stream.of(1, 2, 3, 4, 5, 1).map(List::of).toList();
    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          connection.setAutoCommit(false);
          new SqlWrite("INSERT INTO stock VALUES (?, 0, 0)", ids.subList(3, 5), false)
              .execute(connection);
          new SqlWrite("UPDATE stock SET quantity = 20 WHERE id = ?", ids, false)
              .execute(connection);
          new SqlWrite("DELETE FROM stock WHERE id = ?", ids.subList(2, 4), false)
              .execute(connection);
          connection.commit();
        });
  }

  @Test
  void compositeKeyWithGeneratedColumn() throws Exception {
    database.execute(
        "CREATE TABLE shipment (region VARCHAR(5), id %s, PRIMARY KEY (id, region))"
            .formatted(chooseSql("INT DEFAULT (random())", "SERIAL", "INT AUTO_INCREMENT")));
    wrapped.assertUndone("shipment", "INSERT INTO shipment (region) VALUES ('eu'), ('us')");
  }

  @Test
  void primaryKeyUpdate() throws Exception {
    createStock();
    wrapped.assertUndone("stock", "UPDATE stock SET id = 9 WHERE id = 1");
    wrapped.assertUndone("stock", "UPDATE stock SET id = id, quantity = 0 WHERE id = 1");
  }

  @Test
  void subqueryAndJoin() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE recall (id INT PRIMARY KEY, quantity INT, depot INT)",
        "INSERT INTO recall VALUES (1, 0, 2), (2, 0, 2)");
    wrapped.assertUndone(
        "stock", "UPDATE stock SET quantity = 0 WHERE id IN (SELECT id FROM recall)");
    wrapped.assertUndone(
        "stock", "DELETE FROM stock WHERE EXISTS (SELECT 1 FROM recall r WHERE r.id = stock.id)");
    wrapped.assertUndone(
        "stock",
        chooseSql(
            "UPDATE stock AS s SET quantity = r.quantity FROM recall AS r WHERE r.depot = s.depot",
            "UPDATE stock s JOIN recall r ON r.depot = s.depot SET s.quantity = r.quantity"));
    wrapped.assertUndone(
        "stock",
        chooseSql(
            "WITH r AS (SELECT id FROM recall) DELETE FROM stock WHERE id IN (SELECT id FROM r)",
            "DELETE FROM stock s USING recall r WHERE r.depot = s.depot",
            "DELETE s FROM stock s JOIN recall r ON r.depot = s.depot"));
  }

  @Test
  void limitLocksOnlyModifiedRow() throws Exception {
    createStock();
    String update =
        chooseSql(
            "UPDATE stock SET depot = 0 WHERE id = (SELECT id FROM stock ORDER BY id DESC LIMIT 1)",
            "UPDATE stock SET depot = 0 ORDER BY id DESC LIMIT 1");
    wrapped.assertUndone("stock", update);
    wrapped.assertDoesNotWait(update, "UPDATE stock SET quantity = 0 WHERE id IN (1, 2)");
    wrapped.assertWaits(update, "UPDATE stock SET quantity = 0 WHERE id = 3");
  }

  @Test
  void returningYieldsOnlyRequestedColumns() throws Exception {
    createStock();
    String delete = "DELETE FROM stock WHERE depot = 2 RETURNING quantity + 1, id";
    if (engine.isMysql()) {
      assertThatThrownBy(() -> wrapped.assertUndone("stock", delete))
          .isInstanceOf(SQLException.class);
      return;
    }
    wrapped.assertUndone(
        List.of("stock"),
        connection ->
            assertThat(Queries.queryRows(connection, delete, ScratchDatabase::formatRow))
                .containsExactlyInAnyOrder("21,2", "31,3"));
  }

  @Test
  void unrecognizedWritesAreRefused() throws Exception {
    createStock();
    wrapped.assertRefused("stock", "DROP TABLE stock", "DROP");
    wrapped.assertRefused(
        "stock", "SELECT 1; DROP TABLE stock", engine == Engine.POSTGRESQL ? "DROP" : "statement");
    // Elsewhere the database reports its own syntax error.
    if (engine != Engine.SQLITE) {
      wrapped.assertRefused("stock", "TRUNCATE stock", "TRUNCATE");
    }
    if (engine == Engine.POSTGRESQL) {
      wrapped.assertRefused(
          "stock",
          "WITH gone AS (DELETE FROM stock RETURNING id) SELECT id FROM gone",
          "common table expression");
    }
  }

  @Test
  void reservedWordsAndCaseSensitiveNames() throws Exception {
    database.execute(
        convertQuotes(
            "CREATE TABLE \"Parcel\" (\"order\" INT PRIMARY KEY, \"group\" INT, \"Ref ?{}\" TEXT)"),
        convertQuotes("INSERT INTO \"Parcel\" VALUES (1, 1, 'a'), (2, 2, 'b')"));
    wrapped.assertUndone(
        convertQuotes("\"Parcel\""),
        convertQuotes("INSERT INTO \"Parcel\" (\"order\", \"Ref ?{}\") VALUES (3, 'c')"),
        convertQuotes("UPDATE \"Parcel\" SET \"group\" = 5, \"Ref ?{}\" = '?' WHERE \"order\" = 1"),
        convertQuotes("DELETE FROM \"Parcel\" WHERE \"group\" = 2"));
  }

  @Test
  void savepointDiscardsImagesOfUndoneStatements() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 1");
          Savepoint savepoint = connection.setSavepoint();
          Queries.executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 2");
          connection.rollback(savepoint);
          connection.commit();
        });
    // An image of row 2 would turn this into a conflict.
    database.execute("UPDATE stock SET quantity = 21 WHERE id = 2");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("10", "21", "30");
  }
}
