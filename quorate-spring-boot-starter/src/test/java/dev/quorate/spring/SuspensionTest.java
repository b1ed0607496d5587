package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.spring.HibernateTest.Account;
import dev.quorate.spring.HibernateTest.Price;
import dev.quorate.spring.LocalTransactionTest.Purchase;
import dev.quorate.spring.Transactions.Work;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.CascadeType;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.OneToOne;
import jakarta.persistence.OrderColumn;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Update;
import org.apache.ibatis.session.ExecutorType;
import org.apache.ibatis.session.SqlSessionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mybatis.spring.SqlSessionTemplate;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.jdbc.support.JdbcUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.function.ThrowingConsumer;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.server.ResponseStatusException;

/** Code outside a suspended global transaction neither flushes nor discards its buffered writes. */
class SuspensionTest {
  private static final AtomicReference<Work> HANDLER = new AtomicReference<>();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static TransactionTemplate independentTransactions;
  private static EntityManagerFactory factory;
  private static EntityManager entities;
  private static DataSource database;

  private EntityManagerHolder requestEntities;

  @EnableAutoConfiguration
  @Import({Transactions.class, CallbackAction.class, WebSecurity.class})
  @RestController
  static class Service {
    @PostMapping("/body")
    String respondWithBody() throws Exception {
      HANDLER.get().run();
      return "saved";
    }

    @PostMapping("/void")
    void respondWithoutBody() throws Exception {
      HANDLER.get().run();
    }

    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(
          Account.class.getName(),
          Purchase.class.getName(),
          Price.class.getName(),
          Cart.class.getName(),
          Invoice.class.getName());
    }
  }

  @Embeddable
  public static class CartLine {
    int quantity;
  }

  @Embeddable
  public static class Shipping {
    String city = "Bern";

    @ElementCollection(fetch = FetchType.EAGER)
    Set<String> options = new HashSet<>();
  }

  @Entity(name = "invoice")
  public static class Invoice {
    @Id String id;
    @OneToOne Cart cart;
  }

  @Entity(name = "cart")
  public static class Cart {
    @Id String id = UUID.randomUUID().toString();
    @Embedded Shipping shipping = new Shipping();

    @OneToOne(mappedBy = "cart", cascade = CascadeType.ALL)
    Invoice invoice;

    @ElementCollection(fetch = FetchType.EAGER)
    @OrderColumn
    List<CartLine> lines = new ArrayList<>(List.of(new CartLine()));

    @ElementCollection(fetch = FetchType.EAGER)
    Set<CartLine> gifts = new HashSet<>(Set.of(new CartLine()));

    @ElementCollection(fetch = FetchType.EAGER)
    Map<String, CartLine> notes = new HashMap<>(Map.of("note", new CartLine()));
  }

  interface Accounts {
    @Update("UPDATE account SET balance = balance + 10 WHERE id = 0")
    void creditAccount();
  }

  @BeforeAll
  static void startService() throws Exception {
    application =
        Applications.startApplication(
            Service.class,
            "quorate.resource-name=suspension",
            "quorate.requires-new=independent",
            "spring.autoconfigure.exclude=",
            "spring.main.web-application-type=servlet",
            "spring.jpa.hibernate.ddl-auto=update",
            "spring.datasource.url="
                + DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "suspension"));
    transactions = application.getBean(Transactions.class);
    factory = application.getBean(EntityManagerFactory.class);
    entities = application.getBean(EntityManager.class);
    database = application.getBean(DataSource.class);
    independentTransactions =
        new TransactionTemplate(application.getBean(PlatformTransactionManager.class));
    independentTransactions.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  /** This is the binding that spring.jpa.open-in-view makes for a request. */
  @BeforeEach
  void beginRequest() {
    new JdbcTemplate(database).update("INSERT INTO account (id, balance) VALUES (0, 100)");
    requestEntities = new EntityManagerHolder(factory.createEntityManager());
    TransactionSynchronizationManager.bindResource(factory, requestEntities);
  }

  @AfterEach
  void endRequest() {
    assertThat(TransactionSynchronizationManager.unbindResource(factory)).isSameAs(requestEntities);
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
    requestEntities.getEntityManager().close();
    new JdbcTemplate(database).update("DELETE FROM account");
    new JdbcTemplate(database).update("DELETE FROM entry");
  }

  static Stream<Named<ThrowingConsumer<Runnable>>> listSuspensions() {
    return Stream.of(
        Named.of(
            "NOT_SUPPORTED",
            audit -> transactions.runOutside(() -> transactions.runLocal(audit::run))),
        Named.of(
            "global REQUIRES_NEW",
            audit -> transactions.runIndependent(() -> transactions.runLocal(audit::run))),
        Named.of(
            "try of an action",
            audit ->
                application
                    .getBean(CallbackAction.class)
                    .runInTry(
                        application.getBean(TccParticipant.class),
                        () -> runInIndependentTransaction(audit))),
        Named.of("local REQUIRES_NEW", SuspensionTest::runInIndependentTransaction),
        Named.of(
            "after-commit callback of a global REQUIRES_NEW",
            audit ->
                transactions.runIndependent(
                    () -> transactions.runLocal(() -> registerAfterCommit(audit)))));
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void auditDoesNotFlushTheRequestsEntities(ThrowingConsumer<Runnable> suspension) {
    transactions.runAndRollBack(
        () -> {
          findAccount().balance += 10;
          suspension.accept(() -> insertEntry(database, "audit"));
        });

    assertThat(readSettledEntries(database)).containsExactly("audit");
    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void changeOfReturnedEntityIsMergedOrRefused(ThrowingConsumer<Runnable> suspension)
      throws Exception {
    assertCreditNeedsMerge(
        credit -> {
          AtomicReference<Account> account = new AtomicReference<>();
          suspension.accept(() -> account.set(findAccount()));
          transactions.runLocal(() -> credit.accept(account.get()));
        });
  }

  @ParameterizedTest
  @MethodSource("listSuspensions")
  void changeOfPassedEntityIsMergedOrRefused(ThrowingConsumer<Runnable> suspension)
      throws Exception {
    assertCreditNeedsMerge(
        credit -> {
          Account account = findAccount();
          suspension.accept(() -> credit.accept(account));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"list element", "set element", "map value", "embedded set", "inverse side"})
  void nestedChangeOfReturnedEntityIsRefused(String attribute) throws Exception {
    Cart stored = new Cart();
    transactions.runLocal(() -> entities.persist(stored));
    entities.clear();

    for (boolean isMergedFirst : List.of(false, true)) {
      transactions.runGlobalAndLocal(() -> findCartOutside(stored.id, isMergedFirst));
      assertThatThrownBy(
              () ->
                  transactions.runGlobalAndLocal(
                      () -> changeCart(findCartOutside(stored.id, isMergedFirst), attribute)))
          .hasMessageContaining("Cart would be lost");
    }
  }

  private static Cart findCartOutside(String id, boolean isMerged) throws Exception {
    AtomicReference<Cart> cart = new AtomicReference<>();
    transactions.runOutside(() -> cart.set(entities.find(Cart.class, id)));
    if (isMerged) {
      entities.merge(cart.get());
    }
    return cart.get();
  }

  private static void changeCart(Cart cart, String attribute) {
    switch (attribute) {
      case "list element" -> cart.lines.get(0).quantity = 5;
      case "set element" -> cart.gifts.iterator().next().quantity = 5;
      case "map value" -> cart.notes.get("note").quantity = 5;
      case "embedded set" -> cart.shipping.options.add("express");
      default -> cart.invoice = new Invoice();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"persist", "merge", "remove"})
  void callbackDoesNotWriteInTheSessionOfTheCompletingThread(String operation) throws Exception {
    Consumer<Account> write =
        account -> {
          switch (operation) {
            case "persist" -> entities.persist(new Cart());
            case "merge" -> entities.merge(new Cart());
            default -> entities.remove(account);
          }
        };
    Work completion =
        () -> {
          CompletableFuture<Account> shared = new CompletableFuture<>();
          CompletableFuture<Void> stage = shared.thenAccept(write);
          shared.complete(findAccount());
          assertThatThrownBy(stage::join).hasMessageContaining("dependent stage");
        };

    assertThatThrownBy(() -> transactions.runGlobalAndLocal(completion))
        .isInstanceOf(UnexpectedRollbackException.class);
    assertThatThrownBy(() -> TransactionContext.runLocal(() -> transactions.runLocal(completion)))
        .isInstanceOf(UnexpectedRollbackException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"find", "second find", "query"})
  void callbackDoesNotChangeAnEntityOfTheCompletingThread(String lookup) {
    CompletableFuture<Integer> shared = new CompletableFuture<>();
    var unused =
        shared.thenAccept(
            amount -> {
              if (lookup.equals("query")) {
                entities
                    .createQuery("SELECT a FROM " + Account.class.getName() + " a", Account.class)
                    .getResultList()
                    .forEach(account -> account.balance += amount);
              } else {
                findAccount().balance += amount;
              }
            });

    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> {
                      if (lookup.equals("second find")) {
                        findAccount().balance -= 1;
                      }
                      shared.complete(10);
                    }))
        .hasStackTraceContaining("dependent stage");

    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @Test
  void callbackMayReadAnEntityThatTheCompletingThreadHasChanged() throws Exception {
    CompletableFuture<Integer> shared = new CompletableFuture<>();
    CompletableFuture<Account> lookup = shared.thenApply(amount -> findAccount());

    transactions.runGlobalAndLocal(
        () -> {
          findAccount().balance -= 10;
          shared.complete(10);
        });

    assertThat(lookup).isCompleted();
    assertThat(readSettledBalance()).isEqualTo(90);
  }

  @Test
  @ExpectedToFail(
      value = "No event marks the end of a callback, so each later change counts as its own",
      withExceptions = AssertionError.class)
  void completingThreadMayChangeAnEntityThatACallbackHasRead() {
    CompletableFuture<Integer> shared = new CompletableFuture<>();
    var unused = shared.thenApply(amount -> findAccount());
    Transactions.Work debit =
        () -> {
          Account account = findAccount();
          shared.complete(10);
          account.balance -= 10;
        };

    var unusedFailure = catchThrowable(() -> transactions.runGlobalAndLocal(debit));

    assertThat(readSettledBalance()).isEqualTo(90);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing records which code has changed an entity that a callback has not loaded",
      withExceptions = AssertionError.class)
  void callbackDoesNotChangeAnEntityThatItGetsFromTheFuture() {
    CompletableFuture<Account> shared = new CompletableFuture<>();
    var unused = shared.thenAccept(account -> account.balance += 10);

    var unusedFailure =
        catchThrowable(() -> transactions.runGlobalAndLocal(() -> shared.complete(findAccount())));

    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "rollback", "failed commit"})
  void rollbackOfTheClientDetachesTheRequestsEntities(String end) throws Exception {
    QuorateClient client = application.getBean(QuorateClient.class);
    try (GlobalTransaction transaction = client.begin(Applications.TIMEOUT)) {
      transactions.runLocal(() -> findAccount().balance -= 10);
      if (end.equals("rollback")) {
        transaction.rollback();
      } else if (end.equals("failed commit")) {
        transaction.getContext().markRollbackOnly();
        assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
      }
    }
    try (GlobalTransaction transaction = client.begin(Applications.TIMEOUT)) {
      transactions.runLocal(() -> findAccount().balance -= 10);
      transaction.commit();
    }

    assertThat(readSettledBalance()).isEqualTo(90);
  }

  @Test
  void changeAfterTheGlobalTransactionIsMergedOrRefused() throws Exception {
    AtomicReference<Account> account = new AtomicReference<>();
    Work lookup = () -> transactions.runOutside(() -> account.set(findAccount()));
    transactions.runGlobal(lookup);
    transactions.runLocal(() -> {});
    assertThatThrownBy(() -> transactions.runLocal(() -> account.get().balance += 10))
        .hasStackTraceContaining("Account would be lost");
    transactions.runGlobal(lookup);
    transactions.runLocal(
        () -> {
          account.get().balance += 10;
          entities.flush();
          entities.merge(account.get());
        });
    assertThat(readSettledBalance()).isEqualTo(110);
  }

  @Test
  void unsavedEntityFailsTheRequest() {
    assertThat(requestCredit("/body", false)).isEqualTo(500);
    assertThat(requestCredit("/void", false)).isEqualTo(500);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void handlerMaySaveAnEntityAfterAnotherCommit() {
    assertThat(requestCredit("/body", true)).isEqualTo(200);
    assertThat(requestCredit("/void", true)).isEqualTo(200);
    assertThat(readSettledBalance()).isEqualTo(120);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void entityMayBeSavedAfterTheLocalTransactionThatChangedIt() throws Exception {
    Account account = findDetachedAccount();

    assertThatCode(() -> transactions.runLocal(() -> account.balance += 10))
        .doesNotThrowAnyException();
    transactions.runLocal(() -> entities.merge(account));

    assertThat(readSettledBalance()).isEqualTo(110);
  }

  @Test
  void laterLocalTransactionDoesNotCommitWithoutAnEarlierChange() {
    Work handler =
        () -> {
          findDetachedAccount().balance -= 10;
          transactions.runLocal(() -> insertEntry(database, "purchase"));
          throw new ResponseStatusException(HttpStatus.ACCEPTED);
        };
    int status = sendRequest("/body", handler);

    int purchaseCount = readSettledEntries(database).size();
    assertThat(readSettledBalance())
        .as("balance after status %d", status)
        .isEqualTo(purchaseCount == 0 ? 100 : 90);
  }

  @Test
  void laterGlobalTransactionDoesNotCommitWithoutAnEarlierChange() {
    Work handler =
        () -> {
          findDetachedAccount().balance += 10;
          transactions.runGlobalAndLocal(() -> insertEntry(database, "purchase"));
        };
    assertThat(sendRequest("/body", handler)).isEqualTo(500);
    assertThat(readSettledEntries(database)).isEmpty();
  }

  @Test
  void secondTransactionManagerRunsBesideAnUnflushedChange() throws Exception {
    var beanFactory = application.getAutowireCapableBeanFactory();
    TransactionTemplate auditTransactions =
        new TransactionTemplate(
            (PlatformTransactionManager)
                beanFactory.initializeBean(
                    new JdbcTransactionManager(new DelegatingDataSource(database)),
                    "auditManager"));
    Work credit =
        () -> {
          findAccount().balance += 10;
          auditTransactions.executeWithoutResult(status -> {});
        };

    transactions.runAndRollBack(() -> transactions.runOutside(() -> transactions.runLocal(credit)));
    TransactionSynchronizationManager.unbindResource(factory);
    try {
      transactions.runAndRollBack(
          () -> transactions.runOutside(() -> transactions.runLocal(credit)));
    } finally {
      TransactionSynchronizationManager.bindResource(factory, requestEntities);
    }

    assertThat(readSettledBalance()).isEqualTo(120);
  }

  @Test
  void manualSuspensionDoesNotFlushTheRequestsEntities() {
    assertThatThrownBy(
            () ->
                transactions.runAndFail(
                    () -> {
                      findAccount().balance += 10;
                      try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
                        transactions.runLocal(() -> insertEntry(database, "audit"));
                      }
                    }))
        .hasMessageContaining("would flush a change");
    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @Test
  void requestScopedEntityManagerOfAnotherProviderIsRefused() {
    Object key = new Object();
    EntityManager foreign =
        (EntityManager)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EntityManager.class},
                (proxy, method, arguments) ->
                    method.getReturnType() == boolean.class ? Boolean.FALSE : null);
    TransactionSynchronizationManager.bindResource(key, new EntityManagerHolder(foreign));
    try {
      assertThatThrownBy(() -> transactions.runGlobal(() -> transactions.runOutside(() -> {})))
          .hasMessageContaining("spring.jpa.open-in-view");
    } finally {
      TransactionSynchronizationManager.unbindResource(key);
    }
  }

  @Test
  void changeAfterMergeIsRefused() {
    AtomicReference<Account> account = new AtomicReference<>();

    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> {
                      transactions.runOutside(() -> account.set(findAccount()));
                      account.get().balance -= 10;
                      entities.merge(account.get());
                      account.get().balance -= 5;
                    }))
        .hasMessageContaining("Account would be lost");

    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @Test
  void changeOfReturnedCollectionIsRefused() throws Exception {
    transactions.runGlobalAndLocal(() -> entities.persist(new Price()));
    AtomicReference<Price> price = new AtomicReference<>();
    Work lookup = () -> transactions.runOutside(() -> price.set(entities.find(Price.class, 0)));

    transactions.runGlobalAndLocal(lookup);
    assertThatThrownBy(
            () ->
                transactions.runGlobalAndLocal(
                    () -> {
                      lookup.run();
                      price.get().tags.add("sale");
                    }))
        .hasMessageContaining("Price would be lost");
  }

  @Test
  void callerFlushesChangeByMethodWithoutLocalTransaction() throws Exception {
    transactions.runGlobal(
        () -> {
          Account account = findAccount();
          transactions.runOutside(() -> account.balance += 10);
          transactions.runLocal(() -> {});
        });

    assertThat(readSettledBalance()).isEqualTo(110);
  }

  @Test
  void queryDoesNotFlushTheCallersEntities() throws Exception {
    assertCreditFollowsOutcome(
        () -> {
          findAccount().balance += 10;
          transactions.runOutside(
              () ->
                  assertThat(entities.createQuery("SELECT balance FROM account").getSingleResult())
                      .isEqualTo(100));
        });
  }

  @Test
  void flushDoesNotSendTheCallersMyBatisBatch() throws Exception {
    SqlSessionTemplate session = createBatchSession();

    assertCreditFollowsOutcome(
        () -> {
          session.getMapper(Accounts.class).creditAccount();
          transactions.runOutside(session::flushStatements);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callbackDoesNotWriteInTheMyBatisBatchOfTheCompletingThread(boolean isGlobal) {
    Accounts accounts = createBatchSession().getMapper(Accounts.class);
    CompletableFuture<Boolean> shared = new CompletableFuture<>();
    CompletableFuture<Void> stage = shared.thenRun(accounts::creditAccount);
    Work completion = () -> shared.complete(true);

    var unusedFailure =
        catchThrowable(
            () -> {
              if (isGlobal) {
                transactions.runGlobalAndLocal(completion);
              } else {
                TransactionContext.runLocal(() -> transactions.runLocal(completion));
              }
            });

    assertThat(readSettledBalance()).isEqualTo(100);
    assertThatThrownBy(stage::join).hasStackTraceContaining("dependent stage");
  }

  @Test
  void completingThreadMayChangeAnEntityThatItLooksUpAfterACallback() throws Exception {
    CompletableFuture<Integer> shared = new CompletableFuture<>();
    var unused = shared.thenApply(amount -> findAccount());

    transactions.runGlobalAndLocal(
        () -> {
          shared.complete(10);
          findAccount().balance -= 10;
        });

    assertThat(readSettledBalance()).isEqualTo(90);
  }

  @Test
  void lookupAfterACallbackDoesNotAcceptItsChange() {
    CompletableFuture<Integer> shared = new CompletableFuture<>();
    var unused = shared.thenAccept(amount -> findAccount().balance += amount);
    Work completion =
        () -> {
          shared.complete(10);
          assertThat(findAccount()).isNotNull();
        };

    assertThatThrownBy(() -> transactions.runGlobalAndLocal(completion))
        .hasStackTraceContaining("dependent stage");

    assertThat(readSettledBalance()).isEqualTo(100);
  }

  @Test
  void actionAfterAJpaWriteSucceedsInAnExhaustedPool() throws Exception {
    HikariDataSource pool = database.unwrap(HikariDataSource.class);
    TccParticipant participant = application.getBean(TccParticipant.class);
    List<Connection> otherRequestConnections = new ArrayList<>();

    transactions.runGlobal(
        () -> {
          transactions.runLocal(() -> findAccount().balance -= 10);
          try {
            while (pool.getHikariPoolMXBean().getActiveConnections() < pool.getMaximumPoolSize()) {
              otherRequestConnections.add(pool.getConnection());
            }
            application.getBean(CallbackAction.class).runInTry(participant, () -> {});
          } finally {
            otherRequestConnections.forEach(JdbcUtils::closeConnection);
          }
        });

    assertThat(readSettledBalance()).isEqualTo(90);
  }

  private static SqlSessionTemplate createBatchSession() {
    SqlSessionTemplate session =
        new SqlSessionTemplate(application.getBean(SqlSessionFactory.class), ExecutorType.BATCH);
    if (!session.getConfiguration().hasMapper(Accounts.class)) {
      session.getConfiguration().addMapper(Accounts.class);
    }
    return session;
  }

  @Test
  void innerRollbackKeepsTheOuterEntitiesManaged() throws Exception {
    transactions.runGlobal(
        () -> {
          Account account = findAccount();
          assertThatThrownBy(
                  () ->
                      transactions.runIndependent(
                          () -> transactions.runAndFail(() -> findAccount().balance += 1)))
              .isInstanceOf(Transactions.IntendedFailure.class);
          independentTransactions.executeWithoutResult(TransactionStatus::setRollbackOnly);
          transactions.runLocal(() -> account.balance += 10);
        });

    assertThat(readSettledBalance()).isEqualTo(110);
  }

  private static void assertCreditNeedsMerge(ThrowingConsumer<ThrowingConsumer<Account>> work)
      throws Exception {
    transactions.runGlobal(() -> work.accept(account -> {}));
    assertThatThrownBy(
            () -> transactions.runGlobal(() -> work.accept(account -> account.balance += 10)))
        .hasMessageContaining("Account would be lost");
    assertThat(readSettledBalance()).isEqualTo(100);

    transactions.runGlobal(
        () ->
            work.accept(
                account -> {
                  account.balance += 10;
                  entities.merge(account);
                }));
    assertThat(readSettledBalance()).isEqualTo(110);
  }

  private static void assertCreditFollowsOutcome(Work credit) throws Exception {
    transactions.runAndRollBack(() -> transactions.runLocal(credit));
    assertThat(readSettledBalance()).isEqualTo(100);

    transactions.runGlobalAndLocal(credit);
    assertThat(readSettledBalance()).isEqualTo(110);
  }

  private static void runInIndependentTransaction(Runnable work) {
    independentTransactions.executeWithoutResult(status -> work.run());
  }

  private static void registerAfterCommit(Runnable work) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          @BestEffort
          public void afterCommit() {
            runInIndependentTransaction(work);
          }
        });
  }

  private static int requestCredit(String path, boolean isMerged) {
    return sendRequest(
        path,
        () -> {
          Account account = findDetachedAccount();
          account.balance += 10;
          transactions.runLocal(() -> {});
          if (isMerged) {
            transactions.runLocal(() -> entities.merge(account));
          }
        });
  }

  private static int sendRequest(String path, Work handler) {
    HANDLER.set(handler);
    return RestClient.create(Applications.getBaseUrl(application))
        .post()
        .uri(path)
        .exchangeForRequiredValue((request, response) -> response.getStatusCode().value());
  }

  private static Account findDetachedAccount() throws Exception {
    AtomicReference<Account> account = new AtomicReference<>();
    transactions.runGlobal(() -> transactions.runOutside(() -> account.set(findAccount())));
    return account.get();
  }

  private static Account findAccount() {
    return entities.find(Account.class, 0);
  }

  private static Integer readSettledBalance() {
    Applications.waitForPhaseTwo(database);
    return new JdbcTemplate(database).queryForObject("SELECT balance FROM account", Integer.class);
  }
}
