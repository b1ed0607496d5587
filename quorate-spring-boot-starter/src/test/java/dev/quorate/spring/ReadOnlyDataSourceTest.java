package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import dev.quorate.testdatabases.DatabaseProduct;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Data sources that route reads to a replica, which here is a second pool of the primary. */
class ReadOnlyDataSourceTest {
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";
  private static final String INSERT = "INSERT INTO debit VALUES (1)";
  private static final String REPLICA_PROBE =
      "SELECT (current_setting('application_name') = 'replica')::int";

  private static final AtomicInteger REPLICA_BORROW_COUNT = new AtomicInteger();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static JdbcTemplate bare;
  private static HikariDataSource replicaPool;
  private static DataSource proxy;

  @BeforeAll
  static void startService() throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "read_only_source");
    bare = new JdbcTemplate(new DriverManagerDataSource(url));
    bare.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity int)");
    bare.execute("INSERT INTO stock VALUES (1, 10)");
    bare.execute("CREATE TABLE debit (cents int PRIMARY KEY)");
    bare.execute("CREATE PROCEDURE insert_debit() LANGUAGE sql AS '" + INSERT + "'");
    bare.execute(
        "CREATE FUNCTION add_debit() RETURNS int LANGUAGE sql AS '" + INSERT + "; SELECT 1'");
    application =
        Applications.startApplication(
            LifecycleTest.Service.class,
            "spring.datasource.url=" + url,
            "quorate.resource-name=read-only-source",
            "quorate.data-source.lock-wait-timeout=1s");
    transactions = application.getBean(Transactions.class);
    replicaPool = new HikariDataSource();
    replicaPool.setJdbcUrl(url + "&ApplicationName=replica");
    var lazySource = new LazyConnectionDataSourceProxy(application.getBean(DataSource.class));
    lazySource.setReadOnlyDataSource(replicaPool);
    proxy = processBean(lazySource);
  }

  @AfterAll
  static void stopService() {
    application.close();
    replicaPool.close();
  }

  @AfterEach
  void assertNothingIsWritten() {
    Applications.waitForPhaseTwo(bare.getDataSource());
    assertThat(bare.queryForList("SELECT * FROM debit")).isEmpty();
    assertThat(bare.queryForObject(READ, Integer.class)).isEqualTo(10);
  }

  @Test
  void readOnlyConnectionReachesTheReplicaOnlyOutsideGlobalTransactions() throws Exception {
    assertThat(queryReadOnly(proxy, REPLICA_PROBE)).isOne();
    assertThat(transactions.callGlobal(() -> queryReadOnly(proxy, REPLICA_PROBE))).isZero();
  }

  @Test
  void undecidedValueOfReadOnlyConnectionIsNotCommittedAfterItsUndo() {
    GlobalTransaction writer = prepareWrite();
    Transactions.Work copy =
        () -> {
          int quantity = queryReadOnly(proxy, READ);
          assertThat(quantity).isEqualTo(7);
          writer.rollbackAsync().join();
          Applications.waitForPhaseTwo(bare.getDataSource());
          new JdbcTemplate(proxy).update("INSERT INTO debit VALUES (?)", quantity);
        };

    assertThatThrownBy(() -> transactions.runGlobal(copy)).hasStackTraceContaining("undone");
  }

  @Test
  void localQueryOnReplicaReturnsNoUndecidedValue() throws Exception {
    var laterProxy =
        (LazyConnectionDataSourceProxy)
            processBean(new LazyConnectionDataSourceProxy(application.getBean(DataSource.class)));
    laterProxy.setReadOnlyDataSource(replicaPool);
    GlobalTransaction writer = prepareWrite();
    try {
      for (DataSource source : List.of(proxy, laterProxy)) {
        assertThatThrownBy(() -> queryReadOnly(source, READ))
            .hasFieldOrPropertyWithValue("SQLState", "40001");
      }
    } finally {
      writer.rollback();
    }
    Applications.waitForPhaseTwo(bare.getDataSource());

    assertThat(queryReadOnly(proxy, READ)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('transaction_' || 'read_only', NULL, true), add_debit()",
        "RESET transaction_read_only; SELECT add_debit()",
        "COMMIT; SELECT add_debit()",
        "SELECT add_debit()",
        "CALL insert_debit()",
        "DO 'BEGIN PERFORM add_debit(); END'",
        "SELECT 1 INTO debit_copy",
        INSERT,
        INSERT + " RETURNING cents"
      })
  void writeOnReadOnlyConnectionDoesNotSurviveTheRollback(String sql) {
    for (boolean isAutoCommit : List.of(true, false)) {
      Transactions.Work write =
          () -> {
            try (Connection connection = proxy.getConnection()) {
              connection.setReadOnly(true);
              connection.setAutoCommit(isAutoCommit);
              connection.createStatement().execute(sql);
              connection.setAutoCommit(true);
            }
          };

      assertThatThrownBy(() -> transactions.runAndFail(write))
          .isInstanceOfAny(SQLException.class, Transactions.IntendedFailure.class);
    }
    assertThat(bare.queryForObject("SELECT to_regclass('debit_copy')", String.class)).isNull();
  }

  /** With open-in-view, Hibernate keeps the connection after a read-only local transaction. */
  @Test
  void replicaConnectionThatPrecedesTheGlobalTransactionIsRefused() throws Exception {
    try (Connection connection = proxy.getConnection()) {
      connection.setReadOnly(true);
      assertThat(queryInt(connection, REPLICA_PROBE)).isOne();
      connection.setReadOnly(false);

      assertEveryStatementIsRefused(connection, "spring.jpa.open-in-view");
      assertThat(queryInt(connection, READ)).isEqualTo(10);
    }
  }

  @Test
  void unwrappedConnectionOfRouterIsRefused() throws Exception {
    AbstractRoutingDataSource router = new UnregisteredTargetRouter();
    router.setTargetDataSources(Map.of());
    router.setDefaultTargetDataSource(application.getBean(DataSource.class));
    router.afterPropertiesSet();

    try (Connection connection = processBean(router).getConnection()) {
      assertEveryStatementIsRefused(connection, "cannot be undone");
      ResultSet rows =
          connection
              .createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
              .executeQuery("SELECT * FROM stock");
      rows.next();
      transactions.assertRollback(
          () -> assertThatThrownBy(rows::deleteRow).hasMessageContaining("cannot be undone"));
    }
  }

  @Test
  void routerAcceptsDeclaredReplica(@TempDir Path directory) throws Exception {
    try (var service =
        Applications.startWithEntryTable(
            RoutingService.class,
            directory,
            "routed",
            "spring.datasource.url="
                + Applications.formatUrl(directory.resolve("routed.db"))
                + "&jdbc.explicit_readonly=true",
            "quorate.data-source.strict",
            "quorate.data-sources.writer.resource-name=routed",
            "quorate.data-sources.reader.replica-of=writer")) {
      assertReplicaServesOnlyLocalReads(service);
    }
  }

  @Test
  void lazyProxyWhoseTargetsAreNoBeansUsesItsReplica(@TempDir Path directory) throws Exception {
    try (var service = Applications.startWithEntryTable(LazyService.class, directory, "lazy")) {
      assertReplicaServesOnlyLocalReads(service);
    }
  }

  @Test
  void lazyProxyAboveRouterWithUnwrappedTargetIsRefused() {
    AbstractRoutingDataSource router = new ReadOnlyRouter();
    router.setTargetDataSources(Map.of(true, replicaPool));
    router.afterPropertiesSet();

    assertThatThrownBy(() -> processBean(new LazyConnectionDataSourceProxy(router)))
        .hasMessageContaining("set replica-of");
  }

  @Test
  void serviceThatStartsWithoutCoordinatorServesQueries(@TempDir Path directory) throws Exception {
    try (var service = Applications.startWithEntryTable(LazyService.class, directory, "deferred")) {
      DataSource source = service.getBean(DataSource.class);
      service
          .getBean(Transactions.class)
          .runGlobal(() -> Applications.insertEntry(source, "committed"));
      Applications.waitForPhaseTwo(source);
    }

    try (var silentNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var service =
            Applications.startWithEntryTable(
                LazyService.class,
                directory,
                "deferred",
                "quorate.seeds=127.0.0.1:" + silentNode.getLocalPort(),
                "quorate.client.connect-timeout=100ms",
                "quorate.start-without-coordinator=true")) {
      DataSource source = service.getBean(DataSource.class);
      assertThat(Applications.readSettledEntries(source)).containsExactly("committed");
      assertThat(queryReadOnly(source, "SELECT length(name) FROM entry")).isEqualTo(9);
    }
  }

  private static void assertReplicaServesOnlyLocalReads(ConfigurableApplicationContext service)
      throws Exception {
    DataSource source = service.getBean(DataSource.class);
    Transactions serviceTransactions = service.getBean(Transactions.class);
    var readOnlyTemplate = new TransactionTemplate(new JdbcTransactionManager(source));
    readOnlyTemplate.setReadOnly(true);
    Transactions.Work query =
        () ->
            readOnlyTemplate.executeWithoutResult(
                status ->
                    assertThat(
                            new JdbcTemplate(source)
                                .queryForList("SELECT name FROM entry", String.class))
                        .containsExactly("committed"));
    serviceTransactions.runGlobal(() -> Applications.insertEntry(source, "committed"));
    serviceTransactions.runAndRollBack(() -> Applications.insertEntry(source, "undone"));
    Applications.waitForPhaseTwo(source);
    REPLICA_BORROW_COUNT.set(0);

    serviceTransactions.runGlobal(query);
    assertThat(REPLICA_BORROW_COUNT).hasValue(0);
    query.run();
    assertThat(REPLICA_BORROW_COUNT).hasPositiveValue();
  }

  private static void assertEveryStatementIsRefused(Connection connection, String expectedMessage)
      throws SQLException {
    Statement statement = connection.createStatement();
    statement.addBatch(INSERT);
    PreparedStatement query = connection.prepareStatement(READ);
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            query::executeQuery,
            statement::executeBatch,
            () -> statement.execute(INSERT),
            () -> connection.prepareCall("CALL insert_debit()").execute(),
            () -> connection.createStatement().execute("SELECT add_debit()"))) {
      transactions.assertRollback(
          () -> assertThatThrownBy(call).hasStackTraceContaining(expectedMessage));
    }
  }

  private static DataSource processBean(DataSource source) {
    return (DataSource)
        application
            .getBean(DataSourcePostProcessor.class)
            .postProcessAfterInitialization(source, "proxy");
  }

  private static GlobalTransaction prepareWrite() {
    GlobalTransaction writer =
        application.getBean(QuorateClient.class).beginAsync(Applications.TIMEOUT).join();
    try (TransactionContext.Scope ignored = writer.getContext().bind()) {
      new JdbcTemplate(proxy).update("UPDATE stock SET quantity = 7 WHERE id = 1");
    }
    return writer;
  }

  private static int queryReadOnly(DataSource source, String sql) throws SQLException {
    try (Connection connection = source.getConnection()) {
      connection.setReadOnly(true);
      return queryInt(connection, sql);
    }
  }

  private static int queryInt(Connection connection, String sql) throws SQLException {
    try (ResultSet rows = connection.prepareStatement(sql).executeQuery()) {
      rows.next();
      return rows.getInt(1);
    }
  }

  static class CountingReplica extends DriverManagerDataSource {
    CountingReplica(String url) {
      super(url);
    }

    @Override
    public Connection getConnection() throws SQLException {
      REPLICA_BORROW_COUNT.incrementAndGet();
      return super.getConnection();
    }
  }

  static class ReadOnlyRouter extends AbstractRoutingDataSource {
    @Override
    protected Object determineCurrentLookupKey() {
      return TransactionSynchronizationManager.isCurrentTransactionReadOnly();
    }
  }

  static class UnregisteredTargetRouter extends ReadOnlyRouter {
    @Override
    protected DataSource determineTargetDataSource() {
      return replicaPool;
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class RoutingService {
    @Bean("writer")
    DataSource createWriter(@Value("${spring.datasource.url}") String url) {
      return new DriverManagerDataSource(url);
    }

    @Bean("reader")
    DataSource createReader(@Value("${spring.datasource.url}") String url) {
      return new CountingReplica(url);
    }

    @Bean
    @Primary
    DataSource createProxy(
        @Qualifier("writer") DataSource writer, @Qualifier("reader") DataSource reader) {
      AbstractRoutingDataSource router = new ReadOnlyRouter();
      router.setTargetDataSources(Map.of(false, writer, true, reader));
      router.afterPropertiesSet();
      return new LazyConnectionDataSourceProxy(router);
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class LazyService {
    @Bean
    DataSource createProxy(@Value("${spring.datasource.url}") String url) {
      var lazySource = new LazyConnectionDataSourceProxy(new DriverManagerDataSource(url));
      lazySource.setReadOnlyDataSource(new CountingReplica(url));
      return lazySource;
    }
  }
}
