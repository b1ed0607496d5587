package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RoundTripCounter;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A large undo takes few round trips, and delays no other undo. */
@MethodSource("listEngines")
@ParameterizedClass
final class BulkUndoTest {
  private static final int ROW_COUNT = 2_000;

  @Parameter Engine engine;
  private RoundTripCounter counter;
  private ScratchDatabase database;
  private WrappedDatabase wrapped;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    counter = new RoundTripCounter(engine.getServer().getPort());
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20), quantity INT, version INT)",
        "CREATE TABLE tag (item_id INT, name VARCHAR(20))",
        "CREATE TABLE note (id INT PRIMARY KEY)",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%1$d, 'n%1$d', 9999, 0)".formatted(id))
            .collect(Collectors.joining(", ", "INSERT INTO item VALUES ", "")));
    String url = database.getUrl().replaceFirst(":\\d+/", ":" + counter.getPort() + "/");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {
              pool.setJdbcUrl(url);
              pool.setMaximumPoolSize(3);
            },
            DataSourceOptions.builder()
                .addReservableColumn("item", "quantity", 0)
                .addVersionColumn("item", "version"));
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
    counter.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET name = 'new'",
        "DELETE FROM item",
        "INSERT INTO item SELECT -1 - id, name, 1, 0 FROM item",
        "INSERT INTO tag SELECT id, name FROM item"
      })
  void statementIsUndoneInFewRoundTrips(String sql) throws Exception {
    assertUndoneInFewRoundTrips(connection -> Queries.executeSql(connection, sql));
  }

  @Test
  void debitsAreUndoneInFewRoundTrips() throws Exception {
    List<List<Integer>> parameters =
        IntStream.rangeClosed(1, 400).mapToObj(id -> List.of(id, id)).toList();
    assertUndoneInFewRoundTrips(
        new SqlWrite("UPDATE item SET quantity = quantity - ? WHERE id = ?", parameters, false)
            ::execute);

    assertThat(database.queryRows("SELECT count(*) FROM item WHERE version = 2"))
        .containsExactly("400");
  }

  @Test
  void otherUndoPassesALargeOneThatIsSlow() throws Exception {
    wrapped.assertUndone("note", "INSERT INTO note VALUES (1)");
    GlobalTransaction large = wrapped.beginTransaction();
    wrapped.execute(large, "DELETE FROM item");
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    counter.setRequestListener(
        request -> {
          if (request.contains("INSERT INTO") && request.contains("item")) {
            pause.complete(null);
            resumption.join();
          }
        });

    large.rollback();
    try {
      createWait().until(pause::isDone);
      GlobalTransaction small = wrapped.beginTransaction();
      wrapped.execute(small, "INSERT INTO note VALUES (1)");
      small.rollback();
      createWait().until(() -> database.dumpTable("note").isEmpty());
      assertThat(database.dumpTable("item")).isEmpty();
    } finally {
      resumption.complete(null);
    }

    wrapped.waitUntilSettled();
    assertThat(database.dumpTable("item")).hasSize(ROW_COUNT);
  }

  @Test
  void largeUndoNeedsNoSecondConnection() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM item");

    try (Connection ignored = wrapped.getInstance().getPool().getConnection();
        Connection alsoIgnored = wrapped.getInstance().getPool().getConnection()) {
      wrapped.rollBack(transaction);
    }

    assertThat(database.dumpTable("item")).hasSize(ROW_COUNT);
  }

  @Test
  void conflictOfLargeUndoIsReported() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE item SET name = 'new'");
    database.execute("UPDATE item SET name = 'other' WHERE id = 7");

    transaction.rollback();

    assertThat(wrapped.waitForConflictRows(transaction)).contains("other");
  }

  private void assertUndoneInFewRoundTrips(WrappedDatabase.ConnectionAction action)
      throws SQLException {
    String query =
        "SELECT id, name, quantity FROM item UNION ALL SELECT item_id, name, 0 FROM tag ORDER BY 1";
    List<String> expectedRows = database.queryRows(query);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(transaction, action);
    counter.takeCount();

    wrapped.rollBack(transaction);

    assertThat(counter.takeCount()).isLessThan(ROW_COUNT / 8);
    assertThat(database.queryRows(query)).isEqualTo(expectedRows);
  }
}
