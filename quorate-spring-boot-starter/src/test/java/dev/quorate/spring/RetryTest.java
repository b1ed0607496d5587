package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import io.github.resilience4j.retry.annotation.Retry;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.retry.annotation.Backoff;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.retry.annotation.Retryable;
import org.springframework.transaction.annotation.Transactional;

/** Each attempt of a retried method is a global transaction of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RetryTest {
  static final AtomicInteger LOST_REPLY_COUNT = new AtomicInteger();

  private ConfigurableApplicationContext application;
  private DataSource database;
  private int innerCallCount;

  /** Runs an action up to three times. */
  interface RetryingService {
    int runAction(IntSupplier action);
  }

  static class SpringRetryService implements RetryingService {
    @Override
    @Retryable(backoff = @Backoff(delay = 1))
    @GlobalTransactional
    @Transactional
    public int runAction(IntSupplier action) {
      return action.getAsInt();
    }
  }

  static class Resilience4jService implements RetryingService {
    @Override
    @Retry(name = "action")
    @GlobalTransactional
    public int runAction(IntSupplier action) {
      return action.getAsInt();
    }
  }

  static class InnerService {
    @GlobalTransactional(propagation = GlobalTransactional.Propagation.REQUIRES_NEW)
    public void runAction(Runnable action) {
      action.run();
    }
  }

  /** Its client loses the next {@link #LOST_REPLY_COUNT} replies to commit requests. */
  @EnableAutoConfiguration
  @Import(InnerService.class)
  static class UnreliableClient {
    @Bean
    QuorateClient quorateClient() {
      QuorateClient client =
          QuorateClient.connect(
              ClientConfig.builder()
                  .setSeeds(List.of(DevelopmentCluster.SEED))
                  .setBeginTimeout(Applications.TIMEOUT)
                  .setRequestTimeout(Applications.TIMEOUT)
                  .build());
      return (QuorateClient)
          createProxy(
              client,
              call -> {
                Object result = call.proceed();
                return result instanceof GlobalTransaction transaction
                    ? dropReplies(transaction)
                    : result;
              });
    }

    private static Object dropReplies(GlobalTransaction transaction) {
      return createProxy(
          transaction,
          call -> {
            if (!call.getMethod().getName().equals("commit")
                || LOST_REPLY_COUNT.getAndDecrement() <= 0) {
              return call.proceed();
            }
            throw new OutcomeUnknownException(
                transaction.getId(),
                new QuorateException(
                    ErrorCode.UNAVAILABLE, "Lost reply", catchThrowable(transaction::commit)));
          });
    }

    private static Object createProxy(Object target, MethodInterceptor interceptor) {
      ProxyFactory factory = new ProxyFactory(target);
      factory.addAdvice(interceptor);
      return factory.getProxy();
    }
  }

  @EnableRetry
  @Import({UnreliableClient.class, SpringRetryService.class, Resilience4jService.class})
  static class RetryLibraries {}

  Class<?> getConfiguration() {
    return RetryLibraries.class;
  }

  @BeforeAll
  void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            getConfiguration(),
            directory,
            getConfiguration().getSimpleName(),
            "spring.main.web-application-type=servlet",
            "resilience4j.retry.instances.action.wait-duration=10ms");
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  void stopService() {
    application.close();
  }

  @AfterEach
  void deleteEntries() {
    innerCallCount = 0;
    new JdbcTemplate(database).update("DELETE FROM entry");
  }

  Iterable<RetryingService> listServices() {
    return application.getBeansOfType(RetryingService.class).values();
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void failedAttemptIsUndone(RetryingService service) {
    assertOnlyCommittedAttempt(
        2,
        service,
        () -> {
          throw new IllegalStateException("Intended failure");
        });
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void commitWithLostRepliesIsNotRepeated(RetryingService service) {
    assertOnlyCommittedAttempt(1, service, () -> LOST_REPLY_COUNT.set(2));
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void rollbackWithLostReplyIsRepeated(RetryingService service) {
    assertOnlyCommittedAttempt(
        2,
        service,
        () -> {
          LOST_REPLY_COUNT.set(1);
          TransactionContext.getCurrent().markRollbackOnly();
        });
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void confirmedCommitSendsItsDeferredOutput(RetryingService service) throws Exception {
    MockHttpServletResponse response = new MockHttpServletResponse();

    application
        .getBean("quorateTransactionFilter", FilterRegistrationBean.class)
        .getFilter()
        .doFilter(
            new MockHttpServletRequest(),
            response,
            (request, wrapped) ->
                service.runAction(
                    () -> {
                      LOST_REPLY_COUNT.set(2);
                      return writeReceipt(wrapped);
                    }));

    assertThat(response.getContentAsString()).isEqualTo("receipt");
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void innerCommitWithLostReplyIsNotRepeated(RetryingService service) {
    assertThatThrownBy(() -> service.runAction(this::insertWithLostReply))
        .isInstanceOf(OutcomeUnknownException.class);

    assertThat(readSettledEntries(database)).containsExactly("inner");
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void rollbackAfterCaughtUnknownOutcomeIsNotRepeated(RetryingService service) {
    IntSupplier action =
        () -> {
          assertThatThrownBy(this::insertWithLostReply).isInstanceOf(OutcomeUnknownException.class);
          TransactionContext.getCurrent().markRollbackOnly();
          return 0;
        };

    assertThatThrownBy(() -> service.runAction(action)).isInstanceOf(OutcomeUnknownException.class);

    assertThat(readSettledEntries(database)).containsExactly("inner");
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void outerTransactionCommitsAfterCaughtUnknownOutcome(RetryingService service) {
    service.runAction(
        () -> {
          assertThatThrownBy(this::insertWithLostReply).isInstanceOf(OutcomeUnknownException.class);
          insertEntry(database, "outer");
          return 0;
        });

    assertThat(readSettledEntries(database)).containsExactlyInAnyOrder("inner", "outer");
  }

  @ParameterizedTest
  @MethodSource("listServices")
  void innerRollbackWithLostReplyIsRepeated(RetryingService service) {
    assertOnlyCommittedAttempt(
        2,
        service,
        () ->
            application
                .getBean(InnerService.class)
                .runAction(
                    () -> {
                      LOST_REPLY_COUNT.set(1);
                      TransactionContext.getCurrent().markRollbackOnly();
                    }));
  }

  @Test
  void repeatedCommitOfClientTransactionSendsItsOutputOnce() throws Exception {
    MockHttpServletResponse response = repeatCommitInRequest(GlobalTransaction::commit);

    assertThat(response.getStatus()).isEqualTo(201);
    assertThat(response.getHeaders("X-Order")).containsExactly("1");
    assertThat(response.getContentAsString()).isEqualTo("receipt");
  }

  @Test
  void repeatedCommitThatCannotRestoreItsOutputReportsNoSuccess() throws Exception {
    MockHttpServletResponse response =
        repeatCommitInRequest(transaction -> transaction.commitAsync().join());

    assertThat(response.getStatus()).isEqualTo(504);
  }

  private MockHttpServletResponse repeatCommitInRequest(Consumer<GlobalTransaction> repeatedCommit)
      throws Exception {
    MockHttpServletResponse response = new MockHttpServletResponse();
    QuorateClient client = application.getBean(QuorateClient.class);
    application
        .getBean("quorateTransactionFilter", FilterRegistrationBean.class)
        .getFilter()
        .doFilter(
            new MockHttpServletRequest(),
            response,
            (request, wrapped) -> {
              try (GlobalTransaction transaction = client.begin(Applications.TIMEOUT)) {
                ((HttpServletResponse) wrapped).setStatus(201);
                ((HttpServletResponse) wrapped).addHeader("X-Order", "1");
                writeReceipt(wrapped);
                LOST_REPLY_COUNT.set(1);
                assertThatThrownBy(transaction::commit).isInstanceOf(OutcomeUnknownException.class);
                repeatedCommit.accept(transaction);
                repeatedCommit.accept(transaction);
              }
            });
    return response;
  }

  private int insertWithLostReply() {
    application
        .getBean(InnerService.class)
        .runAction(
            () -> {
              insertEntry(database, "inner" + (innerCallCount++ == 0 ? "" : innerCallCount));
              LOST_REPLY_COUNT.set(1);
            });
    return 0;
  }

  private static int writeReceipt(ServletResponse response) {
    try {
      response.getOutputStream().print("receipt");
      return 0;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void assertOnlyCommittedAttempt(
      int expectedAttempt, RetryingService service, Runnable firstAttemptFault) {
    AtomicInteger attemptCount = new AtomicInteger();

    int result =
        service.runAction(
            () -> {
              insertEntry(database, "attempt " + attemptCount.incrementAndGet());
              if (attemptCount.get() == 1) {
                firstAttemptFault.run();
              }
              return attemptCount.get();
            });

    assertThat(result).isEqualTo(expectedAttempt);
    assertThat(readSettledEntries(database)).containsExactly("attempt " + expectedAttempt);
  }
}
