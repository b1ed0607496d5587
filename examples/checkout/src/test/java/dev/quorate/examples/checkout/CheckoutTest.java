package dev.quorate.examples.checkout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.examples.checkout.ChildProcesses.Child;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged services as processes, against a coordinator with mutual TLS. */
class CheckoutTest {
  private static final String QUORATE = System.getProperty("quorate.command");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void checkoutCommitsOrRollsBackEverywhere(@TempDir Path directory) throws Exception {
    try (ChildProcesses processes = new ChildProcesses(directory)) {
      String seed = startCluster(processes);
      Child stock = startService(processes, seed, "stock");
      Child wallet = startService(processes, seed, "wallet");
      String stockUrl = waitForUrl(stock);
      String walletUrl = waitForUrl(wallet);
      Child order =
          startService(
              processes,
              seed,
              "order",
              "--checkout.stock-url=" + stockUrl,
              "--checkout.wallet-url=" + walletUrl);
      String ordersUrl = waitForUrl(order) + "/orders";
      String orderUrl = ordersUrl + "?customer=ada&product=kettle&quantity=";

      HttpResponse<String> committed = sendRequest("POST", orderUrl + 2);
      HttpResponse<String> unpaid = sendRequest("POST", orderUrl + 2);
      HttpResponse<String> outOfStock = sendRequest("POST", orderUrl + 11);
      HttpResponse<String> withoutTransaction =
          sendRequest("POST", walletUrl + "/wallets/ada/debits?amount=1");

      assertThat(committed.statusCode()).as(order.readLog()).isEqualTo(200);
      assertThat(unpaid.body()).startsWith("Rolled back: 402");
      assertThat(outOfStock.body()).startsWith("Rolled back: 409").contains("Out of stock");
      assertThat(withoutTransaction.statusCode()).isEqualTo(500);
      wallet.waitForLog("(needs a global transaction)");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(sendRequest("GET", stockUrl + "/stock/kettle").body()).isEqualTo("8");
                assertThat(sendRequest("GET", walletUrl + "/wallets/ada").body()).isEqualTo("40");
                assertThat(sendRequest("GET", ordersUrl).body())
                    .isEqualTo("[\"" + committed.body() + "\"]");
                assertThat(order.readLog())
                    .containsOnlyOnce("Printed label")
                    .contains("for order " + committed.body());
              });
    }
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
      ChildProcesses processes, String seed, String name, String... options) throws IOException {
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

  private HttpResponse<String> sendRequest(String method, String url) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
