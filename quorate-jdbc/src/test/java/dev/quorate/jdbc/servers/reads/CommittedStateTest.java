package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated queries start between the branches of a writer, which commits or rolls back. Each
 * result must be that of the bare database before or after the writer.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class CommittedStateTest extends UndecidedWriteTest {
  private static final long SEED = Long.getLong("quorate.test.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("quorate.test.roundCount", 25);
  private static final int READER_COUNT = 3;
  private static final int ROW_COUNT = 3;

  private record Reader(
      String description,
      String query,
      List<String> initialRows,
      AtomicReference<List<String>> rows,
      CompletableFuture<Void> task) {}

  private final Random random = new Random(SEED);

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("item", "quantity", 0);
  }

  @Test
  void everyResultIsThatOfACommittedState() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, category INT, price INT, quantity INT NOT NULL)",
        "CREATE INDEX item_category ON item (category)",
        "CREATE TABLE line (id INT PRIMARY KEY, item_id INT, amount INT)",
        "CREATE INDEX line_item ON line (item_id)",
        "CREATE VIEW priced AS SELECT category, price FROM item",
        "INSERT INTO item VALUES (1, 1, 10, 1000), (2, 1, 20, 1000), (3, 2, 30, 1000)",
        "INSERT INTO line VALUES (1, 1, 1), (2, 2, 2)");
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound(round);
    }
  }

  private void runRound(int round) throws SQLException {
    List<String> writes = Stream.generate(this::generateWrite).limit(random.nextInt(1, 4)).toList();
    int earlyCount = Math.max(1, random.nextInt(writes.size()));
    boolean commits = random.nextBoolean();
    // Only a snapshot query waits for debits.
    boolean hasDebit = writes.stream().anyMatch(write -> write.contains("quantity - "));
    List<String> queries = new ArrayList<>();
    List<List<String>> initialResults = new ArrayList<>();
    for (int index = 0; index < READER_COUNT; index++) {
      String query = generateQuery();
      queries.add(
          hasDebit && query.contains("quantity") ? query + " /* quorate:snapshot */" : query);
      initialResults.add(queryRows(database.getConnection(), query));
    }

    GlobalTransaction writer = beginWriter(writes.subList(0, earlyCount).toArray(String[]::new));
    List<Reader> readers = new ArrayList<>();
    for (int index = 0; index < READER_COUNT; index++) {
      readers.add(startQuery(queries.get(index), initialResults.get(index)));
    }
    createWait()
        .until(
            () ->
                readers.stream().filter(reader -> reader.task.isDone()).count()
                        + wrapped.readStatus().waiterCount()
                    >= READER_COUNT);
    wrapped.execute(writer, writes.subList(earlyCount, writes.size()).toArray(String[]::new));
    if (commits) {
      writer.commit();
    } else {
      writer.rollback();
    }
    createWait().until(() -> readers.stream().allMatch(reader -> reader.task.isDone()));
    createWait().until(() -> wrapped.readStatus().lockCount() == 0);

    for (Reader reader : readers) {
      if (reader.rows.get() == null) {
        continue; // Its join reports the failure.
      }
      assertThat(reader.rows.get())
          .as(
              "seed %s, round %s: %s after %s of %s, commits=%s",
              SEED, round, reader.description, earlyCount, writes, commits)
          .isIn(List.of(reader.initialRows, queryRows(database.getConnection(), reader.query)));
    }
    readers.forEach(reader -> reader.task.join());
  }

  private Reader startQuery(String query, List<String> initialRows) {
    Scope scope = random.nextBoolean() ? Scope.LOCAL : Scope.GLOBAL;
    boolean isAutoCommit = random.nextInt(3) == 0;
    boolean hasEarlierQuery = random.nextBoolean();
    AtomicReference<List<String>> rows = new AtomicReference<>();
    CompletableFuture<Void> task =
        startReader(
            scope,
            connection -> {
              connection.setAutoCommit(isAutoCommit);
              if (hasEarlierQuery) {
                queryRows(connection, "SELECT amount FROM line WHERE id = 0");
              }
              rows.set(queryRows(connection, query));
              connection.setAutoCommit(true);
            });
    String description =
        "%s (%s, isAutoCommit=%s, hasEarlierQuery=%s)"
            .formatted(query, scope, isAutoCommit, hasEarlierQuery);
    return new Reader(description, query, initialRows, rows, task);
  }

  private String generateWrite() {
    int id = random.nextInt(1, ROW_COUNT + 1);
    int value = random.nextInt(1, 50);
    return choose(
        "UPDATE item SET price = price + %s WHERE id = %s".formatted(value, id),
        "UPDATE item SET price = %s WHERE id = 1".formatted(value),
        "UPDATE item SET category = 3 - category WHERE id = " + id,
        "UPDATE item SET quantity = quantity + %s WHERE id = %s".formatted(value, id),
        "UPDATE item SET quantity = quantity - %1$s WHERE id = %2$s AND quantity >= %1$s"
            .formatted(value, id),
        "INSERT INTO line VALUES (%s, %s, %s)".formatted(random.nextInt(3, 1 << 30), id, value),
        "UPDATE line SET amount = amount + 1 WHERE item_id = " + id,
        "DELETE FROM line WHERE item_id = " + id);
  }

  private String generateQuery() {
    int id = random.nextInt(1, ROW_COUNT + 1);
    String predicate =
        choose("id = " + id, "id IN (1, 2)", "category = 1", "price < 40", "id = ABS(" + id + ")");
    return choose(
        "SELECT id, price, quantity FROM item WHERE " + predicate,
        "SELECT SUM(price), SUM(quantity), COUNT(*) FROM item WHERE " + predicate,
        "SELECT id, SUM(price) OVER () FROM item WHERE " + predicate + " ORDER BY id LIMIT 1",
        "SELECT DISTINCT category FROM item WHERE " + predicate,
        "SELECT price, (SELECT SUM(amount) FROM line) FROM item WHERE " + predicate,
        "SELECT price FROM item WHERE " + predicate + " UNION SELECT amount FROM line",
        "SELECT i.id, price, amount FROM item i LEFT JOIN line l ON item_id = i.id WHERE i.id = "
            + id,
        "SELECT item_id, amount, price FROM line l LEFT JOIN item i ON i.id = item_id",
        "SELECT price, amount FROM item NATURAL JOIN line",
        "SELECT category, MAX(price) FROM priced GROUP BY category");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  private static List<String> queryRows(Connection connection, String query) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        lines.add(ScratchDatabase.formatRow(rows));
      }
    }
    return lines.stream().sorted().toList();
  }
}
