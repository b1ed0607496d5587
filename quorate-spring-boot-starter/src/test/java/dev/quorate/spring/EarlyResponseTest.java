package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntryAfterDelay;
import static dev.quorate.spring.Applications.readSettledEntries;
import static dev.quorate.spring.GrpcPropagationTest.METHOD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.StringValue;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.async.IndependentResult;
import dev.quorate.spring.async.TransactionalDeferredResult;
import dev.quorate.spring.async.TransactionalFuture;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.Filter;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.grpc.client.GrpcChannelFactory;
import org.springframework.grpc.server.lifecycle.GrpcServerLifecycle;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.security.web.header.HeaderWriterFilter;
import org.springframework.security.web.header.writers.frameoptions.XFrameOptionsHeaderWriter;
import org.springframework.security.web.util.OnCommittedResponseWrapper;
import org.springframework.util.function.ThrowingConsumer;
import org.springframework.web.ErrorResponse;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** A handler that responds first, and writes or fails afterwards. The service calls itself. */
class EarlyResponseTest {
  private static final String BODY = "done";
  private static final String LARGE_BODY =
      IntStream.range(0, 500_000).mapToObj(Integer::toString).collect(Collectors.joining("é"));

  private static final MethodDescriptor<StringValue, StringValue> STREAMING_METHOD =
      METHOD.toBuilder()
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("Entries/CloseAtFirstMessage")
          .build();

  private static final Queue<TransactionalDeferredResult<String>> QUEUED_RESULTS =
      new ConcurrentLinkedQueue<>();
  private static final Semaphore RESULT_ASSIGNMENTS = new Semaphore(0);
  private static final AtomicInteger ASYNC_REQUEST_COUNT = new AtomicInteger();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;
  private static Executor executor;
  private static Channel channel;
  private static volatile Runnable afterResponse;

  static class ResultSetter {
    @GlobalTransactional(propagation = GlobalTransactional.Propagation.REQUIRES_NEW)
    public void setResultAndRollBack(TransactionalDeferredResult<String> result) {
      result.setResult(BODY);
      TransactionContext.getCurrent().markRollbackOnly();
    }

    @GlobalTransactional
    public void setResult(
        TransactionalDeferredResult<String> result, String timing, boolean fails) {
      if (!timing.equals("after-decision")) {
        result.setResult(BODY);
      }
      RESULT_ASSIGNMENTS.release();
      if (timing.equals("undecided")) {
        Applications.waitUntilAsserted(() -> assertThat(ASYNC_REQUEST_COUNT).hasPositiveValue());
      }
      if (fails) {
        TransactionContext.getCurrent().markRollbackOnly();
      }
    }
  }

  /** An ordinary class, as a worker takes it from a queue. */
  static final class Job {
    final TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
    final TransactionalFuture<String> future = new TransactionalFuture<>();
    final Semaphore completion = new Semaphore(0);
  }

  @EnableAutoConfiguration
  @Import({ResultSetter.class, Transactions.class, WebSecurity.class})
  @RestController
  static class Service {
    @Bean
    HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }

    @Bean
    Filter asyncRequestCounter() {
      return (request, response, chain) -> {
        chain.doFilter(request, response);
        if (request.isAsyncStarted()) {
          ASYNC_REQUEST_COUNT.incrementAndGet();
        }
      };
    }

    @Bean
    BindableService entryService() {
      return () ->
          ServerServiceDefinition.builder("Entries")
              .addMethod(
                  STREAMING_METHOD,
                  ServerCalls.asyncBidiStreamingCall(Service::closeAtFirstMessage))
              .addMethod(
                  METHOD,
                  ServerCalls.asyncUnaryCall(
                      (request, response) ->
                          selectRunner(request.getValue())
                              .accept(
                                  () -> {
                                    response.onNext(StringValue.of(BODY));
                                    response.onCompleted();
                                    afterResponse.run();
                                  })))
              .build();
    }

    private static ThrowingConsumer<Runnable> selectRunner(String style) {
      return switch (style) {
        case "grpc-local" -> handler -> transactions.runLocal(handler::run);
        case "grpc-global" -> handler -> transactions.runGlobal(handler::run);
        case "grpc-global-task" ->
            handler -> transactions.runGlobal(() -> executor.execute(handler));
        case "grpc-task" -> executor::execute;
        case "grpc-thread" ->
            handler ->
                new Thread(
                        TransactionContext.wrap(() -> selectRunner("grpc-local").accept(handler)))
                    .start();
        default -> Runnable::run;
      };
    }

    @RequestMapping("/{style}")
    void writeResponse(@PathVariable String style, HttpServletResponse response)
        throws IOException {
      response.setContentType("text/plain;charset=UTF-8");
      switch (style) {
        case "close" -> response.getWriter().append(BODY).close();
        case "large" -> response.getWriter().write(LARGE_BODY);
        case "redirect" -> response.sendRedirect("/close");
        case "content-length" -> {
          response.setContentLength(BODY.length());
          response.getOutputStream().print(BODY);
        }
        default -> {
          response.getWriter().write("discarded");
          response.resetBuffer();
          response.getWriter().write(BODY);
          response.flushBuffer();
        }
      }
      afterResponse.run();
    }

    private static StreamObserver<StringValue> closeAtFirstMessage(
        StreamObserver<StringValue> response) {
      return new StreamObserver<>() {
        private boolean isClosed;

        @Override
        public void onNext(StringValue message) {
          if (!isClosed) {
            isClosed = true;
            response.onCompleted();
          }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }

    @RequestMapping("/initiator/{style}")
    void writeResponseAsInitiator(@PathVariable String style, HttpServletResponse response)
        throws Exception {
      transactions.runGlobal(() -> writeResponse(style, response));
    }

    @RequestMapping("/initiator/async-context")
    void completeAsInitiator(HttpServletRequest request, HttpServletResponse response) {
      AsyncContext context = request.startAsync();
      startInitiator(
          failure -> {},
          () -> {
            response.getWriter().write(BODY);
            context.complete();
          });
    }

    @RequestMapping("/initiator/deferred-result")
    TransactionalDeferredResult<String> setResultAsInitiator() {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      startInitiator(
          result::setErrorResult,
          () -> {
            Applications.waitUntilAsserted(
                () -> assertThat(result).extracting("resultHandler").isNotNull());
            result.setResult(BODY);
          });
      return result;
    }

    @RequestMapping("/initiator/early-result")
    TransactionalDeferredResult<String> setResultBeforeReturning() {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      startInitiator(result::setErrorResult, () -> result.setResult(BODY));
      Applications.waitUntilAsserted(() -> assertThat(result.hasResult()).isTrue());
      return result;
    }

    /** The transaction gets the result as an argument, and rolls back if {@code fails}. */
    @RequestMapping("/early-argument/{timing}/{fails}")
    TransactionalDeferredResult<String> passResult(
        @PathVariable String timing, @PathVariable boolean fails) {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      if (timing.equals("before-begin")) {
        TransactionContext.runLocal(() -> result.setResult(BODY));
      }
      CompletableFuture<Void> task =
          CompletableFuture.runAsync(
              () -> {
                Throwable failure =
                    catchThrowable(
                        () ->
                            application
                                .getBean(ResultSetter.class)
                                .setResult(result, timing, fails));
                if (timing.equals("after-decision")) {
                  TransactionContext.runLocal(() -> result.setResult(BODY));
                } else if (failure != null) {
                  result.setErrorResult(ResponseEntity.internalServerError().build());
                }
              },
              work -> new Thread(work).start());
      RESULT_ASSIGNMENTS.acquireUninterruptibly();
      if (!timing.equals("undecided")) {
        task.join();
      }
      return result;
    }

    /** A transaction on another thread sets the result, before or after this handler returns. */
    @RequestMapping("/job/{kind}/{timing}/{fails}")
    Object submitJob(
        @PathVariable String kind, @PathVariable String timing, @PathVariable boolean fails) {
      Job job = new Job();
      Object result = kind.contains("future") ? job.future : job.result;
      Runnable steps =
          () -> {
            Runnable waitForHandler =
                () ->
                    Applications.waitUntilAsserted(
                        () -> assertThat(ASYNC_REQUEST_COUNT).hasPositiveValue());
            if (timing.equals("late")) {
              waitForHandler.run();
            }
            if (kind.equals("problem")) {
              job.result.setErrorResult(ProblemDetail.forStatus(409));
            } else if (kind.equals("error-response")) {
              job.result.setErrorResult(
                  ErrorResponse.create(new IllegalStateException(), HttpStatus.CONFLICT, BODY));
            } else if (kind.startsWith("error")) {
              job.result.setErrorResult(ResponseEntity.status(409).body(BODY));
              job.future.completeExceptionally(new ResponseStatusException(HttpStatus.CONFLICT));
            }
            job.result.setResult(BODY);
            job.future.complete(BODY);
            job.completion.release();
            if (timing.equals("undecided")) {
              waitForHandler.run();
            }
            if (fails) {
              TransactionContext.getCurrent().markRollbackOnly();
            }
          };
      CompletableFuture<Void> task =
          CompletableFuture.runAsync(
              () -> {
                try {
                  transactions.runGlobal(steps::run);
                } catch (Exception failure) {
                  job.result.setErrorResult(failure);
                  job.future.completeExceptionally(failure);
                }
              },
              work -> new Thread(work).start());
      if (timing.equals("decided")) {
        task.join();
      } else if (timing.equals("undecided")) {
        job.completion.acquireUninterruptibly();
      }
      return kind.equals("derived-future") ? job.future.thenApply(String::trim) : result;
    }

    /** The usual asynchronous handler, whose future completes after the decision. */
    @IndependentResult
    @RequestMapping("/fallback")
    CompletableFuture<String> returnFallback() {
      CompletableFuture<String> future = new CompletableFuture<>();
      transactions.runAndRollBack(() -> assertThat(future).isNotDone());
      future.complete(BODY);
      return future;
    }

    @RequestMapping("/initiator/inner-result")
    TransactionalDeferredResult<String> setResultInInnerTransaction() {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      startInitiator(
          result::setErrorResult,
          () ->
              result.setErrorResult(
                  catchThrowable(
                      () -> application.getBean(ResultSetter.class).setResultAndRollBack(result))));
      Applications.waitUntilAsserted(() -> assertThat(result.hasResult()).isTrue());
      return result;
    }

    @RequestMapping("/initiator/late-inner-result")
    TransactionalDeferredResult<String> setLateResultInInnerTransaction() {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      startInitiator(
          result::setErrorResult,
          () -> {
            Applications.waitUntilAsserted(
                () -> assertThat(result).extracting("resultHandler").isNotNull());
            var unused =
                catchThrowable(
                    () -> application.getBean(ResultSetter.class).setResultAndRollBack(result));
          });
      return result;
    }

    @RequestMapping("/initiator/queued-result")
    TransactionalDeferredResult<String> queueResult() {
      TransactionalDeferredResult<String> result = new TransactionalDeferredResult<>();
      QUEUED_RESULTS.add(result);
      startInitiator(result::setErrorResult, () -> QUEUED_RESULTS.remove().setResult(BODY));
      Applications.waitUntilAsserted(() -> assertThat(result.hasResult()).isTrue());
      return result;
    }

    @GetMapping("/headers/{timing}/{fails}")
    void setHeadersAsInitiator(
        @PathVariable String timing, @PathVariable boolean fails, HttpServletResponse response)
        throws Exception {
      response.setHeader("Order-State", "new");
      transactions.runGlobal(
          () -> {
            response.setHeader("Order-State", "paid");
            response.addIntHeader("Order-Id", 7);
            response.addCookie(new Cookie("order", "7"));
            assertThat(response.getHeaders("order-state")).containsExactly("paid");
            if (timing.equals("flush")) {
              response.flushBuffer();
            }
            if (fails) {
              TransactionContext.getCurrent().markRollbackOnly();
            }
          });
    }

    @GetMapping("/forward-in-transaction")
    void forwardAsInitiator(HttpServletRequest request, HttpServletResponse response)
        throws Exception {
      transactions.runGlobal(
          () -> request.getRequestDispatcher("/confirmation").forward(request, response));
    }

    @GetMapping("/bodiless-forward/{fails}")
    void forwardWithoutBody(
        @PathVariable boolean fails, HttpServletRequest request, HttpServletResponse response)
        throws Exception {
      try {
        transactions.runGlobal(
            () -> {
              request.getRequestDispatcher("/created").forward(request, response);
              if (fails) {
                throw new Transactions.IntendedFailure();
              }
            });
      } catch (Transactions.IntendedFailure failure) {
        response.setStatus(HttpServletResponse.SC_PAYMENT_REQUIRED);
        response.getOutputStream().print("declined");
      }
    }

    @GetMapping("/created")
    void setCreatedStatus(HttpServletResponse response) {
      response.setStatus(HttpServletResponse.SC_CREATED);
    }

    @GetMapping("/include/{isInTransaction}")
    void includeFragment(
        @PathVariable boolean isInTransaction,
        HttpServletRequest request,
        HttpServletResponse response)
        throws Exception {
      Transactions.Work include =
          () -> request.getRequestDispatcher("/fragment").include(request, response);
      if (isInTransaction) {
        transactions.runGlobal(include);
      } else {
        include.run();
      }
      response.getOutputStream().print(" tail");
    }

    @GetMapping("/include-before-rollback")
    void includeBeforeRollback(HttpServletRequest request, HttpServletResponse response)
        throws Exception {
      ThrowingConsumer<Transactions.Work> initiator = transactions::runGlobal;
      new HeaderWriterFilter(List.of(new XFrameOptionsHeaderWriter()))
          .doFilter(
              request,
              response,
              (filteredRequest, filteredResponse) ->
                  initiator.accept(
                      () -> {
                        response.setHeader("X-Order", "7");
                        filteredRequest
                            .getRequestDispatcher("/confirmation")
                            .include(filteredRequest, filteredResponse);
                        TransactionContext.getCurrent().markRollbackOnly();
                      }));
    }

    @GetMapping("/fragment")
    void writeFragment(HttpServletResponse response) throws Exception {
      transactions.runGlobal(() -> response.getOutputStream().print("fragment"));
      response.setStatus(HttpServletResponse.SC_NOT_FOUND); // An include ignores it.
    }

    @GetMapping("/confirmation")
    String getConfirmation() {
      return BODY;
    }

    @GetMapping("/cookies/{action}")
    void setCookiesAsInitiator(
        @PathVariable String action, HttpServletRequest request, HttpServletResponse response)
        throws Exception {
      // Like Spring Security, it writes its header once, when the response seems to be committed.
      HttpServletResponse filtered =
          new OnCommittedResponseWrapper(response) {
            @Override
            protected void onResponseCommitted() {
              setHeader("X-Frame-Options", "DENY");
            }
          };
      transactions.runGlobal(
          () -> {
            switch (action) {
              case "sendError" -> {
                filtered.addCookie(new Cookie("order", "7"));
                filtered.sendError(429);
              }
              case "edit" -> {
                filtered.addCookie(new Cookie("order", "7"));
                filtered.setHeader("Set-Cookie", filtered.getHeader("Set-Cookie") + "; Secure");
              }
              default -> {
                filtered.setHeader("Set-Cookie", "order=7");
                request.getSession();
              }
            }
            filtered.flushBuffer();
            if (action.equals("rollback")) {
              TransactionContext.getCurrent().markRollbackOnly();
            }
          });
    }

    private static void startInitiator(
        Consumer<Exception> failureHandler, Transactions.Work response) {
      Runnable lastStep = afterResponse;
      executor.execute(
          () -> {
            try {
              transactions.runGlobal(
                  () -> {
                    response.run();
                    lastStep.run();
                  });
            } catch (Exception failure) {
              failureHandler.accept(failure);
            }
          });
    }

    @RequestMapping("/late-length")
    String returnValueAfterClosing(HttpServletResponse response) throws IOException {
      response.getOutputStream().print(BODY);
      response.getOutputStream().close();
      return "ignored, and longer than the body";
    }

    @RequestMapping("/forward")
    ModelAndView forwardRequest() {
      return new ModelAndView("forward:/flush");
    }

    @RequestMapping("/stream")
    StreamingResponseBody streamResponse() {
      return stream -> {
        stream.write(BODY.getBytes(UTF_8));
        stream.flush();
        afterResponse.run();
      };
    }

    @RequestMapping("/async-context")
    void completeInTask(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      AsyncContext context = request.startAsync();
      response.getWriter().write(BODY);
      executor.execute(
          () -> {
            context.complete();
            afterResponse.run();
          });
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "early-response",
            "spring.main.web-application-type=servlet",
            "spring.grpc.server.enabled=true",
            "spring.grpc.server.servlet.enabled=false",
            "spring.grpc.server.port=0",
            GrpcPropagationTest.LOOPBACK_PROPERTY,
            "quorate.participant-hosts=127.0.0.1");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
    executor = application.getBean("applicationTaskExecutor", Executor.class);
    channel =
        application
            .getBean(GrpcChannelFactory.class)
            .createChannel("127.0.0.1:" + application.getBean(GrpcServerLifecycle.class).getPort());
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  static Stream<String> listStyles() {
    return Stream.of(
        "grpc",
        "grpc-local",
        "grpc-task",
        "grpc-thread",
        "close",
        "flush",
        "content-length",
        "large",
        "redirect",
        "stream",
        "async-context");
  }

  static Stream<String> listCommittingStyles() {
    return listStyles().filter(style -> !style.equals("redirect"));
  }

  @ParameterizedTest
  @MethodSource("listCommittingStyles")
  void writeAfterTheResponseCommits(String style) throws Exception {
    afterResponse = () -> insertEntryAfterDelay(database, style);

    transactions.runGlobal(() -> sendRequest(style));

    assertThat(readSettledEntries(database)).contains(style);
  }

  @ParameterizedTest
  @MethodSource("listStyles")
  void failureAfterTheResponseRollsBack(String style) {
    String name = UUID.randomUUID().toString();
    afterResponse =
        () -> {
          insertEntryAfterDelay(database, name);
          TransactionContext.getCurrent().markRollbackOnly();
        };

    transactions.assertRollback(() -> sendRequest(style));

    assertThat(readSettledEntries(database)).doesNotContain(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"grpc", "close", "stream"})
  void exceptionAfterTheResponseRollsBack(String style) {
    afterResponse =
        () -> {
          insertEntryAfterDelay(database, "undone");
          throw new IllegalStateException("Intended failure");
        };

    transactions.assertRollback(
        () -> {
          var unused = catchThrowable(() -> sendRequest(style));
        });

    assertThat(readSettledEntries(database)).doesNotContain("undone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "close",
        "flush",
        "content-length",
        "large",
        "forward",
        "late-length",
        "stream",
        "async-context"
      })
  void deferredBodyIsUnchanged(String style) throws Exception {
    afterResponse = () -> {};

    String body =
        transactions.callGlobal(() -> fetchBody(style, HttpResponse.BodyHandlers.ofString()));

    assertThat(body).isEqualTo(style.equals("large") ? LARGE_BODY : BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"grpc-global", "grpc-global-task"})
  void grpcInitiatorReportsSuccessOnlyAfterItsCommit(String style) throws Exception {
    afterResponse = () -> insertEntryAfterDelay(database, style);
    sendRequest(style);
    assertThat(readSettledEntries(database)).contains(style);

    afterResponse = () -> TransactionContext.getCurrent().markRollbackOnly();
    assertThatThrownBy(() -> sendRequest(style)).isInstanceOf(StatusRuntimeException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "close",
        "flush",
        "content-length",
        "large",
        "redirect",
        "async-context",
        "deferred-result"
      })
  void httpInitiatorReportsSuccessOnlyAfterItsCommit(String style) throws Exception {
    HttpClient client = application.getBean(HttpClient.class);
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(Applications.getBaseUrl(application) + "/initiator/" + style))
            .build();

    afterResponse = () -> {};
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    if (style.equals("redirect")) {
      assertThat(response.statusCode()).isEqualTo(302);
    } else {
      assertThat(response.body()).isEqualTo(style.equals("large") ? LARGE_BODY : BODY);
    }

    afterResponse = () -> TransactionContext.getCurrent().markRollbackOnly();
    assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(500);
  }

  @ParameterizedTest
  @CsvSource({
    "undecided, false, 200",
    "undecided, true, 500",
    "decided, false, 200",
    "decided, true, 500",
    "before-begin, true, 200",
    "after-decision, true, 200"
  })
  void earlyResultFailsOnlyIfItIsSetInATransactionThatRollsBack(
      String timing, boolean fails, int expectedStatus) throws Exception {
    ASYNC_REQUEST_COUNT.set(0);
    URI url =
        URI.create(
            Applications.getBaseUrl(application) + "/early-argument/" + timing + "/" + fails);

    HttpResponse<String> response =
        application
            .getBean(HttpClient.class)
            .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).isEqualTo(expectedStatus == 200 ? BODY : "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"future", "result"})
  void resultOfJobFollowsTheOutcome(String kind) throws Exception {
    for (String timing : List.of("undecided", "decided", "late")) {
      assertThat(fetchJobResponse(kind, timing, false).body()).as(timing).isEqualTo(BODY);
      assertThat(fetchJobResponse(kind, timing, true).statusCode()).as(timing).isEqualTo(500);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"error", "error-future", "error-response", "problem"})
  void errorResultIsSentAfterAnyOutcome(String kind) throws Exception {
    for (String timing : List.of("undecided", "decided", "late")) {
      assertThat(fetchJobResponse(kind, timing, false).statusCode()).as(timing).isEqualTo(409);
      assertThat(fetchJobResponse(kind, timing, true).statusCode()).as(timing).isEqualTo(409);
    }
  }

  @Test
  void futureThatIsCompletedAfterRollbackIsSent() throws Exception {
    assertThat(fetchBody("fallback", HttpResponse.BodyHandlers.ofString())).isEqualTo(BODY);
  }

  @Test
  void stageOfEarlyFutureFollowsTheOutcome() throws Exception {
    assertThat(fetchJobResponse("derived-future", "decided", true).statusCode()).isEqualTo(500);
  }

  private static HttpResponse<String> fetchJobResponse(String kind, String timing, boolean fails)
      throws Exception {
    ASYNC_REQUEST_COUNT.set(0);
    URI url =
        URI.create(
            "%s/job/%s/%s/%b".formatted(Applications.getBaseUrl(application), kind, timing, fails));
    return application
        .getBean(HttpClient.class)
        .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void earlyResultFromSharedStateFollowsTheOutcome() throws Exception {
    afterResponse = () -> TransactionContext.getCurrent().markRollbackOnly();
    assertThat(fetchBody("initiator/queued-result", HttpResponse.BodyHandlers.ofString()))
        .isNotEqualTo(BODY);
  }

  @Test
  void earlyResultFollowsTheInnerTransactionThatHasSetIt() throws Exception {
    afterResponse = () -> {};
    assertThat(fetchBody("initiator/inner-result", HttpResponse.BodyHandlers.ofString()))
        .isNotEqualTo(BODY);
  }

  @Test
  void lateResultFollowsTheInnerTransactionThatHasSetIt() throws Exception {
    afterResponse = () -> {};
    assertThat(fetchBody("initiator/late-inner-result", HttpResponse.BodyHandlers.ofString()))
        .isNotEqualTo(BODY);
  }

  @Test
  void resultThatIsSetBeforeTheHandlerReturnsFollowsTheOutcome() throws Exception {
    afterResponse = () -> TransactionContext.getCurrent().markRollbackOnly();
    assertThat(fetchBody("initiator/early-result", HttpResponse.BodyHandlers.ofString()))
        .isNotEqualTo(BODY);
  }

  @Test
  void messageAfterTheEndOfGrpcStreamRollsBack() throws Exception {
    transactions.runGlobal(() -> sendMessages(1));
    transactions.assertRollback(() -> sendMessages(2));
  }

  @ParameterizedTest
  @CsvSource({"return, false", "flush, false", "return, true", "flush, true"})
  void headersFollowTheOutcome(String timing, boolean fails) throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + "/headers/" + timing + "/" + fails);

    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(fails ? 500 : 200);
    assertThat(response.headers().allValues("Order-State")).containsExactly(fails ? "new" : "paid");
    assertThat(response.headers().firstValue("Order-Id").orElse(null))
        .isEqualTo(fails ? null : "7");
    assertThat(response.headers().allValues("Set-Cookie").contains("order=7")).isEqualTo(!fails);
  }

  @ParameterizedTest
  @CsvSource({
    "sendError, 429, order=7",
    "edit, 200, order=7; Secure",
    "session, 200, order=7 JSESSIONID",
    "rollback, 500, JSESSIONID"
  })
  void containerAndFiltersKeepTheirHeaders(String action, int status, String expectedCookies)
      throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + "/cookies/" + action);

    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(String.join(" ", response.headers().allValues("Set-Cookie")))
        .matches(expectedCookies.replace("JSESSIONID", "JSESSIONID=\\w+; Path=/; HttpOnly"));
    assertThat(response.headers().allValues("X-Frame-Options")).containsExactly("DENY");
  }

  @Test
  void securityHeadersSurviveRollbackAfterInclude() throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + "/include-before-rollback");

    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.headers().allValues("X-Order")).isEmpty();
    assertThat(response.headers().allValues("X-Frame-Options")).containsExactly("DENY");
  }

  @Test
  void forwardInsideTransactionKeepsItsBody() throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + "/forward-in-transaction");
    HttpRequest request = HttpRequest.newBuilder(url).build();

    assertThat(
            HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body())
        .isEqualTo(BODY);
  }

  @ParameterizedTest
  @CsvSource({
    "/bodiless-forward/false, 201, ''",
    "/bodiless-forward/true, 402, declined",
    "/include/false, 200, fragment tail",
    "/include/true, 200, fragment tail"
  })
  void responseOfDispatchFollowsTheOutcome(String path, int expectedStatus, String expectedBody)
      throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + path);

    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).isEqualTo(expectedBody);
  }

  private static void sendMessages(int messageCount) {
    ClientCall<StringValue, StringValue> call =
        channel.newCall(STREAMING_METHOD, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.request(1);
    for (int index = 0; index < messageCount; index++) {
      call.sendMessage(StringValue.of(BODY));
    }
    call.halfClose();
  }

  @Test
  void commitWaitsForTheCallbackOfGrpcCall() throws Exception {
    afterResponse = () -> insertEntryAfterDelay(database, "callee");
    StreamObserver<StringValue> callback =
        new StreamObserver<>() {
          @Override
          public void onNext(StringValue message) {}

          @Override
          public void onError(Throwable failure) {}

          @Override
          public void onCompleted() {
            insertEntryAfterDelay(database, "callback");
          }
        };

    transactions.runGlobal(
        () ->
            ClientCalls.asyncUnaryCall(
                channel.newCall(METHOD, CallOptions.DEFAULT), StringValue.of("grpc"), callback));

    assertThat(readSettledEntries(database)).contains("callee", "callback");
  }

  /** An HTTP caller continues as soon as it has the headers. */
  private static void sendRequest(String style) throws Exception {
    if (style.startsWith("grpc")) {
      ClientCalls.blockingUnaryCall(channel, METHOD, CallOptions.DEFAULT, StringValue.of(style));
    } else {
      fetchBody(style, HttpResponse.BodyHandlers.ofInputStream()).close();
    }
  }

  private static <T> T fetchBody(String style, HttpResponse.BodyHandler<T> handler)
      throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + "/" + style);
    return application
        .getBean(HttpClient.class)
        .send(HttpRequest.newBuilder(url).build(), handler)
        .body();
  }
}
