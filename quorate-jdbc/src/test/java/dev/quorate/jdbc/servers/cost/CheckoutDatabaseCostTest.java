package dev.quorate.jdbc.servers.cost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RoundTripCounter;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins what the statements of {@code examples/checkout} cost each database in phase one. */
class CheckoutDatabaseCostTest {
  /** The driver prepares a statement at its fifth run, and the server then plans it five times. */
  private static final int CHECKOUT_COUNT = 16;

  /** Other sessions can add to the server's statistics, so the test waits for a round without. */
  private static final int MAX_CHECKOUT_COUNT = 100;

  /** A checkout takes 65. Release 0.3 took about 2,000, nearly all in the catalog. */
  private static final long MAX_BUFFER_ACCESS_COUNT = 80;

  @Test
  void postgresqlTakesTheRoundTripsOfTheBareDriver() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE purchase_order (id BIGSERIAL PRIMARY KEY, customer_id BIGINT NOT NULL, total BIGINT NOT NULL, status VARCHAR(16) NOT NULL, version BIGINT NOT NULL)",
        "CREATE TABLE order_line (id BIGSERIAL PRIMARY KEY, order_id BIGINT NOT NULL REFERENCES purchase_order, sku VARCHAR(32) NOT NULL, quantity INTEGER NOT NULL)",
        "CREATE INDEX ON order_line (order_id)",
        "CREATE TABLE wallet (customer_id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)",
        "CREATE TABLE ledger (id BIGSERIAL PRIMARY KEY, customer_id BIGINT NOT NULL, order_id BIGINT NOT NULL, amount BIGINT NOT NULL, created_at TIMESTAMP NOT NULL DEFAULT now())",
        "INSERT INTO wallet SELECT generate_series(1, 100), 100");
    try (RoundTripCounter counter = new RoundTripCounter(Engine.POSTGRESQL.getServer().getPort());
        WrappedDatabase wrapped =
            wrapDatabase(
                database,
                counter,
                DataSourceOptions.builder().addVersionColumn("purchase_order", "version"))) {
      wrapped.getInstance().stopClusterDeliveries();
      String relationIds = database.queryRows("SELECT array_agg(oid) FROM pg_class").get(0);
      long roundTripCount = Long.MAX_VALUE;
      long accessCount = Long.MAX_VALUE;
      for (long id = 1;
          id <= MAX_CHECKOUT_COUNT
              && (id <= CHECKOUT_COUNT || accessCount > MAX_BUFFER_ACCESS_COUNT);
          id++) {
        long initialAccessCount = countBufferAccesses(wrapped, relationIds);
        counter.takeCount();
        runCheckout(wrapped, listPostgresqlBranches(id));
        roundTripCount = Math.min(roundTripCount, counter.takeCount());
        accessCount =
            Math.min(accessCount, countBufferAccesses(wrapped, relationIds) - initialAccessCount);
      }

      assertThat(roundTripCount).isEqualTo(12);
      assertThat(accessCount).isLessThanOrEqualTo(MAX_BUFFER_ACCESS_COUNT);
    }
  }

  @Test
  void stockTakesNoMoreRoundTripsThanTheBareDriver() throws Exception {
    Engine engine =
        Engine.listAll().anyMatch(Engine::isMysql) ? Engine.MYSQL : Engine.MARIADB_WITH_CONNECTOR_J;
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id BIGINT AUTO_INCREMENT PRIMARY KEY, sku VARCHAR(32) NOT NULL UNIQUE, quantity INTEGER NOT NULL, sold INTEGER NOT NULL DEFAULT 0, updated_at TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3))",
        "INSERT INTO stock (sku, quantity) VALUES ('cup', 99), ('kettle', 99), ('teapot', 99)");
    ConnectionAction reserve =
        connection -> {
          for (String sku : List.of("cup", "kettle", "teapot")) {
            execute(
                connection,
                "UPDATE stock SET quantity = quantity - ?, sold = sold + ? WHERE sku = ? AND quantity >= ?",
                1,
                1,
                sku,
                1);
          }
        };
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped = wrapDatabase(database, counter, DataSourceOptions.builder())) {
      List<Integer> counts = new ArrayList<>();
      for (int index = 0; index < CHECKOUT_COUNT; index++) {
        runCheckout(wrapped, List.of(reserve));
        counts.add(counter.takeCount());
      }

      assertThat(Collections.min(counts)).isLessThanOrEqualTo(engine.isMysql() ? 8 : 9);
    }
  }

  private static List<ConnectionAction> listPostgresqlBranches(long id) {
    return List.of(
        connection -> {
          execute(
              connection,
              "insert into purchase_order (customer_id,status,total,version) values (?,?,?,?)",
              id,
              "NEW",
              3L,
              0L);
          for (String sku : List.of("cup", "kettle", "teapot")) {
            execute(
                connection,
                "insert into order_line (order_id,quantity,sku) values (?,?,?)",
                id,
                1,
                sku);
          }
        },
        connection -> {
          execute(connection, "SELECT balance FROM wallet WHERE customer_id = ? FOR UPDATE", id);
          execute(connection, "UPDATE wallet SET balance = ? WHERE customer_id = ?", 97L, id);
          execute(
              connection,
              "INSERT INTO ledger (customer_id, order_id, amount) VALUES (?, ?, ?)",
              id,
              id,
              3L);
        },
        connection -> {
          execute(
              connection,
              "select o.id,o.customer_id,o.status,o.total,o.version from purchase_order o where o.id=?",
              id);
          execute(
              connection,
              "update purchase_order set customer_id=?,status=?,total=?,version=? where id=? and version=?",
              id,
              "PAID",
              3L,
              1L,
              id,
              0L);
        });
  }

  private static void runCheckout(WrappedDatabase wrapped, List<ConnectionAction> branches)
      throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    for (ConnectionAction branch : branches) {
      wrapped.runInTransaction(transaction, UndecidedWriteTest.inTransaction(branch));
    }
    transaction.commit();
  }

  /** Adds the unreported accesses of the pool's only session. The query itself makes none. */
  private static long countBufferAccesses(WrappedDatabase wrapped, String relationIds)
      throws SQLException {
    try (Connection connection = wrapped.getInstance().getPool().getConnection()) {
      return Long.parseLong(
          Queries.queryString(
              connection,
              "SELECT sum(pg_stat_get_blocks_fetched(id) + pg_stat_get_xact_blocks_fetched(id)) FROM unnest(CAST(? AS oid[])) AS id",
              relationIds));
    }
  }

  private static void execute(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement =
        sql.startsWith("insert")
            ? connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)
            : connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.execute();
    }
  }

  private static WrappedDatabase wrapDatabase(
      ScratchDatabase database, RoundTripCounter counter, DataSourceOptions.Builder options)
      throws SQLException {
    String url =
        database
            .getUrl()
            .replace(":" + database.getEngine().getServer().getPort(), ":" + counter.getPort());
    return new WrappedDatabase(
        database,
        pool -> {
          pool.setJdbcUrl(url);
          pool.setMaximumPoolSize(1);
        },
        options.setPhaseTwoDataSource(database.createDataSource("")));
  }
}
