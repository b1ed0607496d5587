package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.springframework.transaction.interceptor.TransactionAspectSupport.currentTransactionStatus;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.Id;
import jakarta.persistence.PostPersist;
import jakarta.persistence.Transient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.jdbc.DataSourceBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** JPA's local transactions and their callbacks inside a global transaction. */
class LocalTransactionTest {
  private static final List<String> CALLS = new CopyOnWriteArrayList<>();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static Orders orders;
  private static DataSource database;

  @EnableAutoConfiguration
  @EnableAsync
  @Import({Transactions.class, Orders.class})
  static class Service {
    /** Lets the tests see each borrow of the wrapper. */
    @Bean
    DataSource dataSource(@Value("${spring.datasource.url}") String url) {
      return new KeyRecorder(DataSourceBuilder.create().url(url).build());
    }

    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(Purchase.class.getName());
    }
  }

  @Entity(name = "entry")
  public static class Purchase {
    @Id String name;
    @Transient Runnable insertCallback = () -> {};

    @PostPersist
    void runInsertCallback() {
      insertCallback.run();
    }
  }

  /** Records the tenant key that each thread has when it requests a connection. */
  static class KeyRecorder extends DelegatingDataSource implements AutoCloseable {
    @SuppressWarnings("ThreadLocalUsage")
    final ThreadLocal<List<Object>> keys = ThreadLocal.withInitial(ArrayList::new);

    KeyRecorder(DataSource target) {
      super(target);
    }

    @Override
    public Connection getConnection() throws SQLException {
      keys.get()
          .add(requireNonNullElse(TransactionSynchronizationManager.getResource("tenant"), ""));
      return super.getConnection();
    }

    @Override
    public void close() throws SQLException {
      unwrap(HikariDataSource.class).close();
    }
  }

  record OrderPlaced(String name) {}

  record OrderValidated(String name) {}

  static class Orders {
    @Autowired private EntityManager entities;

    @Transactional
    public Purchase savePurchase(String name) {
      Purchase purchase = new Purchase();
      purchase.name = name;
      entities.persist(purchase);
      return purchase;
    }

    @Transactional
    public void saveAndThrow(String name) {
      savePurchase(name);
      throw new IllegalStateException("Intended failure");
    }

    @Transactional(readOnly = true)
    public void readAndThrow() {
      entities.find(Purchase.class, "absent");
      throw new IllegalStateException("Intended failure");
    }

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void runSeparately(Runnable work) {
      work.run();
    }

    @Transactional(propagation = Propagation.NOT_SUPPORTED)
    public void runWithoutLocalTransaction(Transactions.Work work) throws Exception {
      work.run();
    }

    @Transactional(propagation = Propagation.SUPPORTS)
    public void runInSupports(Transactions.Work work) throws Exception {
      work.run();
    }

    @TransactionalEventListener(phase = TransactionPhase.BEFORE_COMMIT)
    public void saveValidatedPurchase(OrderValidated event) {
      insertEntry(database, event.name());
    }

    @TransactionalEventListener
    public void sendConfirmation(OrderPlaced event) {
      recordCall("confirm " + event.name());
    }

    @Async
    @TransactionalEventListener
    public void recordShipment(OrderPlaced event) {
      insertEntry(database, "shipment of " + event.name());
    }

    @TransactionalEventListener(phase = TransactionPhase.AFTER_ROLLBACK)
    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void recordFailure(OrderPlaced event) {
      recordCall("cancel " + event.name());
      savePurchase("failure of " + event.name());
    }
  }

  @BestEffort
  private static class RecordingSynchronization implements TransactionSynchronization {
    @Override
    public void afterCommit() {
      recordCall("afterCommit");
    }

    @Override
    public void afterCompletion(int status) {
      recordCall(status == STATUS_COMMITTED ? "committed" : "rolled back");
    }
  }

  @BeforeAll
  static void startService() throws Exception {
    application =
        Applications.startApplication(
            Service.class,
            "spring.autoconfigure.exclude=",
            "spring.datasource.url="
                + DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "local_transactions"),
            "spring.jpa.hibernate.ddl-auto=update",
            "quorate.requires-new=independent",
            "quorate.shared-resources=tenant",
            "quorate.hidden-resources=messages,outbox,java.util.HashMap,text,flag,marker",
            "quorate.resource-name=local-transactions");
    transactions = application.getBean(Transactions.class);
    orders = application.getBean(Orders.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @AfterEach
  void deleteEntries() {
    CALLS.clear();
    Applications.waitForPhaseTwo(database);
    new JdbcTemplate(database).update("DELETE FROM entry");
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
  }

  @Test
  void rollbackOnlyBeforeTheFlushRollsBackGlobally() {
    transactions.assertRollback(
        () -> {
          insertEntry(database, "debit");
          transactions.runLocal(
              () -> {
                orders.savePurchase("purchase");
                currentTransactionStatus().setRollbackOnly();
              });
        });

    assertThat(readSettledEntries(database)).isEmpty();
  }

  @Test
  void caughtExceptionBeforeTheFlushRollsBackGlobally() {
    transactions.assertRollback(
        () -> {
          insertEntry(database, "debit");
          saveAndCatch();
        });
    transactions.assertRollback(
        () ->
            assertThatThrownBy(() -> transactions.runLocal(LocalTransactionTest::saveAndCatch))
                .isInstanceOf(UnexpectedRollbackException.class));

    assertThat(readSettledEntries(database)).isEmpty();
  }

  @Test
  void rollbackOfReadOnlyOrIndependentTransactionPermitsTheCommit() throws Exception {
    transactions.runGlobal(
        () -> {
          assertThatThrownBy(orders::readAndThrow).hasMessage("Intended failure");
          assertThatThrownBy(() -> orders.runSeparately(() -> orders.saveAndThrow("audit")))
              .hasMessage("Intended failure");
          orders.savePurchase("purchase");
        });

    assertThat(readSettledEntries(database)).containsExactly("purchase");
  }

  @Test
  void independentTransactionsSurviveTheRollback() {
    TransactionTemplate template =
        new TransactionTemplate(application.getBean(JpaTransactionManager.class));
    template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);

    transactions.runAndRollBack(
        () -> {
          template.executeWithoutResult(status -> orders.savePurchase("template"));
          transactions.runLocal(
              () -> {
                insertEntry(database, "before");
                orders.runSeparately(() -> orders.savePurchase("annotation"));
                orders.savePurchase("after");
              });
        });

    assertThat(readSettledEntries(database)).containsExactlyInAnyOrder("template", "annotation");
  }

  @Test
  void listenersFollowTheGlobalCommit() throws Exception {
    transactions.runGlobal(LocalTransactionTest::publishEvents);

    Applications.waitUntilAsserted(
        () -> assertThat(CALLS).containsExactly("confirm local", "confirm global"));
    Applications.waitUntilAsserted(
        () ->
            assertThat(readSettledEntries(database))
                .containsExactlyInAnyOrder("shipment of local", "shipment of global"));
  }

  @Test
  void beforeCommitListenerNeedsNoLocalTransaction() throws Exception {
    transactions.runGlobal(() -> application.publishEvent(new OrderValidated("committed")));
    transactions.runAndRollBack(() -> application.publishEvent(new OrderValidated("undone")));

    assertThat(readSettledEntries(database)).containsExactly("committed");
  }

  @Test
  void newGlobalTransactionSuspendsTheLocalOne() {
    transactions.runAndRollBack(
        () ->
            transactions.runLocal(
                () -> {
                  orders.savePurchase("undone");
                  transactions.runIndependent(() -> orders.savePurchase("audit"));
                }));

    assertThat(readSettledEntries(database)).containsExactly("audit");
  }

  @Test
  void listenersFollowTheGlobalRollback() {
    transactions.runAndRollBack(LocalTransactionTest::publishEvents);

    assertThat(CALLS).containsExactly("cancel local", "cancel global");
    assertThat(readSettledEntries(database))
        .containsExactlyInAnyOrder("failure of local", "failure of global");
  }

  @Test
  void callbacksOfLocalRollbackFollowTheDecisionOutsideTheTransaction() {
    transactions.assertRollback(
        () -> {
          transactions.runLocal(
              () -> {
                registerSynchronization(new RecordingSynchronization());
                currentTransactionStatus().setRollbackOnly();
              });
          assertThat(CALLS).isEmpty();
          assertThat(TransactionContext.getCurrent()).isNotNull();
        });

    assertThat(CALLS).containsExactly("rolled back");
  }

  @Test
  void callbackOfLocalRollbackSavesInItsOwnTransaction() {
    transactions.assertRollback(
        () ->
            transactions.runLocal(
                () -> {
                  registerSynchronization(
                      new TransactionSynchronization() {
                        @Override
                        public void afterCompletion(int status) {
                          orders.savePurchase("notice");
                        }
                      });
                  currentTransactionStatus().setRollbackOnly();
                }));

    assertThat(readSettledEntries(database)).containsExactly("notice");
  }

  @Test
  void callbacksOfRollbackWithoutWritesFollowTheGlobalCommit() throws Exception {
    TransactionTemplate template =
        new TransactionTemplate(application.getBean(JpaTransactionManager.class));
    template.setReadOnly(true);
    Transactions.Work work =
        () ->
            template.executeWithoutResult(
                status -> {
                  registerSynchronization(new RecordingSynchronization());
                  status.setRollbackOnly();
                });

    transactions.runGlobal(work);
    template.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);
    transactions.runGlobal(work);

    assertThat(CALLS).containsExactly("afterCommit", "committed", "afterCommit", "committed");
  }

  @Test
  void synchronizationOfTheLastFlushFollowsTheOutcome() throws Exception {
    Transactions.Work branch =
        () ->
            orders.savePurchase("purchase").insertCallback =
                () -> registerSynchronization(new RecordingSynchronization());

    transactions.runAndRollBack(() -> transactions.runLocal(branch));
    transactions.runGlobalAndLocal(branch);

    assertThat(CALLS).containsExactly("rolled back", "afterCommit", "committed");
  }

  @Test
  void synchronizationFollowsTheCommitOfTheClientApi() throws Exception {
    try (GlobalTransaction transaction =
        application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
      transactions.runLocal(() -> bufferMessage("first"));
      transactions.runLocal(
          () -> List.of("second", "third").forEach(LocalTransactionTest::bufferMessage));
      assertThat(CALLS).isEmpty();
      transaction.commit();
    }

    Applications.waitUntilAsserted(
        () -> assertThat(CALLS).containsExactly("[first]", "[second, third]"));
  }

  @Test
  void synchronizationWithoutLocalTransactionFollowsTheOutcome() throws Exception {
    TransactionTemplate template =
        new TransactionTemplate(application.getBean(JpaTransactionManager.class));
    template.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);
    Transactions.Work work =
        () ->
            template.executeWithoutResult(
                status -> {
                  application.getBean(EntityManager.class).find(Purchase.class, "absent");
                  insertEntry(database, "purchase");
                  registerSynchronization(new RecordingSynchronization());
                });

    transactions.runAndRollBack(work);
    transactions.runGlobal(work);

    assertThat(CALLS).containsExactly("rolled back", "afterCommit", "committed");
  }

  @Test
  void localSynchronizationIsNotDeferred() throws Exception {
    transactions.runGlobal(
        () -> {
          transactions.runLocal(
              () ->
                  registerSynchronization(
                      new LocalSynchronization() {
                        @Override
                        public void afterCompletion(int status) {
                          CALLS.add("unlock");
                        }
                      }));
          assertThat(CALLS).containsExactly("unlock");
        });
  }

  @Test
  void failedCallbackDoesNotHideTheCommit() throws Exception {
    transactions.runGlobalAndLocal(
        () -> {
          registerSynchronization(
              new TransactionSynchronization() {
                @Override
                @BestEffort
                public void afterCommit() {
                  throw new IllegalStateException("Intended failure");
                }
              });
          registerSynchronization(new RecordingSynchronization());
        });

    assertThat(CALLS).containsExactly("afterCommit", "committed");
  }

  @Test
  void initiatorKeepsResourceThatPrecedesTheScopeOfItsCaller() throws Exception {
    JpaTransactionManager manager = application.getBean(JpaTransactionManager.class);
    TransactionTemplate definition = new TransactionTemplate(manager);
    definition.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);

    TransactionSynchronizationManager.bindResource("tenant", "north");
    var callerScope = manager.getTransaction(definition);
    try {
      String tenant =
          transactions.callGlobal(
              () -> String.valueOf(TransactionSynchronizationManager.getResource("tenant")));
      assertThat(tenant).isEqualTo("north");
    } finally {
      manager.commit(callerScope);
      TransactionSynchronizationManager.unbindResource("tenant");
    }
  }

  @Test
  void initiatorKeepsResourceThatIsBoundInTheScopeOfItsCaller() throws Exception {
    JpaTransactionManager manager = application.getBean(JpaTransactionManager.class);
    TransactionTemplate definition = new TransactionTemplate(manager);
    definition.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);

    var callerScope = manager.getTransaction(definition);
    TransactionSynchronizationManager.bindResource("tenant", "north");
    try {
      String tenant =
          transactions.callGlobal(
              () -> String.valueOf(TransactionSynchronizationManager.getResource("tenant")));
      assertThat(tenant).isEqualTo("north");
    } finally {
      TransactionSynchronizationManager.unbindResource("tenant");
      manager.commit(callerScope);
    }
  }

  static Stream<String> listSuspensions() {
    return Stream.of("SUPPORTS", "NOT_SUPPORTED", "REQUIRES_NEW", "independent");
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void suspensionKeepsValuesAndHidesBuffers(String suspension) throws Exception {
    record Tenant(String name, long id) {}
    record Outbox(List<String> messages) {}
    Map<String, Object> values =
        Map.of("name", "north", "id", 7L, "uuid", new UUID(1, 2), "record", new Tenant("north", 7));
    Map<String, Object> buffers =
        Map.of(
            "map",
            new HashMap<>(),
            "outbox",
            new Outbox(new ArrayList<>()),
            "text",
            new AtomicReference<>(""),
            "flag",
            true,
            "marker",
            new Object());
    Map<String, Object> resources = new HashMap<>(values);
    resources.putAll(buffers);
    Map<Object, Object> visibleResources = new HashMap<>();

    runSuspended(
        suspension,
        resources,
        /* hasBuffer= */ true,
        () -> visibleResources.putAll(TransactionSynchronizationManager.getResourceMap()));

    assertThat(visibleResources).containsAllEntriesOf(values).doesNotContainKey("messages");
    assertThat(visibleResources.keySet()).doesNotContainAnyElementsOf(buffers.keySet());
    assertThat(CALLS).containsExactly("[caller]");
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUPPORTS", "NOT_SUPPORTED", "REQUIRES_NEW"})
  void suspensionKeepsMutableKeyWithoutPossibleOwner(String suspension) throws Exception {
    assertMutableKeyIsVisible(suspension, /* hasBuffer= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void suspensionKeepsMutableKeyBesideSynchronization(String suspension) throws Exception {
    assertMutableKeyIsVisible(suspension, /* hasBuffer= */ true);
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void suspensionRefusesUndeclaredMutableResource(String suspension) {
    record Buffer(List<String> messages) {}
    for (Object resource :
        List.of(
            new AtomicReference<>("north"),
            new Buffer(new ArrayList<>()),
            true,
            new Object(),
            "undeclared")) {
      CALLS.clear();

      assertThatThrownBy(
              () ->
                  runSuspended(
                      suspension,
                      Map.of("undeclared", resource),
                      /* hasBuffer= */ true,
                      () -> recordCall("callee")))
          .hasMessageContaining("Add 'undeclared' to quorate.shared-resources");

      assertThat(CALLS).containsExactly("[caller]");
    }
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void routerSeesMutableKeyDuringSuspension(String suspension) throws Exception {
    List<String> lookupKeys = new ArrayList<>();
    class TenantRouter extends AbstractRoutingDataSource {
      @Override
      protected Object determineCurrentLookupKey() {
        String key = String.valueOf(TransactionSynchronizationManager.getResource("tenant"));
        lookupKeys.add(key);
        return key;
      }
    }
    TenantRouter router = new TenantRouter();
    router.setTargetDataSources(Map.of("north", database));
    router.setDefaultTargetDataSource(database);
    router.afterPropertiesSet();
    var bean =
        (DataSource)
            application
                .getBean(DataSourcePostProcessor.class)
                .postProcessAfterInitialization(router, "router");

    runSuspended(
        suspension,
        Map.of("tenant", new AtomicReference<>("north")),
        /* hasBuffer= */ true,
        () -> {
          new JdbcTemplate(bean).execute("SELECT 1");
          assertThat(TransactionSynchronizationManager.hasResource("messages")).isFalse();
        });

    assertThat(lookupKeys).containsOnly("north");
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void lazyTargetAndPoolSeeMutableKeyDuringSuspension(String suspension) throws Exception {
    var selector = new KeyRecorder(database);
    var bean =
        (DataSource)
            application
                .getBean(DataSourcePostProcessor.class)
                .postProcessAfterInitialization(
                    new LazyConnectionDataSourceProxy(selector), "lazy");
    var pool =
        (KeyRecorder) requireNonNull(((DelegatingDataSource) database).getTargetDataSource());
    AtomicReference<String> tenant = new AtomicReference<>("north");

    runSuspended(
        suspension,
        Map.of("tenant", tenant),
        /* hasBuffer= */ true,
        () -> {
          selector.keys.get().clear();
          pool.keys.get().clear();
          new JdbcTemplate(bean).execute("SELECT 1");
          assertThat(selector.keys.get()).containsOnly(tenant);
          assertThat(pool.keys.get()).containsOnly(tenant);
        });
  }

  private static void assertMutableKeyIsVisible(String suspension, boolean hasBuffer)
      throws Exception {
    runSuspended(
        suspension,
        Map.of("tenant", new AtomicReference<>("north")),
        hasBuffer,
        () -> assertThat(TransactionSynchronizationManager.hasResource("tenant")).isTrue());
  }

  /** Binds {@code resources} inside the caller's scope, which {@code callee} then leaves. */
  private static void runSuspended(
      String suspension, Map<String, Object> resources, boolean hasBuffer, Runnable callee)
      throws Exception {
    Transactions.Work caller =
        () -> {
          resources.forEach(TransactionSynchronizationManager::bindResource);
          if (hasBuffer) {
            bufferMessage("caller");
          }
          try {
            switch (suspension) {
              case "SUPPORTS" -> transactions.runGlobal(callee::run);
              case "NOT_SUPPORTED" -> transactions.runOutside(callee::run);
              case "REQUIRES_NEW" -> transactions.runIndependent(callee::run);
              default -> orders.runSeparately(callee);
            }
          } finally {
            resources.keySet().forEach(TransactionSynchronizationManager::unbindResource);
          }
        };
    if (suspension.equals("SUPPORTS")) {
      orders.runInSupports(caller);
    } else {
      transactions.runGlobalAndLocal(caller);
    }
  }

  @Test
  void suspensionHidesTheBufferOfItsCaller() throws Exception {
    transactions.runGlobalAndLocal(
        () -> {
          bufferMessage("before");
          transactions.runIndependent(() -> transactions.runLocal(() -> bufferMessage("inner")));
          orders.runWithoutLocalTransaction(
              () ->
                  transactions.runIndependent(
                      () -> transactions.runLocal(() -> bufferMessage("nested"))));
          bufferMessage("after");
        });

    assertThat(CALLS).containsExactly("[inner]", "[nested]", "[before, after]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suspensionHidesTheBufferOfEventListener(boolean hasLocalTransaction) throws Exception {
    Transactions.Work caller =
        () -> {
          TransactionSynchronizationManager.bindResource("outbox", new ArrayList<String>());
          try {
            application.publishEvent(new OrderPlaced("outbox"));
            transactions.runIndependent(
                () ->
                    assertThat(TransactionSynchronizationManager.hasResource("outbox")).isFalse());
          } finally {
            TransactionSynchronizationManager.unbindResource("outbox");
          }
          throw new IllegalStateException("Intended failure");
        };

    assertThatThrownBy(
            () ->
                transactions.runGlobal(
                    hasLocalTransaction ? () -> transactions.runLocal(caller) : caller))
        .hasMessage("Intended failure");
  }

  @Test
  void initiatorDoesNotShareTheBufferOfItsCaller() throws Exception {
    JpaTransactionManager manager = application.getBean(JpaTransactionManager.class);
    TransactionTemplate definition = new TransactionTemplate(manager);
    definition.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);

    var callerScope = manager.getTransaction(definition);
    try {
      bufferMessage("before");
      transactions.runAndRollBack(() -> bufferMessage("declined"));
      transactions.runGlobal(() -> bufferMessage("global"));
      transactions.runGlobalAndLocal(() -> bufferMessage("both"));
      bufferMessage("after");
    } finally {
      manager.commit(callerScope);
    }

    assertThat(CALLS).containsExactly("[declined]", "[global]", "[both]", "[before, after]");
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
  }

  @Test
  void synchronizationInScopeOfCallerFollowsTheOutcome() throws Exception {
    JpaTransactionManager manager = application.getBean(JpaTransactionManager.class);
    TransactionTemplate definition = new TransactionTemplate(manager);
    definition.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);
    Transactions.Work work =
        () -> {
          application.getBean(EntityManager.class).find(Purchase.class, "absent");
          insertEntry(database, "purchase");
          registerSynchronization(new RecordingSynchronization());
        };

    var callerScope = manager.getTransaction(definition);
    try {
      application.getBean(EntityManager.class).find(Purchase.class, "absent");
      transactions.runAndRollBack(work);
      transactions.runGlobal(work);
    } finally {
      manager.commit(callerScope);
    }

    assertThat(CALLS).containsExactly("rolled back", "afterCommit", "committed");
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
  }

  /** Collects the messages of a local transaction in a resource, as many libraries do. */
  @SuppressWarnings("unchecked")
  private static void bufferMessage(String message) {
    if (!TransactionSynchronizationManager.hasResource("messages")) {
      TransactionSynchronizationManager.bindResource("messages", new ArrayList<String>());
      registerSynchronization(
          new TransactionSynchronization() {
            @Override
            @BestEffort
            public void afterCompletion(int status) {
              recordCall(TransactionSynchronizationManager.unbindResource("messages").toString());
            }
          });
    }
    ((List<String>) TransactionSynchronizationManager.getResource("messages")).add(message);
  }

  private static void publishEvents() throws Exception {
    transactions.runLocal(() -> application.publishEvent(new OrderPlaced("local")));
    application.publishEvent(new OrderPlaced("global"));
    assertThat(CALLS).isEmpty();
  }

  private static void saveAndCatch() {
    assertThatThrownBy(() -> orders.saveAndThrow("purchase")).hasMessage("Intended failure");
  }

  private static void recordCall(String name) {
    CALLS.add(TransactionContext.getCurrent() == null ? name : name + " in a global transaction");
  }
}
