package dev.quorate.spring;

import static dev.quorate.client.TransactionContext.ROLLBACK_ONLY_HEADER;
import static dev.quorate.client.TransactionContext.TRANSACTION_ID_HEADER;
import static dev.quorate.spring.Applications.readSettledEntries;
import static java.net.http.HttpResponse.BodyHandlers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.Transactions.IntendedFailure;
import dev.quorate.spring.http.TransactionRequestInterceptor;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.openfeign.EnableFeignClients;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.support.HttpRequestWrapper;
import org.springframework.util.ClassUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.client.ResourceAccessException;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

@SuppressWarnings("removal") // Spring Boot 4.2 deprecates RestTemplate.
class HttpPropagationTest {
  private static final HttpClient PLAIN_CLIENT = HttpClient.newHttpClient();

  private static ConfigurableApplicationContext participant;
  private static ConfigurableApplicationContext caller;
  private static Transactions transactions;
  private static DataSource database;
  private static String baseUrl;

  /** Sends a request and returns the body of the response. */
  interface Sender {
    String sendRequest(String url) throws Exception;
  }

  @FeignClient(name = "participant", url = "http://127.0.0.1")
  interface ParticipantClient {
    @GetMapping
    String sendRequest(URI url);
  }

  @EnableAutoConfiguration
  @EnableFeignClients(clients = ParticipantClient.class)
  @Import(Transactions.class)
  static class Caller {
    @Bean
    RestClient restClient() {
      return RestClient.create();
    }

    @Bean
    RestTemplate restTemplate() {
      return new RestTemplate();
    }

    @Bean
    WebClient webClient() {
      return WebClient.create();
    }

    @Bean
    HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }
  }

  @BeforeAll
  static void startServices(@TempDir Path directory) {
    participant =
        Applications.startApplication(
            ParticipantService.class,
            "spring.main.web-application-type=servlet",
            "server.tomcat.threads.max=1",
            "server.tomcat.threads.min-spare=1",
            "spring.datasource.url=" + Applications.formatUrl(directory.resolve("participant.db")),
            "spring.flyway.enabled=true",
            "quorate.resource-name=participant");
    baseUrl = Applications.getBaseUrl(participant);
    caller =
        Applications.startApplication(
            Caller.class,
            "spring.datasource.url=" + Applications.formatUrl(directory.resolve("caller.db")),
            "quorate.participant-hosts=127.0.0.1",
            "quorate.external-hosts=localhost:" + URI.create(baseUrl).getPort(),
            "quorate.resource-name=caller");
    transactions = caller.getBean(Transactions.class);
    database = participant.getBean(DataSource.class);
  }

  @AfterAll
  static void stopServices() {
    caller.close();
    participant.close();
  }

  static Stream<Named<Sender>> listSenders() throws ReflectiveOperationException {
    return createSenders(caller, baseUrl);
  }

  /**
   * {@code caller} is a {@link Caller}, and {@code baseUrl} that of a {@link ParticipantService}.
   */
  static Stream<Named<Sender>> createSenders(ConfigurableApplicationContext caller, String baseUrl)
      throws ReflectiveOperationException {
    // The package of RestTemplateBuilder differs between Spring Boot 3 and 4.
    Object templateBuilder = caller.getBean("restTemplateBuilder");
    RestTemplate builtTemplate =
        (RestTemplate) templateBuilder.getClass().getMethod("build").invoke(templateBuilder);
    RestClient builtClient = caller.getBean(RestClient.Builder.class).build();
    RestClient restClient = caller.getBean(RestClient.class);
    WebClient builtWebClient = caller.getBean(WebClient.Builder.class).build();
    WebClient webClient = caller.getBean(WebClient.class);
    HttpClient httpClient = caller.getBean(HttpClient.class);
    return Stream.of(
        Named.of(
            "OpenFeign",
            url -> caller.getBean(ParticipantClient.class).sendRequest(URI.create(url))),
        Named.of("RestClient", url -> restClient.get().uri(url).retrieve().body(String.class)),
        Named.of(
            "RestClient.Builder", url -> builtClient.get().uri(url).retrieve().body(String.class)),
        Named.of(
            "RestTemplate",
            url -> caller.getBean(RestTemplate.class).getForObject(url, String.class)),
        Named.of("RestTemplateBuilder", url -> builtTemplate.getForObject(url, String.class)),
        Named.of("WebClient", url -> createExchange(webClient, url).block()),
        Named.of(
            "second request of a WebClient.Builder chain",
            url ->
                createExchange(builtWebClient, baseUrl + "/context")
                    .flatMap(body -> createExchange(builtWebClient, url))
                    .toFuture()
                    .get()),
        Named.of(
            "HttpClient", url -> httpClient.send(createRequest(url).build(), ofString()).body()),
        Named.of(
            "asynchronous HttpClient",
            url -> httpClient.sendAsync(createRequest(url).build(), ofString()).get().body()));
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void remoteWriteFollowsTheOutcome(Sender sender) throws Exception {
    String committed = "committed-" + System.identityHashCode(sender);

    transactions.runGlobal(() -> sender.sendRequest(baseUrl + "/insert/" + committed));
    assertThatThrownBy(
            () -> transactions.runAndFail(() -> sender.sendRequest(baseUrl + "/insert/undone")))
        .isInstanceOf(IntendedFailure.class);

    assertThat(readSettledEntries(database)).contains(committed).doesNotContain("undone");
    assertThat(sender.sendRequest(baseUrl + "/context")).isEqualTo("null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void templateBuilderPropagatesWithoutCustomizers(boolean isApplicationBean) throws Exception {
    Class<?> builderType = ClassUtils.getUserClass(caller.getBean("restTemplateBuilder"));
    Object builder =
        isApplicationBean
            ? caller
                .getAutowireCapableBeanFactory()
                .initializeBean(createTemplateBuilder(builderType), "applicationBuilder")
            : builderType
                .getMethod("customizers", Collection.class)
                .invoke(caller.getBean("restTemplateBuilder"), List.of());
    var template = (RestTemplate) builderType.getMethod("build").invoke(builder);

    transactions.runGlobal(
        () ->
            assertThat(template.getForObject(baseUrl + "/context", String.class))
                .contains(String.valueOf(TransactionContext.getCurrent())));
  }

  @Test
  void templateThatWrapsItsOwnFactoryCommits() throws Exception {
    RestTemplate template = new RestTemplate();
    TransactionRequestInterceptor.addTo(template);
    template.setRequestFactory(new BufferingClientHttpRequestFactory(template.getRequestFactory()));

    remoteWriteFollowsTheOutcome(url -> template.getForObject(url, String.class));
  }

  @Test
  void templateThatWrapsItsOwnFactoryCommitsWithChangedUrl() throws Exception {
    RestTemplate template = createTemplateThatChangesUrls(/* interceptorIndex= */ 1);

    remoteWriteFollowsTheOutcome(url -> template.getForObject(url, String.class));
  }

  @Test
  @ExpectedToFail(
      value = "The second interception equals a nested call with copied headers",
      withExceptions = AssertionError.class)
  void templateThatWrapsItsOwnFactoryCommitsIfLastInterceptorChangesUrl() {
    RestTemplate template = createTemplateThatChangesUrls(/* interceptorIndex= */ 2);

    assertThat(
            catchThrowable(
                () ->
                    remoteWriteFollowsTheOutcome(url -> template.getForObject(url, String.class))))
        .isNull();
  }

  private static RestTemplate createTemplateThatChangesUrls(int interceptorIndex) {
    ClientHttpRequestInterceptor urlInterceptor =
        (request, body, execution) ->
            execution.execute(
                new HttpRequestWrapper(request) {
                  @Override
                  public URI getURI() {
                    return request.getURI().resolve(request.getURI().getRawPath() + "?tenant=1");
                  }
                },
                body);
    RestTemplate template = new RestTemplate();
    TransactionRequestInterceptor.addTo(template);
    template.getInterceptors().add(interceptorIndex, urlInterceptor);
    template.setRequestFactory(new BufferingClientHttpRequestFactory(template.getRequestFactory()));
    return template;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedCallOfInterceptorRollsBackDespiteCopiedHeader(boolean usesSecondTemplate)
      throws Exception {
    try (Socket reservedPort = reservePort()) {
      URI mirrorUrl = URI.create("http://127.0.0.1:" + reservedPort.getLocalPort());
      RestTemplate template = new RestTemplate();
      ClientHttpRequestInterceptor mirrorInterceptor =
          (request, body, execution) -> {
            if (!request.getURI().equals(mirrorUrl)) {
              String headerValue = request.getHeaders().getFirst(TRANSACTION_ID_HEADER);
              RestTemplate mirror =
                  usesSecondTemplate ? new RestTemplate(template.getRequestFactory()) : template;
              assertThatThrownBy(
                      () ->
                          mirror.execute(
                              mirrorUrl,
                              request.getMethod(),
                              copy -> copy.getHeaders().set(TRANSACTION_ID_HEADER, headerValue),
                              null))
                  .isInstanceOf(ResourceAccessException.class);
            }
            return execution.execute(request, body);
          };
      template.getInterceptors().add(mirrorInterceptor);
      TransactionRequestInterceptor.addTo(template);

      transactions.assertRollback(() -> template.getForObject(baseUrl + "/context", String.class));
    }
  }

  private static Object createTemplateBuilder(Class<?> type) throws ReflectiveOperationException {
    Constructor<?> constructor = type.getConstructors()[0];
    return constructor.newInstance(
        Array.newInstance(constructor.getParameterTypes()[0].getComponentType(), 0));
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void rollbackOnlyHeaderMarksTheCaller(Sender sender) {
    transactions.assertRollback(
        () -> {
          assertThat(sender.sendRequest(baseUrl + "/fail-handled")).isEqualTo("handled");
          assertThat(TransactionContext.getCurrent().isRollbackOnly()).isTrue();
        });
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void swallowedConnectionFailureRollsBack(Sender sender) throws Exception {
    try (Socket reservedPort = reservePort()) {
      String url = "http://127.0.0.1:" + reservedPort.getLocalPort();

      transactions.assertRollback(
          () -> assertThat(catchThrowable(() -> sender.sendRequest(url))).isNotNull());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/fail", "/fail-handled", "/fail-async", "/fail-in-filter"})
  void failureRollsBackEvenIfTheCallerIgnoresTheResponse(String path) throws Exception {
    transactions.assertRollback(
        () -> {
          sendManualCall("/insert/ignored");
          sendPlainRequest(path, IgnoredCalls.createHeader(TransactionContext.getCurrent()));
        });

    assertThat(sendPlainRequest("/context", null).body()).isEqualTo("null");
    assertThat(readSettledEntries(database)).doesNotContain("ignored");
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void externalHostGetsNoHeader(Sender sender) throws Exception {
    String url = baseUrl.replace("127.0.0.1", "localhost") + "/context";

    assertThat(transactions.callGlobal(() -> sender.sendRequest(url))).isEqualTo("null");
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void unlistedHostIsRefused(Sender sender) throws Exception {
    try (Socket reservedPort = reservePort()) {
      String url = "http://localhost:" + reservedPort.getLocalPort();

      transactions.assertRollback(
          () ->
              assertThatThrownBy(() -> sender.sendRequest(url))
                  .hasMessageContaining("neither quorate.participant-hosts"));
    }
  }

  @Test
  void unauthenticatedRequestDoesNotRollBack() throws Exception {
    transactions.runGlobal(
        () -> {
          TransactionContext context = TransactionContext.getCurrent();
          String unsignedHeader =
              IgnoredCalls.createHeader(
                  TransactionContext.forTransaction(context.getTransactionId()));
          sendManualCall("/insert/authenticated");

          assertThat(
                  sendPlainRequest("/secured/fail", IgnoredCalls.createHeader(context))
                      .statusCode())
              .isEqualTo(401);
          assertThat(
                  sendPlainRequest("/require-api-key", IgnoredCalls.createHeader(context))
                      .statusCode())
              .isEqualTo(403);
          assertThat(sendPlainRequest("/fail", unsignedHeader).statusCode()).isEqualTo(403);
        });

    assertThat(readSettledEntries(database)).contains("authenticated");
  }

  @Test
  void callerWhoseOwnRequestIsUnauthenticatedRollsBack() {
    transactions.assertRollback(
        () ->
            caller
                .getBean(HttpClient.class)
                .send(createRequest(baseUrl + "/secured/fail").build(), ofString()));
  }

  @Test
  void commitWaitsForUnawaitedCallAndItsTask() throws Exception {
    transactions.runGlobal(
        () ->
            createExchange(caller.getBean(WebClient.class), baseUrl + "/insert-later/unawaited")
                .subscribe());

    assertThat(readSettledEntries(database)).contains("unawaited");
  }

  @Test
  void listenersOfParticipantFollowTheOutcome() throws Exception {
    List<String> calls = participant.getBean(ParticipantService.class).listenerCalls;
    RestTemplate template = caller.getBean(RestTemplate.class);

    transactions.runGlobal(
        () -> {
          template.getForObject(baseUrl + "/publish/first", String.class);
          assertThat(calls).isEmpty();
        });
    transactions.runAndRollBack(
        () -> template.getForObject(baseUrl + "/publish/second", String.class));

    Applications.waitUntilAsserted(
        () -> assertThat(calls).containsExactlyInAnyOrder("confirm first", "cancel second"));
  }

  @Test
  void participantThatReadAnUndoneWriteRollsBack() throws Exception {
    FutureTask<Void> reader =
        new FutureTask<>(
            () ->
                transactions.assertRollback(
                    () ->
                        sendPlainRequest(
                            "/count/undecided",
                            IgnoredCalls.createHeader(TransactionContext.getCurrent()))),
            null);

    transactions.runAndRollBack(
        () -> {
          Applications.insertEntry(database, "undecided");
          new Thread(reader).start();
          assertThat(participant.getBean(ParticipantService.class).firstRowCount)
              .succeedsWithin(Applications.TIMEOUT)
              .isEqualTo(1);
        });

    reader.get();
  }

  @Test
  void clientErrorWithoutExceptionCommits() throws Exception {
    HttpResponse<String> response = transactions.callGlobal(() -> sendManualCall("/not-found"));

    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.headers().firstValue(ROLLBACK_ONLY_HEADER)).isEmpty();
  }

  @Test
  void asynchronousHandlerJoinsTheTransaction() {
    RestTemplate template = caller.getBean(RestTemplate.class);

    assertThatThrownBy(
            () ->
                transactions.runAndFail(
                    () -> template.getForObject(baseUrl + "/insert-async/async", String.class)))
        .isInstanceOf(IntendedFailure.class);

    assertThat(readSettledEntries(database)).doesNotContain("async");
  }

  @Test
  void bindingThatHandlerLeavesOpenEndsWithItsRequest() throws Exception {
    sendPlainRequest("/leave-context-bound", null);

    assertThat(sendPlainRequest("/context", null).body()).isEqualTo("null");
  }

  @Test
  void malformedHeaderIsRefused() throws Exception {
    assertThat(sendPlainRequest("/insert/malformed", "not-an-id").statusCode()).isEqualTo(400);
    assertThat(readSettledEntries(database)).doesNotContain("malformed");
  }

  @Test
  void healthCheckCoversTheDatabase() throws Exception {
    assertThat(sendPlainRequest("/actuator/health", null).body()).contains("\"status\":\"UP\"");
    assertThat(participant.containsBean("dbHealthContributor")).isTrue();
  }

  private static Socket reservePort() throws Exception {
    Socket socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return socket;
  }

  private static Mono<String> createExchange(WebClient client, String url) {
    return client.get().uri(url).retrieve().bodyToMono(String.class);
  }

  private static HttpRequest.Builder createRequest(String url) {
    return HttpRequest.newBuilder(URI.create(url));
  }

  private static HttpResponse<String> sendManualCall(String path) throws Exception {
    try (OutgoingCall call = TransactionContext.getCurrent().beginCall()) {
      HttpResponse<String> response = sendPlainRequest(path, call.getHeaderValue());
      call.recordReceipt(
          response.headers().firstValue(TransactionContext.RECEIPT_HEADER).orElse(null));
      return response;
    }
  }

  private static HttpResponse<String> sendPlainRequest(String path, String transactionHeader)
      throws Exception {
    HttpRequest.Builder request = createRequest(baseUrl + path);
    if (transactionHeader != null) {
      request.header(TRANSACTION_ID_HEADER, transactionHeader);
    }
    return PLAIN_CLIENT.send(request.build(), ofString());
  }
}
