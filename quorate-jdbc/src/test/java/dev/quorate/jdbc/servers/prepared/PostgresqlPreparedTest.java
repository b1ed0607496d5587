package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.prepared.ExternalBranch;
import dev.quorate.jdbc.internal.prepared.PreparedResource;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.rowset.serial.SerialBlob;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyManager;
import org.postgresql.jdbc.PgConnection;

/** The properties of {@code PREPARE TRANSACTION}, on a server that this test may crash. */
class PostgresqlPreparedTest {
  private static final String DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();

  private static DatabaseServer server;

  private final String name = "prepared_postgresql_" + NEXT_NUMBER.incrementAndGet();
  private String url;
  private PreparedInstance instance;

  @BeforeAll
  static void startServer() throws Exception {
    server =
        DatabaseServer.start(
            DatabaseProduct.POSTGRESQL,
            List.of("--wal_level=logical", "--max_prepared_transactions=2"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createDatabase() throws SQLException {
    url = server.createDatabase(name);
    execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT); INSERT INTO stock VALUES (1, 10), (2, 20)");
    instance = new PreparedInstance(url, name);
  }

  @AfterEach
  void closeInstance() {
    try {
      waitUntilSettled();
    } finally {
      instance.close();
    }
  }

  @Test
  void commitInsideScriptIsRefusedByDatabase() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    assertThatThrownBy(() -> instance.execute(transaction.getContext(), DEBIT_SQL + "; COMMIT"))
        .hasMessageContaining("Quorate refuses COMMIT");
    transaction.rollback();
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void commitAfterOneThatViolatedADeferredConstraintCommitsNothing() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          String violationSql =
              "CREATE TABLE tag (id int UNIQUE INITIALLY DEFERRED); INSERT INTO tag VALUES (1), (1)";
          for (String sql : List.of(violationSql, DEBIT_SQL)) {
            assertThat(catchThrowable(() -> Queries.executeSql(connection, sql + "; COMMIT")))
                .isInstanceOf(SQLException.class);
          }
        });
    transaction.rollback();
    assertThat(readQuantity()).isEqualTo("10");
  }

  /** In an aborted transaction, {@code COMMIT} rolls back without an error. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* a /* nested */ comment */ ROLLBACK",
        "/* a /* nested */ comment */ COMMIT",
        "-- a comment\rROLLBACK",
        "PREPARE /* a comment */ TRANSACTION 'other'",
        "; COMMIT"
      })
  void scriptThatEndsAbortedTransactionCommitsNothing(String sql) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          for (String script : List.of("SELECT 1 / 0", sql + "; " + DEBIT_SQL)) {
            var unused = catchThrowable(() -> Queries.executeSql(connection, script));
          }
        });
    transaction.rollback();
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void secondCommitInsideScriptCommitsNothing() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          for (int index = 0; index < 2; index++) {
            var unused =
                catchThrowable(() -> Queries.executeSql(connection, DEBIT_SQL + "; COMMIT"));
          }
        });
    transaction.rollback();
    assertThat(readQuantity()).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 / 0", "ROLLBACK"})
  void prepareOfAbortedOrEndedTransactionFails(String sql) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.execute(transaction.getContext(), DEBIT_SQL);
    instance.runBound(
        transaction.getContext(),
        connection -> {
          Connection driverConnection = connection.unwrap(PgConnection.class);
          var unused = catchThrowable(() -> Queries.executeSql(driverConnection, sql));
        });
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(readQuantity()).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void driverApiFollowsLocalTransactions(boolean isGlobal) throws Exception {
    execute("CREATE TABLE picture (content oid)");
    try (GlobalTransaction transaction = instance.beginTransaction();
        TransactionContext.Scope ignored =
            isGlobal ? transaction.getContext().bind() : TransactionContext.openLocalScope();
        Connection connection = instance.dataSource.getConnection()) {
      connection.setAutoCommit(false);
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO picture VALUES (?)")) {
        insert.setBlob(1, new SerialBlob(new byte[] {7}));
        insert.executeUpdate();
      }
      CopyManager copier = connection.unwrap(PgConnection.class).getCopyAPI();
      connection.commit();
      Savepoint savepoint = isGlobal ? connection.setSavepoint() : null;
      copier.copyIn("COPY stock FROM STDIN", new StringReader("3\t0"));
      if (isGlobal) {
        connection.rollback(savepoint);
      } else {
        connection.rollback();
      }
      copier.copyIn("COPY stock FROM STDIN", new StringReader("4\t0"));
      connection.commit();
      connection.setAutoCommit(true);
      copier.copyIn("COPY stock FROM STDIN", new StringReader("5\t0"));
      transaction.commit();
    }
    assertThat(queryStrings("SELECT id FROM stock ORDER BY id"))
        .containsExactly("1", "2", "4", "5");
    assertThat(queryStrings("SELECT lo_get(content) FROM picture")).containsExactly("\\x07");
  }

  @Test
  void localCommitOfAbortedTransactionFails() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.execute(transaction.getContext(), DEBIT_SQL);
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, DEBIT_SQL);
          assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT 1 / 0"))
              .isInstanceOf(SQLException.class);
          assertThatThrownBy(connection::commit).hasMessageContaining("aborted");
        });
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void localRollbackOfCopyRollsBack() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          CopyManager copier = connection.unwrap(PgConnection.class).getCopyAPI();
          connection.commit();
          copier.copyIn("COPY stock FROM STDIN", new StringReader("3\t0"));
          connection.rollback();
        });
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyNeedsDeclaredScope(boolean isAutoCommit) throws Exception {
    try (Connection connection = instance.dataSource.getConnection()) {
      connection.setAutoCommit(isAutoCommit);
      CopyManager copier = connection.unwrap(PgConnection.class).getCopyAPI();
      assertThatThrownBy(() -> copier.copyIn("COPY stock FROM STDIN", new StringReader("3\t0")))
          .hasMessageContaining("read-only transaction");
    }
    try (Connection connection = instance.dataSource.getConnection()) {
      TransactionContext.runLocal(() -> Queries.executeSql(connection, DEBIT_SQL));
    }
    assertThat(queryStrings("SELECT quantity FROM stock ORDER BY id")).containsExactly("9", "20");
  }

  @Test
  void largeObjectEndsWithItsBranch() throws Exception {
    execute("CREATE TABLE picture AS SELECT lo_from_bytea(0, 'abc') AS content");
    GlobalTransaction transaction = instance.beginTransaction();
    List<Blob> blobs = new ArrayList<>();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          blobs.addAll(Queries.queryRows(connection, "TABLE picture", row -> row.getBlob(1)));
          blobs.get(0).setBytes(1, new byte[] {7});
          connection.commit();
        });
    transaction.commit();
    assertThatThrownBy(() -> blobs.get(0).setBytes(1, new byte[] {8}))
        .hasMessageContaining("has ended");
    assertThat(queryStrings("SELECT lo_get(content) FROM picture")).containsExactly("\\x076263");
  }

  /** Each wait alone is shorter than the lock timeout, which is at least one second. */
  @Test
  void lockTimeoutCoversConsecutiveWaits() throws Exception {
    int lockCount = 30;
    try (Connection holder = DriverManager.getConnection(url)) {
      Queries.executeSql(
          holder, "SELECT pg_advisory_lock(id) FROM generate_series(1, " + lockCount + ") id");
      GlobalTransaction transaction = instance.beginTransaction();
      String sql = "SELECT pg_advisory_xact_lock(id) FROM generate_series(1, " + lockCount + ") id";
      FutureTask<Throwable> waiter =
          new FutureTask<>(
              () -> catchThrowable(() -> instance.execute(transaction.getContext(), sql)));
      new Thread(waiter).start();
      for (int id = 1; id <= lockCount && !waiter.isDone(); id++) {
        Queries.executeSql(holder, "SELECT pg_sleep(0.3), pg_advisory_unlock(" + id + ")");
      }
      assertThat(waiter.get()).hasMessageContaining("lock timeout");
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
  }

  @Test
  void strictModeDoesNotNeedDriversHint() throws Exception {
    instance.close();
    instance = new PreparedInstance(url + "&readOnlyMode=ignore", name);
    execute("CREATE FUNCTION debit() RETURNS void LANGUAGE sql AS '" + DEBIT_SQL + "'");
    try (Connection connection = instance.dataSource.getConnection()) {
      assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT debit()"))
          .hasMessageContaining("without a declared scope");
    }
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void queryThatWritesForeignTableIsNotCommitted() throws Exception {
    execute(
        """
        CREATE EXTENSION postgres_fdw; CREATE TABLE entry (id INT);
        CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw
          OPTIONS (host '127.0.0.1', port '%d', dbname '%s');
        CREATE USER MAPPING FOR PUBLIC SERVER archive OPTIONS (user '%s', password '%s');
        CREATE FOREIGN TABLE remote_entry (id INT) SERVER archive OPTIONS (table_name 'entry');
        CREATE FUNCTION add_entry() RETURNS void LANGUAGE sql AS 'INSERT INTO remote_entry VALUES (1)'
        """
            .formatted(
                server.getPort(),
                name,
                url.replaceFirst(".*user=(\\w+).*", "$1"),
                url.replaceFirst(".*password=(\\w+).*", "$1")));
    GlobalTransaction reader = instance.beginTransaction();
    instance.serveCall(reader, "SELECT * FROM remote_entry");
    reader.commit();
    GlobalTransaction writer = instance.beginTransaction();
    instance.serveCall(writer, "SELECT add_entry()");
    assertThatThrownBy(writer::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(queryStrings("SELECT id FROM entry")).isEmpty();
  }

  @Test
  void deferredTriggerRunsWithRoleOfItsStatement() throws Exception {
    execute(
        """
        CREATE ROLE merchant; CREATE TABLE audit (role_name TEXT); GRANT ALL ON stock, audit TO merchant;
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit VALUES (current_user); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER audit AFTER UPDATE ON stock INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION audit()
        """);
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, "SET LOCAL ROLE merchant", DEBIT_SQL);
    transaction.commit();
    assertThat(queryStrings("SELECT role_name FROM audit")).containsExactly("merchant");
  }

  @ParameterizedTest
  @EnumSource(
      value = ExternalBranch.Result.class,
      names = {"READ_ONLY", "FAILED"})
  void preparedBranchOfOtherProcessIsRolledBackAfterWrongReport(ExternalBranch.Result result)
      throws Exception {
    instance.dataSource.close();
    GlobalTransaction transaction = instance.beginTransaction();
    try (PreparedResource resource =
            PreparedResource.openResource(
                instance.client,
                new ResourceName(name),
                instance.pool,
                DataSourceOptions.DEFAULTS);
        OutgoingCall call = transaction.getContext().beginCall()) {
      ExternalBranch branch =
          ExternalBranch.beginBranch(
              resource, TransactionContext.fromHeader(call.getHeaderValue()), () -> {});
      String writeSql = branch.getScripts().beginSql() + "; " + DEBIT_SQL + "; ";
      assertThatThrownBy(() -> execute(writeSql + branch.getScripts().readOnlyEndSql()))
          .hasMessageContaining("refuses readOnlyEndSql");
      execute(writeSql + branch.getScripts().prepareSql());
      assertThat(branch.endBranch(result)).isEqualTo("failed");
      transaction.rollback();
      waitUntilSettled();
    }
    assertThat(readQuantity()).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTIFY channel", "CREATE TEMPORARY TABLE scratch (id INT)"})
  void statementThatCannotBePreparedRollsBack(String sql) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.execute(transaction.getContext(), DEBIT_SQL, sql);
    assertThatThrownBy(transaction::commit)
        .isInstanceOf(TransactionRolledBackException.class)
        .cause()
        .hasMessageContaining("cannot PREPARE");
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void readOnlyCallIsNotPreparedAndMayPrecedeAnother() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, "SELECT * FROM stock");
    assertThat(queryStrings("SELECT gid FROM pg_prepared_xacts")).isEmpty();
    instance.serveCall(transaction, DEBIT_SQL);
    transaction.commit();
    assertThat(readQuantity()).isEqualTo("9");
  }

  @Test
  void exhaustedSlotsRollBack() throws Exception {
    List<GlobalTransaction> transactions = new ArrayList<>();
    for (int id = 3; id < 6; id++) {
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, "INSERT INTO stock VALUES (" + id + ", 0)");
      transactions.add(transaction);
    }
    assertThatThrownBy(transactions.remove(2)::commit)
        .isInstanceOf(TransactionRolledBackException.class);
    transactions.forEach(GlobalTransaction::commit);
    assertThat(queryStrings("SELECT id FROM stock ORDER BY id"))
        .containsExactly("1", "2", "3", "4");
  }

  @Test
  void branchWithOtherRoleIsFinishedByPoolsRole() throws Exception {
    execute(
        """
        CREATE ROLE tenant; CREATE ROLE service LOGIN PASSWORD 'service' IN ROLE tenant;
        GRANT ALL ON ALL TABLES IN SCHEMA public TO service; GRANT ALL ON stock TO tenant
        """);
    instance.close();
    instance =
        new PreparedInstance(
            url.replaceFirst("user=\\w+&password=\\w+", "user=service&password=service"), name);
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, "SET LOCAL ROLE tenant", DEBIT_SQL);
    assertThat(queryStrings("SELECT owner FROM pg_prepared_xacts")).containsExactly("service");
    transaction.commit();
    assertThat(readQuantity()).isEqualTo("9");
  }

  @Test
  void logicalDecodingEmitsOnlyCommittedWrites() throws Exception {
    execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')");
    GlobalTransaction rolledBack = instance.beginTransaction();
    instance.serveCall(rolledBack, "INSERT INTO stock VALUES (3, 333)");
    rolledBack.rollback();
    GlobalTransaction committed = instance.beginTransaction();
    instance.serveCall(committed, "INSERT INTO stock VALUES (4, 444)");
    committed.commit();
    waitUntilSettled();

    assertThat(queryStrings("SELECT data FROM pg_logical_slot_get_changes('changes', NULL, NULL)"))
        .filteredOn(change -> change.contains("stock"))
        .singleElement()
        .asString()
        .contains("444");
    execute("SELECT pg_drop_replication_slot('changes')");
  }

  @Test
  void branchAndItsLocksSurviveCrash() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL, "SELECT * FROM stock WHERE id = 2 FOR UPDATE");
    server.restart();

    assertThatThrownBy(() -> execute("SELECT * FROM stock WHERE id = 2 FOR UPDATE NOWAIT"))
        .hasMessageContaining("could not obtain lock");
    assertThatThrownBy(() -> execute("SET lock_timeout = 10; ALTER TABLE stock ADD depot INT"))
        .hasMessageContaining("lock timeout");
    transaction.commit();
    assertThat(readQuantity()).isEqualTo("9");
  }

  @Test
  void idleInstanceThatStartedDuringOutageAppliesPhaseTwo(@TempDir Path directory)
      throws Exception {
    instance.close();
    execute("DELETE FROM quorate_resource");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(url);
      ClientConfig.Builder config =
          ClientConfig.builder()
              .setSeeds(cluster.getSeeds())
              .setConnectTimeout(TestCluster.TIMEOUT)
              .setBeginTimeout(TestCluster.TIMEOUT)
              .setRequestTimeout(TestCluster.TIMEOUT);
      try (QuorateClient client = QuorateClient.connect(config.build());
          GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
        try (PreparedDataSource first = PreparedDataSource.wrap(client, "outage", pool);
            Connection connection = first.getConnection()) {
          Queries.executeSql(connection, DEBIT_SQL);
          assertThat(transaction.getContext().createReceipt()).endsWith(";outage");
          createWait()
              .until(
                  () ->
                      queryStrings("SELECT resource_name FROM quorate_checkpoint")
                          .contains("outage"));
        }
        transaction.rollback();
      }
      cluster.killNode(1);

      config.setConnectTimeout(Duration.ofMillis(100)).setRequestTimeout(Duration.ofMillis(500));
      try (QuorateClient client = QuorateClient.connectOrDefer(config.build());
          PreparedDataSource second = PreparedDataSource.wrap(client, "outage", pool);
          Connection connection = second.getConnection()) {
        assertThat(Queries.queryString(connection, "SELECT quantity FROM stock WHERE id = 1"))
            .isEqualTo("10");
        assertThat(queryStrings("SELECT gid FROM pg_prepared_xacts")).hasSize(1);
        cluster.startNode(1);
        createWait().until(() -> queryStrings("SELECT gid FROM pg_prepared_xacts"), List::isEmpty);
      }
    }
  }

  @Test
  void branchesRunThroughPgbouncerAndPhaseTwoDoesNot() throws Exception {
    instance.close();
    try (DatabaseServer pooler = server.startPgbouncer("public", 2);
        HikariDataSource directPool = new HikariDataSource()) {
      String poolerUrl = pooler.getJdbcUrl(name);
      assertThatThrownBy(() -> new PreparedInstance(poolerUrl, name))
          .hasMessageContaining("PgBouncer");
      directPool.setJdbcUrl(url);
      instance =
          new PreparedInstance(
              poolerUrl,
              name,
              DataSourceOptions.builder().setPhaseTwoDataSource(directPool).build());
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, DEBIT_SQL);
      transaction.commit();
      assertThat(readQuantity()).isEqualTo("9");
      waitUntilSettled();
    }
  }

  @Test
  void serverWithoutPreparedTransactionsIsRefused() throws Exception {
    try (DatabaseServer other =
        DatabaseServer.start(
            DatabaseProduct.POSTGRESQL, List.of("--max_prepared_transactions=0"))) {
      assertThatThrownBy(() -> new PreparedInstance(other.getJdbcUrl("postgres"), name))
          .hasMessageContaining("max_prepared_transactions is 0");
    }
  }

  @Test
  void optionsThatNeedAnalysisAreRefused() {
    assertThatThrownBy(
            () ->
                new PreparedInstance(
                    url, name, DataSourceOptions.builder().excludeTable("stock").build()))
        .hasMessageContaining("excludedTables");
    assertThatThrownBy(
            () ->
                new PreparedInstance(
                    url,
                    name,
                    DataSourceOptions.builder()
                        .addReservableColumn("stock", "quantity", 0)
                        .build()))
        .hasMessageContaining("reservableColumns");
  }

  @ParameterizedTest
  @EnumSource(
      value = Engine.class,
      names = {"MARIADB", "MARIADB_WITH_CONNECTOR_J", "SQLITE"})
  void otherProductIsRefused(Engine engine) throws Exception {
    try (ScratchDatabase other = new ScratchDatabase(engine)) {
      assertThatThrownBy(() -> new PreparedInstance(other.getUrl(), other.getName()))
          .hasMessageContaining("Use the mode undo");
    }
  }

  private void waitUntilSettled() {
    TestCluster.waitUntilIdle(name);
    createWait().until(() -> queryStrings("SELECT gid FROM pg_prepared_xacts"), List::isEmpty);
    // The first wait can precede the order, whose report must arrive before the resource closes.
    TestCluster.waitUntilIdle(name);
  }

  private String readQuantity() throws SQLException {
    return queryStrings("SELECT quantity FROM stock WHERE id = 1").get(0);
  }

  private List<String> queryStrings(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      return Queries.queryStrings(connection, sql);
    }
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      Queries.executeSql(connection, sql);
    }
  }
}
