package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An account with grants on single tables, which may not execute the optional procedures. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class LeastPrivilegeTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 0 WHERE id = 1";
  private static final String INSERT = "INSERT INTO stock VALUES (3, 30)";
  private static final String ALL_PRIVILEGES = "SELECT, INSERT, UPDATE, DELETE";

  @Parameter Engine engine;
  private ScratchDatabase database;
  private WrappedDatabase wrapped;

  @BeforeEach
  void createAccount() throws Exception {
    database = new ScratchDatabase(engine);
    String account = database.getName();
    database.execute(QuorateSchema.getStatements(engine.getDialectName()).toArray(String[]::new));
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10), (2, 20)",
        "CREATE TABLE rate (n INT, secret INT)",
        "INSERT INTO rate VALUES (1, 1)");
    if (engine == Engine.POSTGRESQL) {
      database.execute("CREATE USER " + account + " PASSWORD 'secret'");
      grantPrivileges("USAGE", "SCHEMA " + account);
      grantPrivileges("USAGE", "ALL SEQUENCES IN SCHEMA " + account);
    } else {
      database.execute("CREATE USER " + account + " IDENTIFIED BY 'secret'");
      grantPrivileges("TRIGGER", account + ".*");
      if (engine.isMysql()) {
        grantPrivileges("REFERENCES", "*.*");
        grantPrivileges("EXECUTE", "PROCEDURE quorate_insert_undo");
      } else {
        grantPrivileges(ALL_PRIVILEGES, "quorate_undo_sequence");
      }
    }
    grantPrivileges(ALL_PRIVILEGES, "quorate_undo");
    grantPrivileges(ALL_PRIVILEGES, "quorate_resource");
    grantPrivileges(ALL_PRIVILEGES, "quorate_checkpoint");
    grantPrivileges("SELECT (n)", "rate");
    String url =
        database
            .getUrl()
            .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account);
    wrapped =
        new WrappedDatabase(database, pool -> pool.setJdbcUrl(url), DataSourceOptions.builder());
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void readsReturnSameRowsAsWithoutWrapper() throws Exception {
    grantPrivileges("SELECT", "stock");
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT n FROM rate",
                "SELECT lpad('a', id, 'b'), sqrt(quantity) > 4 FROM stock ORDER BY id",
                "SELECT row_number() OVER (ORDER BY id) FROM stock JOIN (SELECT n FROM rate) r ON n = id",
                "WITH low AS (SELECT id FROM stock WHERE quantity < 15) SELECT id FROM low",
                "SELECT count(*) > 0 FROM information_schema.tables WHERE table_name = 'stock'"));
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE VIEW secret_view AS SELECT abs(secret) FROM rate",
          "CREATE MATERIALIZED VIEW total AS SELECT sum(quantity) FROM stock",
          "CREATE TABLE line (id INT) PARTITION BY HASH (id)",
          "CREATE TABLE line_0 PARTITION OF line FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
          "CREATE EXTENSION file_fdw",
          "CREATE SERVER files FOREIGN DATA WRAPPER file_fdw",
          "CREATE FOREIGN TABLE version (n INT) SERVER files OPTIONS (filename 'PG_VERSION')",
          "CREATE SEQUENCE counter");
      for (String relation : List.of("secret_view", "total", "line", "version", "counter")) {
        grantPrivileges("SELECT", relation);
        queries.add("SELECT * FROM " + relation);
      }
      queries.add("SELECT count(*) > 0 FROM pg_class, pg_catalog.pg_roles");
    }
    GlobalTransaction transaction = wrapped.beginTransaction();
    for (boolean isAutoCommit : List.of(true, false)) {
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setReadOnly(true);
            connection.setAutoCommit(isAutoCommit);
            for (String sql : queries) {
              assertThat(Queries.queryRows(connection, sql, ScratchDatabase::formatRow))
                  .as(sql)
                  .isEqualTo(database.queryRows(sql));
            }
            connection.setAutoCommit(true);
          });
    }
    transaction.commit();
  }

  @ParameterizedTest
  @ValueSource(
      ints = {Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ})
  void streamedReadSavepointAndBatchAreUndone(int isolationLevel) throws Exception {
    grantPrivileges(ALL_PRIVILEGES, "stock");
    wrapped.assertUndone("stock", UPDATE, INSERT);

    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          connection.setTransactionIsolation(isolationLevel);
          connection.setAutoCommit(false);
          try (Statement query = connection.createStatement();
              Statement batch = connection.createStatement()) {
            query.setFetchSize(1);
            ResultSet rows = query.executeQuery("SELECT id, sign(quantity) FROM stock");
            while (rows.next()) {
              executeSql(connection, "UPDATE stock SET quantity = 5 WHERE id = " + rows.getInt(1));
            }
            Savepoint savepoint = connection.setSavepoint();
            executeSql(connection, "DELETE FROM stock");
            connection.rollback(savepoint);
            batch.addBatch(INSERT);
            batch.addBatch("DELETE FROM stock WHERE id IN (SELECT sign(n) FROM rate)");
            assertThat(batch.executeBatch()).containsExactly(1, 1);
          }
          connection.commit();
        });
  }

  @Test
  void updateWithColumnPrivilegeIsUndone() throws Exception {
    assumeTrue(!engine.isMysql(), "MySQL's FOR UPDATE needs a privilege on the whole table");
    grantPrivileges("SELECT, UPDATE (quantity)", "stock");

    // pgJDBC prepares a statement on the server from its fifth execution.
    for (int index = 0; index < 7; index++) {
      wrapped.assertUndone("stock", UPDATE);
    }
  }

  @Test
  void checkWithColumnPrivilegeLocksTableBeforeWrite() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL);
    grantPrivileges("SELECT, UPDATE (quantity)", "stock");
    wrapped.assertUndone("stock", UPDATE);
    GlobalTransaction transaction = wrapped.beginTransaction();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    pausePoint.pauseAfter(1);

    CompletableFuture<Void> work = wrapped.executeAsync(transaction, UPDATE);

    assertThat(pausePoint.waitUntilPaused(work)).isTrue();
    assertThat(database.queryRows("SELECT mode FROM pg_locks WHERE relation = 'stock'::regclass"))
        .contains("RowExclusiveLock");
    pausePoint.resume();
    work.join();
    wrapped.rollBack(transaction);
  }

  @Test
  void hiddenUpdateActionIsRefusedWithColumnPrivilege() throws Exception {
    database.execute(
        "ALTER TABLE stock ADD UNIQUE (quantity)",
        "CREATE TABLE line (quantity INT, FOREIGN KEY (quantity) REFERENCES stock (quantity) ON UPDATE SET NULL)",
        "INSERT INTO line VALUES (10)");
    grantPrivileges("SELECT, UPDATE (quantity)", "stock");
    wrapped.assertRefused("line", UPDATE, "Quorate refuses");
  }

  @Test
  void writeWhoseUndoLacksColumnPrivilegeIsRefused() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, note INT, FOREIGN KEY (stock_id) REFERENCES stock (id) ON DELETE SET NULL)",
        "INSERT INTO line VALUES (1, 1, 1)");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    grantPrivileges("SELECT, INSERT (id, note), UPDATE (note), DELETE", "line");

    wrapped.assertRefused("line", "DELETE FROM line WHERE id = 1", "GRANT INSERT");
    wrapped.assertRefused("line", "DELETE FROM stock WHERE id = 1", "GRANT UPDATE (stock_id)");
  }

  @Test
  void writeThatAccountOfPhaseTwoCannotUndoIsRefused() throws Exception {
    grantPrivileges("SELECT", "stock");
    DataSourceOptions options =
        DataSourceOptions.builder().setPhaseTwoDataSource(wrapped.getInstance().getPool()).build();
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (ServiceInstance owner = new ServiceInstance(database, pool -> {}, options);
        TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = owner.getDataSource().getConnection()) {
      assertThatThrownBy(() -> Queries.executeSql(connection, UPDATE))
          .hasMessageContaining("GRANT UPDATE");
    }
    wrapped.rollBack(transaction);
  }

  @Test
  void writeToResourceThatOnlyPhaseTwoSeesIsRefused() throws Exception {
    try (WrappedDatabase other = new WrappedDatabase(engine)) {
      String otherName = other.getDatabase().getName();
      AccountService.createAccount(other.getDatabase().getUrl());
      if (engine == Engine.POSTGRESQL) {
        grantPrivileges("USAGE", "SCHEMA " + otherName);
      } else {
        grantPrivileges("TRIGGER", otherName + ".account");
      }
      grantPrivileges(ALL_PRIVILEGES, otherName + ".account");
      try (AccountService service =
          new AccountService(
              database.getName(),
              wrapped.getInstance().getPool().getJdbcUrl(),
              DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource("")))) {
        assertThatThrownBy(
                () -> service.prepareWrite("UPDATE " + otherName + ".account SET balance = 0"))
            .hasMessageContaining("belongs to another resource");
      }
    }
  }

  @Test
  void writeWhoseTrialLacksAPrivilegeIsRefused() throws Exception {
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE DOMAIN code AS INT",
          "ALTER TABLE stock ADD code code DEFAULT -1",
          "ALTER DOMAIN code ADD CHECK (VALUE > 0) NOT VALID");
    }
    grantPrivileges("SELECT, UPDATE, DELETE", "stock");
    try (AccountService service =
        new AccountService(
            database.getName(),
            wrapped.getInstance().getPool().getJdbcUrl(),
            DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource("")))) {
      String delete = "DELETE FROM stock WHERE id = 1";
      if (engine == Engine.POSTGRESQL) {
        assertThatThrownBy(() -> service.prepareWrite(delete))
            .hasMessageContainingAll("code_check", "the account lacks [INSERT]");
      } else {
        service.prepareWrite(delete).commit(); // It needs no trial.
        assertThat(database.queryRows("SELECT id FROM stock")).doesNotContain("1");
      }
    }
  }

  @Test
  void rowWithJsonIsUndone() throws Exception {
    database.execute("ALTER TABLE stock ADD details JSON", "UPDATE stock SET details = '[1.5]'");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    wrapped.assertUndone("stock", "DELETE FROM stock");
  }

  @Test
  void insertWithoutDeletePrivilegeIsRefused() throws Exception {
    grantPrivileges("SELECT, INSERT, UPDATE", "stock");

    wrapped.assertUndone("stock", UPDATE);
    wrapped.assertRefused("stock", INSERT, "GRANT DELETE");
  }

  @Test
  void deleteWithoutInsertPrivilegeIsRefused() throws Exception {
    grantPrivileges("SELECT, UPDATE, DELETE", "stock");

    wrapped.assertRefused("stock", "DELETE FROM stock WHERE id = 1", "GRANT INSERT");
  }

  @Test
  void cascadeWithoutInsertPrivilegeIsRefusedOnlyIfItHasRows() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES stock (id) ON DELETE CASCADE)",
        "INSERT INTO line VALUES (1)");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    grantPrivileges("SELECT, UPDATE", "line");

    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 2");
    wrapped.assertRefused("line", "DELETE FROM stock WHERE id = 1", "GRANT INSERT");
  }

  @Test
  void writesAreUndoneWithoutPrivilegesOnRelatedTables() throws Exception {
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY)",
        "INSERT INTO product VALUES (1), (2), (3)",
        "ALTER TABLE stock ADD FOREIGN KEY (id) REFERENCES product (id)",
        "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES stock (id))");
    grantPrivileges(ALL_PRIVILEGES, "stock");

    grantPrivileges("REFERENCES", "line");

    wrapped.assertUndone("stock", INSERT, "DELETE FROM stock WHERE id = 1");
  }

  @Test
  void missingTableThatTheAccountCannotCreateNamesTheCommand() throws Exception {
    database.execute("DROP TABLE quorate_resource");

    assertThatThrownBy(wrapped::startInstance)
        .hasMessageContainingAll("quorate_resource", "quorate schema", "denied");
  }

  @Test
  void tccStoreNeedsNoDdlRightOnceItsTablesExist() throws Exception {
    DataSource pool = wrapped.getInstance().getPool();
    assertThatThrownBy(() -> JdbcTccStore.open("payment", pool))
        .hasMessageContainingAll("quorate_tcc_resource", "quorate schema");

    database.execute(
        JdbcTccStore.getSchemaStatements(engine.getDialectName()).toArray(String[]::new));
    grantPrivileges(ALL_PRIVILEGES, "quorate_tcc_resource");
    grantPrivileges(ALL_PRIVILEGES, "quorate_tcc_branch");

    assertThat(JdbcTccStore.open("payment", pool).readRecords(1)).isEmpty();
  }

  @Test
  void insertIsRefusedUnlessItsUndoCanReadTheCascadingChildren() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id) ON DELETE CASCADE)");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    wrapped.assertRefused("stock", INSERT, "its undo needs GRANT SELECT ON");
    wrapped.assertUndone("stock", UPDATE);

    grantPrivileges("SELECT", "line");
    waitUntilUndone("stock", INSERT);
  }

  @Test
  void insertIsUndoneIfAllColumnsOfTheCascadingChildAreReadable() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id) ON DELETE CASCADE)");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    grantPrivileges("SELECT (id, stock_id)", "line");

    wrapped.assertUndone("stock", INSERT);
  }

  @Test
  void insertIsRefusedIfOneColumnOfTheCascadingChildIsUnreadable() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id) ON DELETE CASCADE)");
    grantPrivileges(ALL_PRIVILEGES, "stock");
    grantPrivileges("SELECT (id)", "line");

    wrapped.assertRefused("stock", INSERT, "GRANT");
  }

  @Test
  void deleteIsRefusedIfAnIndirectCheckCallsADeniedFunction() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has such checks");
    database.execute(
        "CREATE FUNCTION is_valid(INT) RETURNS BOOLEAN IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END'",
        "REVOKE ALL ON FUNCTION is_valid FROM PUBLIC",
        "CREATE OPERATOR ### (RIGHTARG = INT, FUNCTION = is_valid)",
        "CREATE TABLE by_operator (id INT PRIMARY KEY CHECK (### id))",
        "CREATE DOMAIN valid_number AS INT CHECK (is_valid(VALUE))",
        "CREATE TABLE by_domain (id INT PRIMARY KEY, numbers valid_number[] DEFAULT '{1}')",
        "CREATE TABLE by_partition (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE part PARTITION OF by_partition (CHECK (is_valid(id))) DEFAULT");
    for (String table : List.of("by_operator", "by_domain", "by_partition")) {
      database.execute("INSERT INTO " + table + " VALUES (1)");
      grantPrivileges(ALL_PRIVILEGES, table);
      wrapped.assertRefused(
          table, "DELETE FROM " + table + " WHERE id = 1", "GRANT EXECUTE ON FUNCTION is_valid");
    }
  }

  @Test
  void updateWithoutKeyNeedsInsertAndDelete() throws Exception {
    String sql = "UPDATE rate SET n = 2";
    grantPrivileges("SELECT, UPDATE", "rate");
    wrapped.assertRefused("rate", sql, "its undo needs GRANT INSERT, DELETE");

    grantPrivileges("INSERT, DELETE", "rate");
    waitUntilUndone("rate", sql);
  }

  @Test
  void writeIsRefusedUnlessItsUndoCanUseTheTypesAndFunctionsOfItsTable() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has such types and checks");
    String schema = database.getName() + "_types";
    database.execute(
        "CREATE SCHEMA " + schema,
        "CREATE TYPE " + schema + ".state AS ENUM ('new', 'paid')",
        "CREATE TABLE sale (id INT PRIMARY KEY, state " + schema + ".state)",
        "INSERT INTO sale VALUES (1, 'new')",
        "CREATE FUNCTION is_valid(INT) RETURNS BOOLEAN IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END'",
        "REVOKE ALL ON FUNCTION is_valid FROM PUBLIC",
        "ALTER TABLE stock ADD CHECK (is_valid(quantity))");
    grantPrivileges(ALL_PRIVILEGES, "sale, stock");
    String update = "UPDATE sale SET state = 'paid' WHERE id = 1";
    String delete = "DELETE FROM stock WHERE id = 1";
    wrapped.assertRefused("sale", update, "GRANT USAGE ON SCHEMA " + schema);
    wrapped.assertRefused("stock", delete, "GRANT EXECUTE ON FUNCTION is_valid");

    grantPrivileges("USAGE", "SCHEMA " + schema);
    grantPrivileges("EXECUTE", "FUNCTION is_valid");
    waitUntilUndone("sale", update);
    waitUntilUndone("stock", delete);
  }

  @Test
  void revokedPrivilegeDelaysUndoUntilItIsGrantedAgain() throws Exception {
    grantPrivileges(ALL_PRIVILEGES, "stock");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, INSERT);
    database.execute("REVOKE DELETE ON stock FROM " + database.getName());

    transaction.rollback();

    WrappedDatabase.createWait()
        .during(Duration.ofSeconds(1))
        .until(
            () -> wrapped.readStatus().lockCount() > 0 && database.dumpTable("stock").size() == 3);
    grantPrivileges("DELETE", "stock");
    wrapped.waitUntilSettled();
    assertThat(database.dumpTable("stock")).hasSize(2);
  }

  @Test
  void checkListsEveryRefusalAndMissingPrivilegeAtOnce() throws Exception {
    database.execute(
        engine.isMysqlFamily()
            ? "CREATE TABLE journal (id INT PRIMARY KEY) ENGINE = MyISAM"
            : "CREATE UNLOGGED TABLE journal (id INT PRIMARY KEY)",
        "CREATE FUNCTION clear_journal() RETURNS INT "
            + (engine.isMysqlFamily()
                ? "DETERMINISTIC BEGIN DELETE FROM journal; RETURN 1; END"
                : "LANGUAGE sql AS 'DELETE FROM journal; SELECT 1'"),
        "CREATE TABLE sale (id INT PRIMARY KEY)",
        "DROP TABLE rate");
    grantPrivileges("SELECT, INSERT, UPDATE", "stock");
    grantPrivileges(ALL_PRIVILEGES, "journal");
    grantPrivileges(ALL_PRIVILEGES, "sale");
    grantPrivileges("EXECUTE", "FUNCTION clear_journal");
    if (engine.isMysql()) {
      grantPrivileges("EXECUTE", "PROCEDURE quorate_begin_branch");
      grantPrivileges("EXECUTE", "PROCEDURE quorate_commit_write");
    }

    try (Connection connection = wrapped.getInstance().getPool().getConnection()) {
      List<QuorateSchema.Problem> problems =
          QuorateSchema.findProblems(connection, DataSourceOptions.builder().build());

      assertThat(problems)
          .extracting(QuorateSchema.Problem::subject)
          .containsExactly("journal", "stock", "clear_journal()");
      assertThat(problems.get(1).reason()).contains("GRANT DELETE");
    }
  }

  @Test
  void checkReportsThatTheAccountCannotCreateMissingTables() throws Exception {
    String schema = database.getName() + "_empty";
    database.execute("CREATE SCHEMA " + schema);
    try (Connection connection = wrapped.getInstance().getPool().getConnection()) {
      String object = engine.isMysqlFamily() ? schema + ".*" : "SCHEMA " + schema;
      grantPrivileges(engine.isMysqlFamily() ? ALL_PRIVILEGES : "USAGE", object);
      selectSchema(connection, schema);
      assertThat(QuorateSchema.findProblems(connection, DataSourceOptions.builder().build()))
          .singleElement()
          .satisfies(problem -> assertThat(problem.reason()).contains("CREATE", "quorate schema"));

      grantPrivileges("ALL", object);
      // MariaDB and MySQL load the privileges of a schema when a session switches to it.
      selectSchema(connection, database.getName());
      selectSchema(connection, schema);
      assertThat(QuorateSchema.findProblems(connection, DataSourceOptions.builder().build()))
          .isEmpty();
      assertThat(
              Queries.queryStrings(
                  connection,
                  "SELECT table_name FROM information_schema.tables WHERE table_schema = ?",
                  schema))
          .isEmpty();
      selectSchema(connection, database.getName());
    } finally {
      database.execute("DROP SCHEMA " + schema);
    }
  }

  private void selectSchema(Connection connection, String schema) throws SQLException {
    if (engine.isMysqlFamily()) {
      connection.setCatalog(schema);
    } else {
      connection.setSchema(schema);
    }
  }

  /** Repeats {@code sql} until the wrapper has noticed a new grant. */
  private void waitUntilUndone(String table, String sql) {
    WrappedDatabase.createWait()
        .ignoreExceptionsInstanceOf(SQLFeatureNotSupportedException.class)
        .untilAsserted(() -> wrapped.assertUndone(table, sql));
  }

  private void grantPrivileges(String privileges, String object) throws SQLException {
    database.execute("GRANT %s ON %s TO %s".formatted(privileges, object, database.getName()));
  }
}
