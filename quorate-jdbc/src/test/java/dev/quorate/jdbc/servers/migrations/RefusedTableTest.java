package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The options of one instance refuse a table that another one writes in global transactions. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class RefusedTableTest extends UndecidedWriteTest {
  private static final String GLOBAL_UPDATE = "UPDATE item SET quantity = 7 WHERE id = 1";
  private static final String LOCAL_UPDATE = "UPDATE item SET quantity = quantity * 2 WHERE id = 1";
  private static final String DELETE = "DELETE FROM item WHERE id = 1";
  private static final String INSERT = "INSERT INTO item VALUES (1, 3)";
  private static final String QUERY = "SELECT quantity FROM item WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, quantity INT)",
        "CREATE TABLE ledger (amount INT)",
        "CREATE TABLE report (amount INT PRIMARY KEY)",
        "INSERT INTO item VALUES (1, 10)");
  }

  @ParameterizedTest
  @CsvSource({GLOBAL_UPDATE, "UPDATE item SET quantity = quantity - 1 WHERE id = 1", DELETE})
  void localUpdateWaitsForTheUndo(String writerSql) throws SQLException {
    createTrigger();

    runAfterUndo(
        createSafeOptions().addReservableColumn("item", "quantity", 0),
        writerSql,
        connection -> executeSql(connection, LOCAL_UPDATE));

    assertThat(database.queryRows(QUERY)).containsExactly("20");
    wrapped.assertRefused("item", GLOBAL_UPDATE, "not declared safe");
  }

  @Test
  void localDebitObeysTheBoundAndTheVersionOfAnotherInstance() throws SQLException {
    database.execute("ALTER TABLE item ADD revision INT NOT NULL DEFAULT 0");
    createTrigger();
    String debit = "UPDATE item SET quantity = quantity - 6 WHERE id = 1";
    try (ServiceInstance other =
            startInstance(
                createSafeOptions()
                    .addReservableColumn("item", "quantity", 0)
                    .addVersionColumn("item", "revision"));
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      beginWriter(other, "UPDATE item SET quantity = quantity + 1 WHERE id = 1").commit();
      wrapped.waitUntilSettled();

      executeSql(connection, debit);
      Throwable failure = catchThrowable(() -> executeSql(connection, debit));

      assertThat(database.queryRows("SELECT quantity, revision FROM item")).containsExactly("5,2");
      assertThat(failure).matches(WrappedDatabase::isConstraintViolation);
      assertThat(database.queryRows("SELECT count(*) FROM ledger")).containsExactly("2");
      wrapped.assertRefused("item", debit, "not declared safe");
    }
  }

  @Test
  void unvalidatedLocalUpdateWaitsForTheUndo() throws SQLException {
    createTrigger();

    runAfterUndo(
        createSafeOptions(),
        GLOBAL_UPDATE,
        connection -> executeSql(connection, "/* quorate:unvalidated */ " + LOCAL_UPDATE));

    assertThat(database.queryRows(QUERY)).containsExactly("20");
  }

  @Test
  void localUpsertWaitsForTheUndo() throws SQLException {
    createTrigger();

    assertUpsertFollowsUndo(createSafeOptions(), GLOBAL_UPDATE);
  }

  @Test
  void localUpsertDoesNotTakeTheKeyOfAnUndecidedDelete() throws SQLException {
    createTrigger();

    assertUpsertFollowsUndo(createSafeOptions(), DELETE);
  }

  @Test
  void tableWithAnUnusableVersionColumnStaysChecked() throws SQLException {
    wrapped.getInstance().getDataSource().addVersionColumn("item", "missing_version");
    createWait().until(wrapped.getInstance().getDataSource()::awaitDeclarations);

    assertUpsertFollowsUndo(createOptions(), GLOBAL_UPDATE);

    wrapped.assertRefused("item", GLOBAL_UPDATE, "version column");
  }

  @Test
  void localTransactionCopiesNoUndecidedValue() throws SQLException {
    createTrigger();

    runAfterUndo(
        createSafeOptions(),
        GLOBAL_UPDATE,
        inTransaction(
            connection ->
                executeSql(
                    connection,
                    "INSERT INTO report VALUES (" + queryString(connection, QUERY) + ")")));

    assertThat(database.queryRows("SELECT amount FROM report")).containsExactly("10");
  }

  @Test
  void localLockingReadReturnsNoUndecidedValue() throws SQLException {
    createTrigger();

    runAfterUndo(
        createSafeOptions(),
        GLOBAL_UPDATE,
        connection -> assertThat(queryString(connection, QUERY + " FOR UPDATE")).isEqualTo("10"));
  }

  @Test
  void globalLockingReadExcludesTheWritesOfTheOtherInstance() throws SQLException {
    createTrigger();
    try (ServiceInstance other =
        startInstance(createSafeOptions().setLockWaitTimeout(Duration.ofMillis(200)))) {
      GlobalTransaction reader = beginWriter(QUERY + " FOR UPDATE");
      try (Connection connection = other.getDataSource().getConnection()) {
        assertSerializationFailure(() -> executeSql(connection, LOCAL_UPDATE));
      } finally {
        wrapped.rollBack(reader);
      }
    }
  }

  @Test
  void localWriteStoresNoUndecidedValueOfAnEarlierQuery() throws SQLException {
    createTrigger();

    runAfterUndo(
        createSafeOptions(),
        GLOBAL_UPDATE,
        connection -> {
          String sum =
              queryString(connection, "SELECT sum(quantity) FROM item /* quorate:provisional */");
          assertSerializationFailure(
              () -> executeSql(connection, "INSERT INTO report VALUES (" + sum + ")"));
        });

    assertThat(database.dumpTable("report")).isEmpty();
  }

  @Test
  void undoByTheRefusingInstanceAdvancesTheVersion() throws SQLException {
    database.execute("ALTER TABLE item ADD version INT DEFAULT 5");
    createTrigger();
    wrapped.getInstance().getDataSource().addVersionColumn("item", "version");
    createWait().until(wrapped.getInstance().getDataSource()::awaitDeclarations);
    GlobalTransaction writer;
    try (ServiceInstance other = startInstance(createSafeOptions())) {
      writer = beginWriter(other, "UPDATE item SET quantity = 7, version = 6 WHERE id = 1");
    }

    wrapped.rollBack(writer);

    assertThat(database.queryRows(QUERY)).containsExactly("10");
    assertThat(database.queryRows("SELECT version FROM item")).containsExactly("7");
  }

  private void assertUpsertFollowsUndo(DataSourceOptions.Builder writerOptions, String writerSql)
      throws SQLException {
    String upsert =
        INSERT
            + (engine == Engine.POSTGRESQL || engine == Engine.SQLITE
                ? " ON CONFLICT (id) DO UPDATE SET"
                : " ON DUPLICATE KEY UPDATE")
            + " quantity = item.quantity * 2";

    runAfterUndo(writerOptions, writerSql, connection -> executeSql(connection, upsert));

    assertThat(database.queryRows(QUERY)).containsExactly("20");
  }

  /** Asserts that the local {@code action} waits for {@code writerSql} of another instance. */
  private void runAfterUndo(
      DataSourceOptions.Builder writerOptions, String writerSql, ConnectionAction action)
      throws SQLException {
    try (ServiceInstance other = startInstance(writerOptions)) {
      GlobalTransaction writer = beginWriter(other, writerSql);
      CompletableFuture<Void> waiter;
      try {
        waiter = startWaiter(Scope.LOCAL, action);
      } catch (AssertionError failure) {
        writer.commit(); // The undo of an overwritten row would be parked.
        throw failure;
      }
      writer.rollback();
      waiter.join();
      wrapped.waitUntilSettled();
    }
  }

  private GlobalTransaction beginWriter(ServiceInstance instance, String sql) throws SQLException {
    GlobalTransaction writer = wrapped.beginTransaction();
    try (TransactionContext.Scope ignored = writer.getContext().bind();
        Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
    return writer;
  }

  private DataSourceOptions.Builder createSafeOptions() {
    return createOptions().declareTriggersSafe("item");
  }

  private ServiceInstance startInstance(DataSourceOptions.Builder options) throws SQLException {
    return new ServiceInstance(database, pool -> {}, options.build());
  }

  private void createTrigger() throws SQLException {
    String prefix = "CREATE TRIGGER audit AFTER UPDATE ON item FOR EACH ROW ";
    String body = "BEGIN INSERT INTO ledger VALUES (1); ";
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS '%sRETURN NULL; END'"
              .formatted(body),
          prefix + "EXECUTE FUNCTION audit()");
    } else {
      database.execute(prefix + body + "END");
    }
  }
}
