package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Batches with many undos, which the tests deliver themselves. */
final class CombinedUndoTest {
  /** Above every term of the test cluster. */
  private static final long TERM = 1_000;

  private static final int TRANSACTION_COUNT = 10;
  private static final List<String> TABLES = List.of("stock", "purchase");

  /** Leaves out the queries of the catalog, which a refresh can repeat at any time. */
  private static final Pattern CLAIM_OR_WRITE =
      Pattern.compile("payload( END)? FROM|(UPDATE|DELETE FROM|INSERT INTO) \\S*(stock|purchase)");

  private final AtomicInteger statementCount = new AtomicInteger();
  private final List<Undo> undos = new ArrayList<>();
  private ScratchDatabase database;
  private WrappedDatabase wrapped;

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void undosShareTheirClaimAndTheirWrites(Engine engine) throws Exception {
    startDatabase(engine, DataSourceOptions.builder());
    List<List<String>> initialRows = database.dumpTables(TABLES);
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      writeRows(id);
    }
    statementCount.set(0);

    PhaseTwoReport.Applied report = applyUndos();

    assertThat(statementCount)
        .as("one claim, and one write for each branch's statement")
        .hasValue(5);
    assertThat(report.appliedBranches()).hasSize(4 * TRANSACTION_COUNT);
    assertThat(database.dumpTables(TABLES)).isEqualTo(initialRows);
    assertThat(QuorateSchema.listUndoRecords(database.getConnection()))
        .allMatch(QuorateSchema.UndoEntry::isBarrier);
  }

  @ParameterizedTest
  @EnumSource(names = {"SQLITE", "POSTGRESQL"})
  void conflictParksOnlyItsOwnTransaction(Engine engine) throws Exception {
    startDatabase(engine, DataSourceOptions.builder());
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      writeRows(id);
    }
    database.execute("UPDATE stock SET quantity = 7 WHERE id = 3");

    assertThat(applyUndos().conflicts())
        .extracting(PhaseTwoReport.Conflict::transactionId)
        .containsExactly(undos.get(3).transactionId());
    assertThat(database.queryRows("SELECT id FROM stock WHERE quantity <> 100 + id"))
        .containsExactly("3");
    assertThat(database.queryRows("SELECT id FROM purchase WHERE id >= 100"))
        .containsExactly("103");
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void largeRecordIsUndoneAndLostRecordIsReportedAmongCombinedUndos(Engine engine)
      throws Exception {
    startDatabase(engine, DataSourceOptions.builder());
    database.execute("UPDATE purchase SET note = '" + "x".repeat(5_000) + "' WHERE id = 2");
    List<List<String>> initialRows = database.dumpTables(TABLES);
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      writeRows(id);
    }
    long incompleteId = undos.get(5).transactionId();
    undos.set(5, new Undo(incompleteId, List.of(), 5, UndoMode.VERIFY));

    PhaseTwoReport.Applied report = applyUndos();

    assertThat(report.missingRecordTransactionIds()).containsExactly(incompleteId);
    assertThat(report.conflicts()).singleElement().asString().contains("has 4 of 5 branches");
    assertThat(database.dumpTables(TABLES)).isEqualTo(initialRows);
  }

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MYSQL"})
  void lockedRowBlocksOnlyItsOwnTransaction(Engine engine) throws Exception {
    startDatabase(engine, DataSourceOptions.builder());
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      writeRows(id);
    }
    try (Connection blocker = database.createDataSource("").getConnection()) {
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM stock WHERE id = 9 FOR UPDATE");

      assertThat(applyUndos().blockedTransactionIds())
          .containsExactly(undos.get(9).transactionId());
    }
    assertThat(database.queryRows("SELECT id FROM stock WHERE quantity <> 100 + id"))
        .containsExactly("9");
  }

  @Test
  void writeOfASafeTriggerToTheRowOfAnotherUndoIsNotOverwritten() throws Exception {
    startDatabase(Engine.SQLITE, DataSourceOptions.builder().declareTriggersSafe("stock"));

    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE stock SET quantity = 0 WHERE id = " + id);
      undos.add(new Undo(transaction.getId(), List.of(), 1, UndoMode.VERIFY));
    }
    database.execute(
        "CREATE TRIGGER refill AFTER UPDATE ON stock WHEN NEW.id = 0 AND NEW.quantity > 0"
            + " BEGIN UPDATE stock SET quantity = 55 WHERE id = 1; END");

    assertThat(applyUndos().conflicts())
        .extracting(PhaseTwoReport.Conflict::transactionId)
        .containsExactly(undos.get(1).transactionId());
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("55");
  }

  @Test
  void insertsUnderASafeTriggerShareTheirDeletion() throws Exception {
    startDatabase(Engine.SQLITE, DataSourceOptions.builder().declareTriggersSafe("purchase"));
    database.execute(
        "CREATE TABLE audit (id INT)",
        "CREATE TRIGGER record AFTER DELETE ON purchase BEGIN INSERT INTO audit VALUES (OLD.id); END");
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "INSERT INTO purchase VALUES (%s, 'new')".formatted(100 + id));
      undos.add(new Undo(transaction.getId(), List.of(), 1, UndoMode.VERIFY));
    }
    statementCount.set(0);

    assertThat(applyUndos().conflicts()).isEmpty();

    assertThat(statementCount).as("one claim and one deletion").hasValue(2);
    assertThat(database.dumpTable("purchase")).hasSize(TRANSACTION_COUNT);
    assertThat(database.dumpTable("audit")).hasSize(TRANSACTION_COUNT);
  }

  @Test
  void undoOfASampledBranchHasItsSpan() throws Exception {
    startDatabase(Engine.SQLITE, DataSourceOptions.builder());
    List<List<String>> initialRows = database.dumpTables(TABLES);
    List<Long> spanTransactionIds = new CopyOnWriteArrayList<>();
    Thread testThread = Thread.currentThread();
    PhaseTwoTracing.Tracer tracer =
        new PhaseTwoTracing.Tracer() {
          @Override
          public String findTraceParent() {
            boolean isSampled = Thread.currentThread().equals(testThread) && undos.size() == 3;
            return isSampled ? "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01" : null;
          }

          @Override
          public PhaseTwoTracing.Span startSpan(String name, long transactionId, String parent) {
            return () -> spanTransactionIds.add(transactionId);
          }
        };

    try (AutoCloseable ignored = PhaseTwoTracing.registerTracer(tracer)) {
      for (int id = 0; id < TRANSACTION_COUNT; id++) {
        writeRows(id);
      }
      applyUndos();
    }

    assertThat(spanTransactionIds).containsExactly(undos.get(3).transactionId());
    assertThat(database.dumpTables(TABLES)).isEqualTo(initialRows);
  }

  private void startDatabase(Engine engine, DataSourceOptions.Builder options) throws Exception {
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
        "CREATE TABLE purchase (id INTEGER PRIMARY KEY, note TEXT)");
    for (int id = 0; id < TRANSACTION_COUNT; id++) {
      database.execute(
          "INSERT INTO stock VALUES (%s, %s)".formatted(id, 100 + id),
          "INSERT INTO purchase VALUES (%1$s, 'note %1$s')".formatted(id));
    }
    DataSource driver = countStatements(DataSource.class, database.createDataSource(""), "");
    wrapped = new WrappedDatabase(database, pool -> pool.setDataSource(driver), options);
    wrapped.getInstance().stopClusterDeliveries();
  }

  /** Runs four branches of a new transaction, and adds its undo. */
  private void writeRows(int id) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = quantity - 1 WHERE id = " + id,
        "INSERT INTO purchase VALUES (%s, 'new')".formatted(100 + id),
        "DELETE FROM purchase WHERE id = " + id,
        "UPDATE stock SET quantity = quantity - 2 WHERE id = " + id);
    undos.add(new Undo(transaction.getId(), List.of(), 4, UndoMode.VERIFY));
  }

  private PhaseTwoReport.Applied applyUndos() {
    PhaseTwoBatch batch = new PhaseTwoBatch(TERM, List.of(), List.of(), undos, List.of());
    return (PhaseTwoReport.Applied) wrapped.getInstance().applyBatch(batch).join();
  }

  private <T> T countStatements(Class<T> type, Object target, String sql) {
    return Interceptors.createProxy(
        type,
        type.cast(target),
        (method, arguments, invocation) -> {
          if (method.getName().startsWith("execute") && CLAIM_OR_WRITE.matcher(sql).find()) {
            statementCount.incrementAndGet();
          }
          Object result = invocation.call();
          Class<?> resultType = method.getReturnType();
          boolean isObserved =
              type == DataSource.class
                  ? resultType == Connection.class
                  : Statement.class.isAssignableFrom(resultType);
          return isObserved
              ? countStatements(
                  resultType,
                  result,
                  method.getName().equals("prepareStatement") ? (String) arguments[0] : "")
              : result;
        });
  }
}
