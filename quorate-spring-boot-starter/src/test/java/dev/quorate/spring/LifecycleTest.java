package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.ConfirmOnlyAction;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.jdbc.init.DataSourceScriptDatabaseInitializer;
import org.springframework.boot.sql.init.DatabaseInitializationSettings;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.event.EventListener;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionTemplate;
import org.sqlite.SQLiteConnection;

/** The startup, later changes and the shutdown of an application. */
class LifecycleTest {
  @TempDir private Path directory;

  record LabelRequested() {}

  record OrderCommitted() {}

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {}

  static class LabelAction implements ConfirmOnlyAction<String> {
    final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    final CompletableFuture<Boolean> label = new CompletableFuture<>();
    @Autowired private ApplicationEventPublisher events;

    @Override
    public String getName() {
      return "label";
    }

    @Override
    public void confirm(String idempotencyKey, String request) {
      events.publishEvent(new LabelRequested());
      confirmation.complete(true);
    }

    @EventListener(LabelRequested.class)
    public void printLabel() {
      label.complete(true);
    }
  }

  @Import({Service.class, LabelAction.class})
  static class SlowlyStartingService {
    @Bean
    InitializingBean pendingConfirm(
        QuorateClient client, TccParticipant participant, LabelAction action) {
      return () -> {
        try (GlobalTransaction transaction = client.begin(Applications.TIMEOUT)) {
          participant.confirmAfterCommit(action, "request");
          transaction.commit();
        }
        action.confirmation.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
      };
    }
  }

  static class Receipts {
    static final CompletableFuture<Boolean> RECEIPT = new CompletableFuture<>();

    @Async
    @BestEffort
    @TransactionalEventListener(OrderCommitted.class)
    public void storeReceipt() {
      RECEIPT.completeOnTimeout(true, 1, TimeUnit.SECONDS).join();
    }
  }

  @EnableAsync
  @Import({Service.class, Receipts.class})
  static class NotifyingService {
    @Bean
    SimpleAsyncTaskExecutor taskExecutor() {
      return new SimpleAsyncTaskExecutor();
    }
  }

  static class Migration extends DataSourceScriptDatabaseInitializer {
    Connection session;

    Migration(DataSource source) {
      super(source, new DatabaseInitializationSettings());
    }

    @Override
    public void afterPropertiesSet() throws SQLException {
      try (Connection connection = getDataSource().getConnection()) {
        session = connection.unwrap(SQLiteConnection.class);
      }
    }
  }

  @Import({Service.class, Migration.class})
  static class MigratingService {}

  static class Router extends AbstractRoutingDataSource {
    @Override
    protected Object determineCurrentLookupKey() {
      return "tenant";
    }
  }

  @Test
  void confirmFollowsTheRegistrationOfEventListeners() {
    try (var service =
        Applications.startWithEntryTable(SlowlyStartingService.class, directory, "slow-start")) {
      assertThat(service.getBean(LabelAction.class).label).succeedsWithin(Applications.TIMEOUT);
    }
  }

  @Test
  void shutdownWaitsForAsynchronousListener() throws Exception {
    try (var service =
        Applications.startWithEntryTable(NotifyingService.class, directory, "notifying")) {
      service
          .getBean(Transactions.class)
          .runGlobal(() -> service.publishEvent(new OrderCommitted()));
    }

    assertThat(Receipts.RECEIPT).isCompleted();
  }

  @Test
  void sessionOfMigrationIsNotLentAgain() {
    try (var service =
        Applications.startWithEntryTable(MigratingService.class, directory, "migration-session")) {
      Connection session = service.getBean(Migration.class).session;

      Applications.waitUntilAsserted(() -> assertThat(session.isClosed()).isTrue());
    }
  }

  @Test
  void unwrappedTargetOfRouterIsRefused() throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "router")) {
      DataSourcePostProcessor postProcessor = service.getBean(DataSourcePostProcessor.class);
      Transactions transactions = service.getBean(Transactions.class);
      DataSource unwrapped =
          new DriverManagerDataSource(Applications.formatUrl(directory.resolve("router.db")));
      Router router = new Router();
      router.setTargetDataSources(Map.of("tenant", service.getBean(DataSource.class)));
      router.afterPropertiesSet();
      DataSource bean = (DataSource) postProcessor.postProcessAfterInitialization(router, "router");
      transactions.runGlobal(() -> insertEntry(bean, "wrapped"));

      router.setTargetDataSources(Map.of());
      router.setDefaultTargetDataSource(unwrapped);
      router.afterPropertiesSet();

      transactions.assertRollback(
          () ->
              assertThatThrownBy(() -> insertEntry(bean, "unwrapped"))
                  .hasStackTraceContaining("cannot be undone"));
      assertThatThrownBy(() -> postProcessor.postProcessAfterInitialization(router, "router"))
          .hasMessageContaining("declare each target as a bean");
    }
  }

  @Test
  void replacedTargetOfDelegatingDataSourceIsVerified() throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "delegate")) {
      DataSourcePostProcessor postProcessor = service.getBean(DataSourcePostProcessor.class);
      Transactions transactions = service.getBean(Transactions.class);
      DataSource wrapped = service.getBean(DataSource.class);
      DataSource unwrapped =
          new DriverManagerDataSource(Applications.formatUrl(directory.resolve("delegate.db")));
      for (DataSource source :
          List.of(
              new DelegatingDataSource(wrapped),
              new LazyConnectionDataSourceProxy(wrapped),
              new TransactionAwareDataSourceProxy(wrapped))) {
        var bean =
            (DelegatingDataSource) postProcessor.postProcessAfterInitialization(source, "proxy");
        transactions.runGlobal(() -> insertEntry(bean, source.getClass().getSimpleName()));
        transactions.runAndRollBack(() -> insertEntry(bean, "undone"));
        bean.setTargetDataSource(unwrapped);
        transactions.assertRollback(
            () ->
                assertThatThrownBy(() -> insertEntry(bean, "unwrapped"))
                    .hasStackTraceContaining("cannot be undone"));
      }
      assertThat(Applications.readSettledEntries(wrapped))
          .hasSize(3)
          .doesNotContain("undone", "unwrapped");

      LazyConnectionDataSourceProxy lazySource = new LazyConnectionDataSourceProxy(wrapped);
      lazySource.setReadOnlyDataSource(unwrapped);
      var bean = (DataSource) postProcessor.postProcessAfterInitialization(lazySource, "proxy");
      transactions.runGlobal(
          () -> {
            try (Connection replica = bean.getConnection()) {
              replica.setReadOnly(true);
              replica.createStatement().close();
            }
          });
    }
  }

  @Test
  void transactionAwareProxyUsesTheGuardOfItsTarget() throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "aware")) {
      DataSourcePostProcessor postProcessor = service.getBean(DataSourcePostProcessor.class);
      Transactions transactions = service.getBean(Transactions.class);
      DataSource unwrapped =
          new DriverManagerDataSource(Applications.formatUrl(directory.resolve("aware.db")));
      var lazySource = new LazyConnectionDataSourceProxy(service.getBean(DataSource.class));
      lazySource.setReadOnlyDataSource(unwrapped);
      var lazyBean = (DataSource) postProcessor.postProcessAfterInitialization(lazySource, "lazy");
      var awareBean =
          (DataSource)
              postProcessor.postProcessAfterInitialization(
                  new TransactionAwareDataSourceProxy(lazyBean), "aware");
      var readOnlyTemplate = new TransactionTemplate(new JdbcTransactionManager(lazyBean));
      readOnlyTemplate.setReadOnly(true);
      Transactions.Work query =
          () ->
              readOnlyTemplate.executeWithoutResult(
                  status -> new JdbcTemplate(awareBean).execute("SELECT name FROM entry"));

      assertThatCode(() -> transactions.runGlobal(query)).doesNotThrowAnyException();

      lazySource.setTargetDataSource(unwrapped);
      try (Connection connection = awareBean.getConnection()) {
        connection.createStatement().close();
        transactions.assertRollback(
            () ->
                assertThatThrownBy(connection::createStatement)
                    .hasStackTraceContaining("cannot be undone"));
      }
    }
  }

  @Test
  void connectionOfRouterWithOwnLookupIsVerified() throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "lookup")) {
      Transactions transactions = service.getBean(Transactions.class);
      DataSource wrapped = service.getBean(DataSource.class);
      DataSource unwrapped =
          new DriverManagerDataSource(Applications.formatUrl(directory.resolve("lookup.db")));
      AtomicReference<DataSource> target = new AtomicReference<>();
      Router router =
          new Router() {
            @Override
            protected DataSource determineTargetDataSource() {
              return target.get();
            }
          };
      router.setTargetDataSources(Map.of());
      router.afterPropertiesSet();
      DataSource bean =
          (DataSource)
              service
                  .getBean(DataSourcePostProcessor.class)
                  .postProcessAfterInitialization(router, "router");

      target.set(new LazyConnectionDataSourceProxy(wrapped));
      transactions.runGlobal(() -> insertEntry(bean, "lazy"));
      for (DataSource source : List.of(unwrapped, new LazyConnectionDataSourceProxy(unwrapped))) {
        target.set(source);
        transactions.assertRollback(
            () ->
                assertThatThrownBy(() -> insertEntry(bean, "unwrapped"))
                    .hasStackTraceContaining("cannot be undone"));
        try (Connection earlier = bean.getConnection()) {
          transactions.assertRollback(
              () ->
                  assertThatThrownBy(earlier::createStatement)
                      .hasMessageContaining("cannot be undone"));
        }
      }
      insertEntry(bean, "local");

      assertThat(Applications.readSettledEntries(wrapped)).containsExactly("lazy", "local");
    }
  }
}
