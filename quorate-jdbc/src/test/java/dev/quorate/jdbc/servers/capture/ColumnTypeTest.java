package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.ColumnType;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every built-in type is restored exactly, although the writer's session, the phase-two session and
 * the JVM's time zone all differ.
 */
class ColumnTypeTest {
  private final TimeZone originalTimeZone = TimeZone.getDefault();

  @AfterEach
  void restoreTimeZone() {
    TimeZone.setDefault(originalTimeZone);
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void restoresValuesAfterUpdateAndDelete(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, "")) {
      checkValues(wrapped, ColumnType.installTypes(wrapped.getDatabase()));
    }
  }

  /** The binary protocols convert values differently from the text protocols. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
  void restoresValuesWithServerSidePreparation(Engine engine) throws Exception {
    String option =
        engine == Engine.POSTGRESQL ? "&prepareThreshold=1" : "&useServerPrepStmts=true";
    try (WrappedDatabase wrapped = createDatabase(engine, option)) {
      List<ColumnType> types = ColumnType.installTypes(wrapped.getDatabase());
      types.removeIf(ColumnType::isVector); // Connector/J cannot read it in the binary protocol.
      checkValues(wrapped, types);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void restoresRowsKeyedByEachType(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, "")) {
      ScratchDatabase database = wrapped.getDatabase();
      int tableNumber = 0;
      for (ColumnType type : ColumnType.installTypes(database)) {
        if (type.canBeKey()) {
          String table = "keyed_" + tableNumber++;
          List<String> inserts =
              type.values().stream()
                  .map(value -> "INSERT INTO " + table + " VALUES (" + value + ", 1)")
                  .toList();
          database.execute(
              "CREATE TABLE %s (id %s NOT NULL PRIMARY KEY, quantity INT)"
                  .formatted(table, type.definition()));
          database.execute(inserts.subList(1, inserts.size()).toArray(String[]::new));
          assertUndoneAcrossSessions(
              wrapped,
              type,
              table,
              List.of(
                  inserts.get(0), "UPDATE " + table + " SET quantity = 2", "DELETE FROM " + table));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void findsRowsWithoutKeyByEachType(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, "")) {
      ScratchDatabase database = wrapped.getDatabase();
      int tableNumber = 0;
      for (ColumnType type : ColumnType.installTypes(database)) {
        String table = "keyless_" + tableNumber++;
        database.execute(
            "CREATE TABLE %s (owner INT, content %s)".formatted(table, type.definition()));
        for (String value : type.values()) {
          database.execute("INSERT INTO %s VALUES (1, %s)".formatted(table, value));
        }
        assertUndoneAcrossSessions(
            wrapped, type, table, List.of("UPDATE " + table + " SET owner = 2"));
      }
    }
  }

  private static void checkValues(WrappedDatabase wrapped, List<ColumnType> types)
      throws Exception {
    ScratchDatabase database = wrapped.getDatabase();
    int tableNumber = 0;
    for (ColumnType type : types) {
      String table = "typed_" + tableNumber++;
      database.execute(
          "CREATE TABLE %s (id INT PRIMARY KEY, content %s)".formatted(table, type.definition()));
      List<String> values = new ArrayList<>(type.values());
      values.add("NULL");
      List<String> writes = new ArrayList<>();
      for (int id = 0; id < values.size(); id++) {
        database.execute("INSERT INTO %s VALUES (%d, %s)".formatted(table, id, values.get(id)));
        String nextValue = values.get((id + 1) % values.size());
        writes.add("UPDATE %s SET content = %s WHERE id = %d".formatted(table, nextValue, id));
      }
      writes.add("INSERT INTO %s VALUES (99, %s)".formatted(table, values.get(0)));
      writes.add("DELETE FROM " + table + " WHERE id < 99");
      assertUndoneAcrossSessions(wrapped, type, table, writes);
    }
  }

  private static void assertUndoneAcrossSessions(
      WrappedDatabase wrapped, ColumnType type, String table, List<String> writes)
      throws SQLException {
    ScratchDatabase database = wrapped.getDatabase();
    List<String> initialRows = database.dumpTable(table);
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    Throwable failure =
        catchThrowable(
            () -> {
              wrapped.execute(transaction, writes.toArray(String[]::new));
              TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
              transaction.rollback();
              wrapped.waitUntilSettled();
            });
    assertThat(failure).as(type.definition()).doesNotThrowAnyException();
    assertThat(database.dumpTable(table)).as(type.definition()).isEqualTo(initialRows);
  }

  /** Gives the writers' sessions other settings than the session of phase two. */
  private static WrappedDatabase createDatabase(Engine engine, String urlOptions) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    String url = database.getUrl() + urlOptions;
    String sessionSql =
        engine == Engine.POSTGRESQL
            ? "SET TimeZone = 'Asia/Kathmandu'; SET IntervalStyle = sql_standard;"
                + " SET extra_float_digits = 0; SET bytea_output = escape"
            : "SET time_zone = '+05:45', sql_mode = 'ANSI,STRICT_ALL_TABLES'";
    return new WrappedDatabase(
        database,
        pool -> {
          pool.setJdbcUrl(url);
          pool.setConnectionInitSql(engine == Engine.SQLITE ? null : sessionSql);
        },
        DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource(urlOptions)));
  }
}
