package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.waitForEntryCount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;
import reactor.core.publisher.Mono;

/** What an initiator's caller learns is the outcome of its whole action. */
class InitiatorOutcomeTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  private final String name = UUID.randomUUID().toString();

  @GlobalTransactional
  public interface AnnotatedRepository {
    TransactionContext findContext();
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    /** As with Spring Data, the proxy's target does not implement the interface. */
    @Bean
    AnnotatedRepository annotatedRepository() {
      ProxyFactory factory = new ProxyFactory(new Object());
      factory.addInterface(AnnotatedRepository.class);
      factory.addAdvice((MethodInterceptor) call -> TransactionContext.getCurrent());
      return (AnnotatedRepository) factory.getProxy();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "initiator-outcome");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  static Stream<Object> listDeferredResults() {
    Callable<String> callable = () -> "result";
    StreamingResponseBody body = stream -> {};
    return Stream.of(
        callable,
        new WebAsyncTask<>(callable),
        body,
        ResponseEntity.ok(body),
        ResponseEntity.ok(Mono.fromCallable(callable)));
  }

  @ParameterizedTest
  @MethodSource("listDeferredResults")
  void resultThatWouldRunAfterTheCommitIsRefused(Object result) {
    assertThatThrownBy(
            () ->
                transactions.callGlobal(
                    () -> {
                      insertEntry(database, name);
                      return result;
                    }))
        .hasMessageContaining("would run after the commit");

    waitForEntryCount(database, name, 0);
  }

  @Test
  void unknownOutcomeOfInnerTransactionIsReportedWithoutItsId() {
    OutcomeUnknownException inner =
        new OutcomeUnknownException(
            1, new QuorateException(ErrorCode.UNAVAILABLE, "Intended failure"));

    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    () -> {
                      throw inner;
                    }))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            failure ->
                assertThat(failure.getTransactionId())
                    .isEqualTo(OutcomeUnknownException.NO_TRANSACTION_ID))
        .hasCause(inner);
  }

  @Test
  void nestedRollbackRollsBackGloballyOnlyAfterAnotherEffect() throws Exception {
    TransactionTemplate nested =
        new TransactionTemplate(application.getBean(PlatformTransactionManager.class));
    nested.setPropagationBehavior(TransactionDefinition.PROPAGATION_NESTED);
    Executor executor = application.getBean("applicationTaskExecutor", Executor.class);

    transactions.runGlobalAndLocal(
        () -> {
          insertEntry(database, name);
          nested.executeWithoutResult(
              status -> {
                insertEntry(database, name + "-nested");
                status.setRollbackOnly();
              });
        });
    transactions.assertRollback(
        () ->
            transactions.runLocal(
                () ->
                    nested.executeWithoutResult(
                        status -> {
                          CompletableFuture.runAsync(
                                  () -> insertEntry(database, name + "-task"), executor)
                              .join();
                          status.setRollbackOnly();
                        })));

    waitForEntryCount(database, name + "%", 1);
  }

  @Test
  void annotatedRepositoryInterfaceBeginsTransaction() {
    assertThat(application.getBean(AnnotatedRepository.class).findContext()).isNotNull();
  }
}
