package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.catchSqlFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlCall;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that the driver runs as one gives the bare driver's results, and is undone exactly. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class BatchTest extends UndecidedWriteTest {
  private static final List<String> TABLES =
      List.of("item", "tag", "entry", "label", "tally", "page");
  private static final String ENTRY = "INSERT INTO entry (amount) VALUES (?)";

  /** The character before each parameter gives its kind: an id, a SKU or an amount. */
  private static final List<String> TEMPLATES =
      List.of(
          "INSERT INTO item (id, sku, amount) VALUES (I?, S?, a?)",
          "INSERT INTO tag VALUES (i?, a?)",
          "INSERT INTO label VALUES (S?)",
          "INSERT INTO entry (amount) VALUES (a?)",
          "INSERT INTO tally VALUES (i?, a?) ON CONFLICT DO NOTHING",
          "INSERT INTO tally VALUES (i?, a?) ON CONFLICT (id) DO UPDATE SET amount = tally.amount + a?",
          "INSERT INTO page (name) VALUES (s?) ON CONFLICT (name) DO UPDATE SET amount = a?",
          "UPDATE item SET amount = amount - a? WHERE id = i? AND amount >= a?",
          "UPDATE item SET amount = amount * a? WHERE sku = s?",
          "UPDATE item SET sku = S? WHERE id = i?",
          "UPDATE item SET sku = S? WHERE sku = s?",
          "DELETE FROM item WHERE id = i? AND amount > a?",
          "DELETE FROM item WHERE sku = s?");

  /** Makes the reference driver count each entry instead of returning SUCCESS_NO_INFO. */
  private static final String EXACT_COUNT_OPTIONS = "&useBulkStmtsForInserts=false";

  private record Batch(String sql, List<List<Object>> entries, boolean requestsKeys) {
    /** Returns the count of each entry, followed by the generated keys. */
    List<Integer> execute(Connection connection) throws SQLException {
      try (PreparedStatement statement =
          connection.prepareStatement(
              sql, requestsKeys ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS)) {
        for (List<Object> entry : entries) {
          SqlCall.of(sql, entry.toArray()).getParameters().bindAll(statement);
          statement.addBatch();
        }
        List<Integer> results =
            new ArrayList<>(IntStream.of(statement.executeBatch()).boxed().toList());
        for (ResultSet keys = requestsKeys ? statement.getGeneratedKeys() : null;
            keys != null && keys.next(); ) {
          results.add(keys.getInt(1));
        }
        return results;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&reWriteBatchedInserts=true&rewriteBatchedStatements=true"})
  void randomBatchesEqualBareDriver(String urlOptions) throws Exception {
    Random random = new Random(urlOptions.length());
    try (WrappedDatabase subject = WrappedDatabase.createWithUrlOptions(engine, urlOptions);
        Connection bare = database.createDataSource(EXACT_COUNT_OPTIONS).getConnection()) {
      createTables(database);
      createTables(subject.getDatabase());
      List<List<String>> initialRows = database.dumpTables(TABLES);
      GlobalTransaction transaction = subject.beginTransaction();
      for (int index = 0; index < 4 * TEMPLATES.size(); index++) {
        String template = TEMPLATES.get(index / 4);
        String mysqlTemplate =
            template
                .replaceFirst("INSERT(.*)ON CONFLICT DO NOTHING", "INSERT IGNORE$1")
                .replaceFirst("CONFLICT .* SET", "DUPLICATE KEY UPDATE");
        Batch batch = generateBatch(chooseSql(template, mysqlTemplate), random, index);
        List<Integer> expected = batch.execute(bare);
        subject.runInTransaction(
            transaction,
            connection ->
                assertThat(batch.execute(connection)).as("%s", batch).isEqualTo(expected));
      }
      // MariaDB's driver leaves gaps in generated keys unless they are requested.
      List<String> compared =
          List.of(
              "item",
              "tag",
              "label",
              "tally",
              "(SELECT name, amount FROM page) pages",
              "(SELECT amount FROM entry) amounts");
      assertThat(subject.getDatabase().dumpTables(compared))
          .isEqualTo(database.dumpTables(compared));
      subject.rollBack(transaction);
      assertThat(subject.getDatabase().dumpTables(TABLES)).isEqualTo(initialRows);
    }
  }

  @Test
  void entriesThatPassOnUniqueValuesAreUndoneInReverseOrder() throws Exception {
    createTables(database);
    List<List<Object>> entries =
        List.of(List.of("spare", 1), List.of("sku1", 2), List.of("sku2", 3), List.of("sku3", 1));
    wrapped.assertUndone(
        TABLES, new Batch("UPDATE item SET sku = ? WHERE id = ?", entries, false)::execute);
  }

  @Test
  void replayKeepsGeneratedKeys() throws Exception {
    createTables(database);
    String write = "UPDATE item SET amount = 0 WHERE id = 1";
    List<Integer> results = new ArrayList<>();
    runAfterUndo(
        write,
        Scope.GLOBAL,
        inTransaction(
            connection -> {
              results.addAll(
                  new Batch(ENTRY, List.of(List.of(7), List.of(8), List.of(9)), true)
                      .execute(connection));
              executeUpdate(connection, write);
            }));
    assertThat(results).containsExactly(1, 1, 1, 1, 2, 3);
    assertThat(database.queryRows("SELECT * FROM entry"))
        .containsExactlyInAnyOrder("1,7", "2,8", "3,9");
  }

  @Test
  void batchWithFailedEntryCannotCommit() throws Exception {
    createTables(database);
    Batch batch =
        new Batch(
            "INSERT INTO item (id) VALUES (?)",
            List.of(List.of(1), List.of(98), List.of(99)),
            false);
    for (Scope scope : Scope.values()) {
      ConnectionAction action =
          connection ->
              assertThat(catchSqlFailure(() -> batch.execute(connection)).getSQLState())
                  .startsWith("23");
      assertThat(catchSqlFailure(startReader(scope, inTransaction(action))::join).getSQLState())
          .isEqualTo("40000");
      assertThat(database.queryRows("SELECT id FROM item WHERE id > 90")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&reWriteBatchedInserts=true&rewriteBatchedStatements=true"})
  void failedLocalBatchInAutocommitModeKeepsWhatDriverKeeps(String urlOptions) throws Exception {
    try (WrappedDatabase subject = WrappedDatabase.createWithUrlOptions(engine, urlOptions);
        Connection local = subject.getInstance().getDataSource().getConnection();
        Connection bare = database.createDataSource(urlOptions).getConnection()) {
      for (ScratchDatabase target : List.of(database, subject.getDatabase())) {
        createTables(target);
        target.execute("CREATE VIEW article AS SELECT id FROM item");
      }
      for (Batch batch :
          List.of(
              new Batch(
                  "INSERT INTO item (id) VALUES (?)",
                  List.of(List.of(96), List.of(1), List.of(97)),
                  false),
              new Batch(
                  "INSERT INTO article VALUES (?)",
                  List.of(List.of(98), List.of(1), List.of(99)),
                  false),
              new Batch(
                  "UPDATE item SET sku = 'taken' WHERE id = ?",
                  List.of(List.of(1), List.of(2)),
                  false))) {
        BatchUpdateException expected =
            (BatchUpdateException) catchSqlFailure(() -> batch.execute(bare));
        BatchUpdateException actual =
            (BatchUpdateException) catchSqlFailure(() -> batch.execute(local));
        assertThat(actual.getSQLState()).isEqualTo(expected.getSQLState());
        assertThat(subject.getDatabase().dumpTable("item"))
            .as("%s", batch)
            .isEqualTo(database.dumpTable("item"));
      }
    }
  }

  @Test
  void batchTakesFewCallsOfDriver() throws Exception {
    createTables(database);
    List<List<Object>> entries = IntStream.range(0, 60).mapToObj(List::<Object>of).toList();
    for (String sql :
        List.of(
            ENTRY,
            "UPDATE item SET amount = 2 * amount WHERE id = ?",
            "DELETE FROM item WHERE id = ?")) {
      ConnectionAction action =
          connection -> {
            new Batch(sql, List.of(List.of(99)), false)
                .execute(connection); // Loads the definition.
            PausePoint pause = wrapped.getInstance().getPausePoint();
            pause.pauseAfter(entries.size() / 2);
            pause.resume();
            new Batch(sql, entries, false).execute(connection);
            assertThat(pause.waitUntilPaused(CompletableFuture.completedFuture(null)))
                .as(sql)
                .isFalse();
          };
      startReader(Scope.LOCAL, inTransaction(action)).join();
    }
  }

  private void createTables(ScratchDatabase target) throws SQLException {
    target.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, sku VARCHAR(9) UNIQUE, amount INT, state INT DEFAULT 1)",
        "CREATE TABLE tally (id INT PRIMARY KEY, amount INT)",
        "CREATE TABLE page ("
            + getGeneratedKeyDefinition()
            + ", name VARCHAR(9) UNIQUE, amount INT)",
        "CREATE TABLE tag (item INT, amount INT)",
        "CREATE TABLE label (name VARCHAR(9) PRIMARY KEY)",
        "CREATE TABLE entry (" + getGeneratedKeyDefinition() + ", amount INT)",
        IntStream.range(0, 60)
            .mapToObj(id -> "(%d, 'sku%1$d', %d, 0)".formatted(id, id % 7))
            .collect(Collectors.joining(", ", "INSERT INTO item VALUES ", "")));
  }

  /** Existing keys recur or are missing. A kind in upper case is a new key. */
  private static Batch generateBatch(String template, Random random, int batchIndex) {
    int firstNewId = 100 * (batchIndex + 1);
    Pattern parameter = Pattern.compile("(\\w)\\?");
    List<List<Object>> entries = new ArrayList<>();
    for (int newId = firstNewId + random.nextInt(2, 12); newId >= firstNewId; newId--) {
      List<Object> values = new ArrayList<>();
      for (Matcher matcher = parameter.matcher(template); matcher.find(); ) {
        values.add(
            switch (matcher.group(1)) {
              case "I" -> newId;
              case "S" -> "new" + newId;
              case "i" -> random.nextInt(66);
              case "s" -> (random.nextInt(4) == 0 ? "SKU" : "sku") + random.nextInt(66);
              default -> random.nextInt(5);
            });
      }
      entries.add(values);
    }
    String sql = parameter.matcher(template).replaceAll("?");
    return new Batch(sql, entries, sql.equals(ENTRY) && batchIndex % 4 < 2);
  }
}
