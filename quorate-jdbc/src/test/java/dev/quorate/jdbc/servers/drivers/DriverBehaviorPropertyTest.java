package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.DefaultTimeZone;

/** Seeded JDBC calls have the bare driver's effect, under several driver properties. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class DriverBehaviorPropertyTest extends EngineTest {
  private static final long SEED = 20;
  private static final String CREATE_ITEM = "CREATE TABLE item (id INT PRIMARY KEY, amount INT)";

  private interface Getter {
    Object readValue(ResultSet row, int index) throws SQLException;
  }

  @Test
  void transactionControlAndFailedBatchesKeepTheSameRows() throws Exception {
    database.execute(CREATE_ITEM);
    Random random = new Random(SEED);
    List<List<String>> programs = new ArrayList<>(listFixedPrograms());
    List<String> calls =
        programs.stream()
            .flatMap(List::stream)
            .filter(call -> !call.contains("READ ONLY"))
            .toList();
    for (int index = 0; index < 25; index++) {
      programs.add(random.ints(6, 0, calls.size()).mapToObj(calls::get).toList());
    }
    List<String> differences = new ArrayList<>();
    for (List<String> program : programs) {
      List<String> expected = runProgram(database.createDataSource(""), program);
      List<String> actual = runProgram(wrapped.getInstance().getDataSource(), program);
      if (!actual.equals(expected)) {
        differences.add(program + ": " + actual + " instead of " + expected);
      }
    }
    assertThat(differences).isEmpty();
  }

  /** INSERT adds a new row, and an ampersand separates the entries of a batch. */
  private List<List<String>> listFixedPrograms() {
    String programs =
        chooseSql(
                """
        SAVEPOINT a | INSERT | SAVEPOINT a | RELEASE a | ROLLBACK TO a | INSERT | RELEASE a | INSERT
        SAVEPOINT a | INSERT
        """,
                """
        BEGIN; INSERT | INSERT | ROLLBACK
        INSERT; BEGIN; INSERT | ROLLBACK
        BEGIN | INSERT; COMMIT; INSERT; DELETE FROM missing | INSERT
        INSERT & SET LOCAL lock_timeout = 900 & INSERT INTO item VALUES (0, 0)
        """,
                """
        BEGIN | INSERT | BEGIN | INSERT | ROLLBACK
        BEGIN | INSERT | DROP TABLE IF EXISTS missing | INSERT
        BEGIN | INSERT | DROP TABLE missing | INSERT
        BEGIN | INSERT | DROP TEMPORARY TABLE IF EXISTS missing | INSERT
        INSERT & UPDATE item SET amount = (SELECT 1 UNION SELECT 2) & INSERT
        INSERT & SET @a = 1 & INSERT INTO item VALUES (0, 0) & INSERT
        START TRANSACTION READ ONLY | SELECT * FROM item | COMMIT | BEGIN | INSERT | COMMIT
        """)
            + """
        BEGIN | INSERT | COMMIT | BEGIN | INSERT | ROLLBACK
        INSERT & INSERT & INSERT INTO item VALUES (0, 0) & INSERT
        INSERT & DELETE FROM missing & INSERT
        """;
    return programs.lines().map(line -> List.of(line.split(" \\| ", -1))).toList();
  }

  private List<String> runProgram(DataSource source, List<String> calls) throws SQLException {
    database.execute("DELETE FROM item", "INSERT INTO item VALUES (0, 0)");
    AtomicInteger rowCount = new AtomicInteger();
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      for (String call : calls) {
        String sql =
            Pattern.compile("INSERT(?! INTO)")
                .matcher(call)
                .replaceAll(
                    match -> "INSERT INTO item VALUES (" + rowCount.incrementAndGet() + ", 0)");
        if (sql.contains("&")) {
          // In a transaction, the wrapper's failed batch aborts it.
          describeResult(() -> statement.execute("COMMIT"));
          for (String entry : sql.split(" & ", -1)) {
            statement.addBatch(entry);
          }
          describeResult(statement::executeBatch);
        } else {
          describeResult(() -> statement.execute(sql));
        }
      }
    }
    return database.queryRows("SELECT id FROM item ORDER BY id");
  }

  @Test
  void failedLargeBatchKeepsTheSameEntries() throws Exception {
    database.execute(CREATE_ITEM);
    List<List<String>> rowCounts = new ArrayList<>();
    for (DataSource source :
        List.of(database.createDataSource(""), wrapped.getInstance().getDataSource())) {
      database.execute("DELETE FROM item");
      int entryCount = engine == Engine.POSTGRESQL ? 600 : 10;
      try (Connection connection = source.getConnection();
          PreparedStatement insert =
              connection.prepareStatement("INSERT INTO item VALUES (?, 0)")) {
        for (int id = 0; id < entryCount; id++) {
          insert.setInt(1, id == entryCount - 2 ? 0 : id);
          insert.addBatch();
        }
        assertThatThrownBy(insert::executeBatch).isInstanceOf(SQLException.class);
      }
      rowCounts.add(database.queryRows("SELECT COUNT(*), MAX(id) FROM item"));
    }
    assertThat(rowCounts.get(1)).isEqualTo(rowCounts.get(0));
  }

  @Test
  void reusedParameterKeepsTheValueThatItHadAtTheSetter() throws Exception {
    boolean isPostgresql = engine == Engine.POSTGRESQL;
    database.execute("CREATE TABLE event (id INT PRIMARY KEY, note TEXT)");
    StringBuilder text = new StringBuilder();
    int[][] matrix = {{0}};
    org.postgresql.util.PGobject json = new org.postgresql.util.PGobject();
    json.setType("json");
    List<String> expected = new ArrayList<>();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO event VALUES (?, ?)")) {
      for (int number : new Random(SEED).ints(12, 0, 1_000).toArray()) {
        text.replace(0, text.length(), "" + number);
        matrix[0][0] = number;
        json.setValue("" + number);
        int kind = isPostgresql ? expected.size() % 4 : 0;
        insert.setInt(1, expected.size());
        switch (kind) {
          case 0 ->
              insert.setObject(2, engine.isMysqlFamily() ? text.toString() : text, Types.VARCHAR);
          case 1 -> insert.setObject(2, json);
          case 2 -> insert.setObject(2, matrix);
          default -> {
            java.sql.Array array = connection.createArrayOf("int4", matrix);
            insert.setArray(2, array);
            array.free();
          }
        }
        insert.addBatch();
        expected.add(kind < 2 ? "" + number : "{{" + number + "}}");
      }
      insert.executeBatch();
    }
    assertThat(database.queryRows("SELECT note FROM event ORDER BY id")).isEqualTo(expected);
  }

  @Test
  @DefaultTimeZone("America/New_York")
  void gettersKeepADatetimeInAGapOfTheTimeZone() throws Exception {
    assumeTrue(engine == Engine.MARIADB, "Only MariaDB has both DATETIME and RETURNING");

    compareGetters();
  }

  /** MySQL has no RETURNING, so only its generated keys are buffered. */
  @Test
  void gettersOfReturnedRowsGiveTheSameValues() throws Exception {
    compareGetters();
  }

  private void compareGetters() throws Exception {
    String columns =
        "whole INT DEFAULT -7, price DECIMAL(8, 2) DEFAULT -1.50, ratio FLOAT DEFAULT 0.1, word VARCHAR(9) DEFAULT 'on', digits VARCHAR(9) DEFAULT ' 12', absent INT, flag BOOLEAN DEFAULT TRUE, birthday DATE DEFAULT '0001-01-01', alarm TIME DEFAULT '12:30:00', "
            + chooseSql(
                "moment TEXT DEFAULT '2027-01-08 12:00:00.000', epoch INT DEFAULT 1799409600000",
                "moment TIMESTAMP DEFAULT '2027-01-08 12:00', zoned TIMESTAMPTZ DEFAULT '2027-03-14 11:30:00.123456+09', amount MONEY DEFAULT 1000, zoned_time TIMETZ DEFAULT '12:00+02', expiry DATE DEFAULT 'infinity', sizes INT[] DEFAULT '{1}', content BYTEA DEFAULT 'ab', document JSONB DEFAULT '1'",
                "moment DATETIME(6) DEFAULT '2027-03-14 02:30:00.123456', span TIME DEFAULT '30:00:00', content BLOB DEFAULT ('ab'), season YEAR DEFAULT 2027, status TINYINT(1) DEFAULT -5, bits BIT(4) DEFAULT 5");
    List<Map<String, String>> observations = new ArrayList<>();
    for (DataSource source :
        List.of(database.createDataSource(""), wrapped.getInstance().getDataSource())) {
      String table = "sample_" + observations.size();
      database.execute(
          "CREATE TABLE " + table + " (" + getGeneratedKeyDefinition() + ", " + columns + ")");
      Map<String, String> values = new TreeMap<>();
      try (Connection connection = source.getConnection();
          Statement statement = connection.createStatement()) {
        String insert = "INSERT INTO " + table + " (absent) VALUES (NULL)";
        if (engine.isMysql()) {
          statement.executeUpdate(insert, Statement.RETURN_GENERATED_KEYS);
        }
        ResultSet row =
            engine.isMysql()
                ? statement.getGeneratedKeys()
                : statement.executeQuery(insert + " RETURNING *");
        assertThat(row.next()).isTrue();
        for (int index : IntStream.rangeClosed(1, row.getMetaData().getColumnCount()).toArray()) {
          String label = row.getMetaData().getColumnLabel(index);
          listGetters()
              .forEach(
                  (name, getter) ->
                      values.put(
                          label + " as " + name,
                          describeResult(() -> getter.readValue(row, index))));
        }
      }
      observations.add(values);
    }
    observations.get(0).values().removeIf("error"::equals);
    // pgJDBC itself rejects this conversion once a statement has switched to the binary format.
    observations.get(0).remove(engine == Engine.POSTGRESQL ? "birthday as zoned time" : "");
    assertThat(observations.get(0)).hasSizeGreaterThan(5);
    assertThat(
            observations.get(0).entrySet().stream()
                .filter(
                    expected ->
                        !expected.getValue().equals(observations.get(1).get(expected.getKey())))
                .map(expected -> expected + ", not " + observations.get(1).get(expected.getKey())))
        .isEmpty();
  }

  @SuppressWarnings("JavaUtilDate") // The temporal classes of JDBC extend it.
  private static Map<String, Getter> listGetters() {
    Calendar calendar = Calendar.getInstance(TimeZone.getTimeZone("Asia/Kathmandu"));
    Map<String, Getter> getters = new TreeMap<>();
    getters.put("string", ResultSet::getString);
    getters.put("int", ResultSet::getInt);
    getters.put("long", ResultSet::getLong);
    getters.put("double", ResultSet::getDouble);
    getters.put("decimal", ResultSet::getBigDecimal);
    getters.put("boolean", ResultSet::getBoolean);
    getters.put("timestamp", ResultSet::getTimestamp);
    getters.put("zoned timestamp", (row, index) -> row.getTimestamp(index, calendar).getTime());
    getters.put("zoned date", (row, index) -> row.getDate(index, calendar).getTime());
    getters.put("zoned time", (row, index) -> row.getTime(index, calendar).getTime());
    for (Class<?> type :
        List.of(
            Long.class,
            LocalDate.class,
            LocalTime.class,
            LocalDateTime.class,
            OffsetTime.class,
            OffsetDateTime.class)) {
      getters.put(type.getSimpleName(), (row, index) -> row.getObject(index, type));
    }
    return getters;
  }

  private static String describeResult(Callable<Object> call) {
    try {
      return String.valueOf(call.call());
    } catch (Exception failure) {
      return "error";
    }
  }

  @Test
  void driverPropertyLeavesWritesExactOrIsRefused() throws Exception {
    String properties =
        chooseSql(
            "transaction_mode=IMMEDIATE",
            "stringtype=unspecified preferQueryMode=simple prepareThreshold=-1 defaultRowFetchSize=2",
            engine.isMysql()
                ? "useCursorFetch=true&defaultFetchSize=2 maxRows=900"
                : "defaultFetchSize=2 sessionVariables=sql_select_limit=900");
    for (String property : properties.split(" ", -1)) {
      if (property.endsWith("=900")) {
        assertThatThrownBy(
                () ->
                    new ServiceInstance(
                            database,
                            pool -> pool.setJdbcUrl(pool.getJdbcUrl() + "&" + property),
                            DataSourceOptions.DEFAULTS)
                        .close())
            .hasMessageContaining("sql_select_limit");
        continue;
      }
      try (WrappedDatabase configured =
          WrappedDatabase.createWithUrlOptions(engine, "&" + property)) {
        configured
            .getDatabase()
            .execute(CREATE_ITEM, "INSERT INTO item VALUES (1, 1), (2, 2), (3, 3)");
        configured.assertUndone(
            "item",
            "UPDATE item SET amount = 0 WHERE id IN (1, 2, 3)",
            "INSERT INTO item VALUES (4, 0), (5, 0), (6, 0)",
            "DELETE FROM item WHERE amount = 0");
      }
    }
  }
}
