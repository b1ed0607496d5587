package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.CheckResult;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.largeobject.LargeObject;
import org.postgresql.largeobject.LargeObjectManager;

/** pgJDBC's own API on a wrapped connection. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class UnwrappedCopyTest extends UndecidedWriteTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 99 WHERE id = 1";
  private static final String EXPORT_SQL = "COPY stock (quantity) TO STDOUT";
  private static final String IMPORT_SQL = "COPY stock FROM STDIN (FORMAT csv, QUOTE '\"')";

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void exportHasNoUndoneValue() throws Exception {
    database.execute("CREATE VIEW stock_view AS SELECT * FROM stock");
    for (String sql :
        List.of(
            EXPORT_SQL,
            "COPY (SELECT quantity FROM stock_view WHERE '{\"a\":1}'::jsonb ? 'a') TO STDOUT;")) {
      runAfterUndo(
          UPDATE_SQL, Scope.LOCAL, connection -> assertInitialExport(getManager(connection), sql));
    }
  }

  @Test
  void exportOfATransactionHasNoUndoneValue() throws Exception {
    runAfterUndo(
        UPDATE_SQL,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              executeSql(connection, "SELECT 1");
              assertInitialExport(
                  new CopyManager(connection.unwrap(PgConnection.class)), EXPORT_SQL);
            }));
    runAfterUndo(
        UPDATE_SQL,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              assertInitialExport(
                  new CopyManager(connection.unwrap(BaseConnection.class)), EXPORT_SQL);
            }));
  }

  @Test
  void exportThroughAResultHasNoUndoneValue() throws Exception {
    runAfterUndo(
        UPDATE_SQL,
        Scope.LOCAL,
        connection -> {
          try (Statement statement = connection.createStatement()) {
            PgResultSet rows = statement.executeQuery("SELECT 1").unwrap(PgResultSet.class);
            assertInitialExport(getManager(rows.getStatement().getConnection()), EXPORT_SQL);
          }
        });
  }

  @Test
  void exportOfAStaleSnapshotFails() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE_SQL);
    try (Connection connection = openConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      executeSql(connection, "SELECT quantity FROM stock WHERE id = 2");
      wrapped.rollBack(writer);

      assertSerializationFailure(() -> exportRows(getManager(connection), EXPORT_SQL));
    }
  }

  @Test
  void exportWaitsOnlyForItsRows() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE_SQL);
    try (Connection connection = openConnection()) {
      String sql = "COPY (SELECT quantity FROM stock WHERE id = 2) TO STDOUT";
      assertThat(exportRows(getManager(connection), sql)).containsExactly("20");
    }
    wrapped.rollBack(writer);
  }

  @Test
  void importWaitsForAnUndecidedDelete() throws Exception {
    runAfterUndo(
        "DELETE FROM stock WHERE id = 1",
        Scope.LOCAL,
        connection -> {
          CopyManager manager = getManager(connection);
          assertThatThrownBy(() -> importRows(manager, "1,77,1\n"))
              .hasMessageContaining("duplicate");
          assertThat(importRows(manager, "4,40,1\n")).isOne();
        });

    assertThat(readQuantities()).containsExactly("10", "20", "30", "40");
  }

  @Test
  void importOutlastsAnUnrelatedUndo() throws Exception {
    GlobalTransaction writer = wrapped.beginTransaction();
    CompletableFuture<Void> importer =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              CopyIn operation = getManager(connection).copyIn(IMPORT_SQL);
              wrapped.executeAsync(writer, UPDATE_SQL).join();
              writeRow(operation, "4,40,1\n");
              assertThat(operation.endCopy()).isOne();
            });

    wrapped.rollBack(writer);

    importer.join();
    assertThat(readQuantities()).containsExactly("10", "20", "30", "40");
  }

  @Test
  void importThatObstructsAnUndoIsRolledBack() throws Exception {
    restartInstance(DataSourceOptions.builder().setLockWaitTimeout(Duration.ofSeconds(2)));
    GlobalTransaction writer = wrapped.beginTransaction();
    try (Connection connection = openConnection()) {
      CopyIn operation = getManager(connection).copyIn(IMPORT_SQL);
      wrapped.executeAsync(writer, "DELETE FROM stock WHERE id = 1").join();
      writeRow(operation, "1,77,1\n");
      AtomicBoolean hasFoundWriter = new AtomicBoolean();
      // Rolls back once endCopy has found the writer. Polling could miss its wait of at most 2 s.
      wrapped
          .getInstance()
          .setCoordinatorInterceptor(
              (method, arguments, invocation) -> {
                Object result = invocation.call();
                if (method.getName().equals("checkAsync")
                    && !hasFoundWriter.get()
                    && ((CompletableFuture<?>) result).join() instanceof CheckResult reply
                    && reply.getReadStatus() == ReadStatus.UNDECIDED) {
                  hasFoundWriter.set(true);
                  CompletableFuture.runAsync(writer::rollback, task -> new Thread(task).start())
                      .join();
                }
                return result;
              });

      assertSerializationFailure(operation::endCopy);
      assertThat(hasFoundWriter).isTrue();
    }

    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void importEndsADeadlockWithAWriterOfItsParent() throws Exception {
    restartInstance(DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMinutes(10)));
    database.execute("CREATE TABLE line (id INT PRIMARY KEY, stock_id INT REFERENCES stock)");
    GlobalTransaction writer = wrapped.beginTransaction();
    try (Connection connection = openConnection()) {
      CopyIn operation = getManager(connection).copyIn("COPY line FROM STDIN");
      writeRow(operation, "1\t1\n");
      wrapped.executeAsync(writer, "INSERT INTO line VALUES (9, 2)").join();
      CompletableFuture<Void> lockingRead =
          CompletableFuture.runAsync(
                  () -> createWait().until(() -> wrapped.readStatus().waiterCount() > 0))
              .thenCompose(
                  ignored ->
                      wrapped.executeAsync(writer, "SELECT 1 FROM stock WHERE id = 1 FOR UPDATE"));

      assertSerializationFailure(operation::endCopy);
      lockingRead.join(); // It fails if the import has outlasted the writer's timeout.
    }
    wrapped.rollBack(writer);
  }

  /** The writer's insert returns only after the import's pause has expired. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void importSucceedsAfterItsPauseExpires() throws Exception {
    restartInstance(DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMinutes(10)));
    database.execute("CREATE TABLE line (id INT PRIMARY KEY, stock_id INT REFERENCES stock)");
    GlobalTransaction writer = wrapped.beginTransaction();
    try (Connection connection = openConnection()) {
      CopyIn operation = getManager(connection).copyIn("COPY line FROM STDIN");
      writeRow(operation, "1\t1\n");
      wrapped.execute(writer, "INSERT INTO line VALUES (9, 2)");
      CompletableFuture<Void> writerCompletion =
          wrapped
              .runAsync(
                  writer,
                  writerConnection -> {
                    createWait().until(() -> wrapped.readStatus().waiterCount() > 0);
                    executeSql(writerConnection, "SELECT 1 FROM stock WHERE id = 1 FOR UPDATE");
                  })
              .thenRun(writer::rollback);

      Throwable importFailure = catchThrowable(operation::endCopy);
      writerCompletion.join();
      wrapped.waitUntilSettled();

      assertThat(importFailure).isNull();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deferredConstraintOfAnImportAcceptsNoUndecidedParent() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT REFERENCES stock INITIALLY DEFERRED)");
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      getManager(connection).copyIn("COPY line FROM STDIN", new StringReader("1\t4\n"));
      GlobalTransaction writer = wrapped.beginTransaction();
      wrapped.executeAsync(writer, "INSERT INTO stock VALUES (4, 40, 1)").join();

      CompletableFuture<Void> commit = startReader(Scope.LOCAL, unused -> connection.commit());
      createWait().until(() -> commit.isDone() || wrapped.readStatus().waiterCount() > 0);
      List<String> rowsBeforeDecision = database.queryRows("SELECT id FROM line");
      writer.commit();
      commit.join();
      wrapped.waitUntilSettled();

      assertThat(rowsBeforeDecision).isEmpty();
    }
  }

  @Test
  void importsBelongToTheirTransactions() throws Exception {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      CopyManager manager = getManager(connection);
      importRows(manager, "4,40,1\n");
      connection.commit();
      importRows(manager, "5,50,1\n");
      connection.rollback();
    }
    try (Connection connection = openConnection()) {
      PgConnection driverConnection = connection.unwrap(PgConnection.class);
      driverConnection.setAutoCommit(false);
      importRows(driverConnection.getCopyAPI(), "6,60,1\n");
      driverConnection.rollback();
      importRows(driverConnection.getCopyAPI(), "7,70,1\n");
      driverConnection.setAutoCommit(true);
    }
    try (Connection connection = openConnection()) {
      CopyIn cancelled = getManager(connection).copyIn(IMPORT_SQL);
      writeRow(cancelled, "8,80,1\n");
      cancelled.cancelCopy();
      writeRow(getManager(connection).copyIn(IMPORT_SQL), "9,90,1\n");
    }

    assertThat(readQuantities()).containsExactly("10", "20", "30", "40", "70");
  }

  @Test
  void importNeedsALocalScope() throws Exception {
    try (ServiceInstance instance =
            new ServiceInstance(
                database, pool -> {}, DataSourceOptions.builder().build(), /* isStrict= */ true);
        Connection connection = instance.getDataSource().getConnection()) {
      CopyManager manager = getManager(connection);
      assertThatThrownBy(() -> importRows(manager, "4,40,1\n"))
          .hasMessageContaining("without a declared scope");
      GlobalTransaction transaction = wrapped.beginTransaction();
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        assertThatThrownBy(() -> importRows(manager, "4,40,1\n"))
            .isInstanceOf(SQLFeatureNotSupportedException.class);
      }
      wrapped.rollBack(transaction);
      assertThat(TransactionContext.callLocal(() -> importRows(manager, "4,40,1\n"))).isOne();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void statementOfDriverConnectionReturnsNoUndoneValue() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE_SQL);
    AtomicReference<String> quantity = new AtomicReference<>();
    CompletableFuture<Void> reader =
        startReader(
            Scope.LOCAL,
            connection ->
                quantity.set(
                    queryString(
                        connection.unwrap(PgConnection.class),
                        "SELECT quantity FROM stock WHERE id = 1")));
    createWait().until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);

    wrapped.rollBack(writer);
    reader.join();

    assertThat(quantity).hasValue("10");
  }

  @Test
  void otherDriverApisWork() throws Exception {
    try (Connection connection = openConnection()) {
      PGConnection driverConnection = connection.unwrap(PGConnection.class);
      executeSql(connection, "LISTEN changes");
      executeSql(connection, "NOTIFY changes");
      assertThat(driverConnection.getNotifications()).hasSize(1);
      assertThat(driverConnection.createArrayOf("int4", new int[] {1, 2}).toString()).contains("2");
      executeSql(connection, "CREATE TEMPORARY TABLE staging (id INT)");
      CopyManager manager = driverConnection.getCopyAPI();
      assertThat(manager.copyIn("COPY staging FROM STDIN", new StringReader("1\n"))).isOne();
      assertThat(exportRows(manager, "COPY staging TO STDOUT")).containsExactly("1");
    }
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      LargeObjectManager objects = connection.unwrap(PGConnection.class).getLargeObjectAPI();
      try (LargeObject object = objects.open(objects.createLO())) {
        object.write(new byte[] {1, 2});
        assertThat(object.size()).isEqualTo(2);
      }
      connection.commit();
    }
  }

  private void restartInstance(DataSourceOptions.Builder options) throws Exception {
    wrapped.close();
    wrapped = new WrappedDatabase(new ScratchDatabase(engine), pool -> {}, options);
    database = wrapped.getDatabase();
    createStock();
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }

  private static CopyManager getManager(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private static void assertInitialExport(CopyManager manager, String sql)
      throws SQLException, IOException {
    assertThat(exportRows(manager, sql)).containsExactlyInAnyOrder("10", "20", "30");
  }

  private static List<String> exportRows(CopyManager manager, String sql)
      throws SQLException, IOException {
    StringWriter output = new StringWriter();
    manager.copyOut(sql, output);
    return output.toString().lines().toList();
  }

  private static long importRows(CopyManager manager, String rows)
      throws SQLException, IOException {
    return manager.copyIn(IMPORT_SQL, new StringReader(rows));
  }

  private static void writeRow(CopyIn operation, String row) throws SQLException {
    byte[] bytes = row.getBytes(UTF_8);
    operation.writeToCopy(bytes, 0, bytes.length);
  }
}
