package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.KeyHints;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Release03Times;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.WideRows;
import dev.quorate.protocol.LockKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One attempt to run a statement or a batch: what it may use, and what it locks and changes. */
public final class Capture implements SessionSupplier {
  /** Work on the database. */
  @FunctionalInterface
  public interface Action {
    void runAction() throws SQLException;
  }

  /** Sends a write. */
  @FunctionalInterface
  public interface Write {
    WriteResult runWrite() throws SQLException;
  }

  /** Hides the time of a write behind the request for its global locks. */
  public interface LockRequester {
    KeyHints getKeyHints();

    /** Runs {@code write} once, and may request and modify {@code predicted} meanwhile. */
    WriteResult requestDuringWrite(LockSet predicted, Write write) throws SQLException;
  }

  /** The branch that a capture belongs to. */
  public interface BranchState {
    /** Returns the branch's undo record so far, to which a capture appends. */
    UndoRecord getUndoRecord();

    WideRows getWideRows();

    boolean holdsWriteLock(LockKey key);

    BranchEscrow getEscrow();

    int getFormatVersion();

    /** Notes that the branch relies on row locks of {@code table} without changing those rows. */
    void recordLockedTable(TableName table);

    /** Notes a row whose lock the branch requests without writing it. The row may be absent. */
    void recordLockedRow(Table table, Tuple image);

    /** Refuses {@code table} unless its schema belongs to the branch's resource. */
    void claimSchema(TableName table) throws SQLException;
  }

  private final SessionSupplier sessions;
  private final Schema schema;
  private final @Nullable BranchState branch;
  private final LockSet locks = new LockSet();
  private final List<Change> changes = new ArrayList<>(0);
  private @Nullable List<Change> statementChanges;
  private @Nullable Action previewCheck;
  private @Nullable LockRequester lockRequester;
  private @Nullable KeyHints predictionHints;
  private boolean hasHintedLocks;
  private final List<FailedDebit> failedDebits = new ArrayList<>(0);
  private final List<InsertedRows> insertedRows = new ArrayList<>(0);
  private Debit.@Nullable Row debitedRow;
  private @Nullable Map<BranchEscrow.Demand, Integer> predictedCounts;
  private boolean locksDebitedRows;
  private boolean hasWritten;
  private boolean isReplayable = true;
  private boolean runsSafeCode;
  private boolean precedesCommit;
  private boolean needsImmediateWrite;

  /** Without a {@code branch}, only locks are collected. */
  public Capture(SessionSupplier sessions, Schema schema, @Nullable BranchState branch) {
    this.sessions = sessions;
    this.schema = schema;
    this.branch = branch;
  }

  @Override
  public Session getSession() throws SQLException {
    return sessions.getSession();
  }

  @Override
  public boolean isIsolationUncertain() {
    return sessions.isIsolationUncertain();
  }

  /** Sets whether the transaction can be replayed after a deadlock. */
  public void setReplayable(boolean isReplayable) {
    this.isReplayable = isReplayable;
  }

  public boolean isReplayable() {
    return isReplayable;
  }

  /** Returns whether a locking read keeps others from inserting rows that it would have found. */
  boolean locksMissingRows() throws SQLException {
    Session session = getSession();
    return session.getDialect().getSingleWriter().isPresent()
        || (!isIsolationUncertain()
            && session.getConnection().getTransactionIsolation()
                > Connection.TRANSACTION_READ_COMMITTED);
  }

  public Schema getSchema() {
    return schema;
  }

  /** See {@link BranchState#recordLockedTable}. It does nothing outside a branch. */
  public void recordLockedTable(TableName table) {
    if (branch != null) {
      branch.recordLockedTable(table);
    }
  }

  /** Adds the locks of a row that is not written; see {@link BranchState#recordLockedRow}. */
  public void addLockedRow(Table table, Tuple image) {
    table.getLockKeyFormat().addLocks(image, image, locks);
    if (branch != null) {
      branch.recordLockedRow(table, image);
    }
  }

  public @Nullable BranchState getBranch() {
    return branch;
  }

  /** Returns the global locks that the attempt needs. The caller confirms them afterwards. */
  public LockSet getLocks() {
    return locks;
  }

  /** Returns the attempt's changes in order, also without a branch. */
  public List<Change> getChanges() {
    return changes;
  }

  /** Returns whether a write has succeeded, so that a failure leaves the attempt half applied. */
  public boolean hasWritten() {
    return hasWritten;
  }

  /** Makes each debit lock its row first, so that no undo can change the row after a failure. */
  public void requireDebitLocks() {
    locksDebitedRows = true;
  }

  boolean locksDebitedRows() {
    return locksDebitedRows;
  }

  /** Returns the row of the last predicted debit by a unique key, if any. */
  public Debit.@Nullable Row getDebitedRow() {
    return debitedRow;
  }

  void setDebitedRow(Debit.@Nullable Row row) {
    debitedRow = row;
  }

  /** Counts a predicted addition, and returns how many equal ones precede it in this attempt. */
  int countPrediction(BranchEscrow.Demand demand) {
    if (predictedCounts == null) {
      predictedCounts = new HashMap<>();
    }
    return predictedCounts.merge(demand, 1, Integer::sum) - 1;
  }

  public List<FailedDebit> getFailedDebits() {
    return failedDebits;
  }

  public List<InsertedRows> getInsertedRows() {
    return insertedRows;
  }

  public void markWritten() {
    hasWritten = true;
  }

  /** Precedes each write to {@code table} and its reads, also one by a foreign-key action. */
  public void prepareWrite(Table table) throws SQLException {
    Session session = getSession();
    session.getWrittenTables().recordWrite(table.getMetadata());
    if (branch == null) {
      session.getDefinitionLocks().scheduleLocalCheck(table.getMetadata(), sessions);
      return;
    }
    if (table.getPolicy().agreement().isLocalOnly(table.getName())) {
      throw SqlErrors.createRefusal(
          "a write to "
              + table
              + ", because it is excluded from global transactions by this instance, or by declarations that are still being replaced");
    }
    // Local statements stay checked, because another instance may already have the declarations.
    if (table.getPolicy().triggers().needFormatVersion4()
        && !table.getPolicy().hasSafeTriggers()
        && table.getPolicy().agreement().version() == 0) {
      throw SqlErrors.createRefusal(
          "a write to "
              + table
              + ", because its triggers assign a modification time "
              + Release03Times.REMEDY);
    }
    branch.claimSchema(table.getName());
    session.getDefinitionLocks().scheduleCheck(table.getMetadata(), sessions);
    prepareCalls(
        !WriteExecutor.returnsFinalRows(table)
            || !table.getMetadata().writingDefaultFunctions().isEmpty()
            || !table.getMetadata().listImplicitCalls().isEmpty());
  }

  /** Precedes a statement of a global transaction, which may run code that is declared safe. */
  public void prepareCalls(boolean callsSafeCode) throws SQLException {
    runsSafeCode |= callsSafeCode;
    if (runsSafeCode) {
      getSession().getWriteCounter().scheduleVerification();
    } else {
      getSession().getWriteCounter().prepareForFailure();
      if (!getSession().hasCodeGuard()) {
        schema.getCallInspector().startCounting(sessions);
      }
    }
  }

  /** Precedes a batch of the driver. DDL can commit between its guard's check and its entries. */
  void prepareBatch() throws SQLException {
    if (branch != null && !runsSafeCode) {
      schema.getCallInspector().startCounting(sessions);
    }
  }

  public boolean runsSafeCode() {
    return runsSafeCode;
  }

  void countWrittenRows(long rowCount) throws SQLException {
    getSession().getWriteCounter().addExpectedRows(rowCount);
  }

  /** Declares that the attempt is one write, after which the caller would request its locks. */
  public void setLockRequester(LockRequester requester) {
    lockRequester = requester;
  }

  /** Lets a prediction without a query add the locks of a row that {@code hints} identify. */
  public void setPredictionHints(KeyHints hints) {
    predictionHints = hints;
  }

  @Nullable KeyHints findPredictionHints() {
    return predictionHints;
  }

  void addHintedLocks(LockSet hinted) {
    getLocks().addAll(hinted);
    hasHintedLocks = true;
  }

  /** Returns whether a predicted lock may be that of another row than the statement writes. */
  public boolean hasHintedLocks() {
    return hasHintedLocks;
  }

  @Nullable LockRequester findLockRequester() {
    return lockRequester;
  }

  /** Makes {@code check} precede the first preliminary read, if there is one. */
  public void setPreviewCheck(Action check) {
    previewCheck = check;
  }

  /**
   * Returns the session for a preliminary read. That evaluates the statement's predicate, so it
   * needs the same locks against DDL. The caller of the plan rolls back what this begins.
   */
  Session beginPreview() throws SQLException {
    Session session = getSession();
    if (session.getDialect().getStoredCode() != null) {
      session.beginRead();
    }
    Action check = previewCheck;
    previewCheck = null;
    if (check != null) {
      check.runAction();
    }
    return session;
  }

  /** Like {@link #beginPreview}, for a write to {@code table}, which a view may have replaced. */
  Session beginWritePreview(Table table) throws SQLException {
    if (!getSession().isInTransaction()) {
      getSession().getWrittenTables().ensureProbe(table.getMetadata());
    } else {
      prepareCalls(false);
    }
    Session session = beginPreview();
    session.getDefinitionLocks().scheduleCheck(table.getMetadata(), sessions);
    return session;
  }

  /** Notes that the commit directly follows the one statement that is about to run. */
  public void markPrecedesCommit() {
    precedesCommit = true;
  }

  /** Prevents {@link #deferWrite}, because the write is likely to fail. */
  public void requireImmediateWrite() {
    needsImmediateWrite = true;
  }

  /** Returns whether {@link #deferWrite} is possible for a write to {@code table}. */
  boolean mayDeferWrite(Table table) throws SQLException {
    return precedesCommit
        && !needsImmediateWrite
        && branch != null
        && getSession().getDialect().canWriteWithUndo()
        && getSession().getWrittenTables().hasProbe(table.getMetadata());
  }

  /**
   * Sends {@code write} with the undo record, which saves a round trip. The caller must record its
   * change. If it does not count one row, the statement is executed again.
   */
  WriteResult deferWrite(SqlBuilder write) throws SQLException {
    getSession().deferWrite(write);
    return new WriteResult(1, null);
  }

  /** Starts a new group of changes in the undo record. */
  void beginStatement() {
    statementChanges = null;
  }

  void addChange(Change change) {
    changes.add(change);
    if (branch != null) {
      if (statementChanges == null) {
        statementChanges = new ArrayList<>(1);
        branch.getUndoRecord().statements().add(statementChanges);
      }
      statementChanges.add(change);
    }
  }

  /**
   * Records a row's images, where null is an absent row. An unchanged row is still locked: the
   * write may have been a no-op only because of a value that is yet to be undone.
   */
  void recordRow(Table table, @Nullable Tuple before, @Nullable Tuple after) throws SQLException {
    table.getLockKeyFormat().addLocks(before, after, locks);
    if (before != null && table.mayAffectChildRows(before, after)) {
      getSession().getWrittenTables().recordReferencedChange(table.getMetadata());
    }
    if (branch != null && before != null && !before.equals(after)) {
      checkRestorable(table, before);
      checkDocumentId(table, before, after);
    }
    ColumnList columns = table.getRecordedColumns();
    if (before != null && after != null) {
      if (before.equals(after)) {
        return;
      }
      CounterBounds.checkUpdate(table, List.of(before), List.of(after));
      columns = table.getChangedColumns(before, after);
      if (branch != null) {
        branch.getWideRows().addRow(table, after);
      }
    }
    table.getMarkFormat().addMarks(before, after, locks);
    RowChange change =
        new RowChange(
            new Layout(table.getName(), columns.getNames(), table.getKey().size()),
            before == null ? null : columns.selectValues(before),
            after == null ? null : columns.selectValues(after));
    if (branch != null && change.getKey().containsNull()) {
      throw createNullKeyRefusal(table);
    }
    addChange(change);
  }

  static SQLException createNullKeyRefusal(Table table) {
    return SqlErrors.createRefusal("a write to a row of " + table + " with NULL in its key");
  }

  /**
   * Records the changes of one statement in the order that its undo reverses. An updated row may
   * free a unique value for an inserted one, or may reference it, so that its deletion cascades.
   */
  void recordInsertsAndUpdates(Table table, List<Tuple> inserted, Action updateRecorder)
      throws SQLException {
    boolean referencesItself =
        table.getChildKeys().stream().anyMatch(key -> key.childTable().equals(table.getName()));
    if (!referencesItself) {
      updateRecorder.runAction();
    }
    for (Tuple image : inserted) {
      recordRow(table, null, image);
    }
    if (referencesItself) {
      updateRecorder.runAction();
    }
  }

  /** A trial of the undo can pass, although the id is rejected after the commit. */
  private void checkDocumentId(Table table, Tuple before, @Nullable Tuple after)
      throws SQLException {
    if (getSession().getDialect().getConstraintControl() != ConstraintControl.MYSQL) {
      return;
    }
    int index = table.findColumn(new Identifier("FTS_DOC_ID", true));
    if (index >= 0 && (after == null || !before.hasSameValue(after, index))) {
      throw SqlErrors.createRefusal(
          "a write that removes an FTS_DOC_ID from "
              + table
              + ", because InnoDB would not accept it again in an undo");
    }
  }

  private static void checkRestorable(Table table, Tuple before) throws SQLException {
    int firstIndex = table.findColumnWith(Trait.VIOLATION);
    for (int index = firstIndex; firstIndex >= 0 && index < table.getColumnCount(); index++) {
      if (table.getColumn(index).hasTrait(Trait.VIOLATION) && before.getValue(index) != null) {
        throw SqlErrors.createRefusal(
            "a write to a row of "
                + table
                + " that violates a CHECK constraint, depends on another time_zone than that of the pool, or has a value without an exact text, because no undo could restore it; repair it outside a global transaction");
      }
    }
  }
}
