package dev.quorate.jdbc.servers.declarations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.coordinator.GroupInspector.DeclarationsView;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.admin.ResourceAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Declarations before the switch to format version 4, and at it. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class DeclarationSwitchTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 5 WHERE id = 1";
  private static final String TRANSFER =
      "UPDATE stock SET quantity = quantity - 5, held = held + 5 WHERE id = 1";

  private final List<QuorateDataSource> instances = new ArrayList<>();

  private final HikariDataSource pool = new HikariDataSource();

  @Parameter Engine engine;
  private ScratchDatabase database;
  private EmbeddedCluster cluster;
  private QuorateClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, FormatVersions.V3);
    client =
        QuorateClient.connect(
            ClientConfig.builder()
                .setSeeds(cluster.getSeeds())
                .setBeginTimeout(TestCluster.TIMEOUT)
                .setRequestTimeout(TestCluster.TIMEOUT)
                .build());
    database = new ScratchDatabase(engine);
    pool.setJdbcUrl(database.getUrl());
    pool.setMinimumIdle(0);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL, held INT NOT NULL)",
        "CREATE TABLE report (amount INT PRIMARY KEY)",
        "INSERT INTO stock VALUES (1, 100000, 0), (2, 100, 10)");
  }

  @AfterEach
  void stopCluster() throws Exception {
    instances.forEach(QuorateDataSource::close);
    client.abort();
    pool.close();
    cluster.close();
    database.close();
  }

  @Test
  void restartBeforeTheSwitchWaitsForReservationsOfFormerDeclarations() throws SQLException {
    QuorateDataSource former = startInstance(TestCluster.TIMEOUT, "quantity");
    GlobalTransaction earlier = beginWriter(former);
    for (int amount = 0; amount < 110; amount++) { // The scan reads pages of 100 records.
      executeInTransaction(former, earlier, "INSERT INTO report VALUES (" + amount + ")");
    }
    executeInTransaction(former, earlier, DEBIT);

    assertTimesOut(
        startInstance(Duration.ofMillis(200)),
        "INSERT INTO report SELECT quantity FROM stock WHERE id = 1");
    executeInTransaction(former, earlier, TRANSFER);
    assertTimesOut(
        startInstance(Duration.ofMillis(200), "quantity", "held"),
        "UPDATE stock SET held = held - 5 WHERE id = 1");
  }

  @Test
  void debitsThatAddToFormerReservableColumnStayConcurrent() throws SQLException {
    GlobalTransaction earlier =
        beginWriter(startInstance(TestCluster.TIMEOUT, "quantity"), TRANSFER);
    QuorateDataSource instance = startInstance(Duration.ofMillis(300), "held");
    String sql = "UPDATE stock SET held = held - 1, quantity = quantity + 1 WHERE id = 2";

    executeInTransaction(instance, earlier, sql);
    beginWriter(instance, sql).commit();
    earlier.rollback();

    createWait()
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT * FROM stock ORDER BY id"))
                    .containsExactly("1,100000,0", "2,101,9"));
  }

  @Test
  void runningInstancesLogTheirDeclarationsAtTheSwitch() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicInteger commitCount = new AtomicInteger();
    List<CompletableFuture<Void>> buyers = new ArrayList<>();
    for (boolean commits : List.of(true, false, true)) {
      QuorateDataSource instance = startInstance(TestCluster.TIMEOUT, "quantity");
      Runnable buyer =
          () -> {
            while (!isStopped.get()) {
              try (GlobalTransaction transaction = beginWriter(instance, DEBIT)) {
                if (commits) {
                  transaction.commit();
                  commitCount.incrementAndGet();
                }
              } catch (SQLException failure) {
                throw new IllegalStateException(failure);
              }
            }
          };
      buyers.add(CompletableFuture.runAsync(buyer, task -> new Thread(task).start()));
    }

    try {
      instances.get(1).addVersionColumn("customer", "revision");
      assertThat(readDeclarations().version()).isZero();
      cluster.enableFormatVersion(FormatVersions.V4);
      createWait()
          .untilAsserted(
              () ->
                  assertThat(readDeclarations().declarations())
                      .containsExactly("reservable stock quantity 0", "version customer revision"));
    } finally {
      isStopped.set(true);
      buyers.forEach(CompletableFuture::join);
    }

    String expectedQuantity = String.valueOf(100_000 - 5 * commitCount.get());
    createWait()
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1"))
                    .containsExactly(expectedQuantity));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO stock VALUES (2, 1, 1)", DEBIT})
  void exclusionBeforeTheSwitchDoesNotOverwriteTheWritesOfOtherInstances(String localSql)
      throws SQLException {
    GlobalTransaction writer =
        beginWriter(
            startInstance(TestCluster.TIMEOUT),
            "DELETE FROM stock WHERE id = 2",
            "UPDATE stock SET quantity = 7 WHERE id = 1");
    QuorateDataSource excluding =
        startInstance(
            DataSourceOptions.builder()
                .setLockWaitTimeout(Duration.ofMillis(200))
                .excludeTable("stock"));

    try (Connection connection = excluding.getConnection()) {
      UndecidedWriteTest.assertSerializationFailure(() -> executeSql(connection, localSql));
    }
    writer.rollback();

    createWait()
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT * FROM stock ORDER BY id"))
                    .containsExactly("1,100000,0", "2,100,10"));
  }

  @Test
  void excludedTableNeedsNoScopeBeforeAndAfterTheSwitch() throws Exception {
    // No global transaction could write this table, because it has no key and is referenced.
    database.execute(
        "CREATE TABLE audit (id INT UNIQUE)",
        "CREATE TABLE note (id INT PRIMARY KEY, audit_id INT, FOREIGN KEY (audit_id) REFERENCES audit (id))");
    QuorateDataSource instance =
        startInstance(DataSourceOptions.builder().excludeTable("audit").excludeTable("report"));

    try (Connection connection = instance.getConnection()) {
      executeSql(connection, "INSERT INTO audit VALUES (1)");
      executeSql(connection, "INSERT INTO report VALUES (1)");
      if (engine == Engine.SQLITE) {
        executeSql(connection, "UPDATE report SET amount = amount WHERE rowid = 1");
      }
      cluster.enableFormatVersion(FormatVersions.V4);
      executeSql(connection, "INSERT INTO audit VALUES (2)");
      executeSql(connection, "INSERT INTO report VALUES (2)");
    }

    assertThat(database.queryRows("SELECT id FROM audit JOIN report ON amount = id ORDER BY id"))
        .containsExactly("1", "2");
    UndecidedWriteTest.catchSqlFailure(() -> beginWriter(instance, "DELETE FROM report"));
  }

  private DeclarationsView readDeclarations() throws IOException {
    return new ResourceAdmin(cluster.getAdminClient(), TestCluster.TIMEOUT)
        .findDeclarations(new ResourceName(database.getName()))
        .orElseThrow();
  }

  private QuorateDataSource startInstance(Duration lockWaitTimeout, String... reservableColumns)
      throws SQLException {
    DataSourceOptions.Builder options =
        DataSourceOptions.builder().setLockWaitTimeout(lockWaitTimeout);
    for (String column : reservableColumns) {
      options.addReservableColumn("stock", column, 0);
    }
    return startInstance(options);
  }

  private QuorateDataSource startInstance(DataSourceOptions.Builder options) throws SQLException {
    QuorateDataSource instance =
        QuorateDataSource.wrap(client, database.getName(), pool, options.build());
    instances.add(instance);
    return instance;
  }

  private void assertTimesOut(QuorateDataSource instance, String sql) {
    UndecidedWriteTest.assertSerializationFailure(() -> beginWriter(instance, sql));
  }

  private GlobalTransaction beginWriter(QuorateDataSource instance, String... statements)
      throws SQLException {
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT.multipliedBy(5)).join();
    for (String sql : statements) {
      executeInTransaction(instance, transaction, sql);
    }
    return transaction;
  }

  private static void executeInTransaction(
      QuorateDataSource instance, GlobalTransaction transaction, String sql) throws SQLException {
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = instance.getConnection()) {
      executeSql(connection, sql);
    }
  }
}
