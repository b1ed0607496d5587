package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.RandomSchema;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos that an account which cannot disable foreign keys must apply, or else refuse early. */
@EnumSource(
    value = Engine.class,
    names = {"SQLITE", "POSTGRESQL"})
final class ParkedUndoTest extends EngineTest {
  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    String account = database.getName();
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE USER " + account + " PASSWORD 'secret'",
          "GRANT ALL ON SCHEMA " + account + " TO " + account,
          "ALTER DEFAULT PRIVILEGES IN SCHEMA " + account + " GRANT ALL ON TABLES TO " + account);
    }
    String url =
        database
            .getUrl()
            .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account);
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setJdbcUrl(url),
            createOptions().borrowPhaseTwoConnectionPerBatch().declareTriggersSafe("customer"));
  }

  @Test
  void exchangeOfReferencedKeysIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE shelf (id INT PRIMARY KEY, label TEXT)",
        "CREATE TABLE item (id INT PRIMARY KEY, shelf_id INT REFERENCES shelf ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO shelf VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO item VALUES (1, 1), (2, 2)");
    wrapped.assertUndone(
        List.of("shelf", "item"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE shelf SET id = 9 WHERE id = 1");
          executeSql(connection, "UPDATE shelf SET id = 1 WHERE id = 2");
          executeSql(connection, "UPDATE shelf SET id = 2 WHERE id = 9");
          connection.commit();
        });
  }

  @Test
  void exchangeOfReferencedKeysBesideUniqueValuesIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE shelf (id INT PRIMARY KEY, label TEXT UNIQUE)",
        "CREATE TABLE item (id INT PRIMARY KEY, shelf_id INT REFERENCES shelf ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO shelf VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO item VALUES (1, 1), (2, 2)");

    assertThat(
            tryCommitBranch(
                wrapped.beginTransaction(),
                "UPDATE shelf SET id = 9 WHERE id = 1; UPDATE shelf SET id = 1 WHERE id = 2; UPDATE shelf SET id = 2 WHERE id = 9"))
        .isFalse();
    assertThat(database.queryRows("SELECT label FROM shelf ORDER BY id")).containsExactly("a", "b");
  }

  @Test
  void renumberingOfTreeIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE category (id INT PRIMARY KEY, parent_id INT REFERENCES category ON DELETE CASCADE)",
        "INSERT INTO category VALUES (1, NULL), (2, 1), (3, 2)");
    wrapped.assertUndone(
        "category",
        "UPDATE category SET id = CASE id WHEN 1 THEN 10 ELSE id END, parent_id = CASE parent_id WHEN 1 THEN 10 ELSE parent_id END");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TEXT"})
  void parentOfOrphanOutsideSampleIsRefused(String keyType) throws SQLException {
    createOrphan(keyType);
    assertOnlyParentOfOrphanIsRefused();
  }

  @Test
  void parentOfOrphanThatNoQueryRevealsIsRefused() throws SQLException {
    createOrphan("INT");
    database.execute(
        engine == Engine.SQLITE
            ? "CREATE TRIGGER check_id BEFORE INSERT ON customer BEGIN SELECT 1; END"
            : "REVOKE ALL ON purchase FROM " + database.getName());
    assertOnlyParentOfOrphanIsRefused();
  }

  /** {@code -Dquorate.test.seedCount=N} runs more seeds. */
  @Test
  void randomWritesAreUndoneOrRefused() throws SQLException {
    List<String> writes =
        List.of(
            "UPDATE %1$s SET id = %3$d WHERE id = %2$d",
            "UPDATE %1$s SET id = 99 WHERE id = %2$d; UPDATE %1$s SET id = %2$d WHERE id = %3$d; UPDATE %1$s SET id = %3$d WHERE id = 99",
            "UPDATE %1$s SET id = id + 10, parent_id = parent_id + 10",
            "UPDATE %1$s SET parent_id = %3$d WHERE id = %2$d",
            "UPDATE %1$s SET code = code - 1 WHERE id >= %2$d",
            "UPDATE %1$s SET serial_number = "
                + (engine == Engine.SQLITE ? "NULL" : "DEFAULT")
                + " WHERE id = %2$d",
            "INSERT INTO %1$s (id, parent_id, code) VALUES (%3$d, %2$d, %3$d)",
            "INSERT INTO %1$s (id, parent_id) VALUES (2%2$d, 3%2$d), (3%2$d, 2%2$d)",
            "DELETE FROM %1$s WHERE id >= %2$d");
    int seedCount = Integer.getInteger("quorate.test.seedCount", 10);
    int commitCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed * 1_000_003L);
      String table = "node_" + seed;
      String definition = createRandomTree(table, random);
      List<String> initialRows = database.dumpTable(table);
      for (int round = 0; round < 3; round++) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        List<String> branches = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
          String script =
              RandomSchema.pickElement(writes, random)
                  .formatted(table, random.nextInt(1, 6), random.nextInt(1, 9));
          if (tryCommitBranch(transaction, script)) {
            branches.add(script);
          }
        }
        assertThatCode(() -> wrapped.rollBack(transaction))
            .as("%s after %s", branches, definition)
            .doesNotThrowAnyException();
        assertThat(database.dumpTable(table))
            .as("%s after %s", branches, definition)
            .isEqualTo(initialRows);
        commitCount += branches.size();
      }
    }
    assertThat(commitCount).isGreaterThan(2 * seedCount);
  }

  /** Returns the definition of a table with a random foreign key, and perhaps an orphan. */
  private String createRandomTree(String table, Random random) throws SQLException {
    String definition =
        "CREATE TABLE %1$s (id INT PRIMARY KEY, parent_id INT REFERENCES %1$s ON DELETE %2$s %3$s, code INT UNIQUE, serial_number INT %4$s)"
            .formatted(
                table,
                RandomSchema.pickElement(
                    List.of("CASCADE", "SET NULL", "NO ACTION", "RESTRICT"), random),
                random.nextBoolean() ? "DEFERRABLE INITIALLY DEFERRED" : "",
                engine == Engine.SQLITE ? "" : "GENERATED ALWAYS AS IDENTITY");
    String insert =
        "INSERT INTO %s (id, parent_id, code) VALUES (1, NULL, 1), (2, 1, 2), (3, 2, 3), (4, 2, 4), (5, %s, 5)"
            .formatted(table, random.nextInt(3) == 0 ? "7" : "NULL");
    database.execute(
        engine == Engine.SQLITE
            ? "PRAGMA foreign_keys = OFF"
            : "SET session_replication_role = replica",
        definition,
        insert);
    return definition + "; " + insert;
  }

  /** Returns false after a refusal or a violated constraint, and for any later branch. */
  private boolean tryCommitBranch(GlobalTransaction transaction, String script)
      throws SQLException {
    if (transaction.getContext().isRollbackOnly()) {
      return false;
    }
    try {
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            for (String sql : script.split("; ", -1)) {
              executeSql(connection, sql);
            }
            connection.commit();
          });
      return true;
    } catch (SQLException failure) {
      if ("0A000".equals(failure.getSQLState()) || WrappedDatabase.isConstraintViolation(failure)) {
        return false;
      }
      throw failure;
    }
  }

  private void assertOnlyParentOfOrphanIsRefused() throws SQLException {
    wrapped.assertUndone("customer", "INSERT INTO customer VALUES ('6')");
    wrapped.assertRefused(
        "customer", "INSERT INTO customer VALUES ('7')", "Quorate refuses a write");
  }

  private void createOrphan(String keyType) throws SQLException {
    database.execute(
        "CREATE TABLE customer (id " + keyType + " PRIMARY KEY)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, customer_id "
            + keyType
            + " REFERENCES customer)",
        "CREATE INDEX by_customer ON purchase (customer_id)",
        "INSERT INTO customer VALUES ('900')",
        "WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < 300) INSERT INTO purchase SELECT n, 900 FROM t",
        engine == Engine.SQLITE
            ? "PRAGMA foreign_keys = OFF"
            : "SET session_replication_role = replica",
        "INSERT INTO purchase VALUES (0, '7')");
  }
}
