package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The pool beneath the wrapper selects the calling thread's schema on each borrow. */
@MethodSource("listEngines")
final class TenantPoolTest extends UndecidedWriteTest {
  private static final int INITIAL_CENTS = 1_000_000;
  private static final ThreadLocal<String> TENANT = new ThreadLocal<>();

  /** SQLite has no default schema to select. */
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("wallet", "cents", 0);
  }

  @Test
  @ProvisionalReads
  void readIsValidatedInSchemaThatPoolSelects() throws Exception {
    String tenant = database.getName() + "_tenant";
    createStock();
    database.execute(
        "CREATE SCHEMA " + tenant,
        "CREATE TABLE " + tenant + ".stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO " + tenant + ".stock VALUES (1, 10), (2, 20)");
    GlobalTransaction writer =
        beginWriter("UPDATE " + tenant + ".stock SET quantity = 7 WHERE id = 1");
    try (QuorateClient client = TestCluster.connectClient();
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      try (QuorateDataSource source =
              QuorateDataSource.wrap(
                  client,
                  database.getName(),
                  selectTenantOnBorrow(pool),
                  createOptions().disableStrictMode().build());
          Connection connection = source.getConnection()) {
        TENANT.set(tenant);
        connection.setAutoCommit(false);
        assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 1"))
            .isEqualTo("7");
        wrapped.rollBack(writer);
        assertSerializationFailure(
            () -> {
              executeSql(connection, "UPDATE stock SET quantity = 7 WHERE id = 2");
              connection.commit();
            });
      }
    } finally {
      TENANT.remove();
      database.execute("DROP SCHEMA " + tenant + chooseSql(" CASCADE", ""));
    }
  }

  @Test
  void eachTenantHasExactlyItsCommittedChanges() throws Exception {
    List<String> schemas = List.of(database.getName(), database.getName() + "_tenant");
    database.execute("CREATE SCHEMA " + schemas.get(1));
    for (String schema : schemas) {
      database.execute(
          "CREATE TABLE " + schema + ".wallet (id INT PRIMARY KEY, cents INT)",
          "INSERT INTO " + schema + ".wallet VALUES (1, " + INITIAL_CENTS + ")");
    }
    try (QuorateClient client = TestCluster.connectClient();
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      try (QuorateDataSource source =
          QuorateDataSource.wrap(
              client,
              database.getName(),
              selectTenantOnBorrow(pool),
              createOptions()
                  .disableStrictMode()
                  .setLockWaitTimeout(TestCluster.TIMEOUT)
                  .build())) {
        List<FutureTask<Integer>> workers = new ArrayList<>();
        for (int seed = 0; seed < 4; seed++) {
          Random random = new Random(seed);
          String schema = schemas.get(seed % 2);
          workers.add(new FutureTask<>(() -> runTransactions(client, source, schema, random)));
          new Thread(workers.get(seed)).start();
        }
        int[] expectedCents = {INITIAL_CENTS, INITIAL_CENTS};
        for (int index = 0; index < workers.size(); index++) {
          expectedCents[index % 2] += workers.get(index).get();
        }
        wrapped.waitUntilSettled();
        for (int index = 0; index < schemas.size(); index++) {
          assertThat(database.queryRows("SELECT cents FROM " + schemas.get(index) + ".wallet"))
              .containsExactly(Integer.toString(expectedCents[index]));
        }
      }
    } finally {
      database.execute("DROP SCHEMA " + schemas.get(1) + chooseSql(" CASCADE", ""));
    }
  }

  @Test
  @ProvisionalReads
  void readIsValidatedInSchemaThatFunctionSelects() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "No other database lets a function select the schema");
    String tenant = database.getName() + "_tenant";
    createStock();
    database.execute(
        "CREATE SCHEMA " + tenant,
        "CREATE TABLE " + tenant + ".stock (LIKE stock INCLUDING ALL)",
        "INSERT INTO " + tenant + ".stock TABLE stock",
        "CREATE FUNCTION select_tenant() RETURNS text LANGUAGE sql AS $$ SELECT set_config('search_path', '"
            + tenant
            + "', false) $$");
    ConnectionAction copy =
        connection -> {
          String query = "SELECT quantity FROM stock WHERE id = 1";
          queryString(connection, query);
          queryString(connection, "SELECT select_tenant()");
          executeSql(
              connection,
              "UPDATE %s.stock SET quantity = %s WHERE id = 2"
                  .formatted(tenant, queryString(connection, query)));
        };
    try {
      assertSerializationFailure(
          () ->
              runAfterUndo(
                  "UPDATE " + tenant + ".stock SET quantity = 70 WHERE id = 1",
                  Scope.LOCAL,
                  inTransaction(copy)));
    } finally {
      database.execute("DROP SCHEMA " + tenant + " CASCADE");
    }
  }

  @Test
  void connectionWithOtherSqlModeIsRefused() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "No other database has sql_mode");
    createStock();
    // The pool gives a thread the connection that it returned last.
    try (Connection bare = wrapped.getInstance().getPool().getConnection()) {
      executeSql(bare, "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'");
    }
    wrapped.assertRefused("stock", "INSERT INTO stock VALUES (0, 0, 0)", "sql_mode");
  }

  /** Returns the sum of the committed amounts. */
  private static int runTransactions(
      QuorateClient client, DataSource source, String schema, Random random) throws SQLException {
    TENANT.set(schema);
    int committedCents = 0;
    for (int index = 0; index < 25; index++) {
      int debit = random.nextInt(-10, 100);
      try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
        try (Connection connection = source.getConnection();
            PreparedStatement update =
                connection.prepareStatement("UPDATE wallet SET cents = cents - ? WHERE id = 1")) {
          update.setInt(1, debit);
          assertThat(update.executeUpdate()).isOne();
        }
        if (random.nextInt(4) > 0) {
          transaction.commit();
          committedCents -= debit;
        }
      }
    }
    return committedCents;
  }

  private DataSource selectTenantOnBorrow(DataSource pool) {
    return Interceptors.createProxy(
        DataSource.class,
        pool,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          if (result instanceof Connection connection) {
            executeSql(
                connection,
                chooseSql("SET search_path = ", "USE ")
                    + Objects.requireNonNullElse(TENANT.get(), database.getName()));
          }
          return result;
        });
  }
}
