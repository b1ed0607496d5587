package dev.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class CallbackActionTest {
  @Test
  void confirmFailsAtOnceWhileTheServiceAnswersNoRequest() throws IOException {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    // Without an executor, the server handles one request at a time.
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            resumption.join();
            exchange.sendResponseHeaders(
                exchange.getRequestMethod().equals("POST") ? 200 : 404, -1);
          }
        });
    service.start();
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      URI url = URI.create("http://127.0.0.1:" + service.getAddress().getPort() + "/");
      ServiceProbe probe = new ServiceProbe(url, http);
      CallbackAction action = new CallbackAction("ship", url, http, probe);
      CompletableFuture<Void> first =
          CompletableFuture.runAsync(
              () -> action.confirm("1", "1", "1"), Thread::startVirtualThread);
      await().atMost(Duration.ofSeconds(20)).until(probe::isUnresponsive);

      assertThatThrownBy(() -> action.confirm("2", "2", "2")).hasMessageContaining("no request");
      assertThatThrownBy(() -> action.cancel("3", "3", null)).hasMessageContaining("no request");

      resumption.complete(null);
      assertThat(first).succeedsWithin(Duration.ofSeconds(20));
      await().atMost(Duration.ofSeconds(20)).until(() -> !probe.isUnresponsive());
      action.confirm("2", "2", "2");
    } finally {
      resumption.complete(null);
      http.shutdownNow();
      service.stop(0);
    }
  }
}
