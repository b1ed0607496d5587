package dev.quorate.spring;

import static dev.quorate.spring.Applications.TIMEOUT;
import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.spring.Transactions.IntendedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.TaskDecorator;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.DefaultTransactionDefinition;
import org.springframework.transaction.support.TransactionTemplate;
import reactor.core.publisher.Mono;

class GlobalTransactionalTest {
  private static final AtomicInteger DECORATED_TASK_COUNT = new AtomicInteger();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  @EnableAutoConfiguration
  @Import({Transactions.class, Payment.class})
  static class Service {
    @Bean
    ExecutorService jdkExecutor() {
      return Executors.newSingleThreadExecutor();
    }

    @Bean
    TaskDecorator countingDecorator() {
      return task -> {
        DECORATED_TASK_COUNT.incrementAndGet();
        return task;
      };
    }
  }

  static class Payment implements TccAction<Integer, String> {
    final List<String> calls = new CopyOnWriteArrayList<>();

    @Override
    public String getName() {
      return "payment";
    }

    @Override
    public String executeTry(String idempotencyKey, Integer amount) {
      return "authorization-" + amount;
    }

    @Override
    public void confirm(String idempotencyKey, Integer amount, String authorization) {
      calls.add("confirm " + authorization);
    }

    @Override
    public void cancel(String idempotencyKey, Integer amount, String authorization) {
      calls.add("cancel " + authorization);
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startApplication(
            Service.class,
            "spring.datasource.url=" + Applications.formatUrl(directory.resolve("service.db")),
            "spring.flyway.enabled=true",
            "spring.task.execution.mode=force",
            "spring.task.execution.pool.core-size=1",
            "quorate.resource-name=annotations",
            "quorate.requires-new=branch",
            "quorate.data-source.reservable-columns[0].table=counter",
            "quorate.data-source.reservable-columns[0].column=quantity",
            "quorate.data-source.reservable-columns[0].lower-bound=2");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @Test
  void localTransactionCommitsBeforeGlobalOne() throws Exception {
    transactions.runGlobalAndLocal(() -> insertEntry(database, "both"));

    assertThat(readSettledEntries(database)).contains("both");
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void checkedExceptionUndoesTheLocalCommit() {
    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> {
                      insertEntry(database, "checked");
                      throw new IntendedFailure();
                    }))
        .isInstanceOf(IntendedFailure.class);

    assertThat(readSettledEntries(database)).doesNotContain("checked");
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void swallowedExceptionOfInnerMethodRollsBack() {
    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    () -> {
                      insertEntry(database, "swallowed");
                      assertThatThrownBy(() -> transactions.runAndFail(() -> {}))
                          .isInstanceOf(IntendedFailure.class);
                    }))
        .isInstanceOf(TransactionRolledBackException.class);

    assertThat(readSettledEntries(database)).doesNotContain("swallowed");
  }

  @Test
  void independentAndOutsideWritesSurviveTheRollback() {
    assertThatThrownBy(
            () ->
                transactions.runAndFail(
                    () -> {
                      transactions.runIndependent(() -> insertEntry(database, "independent"));
                      transactions.runOutside(() -> insertEntry(database, "outside"));
                      transactions.runMandatory(() -> insertEntry(database, "joined"));
                    }))
        .isInstanceOf(IntendedFailure.class);

    assertThat(readSettledEntries(database))
        .contains("independent", "outside")
        .doesNotContain("joined");
  }

  @Test
  void requiresNewBranchIsUndone() {
    transactions.runAndRollBack(
        () ->
            createTemplate(TransactionDefinition.PROPAGATION_REQUIRES_NEW)
                .executeWithoutResult(status -> insertEntry(database, "new")));

    assertThat(readSettledEntries(database)).doesNotContain("new");
  }

  @Test
  void rollbackToSavepointPermitsTheCommit() throws Exception {
    transactions.runGlobalAndLocal(
        () -> {
          insertEntry(database, "outer");
          createTemplate(TransactionDefinition.PROPAGATION_NESTED)
              .executeWithoutResult(
                  status -> {
                    insertEntry(database, "nested");
                    status.setRollbackOnly();
                  });
        });

    assertThat(readSettledEntries(database)).contains("outer").doesNotContain("nested");
  }

  @Test
  void timeoutRollsBack() {
    QuorateClient client = application.getBean(QuorateClient.class);

    assertThatThrownBy(
            () ->
                transactions.runWithShortTimeout(
                    () -> {
                      long id = TransactionContext.getCurrent().getTransactionId();
                      await()
                          .atMost(TIMEOUT)
                          .until(() -> client.queryOutcome(id) != Outcome.UNDECIDED);
                    }))
        .isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  void unsafeUsesAreRefused() {
    assertThatThrownBy(() -> transactions.runLocal(() -> transactions.runGlobal(() -> {})))
        .isInstanceOf(IllegalTransactionStateException.class)
        .hasMessageContaining("inside a local one");
    assertThatThrownBy(() -> transactions.runMandatory(() -> {}))
        .hasMessageContaining("its caller has none");
    assertThatThrownBy(() -> transactions.callGlobal(() -> Mono.just(1)))
        .hasMessageContaining("unfinished");
    assertThatThrownBy(() -> transactions.callGlobal(CompletableFuture::new).get())
        .hasMessageContaining("unfinished");
  }

  @Test
  void failedFutureRollsBack() throws Exception {
    CompletableFuture<Void> result =
        transactions.callGlobal(
            () -> {
              insertEntry(database, "future");
              return CompletableFuture.failedFuture(new IntendedFailure());
            });

    assertThat(result).isCompletedExceptionally();
    assertThat(readSettledEntries(database)).doesNotContain("future");
  }

  @ParameterizedTest
  @ValueSource(strings = {"applicationTaskExecutor", "jdkExecutor"})
  void taskRunsInTheTransactionOfItsSubmitterAndLeavesNoContext(String beanName) throws Exception {
    Executor executor = application.getBean(beanName, Executor.class);

    assertThatThrownBy(
            () ->
                transactions.runAndFail(
                    () ->
                        CompletableFuture.runAsync(() -> insertEntry(database, beanName), executor)
                            .get()))
        .isInstanceOf(IntendedFailure.class);

    assertThat(readSettledEntries(database)).doesNotContain(beanName);
    assertThat(CompletableFuture.supplyAsync(TransactionContext::getCurrent, executor).get())
        .isNull();
  }

  @Test
  void applicationTaskDecoratorIsKept() throws Exception {
    int previousCount = DECORATED_TASK_COUNT.get();

    CompletableFuture.runAsync(
            () -> {}, application.getBean("applicationTaskExecutor", Executor.class))
        .get();

    assertThat(DECORATED_TASK_COUNT).hasValue(previousCount + 1);
  }

  @Test
  void reservableColumnEnforcesItsLowerBound() throws Exception {
    JdbcTemplate jdbc = new JdbcTemplate(database);
    String debit = "UPDATE counter SET quantity = quantity - ? WHERE id = 1";

    transactions.runGlobal(() -> jdbc.update(debit, 8));

    assertThatThrownBy(() -> transactions.runGlobal(() -> jdbc.update(debit, 1)))
        .rootCause()
        .hasFieldOrPropertyWithValue("SQLState", "23514");
  }

  @Test
  void actionBeanIsConfirmedOrCancelled() throws Exception {
    TccParticipant participant = application.getBean(TccParticipant.class);
    Payment payment = application.getBean(Payment.class);

    transactions.runGlobal(() -> participant.executeTry(payment, 1));
    assertThatThrownBy(() -> transactions.runAndFail(() -> participant.executeTry(payment, 2)))
        .isInstanceOf(IntendedFailure.class);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(payment.calls)
                    .containsExactlyInAnyOrder(
                        "confirm authorization-1", "cancel authorization-2"));
  }

  private static TransactionTemplate createTemplate(int propagation) {
    return new TransactionTemplate(
        application.getBean(DataSourceTransactionManager.class),
        new DefaultTransactionDefinition(propagation));
  }
}
