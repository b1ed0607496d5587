package dev.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with a real cluster, an SQLite store and a service that records its callbacks. */
final class GatewayTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final List<String> CALLBACKS = new CopyOnWriteArrayList<>();

  /** The deepest value that the gateway reads. */
  private static final String NESTED_RESULT = "[".repeat(1_000) + "]".repeat(1_000);

  @TempDir private static Path directory;
  private static EmbeddedCluster cluster;
  private static HttpServer service;
  private static Gateway gateway;

  private record Reply(int status, JsonNode body) {
    String getText(String field) {
      return body.path(field).asText();
    }
  }

  @BeforeAll
  static void startServers() throws Exception {
    cluster = EmbeddedCluster.start(directory.resolve("cluster"), 1, 2);
    Files.writeString(
        directory.resolve("client.toml"), "seeds = [\"" + cluster.getSeeds().getFirst() + "\"]");
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/quorate/ship/",
        exchange -> {
          try (exchange) {
            String step = exchange.getRequestURI().getPath().substring("/quorate/ship/".length());
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            CALLBACKS.add(step + " " + body);
            boolean isTry = step.equals("try");
            if (isTry && body.contains("nested")) {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(NESTED_RESULT.getBytes(UTF_8));
              return;
            }
            exchange.sendResponseHeaders(
                isTry && body.contains("reject")
                    ? 422
                    : isTry && body.contains("crash") ? 500 : 200,
                0);
            exchange.getResponseBody().write("{\"label\":7}".getBytes(UTF_8));
          }
        });
    service.start();
    startGateway();
  }

  @AfterAll
  static void stopServers() throws IOException {
    gateway.close();
    service.stop(0);
    cluster.close();
  }

  @Test
  void commitSurvivesARestartAndPreservesValues() throws Exception {
    String request = "[\"restart é\\uD800\",12345678901234567890.10]";
    Reply begin = beginTransaction();
    String call = executeTry(begin, 1, request);

    gateway.close();
    startGateway();

    assertThat(commitTransaction(begin, call).getText("outcome")).isEqualTo("COMMITTED");
    assertThat(commitTransaction(begin, call).status()).isEqualTo(200);
    assertThat(
            postJson("outcome", "{'transactionId':'%s'}", begin.getText("transactionId"))
                .getText("outcome"))
        .isEqualTo("COMMITTED");
    assertThat(postJson("rollback", "{'header':'%s'}", begin.getText("header")).getText("code"))
        .isEqualTo("ALREADY_COMMITTED");
    waitForSteps("restart", "try", "confirm");
    assertThat(CALLBACKS)
        .anyMatch(callback -> callback.endsWith(request + ",\"result\":{\"label\":7}}"));
  }

  @Test
  void rollbackCancels() throws Exception {
    Reply begin = beginTransaction();
    String call = executeTry(begin, 1, "'declined'");

    assertThat(
            postJson("rollback", "{'header':'%s','reason':'test'}", begin.getText("header"))
                .getText("outcome"))
        .isEqualTo("ROLLED_BACK");

    assertThat(commitTransaction(begin, call).getText("code")).isEqualTo("ROLLED_BACK");
    waitForSteps("declined", "try", "cancel");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeated", "omitted", "unanswered"})
  void callThatTheReceiptsDoNotCountRollsBack(String fault) throws Exception {
    Reply begin = beginTransaction();
    String call = executeTry(begin, 1, "'" + fault + "'");
    String calls =
        switch (fault) {
          case "repeated" -> executeTry(begin, 1, "'second'");
          case "omitted" -> "";
          default -> call + ",{'header':'" + formatCallHeader(begin, 2) + "'}";
        };

    Reply commit = commitTransaction(begin, calls);

    assertThat(commit.status()).isEqualTo(409);
    assertThat(commit.getText("code")).isEqualTo("ROLLED_BACK");
    waitForSteps(fault, "try", "cancel");
  }

  @ParameterizedTest
  @CsvSource({"reject, TRY_REJECTED", "crash, CALLBACK_FAILED"})
  void failedTryRollsBackEvenIfTheServiceOmitsIt(String request, String expectedCode)
      throws Exception {
    Reply begin = beginTransaction();

    Reply failure =
        postJson(
            "actions/ship/try",
            "{'header':'%s','request':'%s'}",
            formatCallHeader(begin, 1),
            request);

    assertThat(failure.getText("code")).isEqualTo(expectedCode);
    assertThat(commitTransaction(begin, "").getText("code")).isEqualTo("ROLLED_BACK");
    if (request.equals("crash")) {
      waitForSteps(request, "try", "cancel");
    }
  }

  @Test
  void serviceJoinsTheTransactionOfAJavaCaller() throws Exception {
    try (QuorateClient client =
            QuorateClient.connect(ClientConfig.load(directory.resolve("client.toml")));
        GlobalTransaction transaction = client.begin(Duration.ofMinutes(1));
        OutgoingCall call = transaction.getContext().beginCall()) {
      String header = call.getHeaderValue();
      Reply joined = postJson("join", "{'header':'%s'}", header);
      String tryCall =
          executeTry(new Reply(200, Json.createObject().put("header", header)), 5, "'callee'");
      call.recordReceipt(
          postJson("receipt", "{'header':'%s','calls':[%s]}", header, tryCall).getText("receipt"));
      transaction.commit();

      assertThat(joined.getText("transactionId")).isEqualTo(transaction.getContext().toString());
      waitForSteps("callee", "try", "confirm");
    }
  }

  @Test
  void wrongSecretsHaveNoEffect() throws Exception {
    Reply begin = beginTransaction();
    String forged = formatCallHeader(begin, 1).replaceFirst("-\\w{16}", "-0123456789abcdef");

    assertThat(postJson("join", "{'header':'%s'}", forged).status()).isEqualTo(403);
    assertThat(postJson("rollback", "{'header':'%s'}", forged).status()).isEqualTo(403);
    assertThat(postJson("actions/ship/try", "{'header':'%s','request':'forged'}", forged).status())
        .isEqualTo(403);
    assertThat(
            postJson(
                    "commit",
                    "{'header':'%s','commitToken':'0123456789abcdef','calls':[]}",
                    begin.getText("header"))
                .status())
        .isEqualTo(403);

    assertThat(CALLBACKS).noneMatch(callback -> callback.contains("forged"));
    assertThat(commitTransaction(begin, "").status()).isEqualTo(200);
  }

  @Test
  void commitTokenOfAnotherTransactionIsRefused() throws Exception {
    Reply begin = beginTransaction();
    Reply other = beginTransaction();

    Reply commit =
        postJson(
            "commit",
            "{'header':'%s','commitToken':'%s','calls':[]}",
            begin.getText("header"),
            other.getText("commitToken"));

    assertThat(commit.getText("code")).isEqualTo("PERMISSION_DENIED");
    assertThat(commitTransaction(begin, "").status()).isEqualTo(200);
    assertThat(commitTransaction(other, "").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      begin            | {'timeoutMs':0}              | 400 | timeoutMs must be an integer from 1
      begin            | {'timeout':5}                | 400 | Unknown field timeout
      begin            | {'timeoutMs':5} x            | 400 | not JSON
      begin            | ``                           | 400 | Expected a JSON object
      begin            | {'timeoutMs':5,'key':7}      | 400 | key must be a string
      begin            | {'timeoutMs':5,'key':''}     | 400 | key
      join             | {'header':'x'}               | 400 | has the form
      commit           | {'commitToken':'x'}          | 400 | commitToken
      commit           | {'commitToken':'0000000000000000'} | 400 | commitToken
      actions/post/try | {}                           | 404 | /v1/actions/ship/try
      """)
  void badRequestNamesItsCause(String path, String body, int expectedStatus, String expectedText)
      throws Exception {
    Reply reply = postJson(path, body);

    assertThat(reply.status()).isEqualTo(expectedStatus);
    assertThat(reply.getText("message")).contains(expectedText);
  }

  @Test
  void businessKeyCommitsOnceAcrossARestart() throws Exception {
    String request = "{'timeoutMs':60000,'key':'checkout/7'}";
    Reply begin = postJson("begin", request);

    gateway.close();
    startGateway();
    assertThat(commitTransaction(begin, "").getText("outcome")).isEqualTo("COMMITTED");
    Reply duplicate = postJson("begin", request);

    assertThat(duplicate.status()).isEqualTo(409);
    assertThat(duplicate.getText("code")).isEqualTo("DUPLICATE_KEY");
    assertThat(duplicate.getText("transactionId")).isEqualTo(begin.getText("transactionId"));
  }

  @Test
  void beginOfADisconnectedCallerTakesNoKey() throws Exception {
    String request = "{\"timeoutMs\":60000,\"key\":\"checkout/8\"}";
    Reply holder = postJson("begin", request);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getUrl().getPort())) {
      String head = "POST /v1/begin HTTP/1.1\r\nContent-Length: " + request.length() + "\r\n\r\n";
      socket.getOutputStream().write((head + request).getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    // The abandoned begin would take the key after one of these rollbacks.
    for (int attempt = 0; attempt < 10; attempt++) {
      postJson("rollback", "{'header':'%s'}", holder.getText("header"));
      postJson("outcome", "{'transactionId':'%s'}", holder.getText("transactionId"));
      holder = postJson("begin", "{'timeoutMs':10000,'key':'checkout/8'}");
      assertThat(holder.status()).as(holder.toString()).isEqualTo(200);
    }
  }

  @Test
  void deepestResultIsReturnedAndCancelled() throws Exception {
    Reply begin = beginTransaction();
    String body =
        "{\"header\":\"%s\",\"request\":\"nested\"}".formatted(formatCallHeader(begin, 1));

    HttpResponse<String> response =
        HTTP.send(
            createRequest(gateway.getUrl(), "actions/ship/try", body)
                .timeout(Duration.ofSeconds(30))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    postJson("rollback", "{'header':'%s'}", begin.getText("header"));

    assertThat(response.body()).contains(NESTED_RESULT);
    waitForSteps("nested", "try", "cancel");
  }

  @Test
  void largeBodyIsRefused() throws Exception {
    assertThat(postJson("begin", " ".repeat(Router.MAX_BODY_BYTES - 2) + "{}").status())
        .isEqualTo(400);
    assertThat(postJson("begin", " ".repeat(Router.MAX_BODY_BYTES - 1) + "{}").status())
        .isEqualTo(413);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    String requests =
        """
        POST /v1/begin HTTP/1.1\r
        Content-Length: 18\r
        \r
        {"timeoutMs":9000}GET /v1/begin HTTP/1.1\r
        \r
        no HTTP\r
        \r
        """;
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getUrl().getPort())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("200 OK", "commitToken", "405 Method", "allow: POST", "400 Bad");
    }
  }

  @Test
  void browserRequestIsRefused() throws Exception {
    assertThat(
            sendRequest(
                    HTTP,
                    createRequest(gateway.getUrl(), "begin", "{\"timeoutMs\":1000}")
                        .header("Origin", "http://shop.example"))
                .status())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0.0.0.0:7460   | http://127.0.0.1:1  | listen
      localhost      | http://127.0.0.1:1  | HOST:PORT
      [::1]:7460     | http://shop.example | callback_url
      127.0.0.1:7460 | https://127.0.0.1:1 | callback_url
      """)
  void unsafeAddressIsRefused(String listenAddress, String callbackUrl, String expectedText) {
    assertThatThrownBy(() -> readConfig(formatConfig(listenAddress, callbackUrl)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void tlsRequiresACertificateOfTheAuthority() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("own"));
    TlsConfig own = authority.issueNodeCertificate(1, List.of("127.0.0.1"));
    TlsConfig unlisted = authority.issueServiceCertificate("billing", List.of("billing"));
    TlsConfig other =
        CertificateAuthority.create(directory.resolve("other"))
            .issueNodeCertificate(1, List.of("127.0.0.1"));
    GatewayConfig config =
        readConfig(
            """
        listen = "127.0.0.1:0"
        client_file = "client.toml"
        tls = { ca_certificate_file = "%s", certificate_file = "%s", private_key_file = "%s", caller_names = ["node-1"] }
        """
                .formatted(own.caCertificateFile(), own.certificateFile(), own.privateKeyFile()));
    SSLContext foreign =
        new MutualTls(own.caCertificateFile(), other.certificateFile(), other.privateKeyFile())
            .createContext();
    SSLContext unlistedContext =
        new MutualTls(
                own.caCertificateFile(), unlisted.certificateFile(), unlisted.privateKeyFile())
            .createContext();
    try (Gateway secured = Gateway.start(config);
        HttpClient accepted =
            HttpClient.newBuilder().sslContext(config.tls().createContext()).build();
        HttpClient unlistedCaller = HttpClient.newBuilder().sslContext(unlistedContext).build();
        HttpClient refused = HttpClient.newBuilder().sslContext(foreign).build()) {
      HttpRequest.Builder request =
          createRequest(secured.getUrl(), "begin", "{\"timeoutMs\":30000}");

      assertThat(sendRequest(accepted, request).status()).isEqualTo(200);
      assertThat(sendRequest(unlistedCaller, request).status()).isEqualTo(403);
      assertThatThrownBy(() -> sendRequest(refused, request)).isInstanceOf(IOException.class);
    }
  }

  private static void startGateway() throws Exception {
    gateway =
        Gateway.start(
            readConfig(
                formatConfig(
                    "127.0.0.1:0",
                    "http://127.0.0.1:" + service.getAddress().getPort() + "/quorate")));
  }

  private static String formatConfig(String listenAddress, String callbackUrl) {
    return """
        listen = "%s"
        client_file = "client.toml"
        database = { jdbc_url = "jdbc:sqlite:%s?journal_mode=WAL&busy_timeout=30000" }
        actions = { resource_name = "shipping", callback_url = "%s", names = ["ship"] }
        """
        .formatted(listenAddress, directory.resolve("shipping.db"), callbackUrl);
  }

  private static GatewayConfig readConfig(String toml) throws IOException {
    return GatewayConfig.readFile(Files.writeString(directory.resolve("gateway.toml"), toml));
  }

  private static Reply beginTransaction() throws Exception {
    return postJson("begin", "{'timeoutMs':60000}");
  }

  private static Reply commitTransaction(Reply begin, String calls) throws Exception {
    return postJson(
        "commit",
        "{'header':'%s','commitToken':'%s','calls':[%s]}",
        begin.getText("header"),
        begin.getText("commitToken"),
        calls);
  }

  private static String formatCallHeader(Reply begin, long callId) {
    return begin.getText("header").replaceFirst("\\w{16}-3$", "%016x-3".formatted(callId));
  }

  /** Returns an element of {@code calls}. */
  private static String executeTry(Reply begin, long callId, String request) throws Exception {
    String header = formatCallHeader(begin, callId);
    Reply reply = postJson("actions/ship/try", "{'header':'%s','request':%s}", header, request);
    assertThat(reply.body().path("result").toString())
        .as(reply.toString())
        .isEqualTo("{\"label\":7}");
    return "{'header':'%s','receipt':'%s'}".formatted(header, reply.getText("receipt"));
  }

  /** Callbacks are repeatable, so it ignores duplicates. */
  private static void waitForSteps(String request, String... expectedSteps) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(
                        CALLBACKS.stream()
                            .filter(callback -> callback.contains(request))
                            .map(callback -> callback.substring(0, callback.indexOf(' ')))
                            .distinct())
                    .containsExactly(expectedSteps));
  }

  /** Single quotes stand for double quotes. */
  @SuppressWarnings("AnnotateFormatMethod") // A test also passes complete bodies.
  private static Reply postJson(String path, String template, Object... values) throws Exception {
    return sendRequest(
        HTTP, createRequest(gateway.getUrl(), path, template.formatted(values).replace('\'', '"')));
  }

  private static HttpRequest.Builder createRequest(URI url, String path, String body) {
    return HttpRequest.newBuilder(url.resolve("/v1/" + path))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static Reply sendRequest(HttpClient http, HttpRequest.Builder request) throws Exception {
    HttpResponse<byte[]> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return new Reply(response.statusCode(), Json.parseValue(response.body()));
  }
}
