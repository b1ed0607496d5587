package dev.quorate.examples.checkout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.examples.checkout.ChildProcesses.Child;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged services as processes, against a coordinator with mutual TLS. */
class CheckoutTest {
  private static final String QUORATE = System.getProperty("quorate.command");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String CONFLICT_TEXT = "Another checkout has locked";
  private static final String CART =
      """
      {"customerId": 1, "items": [
        {"sku": "kettle", "quantity": 1},
        {"sku": "teapot", "quantity": 1},
        {"sku": "cup", "quantity": %d}]}
      """;

  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void checkoutCommitsOrRollsBackEverywhere(@TempDir Path directory) throws Exception {
    try (DatabaseServer postgresql = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
        DatabaseServer mariadb = DatabaseServer.start(DatabaseProduct.MARIADB);
        ChildProcesses processes = new ChildProcesses(directory)) {
      String seed = startCluster(processes);
      Child stock =
          startService(
              processes,
              seed,
              "stock",
              mariadb.createDatabase("stock"),
              "--quorate.data-source.lock-wait-timeout=1s");
      String walletJdbcUrl = postgresql.createDatabase("wallet");
      Child wallet =
          startService(
              processes,
              seed,
              "wallet",
              walletJdbcUrl,
              "--quorate.data-source.lock-wait-timeout=60s");
      String stockUrl = waitForUrl(stock);
      String walletUrl = waitForUrl(wallet);
      String ordersJdbcUrl = postgresql.createDatabase("orders");
      Child order =
          startService(
              processes,
              seed,
              "order",
              ordersJdbcUrl,
              "--spring.profiles.active=marketplace",
              "--checkout.stock-url=" + stockUrl,
              "--checkout.wallet-url=" + walletUrl);
      String ordersUrl = waitForUrl(order) + "/orders";

      HttpResponse<String> committed = sendUntilNoConflict(ordersUrl, 4);
      HttpResponse<String> unpaid = sendUntilNoConflict(ordersUrl, 4);
      HttpResponse<String> outOfStock = sendUntilNoConflict(ordersUrl, 11);
      HttpResponse<String> withoutTransaction =
          sendPost(walletUrl + "/payments", "{\"customerId\": 1, \"orderId\": 1, \"amount\": 1}");

      assertThat(committed.statusCode()).as(order.readLog()).isEqualTo(200);
      assertThat(unpaid.body()).startsWith("Rolled back: 402");
      assertThat(outOfStock.body()).startsWith("Rolled back: 409").contains("Out of stock");
      assertThat(withoutTransaction.statusCode()).isEqualTo(500);
      wallet.waitForLog("(needs a global transaction)");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(fetchBody(stockUrl + "/stock/cup")).isEqualTo("6");
                assertThat(fetchBody(stockUrl + "/stock/kettle")).isEqualTo("9");
                assertThat(fetchBody(stockUrl + "/stock/teapot")).isEqualTo("9");
                assertThat(fetchBody(walletUrl + "/wallets/1")).isEqualTo("40");
                assertThat(fetchBody(ordersUrl))
                    .isEqualTo("[{\"id\":%s,\"status\":\"PAID\"}]", committed.body());
              });

      checkMarketplaceEndpoint(order);
      assertThat(fetchBody(walletUrl + "/wallets/1")).isEqualTo("10");

      assertFailuresOfBlockedCheckout(ordersUrl, ordersJdbcUrl, walletJdbcUrl);
    }
  }

  /**
   * Blocks a checkout at the wallet's row. A second one conflicts with its products, and the first
   * then finds its order deleted, as by the undo after a timeout.
   */
  private void assertFailuresOfBlockedCheckout(
      String ordersUrl, String ordersJdbcUrl, String walletJdbcUrl) throws Exception {
    try (Connection wallet = DriverManager.getConnection(walletJdbcUrl);
        Statement walletStatement = wallet.createStatement();
        Connection orders = DriverManager.getConnection(ordersJdbcUrl);
        Statement ordersStatement = orders.createStatement()) {
      wallet.setAutoCommit(false);
      walletStatement.execute("UPDATE wallet SET balance = 100");
      var blockedCheckout = new FutureTask<>(() -> sendUntilNoConflict(ordersUrl, 1));
      new Thread(blockedCheckout).start();
      await().atMost(TIMEOUT).until(() -> hasLockWaiter(walletStatement));

      HttpResponse<String> conflicting = sendPost(ordersUrl, CART.formatted(1));
      ordersStatement.execute("DELETE FROM order_line");
      ordersStatement.execute("DELETE FROM purchase_order");
      wallet.commit();

      assertThat(conflicting.body()).startsWith("Rolled back: 409").contains(CONFLICT_TEXT);
      assertThat(blockedCheckout.get().body()).startsWith("Rolled back").doesNotContain("Declined");
    }
  }

  /** Repeats a checkout while the undo of an earlier one still locks its products. */
  private HttpResponse<String> sendUntilNoConflict(String ordersUrl, int cupCount) {
    return await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> sendPost(ordersUrl, CART.formatted(cupCount)),
            response -> !response.body().contains(CONFLICT_TEXT));
  }

  private static boolean hasLockWaiter(Statement statement) throws SQLException {
    try (ResultSet waiters = statement.executeQuery("SELECT 1 FROM pg_locks WHERE NOT granted")) {
      return waiters.next();
    }
  }

  /** The first attempt exceeds the wallet, so its key stays free. */
  private void checkMarketplaceEndpoint(Child order) throws Exception {
    String url = waitForUrl(order) + "/checkouts";
    HttpResponse<String> unpaid = sendPost(url, CART.formatted(3));
    HttpResponse<String> first = sendPost(url, CART.formatted(1));
    HttpResponse<String> repeated = sendPost(url, CART.formatted(1));

    assertThat(unpaid.body()).startsWith("Rolled back: 402");
    assertThat(first.statusCode()).as(first.body()).isEqualTo(200);
    assertThat(repeated.body()).isEqualTo(first.body());
    assertThat(order.waitForLog("Cancelled courier (\\S+)"))
        .isEqualTo(order.waitForLog("Booked courier (\\S+)"));
    assertThat(order.waitForLog("Published order-placed \\{\"orderId\": (\\d+)}"))
        .isEqualTo(first.body());
  }

  private static String startCluster(ChildProcesses processes) throws Exception {
    processes.runToCompletion(QUORATE, "--version");
    String seed;
    try (ServerSocket freePort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      seed = "127.0.0.1:" + freePort.getLocalPort();
      processes.runToCompletion(QUORATE, "init", "--nodes", seed, "--directory", "cluster");
      processes.runToCompletion(QUORATE, "init", "cluster/node-1.toml");
    }
    processes
        .startProcess(List.of(QUORATE, "server", "cluster/node-1.toml"))
        .waitForLog("(listens)");
    return seed;
  }

  private static Child startService(
      ChildProcesses processes, String seed, String name, String jdbcUrl, String... options)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-jar",
                Path.of("target/checkout.jar").toAbsolutePath().toString(),
                name,
                "--server.port=0",
                "--spring.datasource.url=" + jdbcUrl,
                "--quorate.seeds=" + seed,
                "--quorate.client.connect-timeout=60s",
                "--quorate.client.begin-timeout=60s",
                "--quorate.client.request-timeout=60s",
                "--quorate.tls.ca-certificate-file=cluster/certificates/ca.pem",
                "--quorate.tls.certificate-file=cluster/certificates/client.pem",
                "--quorate.tls.private-key-file=cluster/certificates/client.key"));
    command.addAll(List.of(options));
    return processes.startProcess(command);
  }

  private static String waitForUrl(Child service) throws IOException {
    return "http://127.0.0.1:" + service.waitForLog("Tomcat started on port (\\d+) ");
  }

  private HttpResponse<String> sendPost(String url, String json) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", "request-1")
            .POST(HttpRequest.BodyPublishers.ofString(json))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private String fetchBody(String url) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
