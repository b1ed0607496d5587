package dev.quorate.testkit.check;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.OutcomeRecord;
import dev.quorate.testkit.history.ProbeRecord;
import dev.quorate.testkit.history.RecordFormat;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.WorkloadSource;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the history of a small shop by hand, so that tests can break it in one place. */
final class HistoryFixture {
  static final int ORDERS = 0;
  static final int STOCK = 1;
  static final long INITIAL_STOCK = 2;
  static final int TIMEOUT_MS = 1_000;
  static final Catalog CATALOG =
      new Catalog(
          WorkloadSource.fromText(
                  """
                  name = "shop"
                  seed = 1
                  duration_s = 1
                  warmup_s = 0
                  outcome_retention_s = 30
                  [load]
                  phases = [{ duration_s = 1, rate_per_s = 1 }]
                  [topology]
                  replicas_per_group = 3
                  order = { databases = 1, instances = 2 }
                  stock = { databases = 1, instances = 2 }
                  [keys]
                  orders = { service = "order", distribution = "unique" }
                  stock = { service = "stock", row_count = 4, distribution = "uniform", initial_value = 2, lower_bound = 0 }
                  [[transaction]]
                  name = "checkout"
                  weight = 1
                  branches = [
                    { table = "orders", statement = "insert" },
                    { table = "stock", statement = "counter_delta", delta = -1 },
                  ]
                  """)
              .parseWorkload());

  final List<TransactionRecord> transactions = new ArrayList<>();
  final List<OutcomeRecord> outcomes = new ArrayList<>();
  final List<ProbeRecord> probes =
      new ArrayList<>(List.of(new ProbeRecord(STOCK, 0, BranchResult.SUCCEEDED)));
  final List<DatabaseEntry> orderDatabase = new ArrayList<>();
  final List<DatabaseEntry> stockDatabase = new ArrayList<>();

  private final Path directory;

  HistoryFixture(Path directory) {
    this.directory = directory;
  }

  /** Each table is alone in the database of the same index. */
  static BranchRecord createBranch(
      int tableIndex, Statement statement, long row, long operand, BranchResult result) {
    return new BranchRecord(
        new BranchWrite(tableIndex, tableIndex, statement, operand, LongList.of(row)), 0, result);
  }

  static BranchRecord createDebit(BranchResult result) {
    return createBranch(STOCK, Statement.COUNTER_DELTA, 0, -1, result);
  }

  static BranchRecord createUpdate(long value) {
    return createBranch(STOCK, Statement.ABSOLUTE_UPDATE, 0, value, BranchResult.SUCCEEDED);
  }

  /**
   * Adds a checkout that inserts the order {@code id} with the value {@code id} and debits row 0.
   */
  void addCheckout(long id, Ending ending, TransactionResult result) {
    addTransaction(
        id,
        id * 1_000,
        id * 1_000 + 500,
        ending,
        result,
        createBranch(ORDERS, Statement.INSERT, id, id, BranchResult.SUCCEEDED),
        createDebit(BranchResult.SUCCEEDED));
  }

  void addCommit(long id, long beginTimeUs, long requestTimeUs, BranchRecord... branches) {
    addTransaction(
        id, beginTimeUs, requestTimeUs, Ending.COMMIT, TransactionResult.COMMITTED, branches);
  }

  void addRollback(long id, long beginTimeUs, long requestTimeUs, BranchRecord... branches) {
    addTransaction(
        id, beginTimeUs, requestTimeUs, Ending.ROLLBACK, TransactionResult.ROLLED_BACK, branches);
  }

  void addTransaction(
      long id,
      long beginTimeUs,
      long requestTimeUs,
      Ending ending,
      TransactionResult result,
      BranchRecord... branches) {
    transactions.add(
        new TransactionRecord(
            id,
            0,
            0,
            false,
            TIMEOUT_MS,
            ending,
            0,
            beginTimeUs,
            beginTimeUs,
            ending,
            requestTimeUs,
            result,
            requestTimeUs + 1,
            List.of(branches)));
  }

  void setStock(long value) {
    stockDatabase.add(new DatabaseEntry.Row(STOCK, 0, value));
  }

  void addOrderRow(long id) {
    orderDatabase.add(new DatabaseEntry.Row(ORDERS, id, id));
  }

  void auditWrite(long id, long timeUs, long beforeValue, long afterValue) {
    stockDatabase.add(
        new DatabaseEntry.AuditedWrite(id, 0, timeUs, STOCK, 0, beforeValue, afterValue));
  }

  void auditUndo(long id, long beforeValue, long afterValue) {
    stockDatabase.add(
        new DatabaseEntry.AuditedWrite(
            0, DatabaseEntry.PHASE_TWO, 0, STOCK, 0, beforeValue, afterValue));
    stockDatabase.add(new DatabaseEntry.AuditedOrder(id, 1));
  }

  void saveHistory() {
    writeRecords(TransactionRecord.FORMAT, "load", transactions);
    writeRecords(OutcomeRecord.FORMAT, "load", outcomes);
    writeRecords(ProbeRecord.FORMAT, "load", probes);
    writeRecords(DatabaseEntry.FORMAT, CATALOG.getDatabase(ORDERS).name().value(), orderDatabase);
    writeRecords(DatabaseEntry.FORMAT, CATALOG.getDatabase(STOCK).name().value(), stockDatabase);
  }

  CheckResult checkHistory(ParticipantSettings settings) {
    saveHistory();
    return new SafetyChecker(CATALOG, settings, directory).checkAll();
  }

  private <T> void writeRecords(RecordFormat<T> format, String name, List<T> records) {
    try (RecordWriter<T> writer = new RecordWriter<>(format, directory, name)) {
      records.forEach(writer::writeRecord);
    }
  }
}
