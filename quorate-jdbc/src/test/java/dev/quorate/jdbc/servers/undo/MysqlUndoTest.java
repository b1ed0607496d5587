package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Undos that depend on the session settings of MariaDB and MySQL. */
@MethodSource("listEngines")
final class MysqlUndoTest extends EngineTest {
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(Engine::isMysqlFamily);
  }

  @Test
  void undoEvaluatesCheckInTimeZoneOfPool() throws Exception {
    try (WrappedDatabase zoned = createZonedDatabase("-08:00")) {
      zoned
          .getDatabase()
          .execute(
              "CREATE TABLE hold (id INT PRIMARY KEY, created_at TIMESTAMP NULL, expires_at DATETIME, CHECK (expires_at > created_at))",
              "INSERT INTO hold VALUES (1, '2024-05-02 03:00:00', '2024-05-02 03:30:00')");
      zoned.assertUndone("hold", "DELETE FROM hold WHERE id = 1");
    }
  }

  @Test
  void undoRestoresTimestampsInRepeatedHourOfPool() throws Exception {
    // The zone's offset falls by one hour at the Unix time 1,700,002,800.
    database.execute(
        "REPLACE INTO mysql.time_zone VALUES (90001, 'N')",
        "REPLACE INTO mysql.time_zone_name VALUES ('Test/Undo', 90001)",
        "REPLACE INTO mysql.time_zone_transition_type VALUES (90001, 0, 3600, 0, 'A'), (90001, 1, 0, 0, 'B')",
        "REPLACE INTO mysql.time_zone_transition VALUES (90001, 1000, 0), (90001, 1700002800, 1)");
    try (WrappedDatabase zoned = createZonedDatabase("Test/Undo")) {
      zoned
          .getDatabase()
          .execute(
              "SET time_zone = '+00:00'",
              "CREATE TABLE event (id INT PRIMARY KEY, created_at TIMESTAMP NULL)");
      for (int id = -3; id < 3; id++) {
        zoned
            .getDatabase()
            .execute(
                "INSERT INTO event VALUES (%d, FROM_UNIXTIME(%d))"
                    .formatted(id, 1_700_002_800 + 1_800 * id));
      }
      zoned.assertUndone("event", "DELETE FROM event");
      zoned.assertUndone("event", "UPDATE event SET created_at = NULL");
    }
  }

  @Test
  void rowWithGeneratedValueOfOtherTimeZoneIsRefused() throws SQLException {
    database.execute(
        "SET time_zone = '-12:30'",
        "CREATE TABLE purchase (id INT PRIMARY KEY, created_at TIMESTAMP NULL, day DATE AS (DATE(created_at)) STORED)",
        "INSERT INTO purchase (id, created_at) VALUES (1, '2024-05-02 23:59:00')");
    wrapped.assertRefused(
        "purchase", "DELETE FROM purchase WHERE id = 1", "no undo could restore it");
  }

  @Test
  void keylessRowWithZerofillAndJsonDecimalIsUndone() throws SQLException {
    database.execute("CREATE TABLE audit (amount DECIMAL(8,2) ZEROFILL, details JSON)");
    wrapped.assertUndone("audit", "INSERT INTO audit VALUES (NULL, JSON_OBJECT('amount', 12.50))");
    wrapped.assertUndone("audit", "INSERT INTO audit VALUES (12.50, NULL)");
  }

  @Test
  void writeAndUndoSurviveNewColumnWithStatementCache() throws Exception {
    try (WrappedDatabase cached =
        WrappedDatabase.createWithUrlOptions(
            engine, "&useServerPrepStmts=true&cachePrepStmts=true")) {
      String update = "UPDATE stock SET quantity = 2 WHERE id = 1";
      cached
          .getDatabase()
          .execute(
              "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
              "INSERT INTO stock VALUES (1, 1)");
      cached.assertUndone("stock", update);
      cached.getDatabase().execute("ALTER TABLE stock ADD weight INT");
      cached.assertUndone("stock", update);
    }
  }

  @Test
  void undoKeepsTypeOfEachJsonNumber() throws SQLException {
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, content JSON)",
        "INSERT INTO document VALUES (1, JSON_ARRAY(12.5, 1.5e0)), (2, JSON_ARRAY(1.5e0, 12.50)), (3, '[1.5, 2.5]')",
        "INSERT INTO document VALUES (4, JSON_ARRAY(1.5e0, 1.5)), (5, JSON_ARRAY(CAST(5 AS UNSIGNED), CAST(5 AS DECIMAL))), (6, JSON_ARRAY(5000000000, CAST(5000000000 AS UNSIGNED)))");
    String query =
        "SELECT JSON_TYPE(JSON_EXTRACT(content, '$[0]')), JSON_TYPE(JSON_EXTRACT(content, '$[1]')) FROM document ORDER BY id";
    List<String> initialTypes = database.queryRows(query);
    wrapped.assertUndone("document", "DELETE FROM document");
    wrapped.assertUndone("document", "UPDATE document SET content = JSON_ARRAY(7.5)");
    assertThat(database.queryRows(query)).isEqualTo(initialTypes);
  }

  @Test
  void undoKeepsNumberTypesOfRandomJsonDocuments() throws SQLException {
    assumeTrue(engine.isMysql(), "MariaDB stores JSON as text");
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, content JSON)");
    Random random = new Random(25);
    for (int id = 0; id < 100; id++) {
      database.execute(
          "INSERT INTO document VALUES (%d, CAST(%s AS JSON))"
              .formatted(id, generateJson(random, 4)));
    }
    String query =
        """
        SELECT id, JSON_TYPE(node) FROM document, JSON_TABLE(JSON_EXTRACT(content, '$', '$**.*', '$**[*]'),
          '$[*]' COLUMNS (ordinal FOR ORDINALITY, node JSON PATH '$')) AS nodes ORDER BY id, ordinal
        """;
    List<String> initialTypes = database.queryRows(query);

    wrapped.assertUndone("document", "DELETE FROM document");
    wrapped.assertUndone("document", "UPDATE document SET content = JSON_ARRAY(content, 7.5)");

    assertThat(database.queryRows(query)).isEqualTo(initialTypes);
  }

  private static String generateJson(Random random, int maxDepth) {
    List<String> scalars =
        List.of(
            "5",
            "CAST(5 AS UNSIGNED)",
            "CAST(5 AS DECIMAL)",
            "5e0",
            "1.5",
            "-1.50",
            "1.5e0",
            "1e30",
            "5000000000",
            "CAST(5000000000 AS UNSIGNED)",
            "18446744073709551615",
            "123456789012345678901234",
            "NULL",
            "TRUE",
            "'5'",
            "DATE '2020-01-02'",
            "JSON_ARRAY()",
            "JSON_OBJECT()");
    int shape = maxDepth == 0 ? 0 : random.nextInt(4);
    return shape < 2
        ? scalars.get(random.nextInt(scalars.size()))
        : (shape == 2 ? "JSON_ARRAY(%s, %s, %s)" : "JSON_OBJECT('b', %s, 'a]', %s, 'a b', %s)")
            .formatted(
                generateJson(random, maxDepth - 1),
                generateJson(random, maxDepth - 1),
                generateJson(random, maxDepth - 1));
  }

  @Test
  void undoKeepsAutoUpdatedKeyColumn() throws SQLException {
    database.execute(
        "CREATE TABLE event (id INT, n INT, changed_at DATETIME NOT NULL DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP, PRIMARY KEY (id, changed_at))",
        "INSERT INTO event (id, n) VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)");
    wrapped.assertUndone("event", "UPDATE event SET n = 2, changed_at = changed_at WHERE id = 1");
    wrapped.assertUndone("event", "UPDATE event SET n = 2, changed_at = changed_at");
  }

  @Test
  void storedCodeOfOtherSqlModeIsRefused() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE payment (id INT PRIMARY KEY)",
        "SET sql_mode = 'ANSI_QUOTES'",
        "CREATE TRIGGER debit AFTER INSERT ON payment FOR EACH ROW UPDATE \"stock\" SET quantity = 0",
        "CREATE PROCEDURE clear_stock() UPDATE \"stock\" SET quantity = 0",
        "SET sql_mode = DEFAULT");
    wrapped.assertRefused("stock", "INSERT INTO payment VALUES (1)", "not declared safe");
    wrapped.assertRefused("stock", "CALL clear_stock()", "not declared safe");
  }

  private WrappedDatabase createZonedDatabase(String timeZone) throws Exception {
    String sql = "SET time_zone = '" + timeZone + "'";
    ScratchDatabase zoned = new ScratchDatabase(engine);
    zoned.execute(sql);
    return new WrappedDatabase(
        zoned, pool -> pool.setConnectionInitSql(sql), DataSourceOptions.builder());
  }

  /** The RENAME holds one table and waits for the other, so the query's planning is the victim. */
  @Test
  void deadlockDuringPlanningAbortsTransaction() throws Exception {
    createStock();
    database.execute("CREATE TABLE ledger (id INT PRIMARY KEY)");
    String sql =
        engine.isMysql()
            ? "SELECT COUNT(*) FROM (SELECT id FROM ledger WHERE id = 5 FOR UPDATE) AS locked"
            : "INSERT INTO ledger VALUES (1)";
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = database.createDataSource("").getConnection()) {
      FutureTask<Boolean> rename =
          new FutureTask<>(
              () -> {
                Queries.executeSql(
                    migration, "RENAME TABLE ledger TO a, stock TO z, a TO ledger, z TO stock");
                return true;
              });
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "UPDATE stock SET quantity = 7 WHERE id = 1");
            new Thread(rename).start();
            WrappedDatabase.createWait()
                .until(
                    () ->
                        !database
                            .queryRows(
                                "SELECT 1 FROM information_schema.processlist WHERE db = DATABASE() AND state = 'Waiting for table metadata lock'")
                            .isEmpty());
            assertThatThrownBy(() -> Queries.executeSql(connection, sql))
                .hasMessageContaining("Deadlock");
            rename.get();
            assertThatThrownBy(connection::commit).hasMessageContaining("is aborted");
          });
    }
    wrapped.rollBack(transaction);
  }
}
