package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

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
