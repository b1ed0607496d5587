package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.async.TransactionalFuture;
import jakarta.servlet.http.HttpServletResponse;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.function.ThrowingConsumer;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;

/** A call has no effect before a node has verified its header, which its first reply does. */
class HeaderVerificationTest {
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
  private static final AtomicInteger VERIFICATION_COUNT = new AtomicInteger();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;
  private static volatile ThrowingConsumer<HttpServletResponse> handler;
  private static volatile boolean isClusterUnavailable;

  @EnableAutoConfiguration
  @Import({Transactions.class, WebSecurity.class})
  @RestController
  static class Service {
    @Bean
    static BeanPostProcessor verificationCounter() {
      MethodInterceptor counter =
          call -> {
            if (call.getMethod().getName().equals("verifyContext")) {
              VERIFICATION_COUNT.incrementAndGet();
              if (isClusterUnavailable) {
                throw new QuorateException(ErrorCode.UNAVAILABLE, "No leader has answered");
              }
            }
            return call.proceed();
          };
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String beanName) {
          if (!(bean instanceof QuorateClient)) {
            return bean;
          }
          ProxyFactory factory = new ProxyFactory(QuorateClient.class, counter);
          factory.setTarget(bean);
          return factory.getProxy();
        }
      };
    }

    @RequestMapping("/call")
    void handleCall(HttpServletResponse response) throws Exception {
      handler.acceptWithException(response);
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "header-verification",
            "quorate.requires-new=independent",
            "spring.main.web-application-type=servlet");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void resetVerifications() {
    VERIFICATION_COUNT.set(0);
    isClusterUnavailable = false;
  }

  @Test
  void onlyCallWithoutSignedReplySendsVerification() throws Exception {
    transactions.runGlobal(
        () -> {
          sendSignedCall(response -> Applications.insertEntry(database, "signed"));
          sendSignedCall(
              response -> new JdbcTemplate(database).queryForList("SELECT * FROM entry"));
          assertThat(VERIFICATION_COUNT).hasValue(0);
          sendSignedCall(response -> {});
          assertThat(VERIFICATION_COUNT).hasValue(1);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "error", "redirect", "exception", "write"})
  void forgedHeaderReplacesTheResponse(String kind) throws Exception {
    ThrowingConsumer<HttpServletResponse> forgedHandler =
        response -> {
          response.setHeader("Secret", "true");
          response.getWriter().print("secret");
          response.flushBuffer();
          switch (kind) {
            case "error" -> response.sendError(404);
            case "redirect" -> response.sendRedirect("/other");
            case "exception" -> throw new IllegalStateException();
            case "write" -> Applications.insertEntry(database, "forged");
            default -> {}
          }
        };

    transactions.runGlobal(() -> assertRefusal(sendForgedCall(forgedHandler), 403));

    assertThat(Applications.readSettledEntries(database)).doesNotContain("forged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"global", "local", "outside", "suspended", "suspended-global"})
  void independentWriteNeedsVerifiedHeader(String kind) throws Exception {
    transactions.runGlobal(
        () -> {
          assertRefusal(
              sendForgedCall(response -> insertIndependently(kind, "forged-" + kind)), 403);
          assertThat(sendSignedCall(response -> insertIndependently(kind, kind)).statusCode())
              .isEqualTo(200);
        });

    assertThat(Applications.readSettledEntries(database))
        .contains(kind)
        .doesNotContain("forged-" + kind);
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "rollback callback"})
  void forgedCallGivesOtherThreadsNoScope(String kind) throws Exception {
    FutureTask<Void> write = new FutureTask<>(() -> Applications.insertEntry(database, kind), null);
    TransactionSynchronization callback =
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int outcome) {
            write.run();
          }
        };
    ThrowingConsumer<HttpServletResponse> forgedHandler =
        response -> {
          if (kind.equals("task")) {
            try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
              new Thread(TransactionContext.wrap(write)).start();
            }
          } else {
            transactions.runLocal(
                () -> TransactionSynchronizationManager.registerSynchronization(callback));
          }
        };

    transactions.runGlobal(() -> assertRefusal(sendForgedCall(forgedHandler), 403));

    assertThatThrownBy(write::get).hasMessageContaining("is not verified");
    assertThat(Applications.readSettledEntries(database)).doesNotContain(kind);
  }

  @Test
  @ExpectedToFail(
      value =
          "Only a node can verify a signature, and the first request to one follows the handler's start",
      withExceptions = AssertionError.class)
  void forgedHeaderDoesNotStartMandatoryMethod() throws Exception {
    AtomicInteger runCount = new AtomicInteger();

    transactions.runGlobal(
        () -> sendForgedCall(response -> transactions.runMandatory(runCount::incrementAndGet)));

    assertThat(runCount).hasValue(0);
  }

  @Test
  void unverifiedHeaderReplacesTheResponse() {
    isClusterUnavailable = true;

    transactions.assertRollback(
        () -> assertRefusal(sendSignedCall(response -> response.getWriter().print("secret")), 503));
  }

  @Test
  void forgedCallDoesNotFollowTheCommitOfItsId() throws Exception {
    CompletableFuture<Integer> status = new CompletableFuture<>();
    TransactionalFuture<String> otherResult = new TransactionalFuture<>();
    TransactionSynchronization callback =
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int outcome) {
            status.complete(outcome);
          }
        };

    transactions.runGlobal(
        () -> {
          sendForgedCall(
              response ->
                  transactions.runLocal(
                      () -> TransactionSynchronizationManager.registerSynchronization(callback)));
          sendForgedCall(response -> otherResult.complete("forged"));
          otherResult.complete("signed");
        });

    assertThat(status.get()).isEqualTo(TransactionSynchronization.STATUS_ROLLED_BACK);
    assertThat(otherResult.get()).isEqualTo("signed");
  }

  private static void insertIndependently(String kind, String name) throws Exception {
    Transactions.Work insert = () -> Applications.insertEntry(database, name);
    switch (kind) {
      case "global" -> transactions.runIndependent(insert);
      case "outside" -> transactions.runOutside(insert);
      case "local" -> {
        TransactionTemplate template =
            new TransactionTemplate(application.getBean(PlatformTransactionManager.class));
        template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
        template.executeWithoutResult(status -> Applications.insertEntry(database, name));
      }
      default -> {
        try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
          if (kind.equals("suspended")) {
            insert.run();
          } else {
            transactions.runGlobal(insert);
          }
        }
      }
    }
  }

  private static void assertRefusal(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).isEmpty();
    assertThat(response.headers().firstValue("Secret")).isEmpty();
    assertThat(response.headers().firstValue(TransactionContext.ROLLBACK_ONLY_HEADER)).isPresent();
  }

  private static HttpResponse<String> sendSignedCall(
      ThrowingConsumer<HttpServletResponse> callHandler) throws Exception {
    try (OutgoingCall call = TransactionContext.getCurrent().beginCall()) {
      HttpResponse<String> response = sendCall(call.getHeaderValue(), callHandler);
      call.recordReceipt(
          response.headers().firstValue(TransactionContext.RECEIPT_HEADER).orElse(null));
      return response;
    }
  }

  /** The header has the id of the current transaction, and no signature. */
  private static HttpResponse<String> sendForgedCall(
      ThrowingConsumer<HttpServletResponse> callHandler) throws Exception {
    long transactionId = TransactionContext.getCurrent().getTransactionId();
    return sendCall(
        IgnoredCalls.createHeader(TransactionContext.forTransaction(transactionId)), callHandler);
  }

  private static HttpResponse<String> sendCall(
      String header, ThrowingConsumer<HttpServletResponse> callHandler) throws Exception {
    handler = callHandler;
    return HTTP_CLIENT.send(
        HttpRequest.newBuilder(URI.create(Applications.getBaseUrl(application) + "/call"))
            .header(TransactionContext.TRANSACTION_ID_HEADER, header)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
