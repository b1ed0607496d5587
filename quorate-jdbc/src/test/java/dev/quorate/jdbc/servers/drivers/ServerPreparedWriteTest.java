package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.ConnectionImpl;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** With Connector/J directly beneath HikariCP, MySQL keeps the SQL of frequent updates prepared. */
@DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
final class ServerPreparedWriteTest {
  private static final String DEBIT =
      "UPDATE stock SET quantity = quantity - ? WHERE sku = ? AND quantity >= ?";
  private static final int WARMUP_COUNT = 6;

  private final QuorateClient client = TestCluster.connectClient();
  private final HikariDataSource pool = new HikariDataSource();
  private ScratchDatabase database;
  private QuorateDataSource dataSource;

  @BeforeEach
  void createTables() throws Exception {
    database = new ScratchDatabase(Engine.MYSQL);
    for (String table : List.of("stock", "expected")) {
      database.execute(
          "CREATE TABLE "
              + table
              + " (id BIGINT PRIMARY KEY, sku VARCHAR(8) UNIQUE, quantity INT, sold BIGINT UNSIGNED,"
              + " price DECIMAL(6, 2), label CHAR(4) CHARACTER SET latin1)",
          "INSERT INTO "
              + table
              + " VALUES (1, 'cup', 100, 0, 1, 'a'), (2, '1', 100, 5, 2.5, 'B'), (3, '01', 0, 9, NULL, NULL)");
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    dataSource.close();
    client.abort();
    pool.close();
    database.close();
  }

  @Test
  void frequentUpdateIsPreparedOnceAndUndone() throws Exception {
    wrapPool("");
    List<String> initialRows = database.dumpTable("stock");
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();

    runDebits(transaction, WARMUP_COUNT);
    long executionCount = readExecutionCount();
    runDebits(transaction, 3);

    assertThat(readExecutionCount() - executionCount).isEqualTo(2 * 3);
    assertThat(countPreparedStatements()).isEqualTo(2);
    assertThat(readCupQuantity()).isEqualTo(100 - WARMUP_COUNT - 3);
    transaction.rollback();
    TestCluster.waitUntilIdle(database.getName());
    assertThat(database.dumpTable("stock")).isEqualTo(initialRows);
  }

  @Test
  void explicitDriverSettingPreventsPreparation() throws Exception {
    wrapPool("&useServerPrepStmts=false");

    commitDebits(WARMUP_COUNT);

    assertThat(countPreparedStatements()).isZero();
  }

  @Test
  void countsErrorsAndRowsEqualThoseOfTheBareDriver() throws Exception {
    wrapPool("");
    List<String> statements =
        List.of(
            DEBIT,
            "UPDATE stock SET sold = sold + ?, label = ? WHERE id = ?",
            "UPDATE stock SET price = price - ? WHERE label <> ? AND sold < ?");
    List<Object> numbers =
        Arrays.asList(1, 2, 3L, 0, -1, Long.MAX_VALUE, new BigDecimal("0.25"), 1.5, "2x", null);
    List<Object> texts =
        Arrays.asList("cup", "CUP", "1", "01", "b ", "a", "cup'\\", "cupcupcup", "é", 1, null);
    Random random = new Random(1);
    for (int index = 0; index < 240; index++) {
      String sql = statements.get(index % statements.size());
      int numberCount = random.nextBoolean() ? 3 : numbers.size();
      Object[] values = {
        numbers.get(random.nextInt(numberCount)),
        texts.get(random.nextInt(texts.size())),
        numbers.get(random.nextInt(numberCount))
      };
      String expected =
          describeUpdate(database.getConnection(), sql.replace("stock", "expected"), values);
      GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();
      String actual;
      try (var ignored = transaction.getContext().bind();
          Connection connection = dataSource.getConnection()) {
        actual = describeUpdate(connection, sql, values);
      }
      assertThat(actual).as("%s with %s", sql, Arrays.toString(values)).isEqualTo(expected);
      if (actual.startsWith("count")) {
        transaction.commit();
      } else {
        transaction.rollback();
      }
    }

    assertThat(database.dumpTable("stock")).isEqualTo(database.dumpTable("expected"));
    assertThat(countPreparedStatements()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void addedColumnIsNoticed() throws Exception {
    wrapPool("");
    commitDebits(WARMUP_COUNT);

    database.execute("ALTER TABLE stock ADD COLUMN depot INT DEFAULT 7 FIRST");
    commitDebits(WARMUP_COUNT);

    assertThat(readCupQuantity()).isEqualTo(100 - 2 * WARMUP_COUNT);
  }

  @Test
  void tableWithAVectorIsWrittenWithText() throws Exception {
    database.execute(
        "ALTER TABLE stock ADD COLUMN embedding VECTOR(2)",
        "UPDATE stock SET embedding = STRING_TO_VECTOR('[1, 2]')");
    wrapPool("");

    commitDebits(WARMUP_COUNT);

    assertThat(readCupQuantity()).isEqualTo(100 - WARMUP_COUNT);
  }

  @Test
  void equalStatementInAnotherDatabaseWritesThatDatabase() throws Exception {
    wrapPool("");
    commitDebits(WARMUP_COUNT);
    try (ScratchDatabase other = new ScratchDatabase(Engine.MYSQL)) {
      other.execute(
          "CREATE TABLE stock LIKE " + database.getName() + ".stock",
          "INSERT INTO stock SELECT * FROM " + database.getName() + ".expected");

      for (int index = 0; index < WARMUP_COUNT; index++) {
        try (var ignored = TransactionContext.suspendTransaction();
            Connection connection = dataSource.getConnection()) {
          connection.setCatalog(other.getName());
          assertThat(describeUpdate(connection, DEBIT, 1, "cup", 1)).isEqualTo("count 1");
        }
      }

      assertThat(other.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("94");
      assertThat(readCupQuantity()).isEqualTo(100 - WARMUP_COUNT);
    }
  }

  @Test
  void statementsThatAResetHasDeallocatedArePreparedAgain() throws Exception {
    wrapPool("");
    commitDebits(WARMUP_COUNT);
    try (Connection connection = pool.getConnection()) {
      connection.unwrap(ConnectionImpl.class).getSession().resetSessionState();
    }

    commitDebits(2 * WARMUP_COUNT);

    assertThat(readCupQuantity()).isEqualTo(100 - 3 * WARMUP_COUNT);
    assertThat(countPreparedStatements()).isEqualTo(2);
  }

  @Test
  void poolEvictsAConnectionThatAPreparedStatementFoundLost() throws Exception {
    wrapPool("");
    commitDebits(WARMUP_COUNT);
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();
    try (var ignored = transaction.getContext().bind();
        Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(false);
      describeUpdate(connection, DEBIT, 1, "cup", 1);
      executeSql(
          database.getConnection(), "KILL " + queryString(connection, "SELECT CONNECTION_ID()"));

      assertThatThrownBy(
              () -> {
                describeUpdate(connection, DEBIT, 1, "cup", 1);
                connection.commit();
              })
          .isInstanceOf(SQLException.class);
    }
    transaction.rollback();

    try (Connection connection = pool.getConnection()) {
      assertThat(queryString(connection, "SELECT 1")).isEqualTo("1");
    }
  }

  private void wrapPool(String urlOptions) throws SQLException {
    pool.setJdbcUrl(database.getUrl() + urlOptions);
    pool.setMaximumPoolSize(2); // Phase two keeps one connection.
    dataSource =
        QuorateDataSource.wrap(
            client, database.getName(), pool, DataSourceOptions.builder().build());
  }

  private void commitDebits(int debitCount) throws SQLException {
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();
    runDebits(transaction, debitCount);
    transaction.commit();
  }

  private void runDebits(GlobalTransaction transaction, int debitCount) throws SQLException {
    try (var ignored = transaction.getContext().bind();
        Connection connection = dataSource.getConnection()) {
      for (int index = 0; index < debitCount; index++) {
        assertThat(describeUpdate(connection, DEBIT, 1, "cup", 1)).isEqualTo("count 1");
      }
    }
  }

  private static String describeUpdate(Connection connection, String sql, Object... values) {
    try (PreparedStatement update = connection.prepareStatement(sql)) {
      for (int index = 0; index < values.length; index++) {
        update.setObject(index + 1, values[index]);
      }
      return "count " + update.executeUpdate();
    } catch (SQLException failure) {
      return "error " + failure.getErrorCode();
    }
  }

  private int readCupQuantity() throws SQLException {
    return Integer.parseInt(database.queryRows("SELECT quantity FROM stock WHERE id = 1").get(0));
  }

  private long countPreparedStatements() throws SQLException {
    return queryPreparedStatements("COUNT(*)");
  }

  private long readExecutionCount() throws SQLException {
    return queryPreparedStatements("SUM(count_execute)");
  }

  /** The probes, which SQL prepares, have names. */
  private long queryPreparedStatements(String aggregate) throws SQLException {
    return Long.parseLong(
        queryString(
            database.getConnection(),
            "SELECT "
                + aggregate
                + " FROM performance_schema.prepared_statements_instances"
                + " JOIN performance_schema.threads ON thread_id = owner_thread_id"
                + " WHERE COALESCE(statement_name, '') = '' AND processlist_db = DATABASE()"));
  }
}
