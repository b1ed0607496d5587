package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.ProvisionalReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A connection's write validates every result that the runs of an earlier query have returned. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
@ProvisionalReads
final class RepeatedQueryTest extends UndecidedWriteTest {
  private static final String SCAN = "SELECT MIN(price) FROM item";
  private static final String TEXT_KEY_QUERY = "SELECT price FROM item WHERE sku = 'é'";
  private static final List<String> QUERIES =
      List.of(
          SCAN,
          TEXT_KEY_QUERY,
          "SELECT price FROM item WHERE id = 1",
          "SELECT price FROM item WHERE id < 2",
          "SELECT price FROM item ORDER BY id LIMIT 1");
  private static final String WRITE = "UPDATE invoice SET total = 7 WHERE id = 1";

  @Test
  void writeAfterRandomQueriesFailsExactlyIfOneReturnedAnUndoneValue() throws Exception {
    createTables();
    int committedPrice = 10;
    for (int seed = 0; seed < 24; seed++) {
      Random random = new Random(seed);
      try (Connection connection = openConnection()) {
        connection.setAutoCommit(random.nextInt(3) > 0);
        runRandomQueries(connection, random, committedPrice);
        int undecidedPrice = 100 + seed;
        GlobalTransaction writer = beginPriceWriter(undecidedPrice);
        int undecidedReadCount = runRandomQueries(connection, random, undecidedPrice);
        boolean isUndone = random.nextInt(4) > 0;
        if (isUndone) {
          wrapped.rollBack(writer);
        } else {
          writer.commit();
          wrapped.waitUntilSettled();
          committedPrice = undecidedPrice;
        }
        runRandomQueries(connection, random, committedPrice);
        if (random.nextBoolean()) {
          for (String query : QUERIES) {
            runQuery(connection, query, committedPrice);
          }
        }
        connection.setAutoCommit(true);
        SQLException failure =
            catchThrowableOfType(SQLException.class, () -> executeUpdate(connection, WRITE));
        assertThat(failure == null ? null : failure.getSQLState())
            .as("seed %d", seed)
            .isEqualTo(isUndone && undecidedReadCount > 0 ? "40001" : null);
        runQuery(connection, SCAN, committedPrice);
        assertThat(executeUpdate(connection, WRITE)).as("retry of seed %d", seed).isOne();
      }
    }
  }

  @Test
  void newRunOfAScanDoesNotHideUndoneValue() throws Exception {
    assertLaterRunsHideNoUndoneValue(SCAN, 1);
  }

  @Test
  void compactionOfRepeatedQueriesKeepsUndoneRead() throws Exception {
    // Each run counts as at least two of the 4,096 keys that a connection retains separately.
    assertLaterRunsHideNoUndoneValue(TEXT_KEY_QUERY, 2_100);
  }

  @Test
  void undoBetweenRunsWithEqualResultsFailsNoWrite() throws Exception {
    createTables();
    int price = 10;
    for (String query : QUERIES) {
      try (Connection connection = openConnection()) {
        GlobalTransaction writer = wrapped.beginTransaction();
        wrapped.executeAsync(writer, "UPDATE item SET weight = 1 WHERE id = 1").join();
        runQuery(connection, query, price);
        wrapped.rollBack(writer);
        runQuery(connection, query, price);
        database.execute("UPDATE item SET price = price + 1 WHERE id = 1");
        runQuery(connection, query, ++price);
        assertThat(executeUpdate(connection, WRITE)).as(query).isOne();
      }
    }
  }

  private void assertLaterRunsHideNoUndoneValue(String query, int runCount) throws SQLException {
    createTables();
    try (Connection connection = openConnection()) {
      GlobalTransaction writer = beginPriceWriter(7);
      runQuery(connection, query, 7);
      wrapped.rollBack(writer);
      for (int run = 0; run < runCount; run++) {
        runQuery(connection, query, 10);
      }
      assertSerializationFailure(() -> executeUpdate(connection, WRITE));
    }
    assertThat(database.queryRows("SELECT total FROM invoice")).containsExactly("0");
  }

  /** Returns the number of queries that it has run. */
  private static int runRandomQueries(Connection connection, Random random, int expectedPrice)
      throws SQLException {
    int queryCount = random.nextInt(4);
    for (int index = 0; index < queryCount; index++) {
      runQuery(connection, QUERIES.get(random.nextInt(QUERIES.size())), expectedPrice);
    }
    return queryCount;
  }

  private static void runQuery(Connection connection, String query, int expectedPrice)
      throws SQLException {
    assertThat(queryString(connection, query)).isEqualTo(Integer.toString(expectedPrice));
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
  }

  private void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, sku VARCHAR(8) UNIQUE, price INT, weight INT)",
        "INSERT INTO item VALUES (1, 'é', 10, 0), (2, 'b', 1000, 0)",
        "CREATE TABLE invoice (id INT PRIMARY KEY, total INT)",
        "INSERT INTO invoice VALUES (1, 0)");
  }

  private GlobalTransaction beginPriceWriter(int price) {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.executeAsync(writer, "UPDATE item SET price = " + price + " WHERE id = 1").join();
    return writer;
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
