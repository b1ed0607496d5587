package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Valid statements and server states that must not cause an internal error. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class MysqlValidStatementTest extends EngineTest {
  @Test
  void limitedLockingReadAssignsAVariable() throws Exception {
    createStock();
    wrapped.assertUndone(
        "stock",
        "SELECT id INTO @id FROM stock WHERE depot = 2 ORDER BY id LIMIT 1 FOR UPDATE",
        "UPDATE stock SET quantity = 0 WHERE id = @id");
  }

  @Test
  void keyThatRefersToAnotherColumnIsUndoneOrRefused() throws Exception {
    database.execute("CREATE TABLE pair (amount INT, id INT PRIMARY KEY)");
    String sql = "INSERT INTO pair VALUES (5, amount + 1)";
    if (engine.isMysql()) {
      wrapped.assertRefused("pair", sql, "a key that refers to a column");
    } else {
      wrapped.assertUndone("pair", sql);
    }
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(UndecidedWriteTest.executeUpdate(local, sql)).isOne();
    }
    assertThat(database.queryRows("SELECT * FROM pair")).containsExactly("5,6");
  }

  @Test
  void lockingReadWithASubqueryMayBeTheFirstStatement() throws Exception {
    createStock();
    database.execute("CREATE VIEW supply AS SELECT * FROM stock");
    for (String query :
        List.of(
            "SELECT quantity FROM (SELECT id, quantity FROM stock) s WHERE id = 1 FOR UPDATE",
            "select quantity from (select * from stock union all select * from stock where id = 2) s where id = 1 for update",
            "select quantity from stock where id in (select min(id) from stock) for update")) {
      WrappedDatabase.ConnectionAction action =
          UndecidedWriteTest.inTransaction(
              connection -> {
                assertThat(queryString(connection, query)).isEqualTo("10");
                assertThat(queryString(connection, query)).isEqualTo("10");
                assertThat(queryString(connection, "SELECT COUNT(*) FROM supply")).isEqualTo("3");
                executeSql(connection, "UPDATE stock SET depot = depot + 1 WHERE id = 1");
              });
      wrapped.assertUndone(List.of("stock"), action);
      try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
        action.runAction(connection);
      }
    }
  }

  @Test
  void foundRowsNeedsAllRowsOfAJoinWhoseResultGivesItsKeys() throws Exception {
    createStock();
    database.execute(
        "CREATE INDEX stock_depot ON stock (depot)",
        "CREATE TABLE lot (id INT PRIMARY KEY, stock_id INT, KEY (stock_id))",
        "INSERT INTO lot VALUES (1, 3), (2, 3)");
    String join = " s.id FROM stock s LEFT JOIN lot l ON l.stock_id = s.id WHERE s.depot = 2";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          assertThat(Queries.queryStrings(connection, "SELECT" + join)).hasSize(3);
          assertThat(queryString(connection, "SELECT FOUND_ROWS()")).isEqualTo("3");
          executeSql(connection, "SELECT SQL_CALC_FOUND_ROWS" + join);
          assertThat(queryString(connection, "SELECT FOUND_ROWS()")).isEqualTo("3");
          executeSql(connection, "SELECT" + join);
          assertThatThrownBy(() -> queryString(connection, "SELECT FOUND_ROWS()"))
              .hasMessageContaining("not read to its end");
        });
    wrapped.rollBack(transaction);
  }

  @Test
  void foreignKeyMaySpellItsParentColumnInAnotherCase() throws Exception {
    database.execute(
        "SET foreign_key_checks = 0",
        "CREATE TABLE item (id INT PRIMARY KEY, cart_id INT, FOREIGN KEY (cart_id) REFERENCES cart (ID) ON DELETE CASCADE)",
        "CREATE TABLE cart (id INT PRIMARY KEY)",
        "INSERT INTO cart VALUES (1)",
        "INSERT INTO item VALUES (1, 1)");
    wrapped.assertUndone("item", "DELETE FROM cart WHERE id = 1");
  }

  @Test
  void compositeKeyMayExceedTheSignedRangeWithServerPreparedStatements() throws Exception {
    try (WrappedDatabase prepared =
        WrappedDatabase.createWithUrlOptions(engine, "&useServerPrepStmts=true")) {
      prepared
          .getDatabase()
          .execute(
              "CREATE TABLE page (site_id INT, url_hash BIGINT UNSIGNED, state INT, PRIMARY KEY (site_id, url_hash))",
              "INSERT INTO page VALUES (1, 1, 0), (1, 18446744073709551615, 0), (1, 9223372036854775808, 0)");
      prepared.assertUndone("page", "UPDATE page SET state = 1 WHERE state = 0");
    }
  }

  @Test
  void clobOfTheDriverIsAValidParameter() throws Exception {
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, body LONGTEXT)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO document VALUES (?, ?)")) {
      for (String content : List.of("", "invoice")) {
        Clob clob = connection.createClob();
        clob.setString(1, content);
        insert.setInt(1, content.length());
        insert.setClob(2, clob);
        insert.executeUpdate();
      }
    }
    assertThat(database.queryRows("SELECT body FROM document ORDER BY id"))
        .containsExactly("", "invoice");
  }

  /** MariaDB has no multi-valued index. */
  @Test
  void uniqueMultiValuedIndexIsRefusedOnlyInAGlobalTransaction() throws Exception {
    String update = "UPDATE product SET cents = 2 WHERE id = 1";
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, cents INT, barcodes JSON)",
        "INSERT INTO product VALUES (1, 1, '[1, 2]')");
    if (engine.isMysql()) {
      database.execute(
          "CREATE UNIQUE INDEX barcode ON product ((CAST(barcodes AS UNSIGNED ARRAY)))");
      wrapped.assertRefused("product", update, "multi-valued");
    }
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeSql(connection, update);
    }
    assertThat(database.queryRows("SELECT cents FROM product")).containsExactly("2");
  }

  @Test
  void wrapIgnoresAFourByteCharacterInAnotherSessionsStatement() throws Exception {
    String lockName = "'" + database.getName() + "'";
    database.execute("DO GET_LOCK(" + lockName + ", 0)");
    try (Connection other = database.createDataSource("").getConnection()) {
      FutureTask<Boolean> blocked =
          new FutureTask<>(
              () ->
                  other
                      .createStatement()
                      .execute(
                          "SELECT GET_LOCK("
                              + lockName
                              + ", 60) AS result FROM DUAL WHERE '😀' <> ''"));
      new Thread(blocked).start();
      try {
        WrappedDatabase.createWait()
            .until(() -> database.queryRows("SHOW PROCESSLIST").toString().contains("User lock"));
        assertThat(wrapped.startInstance().getDataSource()).isNotNull();
      } finally {
        database.execute("DO RELEASE_LOCK(" + lockName + ")");
        blocked.get();
      }
    }
  }
}
