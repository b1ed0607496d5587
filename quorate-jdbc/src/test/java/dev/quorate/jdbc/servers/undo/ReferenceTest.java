package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The base of tests that compare the wrapper with the same calls on a second, plain database. */
public abstract class ReferenceTest extends EngineTest {
  private static final List<String> TABLES = List.of("item", "member", "event");

  /** Work on a connection that adds what the application observes to {@code results}. */
  public interface Usage {
    void runUsage(Connection connection, List<Object> results) throws Exception;
  }

  private ScratchDatabase reference;

  @BeforeEach
  void createTables() throws Exception {
    reference = new ScratchDatabase(engine);
    for (ScratchDatabase target : List.of(reference, database)) {
      target.execute(
          "CREATE TABLE member (id INTEGER PRIMARY KEY, email VARCHAR(40) UNIQUE, visits INT DEFAULT 0)",
          "CREATE TABLE item (id INTEGER PRIMARY KEY, name VARCHAR(20), price DECIMAL(8, 2), owner_id INT, %s)"
              .formatted(
                  chooseSql(
                      "data BLOB, sold_at TIMESTAMP, details TEXT",
                      "data bytea, sold_at timestamp, details jsonb, tags text[], owner member, visits INT",
                      "data BLOB, sold_at DATETIME(3), details JSON, 2fa_code INT")),
          "CREATE TABLE event (%s, note VARCHAR(20))%s"
              .formatted(
                  getGeneratedKeyDefinition(),
                  chooseSql(
                      "", " PARTITION BY HASH (id)", " PARTITION BY HASH (id) PARTITIONS 2")));
      if (engine == Engine.POSTGRESQL) {
        target.execute(
            "CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
            "CREATE TABLE event_1 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 1)");
      }
      resetRows(target);
    }
  }

  @AfterEach
  void dropReference() throws Exception {
    reference.close();
  }

  /** Asserts the reference's results, its rows after a commit, and the initial ones after undo. */
  public void assertMatchesReference(String description, Usage usage) throws Exception {
    for (boolean isCommitted : List.of(false, true)) {
      List<List<String>> initialRows = database.dumpTables(TABLES);
      List<Object> expectedResults = new ArrayList<>();
      List<Object> results = new ArrayList<>();
      GlobalTransaction transaction = wrapped.beginTransaction();
      try (transaction;
          Connection plain = DriverManager.getConnection(reference.getUrl())) {
        usage.runUsage(plain, expectedResults);
        wrapped.runInTransaction(transaction, connection -> usage.runUsage(connection, results));
        if (isCommitted) {
          transaction.commit();
        } else {
          transaction.rollback();
        }
        wrapped.waitUntilSettled();
        assertThat(results).isEqualTo(expectedResults);
        assertThat(database.dumpTables(TABLES))
            .isEqualTo(isCommitted ? reference.dumpTables(TABLES) : initialRows);
      } catch (SQLException | RuntimeException | AssertionError failure) {
        throw new AssertionError(description + ": " + failure, failure);
      } finally {
        wrapped.waitUntilSettled();
        resetRows(reference);
        resetRows(database);
      }
    }
  }

  public static List<String> readRows(ResultSet rows) throws SQLException {
    List<String> formattedRows = new ArrayList<>();
    try (rows) {
      while (rows.next()) {
        formattedRows.add(ScratchDatabase.formatRow(rows));
      }
    }
    return formattedRows.stream().sorted().toList();
  }

  private static void resetRows(ScratchDatabase target) throws SQLException {
    target.getConnection().setAutoCommit(false);
    target.execute(
        "DELETE FROM event",
        "DELETE FROM item",
        "DELETE FROM member",
        "INSERT INTO member VALUES (1, 'a@example.com', 1), (2, 'b@example.com', 2)",
        "INSERT INTO item (id, name, price, owner_id, details) VALUES (1, 'lamp', 10, 1, '{\"a\": 1}'),"
            + " (2, 'mug \u00e9\ud83d\ude00', 2.5, 1, '{}'), (3, 'desk', 90, NULL, NULL)");
    target.getConnection().setAutoCommit(true);
  }
}
