package dev.quorate.testkit.frameworks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** Unmodified persistence code runs a checkout over HikariCP against a real cluster. */
@ParameterizedClass
@EnumSource(names = {"POSTGRESQL", "MARIADB"})
class FrameworkCheckoutTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long CUSTOMER_ID = 7;

  private static EmbeddedCluster cluster;
  private static QuorateClient client;
  private static DatabaseServer server;

  /** Makes resource names unique. A later server can get the port of an earlier one. */
  private static int serverCount;

  @Parameter DatabaseProduct product;

  enum Framework {
    HIBERNATE,
    MYBATIS,
    JDBC_TEMPLATE;

    Checkout createCheckout(Checkout.Databases databases) {
      return switch (this) {
        case HIBERNATE -> new HibernateCheckout(databases);
        case MYBATIS -> new MybatisCheckout(databases);
        case JDBC_TEMPLATE -> new JdbcTemplateCheckout(databases);
      };
    }
  }

  /** One service's database, with a pool that bypasses the wrapper and the wrapped pool. */
  private record Service(HikariDataSource pool, QuorateDataSource wrapped)
      implements AutoCloseable {
    static Service create(String name, String... statements) throws SQLException {
      HikariDataSource pool = new HikariDataSource();
      pool.setJdbcUrl(server.createDatabase(name));
      List.of(statements).forEach(new JdbcTemplate(pool)::execute);
      return new Service(
          pool,
          QuorateDataSource.wrap(
              client,
              name + "-" + serverCount,
              pool,
              DataSourceOptions.builder().requireVersionDeclarations(List.of("stock")).build()));
    }

    List<String> queryColumn(String sql) {
      return new JdbcTemplate(pool).queryForList(sql, String.class);
    }

    @Override
    public void close() {
      wrapped.close();
      pool.close();
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 2);
    client =
        QuorateClient.connect(
            ClientConfig.builder().setSeeds(cluster.getSeeds()).setBeginTimeout(TIMEOUT).build());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @BeforeParameterizedClassInvocation
  static void startServer(DatabaseProduct product) throws Exception {
    server = DatabaseServer.start(product);
    serverCount++;
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void rollsBackOneCheckoutAndCommitsAnother(Framework framework) throws Exception {
    String prefix = framework.name().toLowerCase(Locale.ROOT);
    try (Service order = createOrderService(prefix);
        Service stock = createStockService(prefix);
        Service wallet = createWalletService(prefix);
        Checkout checkout =
            framework.createCheckout(
                new Checkout.Databases(order.wrapped(), stock.wrapped(), wallet.wrapped()))) {
      List<String> initialState = readState(order, stock, wallet);

      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        runCheckout(checkout);
        assertThat(readState(order, stock, wallet)).contains("wallet 80.01");
        transaction.rollback();
      }
      waitUntilSettled(order, stock, wallet);
      assertThat(readState(order, stock, wallet)).isEqualTo(initialState);

      long orderId;
      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        orderId = runCheckout(checkout);
        transaction.commit();
      }
      waitUntilSettled(order, stock, wallet);
      assertThat(readState(order, stock, wallet))
          .containsExactlyInAnyOrder(
              "purchase " + orderId + " by 7",
              "line " + orderId + " lamp",
              "line " + orderId + " mug",
              "stock lamp 9 version 1",
              "stock mug 4 version 1",
              "wallet 80.01",
              "coupon 3");
    }
  }

  private static long runCheckout(Checkout checkout) {
    List<String> skus = List.of("lamp", "mug");
    long orderId = checkout.placeOrder(CUSTOMER_ID, skus);
    checkout.takeStock(skus);
    checkout.chargeCustomer(CUSTOMER_ID, new BigDecimal("19.99"));
    return orderId;
  }

  private Service createOrderService(String prefix) throws SQLException {
    String generatedKey =
        product == DatabaseProduct.POSTGRESQL
            ? "id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY"
            : "id BIGINT AUTO_INCREMENT PRIMARY KEY";
    return Service.create(
        prefix + "_order",
        "CREATE TABLE purchase (%s, customer_id BIGINT, placed_at TIMESTAMP(6))"
            .formatted(generatedKey),
        """
        CREATE TABLE purchase_line (%s, purchase_id BIGINT, sku VARCHAR(20),
          UNIQUE (purchase_id, sku), FOREIGN KEY (purchase_id) REFERENCES purchase (id))
        """
            .formatted(generatedKey));
  }

  private static Service createStockService(String prefix) throws SQLException {
    return Service.create(
        prefix + "_stock",
        "CREATE TABLE stock (sku VARCHAR(20) PRIMARY KEY, quantity INT, version INT)",
        "INSERT INTO stock VALUES ('lamp', 10, 0), ('mug', 5, 0)");
  }

  private static Service createWalletService(String prefix) throws SQLException {
    return Service.create(
        prefix + "_wallet",
        "CREATE TABLE wallet (id BIGINT PRIMARY KEY, balance DECIMAL(12, 2))",
        "INSERT INTO wallet VALUES (7, 100)",
        "CREATE TABLE coupon (id BIGINT PRIMARY KEY, customer_id BIGINT)",
        "INSERT INTO coupon VALUES (1, 7), (2, 7), (3, 8)");
  }

  private static List<String> readState(Service order, Service stock, Service wallet) {
    return Stream.of(
            order.queryColumn("SELECT CONCAT('purchase ', id, ' by ', customer_id) FROM purchase"),
            order.queryColumn("SELECT CONCAT('line ', purchase_id, ' ', sku) FROM purchase_line"),
            stock.queryColumn(
                "SELECT CONCAT('stock ', sku, ' ', quantity, ' version ', version) FROM stock"),
            wallet.queryColumn("SELECT CONCAT('wallet ', balance) FROM wallet"),
            wallet.queryColumn("SELECT CONCAT('coupon ', id) FROM coupon"))
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  private static void waitUntilSettled(Service... services) {
    for (Service service : services) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  service
                      .queryColumn("SELECT branch_id FROM quorate_undo WHERE payload IS NOT NULL")
                      .isEmpty());
    }
  }
}
