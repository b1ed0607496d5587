package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.StringValue;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.spring.RetryTest.RetryingService;
import dev.quorate.spring.grpc.TransactionClientInterceptor;
import dev.quorate.spring.http.TransactionRequestInterceptor;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.grpc.server.lifecycle.GrpcServerLifecycle;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestTemplate;

/** A called service runs a {@code REQUIRES_NEW} transaction whose commit reply is lost. */
@SuppressWarnings("removal") // Spring Boot 4 deprecates RestTemplate.
class CalleeOutcomeTest {
  private static final AtomicInteger INNER_RUN_COUNT = new AtomicInteger();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;
  private static ManagedChannel channel;
  private static volatile Runnable handler;

  enum Route {
    HTTP,
    GRPC,
    /** An HTTP call whose handler makes the gRPC call, and catches its exception. */
    INTERMEDIATE_SERVICE,
    /** An HTTP call from a {@code REQUIRES_NEW} method of the initiator. */
    INNER_TRANSACTION
  }

  @EnableRetry
  @RestController
  @Import({
    RetryTest.UnreliableClient.class,
    RetryTest.SpringRetryService.class,
    Transactions.class,
    WebSecurity.class
  })
  static class Service {
    @PostMapping("/{route}")
    void handleCall(@PathVariable("route") Route route) {
      if (route == Route.HTTP) {
        handler.run();
      } else {
        callAndCatch(Route.GRPC);
      }
    }

    @Bean
    BindableService entryService() {
      return () ->
          ServerServiceDefinition.builder("Entries")
              .addMethod(
                  GrpcPropagationTest.METHOD,
                  ServerCalls.asyncUnaryCall(
                      (request, response) -> {
                        handler.run();
                        response.onNext(request);
                        response.onCompleted();
                      }))
              .build();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "callee-outcome",
            "spring.main.web-application-type=servlet",
            "spring.grpc.server.enabled=true",
            "spring.grpc.server.port=0",
            "spring.grpc.server.servlet.enabled=false",
            GrpcPropagationTest.LOOPBACK_PROPERTY,
            "quorate.participant-hosts=127.0.0.1");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
    channel =
        ManagedChannelBuilder.forAddress(
                "127.0.0.1", application.getBean(GrpcServerLifecycle.class).getPort())
            .usePlaintext()
            .intercept(new TransactionClientInterceptor())
            .build();
  }

  @AfterAll
  static void stopService() {
    channel.shutdownNow();
    application.close();
  }

  @BeforeEach
  void deleteEntries() {
    INNER_RUN_COUNT.set(0);
    new JdbcTemplate(database).update("DELETE FROM entry");
  }

  @ParameterizedTest
  @EnumSource
  void innerCommitIsNotRepeated(Route route) {
    handler = () -> insertWithLostReply(/* rollsBackFirstRun= */ false);

    Throwable failure = catchThrowable(() -> runWithRetries(() -> callAndCatch(route)));

    assertThat(readSettledEntries(database)).containsExactly("run 1");
    assertThat(failure).isInstanceOf(OutcomeUnknownException.class);
  }

  @ParameterizedTest
  @EnumSource
  void innerRollbackIsRepeated(Route route) {
    handler = () -> insertWithLostReply(/* rollsBackFirstRun= */ true);

    runWithRetries(() -> callAndCatch(route));

    assertThat(readSettledEntries(database)).containsExactly("run 2");
  }

  @ParameterizedTest
  @EnumSource
  void unknownOutcomeThatTheCalleeCatchesAffectsOnlyARollback(Route route) throws Exception {
    handler =
        () ->
            assertThatThrownBy(
                () -> {
                  INNER_RUN_COUNT.set(0);
                  insertWithLostReply(/* rollsBackFirstRun= */ true);
                });

    transactions.runGlobal(() -> callAndCatch(route));
    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    () -> {
                      callAndCatch(route);
                      TransactionContext.getCurrent().markRollbackOnly();
                    }))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void failureAfterConfirmedInnerCommitIsARollback() {
    handler =
        () -> {
          application.getBean(RetryTest.InnerService.class).runAction(() -> {});
          throw new IllegalStateException("Intended failure");
        };

    assertThatThrownBy(() -> transactions.runGlobal(() -> callAndCatch(Route.HTTP)))
        .isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  @ExpectedToFail(
      value = "Only the response reports an inner transaction",
      withExceptions = AssertionError.class)
  void innerCommitIsNotRepeatedAfterLostResponse() {
    handler = () -> insertWithLostReply(/* rollsBackFirstRun= */ false);
    AtomicInteger attemptCount = new AtomicInteger();
    Runnable attempt =
        () -> {
          if (attemptCount.incrementAndGet() > 1) {
            callAndCatch(Route.HTTP);
            return;
          }
          // The call ends without its response, as after a read timeout.
          try (OutgoingCall call = TransactionContext.getCurrent().beginCall()) {
            HttpRequest request =
                HttpRequest.newBuilder(URI.create(Applications.getBaseUrl(application) + "/HTTP"))
                    .header(TransactionContext.TRANSACTION_ID_HEADER, call.getHeaderValue())
                    .POST(HttpRequest.BodyPublishers.noBody())
                    .build();
            HttpClient.newHttpClient()
                .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join();
          }
        };

    var unusedFailure = catchThrowable(() -> runWithRetries(attempt));

    assertThat(readSettledEntries(database)).containsExactly("run 1");
  }

  private static void runWithRetries(Runnable action) {
    IntSupplier attempt =
        () -> {
          action.run();
          return 0;
        };
    application.getBean(RetryingService.class).runAction(attempt);
  }

  private static void insertWithLostReply(boolean rollsBackFirstRun) {
    application
        .getBean(RetryTest.InnerService.class)
        .runAction(
            () -> {
              insertEntry(database, "run " + INNER_RUN_COUNT.incrementAndGet());
              if (INNER_RUN_COUNT.get() == 1) {
                RetryTest.LOST_REPLY_COUNT.set(1);
                if (rollsBackFirstRun) {
                  TransactionContext.getCurrent().markRollbackOnly();
                }
              }
            });
  }

  private static void callAndCatch(Route route) {
    switch (route) {
      case INNER_TRANSACTION -> {
        if (catchThrowable(() -> transactions.runIndependent(() -> callAndCatch(Route.HTTP)))
            != null) {
          TransactionContext.getCurrent().markRollbackOnly();
        }
      }
      case GRPC -> {
        var unused =
            catchThrowable(
                () ->
                    ClientCalls.blockingUnaryCall(
                        channel,
                        GrpcPropagationTest.METHOD,
                        CallOptions.DEFAULT,
                        StringValue.of("")));
      }
      default -> {
        RestTemplate template = new RestTemplate();
        TransactionRequestInterceptor.addTo(template);
        String url = Applications.getBaseUrl(application) + "/" + route;
        var unused = catchThrowable(() -> template.postForEntity(url, null, Void.class));
      }
    }
  }
}
