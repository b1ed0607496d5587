package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.EventRows;
import dev.quorate.jdbc.internal.undo.LargeObjects;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.References;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.Digests;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies the undo or the confirm of one transaction, in the session's open transaction. */
final class OrderApplier {
  private static final String PLAN_SAVEPOINT = "SAVEPOINT quorate_plan";

  private final Session session;
  private final Schema schema;
  private final UndoTable undoTable;
  private final boolean reordersRows;
  private final Map<TableName, TableMetadata> counterTables = new HashMap<>();

  /**
   * With {@code reordersRows}, a row that violates a constraint is retried after the other rows of
   * its statement. That costs a savepoint per row, so it is for a second attempt.
   */
  OrderApplier(Session session, Schema schema, UndoTable undoTable, boolean reordersRows) {
    this.session = session;
    this.schema = schema;
    this.undoTable = undoTable;
    this.reordersRows = reordersRows;
  }

  /**
   * With {@code restoresReportedRows}, overwrites the rows of the last report if they are
   * unchanged.
   *
   * @param fingerprint that of the logged report; null without a coordinator, when the database
   *     stores it
   */
  void undoChanges(
      long transactionId,
      List<UndoRecord> records,
      boolean restoresReportedRows,
      @Nullable Long fingerprint)
      throws SQLException {
    PhaseTwoTracing.runInSpan(
        "quorate undo",
        transactionId,
        RecordedTypes.findTraceParent(records),
        () ->
            undoRecord(
                transactionId,
                UndoRecord.combineRecords(records),
                restoresReportedRows,
                fingerprint));
  }

  private void undoRecord(
      long transactionId,
      UndoRecord record,
      boolean restoresReportedRows,
      @Nullable Long fingerprint)
      throws SQLException {
    // The instance that has written may have declared more than this one.
    Schema writerSchema = schema.addSafeTriggers(RecordedTypes.listTablesWithSafeTriggers(record));
    UndoPlanner.UndoPlan plan =
        UndoPlanner.planUndo(session, writerSchema, record, restoresReportedRows, transactionId);
    if (!plan.report().isEmpty()) {
      checkReport(transactionId, record, plan.report(), restoresReportedRows, fingerprint);
    }
    executePlan(plan, /* verifiesRows= */ !restoresReportedRows);
    for (CounterChange counter : record.listChanges(CounterChange.class)) {
      if (!counter.isDeferred()) {
        writerSchema
            .findTable(() -> session, counter.layout().table())
            .ifPresent(table -> counterTables.put(table.getName(), table.getMetadata()));
      }
    }
    LargeObjects.deleteCreatedObjects(session, record);
    EventRows.deleteRecordedEvents(session, transactionId, record);
  }

  /**
   * Precedes the commit. The tables of undone reservations are verified only here, because a query
   * for each undo would hold a hot row longer.
   */
  void verifyDefinitions() throws SQLException {
    counterTables.values().forEach(session.getWrittenTables()::recordWrite);
    session.getWrittenTables().verifyDefinitions(null, null);
  }

  LayoutBindings createBindings() {
    return new LayoutBindings(session, schema);
  }

  /** See {@link UndoCombiner#tryAddRecord}. */
  boolean tryCombineUndo(UndoCombiner combiner, List<UndoRecord> records) throws SQLException {
    UndoRecord record = UndoRecord.combineRecords(records);
    return schema.declaresTriggersSafe(RecordedTypes.listTablesWithSafeTriggers(record))
        && !RecordedTypes.hasSeveralTimeZones(record)
        && combiner.tryAddRecord(session, schema, record);
  }

  /** Undoes one of {@link UndoCombiner#getMergedRecords}. */
  void undoMergedRecord(UndoRecord record) throws SQLException {
    UndoPlanner.UndoPlan plan =
        UndoPlanner.planUndo(session, schema, record, /* skipsMissingCounters= */ false);
    if (!plan.report().isEmpty()) {
      throw new UndoConflictException("One of the combined undos has a conflict");
    }
    executePlan(plan, /* verifiesRows= */ true);
  }

  private void executePlan(UndoPlanner.UndoPlan plan, boolean verifiesRows) throws SQLException {
    applyPlan(session, plan, reordersRows, verifiesRows);
    plan.restoredRows().restoreTriggerTimes(session, plan.timeZone());
    session.getWrittenTables().verifyDefinitions(null, null);
  }

  void applyCredits(List<UndoRecord> records) throws SQLException {
    List<CounterChange> credits = new ArrayList<>();
    UndoRecord.sumPendingCredits(records)
        .forEach(
            (counter, amount) ->
                credits.add(new CounterChange(counter.layout(), counter.key(), amount, true)));
    List<Change> changes = new ArrayList<>(credits);
    changes.addAll(UndoRecord.combineRecords(records).listCreditedVersions());
    LayoutBindings bindings = new LayoutBindings(session, schema);
    VersionPlan versions = new VersionPlan(bindings, changes);
    List<RowOperation> operations = new ArrayList<>();
    for (CounterChange credit : credits) {
      LayoutBinding binding = bindings.getCounterBinding(credit);
      int versionIndex = versions.takeColumnIndex(new RowId(binding.table(), credit.key()));
      operations.add(
          new RowOperation.Addition(
              binding.table(),
              credit.key(),
              binding.getCounterIndex(),
              credit.amount(),
              versionIndex));
    }
    operations.addAll(versions.listRemainingIncrements());
    try (WriteTimeZone zone = new WriteTimeZone(session, /* recordedZone= */ null)) {
      BatchWriter.applyOperations(
          session, zone.wrapAmbiguousOperations(List.of(operations)).get(0));
    }
  }

  /**
   * A late duplicate of an order sees other rows than its logged report, so an order stores no
   * digest. It stores a random salt once, without which a fingerprint would reveal short values.
   */
  private void checkReport(
      long transactionId,
      UndoRecord record,
      ConflictReport report,
      boolean isRestore,
      @Nullable Long fingerprint)
      throws SQLException {
    String digest = report.computeDigest();
    String storedText = record.conflictDigest();
    if (!isRestore) {
      String text =
          fingerprint == null
              ? digest
              : Objects.requireNonNullElse(
                  storedText, UUID.randomUUID().toString().replace("-", ""));
      // In the last attempt the order is alone in its transaction, and has written nothing.
      if (reordersRows && !Objects.equals(text, storedText)) {
        undoTable.storeConflictDigest(session, transactionId, text);
        session.commit();
      }
      throw new UndoConflictException(report.formatSummary(), Digests.computeHash(text + digest));
    } else if (!report.getUnrestorableTables().isEmpty()) {
      throw new UndoConflictException(
          "Nothing was restored, because an updated row of %s is not found by its key or values; put that row back and choose retry, or choose keep. %s"
              .formatted(report.getUnrestorableTables(), report.formatSummary()));
    } else if (digest != null
        && (fingerprint == null
            ? !digest.equals(storedText)
            : fingerprint != Digests.computeHash(storedText + digest))) {
      throw new UndoConflictException(
          "Nothing was restored, because rows have changed since the conflict was reported; choose"
              + " retry for a new report. "
              + report.formatSummary());
    }
  }

  /** With {@code reordersRows}, it tries the {@link NetPlan} after a conflict. */
  static void applyPlan(
      Session session, UndoPlanner.UndoPlan plan, boolean reordersRows, boolean verifiesRows)
      throws SQLException {
    if (reordersRows) {
      session.executeSql(PLAN_SAVEPOINT);
    }
    try {
      writeRows(session, plan, reordersRows);
      if (verifiesRows) {
        plan.restoredRows().verifyRows(session);
      }
    } catch (UndoConflictException conflict) {
      UndoPlanner.UndoPlan netPlan = reordersRows ? plan.findNetPlan() : null;
      if (netPlan == null) {
        throw conflict;
      }
      session.executeSql("ROLLBACK TO " + PLAN_SAVEPOINT);
      writeRows(session, netPlan, /* reordersRows= */ true);
      netPlan.restoredRows().verifyRows(session);
    }
  }

  private static void writeRows(Session session, UndoPlanner.UndoPlan plan, boolean reordersRows)
      throws SQLException {
    List<String> zones = plan.statementZones();
    int startIndex = 0;
    for (int index = 1; index < zones.size(); index++) {
      if (!zones.get(index).equals(zones.get(startIndex))) {
        writeStatements(session, plan, startIndex, index, reordersRows);
        startIndex = index;
      }
    }
    writeStatements(session, plan, startIndex, plan.statements().size(), reordersRows);
  }

  /** Applies a range of the statements of {@code plan}, which have one time zone. */
  private static void writeStatements(
      Session session,
      UndoPlanner.UndoPlan plan,
      int startIndex,
      int endIndex,
      boolean reordersRows)
      throws SQLException {
    References references = plan.references();
    String timeZone =
        plan.statementZones().isEmpty() ? plan.timeZone() : plan.statementZones().get(startIndex);
    try (WriteTimeZone zone = new WriteTimeZone(session, timeZone)) {
      List<List<RowOperation>> statements =
          zone.wrapAmbiguousOperations(plan.statements().subList(startIndex, endIndex));
      if (reordersRows || references.hasOrphanedValues() || references.hasChildBeforeParent()) {
        new UndoWriter(session, references).applyPlan(statements);
      } else {
        BatchWriter.applyOperations(session, statements.stream().flatMap(List::stream).toList());
      }
    }
  }
}
