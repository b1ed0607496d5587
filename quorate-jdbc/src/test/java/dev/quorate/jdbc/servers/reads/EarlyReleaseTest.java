package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariPoolMXBean;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** While others wait for the pool, a local query returns its connection before its check. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class EarlyReleaseTest extends UndecidedWriteTest {
  private static final int POOL_SIZE = 2;
  private static final int LEARNING_COUNT = 20;
  private static final String LOOKUP = "SELECT quantity FROM stock WHERE id = ?";
  private static final RowReader INTEGER_READER = row -> row.getInt(1);

  @FunctionalInterface
  private interface RowReader {
    @Nullable Object readRow(ResultSet row) throws Exception;
  }

  /** Whether the thread of the latest first check had returned its connection. */
  private volatile boolean wasReleased;

  private final AtomicReference<@Nullable Thread> readerThread = new AtomicReference<>();
  private volatile Runnable firstCheckAction = () -> {};

  @Override
  @BeforeEach
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    createStock();
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setMaximumPoolSize(POOL_SIZE),
            DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource("")));
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("checkAsync")
                  && readerThread.compareAndSet(Thread.currentThread(), null)) {
                wasReleased = getPool().getActiveConnections() == 0;
                firstCheckAction.run();
              }
              return invocation.call();
            });
  }

  @Test
  void connectionIsKeptUntilABorrowerHasWaited() throws Exception {
    for (int index = 0; index < LEARNING_COUNT; index++) {
      readRows(getDataSource(), LOOKUP, 1, INTEGER_READER);
    }
    assertThat(wasReleased).isFalse();

    trainUntilReleased(LOOKUP, 1, INTEGER_READER);
  }

  @Test
  void copyHasTheValuesAndTheMetadataOfTheDriver() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, name CHAR(8), price DECIMAL(8, 2), weight FLOAT, is_sold BOOLEAN, image %s, sold_at %s)"
            .formatted(chooseSql("BYTEA", "VARBINARY(8)"), chooseSql("TIMESTAMP", "DATETIME(6)")),
        "INSERT INTO item VALUES (1, 'a', 1.50, 0.1, TRUE, 'ab', '2026-01-02 03:04:05.678')",
        "INSERT INTO item (id) VALUES (2)");
    String sql =
        "SELECT name AS title, price, weight, is_sold, image, sold_at, price + 1 AS total FROM item WHERE id >= ? ORDER BY id";
    RowReader reader =
        row -> {
          List<@Nullable Object> values = new ArrayList<>();
          values.add(row.getString("TITLE"));
          values.add(row.getDouble(2));
          values.add(row.wasNull());
          values.add(row.getBigDecimal(3));
          values.add(row.getBoolean("is_sold"));
          byte[] image = row.getBytes(5);
          values.add(image == null ? null : HexFormat.of().formatHex(image));
          values.add(row.getTimestamp(6));
          values.add(row.getObject(6, LocalDateTime.class));
          values.add(row.getObject("total"));
          values.add(row.wasNull());
          values.add(describeColumns(row.getMetaData(), 7));
          return values;
        };
    List<@Nullable Object> expected = readRows(database.createDataSource(""), sql, 1, reader);
    trainUntilReleased(sql, 1, reader);

    assertThat(readReleasedRows(sql, 1, reader)).isEqualTo(expected).hasSize(2);
  }

  @Test
  void getterThatIsNewForTheQueryIsAnswered() throws Exception {
    trainUntilReleased(LOOKUP, 1, INTEGER_READER);

    assertThat(readReleasedRows(LOOKUP, 2, row -> row.getDouble("quantity"))).containsExactly(20.0);
  }

  @Test
  void rawBytesOfACopyAreThoseOfTheDriverOrAreRefused() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, flag %s, sold_at %s)"
            .formatted(chooseSql("BOOLEAN", "BIT(1)"), chooseSql("TIMESTAMP", "DATETIME")),
        "INSERT INTO item VALUES (1, TRUE, '2026-01-02 03:04:05')");
    for (String column : List.of("flag", "sold_at")) {
      String sql = "SELECT id, " + column + " FROM item WHERE id = ?";
      RowReader reader =
          row -> {
            try {
              return HexFormat.of().formatHex(row.getBytes(2));
            } catch (SQLException refusal) {
              return "refused";
            }
          };
      List<@Nullable Object> expected = readRows(database.createDataSource(""), sql, 1, reader);
      trainUntilReleased(sql, 1, INTEGER_READER);

      assertThat(readReleasedRows(sql, 1, reader)).isIn(expected, List.of("refused"));
    }
  }

  @Test
  void undoneValueIsNotReturned() throws Exception {
    trainUntilReleased(LOOKUP, 1, INTEGER_READER);
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 0 WHERE id = 1");
    firstCheckAction = () -> runOnNewThread(() -> wrapped.rollBack(writer)).join();

    assertThat(readOnce(LOOKUP, 1, INTEGER_READER)).containsExactly(10);
  }

  @Test
  void undecidedValueIsWithheldUntilItsDecision() throws Exception {
    trainUntilReleased(LOOKUP, 1, INTEGER_READER);
    for (boolean commits : new boolean[] {false, true}) {
      GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 0 WHERE id = 1");
      exhaustPool();
      CompletableFuture<List<@Nullable Object>> rows = new CompletableFuture<>();
      CompletableFuture<Void> reader =
          runOnNewThread(() -> rows.complete(readRows(getDataSource(), LOOKUP, 1, INTEGER_READER)));
      createWait().until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
      assertThat(reader).isNotDone();

      if (commits) {
        writer.commit();
      } else {
        writer.rollback();
      }

      reader.join();
      assertThat(rows.join()).containsExactly(commits ? 0 : 10);
      wrapped.waitUntilSettled();
    }
  }

  @Test
  void largeResultStaysTheDriversOwn() throws Exception {
    database.execute(
        "CREATE TABLE page (id INT PRIMARY KEY, body VARCHAR(9000))",
        "INSERT INTO page SELECT 3 * a.id + b.id, REPEAT('x', 9000) FROM stock a, stock b");
    String sql = "SELECT id, body FROM page WHERE id >= ? ORDER BY id";
    trainUntilReleased(sql, 12, INTEGER_READER);

    assertThat(readOnce(sql, 0, INTEGER_READER)).containsExactly(4, 5, 6, 7, 8, 9, 10, 11, 12);
    assertThat(wasReleased).isFalse();
  }

  @Test
  void queryWhoseConnectionOrDriverResultIsUsedKeepsBoth() throws Exception {
    List<RowReader> readers =
        List.of(
            row -> row.getInt(1) + queryString(row.getStatement().getConnection(), "SELECT 1"),
            row -> row.getInt(1) + ":" + row.isWrapperFor(Cloneable.class),
            row -> row.getInt(1) + ":" + row.getCharacterStream(2).read());
    for (int readerIndex = 0; readerIndex < readers.size(); readerIndex++) {
      String sql = "SELECT quantity, 'reader " + readerIndex + "' FROM stock WHERE id = ?";
      exhaustPool();
      for (int index = 0; index < LEARNING_COUNT; index++) {
        readRows(getDataSource(), sql, 1, readers.get(readerIndex));
        assertThat(wasReleased).as("reader %s", readerIndex).isFalse();
      }
    }
  }

  @Test
  void queryThatGeneratesAKeyKeepsItsSession() throws Exception {
    database.execute(chooseSql("CREATE SEQUENCE ticket", "DO 0"));
    String sql =
        "SELECT %s FROM stock WHERE id = ?"
            .formatted(chooseSql("nextval('ticket')", "LAST_INSERT_ID(quantity)"));
    for (int index = 0; index < 2 * LEARNING_COUNT; index++) {
      assertThat(readOnce(sql, 1, INTEGER_READER)).hasSize(1);
      assertThat(wasReleased).as("run %s", index).isFalse();
    }
  }

  private void trainUntilReleased(String sql, int parameter, RowReader reader) {
    createWait()
        .until(
            () -> {
              exhaustPool();
              int releaseCount = 0; // A copy that borrows a connection ends the releases.
              for (int index = 0; index < LEARNING_COUNT; index++) {
                readRows(getDataSource(), sql, parameter, reader);
                releaseCount = wasReleased ? releaseCount + 1 : 0;
              }
              return releaseCount > 1;
            });
  }

  /** Returns the rows of a run that has returned its connection before its check. */
  private List<@Nullable Object> readReleasedRows(String sql, int parameter, RowReader reader)
      throws Exception {
    List<@Nullable Object> rows = readOnce(sql, parameter, reader);
    while (!wasReleased) { // The pool no longer counted as exhausted, or the plan was renewed.
      trainUntilReleased(sql, parameter, reader);
      rows = readOnce(sql, parameter, reader);
    }
    return rows;
  }

  private List<@Nullable Object> readOnce(String sql, int parameter, RowReader reader)
      throws Exception {
    exhaustPool();
    return readRows(getDataSource(), sql, parameter, reader);
  }

  /** Makes the calls of MyBatis. */
  private List<@Nullable Object> readRows(
      DataSource source, String sql, int parameter, RowReader reader) throws Exception {
    List<@Nullable Object> values = new ArrayList<>();
    wasReleased = false;
    try (Connection connection = source.getConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, parameter);
      readerThread.set(Thread.currentThread());
      statement.execute();
      try (ResultSet rows = statement.getResultSet()) {
        assertThat(rows.getType()).isEqualTo(ResultSet.TYPE_FORWARD_ONLY);
        while (!rows.isClosed() && rows.next()) {
          values.add(reader.readRow(rows));
        }
      }
      assertThat(connection.getMetaData().supportsMultipleResultSets()).isTrue();
      assertThat(statement.getMoreResults()).isFalse();
    } finally {
      readerThread.set(null);
    }
    return values;
  }

  /** Makes one borrower wait for another's connection. */
  private void exhaustPool() throws SQLException {
    CompletableFuture<Void> waiter;
    try (Connection first = getDataSource().getConnection();
        Connection second = getDataSource().getConnection()) {
      executeSql(first, "SELECT 1");
      executeSql(second, "SELECT 1");
      waiter =
          runOnNewThread(
              () -> {
                try (Connection third = getDataSource().getConnection()) {
                  executeSql(third, "SELECT 1");
                }
              });
      createWait().until(() -> getPool().getThreadsAwaitingConnection() > 0);
    }
    waiter.join();
  }

  @FunctionalInterface
  private interface Task {
    void runTask() throws Exception;
  }

  private static CompletableFuture<Void> runOnNewThread(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.runTask();
          } catch (Exception failure) {
            throw new CompletionException(failure);
          }
        },
        runnable -> new Thread(runnable).start());
  }

  private static Map<String, @Nullable Object> describeColumns(
      ResultSetMetaData metadata, int expectedCount) throws Exception {
    assertThat(metadata.getColumnCount()).isEqualTo(expectedCount);
    Map<String, @Nullable Object> properties = new TreeMap<>();
    for (Method method : ResultSetMetaData.class.getDeclaredMethods()) {
      for (int index = 1; method.getParameterCount() == 1 && index <= expectedCount; index++) {
        properties.put(method.getName() + index, method.invoke(metadata, index));
      }
    }
    return properties;
  }

  private DataSource getDataSource() {
    return wrapped.getInstance().getDataSource();
  }

  private HikariPoolMXBean getPool() {
    return wrapped.getInstance().getPool().getHikariPoolMXBean();
  }
}
