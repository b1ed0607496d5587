package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.createAccount;
import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.util.DriverDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.core.DurabilityMonitor;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes and orders reach only the bound database, and the bound schema in it. */
final class DatabaseMoveTest {
  private static final String CHECKPOINT_SQL =
      "SELECT log_index FROM quorate_checkpoint WHERE resource_name NOT LIKE '~%'";

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MARIADB"})
  void ordersThatPrecedeARebindReachOnlyTheCopy(Engine engine) throws Exception {
    try (ScratchDatabase previous = new ScratchDatabase(engine);
        ScratchDatabase copy = new ScratchDatabase(engine)) {
      String name = previous.getName();
      var options = DataSourceOptions.builder().addReservableColumn("account", "balance", 0);
      createAccount(previous.getUrl());
      createAccount(copy.getUrl());
      previous.execute("INSERT INTO account VALUES (2, 100), (3, 100)");
      try (AccountService first = new AccountService(name, previous.getUrl(), options)) {
        String credit = "UPDATE account SET balance = balance + 30 WHERE id = ";
        GlobalTransaction write = first.prepareWrite("UPDATE account SET balance = 0 WHERE id = 1");
        GlobalTransaction committedCredit = first.prepareWrite(credit + 2);
        GlobalTransaction undoneCredit = first.prepareWrite(credit + 3);
        first.dataSource.close();
        write.rollback();
        committedCredit.commit();
        undoneCredit.rollback();
      }
      Throwable refusal = catchThrowable(() -> new AccountService(name, copy.getUrl()));
      copy.execute(
          "DELETE FROM account",
          "INSERT INTO account SELECT * FROM " + name + ".account",
          "INSERT INTO quorate_undo SELECT * FROM " + name + ".quorate_undo");
      TestCluster.rebindResource(name, refusal.getMessage());

      try (AccountService ignored = new AccountService(name, copy.getUrl(), options)) {
        TestCluster.waitUntilIdle(name);
      }

      String query = "SELECT balance FROM account ORDER BY id";
      assertThat(copy.queryRows(query)).containsExactly("100", "130", "100");
      assertThat(previous.queryRows(query)).containsExactly("0", "130", "130");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MARIADB"})
  void undoIsAppliedToTheReboundCopyOfAnotherName(Engine engine) throws Exception {
    try (ScratchDatabase previous = new ScratchDatabase(engine);
        ScratchDatabase copy = new ScratchDatabase(engine)) {
      String name = previous.getName();
      createAccount(previous.getUrl());
      createAccount(copy.getUrl());
      try (AccountService first = new AccountService(name, previous.getUrl())) {
        GlobalTransaction transaction = first.debitAccount();
        Throwable refusal = catchThrowable(() -> new AccountService(name, copy.getUrl()));
        copy.execute(
            "UPDATE account SET balance = 90",
            "INSERT INTO quorate_undo SELECT * FROM " + name + ".quorate_undo");
        TestCluster.rebindResource(name, refusal.getMessage());

        try (AccountService second = new AccountService(name, copy.getUrl())) {
          assertThatThrownBy(second::debitAccount).hasMessageContaining("was named " + name);
          transaction.rollback();
          TestCluster.waitUntilIdle(name);

          assertThat(readBalance(copy.getUrl())).isEqualTo(100);
          assertThat(readBalance(previous.getUrl())).isEqualTo(90);
          second.debitAccount().commit();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void renamedSchemaIsNotUsedWhileItHasRecordsOfItsPreviousName(boolean isPreviousVisible)
      throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      String name = database.getName();
      String newName = name.toUpperCase(Locale.ROOT);
      createAccount(database.getUrl());
      try (AccountService first = new AccountService(name, database.getUrl())) {
        first.debitAccount();
        database.execute(
            "ALTER SCHEMA %s RENAME TO \"%s\"".formatted(name, newName), "CREATE SCHEMA " + name);
        if (isPreviousVisible) {
          database.execute(
              "CREATE TABLE quorate_resource AS TABLE \"%s\".quorate_resource".formatted(newName));
        }
        String url = database.getUrl().replace(name, "%22" + newName + "%22");
        TestCluster.rebindResource(
            name, catchThrowable(() -> new AccountService(name, url)).getMessage());

        try (AccountService second = new AccountService(name, url)) {
          assertThatThrownBy(second::debitAccount).hasMessageContaining("was named " + name);
        }
      }
      database.execute("DROP SCHEMA \"%s\" CASCADE".formatted(newName));
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void routinesAndSequenceThatADumpOmitsAreCreatedAgain(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(engine)) {
      ScratchDatabase database = wrapped.getDatabase();
      createAccount(database.getUrl());
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE account SET balance = 90");
      wrapped.execute(transaction, "UPDATE account SET balance = 80");
      if (engine.isMysql()) {
        database.execute(
            "DROP PROCEDURE quorate_insert_undo", "DROP PROCEDURE quorate_begin_branch");
      } else {
        database.execute("DROP SEQUENCE quorate_undo_sequence");
      }

      ServiceInstance restarted = wrapped.startInstance();
      try (var ignored = transaction.getContext().bind();
          Connection connection = restarted.getDataSource().getConnection()) {
        Queries.executeSql(connection, "UPDATE account SET balance = 70");
      }

      assertThat(database.queryRows("SELECT sequence_number FROM quorate_undo"))
          .hasSize(3)
          .doesNotHaveDuplicates();
      if (!engine.isMysql()) {
        // Another instance may use the sequence as soon as it exists.
        assertThat(database.queryRows("SELECT start_value FROM quorate_undo_sequence"))
            .containsExactly("3");
      }
      wrapped.rollBack(transaction);
      assertThat(readBalance(database.getUrl())).isEqualTo(100);
    }
  }

  @Test
  void printedSchemaStartsAMissingSequenceAfterThePendingRecords() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MARIADB)) {
      ScratchDatabase database = wrapped.getDatabase();
      createAccount(database.getUrl());
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE account SET balance = 90");
      wrapped.execute(transaction, "UPDATE account SET balance = 80");
      database.execute("DROP SEQUENCE quorate_undo_sequence");
      database.execute(QuorateSchema.getStatements("mariadb").toArray(String[]::new));

      ServiceInstance restarted = wrapped.startInstance();
      try (var ignored = transaction.getContext().bind();
          Connection connection = restarted.getDataSource().getConnection()) {
        Queries.executeSql(connection, "UPDATE account SET balance = 70");
      }

      assertThatCode(() -> wrapped.rollBack(transaction)).doesNotThrowAnyException();
      assertThat(readBalance(database.getUrl())).isEqualTo(100);
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
  void runningInstanceCreatesMissingProceduresAgain() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MYSQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      createAccount(database.getUrl());
      String debitSql = "UPDATE account SET balance = balance - 10 WHERE id = 1";
      wrapped.assertUndone("account", debitSql);
      dropUndoFunction(Engine.MYSQL, database);
      database.execute("DROP PROCEDURE quorate_begin_branch");

      // The write that detects the missing procedures may fail.
      GlobalTransaction first = wrapped.beginTransaction();
      Throwable ignored = catchThrowable(() -> wrapped.execute(first, debitSql));
      first.rollback();

      GlobalTransaction second = wrapped.beginTransaction();
      Throwable failure = catchThrowable(() -> wrapped.execute(second, debitSql));
      second.rollback();
      assertThat(failure).isNull();
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void runningInstanceCreatesNothingWithoutPermission(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine)) {
      database.execute(QuorateSchema.getStatements(engine.getDialectName()).toArray(String[]::new));
      createAccount(database.getUrl());
      var options = DataSourceOptions.builder().skipTableCreation();
      try (AccountService service =
          new AccountService(database.getName(), database.getUrl(), options)) {
        dropUndoFunction(engine, database);

        assertThatThrownBy(service::debitAccount).hasMessageContaining("quorate_");
        assertThatThrownBy(service::debitAccount).hasMessageContaining("quorate_");
      }
    }
  }

  /** A restore that has dropped the table may be about to create it. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void runningInstanceCreatesFunctionsOnlyWhileAllTablesExist(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine);
        AccountService service = new AccountService(database.getName(), database.getUrl())) {
      createAccount(database.getUrl());
      dropUndoFunction(engine, database);
      database.execute("RENAME TABLE quorate_undo TO restored_undo");
      String insertSql = "INSERT INTO account VALUES (%d, 0)";

      for (int id : List.of(2, 3)) {
        assertThatThrownBy(() -> service.prepareWrite(insertSql.formatted(id)))
            .hasMessageContaining("quorate_");
      }
      database.execute("RENAME TABLE restored_undo TO quorate_undo");

      service.prepareWrite(insertSql.formatted(4)).commit();
      assertThat(database.queryRows("SELECT id FROM account")).containsExactly("1", "4");
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void connectionOfATenantCreatesObjectsInTheHomeSchema(Engine engine) throws Exception {
    try (ScratchDatabase home = new ScratchDatabase(engine);
        ScratchDatabase tenant = new ScratchDatabase(engine)) {
      Connection connection = tenant.getConnection();
      var provider = Dialects.findProvider(connection.getMetaData());

      provider.createObjects(
          connection, home.getName(), QuorateSchema.getStatements(engine.getDialectName()));

      assertThat(provider.listMissingFunctions(connection, home.getName())).isEmpty();
      assertThat(tenant.queryRows("SHOW TABLES")).isEmpty();
    }
  }

  @Test
  void firstBranchAdvancesTheSequenceIfThatWasDeniedAtTheStart() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MARIADB)) {
      ScratchDatabase database = wrapped.getDatabase();
      createAccount(database.getUrl());
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE account SET balance = 90");
      String name = database.getName();
      database.execute(
          "UPDATE quorate_undo SET sequence_number = 500",
          "CREATE USER " + name + " IDENTIFIED BY 'secret'",
          "GRANT SELECT, UPDATE, DELETE ON %1$s.* TO %1$s".formatted(name),
          "GRANT INSERT ON quorate_undo TO " + name,
          "GRANT INSERT ON quorate_checkpoint TO " + name);
      String url =
          database
              .getUrl()
              .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + name);

      try (AccountService restarted = new AccountService(name, url);
          var ignored = transaction.getContext().bind();
          Connection connection = restarted.dataSource.getConnection()) {
        database.execute("GRANT INSERT ON quorate_undo_sequence TO " + name);
        Queries.executeSql(connection, "UPDATE account SET balance = 80");
      }

      assertThat(database.queryRows("SELECT sequence_number FROM quorate_undo"))
          .containsExactlyInAnyOrder("500", "501");
    }
  }

  /** The schema was created before the restore of the tables. */
  @ParameterizedTest
  @EnumSource(names = {"MARIADB", "MARIADB_WITH_CONNECTOR_J"})
  void existingSequenceAdvancesPastRestoredRecords(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(engine)) {
      ScratchDatabase database = wrapped.getDatabase();
      createAccount(database.getUrl());
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE account SET balance = 90");
      database.execute("UPDATE quorate_undo SET sequence_number = 500");

      ServiceInstance restarted = wrapped.startInstance();
      try (var ignored = transaction.getContext().bind();
          Connection connection = restarted.getDataSource().getConnection()) {
        Queries.executeSql(connection, "UPDATE account SET balance = 80");
      }

      assertThat(database.queryRows("SELECT sequence_number FROM quorate_undo"))
          .containsExactlyInAnyOrder("500", "501");
      wrapped.rollBack(transaction);
      assertThat(readBalance(database.getUrl())).isEqualTo(100);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void routineOrSequenceThatTheAccountCannotSeeIsNotMissing(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine)) {
      String name = database.getName();
      database.execute(QuorateSchema.getStatements(engine.getDialectName()).toArray(String[]::new));
      database.execute(
          "CREATE USER " + name + " IDENTIFIED BY 'secret'",
          "GRANT SELECT ON quorate_undo TO " + name);
      String url =
          database
              .getUrl()
              .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + name);

      try (Connection connection = DriverManager.getConnection(url)) {
        assertThat(
                Dialects.findProvider(connection.getMetaData())
                    .listMissingFunctions(connection, name))
            .isEmpty();
      }
    }
  }

  @Test
  void missingFunctionIsCreatedInTheHomeSchemaBehindAnotherSchema() throws Exception {
    try (ScratchDatabase home = new ScratchDatabase(Engine.POSTGRESQL);
        ScratchDatabase tenant = new ScratchDatabase(Engine.POSTGRESQL)) {
      home.execute(QuorateSchema.getStatements("postgresql").toArray(String[]::new));
      home.execute("DROP FUNCTION quorate_lock_record");
      createAccount(tenant.getUrl());
      String url = tenant.getUrl().replace(",public", "," + home.getName());

      try (AccountService service = new AccountService(home.getName(), url)) {
        service.debitAccount().rollback();
        TestCluster.waitUntilIdle(home.getName());
      }

      assertThat(readBalance(tenant.getUrl())).isEqualTo(100);
      assertThat(
              tenant.queryRows(
                  "SELECT tablename FROM pg_tables WHERE schemaname = current_schema()"))
          .containsExactlyInAnyOrder("account", "quorate_owner");
    }
  }

  @Test
  void slotOfDisconnectedStandbyRefusesTheFirstBranchAfterAnIdleTime() throws Exception {
    try (DatabaseServer server = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource();
        Connection connection = DriverManager.getConnection(server.getJdbcUrl("postgres"))) {
      pool.setJdbcUrl(server.getJdbcUrl("postgres"));
      AtomicLong nanoClock = new AtomicLong();
      DurabilityMonitor monitor =
          new DurabilityMonitor(pool, new ResourceName("stock"), nanoClock::get);
      String createSlotSql = "SELECT pg_create_physical_replication_slot('%s', true)";

      Queries.executeSql(connection, createSlotSql.formatted("barman"));
      nanoClock.addAndGet(TimeUnit.MINUTES.toNanos(1));
      monitor.checkDatabase(null);

      Queries.executeSql(connection, createSlotSql.formatted("node2"));
      nanoClock.addAndGet(TimeUnit.MINUTES.toNanos(1));
      assertThatThrownBy(() -> monitor.checkDatabase(null)).hasMessageContaining("slot node2");

      // A recent result is replaced in the background.
      Queries.executeSql(connection, "SELECT pg_drop_replication_slot('node2')");
      WrappedDatabase.createWait()
          .ignoreExceptions()
          .untilAsserted(() -> monitor.checkDatabase(null));
    }
  }

  /** See journal/bugs/reads/k10-durability-checked-once.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void disconnectedStandbyWithoutSlotIsReported() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL);
        Connection connection = DriverManager.getConnection(servers.primaryUrl)) {
      servers.promoteStandby();
      WrappedDatabase.createWait()
          .until(
              () ->
                  Queries.queryStrings(connection, "SELECT pid FROM pg_stat_replication")
                      .isEmpty());

      assertThat(
              Dialects.findProvider(connection.getMetaData())
                  .getServerInspector()
                  .findFailoverRisk(connection))
          .isNotEmpty();
    }
  }

  /** Without a slot, the primary keeps no trace of it. */
  @Test
  void disconnectedStandbyWithoutSlotLeavesNoTrace() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL);
        Connection connection = DriverManager.getConnection(servers.primaryUrl)) {
      servers.promoteStandby();
      WrappedDatabase.createWait()
          .until(
              () ->
                  Queries.queryStrings(connection, "SELECT pid FROM pg_stat_replication")
                      .isEmpty());

      assertThat(
              Dialects.findProvider(connection.getMetaData())
                  .getServerInspector()
                  .findFailoverRisk(connection))
          .isEmpty();
    }
  }

  @Test
  void baseBackupIsNoStandby() throws Exception {
    try (DatabaseServer server = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
        Connection connection = DriverManager.getConnection(server.getJdbcUrl("postgres"))) {
      Connection backup =
          DriverManager.getConnection(
              server.getJdbcUrl("postgres")
                  + "&ApplicationName=nightly&replication=true&assumeMinServerVersion=9.4&preferQueryMode=simple");
      Thread thread =
          new Thread(
              new FutureTask<>(
                  () ->
                      backup
                          .createStatement()
                          .execute("BASE_BACKUP (CHECKPOINT 'fast', MAX_RATE 32)")));
      thread.start();
      try {
        WrappedDatabase.createWait()
            .until(
                () ->
                    !Queries.queryStrings(connection, "SELECT pid FROM pg_stat_progress_basebackup")
                        .isEmpty());

        assertThat(
                Dialects.findProvider(connection.getMetaData())
                    .getServerInspector()
                    .findFailoverRisk(connection))
            .isEmpty();
      } finally {
        backup.abort(Runnable::run);
        thread.join();
      }
    }
  }

  @Test
  void recordOfAServerWithAHigherWalPositionIsUndoneLast() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      createAccount(wrapped.getDatabase().getUrl());
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE account SET balance = 90");
      wrapped.getDatabase().execute("UPDATE quorate_undo SET sequence_number = 1e15");
      ServiceInstance restarted = wrapped.startInstance();
      try (var ignored = transaction.getContext().bind();
          Connection connection = restarted.getDataSource().getConnection()) {
        Queries.executeSql(connection, "UPDATE account SET balance = 80");
      }

      wrapped.rollBack(transaction);

      assertThat(readBalance(wrapped.getDatabase().getUrl())).isEqualTo(100);
    }
  }

  @Test
  void repairKnowsFromTheRecordsThatADebitSetsTheModificationTime() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT, note TEXT, updated_at TIMESTAMP)",
        "INSERT INTO stock VALUES (1, 100, 'old', '2020-01-01')");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {},
                DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(
          transaction,
          "UPDATE stock SET note = 'new', updated_at = '2021-01-01' WHERE id = 1",
          "UPDATE stock SET quantity = quantity - 1, updated_at = '2022-01-01' WHERE id = 1");

      repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);

      assertThat(database.queryRows("SELECT quantity, note FROM stock")).containsExactly("100,old");
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
  void repairRestoresAMysqlVectorThroughTheDriverOfMariadb() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MYSQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE item (id INT PRIMARY KEY, embedding VECTOR(2))",
          "INSERT INTO item VALUES (1, STRING_TO_VECTOR('[1, 2]'))");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "DELETE FROM item WHERE id = 1");
      String url = Engine.MYSQL_WITH_MARIADB_DRIVER.getJdbcUrl(database.getName());

      try (RecordRepair repair =
          new RecordRepair(
              new DriverDataSource(url, null, new Properties(), null, null), database.getName())) {
        assertThat(repair.describeConflicts(transaction.getId())).isEmpty();
        repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);
      }

      assertThat(database.queryRows("SELECT VECTOR_TO_STRING(embedding) FROM item"))
          .containsExactly("[1.00000e+00,2.00000e+00]");
    }
  }

  @Test
  void phaseTwoPoolOfACopyDoesNotTakeOver() throws Exception {
    String name = "phase_two_original";
    String url = Engine.POSTGRESQL.getJdbcUrl(name);
    String administrationUrl = Engine.POSTGRESQL.getJdbcUrl("postgres");
    executeSql(administrationUrl, "CREATE DATABASE " + name);
    try (AccountService ignored = new AccountService(name, url)) {
      WrappedDatabase.createWait()
          .until(() -> !AccountService.queryRows(url, CHECKPOINT_SQL).isEmpty());
    }
    executeSql(administrationUrl, "CREATE DATABASE phase_two_copy TEMPLATE " + name);
    var copy =
        new DriverDataSource(
            Engine.POSTGRESQL.getJdbcUrl("phase_two_copy"), null, new Properties(), null, null);

    assertThatThrownBy(
            () ->
                new AccountService(
                    name, url, DataSourceOptions.builder().setPhaseTwoDataSource(copy)))
        .hasMessageContaining("another address");
  }

  /** A function that hides the server's start time stands for the pooler's new server. */
  @Test
  void writesFailOnceAPoolerHasChangedTheServer() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    createAccount(database.getUrl());
    String debit = "UPDATE account SET balance = balance - 10 WHERE id = 1";
    try (DatabaseServer pgbouncer =
            Engine.POSTGRESQL.getServer().startPgbouncer(database.getName() + ", pg_catalog");
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres")),
                DataSourceOptions.builder());
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      wrapped.getInstance().stopClusterDeliveries();
      Queries.executeSql(connection, debit);

      simulateStandby(database);

      assertThatThrownBy(() -> Queries.executeSql(connection, debit))
          .hasMessageContaining("WRONG_DATABASE");
      assertThatThrownBy(() -> wrapped.execute(wrapped.beginTransaction(), debit))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("WRONG_DATABASE");
      assertThat(readBalance(database.getUrl())).isEqualTo(90);
    }
  }

  @Test
  void queriesFailOnceAnotherConnectionHasSeenAPoolerChangeTheServer() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    createAccount(database.getUrl());
    try (DatabaseServer pgbouncer =
            Engine.POSTGRESQL.getServer().startPgbouncer(database.getName() + ", pg_catalog");
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres")),
                DataSourceOptions.builder())) {
      DataSource dataSource = wrapped.getInstance().getDataSource();
      String query = "SELECT balance FROM account WHERE id = 1";
      try (Connection writer = dataSource.getConnection()) {
        Queries.executeSql(writer, query);
        try (Connection reader = dataSource.getConnection()) {
          Queries.executeSql(reader, query);
        }
        wrapped.getInstance().stopClusterDeliveries();
        simulateStandby(database);
        assertThatThrownBy(() -> Queries.executeSql(writer, "UPDATE account SET balance = 0"))
            .hasMessageContaining("WRONG_DATABASE");

        try (Connection reader = dataSource.getConnection()) {
          assertThatThrownBy(() -> Queries.executeSql(reader, query))
              .hasMessageContaining("WRONG_DATABASE");
        }
      }
    }
  }

  private static void simulateStandby(ScratchDatabase database) throws SQLException {
    database.execute(
        "CREATE FUNCTION pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT to_timestamp(0)'",
        "CREATE FUNCTION pg_is_in_recovery() RETURNS boolean LANGUAGE sql AS 'SELECT true'");
  }

  private static void dropUndoFunction(Engine engine, ScratchDatabase database)
      throws SQLException {
    if (engine.isMysql()) {
      database.execute("DROP PROCEDURE quorate_insert_undo", "DROP PROCEDURE quorate_commit_write");
    } else {
      database.execute("DROP SEQUENCE quorate_undo_sequence");
    }
  }
}
