package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Features and settings that only MariaDB and MySQL have. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
class MysqlFamilyTest extends EngineTest {
  /** The pool and Connector/J do not notice when SQL leaves autocommit mode. */
  @Test
  void sessionReturnsToAutoCommitModeAfterEveryKindOfBranch() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          for (String sql :
              List.of(
                  "DELETE FROM stock WHERE id = 1",
                  "DELETE FROM stock WHERE id = 9",
                  "INSERT INTO stock VALUES (2, 0, 0)")) {
            Throwable failure = catchThrowable(() -> Queries.executeSql(connection, sql));

            assertThat(failure != null).isEqualTo(sql.startsWith("INSERT"));
            assertThat(Queries.queryString(connection, "SELECT @@autocommit + 0")).isEqualTo("1");
          }
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("stock")).hasSize(3);
  }

  @Test
  void branchWorksWithoutBeginProcedure() throws Exception {
    createStock();
    database.execute("DROP PROCEDURE IF EXISTS quorate_begin_branch");

    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 1", "DELETE FROM stock");
  }

  @Test
  void autoUpdatedTimestampIsRestored() throws Exception {
    database.execute(
        """
        CREATE TABLE purchase (id INT PRIMARY KEY, state INT,
          changed_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6))
        """,
        "INSERT INTO purchase VALUES (1, 0, '2020-01-01'), (2, 0, '2020-01-01')");
    wrapped.assertUndone(
        "purchase",
        "INSERT INTO purchase (id, state) VALUES (3, 0)",
        "UPDATE purchase SET state = 1 WHERE id IN (1, 3)",
        "UPDATE purchase SET state = 1, changed_at = changed_at WHERE id = 2");
  }

  @Test
  void valuesOfPermissiveSqlModeAreRestored() throws Exception {
    database.execute(
        "SET sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO'",
        "CREATE TABLE legacy (id INT AUTO_INCREMENT PRIMARY KEY, day DATE, seen_at TIMESTAMP NULL)",
        "INSERT INTO legacy VALUES (0, '2023-02-31', '0000-00-00'), (1, '0000-00-00', NULL)");
    wrapped.assertUndone("legacy", "DELETE FROM legacy");
  }

  /** Its clocks go back from 06:00 to 05:00 at 05:00 UTC on 2024-11-03. */
  private void createRepeatingZone() throws SQLException {
    database.execute(
        "REPLACE INTO mysql.time_zone VALUES (1, 'N')",
        "REPLACE INTO mysql.time_zone_name VALUES ('Test/Repeated', 1)",
        "REPLACE INTO mysql.time_zone_transition_type VALUES (1, 0, 3600, 1, 'D'), (1, 1, 0, 0, 'S')",
        "REPLACE INTO mysql.time_zone_transition VALUES (1, 1710000000, 0), (1, 1730610000, 1)");
  }

  @Test
  void autoUpdatedTimeInRepeatedHourIsTheTrueInstant() throws Exception {
    createRepeatingZone();
    database.execute(
        "CREATE TABLE visit (id INT PRIMARY KEY, n INT, seen_at TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP)",
        "INSERT INTO visit VALUES (1, 0, NULL)");
    for (long unixTime : List.of(1_730_608_200L, 1_730_611_800L)) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(
          transaction,
          "SET time_zone = 'Test/Repeated', timestamp = " + unixTime,
          "UPDATE visit SET n = 1 WHERE id = 1");

      assertThat(database.queryRows("SELECT UNIX_TIMESTAMP(seen_at) FROM visit"))
          .containsExactly(Long.toString(unixTime));
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT n FROM visit WHERE seen_at IS NULL"))
          .containsExactly("0");
    }
  }

  @Test
  void timestampsInRepeatedHourStayDistinct() throws Exception {
    createRepeatingZone();
    database.execute(
        "CREATE TABLE event (id INT PRIMARY KEY, seen_at TIMESTAMP)",
        "INSERT INTO event VALUES (1, '2024-11-03 04:30:00'), (2, '2024-11-03 05:30:00')",
        "CREATE TABLE keyed_event (PRIMARY KEY (seen_at)) SELECT * FROM event");
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<String> initialRows = database.dumpTable("event");
    wrapped.runInTransaction(
        transaction,
        connection -> {
          Queries.executeSql(connection, "SET time_zone = 'Test/Repeated'");
          Queries.executeSql(connection, "DELETE FROM event");
          assertThatThrownBy(
                  () -> Queries.executeSql(connection, "DELETE FROM keyed_event WHERE id = 2"))
              .hasMessageContaining("ambiguous");
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("event")).isEqualTo(initialRows);
    assertThat(database.dumpTable("keyed_event")).isEqualTo(initialRows);
  }

  @Test
  void zeroAndNullGenerateKeys() throws Exception {
    database.execute("CREATE TABLE line (id INT AUTO_INCREMENT PRIMARY KEY, sku INT)");
    wrapped.assertUndone(
        "line", "INSERT INTO line VALUES (0, 1), (NULL, 2)", "INSERT INTO line SET sku = 3");
  }

  @Test
  void upsertPublishesExistingKeyThroughLastInsertId() throws Exception {
    database.execute(
        "CREATE TABLE tag (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE, uses INT)",
        "INSERT INTO tag VALUES (7, 'sale', 1)");
    wrapped.assertUndone(
        List.of("tag"),
        connection -> {
          Queries.executeSql(
              connection,
              "INSERT INTO tag (name, uses) VALUES ('Sale', 1)"
                  + " ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id), uses = uses + 1");
          assertThat(Queries.queryString(connection, "SELECT LAST_INSERT_ID()")).isEqualTo("7");
        });
  }

  @Test
  void invisibleColumnIsRestored() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, cost INT INVISIBLE, price INT)",
        "INSERT INTO item (id, cost, price) VALUES (1, 5, 9)");
    wrapped.assertUndone("item", "INSERT INTO item VALUES (2, 7)", "DELETE FROM item");
    assertThat(database.queryRows("SELECT cost FROM item")).containsExactly("5");
  }

  @Test
  void replaceRestoresEveryDisplacedRow() throws Exception {
    database.execute(
        "CREATE TABLE alias (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE)",
        "INSERT INTO alias VALUES (1, 'a'), (2, 'b')");
    wrapped.assertUndone("alias", "REPLACE INTO alias VALUES (1, 'B')");
  }

  @Test
  void writeToTwoTablesIsUndoneAndExecutableCommentIsRefused() throws Exception {
    createStock();
    database.execute("CREATE TABLE copy (PRIMARY KEY (id)) SELECT * FROM stock");
    for (String table : List.of("stock", "copy")) {
      wrapped.assertUndone(
          table, "UPDATE stock s JOIN copy c USING (id) SET s.quantity = 0, c.quantity = 0");
      wrapped.assertUndone(table, "DELETE s, c FROM stock s JOIN copy c USING (id)");
    }
    wrapped.assertRefused("stock", "DELETE FROM stock /*! WHERE id = 1 */", "comment");
  }

  @Test
  void nonTransactionalTableIsRefused() throws Exception {
    database.execute("CREATE TABLE visit (id INT PRIMARY KEY) ENGINE = MyISAM");
    wrapped.assertRefused("visit", "INSERT INTO visit VALUES (1)", "MyISAM");
  }

  @Test
  void valueThatCannotBeRestoredIsRefused() throws Exception {
    database.execute(
        "SET sql_mode = ''",
        "CREATE TABLE item (id INT PRIMARY KEY, size ENUM('s'), name TEXT CHARSET cp1250, tags JSON)",
        "INSERT INTO item VALUES (1, 'invalid', 'a', '{}'), (2, 's', _cp1250 x'81', '{}'),"
            + " (3, 's', 'a', JSON_OBJECT('bytes', x'41'))");
    wrapped.assertRefused("item", "DELETE FROM item WHERE id = 1", "ENUM");
    wrapped.assertRefused("item", "DELETE FROM item WHERE id = 2", "Unicode");
    if (engine.isMysql()) {
      wrapped.assertRefused("item", "DELETE FROM item WHERE id = 3", "JSON");
    } else {
      wrapped.assertUndone("item", "DELETE FROM item WHERE id = 3");
    }
  }

  @Test
  void undoRecordAbovePacketLimitFailsBeforeCommit() throws Exception {
    database.execute(
        "CREATE TABLE label (id INT PRIMARY KEY, image LONGBLOB)",
        "INSERT INTO label VALUES (1, REPEAT('a', 40000000))");
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () -> wrapped.execute(transaction, "UPDATE label SET image = REPEAT('b', 40000000)"))
        .hasMessageContaining("33553920");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT ASCII(image) FROM label")).containsExactly("97");
  }

  @Test
  void sqlModeThatAltersValuesIsRefused() {
    String option = "&sessionVariables=sql_mode=PAD_CHAR_TO_FULL_LENGTH";
    assertThatThrownBy(() -> WrappedDatabase.createWithUrlOptions(engine, option))
        .hasMessageContaining("PAD_CHAR_TO_FULL_LENGTH");
  }

  @Test
  void deferredLogFlushFailsDurabilityCheck() throws Exception {
    database.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 2");
    try {
      assertThatThrownBy(() -> new WrappedDatabase(engine))
          .hasMessageContaining("innodb_flush_log_at_trx_commit is 2");
    } finally {
      database.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 1");
    }
  }

  @Test
  void undoDoesNotOverwriteAutoUpdatedValueOfAnotherWriter() throws Exception {
    database.execute(
        "CREATE TABLE listing (id INT PRIMARY KEY, price INT, changed_at DATETIME ON UPDATE CURRENT_TIMESTAMP)",
        "INSERT INTO listing VALUES (1, 10, NULL)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE listing SET price = 9 WHERE id = 1");
    database.execute("UPDATE listing SET changed_at = '2001-02-03'");
    transaction.rollback();

    assertThat(wrapped.waitForConflictRows(transaction)).contains("2001-02-03");
  }
}
