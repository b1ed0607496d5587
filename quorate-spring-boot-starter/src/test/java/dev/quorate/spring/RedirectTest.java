package dev.quorate.spring;

import static dev.quorate.client.TransactionContext.RECEIPT_HEADER;
import static dev.quorate.client.TransactionContext.TRANSACTION_ID_HEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.HttpPropagationTest.Sender;
import dev.quorate.spring.http.TransactionCapability;
import dev.quorate.spring.http.TransactionExchangeFilter;
import dev.quorate.spring.http.TransactionRequestInterceptor;
import dev.quorate.spring.http.TransactionalHttpClient;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import feign.Feign;
import feign.RequestLine;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.ReactorClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.http.client.reactive.ClientHttpConnector;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.http.client.reactive.ReactorClientHttpConnector;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;

/** Clients that follow redirects do not follow those of a call to a participant. */
@SuppressWarnings("removal") // Spring Boot 4.2 deprecates RestTemplate.
class RedirectTest {
  private static final HttpClient JDK_CLIENT =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.ALWAYS).build();

  private final TransactionContext context = TransactionContext.forTransaction(1);

  /** The transaction header of each request that has reached the redirect's target, or "null". */
  private final List<String> targetHeaders = new CopyOnWriteArrayList<>();

  private final HttpServer server;

  RedirectTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  static Stream<Named<Sender>> listFollowingSenders() {
    var reactorClient = reactor.netty.http.client.HttpClient.create().followRedirect(true);
    HttpClient wrappedClient = TransactionalHttpClient.wrap(JDK_CLIENT);
    RestTemplate template = new RestTemplate();
    TransactionRequestInterceptor.addTo(template);
    UrlClient feignClient =
        Feign.builder()
            .addCapability(new TransactionCapability())
            .target(UrlClient.class, "http://127.0.0.1");
    RestClient uploadClient = createRestClient(new JdkClientHttpRequestFactory(JDK_CLIENT));
    WebClient.Builder lateBuilder = WebClient.builder();
    var unusedProxy = TransactionExchangeFilter.addTo(lateBuilder);
    lateBuilder.clientConnector(new JdkClientHttpConnector(JDK_CLIENT));
    WebClient.Builder nestedBuilder =
        TransactionExchangeFilter.addTo(TransactionExchangeFilter.addTo(WebClient.builder()))
            .clientConnector(new JdkClientHttpConnector(JDK_CLIENT));
    return Stream.of(
        Named.of(
            "HttpClient",
            url -> wrappedClient.send(createRequest(url), BodyHandlers.ofString()).body()),
        Named.of(
            "asynchronous HttpClient",
            url ->
                wrappedClient.sendAsync(createRequest(url), BodyHandlers.ofString()).get().body()),
        Named.of("RestTemplate", url -> template.getForObject(url, String.class)),
        Named.of("Feign", url -> feignClient.sendRequest(URI.create(url))),
        Named.of("RestClient, JDK", createRestSender(new JdkClientHttpRequestFactory(JDK_CLIENT))),
        Named.of(
            "RestClient, wrapped JDK",
            createRestSender(new JdkClientHttpRequestFactory(wrappedClient))),
        Named.of(
            "RestClient, Reactor",
            createRestSender(new ReactorClientHttpRequestFactory(reactorClient))),
        Named.of(
            "RestClient, buffered",
            createRestSender(
                new BufferingClientHttpRequestFactory(new SimpleClientHttpRequestFactory()))),
        Named.of(
            "RestClient, large upload",
            url ->
                uploadClient.post().uri(url).body(new byte[2 << 20]).retrieve().body(String.class)),
        Named.of("WebClient, JDK", createWebSender(new JdkClientHttpConnector(JDK_CLIENT))),
        Named.of(
            "WebClient, wrapped JDK", createWebSender(new JdkClientHttpConnector(wrappedClient))),
        Named.of("WebClient, late connector", createSender(lateBuilder.build())),
        Named.of("WebClient, enlisted twice", createSender(nestedBuilder.build())),
        Named.of(
            "WebClient, Reactor", createWebSender(new ReactorClientHttpConnector(reactorClient))));
  }

  @SuppressWarnings("UnnecessaryMethodReference") // It hides the connector's class.
  static Stream<Named<Sender>> listOpaqueSenders() {
    ClientHttpRequestFactory factory = new SimpleClientHttpRequestFactory();
    return Stream.of(
        Named.of(
            "RestClient",
            createRestSender(
                (uri, method) ->
                    (ClientHttpRequest)
                        new ProxyFactory(factory.createRequest(uri, method)).getProxy())),
        Named.of("WebClient", createWebSender(new JdkClientHttpConnector()::connect)));
  }

  @ParameterizedTest
  @MethodSource("listFollowingSenders")
  void redirectRollsBackAndIsNotFollowed(Sender sender) {
    var unused = catchThrowable(() -> sendInTransaction(sender, "127.0.0.1", "/redirect"));

    assertThat(targetHeaders).isEmpty();
    assertThat(context.getRollbackReason()).contains("redirected");
  }

  @ParameterizedTest
  @MethodSource("listFollowingSenders")
  void otherCallsOfTheSameClientFollowRedirects(Sender sender) throws Exception {
    sendInTransaction(sender, "127.0.0.1", "/target");
    sendInTransaction(sender, "localhost", "/redirect");
    sender.sendRequest(formatUrl("127.0.0.1", "/redirect"));

    assertThat(targetHeaders).hasSize(3).endsWith("null", "null");
    assertThat(targetHeaders.get(0)).startsWith(context.toString());
    assertThat(context.isRollbackOnly()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listOpaqueSenders")
  void opaqueTransportIsRefusedBeforeItSends(Sender sender) {
    assertThatThrownBy(() -> sendInTransaction(sender, "127.0.0.1", "/target"))
        .hasStackTraceContaining("quorate.non-redirecting-transports");

    assertThat(targetHeaders).isEmpty();
    assertThat(context.isRollbackOnly()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listOpaqueSenders")
  void declaredTransportIsAccepted(Sender sender) throws Exception {
    sendInTransaction(
        sender,
        "127.0.0.1",
        "/target",
        "*$Proxy*",
        "org.springframework.http.client.reactive.JdkClientHttpRequest");

    assertThat(targetHeaders).hasSize(1);
    assertThat(context.isRollbackOnly()).isFalse();
  }

  private void sendInTransaction(Sender sender, String host, String path, String... transports)
      throws Exception {
    new ParticipantHosts(List.of("127.0.0.1"), List.of("localhost"), List.of(transports))
        .attachToContext(context);
    try (TransactionContext.Scope ignored = context.bind()) {
      sender.sendRequest(formatUrl(host, path));
    }
  }

  /** Even the redirect has a valid receipt. */
  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      var unusedBody = exchange.getRequestBody().readAllBytes();
      String header = exchange.getRequestHeaders().getFirst(TRANSACTION_ID_HEADER);
      if (header != null) {
        exchange
            .getResponseHeaders()
            .set(RECEIPT_HEADER, TransactionContext.fromHeader(header).createReceipt());
      }
      if (exchange.getRequestURI().getPath().equals("/redirect")) {
        exchange.getResponseHeaders().set("Location", formatUrl("localhost", "/target"));
        exchange.sendResponseHeaders(307, -1);
      } else {
        targetHeaders.add(String.valueOf(header));
        exchange.sendResponseHeaders(200, -1);
      }
    }
  }

  private String formatUrl(String host, String path) {
    return "http://" + host + ":" + server.getAddress().getPort() + path;
  }

  private static HttpRequest createRequest(String url) {
    return HttpRequest.newBuilder(URI.create(url)).build();
  }

  private static RestClient createRestClient(ClientHttpRequestFactory factory) {
    return TransactionRequestInterceptor.addTo(RestClient.builder())
        .requestFactory(factory)
        .build();
  }

  private static Sender createRestSender(ClientHttpRequestFactory factory) {
    RestClient client = createRestClient(factory);
    return url -> client.get().uri(url).retrieve().body(String.class);
  }

  private static Sender createWebSender(ClientHttpConnector connector) {
    return createSender(
        TransactionExchangeFilter.addTo(WebClient.builder()).clientConnector(connector).build());
  }

  private static Sender createSender(WebClient client) {
    return url -> client.get().uri(url).retrieve().bodyToMono(String.class).block();
  }

  interface UrlClient {
    @RequestLine("GET")
    String sendRequest(URI url);
  }
}
