package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static dev.quorate.spring.Applications.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.AdviceMode;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.kafka.BrokerSynchronization;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalApplicationListener;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionTemplate;

/** After-commit listeners get stored events, and callbacks that cannot be stored are refused. */
class DurableEventTest {
  private static final List<Object> CALLS = new CopyOnWriteArrayList<>();
  private static final OrderPlaced ORDER = new OrderPlaced("order", Instant.ofEpochSecond(1, 2));

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  sealed interface OrderEvent {}

  record OrderPlaced(String name, Instant time) implements OrderEvent {}

  record MailRequested(int attemptCount) {}

  record Completed() {}

  record Untyped(Object value) {}

  record Cached(Runnable eviction) {}

  interface OpenEvent {}

  record Undeclared() implements OpenEvent {}

  static class Listeners {
    @TransactionalEventListener(id = "orders", condition = "#a0.name() != 'filtered'")
    public void recordOrder(OrderEvent event) {
      CALLS.add(event);
    }

    @Async
    @TransactionalEventListener
    public void sendMail(MailRequested event) {
      CALLS.add(EventDelivery.getEventId());
      if (CALLS.size() < event.attemptCount()) {
        throw new IllegalStateException("Intended failure");
      }
      insertEntry(database, "mail");
    }

    @TransactionalEventListener(
        classes = Completed.class,
        phase = TransactionPhase.AFTER_COMPLETION)
    public void recordCompletion() {
      CALLS.add(EventDelivery.getEventId() == null ? "in memory" : "stored");
    }

    @TransactionalEventListener
    public void recordUntyped(Untyped event) {
      CALLS.add(event);
    }

    @TransactionalEventListener
    public void recordOpen(OpenEvent event) {
      CALLS.add(event);
    }

    @BestEffort
    @TransactionalEventListener
    public void evictEntry(Cached event) {
      event.eviction().run();
    }
  }

  static class Closure implements TransactionSynchronization {
    @Override
    public void afterCommit() {
      CALLS.add("closure");
    }
  }

  static class LibraryClosure extends Closure {}

  @EnableAsync
  @EnableAutoConfiguration
  @Import({Transactions.class, Listeners.class})
  static class Service {}

  /** It configures the aspect, although no class is woven. */
  @EnableAsync(mode = AdviceMode.ASPECTJ)
  @EnableAutoConfiguration
  @Import({Transactions.class, Listeners.class})
  static class AspectjService {}

  @ImportAutoConfiguration(QuorateAutoConfiguration.class)
  @Import(Transactions.class)
  static class ServiceWithoutDatabase {
    @Bean
    Listeners listeners() {
      return new Listeners();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "durable-events",
            "quorate.data-source.strict=true",
            "quorate.best-effort-callbacks=" + LibraryClosure.class.getName());
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void clearCalls() {
    Applications.waitForPhaseTwo(database);
    CALLS.clear();
  }

  @Test
  void eventSharesTheBranchOfItsLocalTransaction() throws Exception {
    transactions.runGlobal(
        () -> {
          transactions.runLocal(
              () -> {
                application.publishEvent(ORDER);
                application.publishEvent(new OrderPlaced("filtered", Instant.EPOCH));
                insertEntry(database, "order");
              });
          assertThat(countRows("quorate_undo")).isOne();
          assertThat(countRows("quorate_outbox")).isOne();
        });

    waitUntilDelivered();
    assertThat(CALLS).containsExactly(ORDER);
  }

  @ParameterizedTest
  @CsvSource({"REQUIRED, false", "REQUIRED, true", "SUPPORTS, false"})
  void eventFollowsTheGlobalOutcome(String propagation, boolean isReadOnly) throws Exception {
    TransactionTemplate template = createTemplate(propagation);
    template.setReadOnly(isReadOnly);
    Transactions.Work work =
        () -> {
          template.executeWithoutResult(status -> application.publishEvent(ORDER));
          assertThat(countRows("quorate_outbox")).isOne();
        };

    transactions.runAndRollBack(work);
    waitUntilDelivered();
    assertThat(CALLS).isEmpty();
    transactions.runGlobal(work);
    waitUntilDelivered();
    assertThat(CALLS).containsExactly(ORDER);
  }

  @Test
  void failedAsynchronousListenerIsRepeatedWithTheSameId() throws Exception {
    transactions.runGlobal(() -> application.publishEvent(new MailRequested(3)));

    waitUntilDelivered();
    assertThat(CALLS).hasSize(3).containsOnly(CALLS.get(0)).hasOnlyElementsOfType(UUID.class);
    assertThat(readSettledEntries(database)).contains("mail");
  }

  @Test
  void completionListenerRunsOnceForEachOutcome() throws Exception {
    transactions.runAndRollBack(() -> application.publishEvent(new Completed()));
    transactions.runGlobalAndLocal(() -> application.publishEvent(new Completed()));

    waitUntilDelivered();
    assertThat(CALLS).containsExactly("in memory", "stored");
  }

  @Test
  void eventThatCannotBeStoredRollsBackAlthoughItsRefusalIsCaught() {
    for (Object event : List.of(new Untyped(1L), new Undeclared())) {
      transactions.assertRollback(
          () ->
              assertThatThrownBy(() -> application.publishEvent(event))
                  .hasMessageContaining("@BestEffort"));
    }
  }

  @Test
  void storedClassNameSelectsOnlyADeclaredType() throws Exception {
    transactions.runGlobal(
        () -> {
          application.publishEvent(ORDER);
          createPoolTemplate()
              .update("UPDATE quorate_outbox SET topic = ?", Untyped.class.getName());
        });

    waitUntilAsserted(
        () ->
            assertThat(
                    countRows("quorate_outbox WHERE last_failure LIKE '%The listener declares%'"))
                .isOne());
    assertThat(CALLS).isEmpty();
    createPoolTemplate().update("DELETE FROM quorate_outbox");
  }

  @Test
  void undeclaredClosureIsRefusedBeforeTheCommit() {
    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> {
                      insertEntry(database, "refused");
                      registerSynchronization(new Closure());
                    }))
        .hasMessageContaining(Closure.class.getName())
        .hasMessageContaining("@BestEffort");
    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    () ->
                        createTemplate("SUPPORTS")
                            .executeWithoutResult(
                                status -> registerSynchronization(new Closure()))))
        .hasMessageContaining("@BestEffort");

    assertThat(readSettledEntries(database)).doesNotContain("refused");
    assertThat(CALLS).isEmpty();
  }

  @Test
  void undeclaredBrokerTransactionIsRefusedAndRolledBack() {
    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> registerSynchronization(new BrokerSynchronization(CALLS::add))))
        .hasMessageContaining(BrokerSynchronization.class.getName())
        .hasMessageContaining("quorate.best-effort-callbacks");

    assertThat(CALLS).containsExactly(TransactionSynchronization.STATUS_ROLLED_BACK);
  }

  @Test
  void aspectjModeRefusesOnlyAsynchronousListeners(@TempDir Path directory) throws Exception {
    try (var service =
        Applications.startWithEntryTable(AspectjService.class, directory, "aspectj-events")) {
      Transactions initiator = service.getBean(Transactions.class);

      assertThatThrownBy(
              () -> initiator.runGlobal(() -> service.publishEvent(new MailRequested(1))))
          .hasMessageContaining("remove @Async");
      initiator.runGlobal(() -> service.publishEvent(ORDER));

      waitUntilAsserted(() -> assertThat(CALLS).containsExactly(ORDER));
    }
  }

  @Test
  void programmaticListenerIsRefused() {
    var listener = TransactionalApplicationListener.forPayload(CALLS::add);
    application.addApplicationListener(listener);
    try {
      assertThatThrownBy(
              () -> transactions.runGlobalAndLocal(() -> application.publishEvent("text")))
          .hasMessageContaining("quorate.best-effort-callbacks");
    } finally {
      application.removeApplicationListener(listener);
    }
  }

  @Test
  void bestEffortCallbacksRunOnTheInitiatorsThread() throws Exception {
    transactions.runGlobalAndLocal(
        () -> {
          application.publishEvent(new Cached(() -> CALLS.add(Thread.currentThread())));
          registerSynchronization(new LibraryClosure());
        });

    assertThat(CALLS).containsExactly("closure", Thread.currentThread());
  }

  @Test
  void serviceWithoutDatabaseAcceptsOnlyBestEffortListeners() throws Exception {
    try (var service =
        Applications.startApplication(ServiceWithoutDatabase.class, "quorate.data-source.strict")) {
      Transactions initiator = service.getBean(Transactions.class);

      assertThatThrownBy(() -> initiator.runGlobal(() -> service.publishEvent(ORDER)))
          .hasMessageContaining("no data source");
      initiator.runGlobal(() -> service.publishEvent(new Cached(() -> CALLS.add("evicted"))));
    }

    assertThat(CALLS).containsExactly("evicted");
  }

  @Test
  void shutdownDeliversTheLastEvents(@TempDir Path directory) throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "last-events")) {
      service.getBean(Transactions.class).runGlobal(() -> service.publishEvent(ORDER));
    }

    assertThat(CALLS).containsExactly(ORDER);
  }

  private static TransactionTemplate createTemplate(String propagation) {
    var template = new TransactionTemplate(application.getBean(PlatformTransactionManager.class));
    template.setPropagationBehaviorName("PROPAGATION_" + propagation);
    return template;
  }

  private static JdbcTemplate createPoolTemplate() throws SQLException {
    return new JdbcTemplate(database.unwrap(HikariDataSource.class));
  }

  private static int countRows(String source) throws SQLException {
    return createPoolTemplate().queryForObject("SELECT count(*) FROM " + source, Integer.class);
  }

  private static void waitUntilDelivered() {
    waitUntilAsserted(() -> assertThat(countRows("quorate_outbox")).isZero());
  }
}
