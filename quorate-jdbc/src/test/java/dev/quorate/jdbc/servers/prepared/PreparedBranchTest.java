package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RoundTripCounter;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.TransactionHeader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an application sees of prepared branches. */
class PreparedBranchTest extends PreparedEngineTest {
  @Test
  void writeIsInvisibleUntilCommitReturns() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    assertThat(listPrepared()).hasSize(1);
    assertThat(readQuantities()).containsExactly("10", "20");

    CompletableFuture<Void> deliveries = instance.holdDeliveries();
    CompletableFuture<Void> commit = transaction.commitAsync();
    try (QuorateClient observer = TestCluster.connectClient()) {
      createWait().until(() -> observer.queryOutcome(transaction.getId()) == Outcome.COMMITTED);
    }
    assertThat(commit).isNotDone();
    deliveries.complete(null);
    commit.join();

    assertThat(readQuantities()).containsExactly("9", "20");
    assertThat(transaction.hasInvisibleWrites()).isFalse();
    waitUntilRowsAreDeleted();
  }

  @Test
  void queryAfterReportedCommitSeesIt() throws Exception {
    CompletableFuture<Void> deliveries = instance.holdDeliveries();
    try (QuorateClient initiator = TestCluster.connectClient(Duration.ofSeconds(1));
        Connection connection = instance.dataSource.getConnection()) {
      GlobalTransaction transaction = initiator.beginAsync(TestCluster.TIMEOUT).join();
      instance.serveCall(transaction, DEBIT_SQL);
      createWait()
          .untilAsserted(
              () ->
                  assertThatThrownBy(transaction::commit)
                      .isInstanceOf(CommitNotVisibleException.class));
      assertThat(transaction.hasInvisibleWrites()).isTrue();

      deliveries.complete(null);
      createWait()
          .ignoreExceptionsInstanceOf(OutcomeUnknownException.class)
          .untilAsserted(transaction::commit);
      assertThat(Queries.queryString(connection, "SELECT min(quantity) FROM stock")).isEqualTo("9");
      assertThat(transaction.hasInvisibleWrites()).isFalse();
    } finally {
      deliveries.complete(null);
    }
  }

  @Test
  void initiatorSeesItsEarlierLocalTransactions() throws Exception {
    try (GlobalTransaction transaction = instance.client.beginDeferred(TestCluster.TIMEOUT)) {
      instance.execute(transaction.getContext(), "INSERT INTO stock VALUES (3, 30)");
      instance.execute(transaction.getContext(), "UPDATE stock SET quantity = 31 WHERE id = 3");
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("10", "20", "31");
  }

  /**
   * The begin, the statement, the prepare and the checkpoint. MySQL takes each command separately.
   */
  @Test
  void branchOfOneStatementHasFixedRoundTripCount() throws Exception {
    instance.close();
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        HikariDataSource phaseTwoPool = new HikariDataSource()) {
      phaseTwoPool.setJdbcUrl(database.getUrl());
      phaseTwoPool.setMinimumIdle(0);
      instance =
          new PreparedInstance(
              database.getUrl().replaceFirst(":\\d+/", ":" + counter.getPort() + "/")
                  + chooseSql("", "&useLocalSessionState=true"),
              database.getName(),
              DataSourceOptions.builder()
                  .setPhaseTwoDataSource(phaseTwoPool)
                  .skipDurabilityCheck()
                  .build());
      // The pool validates a connection that has been idle, so the lowest count is the branch's.
      createWait()
          .until(
              () -> {
                GlobalTransaction transaction = instance.beginTransaction();
                counter.takeCount();
                instance.serveCall(transaction, DEBIT_SQL);
                int roundTripCount = counter.takeCount();
                transaction.commit();
                return roundTripCount;
              },
              roundTripCount -> roundTripCount == (engine.isMysql() ? 8 : 4));
      waitUntilSettled();
    }
  }

  @Test
  void rollbackEndsPreparedAndOpenBranches() throws Exception {
    GlobalTransaction prepared = instance.beginTransaction();
    instance.serveCall(prepared, DEBIT_SQL);
    prepared.rollback();
    GlobalTransaction open = instance.beginTransaction();
    instance.execute(open.getContext(), OTHER_DEBIT_SQL);
    open.rollback();

    waitUntilSettled();
    createWait().until(() -> instance.pool.getHikariPoolMXBean().getActiveConnections() == 1);
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id FOR UPDATE"))
        .containsExactly("10", "20");
    waitUntilRowsAreDeleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void proceduresTriggersAndViewsFollowOutcome(boolean commits) throws Exception {
    database.execute(
        "CREATE TABLE audit (id INT)", "CREATE VIEW stock_view AS SELECT * FROM stock");
    if (engine.isMysql()) {
      database.execute(
          "CREATE TRIGGER audit AFTER UPDATE ON stock FOR EACH ROW INSERT INTO audit VALUES (NEW.id)",
          "CREATE PROCEDURE debit() " + DEBIT_SQL);
    } else {
      database.execute(
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END'",
          "CREATE TRIGGER audit AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION audit()",
          "CREATE PROCEDURE debit() LANGUAGE sql AS '" + DEBIT_SQL + "'");
    }
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(
        transaction, "CALL debit()", "UPDATE stock_view SET quantity = 5 WHERE id = 2");
    endTransaction(transaction, commits);

    assertThat(readQuantities()).isEqualTo(commits ? List.of("9", "5") : List.of("10", "20"));
    assertThat(database.queryRows("SELECT * FROM audit")).hasSize(commits ? 2 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queryThatWritesFollowsOutcome(boolean commits) throws Exception {
    if (engine.isMysql()) {
      database.execute(
          "CREATE FUNCTION debit() RETURNS INT BEGIN " + DEBIT_SQL + "; RETURN 1; END");
    }
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(
        transaction,
        chooseSql(
            "WITH debit AS (" + DEBIT_SQL + " RETURNING id) SELECT * FROM debit",
            "SELECT debit()"));
    endTransaction(transaction, commits);
    assertThat(readQuantities()).containsExactly(commits ? "9" : "10", "20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void transactionMixesBothModes(boolean commits) throws Exception {
    try (WrappedDatabase undo = new WrappedDatabase(Engine.POSTGRESQL)) {
      undo.getDatabase().execute("CREATE TABLE ledger (id INT PRIMARY KEY)");
      GlobalTransaction transaction = undo.beginTransaction();
      undo.execute(transaction, "INSERT INTO ledger VALUES (1)");
      instance.serveCall(transaction, DEBIT_SQL);
      endTransaction(transaction, commits);
      undo.waitUntilSettled();

      assertThat(readQuantities()).containsExactly(commits ? "9" : "10", "20");
      assertThat(undo.getDatabase().queryRows("SELECT * FROM ledger")).hasSize(commits ? 1 : 0);
    }
  }

  @Test
  void eventsFollowOutcomeAndSavepoints() throws Exception {
    List<String> topics = new CopyOnWriteArrayList<>();
    try (Outbox outbox = Outbox.open(instance.dataSource)) {
      outbox.addListener("mail", event -> topics.add(event.topic()));
      for (boolean commits : List.of(false, true)) {
        GlobalTransaction transaction = instance.beginTransaction();
        instance.runBound(
            transaction.getContext(),
            connection -> {
              outbox.publishEvent(connection, "mail", "first-" + commits, "key", new byte[1]);
              connection.setAutoCommit(false);
              Savepoint start = connection.setSavepoint();
              outbox.publishEvent(connection, "mail", "rolled-back", "key", new byte[1]);
              assertThatThrownBy(() -> Queries.executeSql(connection, "SAVEPOINT other"))
                  .hasMessageContaining("has published an event");
              connection.rollback(start);
              outbox.publishEvent(connection, "mail", "second-" + commits, "key", new byte[1]);
              Savepoint savepoint = connection.setSavepoint();
              outbox.publishEvent(connection, "mail", "after-savepoint", "key", new byte[1]);
              connection.rollback(savepoint);
              connection.commit();
            });
        endTransaction(transaction, commits);
      }
      try (Connection connection = instance.dataSource.getConnection()) {
        assertThatThrownBy(
                () -> outbox.publishEvent(connection, "mail", "undeclared", null, new byte[1]))
            .hasMessageContaining("without a declared scope");
        createWait().until(() -> topics.size() == 2);
        TransactionContext.runLocal(
            () -> outbox.publishEvent(connection, "mail", "local", null, new byte[1]));
      }
      createWait().until(() -> topics.contains("local"));
    }
    assertThat(topics).containsExactly("first-true", "second-true", "local");
  }

  @Test
  void rollbackOfLockingReadKeepsOtherLocalTransactions() throws Exception {
    String lockSql = "SELECT * FROM stock WHERE id = 2 FOR UPDATE";
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          for (int index = 0; index < 2; index++) {
            Queries.executeSql(connection, lockSql);
            connection.rollback();
            Queries.executeSql(connection, DEBIT_SQL);
            Savepoint savepoint = connection.setSavepoint();
            Queries.executeSql(connection, OTHER_DEBIT_SQL);
            connection.rollback(savepoint);
            connection.commit();
          }
          Queries.executeSql(connection, lockSql); // The close rolls it back.
        });
    transaction.commit();
    assertThat(readQuantities()).containsExactly("8", "20");
  }

  /** Only PostgreSQL can tell that a function has not written. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rollbackAfterUnknownFunctionRollsBackUnlessItHasOnlyRead(boolean writes) throws Exception {
    createFunction(writes ? OTHER_DEBIT_SQL + ";" : "");
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          Queries.executeSql(connection, DEBIT_SQL);
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SELECT run_task()");
          connection.rollback();
        });
    if (writes || engine.isMysql()) {
      assertRollsBack(transaction);
    } else {
      transaction.commit();
      assertThat(readQuantities()).containsExactly("9", "20");
    }
  }

  @Test
  void functionCannotWriteInReadOnlyTransaction() throws Exception {
    assumeTrue(!engine.isMysql());
    createFunction(OTHER_DEBIT_SQL + ";");
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          connection.setReadOnly(true);
          assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT run_task()"))
              .hasMessageContaining("read-only transaction");
          connection.rollback();
          Queries.executeSql(connection, "SELECT cbrt(8)");
          connection.commit();
          connection.setReadOnly(false);
          Queries.executeSql(connection, DEBIT_SQL);
          connection.commit();
        });
    transaction.commit();
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  private void createFunction(String statements) throws SQLException {
    database.execute(
        chooseSql(
                "CREATE FUNCTION run_task() RETURNS INT LANGUAGE plpgsql AS 'BEGIN %s RETURN 1; END'",
                "CREATE FUNCTION run_task() RETURNS INT BEGIN %s RETURN 1; END")
            .formatted(statements));
  }

  @Test
  void secondLocalTransactionOfSameThreadIsRefused() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        outer -> {
          outer.setAutoCommit(false);
          Queries.executeSql(outer, DEBIT_SQL);
          assertThatThrownBy(() -> instance.execute(transaction.getContext(), OTHER_DEBIT_SQL))
              .hasMessageContaining("a second local transaction");
        });
    assertRollsBack(transaction);
  }

  @Test
  void waitForOtherLocalTransactionTimesOut() throws Exception {
    instance.close();
    instance =
        new PreparedInstance(
            database.getUrl(),
            database.getName(),
            DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(100)).build());
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        outer -> {
          outer.setAutoCommit(false);
          Queries.executeSql(outer, DEBIT_SQL);
          FutureTask<Throwable> task =
              new FutureTask<>(
                  () ->
                      catchThrowable(
                          () -> instance.execute(transaction.getContext(), OTHER_DEBIT_SQL)));
          new Thread(task).start();
          assertThat(task.get()).hasMessageContaining("has stayed open");
        });
    assertRollsBack(transaction);
  }

  @Test
  void generatedKeyOfOtherConnectionIsNotReturned() throws Exception {
    database.execute("CREATE TABLE line (id SERIAL, name TEXT)");
    String insertSql = "INSERT INTO line (name) VALUES ('item')";
    String keySql = chooseSql("SELECT lastval()", "SELECT LAST_INSERT_ID()");
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          Queries.executeSql(connection, insertSql);
          assertThat(Queries.queryString(connection, keySql)).isEqualTo("1");
          instance.execute(transaction.getContext(), insertSql);
          assertThatThrownBy(() -> Queries.queryString(connection, keySql))
              .hasMessageContaining("after another connection has used");
        });
    assertRollsBack(transaction);
  }

  @Test
  void failedBranchLeavesNoLockInItsSession() throws Exception {
    String lockSql =
        chooseSql("SELECT pg_try_advisory_lock(4711)::int", "SELECT GET_LOCK('prepared', 0)");
    GlobalTransaction transaction = instance.beginTransaction();
    assertThatThrownBy(
            () ->
                instance.execute(
                    transaction.getContext(), lockSql, "INSERT INTO stock VALUES (1, 0)"))
        .matches(WrappedDatabase::isConstraintViolation);
    assertRollsBack(transaction);
    createWait().until(() -> database.queryRows(lockSql), List.of("1")::equals);
  }

  @Test
  void driverConnectionEndsWithFailedBranch() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          Connection driverConnection = connection.unwrap(database.getConnection().getClass());
          Queries.executeSql(driverConnection, DEBIT_SQL);
          transaction.rollback();
          createWait().until(() -> instance.pool.getHikariPoolMXBean().getActiveConnections() == 1);
          assertThatThrownBy(() -> Queries.executeSql(driverConnection, OTHER_DEBIT_SQL))
              .isInstanceOf(SQLException.class);
        });
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id FOR UPDATE"))
        .containsExactly("10", "20");
  }

  @Test
  void localCommitsAreCountedForSavepointsOfOtherDatabases() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.execute(transaction.getContext(), "SELECT * FROM stock", DEBIT_SQL);
      assertThat(OpenBranches.countLocalCommits(transaction.getContext())).isEqualTo(1);
    }
  }

  @Test
  void rollbackToSavepointOfEndedLocalTransactionFailsTransaction() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          for (String sql :
              List.of("SAVEPOINT nested", DEBIT_SQL, "ROLLBACK TO nested", OTHER_DEBIT_SQL)) {
            Queries.executeSql(connection, sql);
          }
          connection.commit();
          var unused = catchThrowable(() -> Queries.executeSql(connection, "ROLLBACK TO nested"));
          unused = catchThrowable(connection::commit);
        });
    assertRollsBack(transaction);
    assertThat(transaction.getContext().getRollbackReason()).contains("refused");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closingConnectionOfResultSetKeepsBranch(boolean usesMetadata) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          Queries.executeSql(connection, DEBIT_SQL);
          ResultSet rows = connection.createStatement().executeQuery("SELECT * FROM stock");
          (usesMetadata
                  ? connection.getMetaData().getConnection()
                  : rows.getStatement().getConnection())
              .close();
        });
    instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
    transaction.commit();
    assertThat(readQuantities()).containsExactly("9", "19");
  }

  @Test
  void metadataRowsDoNotLeadToThePooledConnection() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          try (ResultSet rows = connection.getMetaData().getTables(null, null, "stock", null)) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getStatement()).isNull();
          }
        });
    transaction.rollback();
  }

  @Test
  void localCommitKeepsUpdateOfResultSet() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          ResultSet rows =
              connection
                  .createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE)
                  .executeQuery("SELECT id, quantity FROM stock ORDER BY id");
          rows.next();
          rows.updateInt(2, 1);
          rows.updateRow();
          connection.commit();
        });
    assertThat(readQuantities()).containsExactly("10", "20");
    transaction.commit();
    assertThat(readQuantities()).containsExactly("1", "20");
  }

  @Test
  void localRollbackCoversUpdatableResultSet() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          ResultSet rows =
              connection
                  .createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE)
                  .executeQuery("SELECT id, quantity FROM stock ORDER BY id");
          rows.next();
          rows.updateInt(2, 1);
          rows.updateRow();
          connection.commit();
          rows.next();
          rows.updateInt(2, 2);
          rows.updateRow();
          connection.rollback();
        });
    assertRollsBack(transaction);
  }

  @Test
  void unfinishedLocalTransactionFailsCommit() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, DEBIT_SQL);
          assertThatThrownBy(transaction::commit)
              .isInstanceOf(TransactionRolledBackException.class)
              .cause()
              .hasMessageContaining("unfinished");
        });
    assertRollsBack(transaction);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondCallIsRefusedWithoutWaiting(boolean isFirstPrepared) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    try (PreparedInstance other = startInstance()) {
      if (isFirstPrepared) {
        instance.serveCall(transaction, DEBIT_SQL);
      } else {
        instance.execute(transaction.getContext(), DEBIT_SQL);
      }
      assertThatThrownBy(() -> other.serveCall(transaction, "SELECT * FROM stock"))
          .hasMessageContaining("a second call of one transaction");
      assertRollsBack(transaction);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT",
        " /* text */ rollback",
        "-- text\nBEGIN",
        "XA END 'x'",
        "SELECT 1; ROLLBACK; DELETE FROM stock"
      })
  void transactionStatementIsRefused(String sql) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    assertThatThrownBy(() -> instance.execute(transaction.getContext(), DEBIT_SQL, sql))
        .hasMessageContaining("Quorate refuses the statement");
    assertRollsBack(transaction);
  }

  @Test
  void statementAfterReceiptRollsBack() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    OutgoingCall call = transaction.getContext().beginCall();
    TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());
    call.recordReceipt(callee.createReceipt());
    assertThatThrownBy(() -> instance.execute(callee, DEBIT_SQL))
        .hasMessageContaining("after its response");
    createWait()
        .until(() -> instance.client.queryOutcome(transaction.getId()) == Outcome.ROLLED_BACK);
    assertRollsBack(transaction);
  }

  @Test
  void lockTimeoutRollsBackWaiter() throws Exception {
    GlobalTransaction holder = instance.beginTransaction();
    instance.serveCall(holder, "SELECT * FROM stock WHERE id = 1 FOR UPDATE");
    GlobalTransaction waiter = instance.beginTransaction();
    assertThatThrownBy(() -> instance.execute(waiter.getContext(), OTHER_DEBIT_SQL, DEBIT_SQL))
        .hasMessageMatching("(?is).*lock.*timeout.*");
    holder.commit();
    assertRollsBack(waiter);
  }

  @Test
  void deadlineFreesConnectionOfAbandonedBranch() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    TransactionContext context = transaction.getContext();
    TransactionContext callee =
        TransactionContext.fromHeader(
            new TransactionHeader(
                context.getTransactionId(), context.getSignature(), Duration.ofSeconds(1), 1));
    // On a busy machine, the statement itself is late.
    var unused = catchThrowable(() -> instance.execute(callee, DEBIT_SQL));
    createWait().until(() -> instance.pool.getHikariPoolMXBean().getActiveConnections() == 1);
    createWait()
        .until(() -> instance.client.queryOutcome(transaction.getId()) == Outcome.ROLLED_BACK);
    assertRollsBack(transaction);
  }

  @Test
  void writeNeedsDeclaredScope() throws Exception {
    try (Connection connection = instance.dataSource.getConnection()) {
      assertThat(Queries.queryStrings(connection, "SELECT id FROM stock")).hasSize(2);
      assertThatThrownBy(() -> Queries.executeSql(connection, DEBIT_SQL))
          .hasMessageContaining("without a declared scope");
      TransactionContext.runLocal(() -> Queries.executeSql(connection, OTHER_DEBIT_SQL));
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> Queries.executeSql(connection, DEBIT_SQL))
          .hasMessageContaining("without a declared scope");
    }
    assertThat(readQuantities()).containsExactly("10", "19");
  }

  @Test
  void localTransactionCannotSpanGlobalOne() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    try (TransactionContext.Scope local = TransactionContext.openLocalScope();
        Connection connection = instance.dataSource.getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, OTHER_DEBIT_SQL);
      try (TransactionContext.Scope global = transaction.getContext().bind()) {
        assertThatThrownBy(() -> Queries.executeSql(connection, DEBIT_SQL))
            .hasMessageContaining("spans the start or the end");
      }
    }
    assertRollsBack(transaction);
  }

  @Test
  void branchHasIsolationOfItsFirstLocalTransaction() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.runBound(
        transaction.getContext(),
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          String query = "SELECT quantity FROM stock WHERE id = 2";
          assertThat(Queries.queryString(connection, query)).isEqualTo("20");
          database.execute(OTHER_DEBIT_SQL);
          assertThat(Queries.queryString(connection, query)).isEqualTo("20");
          connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
          assertThatThrownBy(() -> Queries.queryString(connection, query))
              .hasMessageContaining("stricter isolation");
        });
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  void connectionReturnsWithSettingsOfItsPool() throws Exception {
    String query =
        chooseSql("SHOW lock_timeout", "SELECT CONCAT(@@innodb_lock_wait_timeout, @@wait_timeout)");
    String expected = database.queryRows(query).get(0);
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    transaction.commit();
    waitUntilSettled();
    instance.dataSource.close();
    try (Connection first = instance.pool.getConnection();
        Connection second = instance.pool.getConnection()) {
      assertThat(Queries.queryString(first, query)).isEqualTo(expected);
      assertThat(Queries.queryString(second, query)).isEqualTo(expected);
    }
  }

  private void endTransaction(GlobalTransaction transaction, boolean commits) {
    if (commits) {
      transaction.commit();
    } else {
      transaction.rollback();
      waitUntilSettled();
    }
  }

  private void assertRollsBack(GlobalTransaction transaction) throws SQLException {
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20");
  }
}
