package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.migration.OutsideMigration;
import dev.quorate.jdbc.internal.migration.WriteGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The DDL guard, which {@code wrap} has installed, and the write guard, as a plain account meets
 * them.
 */
final class PostgresqlGuardTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String DDL_REFUSAL = "could invalidate the undo";

  private WrappedDatabase wrapped;
  private ScratchDatabase database;
  private String account;
  private Connection outsideConnection;

  @BeforeEach
  void createDatabase() throws SQLException, IOException {
    wrapped = new WrappedDatabase(Engine.POSTGRESQL);
    database = wrapped.getDatabase();
    account = database.getName() + "_migrator";
    database.execute(
        "CREATE ROLE " + account + " LOGIN PASSWORD 'secret'",
        "GRANT ALL ON SCHEMA " + database.getName() + " TO " + account);
    outsideConnection =
        DriverManager.getConnection(database.getUrl() + "&user=" + account + "&password=secret");
    executeSql(
        outsideConnection,
        """
        CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, depot INT);
        CREATE TABLE tag (name TEXT);
        CREATE TABLE region (id INT PRIMARY KEY, stock INT);
        CREATE TABLE event (id INT PRIMARY KEY, region_id INT REFERENCES region) PARTITION BY RANGE (id);
        CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10);
        INSERT INTO stock VALUES (1, 10, 1)
        """);
  }

  @AfterEach
  void dropDatabase() throws SQLException, IOException {
    outsideConnection.close();
    wrapped.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stock DROP quantity",
        "ALTER TABLE stock RENAME TO inventory",
        "ALTER TABLE stock ALTER depot TYPE BIGINT USING quantity",
        "ALTER TABLE stock ADD CHECK (quantity <= 10)",
        "ALTER TABLE tag ADD weight INT DEFAULT 10",
        "ALTER TABLE event RENAME region_id TO area_id",
        "DROP TABLE tag",
        "CREATE TABLE copy (id INT); ALTER TABLE stock RENAME TO inventory",
        "DO $$ BEGIN LOCK TABLE stock; CREATE UNIQUE INDEX ON stock (quantity); END $$",
        "CREATE UNIQUE INDEX ON stock (quantity)",
        "CREATE UNIQUE INDEX CONCURRENTLY by_quantity\nON stock USING btree (quantity)",
        "CREATE UNIQUE INDEX CONCURRENTLY by_code -- once (see V12)\nON stock (quantity)",
        "CREATE TABLE note (event_id INT REFERENCES event)",
        "CREATE TRIGGER skip BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "DO $$ BEGIN ALTER TABLE stock DROP quantity; EXCEPTION WHEN undefined_column THEN NULL; END $$"
      })
  void ddlIsRejectedUntilTheWriteIsSettled(String sql) throws SQLException {
    GlobalTransaction transaction = writeTables();

    assertThatThrownBy(() -> executeSql(outsideConnection, sql)).hasMessageContaining(DDL_REFUSAL);

    rollBackAndVerify(transaction);
    executeSql(outsideConnection, sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET session_replication_role = replica; ALTER TABLE stock ADD UNIQUE (quantity)",
        "CREATE OR REPLACE FUNCTION is_valid(quantity INT) RETURNS BOOLEAN IMMUTABLE RETURN quantity < 9",
        "ALTER TYPE state RENAME VALUE 'open' TO 'active'"
      })
  void ddlOfASuperuserOrOnAnotherObjectIsRejected(String sql) throws SQLException {
    database.execute(
        "CREATE FUNCTION is_valid(quantity INT) RETURNS BOOLEAN IMMUTABLE RETURN true",
        "CREATE TYPE state AS ENUM ('open')",
        "ALTER TABLE stock ADD CHECK (is_valid(quantity)), ADD state state");
    GlobalTransaction transaction = writeTables();

    try (Connection superuser = DriverManager.getConnection(database.getUrl())) {
      assertThatThrownBy(() -> executeSql(superuser, sql)).hasMessageContaining(DDL_REFUSAL);
    }

    rollBackAndVerify(transaction);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void detachmentOfWrittenPartitionIsRejected() throws SQLException {
    GlobalTransaction transaction = writeTables();
    outsideConnection.setAutoCommit(false);

    try {
      assertThatThrownBy(
              () -> executeSql(outsideConnection, "ALTER TABLE event DETACH PARTITION event_1"))
          .hasMessageContaining(DDL_REFUSAL);
    } finally {
      outsideConnection.rollback();
      wrapped.rollBack(transaction);
    }
  }

  @Test
  void replacementOfIndirectlyCalledFunctionIsRejected() throws SQLException {
    String sql = "CREATE OR REPLACE FUNCTION get_limit() RETURNS INT IMMUTABLE RETURN ";
    database.execute(
        sql + 99,
        "CREATE FUNCTION get_maximum() RETURNS INT IMMUTABLE LANGUAGE sql AS 'SELECT get_limit()'",
        "CREATE FUNCTION is_valid(quantity INT) RETURNS BOOLEAN IMMUTABLE RETURN quantity < get_maximum()",
        "ALTER TABLE stock ADD CHECK (is_valid(quantity))");
    GlobalTransaction transaction = writeTables();

    try (Connection superuser = DriverManager.getConnection(database.getUrl())) {
      assertThatThrownBy(() -> executeSql(superuser, sql + 9)).hasMessageContaining(DDL_REFUSAL);
      executeSql(superuser, sql.replace("get_limit", "get_lim") + 9);
    }

    rollBackAndVerify(transaction);
  }

  /** A dump loads the undo records before it creates the keys and triggers. */
  @Test
  void restoreOfDumpMayAddConstraints() throws SQLException {
    GlobalTransaction transaction = writeTables();
    executeSql(outsideConnection, "SET check_function_bodies = false");
    String uniqueSql = "ALTER TABLE ONLY stock\n    ADD CONSTRAINT by_depot UNIQUE (depot)";
    assertThatThrownBy(() -> executeSql(outsideConnection, uniqueSql))
        .hasMessageContaining(DDL_REFUSAL);

    executeSql(outsideConnection, "SET row_security = off");
    executeSql(outsideConnection, uniqueSql);
    executeSql(outsideConnection, "CREATE UNIQUE INDEX ON stock (id, depot)");
    assertThatThrownBy(() -> executeSql(outsideConnection, "ALTER TABLE stock DROP quantity"))
        .hasMessageContaining(DDL_REFUSAL);

    rollBackAndVerify(transaction);
  }

  @Test
  void additiveAndUnrelatedDdlPasses() throws SQLException {
    GlobalTransaction transaction = writeTables();

    for (String sql :
        List.of(
            "ALTER TABLE stock ADD note TEXT; ALTER TABLE stock ADD weight INT NOT NULL DEFAULT 1",
            "CREATE INDEX ON stock (quantity)",
            "CREATE INDEX CONCURRENTLY ON stock (depot)",
            "CREATE UNIQUE INDEX CONCURRENTLY ON region (stock)",
            "ALTER TABLE region DROP stock",
            "CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (10) TO (20)",
            "DROP TABLE event_2",
            "CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (20) TO (30)",
            "ALTER TABLE event DETACH PARTITION event_3",
            "CREATE TEMPORARY TABLE stock (id INT); DROP TABLE pg_temp.stock",
            "GRANT SELECT (quantity) ON stock TO PUBLIC")) {
      executeSql(outsideConnection, sql);
    }

    rollBackAndVerify(transaction);
  }

  /** The list's cost is proportional to the catalog's size. */
  @Test
  void onlyAlterListsAllTables() throws SQLException {
    String query = "SELECT concat(current_setting('quorate.former_tables', true))";
    outsideConnection.setAutoCommit(false);

    executeSql(
        outsideConnection,
        "CREATE TEMPORARY TABLE report (id INT); CREATE INDEX ON report (id); DROP TABLE report");
    assertThat(queryString(outsideConnection, query)).isEmpty();

    executeSql(outsideConnection, "ALTER TABLE stock ADD note TEXT");
    assertThat(queryString(outsideConnection, query)).contains("region");
  }

  @Test
  void rebuiltForeignKeyIsNoChangeOfTheOtherTable() throws SQLException {
    GlobalTransaction transaction = writeTables();

    executeSql(outsideConnection, "ALTER TABLE region ALTER id TYPE BIGINT");

    rollBackAndVerify(transaction);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (10) TO (20)",
        "ALTER TABLE event DETACH PARTITION event_1",
        "ALTER TABLE databasechangelog ADD contexts TEXT"
      })
  void ddlThroughTheWrapperPassesUnderRepeatableRead(String sql) throws SQLException {
    database.execute(
        "CREATE TABLE event_2 (LIKE event)", "CREATE TABLE databasechangelog (id TEXT)");

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      assertThatCode(() -> TransactionContext.runLocal(() -> executeSql(connection, sql)))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void oldSnapshotDoesNotHideAWriteAndAMigrationPasses() throws Exception {
    String sql = "ALTER TABLE stock DROP quantity";
    outsideConnection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    executeSql(outsideConnection, "BEGIN; SELECT 1");
    GlobalTransaction transaction = writeTables();

    assertThatThrownBy(() -> executeSql(outsideConnection, sql)).hasMessageContaining(DDL_REFUSAL);

    executeSql(outsideConnection, "ROLLBACK");
    rollBackAndVerify(transaction);
    runMigration(sql);
  }

  @Test
  void writeGuardRejectsOtherAccountsExceptInAMigration() throws Exception {
    List<String> tables = List.of("stock", "event");
    WriteGuard.installGuard(
        database.getConnection(), tables, database.queryRows("SELECT session_user"));
    String backfillSql = "UPDATE stock SET depot = quantity";
    GlobalTransaction transaction = writeTables();

    for (String sql : List.of(backfillSql, "TRUNCATE stock", "DELETE FROM event_1")) {
      assertThatThrownBy(() -> executeSql(outsideConnection, sql))
          .hasMessageContaining("Account " + account + " may not write");
    }

    rollBackAndVerify(transaction);
    runMigration(backfillSql);
    assertThat(database.queryRows("SELECT depot FROM stock")).containsExactly("10");
    WriteGuard.removeGuard(database.getConnection(), tables);
    executeSql(outsideConnection, "TRUNCATE stock, event_1");
  }

  private GlobalTransaction writeTables() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        UPDATE_SQL,
        "INSERT INTO tag VALUES ('gift')",
        "INSERT INTO event VALUES (1, NULL)");
    return transaction;
  }

  private void rollBackAndVerify(GlobalTransaction transaction) throws SQLException {
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
    assertThat(database.dumpTables(List.of("tag", "event"))).allMatch(List::isEmpty);
  }

  private void runMigration(String sql) throws SQLException, IOException {
    OutsideMigration.runMigration(
        database.createDataSource(""),
        TestCluster.TIMEOUT,
        () -> assertThatCode(() -> executeSql(outsideConnection, sql)).doesNotThrowAnyException());
  }
}
