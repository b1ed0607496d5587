package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.FaultProxy.Fault;
import dev.quorate.spring.HttpPropagationTest.Sender;
import dev.quorate.spring.http.TransactionCapability;
import dev.quorate.spring.http.TransactionExchangeFilter;
import dev.quorate.spring.http.TransactionRequestInterceptor;
import dev.quorate.spring.http.TransactionalHttpClient;
import feign.Feign;
import feign.RequestLine;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.io.InputStreamResource;
import org.springframework.core.io.Resource;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.http.StreamingHttpOutputMessage;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.http.client.InterceptingClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.authentication.HttpStatusEntryPoint;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.reactive.function.client.ExchangeFilterFunctions;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.RouterFunctions;
import org.springframework.web.servlet.function.ServerResponse;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.publisher.MonoSink;
import reactor.core.publisher.Sinks;
import reactor.util.context.Context;

/** A transaction commits only if each of its calls took effect exactly once. */
class CallFaultTest {
  private static final HttpClient FOLLOWING_CLIENT =
      TransactionalHttpClient.wrap(
          HttpClient.newBuilder().followRedirects(HttpClient.Redirect.ALWAYS).build());

  private static final HttpClient PLAIN_CLIENT = HttpClient.newHttpClient();

  private static final int LARGE_BODY_BYTES = 5 << 20;

  private static ConfigurableApplicationContext participant;
  private static ConfigurableApplicationContext caller;
  private static Transactions transactions;
  private static DataSource database;
  private static String baseUrl;
  private static FaultProxy proxy;

  private final String orderId = UUID.randomUUID().toString();

  interface HeaderClient {
    @RequestLine("GET")
    String hasHeader();
  }

  interface DebitClient {
    @RequestLine("GET /debit/feign")
    String sendDebit();
  }

  @Import(ParticipantService.class)
  @RestController
  static class Wallet {
    private final Set<String> cachedOrderIds = ConcurrentHashMap.newKeySet();

    @Autowired private RestClient.Builder clientBuilder;

    /** With this bean, Spring MVC runs a Callable on an executor that is no bean. */
    @Bean
    static ExecutorService applicationTaskExecutor() {
      return Executors.newCachedThreadPool();
    }

    @Bean
    static SecurityFilterChain formLoginChain(HttpSecurity http) throws Exception {
      return http.securityMatcher("/form-login/**")
          .authorizeHttpRequests(requests -> requests.anyRequest().authenticated())
          .formLogin(login -> login.loginPage("/context"))
          .build();
    }

    @Bean
    static SecurityFilterChain statusEntryPointChain(HttpSecurity http) throws Exception {
      return http.securityMatcher("/status-entry-point/**")
          .authorizeHttpRequests(requests -> requests.anyRequest().authenticated())
          .exceptionHandling(
              handling ->
                  handling.authenticationEntryPoint(
                      new HttpStatusEntryPoint(HttpStatus.UNAUTHORIZED)))
          .build();
    }

    @Bean
    static RouterFunction<ServerResponse> failingRoute() {
      return RouterFunctions.route()
          .path(
              "/route",
              routes ->
                  routes.GET(
                      "/{orderId}",
                      request -> {
                        insertDebit(request.pathVariable("orderId"));
                        throw new IllegalArgumentException("Intended failure");
                      }))
          .GET("/other-route", request -> ServerResponse.ok().build())
          .onError(
              IllegalArgumentException.class, (failure, request) -> ServerResponse.ok().build())
          .build();
    }

    @RequestMapping("/debit/{orderId}")
    String debitWallet(@PathVariable String orderId) {
      return insertDebit(orderId);
    }

    @RequestMapping("/upload/{orderId}")
    String debitAndReadUpload(@PathVariable String orderId, HttpServletRequest request)
        throws Exception {
      insertDebit(orderId);
      InputStream body =
          request.getContentType().startsWith("multipart/")
              ? request.getPart("file").getInputStream()
              : request.getInputStream();
      return Long.toString(body.transferTo(OutputStream.nullOutputStream()));
    }

    @RequestMapping("/moved-upload/{orderId}")
    ResponseEntity<Void> redirectUpload(@PathVariable String orderId, InputStream body)
        throws IOException {
      body.transferTo(OutputStream.nullOutputStream());
      return ResponseEntity.status(307).header("Location", "/upload/" + orderId).build();
    }

    @RequestMapping("/content-length")
    String getContentLength(HttpServletRequest request) {
      return Long.toString(request.getContentLengthLong());
    }

    @RequestMapping("/has-header")
    String hasTransactionHeader(HttpServletRequest request) {
      return Boolean.toString(request.getHeader(TransactionContext.TRANSACTION_ID_HEADER) != null);
    }

    @RequestMapping("/absent")
    ResponseEntity<Void> returnNotFound() {
      return ResponseEntity.notFound().build();
    }

    @RequestMapping("/relay/{orderId}")
    String relayDebit(@PathVariable String orderId) {
      return clientBuilder
          .build()
          .get()
          .uri(baseUrl + "/debit/" + orderId)
          .retrieve()
          .body(String.class);
    }

    @RequestMapping("/callable/{orderId}")
    Callable<String> debitInCallable(@PathVariable String orderId) {
      return () -> insertDebit(orderId);
    }

    @RequestMapping("/web-async-task/{orderId}")
    WebAsyncTask<String> debitInWebAsyncTask(@PathVariable String orderId) {
      return new WebAsyncTask<>(() -> insertDebit(orderId));
    }

    @RequestMapping("/streaming-body/{orderId}")
    StreamingResponseBody debitInStreamingBody(@PathVariable String orderId) {
      return stream -> insertDebit(orderId);
    }

    @RequestMapping("/async-context/{orderId}")
    void debitInAsyncContext(@PathVariable String orderId, HttpServletRequest request) {
      AsyncContext context = request.startAsync();
      context.start(
          () -> {
            insertDebit(orderId);
            context.complete();
          });
    }

    @RequestMapping("/send-redirect/{orderId}")
    void debitAndSendRedirect(@PathVariable String orderId, HttpServletResponse response)
        throws IOException {
      response.sendRedirect("/context?order=" + insertDebit(orderId));
    }

    @RequestMapping("/see-other/{orderId}")
    ResponseEntity<Void> debitAndReturnRedirect(@PathVariable String orderId) {
      insertDebit(orderId);
      return ResponseEntity.status(303).location(URI.create(baseUrl + "/context")).build();
    }

    @RequestMapping("/moved/{orderId}")
    ResponseEntity<Void> redirectToDebit(@PathVariable String orderId) {
      return ResponseEntity.status(302).location(URI.create("/debit/" + orderId)).build();
    }

    @RequestMapping("/caching-relay/{orderId}")
    String fillCacheAndRelayDebit(@PathVariable String orderId) {
      if (cachedOrderIds.add(orderId)) {
        clientBuilder.build().get().uri(baseUrl + "/context").retrieve().toBodilessEntity();
      }
      return relayDebit(orderId);
    }

    @RequestMapping("/large-body")
    byte[] returnLargeBody() {
      return new byte[LARGE_BODY_BYTES];
    }

    @RequestMapping("/external-redirect")
    ResponseEntity<Void> redirectToExternalHost() {
      return ResponseEntity.status(302).location(URI.create(formatExternalUrl())).build();
    }

    @RequestMapping("/redirected-exception/{orderId}")
    void debitAndThrow(@PathVariable String orderId) {
      insertDebit(orderId);
      throw new ArithmeticException("Intended failure");
    }

    @ExceptionHandler(ArithmeticException.class)
    ModelAndView redirectToErrorPage() {
      return new ModelAndView("redirect:/context");
    }

    private static String insertDebit(String orderId) {
      insertEntry(database, orderId + UUID.randomUUID());
      return orderId;
    }
  }

  @BeforeAll
  static void startServices(@TempDir Path directory) throws IOException {
    participant =
        Applications.startWithEntryTable(
            Wallet.class,
            directory,
            "fault-participant",
            "spring.main.web-application-type=servlet",
            "quorate.gateway.removed-prefixes="
                + Stream.of(Fault.values())
                    .map(fault -> "/" + fault)
                    .collect(Collectors.joining(",")),
            "quorate.gateway.added-prefixes=/debit",
            "quorate.participant-hosts=127.0.0.1");
    caller =
        Applications.startWithEntryTable(
            HttpPropagationTest.Caller.class,
            directory,
            "fault-caller",
            "quorate.participant-hosts=127.0.0.1",
            "quorate.external-hosts=localhost");
    baseUrl = Applications.getBaseUrl(participant);
    transactions = caller.getBean(Transactions.class);
    database = participant.getBean(DataSource.class);
    proxy = new FaultProxy(baseUrl);
  }

  @AfterAll
  static void stopServices() {
    proxy.close();
    caller.close();
    participant.close();
  }

  static Stream<Named<Sender>> listSenders() throws ReflectiveOperationException {
    return Stream.concat(
        HttpPropagationTest.createSenders(caller, baseUrl),
        Stream.of(
            Named.<Sender>of("HttpClient that follows redirects", url -> sendRequest("GET", url))));
  }

  /** A stalled body needs a client with a timeout. */
  static Stream<Arguments> listSendersAndFaults() throws ReflectiveOperationException {
    return listSenders()
        .flatMap(
            sender ->
                Stream.of(Fault.values())
                    .filter(fault -> fault != Fault.STALL_BODY)
                    .map(fault -> Arguments.of(sender, fault)));
  }

  @ParameterizedTest
  @MethodSource("listSendersAndFaults")
  void commitHasExactlyOneDebit(Sender sender, Fault fault) throws Exception {
    if (fault == Fault.REPLAY_RESPONSE) {
      transactions.runGlobal(() -> sender.sendRequest(proxy.formatUrl(Fault.NONE, "/context")));
    }

    Throwable rollback =
        catchThrowable(
            () ->
                transactions.runGlobal(
                    () -> {
                      var unused =
                          catchThrowable(
                              () ->
                                  sender.sendRequest(proxy.formatUrl(fault, "/debit/" + orderId)));
                    }));
    if (fault == Fault.REPEAT_AFTER_DELAY) {
      proxy.sendDelayedRequest();
    }

    if (fault == Fault.NONE || fault == Fault.REPEAT_AFTER_DELAY) {
      assertThat(rollback).isNull();
    } else if (fault != Fault.DROP_FIRST_RESPONSE) {
      assertThat(rollback).isNotNull();
    }
    assertDebitCount(rollback == null ? 1 : 0);
  }

  @Test
  void receiptIncludesTheCalleesOfParticipant() throws Exception {
    transactions.runGlobal(() -> sendRequest("GET", baseUrl + "/relay/" + orderId));
    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    () -> sendRequest("GET", proxy.formatUrl(Fault.REPEAT, "/relay/" + orderId))))
        .hasMessageContaining("RECEIPT_MISMATCH");

    assertDebitCount(1);
  }

  @Test
  void repeatedCallWithoutWriteCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          sendRequest("GET", proxy.formatUrl(Fault.REPEAT, "/context"));
          sendRequest("GET", baseUrl + "/debit/" + orderId);
        });

    assertDebitCount(1);
  }

  @Test
  void manualCallLeavesOtherCallsVerified() throws Exception {
    transactions.runGlobal(
        () -> {
          sendManualCall(Fault.NONE, "/debit/");
          sendRequest("GET", baseUrl + "/debit/" + orderId);
        });
    transactions.assertRollback(
        () -> {
          sendManualCall(Fault.NONE, "/debit/");
          sendRequest("GET", proxy.formatUrl(Fault.REPEAT, "/debit/" + orderId));
        });

    assertDebitCount(2);
  }

  @Test
  void headerWithoutReceiptIsRefusedBeforeTheHandler() throws Exception {
    transactions.runGlobal(
        () -> {
          String header =
              IgnoredCalls.createHeader(TransactionContext.getCurrent()).replaceFirst("-3$", "-2");
          HttpRequest request =
              HttpRequest.newBuilder(URI.create(baseUrl + "/debit/" + orderId))
                  .header(TransactionContext.TRANSACTION_ID_HEADER, header)
                  .build();

          HttpResponse<Void> response =
              PLAIN_CLIENT.send(request, HttpResponse.BodyHandlers.discarding());

          assertThat(response.statusCode()).isEqualTo(400);
          assertThat(response.headers().firstValue(TransactionContext.ROLLBACK_ONLY_HEADER))
              .contains("true");
        });

    assertDebitCount(0);
  }

  @ParameterizedTest
  @CsvSource({
    "/debit/, true",
    "/NONE/debit/, true",
    "/, true",
    "/NONE/, true",
    "/other/debit/, false",
    "/NONE/NONE/debit/, false",
    "/debit/debit/, false",
    "/NONE, false"
  })
  void pathMayDifferOnlyByConfiguredPrefixes(String sentPrefix, boolean isAccepted)
      throws Exception {
    Transactions.Work call =
        () ->
            sendManualCall(
                HttpRequest.newBuilder(URI.create(baseUrl + "/debit/" + orderId))
                    .header("Quorate-Request-Path", sentPrefix + orderId));

    if (isAccepted) {
      transactions.runGlobal(call);
    } else {
      transactions.assertRollback(call);
    }

    assertDebitCount(isAccepted ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"/form-login/", "/status-entry-point/", "/route/", "/redirected-exception/"})
  void hiddenFailureRollsBack(String path) {
    transactions.assertRollback(() -> sendRequest("GET", baseUrl + path + orderId));

    assertDebitCount(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/callable/", "/web-async-task/", "/streaming-body/", "/async-context/"})
  void debitFollowsTheOutcome(String path) throws Exception {
    transactions.runGlobal(() -> sendRequest("POST", baseUrl + path + orderId));
    transactions.runAndRollBack(() -> sendRequest("POST", baseUrl + path + orderId));

    assertDebitCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/debit/", "/relay/"})
  void repeatedManualCallRollsBack(String path) throws Exception {
    transactions.runGlobal(
        () -> {
          sendManualCall(Fault.NONE, path);
          sendManualCall(Fault.NONE, path);
        });

    assertThatThrownBy(() -> transactions.runGlobal(() -> sendManualCall(Fault.REPEAT, path)))
        .hasMessageContaining("RECEIPT_MISMATCH");
    assertDebitCount(2);
  }

  @Test
  void proxyRedirectDoesNotSendTheHeaderToExternalHost() {
    String url = proxy.formatUrl(Fault.REDIRECT_TO_EXTERNAL_HOST, "/debit/" + orderId);

    transactions.assertRollback(() -> assertThat(sendRequest("GET", url)).isEmpty());
  }

  @Test
  void droppedManualCallRollsBack() {
    transactions.assertRollback(() -> sendManualCall(Fault.DROP_REQUEST, "/debit/"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"REDIRECT_TO_PAGE", "DIVERT_TO_PAGE"})
  void diversionToSuffixOfThePathRollsBack(Fault fault) {
    String url = proxy.formatUrl(fault, "/debit/context");

    transactions.assertRollback(() -> sendRequest("GET", url));
  }

  static Stream<ClientHttpRequestFactory> listRequestFactories() {
    return Stream.of(new SimpleClientHttpRequestFactory(), new JdkClientHttpRequestFactory());
  }

  @ParameterizedTest
  @MethodSource("listRequestFactories")
  @SuppressWarnings("removal")
  void uploadStreamsAndFollowsTheOutcome(ClientHttpRequestFactory factory) throws Exception {
    RestClient client = caller.getBean(RestClient.Builder.class).requestFactory(factory).build();
    RestTemplate template = new RestTemplate(factory);
    TransactionRequestInterceptor.addTo(template);
    String url = baseUrl + "/upload/" + orderId;
    Thread callerThread = Thread.currentThread();
    Runnable verifyThread =
        () -> {
          assertThat(TransactionContext.getCurrent()).isNotNull();
          assertThat(Thread.currentThread()).isSameAs(callerThread);
        };
    Transactions.Work uploads =
        () -> {
          String expected = Integer.toString(LARGE_BODY_BYTES);
          assertThat(
                  client
                      .post()
                      .uri(url)
                      .body(createUpload(verifyThread))
                      .retrieve()
                      .body(String.class))
              .isEqualTo(expected);
          assertThat(template.postForObject(url, createUpload(verifyThread), String.class))
              .isEqualTo(expected);
        };

    transactions.runGlobal(uploads);
    transactions.runAndRollBack(uploads);
    Resource failingUpload =
        createUpload(
            () -> {
              throw new IllegalStateException("Intended failure");
            });
    transactions.assertRollback(
        () ->
            assertThat(
                    catchThrowable(() -> template.postForObject(url, failingUpload, String.class)))
                .isNotNull());

    assertDebitCount(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, LARGE_BODY_BYTES})
  void uploadThatRequestsChunksArrivesInFull(int byteCount) throws Exception {
    RestClient client =
        caller
            .getBean(RestClient.Builder.class)
            .requestFactory(new JdkClientHttpRequestFactory())
            .build();

    String receivedByteCount =
        transactions.callGlobal(
            () ->
                client
                    .post()
                    .uri(baseUrl + "/upload/" + orderId)
                    .header("Transfer-Encoding", "chunked")
                    .contentType(MediaType.APPLICATION_OCTET_STREAM)
                    .body(output -> output.write(new byte[byteCount]))
                    .retrieve()
                    .body(String.class));

    assertThat(receivedByteCount).isEqualTo(Integer.toString(byteCount));
  }

  @Test
  void largeUploadIsNotHeldInTheHeap() throws Exception {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    RestClient client =
        caller
            .getBean(RestClient.Builder.class)
            .requestFactory(new JdkClientHttpRequestFactory())
            .build();
    byte[] chunk = new byte[1 << 20];
    int chunkCount = 64;
    StreamingHttpOutputMessage.Body source =
        output -> {
          long initialByteCount = threads.getCurrentThreadAllocatedBytes();
          for (int index = 0; index < chunkCount; index++) {
            output.write(chunk);
          }
          assertThat(threads.getCurrentThreadAllocatedBytes() - initialByteCount)
              .isLessThan(16L * chunk.length);
        };

    String byteCount =
        transactions.callGlobal(
            () ->
                client
                    .post()
                    .uri(baseUrl + "/upload/" + orderId)
                    .contentType(MediaType.APPLICATION_OCTET_STREAM)
                    .body(source)
                    .retrieve()
                    .body(String.class));

    assertThat(byteCount).isEqualTo(Integer.toString(chunkCount * chunk.length));
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, LARGE_BODY_BYTES})
  void uploadToExternalHostArrivesInFullAfterRedirect(int byteCount) throws Exception {
    HttpClient transport =
        HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    RestClient client =
        caller
            .getBean(RestClient.Builder.class)
            .requestFactory(new JdkClientHttpRequestFactory(transport))
            .build();
    InputStream source = new ByteArrayInputStream(new byte[byteCount]);

    String receivedByteCount =
        transactions.callGlobal(
            () ->
                client
                    .post()
                    .uri(baseUrl.replace("127.0.0.1", "localhost") + "/moved-upload/" + orderId)
                    .contentType(MediaType.APPLICATION_OCTET_STREAM)
                    .body(source::transferTo)
                    .retrieve()
                    .body(String.class));

    assertThat(receivedByteCount).isEqualTo(Integer.toString(byteCount));
  }

  @ParameterizedTest
  @MethodSource("listRequestFactories")
  void otherBodiesArriveInFull(ClientHttpRequestFactory factory) throws Exception {
    RestClient client =
        caller.getBean(RestClient.Builder.class).requestFactory(factory).baseUrl(baseUrl).build();
    var parts =
        new LinkedMultiValueMap<String, Object>(Map.of("file", List.<Object>of(new byte[9])));

    transactions.runGlobal(
        () -> {
          assertThat(
                  client
                      .post()
                      .uri("/content-length")
                      .body(List.of(1, 2))
                      .retrieve()
                      .body(String.class))
              .isEqualTo("5");
          assertThat(
                  client.post().uri("/upload/" + orderId).body(parts).retrieve().body(String.class))
              .isEqualTo("9");
          assertThat(
                  client
                      .post()
                      .uri("/upload/" + orderId)
                      .body(new byte[LARGE_BODY_BYTES])
                      .retrieve()
                      .body(String.class))
              .isEqualTo(Integer.toString(LARGE_BODY_BYTES));
        });

    assertDebitCount(2);
  }

  /** The result has an unknown length, and runs {@code beforeEnd} after its last byte. */
  private static Resource createUpload(Runnable beforeEnd) {
    InputStream end =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            beforeEnd.run();
            return -1;
          }

          @Override
          public synchronized long transferTo(OutputStream output) {
            beforeEnd.run();
            return 0;
          }
        };
    return new InputStreamResource(
        new SequenceInputStream(new ByteArrayInputStream(new byte[LARGE_BODY_BYTES]), end));
  }

  @Test
  void bodyThatEndsEarlyWithoutAnExceptionRollsBack() {
    feign.Client transport = new feign.Client.Default(null, null);
    DebitClient client =
        Feign.builder()
            .client(
                (request, options) -> {
                  try (feign.Response response = transport.execute(request, options)) {
                    return response.toBuilder()
                        .body(InputStream.nullInputStream(), response.body().length())
                        .build();
                  }
                })
            .addCapability(new TransactionCapability())
            .target(DebitClient.class, baseUrl);

    transactions.assertRollback(
        () -> {
          var unused = catchThrowable(client::sendDebit);
        });
  }

  @Test
  void operatorOfASharedPublisherDoesNotWriteInTheEmittersTransaction() {
    AtomicReference<MonoSink<String>> source = new AtomicReference<>();
    Sinks.One<String> sink = Sinks.one();
    var results =
        Stream.of(Mono.<String>create(source::set).cache(), sink.asMono())
            .map(token -> token.map(Wallet::insertDebit).toFuture())
            .toList();

    transactions.assertRollback(() -> source.get().success(orderId));
    transactions.assertRollback(() -> sink.tryEmitValue(orderId).orThrow());

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    assertDebitCount(0);
  }

  @Test
  void repeatedManualRelayWhoseCallsDifferRollsBack() {
    assertThatThrownBy(
            () -> transactions.runGlobal(() -> sendManualCall(Fault.REPEAT, "/caching-relay/")))
        .hasMessageContaining("RECEIPT_MISMATCH");
    assertDebitCount(0);
  }

  @Test
  void repeatedInnerManualRelayWhoseCallsDifferRollsBack() throws Exception {
    transactions.runGlobal(() -> relayManualCalls(Fault.NONE, "/relay/"));
    assertThatThrownBy(
            () -> transactions.runGlobal(() -> relayManualCalls(Fault.REPEAT, "/caching-relay/")))
        .hasMessageContaining("RECEIPT_MISMATCH");
    assertDebitCount(2);
  }

  @Test
  void repeatedCalleeBehindManualRelayRollsBack() {
    transactions.assertRollback(() -> relayManualCalls(Fault.REPEAT, "/debit/"));
    assertDebitCount(0);
  }

  private void relayManualCalls(Fault fault, String path) throws Exception {
    try (OutgoingCall call = TransactionContext.getCurrent().beginCall();
        TransactionContext.Scope scope = TransactionContext.join(call.getHeaderValue())) {
      sendManualCall(Fault.NONE, "/debit/");
      sendManualCall(fault, path);
      call.recordReceipt(scope.createReceipt());
    }
  }

  @Test
  @SuppressWarnings("removal")
  void previewOfBufferedBodyDoesNotHideMissingBytes() {
    ClientHttpRequestInterceptor firstByteReader =
        (request, body, execution) -> {
          ClientHttpResponse response = execution.execute(request, body);
          response.getBody().skipNBytes(1);
          return response;
        };
    // Below the buffer, the interceptor shortens the body. Above it, it is a preview.
    RestTemplate template =
        new RestTemplate(
            new BufferingClientHttpRequestFactory(
                new InterceptingClientHttpRequestFactory(
                    new JdkClientHttpRequestFactory(), List.of(firstByteReader))));
    template.getInterceptors().add(firstByteReader);
    TransactionRequestInterceptor.addTo(template);

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                    () -> template.getForObject(baseUrl + "/debit/" + orderId, String.class))
                .hasStackTraceContaining("1 bytes early"));
  }

  @Test
  void bodyThatAStatusHandlerHasReadCommits() throws Exception {
    transactions.runGlobal(
        () ->
            caller
                .getBean(RestClient.Builder.class)
                .requestFactory(new JdkClientHttpRequestFactory())
                .build()
                .get()
                .uri(baseUrl + "/debit/" + orderId)
                .retrieve()
                .onStatus(status -> true, (request, response) -> response.getBody().readAllBytes())
                .body(String.class));

    assertDebitCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/moved/", "/send-redirect/", "/see-other/"})
  void participantReplacesItsRedirectAndRollsBack(String path) {
    transactions.assertRollback(
        () -> {
          HttpRequest request =
              HttpRequest.newBuilder(URI.create(baseUrl + path + orderId)).build();
          assertThat(
                  FOLLOWING_CLIENT
                      .send(request, HttpResponse.BodyHandlers.discarding())
                      .statusCode())
              .isEqualTo(500);
        });

    assertDebitCount(0);
  }

  @Test
  void timeoutInResponseBodyRollsBack() {
    // A timeout before the response's headers would roll back without any check of the body.
    CompletableFuture<Object> headers = new CompletableFuture<>();
    Mono<Object> timeout = Mono.fromFuture(headers).delayElement(Duration.ofSeconds(1));
    Mono<String> body =
        caller
            .getBean(WebClient.class)
            .mutate()
            .filter((request, next) -> next.exchange(request).doOnNext(headers::complete))
            .build()
            .get()
            .uri(proxy.formatUrl(Fault.STALL_BODY, "/debit/" + orderId))
            .retrieve()
            .bodyToMono(String.class);

    transactions.assertRollback(() -> body.timeout(timeout).onErrorReturn("").block());

    assertDebitCount(0);
  }

  @Test
  void truncatedStreamOfJdkClientRollsBack() {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(proxy.formatUrl(Fault.TRUNCATE_BODY, "/debit/" + orderId)))
            .build();

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                    () ->
                        FOLLOWING_CLIENT
                            .send(request, HttpResponse.BodyHandlers.ofInputStream())
                            .body()
                            .readAllBytes())
                .isInstanceOf(IOException.class));
  }

  @Test
  void largeAndIgnoredResponseBodiesCommit() throws Exception {
    WebClient client = caller.getBean(WebClient.class);
    String largeUrl = baseUrl + "/large-body";

    transactions.runGlobal(
        () -> {
          client.get().uri(baseUrl + "/debit/" + orderId).retrieve().bodyToMono(Void.class).block();
          client.get().uri(largeUrl).retrieve().toBodilessEntity().block();
          assertThat(
                  client
                      .get()
                      .uri(largeUrl)
                      .retrieve()
                      .bodyToFlux(byte[].class)
                      .reduce(0, (sum, bytes) -> sum + bytes.length)
                      .block())
              .isEqualTo(LARGE_BODY_BYTES);
          FOLLOWING_CLIENT
              .send(
                  HttpRequest.newBuilder(URI.create(largeUrl)).build(),
                  HttpResponse.BodyHandlers.ofInputStream())
              .body()
              .close();
        });

    assertDebitCount(1);
  }

  @Test
  void clientsOverAWrappedJdkClientMakeOneCall() throws Exception {
    HttpClient jdkClient = caller.getBean(HttpClient.class);
    RestClient restClient =
        caller
            .getBean(RestClient.Builder.class)
            .requestFactory(new JdkClientHttpRequestFactory(jdkClient))
            .build();
    WebClient webClient =
        caller
            .getBean(WebClient.Builder.class)
            .clientConnector(new JdkClientHttpConnector(jdkClient))
            .build();
    String url = baseUrl + "/debit/" + orderId;

    transactions.runGlobal(
        () -> {
          restClient.get().uri(url).retrieve().toBodilessEntity();
          webClient.get().uri(url).retrieve().toBodilessEntity().block();
        });

    assertDebitCount(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"toStream", "toIterable", "contextWrite"})
  void eachCallOfChainHasTheSubscribersTransaction(String operator) throws Exception {
    WebClient client = caller.getBean(WebClient.class);

    transactions.runGlobal(
        () -> {
          Flux<String> ids =
              Flux.range(0, 3)
                  .concatMap(
                      index ->
                          client
                              .get()
                              .uri(baseUrl + "/context")
                              .retrieve()
                              .bodyToFlux(String.class));
          Iterable<String> received =
              switch (operator) {
                case "toStream" -> ids.toStream().toList();
                case "toIterable" -> ids.toIterable();
                default ->
                    ids.contextWrite(context -> Context.of("tenant", 1)).collectList().block();
              };
          List<String> values = new ArrayList<>();
          received.forEach(values::add);
          assertThat(values).hasSize(3).containsOnly(TransactionContext.getCurrent().toString());
        });
  }

  @Test
  void chainThatIsAssembledOutsideHasTheSubscribersTransaction() throws Exception {
    WebClient client = caller.getBean(WebClient.class);
    Flux<String> ids =
        client.get().uri(baseUrl + "/context").retrieve().bodyToFlux(String.class).repeat(2);

    transactions.runGlobal(
        () ->
            assertThat(ids.toStream().toList())
                .hasSize(3)
                .containsOnly(TransactionContext.getCurrent().toString()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"RestClient", "interceptor", "WebClient", "HttpClient", "Feign"})
  void forwardedHeaderDoesNotReachExternalHost(String client) throws Exception {
    String url = baseUrl.replace("127.0.0.1", "localhost") + "/has-header";
    String name = TransactionContext.TRANSACTION_ID_HEADER.toLowerCase(Locale.ROOT);
    Callable<String> call =
        switch (client) {
          case "RestClient" ->
              () ->
                  caller
                      .getBean(RestClient.class)
                      .get()
                      .uri(url)
                      .header(name, "secret")
                      .retrieve()
                      .body(String.class);
          case "interceptor" ->
              () ->
                  caller
                      .getBean(RestClient.Builder.class)
                      .requestInterceptor(
                          (request, body, execution) -> {
                            request.getHeaders().add(name, "secret");
                            return execution.execute(request, body);
                          })
                      .build()
                      .get()
                      .uri(url)
                      .retrieve()
                      .body(String.class);
          case "WebClient" ->
              () ->
                  caller
                      .getBean(WebClient.class)
                      .get()
                      .uri(url)
                      .header(name, "secret")
                      .retrieve()
                      .bodyToMono(String.class)
                      .block();
          case "HttpClient" ->
              () ->
                  FOLLOWING_CLIENT
                      .send(
                          HttpRequest.newBuilder(URI.create(url)).header(name, "secret").build(),
                          HttpResponse.BodyHandlers.ofString())
                      .body();
          default ->
              Feign.builder()
                      .addCapability(new TransactionCapability())
                      .requestInterceptor(template -> template.header(name, "secret"))
                      .target(HeaderClient.class, url)
                  ::hasHeader;
        };

    assertThat(transactions.callGlobal(call)).isEqualTo("false");
    assertThat(call.call()).isEqualTo("false");
  }

  @Test
  void chainWithoutTransactionDoesNotJoinThatOfTheEmittingThread() throws Exception {
    WebClient layeredClient =
        caller
            .getBean(WebClient.Builder.class)
            .clientConnector(new JdkClientHttpConnector(caller.getBean(HttpClient.class)))
            .build();
    for (WebClient client : List.of(caller.getBean(WebClient.class), layeredClient)) {
      Sinks.One<String> token = Sinks.one();
      CompletableFuture<String> joinedTransaction =
          token
              .asMono()
              .flatMapMany(
                  value ->
                      client.get().uri(baseUrl + "/context").retrieve().bodyToMono(String.class))
              .single()
              .toFuture();

      transactions.runGlobal(() -> token.tryEmitValue("token").orThrow());

      assertThat(joinedTransaction.get()).isEqualTo("null");
    }
  }

  @Test
  void clientErrorThatALaterFilterTurnsIntoExceptionCommits() throws Exception {
    var filter =
        ExchangeFilterFunctions.statusError(
            HttpStatusCode::is4xxClientError, response -> new NoSuchElementException());
    ClientHttpRequestInterceptor interceptor =
        (request, body, execution) -> {
          execution.execute(request, body).close();
          throw new NoSuchElementException();
        };
    String url = baseUrl + "/absent";

    transactions.runGlobal(
        () -> {
          for (var builder :
              List.of(
                  caller.getBean(WebClient.Builder.class).clone(),
                  caller.getBean(WebClient.class).mutate())) {
            assertThatThrownBy(
                    () ->
                        builder
                            .filter(filter)
                            .build()
                            .get()
                            .uri(url)
                            .retrieve()
                            .toBodilessEntity()
                            .block())
                .isInstanceOf(NoSuchElementException.class);
          }
          for (var builder :
              List.of(
                  caller.getBean(RestClient.Builder.class).clone(),
                  caller.getBean(RestClient.class).mutate())) {
            assertThatThrownBy(
                    () ->
                        builder
                            .requestInterceptor(interceptor)
                            .build()
                            .get()
                            .uri(url)
                            .retrieve()
                            .toBodilessEntity())
                .isInstanceOf(NoSuchElementException.class);
          }
        });
  }

  @Test
  void hostListsApplyInATransactionOfTheClientLibrary() throws Exception {
    try (var transaction = caller.getBean(QuorateClient.class).begin(Duration.ofSeconds(30))) {
      assertThat(sendRequest("GET", formatExternalUrl())).isEqualTo("null");
      assertThat(sendRequest("GET", baseUrl + "/context")).isEqualTo(transaction.toString());
    }
  }

  @Test
  void postThatProxyRedirectsToPageRollsBack() {
    transactions.assertRollback(
        () -> sendRequest("POST", proxy.formatUrl(Fault.REDIRECT_TO_PAGE, "/debit/" + orderId)));
  }

  @Test
  void redirectDoesNotSendTheHeaderToExternalHost() {
    transactions.assertRollback(
        () -> assertThat(sendRequest("GET", baseUrl + "/external-redirect")).isEmpty());
  }

  @Test
  void manuallyWrappedClientSendsNoHeaderToExternalHost() throws Exception {
    assertThat(transactions.callGlobal(() -> sendRequest("GET", formatExternalUrl())))
        .isEqualTo("null");
  }

  @Test
  void clientErrorThatFilterTurnsIntoExceptionCommits() throws Exception {
    WebClient webClient =
        TransactionExchangeFilter.addTo(
                WebClient.builder()
                    .filter(
                        ExchangeFilterFunctions.statusError(
                            HttpStatusCode::is4xxClientError,
                            response -> new NoSuchElementException())))
            .build();
    RestClient restClient =
        TransactionRequestInterceptor.addTo(
                RestClient.builder()
                    .requestInterceptor(
                        (request, body, execution) -> {
                          execution.execute(request, body).close();
                          throw new NoSuchElementException();
                        }))
            .build();
    String url = baseUrl + "/absent";

    transactions.runGlobal(
        () -> {
          assertThatThrownBy(() -> webClient.get().uri(url).retrieve().toBodilessEntity().block())
              .isInstanceOf(NoSuchElementException.class);
          assertThatThrownBy(() -> restClient.get().uri(url).retrieve().toBodilessEntity())
              .isInstanceOf(NoSuchElementException.class);
          sendRequest("GET", baseUrl + "/debit/" + orderId);
        });

    assertDebitCount(1);
  }

  @Test
  void commitWaitsForCallThatFilterDelays() throws Exception {
    WebClient client =
        TransactionExchangeFilter.addTo(
                WebClient.builder()
                    .filter(
                        (request, next) ->
                            Mono.delay(Duration.ofMillis(300))
                                .flatMap(token -> next.exchange(request))))
            .build();

    transactions.runGlobal(
        () ->
            client
                .get()
                .uri(baseUrl + "/debit/" + orderId)
                .retrieve()
                .toBodilessEntity()
                .subscribe());

    assertDebitCount(1);
  }

  @Test
  void caughtFailureOfRestClientInterceptorRollsBack() {
    RestClient client =
        TransactionRequestInterceptor.addTo(
                RestClient.builder()
                    .requestInterceptor(
                        (request, body, execution) -> {
                          throw new IOException("Intended failure");
                        }))
            .build();

    transactions.assertRollback(
        () ->
            assertThatThrownBy(() -> client.get().uri(baseUrl).retrieve().toBodilessEntity())
                .hasMessageContaining("Intended failure"));
  }

  @Test
  @SuppressWarnings("removal") // Spring Boot 4.2 deprecates RestTemplate.
  void templateWhoseInterceptorsWereReplacedIsRefused() {
    RestTemplate template = new RestTemplate();
    TransactionRequestInterceptor.addTo(template);
    template.setInterceptors(List.of());

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                    () -> template.getForObject(baseUrl + "/debit/" + orderId, String.class))
                .hasMessageContaining("setInterceptors"));

    assertDebitCount(0);
  }

  @Test
  void caughtFailureOfFeignInterceptorRollsBack() {
    DebitClient client =
        Feign.builder()
            .addCapability(new TransactionCapability())
            .requestInterceptor(
                template -> {
                  throw new IllegalStateException("Intended failure");
                })
            .target(DebitClient.class, baseUrl);

    transactions.assertRollback(
        () -> assertThatThrownBy(client::sendDebit).hasMessage("Intended failure"));
  }

  @ParameterizedTest
  @MethodSource("listSenders")
  void caughtClientErrorCommits(Sender sender) throws Exception {
    transactions.runGlobal(
        () -> {
          var unused = catchThrowable(() -> sender.sendRequest(baseUrl + "/not-found"));
          sender.sendRequest(baseUrl + "/debit/" + orderId);
        });

    assertDebitCount(1);
  }

  private void sendManualCall(Fault fault, String path) throws Exception {
    sendManualCall(HttpRequest.newBuilder(URI.create(proxy.formatUrl(fault, path + orderId))));
  }

  private static void sendManualCall(HttpRequest.Builder request) throws Exception {
    try (OutgoingCall call = TransactionContext.getCurrent().beginCall()) {
      request.header(TransactionContext.TRANSACTION_ID_HEADER, call.getHeaderValue());
      HttpResponse<Void> response =
          PLAIN_CLIENT.send(request.build(), HttpResponse.BodyHandlers.discarding());
      call.recordReceipt(
          response.headers().firstValue(TransactionContext.RECEIPT_HEADER).orElse(null));
    }
  }

  private void assertDebitCount(int expectedCount) {
    Applications.waitForEntryCount(database, orderId + "%", expectedCount);
  }

  private static String formatExternalUrl() {
    return baseUrl.replace("127.0.0.1", "localhost") + "/context";
  }

  private static String sendRequest(String method, String url) throws Exception {
    return FOLLOWING_CLIENT
        .send(
            HttpRequest.newBuilder(URI.create(url))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
