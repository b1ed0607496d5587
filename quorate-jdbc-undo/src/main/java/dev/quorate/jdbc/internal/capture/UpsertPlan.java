package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ConflictGuard;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs an upsert or a REPLACE. It locks and reads the rows that conflict on any unique key, and
 * then sends the statement once. A guard in the conflict clause fails rather than update a row that
 * was inserted meanwhile and has no before image. Without RETURNING, a {@link ConflictCounter}
 * gives the number of inserted rows, all of which must be found.
 */
final class UpsertPlan implements KeyedBatch.KeyedWrite {
  /** The server compares each repeated key with every proposed row of the guard. */
  private static final int MAX_GUARD_ROW_COUNT = 10_000;

  /** A larger statement lists its rows in the guard only after a key has repeated. */
  private static final int MAX_EAGER_GUARD_ROW_COUNT = 100;

  /** ER_NON_UNIQ_ERROR of MariaDB and MySQL. */
  private static final int AMBIGUOUS_COLUMN = 1052;

  private record Execution(
      Capture capture,
      Parameters parameters,
      KeyRequest keyRequest,
      List<ProposedRow> rows,
      InsertedRowFinder finder) {}

  private final @Nullable SourceQuery sourceQuery;
  private final Insert statement;
  private final Table table;
  private final Dialect dialect;
  private final InsertPlan insertPlan;
  private final ConflictFinder conflicts;
  private final List<SqlFragment> clauseParts;
  private final boolean isReplace;
  private final boolean returnsImages;

  /**
   * Whether a write without side effects precedes the lookup of its conflicts. That lookup locks
   * the gap of an absent key, so two upserts into one gap deadlock; but a failed write consumes an
   * auto-increment value.
   */
  private volatile boolean hasDeadlocked;

  UpsertPlan(Insert statement, Table table, Dialect dialect, @Nullable SourceQuery sourceQuery)
      throws SQLException {
    if (!table.hasKey()) {
      throw SqlErrors.createRefusal("an upsert into " + table + ", which has no primary key");
    }
    this.statement = statement;
    this.table = table;
    this.dialect = dialect;
    this.sourceQuery = sourceQuery;
    insertPlan = new InsertPlan(statement, table, dialect, sourceQuery);
    conflicts = insertPlan.getConflictFinder();
    clauseParts =
        ConflictGuard.splitClause(
            statement, dialect.getSyntax(), findGuardColumn(statement, table, dialect));
    returnsImages =
        dialect.supportsReturning(WriteKind.UPSERT) || !statement.returningList().isEmpty();
    isReplace = statement.conflictAction() == ConflictAction.REPLACE;
  }

  /**
   * Returns a column whose assignment to itself has no effect. Assigning one with an external
   * buffer overwrites the proposed value. An account may have the privilege only for assigned ones.
   */
  private static @Nullable String findGuardColumn(Insert statement, Table table, Dialect dialect) {
    List<Integer> assignedIndexes =
        statement.conflictAssignments().stream()
            .map(assignment -> table.findColumn(assignment.column().name()))
            .toList();
    // Under SIMULTANEOUS_ASSIGNMENT, MariaDB corrupts a row whose column is assigned twice.
    boolean mayRepeatColumn = dialect.getSyntax().hasFeature(Feature.REPEATED_ASSIGNMENTS);
    return IntStream.concat(
            assignedIndexes.stream().mapToInt(Integer::intValue),
            table.getStoredColumns().streamIndexes())
        .filter(index -> index >= 0 && (mayRepeatColumn || !assignedIndexes.contains(index)))
        .mapToObj(table::getColumn)
        .filter(
            column ->
                Stream.of(Trait.EXTERNAL_BUFFER, Trait.AUTO_UPDATED, Trait.GENERATED)
                    .noneMatch(column::hasTrait))
        // MySQL rejects the assignment of a value that the same statement has generated.
        .sorted(Comparator.comparing(column -> column.hasTrait(Trait.AUTO_INCREMENT)))
        .map(column -> dialect.quoteIdentifier(column.name()))
        .findFirst()
        .orElse(null);
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    insertPlan.predictLocks(capture, parameters, mayRead);
    if (mayRead && sourceQuery == null && !areKeysKnown(parameters)) {
      Session session = capture.beginWritePreview(table);
      for (Tuple image :
          conflicts.findConflicts(session, insertPlan.listProposedRows(session, parameters), "")) {
        table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
      }
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    capture.beginStatement();
    List<ProposedRow> rows = insertPlan.listProposedRows(session, parameters);

    if (sourceQuery != null) {
      sourceQuery.verifyLatestRows(capture, parameters);
    }
    InsertedRowFinder finder = new InsertedRowFinder(statement, table, conflicts, rows);
    InsertRewriter.BoundInsert evaluated =
        returnsImages || finder.canFindAllRows()
            ? null
            : insertPlan.evaluateKeys(session, parameters);
    if (evaluated != null) {
      return new UpsertPlan(evaluated.statement(), table, dialect, null)
          .execute(capture, evaluated.parameters(), keyRequest);
    }
    List<Tuple> before =
        (writesFirst(capture) || mustAvoidGapLock(capture)) && !finder.mayMatchOlderRows()
            ? List.of()
            : conflicts.findConflicts(session, rows, dialect.getLockingClause(null));
    Execution execution = new Execution(capture, parameters, keyRequest, rows, finder);
    Outcome outcome =
        isReplace ? executeReplace(execution, before) : executeUpsert(execution, before);
    if (outcome == null) {
      return executeRowByRow(capture, parameters, keyRequest);
    }
    return returnsImages
        ? insertPlan.addGeneratedKeys(outcome, keyRequest)
        : outcome.result().selectKeys(keyRequest);
  }

  @Override
  public List<WriteResult> executeBatch(
      Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
    KeyedBatch batch =
        DriverBatches.savesRoundTrips(capture, entries)
                && !keyRequest.isRequested()
                && !requestsCounterValue(entries)
            ? createBatch()
            : null;
    if (batch == null) {
      return KeyedBatch.KeyedWrite.super.executeBatch(capture, entries, keyRequest);
    }
    try {
      return batch.executeBatch(capture, entries);
    } catch (SQLException failure) {
      throw dialect.getAssertion().isFailure(failure)
          ? createUnknownConflictFailure(failure)
          : failure;
    }
  }

  @Override
  public SqlBuilder composeEntry(Parameters parameters, @Nullable Tuple lockedRow)
      throws SQLException {
    Tuple row = lockedRow != null ? lockedRow : new Tuple(new Object[table.getColumnCount()]);
    return composeGuardedSql(
        WriteExecutor.composeGuard(dialect, table, statement.table().labelSql(), List.of(row)),
        parameters);
  }

  /** Returns whether an entry gives the counter a value, such as 0, that generates another key. */
  private boolean requestsCounterValue(List<Parameters> entries) throws SQLException {
    int counterIndex = InsertedRowFinder.findCounterColumn(table);
    InsertRows rows = insertPlan.getRows();
    for (InsertRow row : counterIndex < 0 ? List.<InsertRow>of() : statement.rows()) {
      Operand operand = rows.getOperand(row, counterIndex);
      for (Parameters parameters : entries) {
        if (!(operand instanceof Operand.Default)
            && rows.findSource(operand, counterIndex, parameters)
                == ProposedRow.Source.AUTO_INCREMENT) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns null unless the statement has one row, which can conflict on only one key. */
  private @Nullable KeyedBatch createBatch() throws SQLException {
    if (isReplace || statement.rows().size() != 1 || !statement.returningList().isEmpty()) {
      return null;
    }
    Map<Integer, Operand> operands = new HashMap<>();
    for (int index = 0; index < table.getColumnCount(); index++) {
      operands.put(index, insertPlan.getRows().getOperand(statement.rows().get(0), index));
    }
    operands.values().removeIf(Operand.Default.class::isInstance);
    int counterIndex = InsertedRowFinder.findCounterColumn(table);
    long keyCount =
        conflicts.getUniqueKeys().stream()
            .filter(key -> !key.contains(counterIndex) || operands.containsKey(counterIndex))
            .count();
    return keyCount == 1
        ? KeyedBatch.createBatch(
            this, operands, new Assignments(table, statement.conflictAssignments(), false))
        : null;
  }

  private SqlBuilder composeGuardedSql(SqlBuilder guard, Parameters parameters)
      throws SQLException {
    return appendGuardedClause(insertPlan.getRows().composeHead(parameters), guard, parameters);
  }

  private SqlBuilder appendGuardedClause(SqlBuilder sql, SqlBuilder guard, Parameters parameters)
      throws SQLException {
    sql.appendFragment(" ", clauseParts.get(0), parameters);
    for (SqlFragment part : clauseParts.subList(1, clauseParts.size())) {
      sql.appendSql(guard).appendFragment("", part, parameters);
    }
    return sql;
  }

  private boolean areKeysKnown(Parameters parameters) throws SQLException {
    for (InsertRow row : statement.rows()) {
      if (table.getLockKeyFormat().createRowKey(insertPlan.getRows().computeImage(row, parameters))
          == null) {
        return false;
      }
    }
    return sourceQuery == null;
  }

  /** Returns null, without any effect, if the statement must run row by row. */
  private @Nullable Outcome executeReplace(Execution execution, List<Tuple> before)
      throws SQLException {
    Capture capture = execution.capture;
    ColumnList key = findUnknownKey(execution.rows);
    if (key != null) {
      throw SqlErrors.createRefusal(
          "a REPLACE into %s whose unique key %s is not given as literals or parameters"
              .formatted(table, key.getNames()));
    } else if ((execution.rows.size() > 1 || before.isEmpty()) && !capture.locksMissingRows()) {
      return null;
    }
    Replacement replacement =
        new Replacement(capture, insertPlan, before, areKeysKnown(execution.parameters));
    Outcome outcome =
        executeWrite(execution, composeGuardedSql(new SqlBuilder(""), execution.parameters));
    List<Tuple> written =
        returnsImages
            ? replacement.findRemainingRows(execution.finder, outcome.images())
            : replacement.findWrittenRows(
                execution.finder, execution.rows.size(), outcome.result());
    checkSourceRows(execution, before, written);
    replacement.recordChanges(written);
    return outcome;
  }

  /** Returns null, without any effect, if the statement must run row by row. */
  private @Nullable Outcome executeUpsert(Execution execution, List<Tuple> lockedRows)
      throws SQLException {
    Outcome outcome =
        skipsFirstAttempt(execution) ? null : tryUpsert(execution, lockedRows, new SqlBuilder(""));
    if (outcome != null) {
      return outcome;
    }
    // The failed statement keeps its lock on a row that another transaction has inserted.
    List<Tuple> before =
        conflicts.findConflicts(
            execution.capture.getSession(), execution.rows, dialect.getLockingClause(null));
    if (before.size() > lockedRows.size()) {
      return executeUpsert(execution, before);
    } else if (execution.rows.size() > 1) {
      // The guard also fails for a row that this statement has inserted. If the lookup has locked
      // the absent rows, every other row that it would now find is such a row.
      if (!execution.capture.locksMissingRows()
          || usesCurrentDate()
          || execution.rows.size() > MAX_GUARD_ROW_COUNT) {
        return null;
      }
      boolean hasOtherTables = sourceQuery != null && dialect.getSingleWriter().isEmpty();
      outcome =
          tryUpsert(
              execution,
              before,
              conflicts.composeAlternatives(
                  execution.rows, statement.table().labelSql() + ".", hasOtherTables));
    }
    if (outcome == null) {
      throw createUnknownConflictRefusal();
    }
    return outcome;
  }

  private boolean writesFirst(Capture capture) throws SQLException {
    return hasDeadlocked && !hasSideEffects(capture);
  }

  /** Returns whether a deadlock would be final, and an attempt whose guard fails has no effect. */
  private boolean mustAvoidGapLock(Capture capture) throws SQLException {
    return !capture.isReplayable()
        && dialect.locksBeyondSnapshot()
        && !isReplace
        && statement.rows().size() == 1
        && !table.hasTriggers()
        && InsertedRowFinder.findCounterColumn(table) < 0
        && capture.locksMissingRows()
        && !hasSideEffects(capture);
  }

  /** MariaDB evaluates the defaults and the conflict clause even if the guard fails. */
  private boolean hasSideEffects(Capture capture) throws SQLException {
    return hasTextSideEffects()
        || insertPlan.getDefaults(capture.getSession()).values().stream()
            .anyMatch(sql -> sql.contains("nextval("));
  }

  private boolean hasTextSideEffects() throws SQLException {
    String sql = statement.source().text() + "\n" + statement.conflictClause().text();
    return Volatility.classifyText(sql, dialect.getSyntax()) == Volatility.SIDE_EFFECTS;
  }

  /**
   * An attempt whose guard fails for a repeated key would consume auto-increment values, or have
   * side effects.
   */
  private boolean skipsFirstAttempt(Execution execution) throws SQLException {
    return dialect.locksSubqueriesOfWrites()
        && execution.rows.size() > 1
        && execution.rows.size() <= MAX_EAGER_GUARD_ROW_COUNT
        && !usesCurrentDate()
        && !mayMissConflicts(execution.rows)
        && execution.capture.locksMissingRows()
        && ((!hasDeadlocked && InsertedRowFinder.findCounterColumn(table) >= 0)
            || hasTextSideEffects());
  }

  /** Runs the upsert and records its changes, or returns null if its guard fails. */
  private @Nullable Outcome tryUpsert(
      Execution execution, List<Tuple> before, SqlBuilder alternatives) throws SQLException {
    Capture capture = execution.capture;
    Session session = capture.getSession();
    SqlBuilder guard =
        WriteExecutor.composeGuard(
            dialect, table, statement.table().labelSql(), before, alternatives);
    boolean countsConflicts =
        !returnsImages && !(before.isEmpty() && alternatives.getText().isEmpty());
    if (countsConflicts) {
      ConflictCounter.resetCount(session);
      guard.appendText(ConflictCounter.INCREMENT_SQL);
    }
    Outcome outcome;
    try {
      outcome = executeGuardedWrite(execution, guard);
    } catch (SQLException failure) {
      if (dialect.isDeadlock(failure) && dialect.canUpsertRowTwice() && sourceQuery == null) {
        hasDeadlocked = true;
      }
      if (!dialect.getAssertion().isFailure(failure)) {
        throw failure;
      } else if (!dialect.canUpsertRowTwice()) { // The error has aborted the transaction.
        throw mayMissConflicts(execution.rows)
            ? new ConcurrentInsertException(createUnknownConflictRefusal())
            : createUnknownConflictFailure(failure);
      }
      return null;
    }
    Map<Tuple, Tuple> after;
    List<Tuple> inserted;
    if (returnsImages) {
      // SQLite returns a row once for each change.
      Map<Tuple, Tuple> returned = new LinkedHashMap<>();
      outcome.images().forEach(image -> returned.put(table.getKey().selectValues(image), image));
      inserted = RowSets.subtractRows(table, List.copyOf(returned.values()), before);
      if (outcome.images().size() > 1 && !inserted.isEmpty() && mayChangeKeyOfReturnedRow()) {
        checkKeysAreUnchanged(inserted, readAgain(session, inserted));
      }
      // A new key is that of an inserted row only if no old one has vanished.
      boolean mayHaveChangedKey =
          !inserted.isEmpty() && returned.size() - inserted.size() < before.size();
      before.forEach(image -> returned.putIfAbsent(table.getKey().selectValues(image), image));
      after = mayHaveChangedKey ? readAgain(session, before) : returned;
    } else {
      after = readAgain(session, before);
      checkKeysAreUnchanged(before, after);
      long changedCount =
          before.stream()
              .filter(image -> !image.equals(after.get(table.getKey().selectValues(image))))
              .count();
      // A changed row counts twice, so no further row was inserted if that explains the count.
      inserted =
          outcome.result().updateCount() == 2 * changedCount
              ? List.of()
              : findInsertedRows(
                  execution, before, outcome.result(), countsConflicts, changedCount);
    }
    recordChanges(capture, before, after, inserted);
    return outcome;
  }

  /** The guard's columns are ambiguous if the source query has a table with the target's name. */
  private Outcome executeGuardedWrite(Execution execution, SqlBuilder guard) throws SQLException {
    Parameters parameters = execution.parameters;
    try {
      return executeWrite(execution, composeGuardedSql(guard, parameters));
    } catch (SQLException failure) {
      if (sourceQuery == null || failure.getErrorCode() != AMBIGUOUS_COLUMN) {
        throw failure;
      }
      Session session = execution.capture.getSession();
      // This fails if a column of the application's own statement is ambiguous.
      session.executeQuery(
          new SqlBuilder("EXPLAIN ")
              .appendSql(insertPlan.getRows().composeHead(parameters))
              .appendFragment(" ", statement.conflictClause(), parameters),
          ResultSet::next);
      return executeWrite(
          execution,
          appendGuardedClause(
              sourceQuery.composeIsolatedHead(session, parameters), guard, parameters));
    }
  }

  private Outcome executeWrite(Execution execution, SqlBuilder sql) throws SQLException {
    return returnsImages
        ? insertPlan.executeReturning(
            execution.capture, sql, execution.parameters, execution.keyRequest)
        : new Outcome(
            WriteExecutor.executeWithGeneratedKeys(execution.capture, sql, table), List.of());
  }

  private boolean mayChangeKeyOfReturnedRow() {
    return dialect.canUpsertRowTwice()
        && statement.conflictAssignments().stream()
            .mapToInt(assignment -> table.findColumn(assignment.column().name()))
            .anyMatch(index -> index < 0 || table.getKey().contains(index));
  }

  private boolean usesCurrentDate() {
    return statement.rows().stream()
        .anyMatch(row -> row.values().contains(new Operand.CurrentDate()));
  }

  private Map<Tuple, Tuple> readAgain(Session session, List<Tuple> images) throws SQLException {
    return table.indexImages(table.lockRows(session, table.selectKeys(images)));
  }

  private void checkKeysAreUnchanged(List<Tuple> before, Map<Tuple, Tuple> after)
      throws SQLException {
    if (!after.keySet().containsAll(table.selectKeys(before))) {
      throw SqlErrors.createRefusal("an upsert that changes the primary key of " + table);
    }
  }

  private void recordChanges(
      Capture capture, List<Tuple> images, Map<Tuple, Tuple> afterImages, List<Tuple> inserted)
      throws SQLException {
    checkKeysAreUnchanged(images, afterImages);
    if (images.size() > 1 && capture.getBranch() != null && dialect.canUpsertRowTwice()) {
      RowSets.checkNoExchange(table, images, afterImages);
    }
    capture.recordInsertsAndUpdates(
        table,
        inserted,
        () -> {
          for (Tuple before : images) {
            Tuple after =
                Objects.requireNonNull(afterImages.get(table.getKey().selectValues(before)));
            RowSets.checkCascadingColumns(table, before, after);
            capture.recordRow(table, before, after);
          }
        });
  }

  private List<Tuple> findInsertedRows(
      Execution execution,
      List<Tuple> before,
      WriteResult result,
      boolean countsConflicts,
      long changedCount)
      throws SQLException {
    Session session = execution.capture.getSession();
    long conflictCount = countsConflicts ? ConflictCounter.readCount(session) : 0;
    long insertCount =
        conflictCount == 0 ? result.updateCount() : execution.rows.size() - conflictCount;
    List<Tuple> inserted =
        execution.finder.findInsertedRows(
            session, before, result, insertCount, conflictCount == 0 && sourceQuery == null);
    insertPlan.checkRowCount(inserted.size(), insertCount);
    if (conflictCount > 0) {
      checkSourceRows(execution, before, inserted);
    }
    if (conflictCount > 0 && sourceQuery != null && !execution.capture.locksMissingRows()) {
      // The write may have read a source row that neither query has seen. A changed row counts 2.
      long unchangedCount =
          dialect.countsUnchangedRows(session.getConnectionForSettings())
              ? conflictCount - changedCount
              : 0;
      if (result.updateCount() > inserted.size() + 2 * changedCount + unchangedCount) {
        throw new ConcurrentInsertException(
            SqlErrors.createRefusal(
                "an upsert from a query that repeats a key, or whose rows keep changing, under READ COMMITTED or an isolation level that SQL has set"));
      }
    }
    return inserted;
  }

  /** Fails if the source query has gained a written row, with time or by another transaction. */
  private void checkSourceRows(Execution execution, List<Tuple> before, List<Tuple> written)
      throws SQLException {
    if (sourceQuery == null
        || dialect.supportsReturning(WriteKind.UPSERT)
        || (sourceQuery.traits().volatility() == Volatility.STABLE
            && execution.capture.locksMissingRows())) {
      return;
    }
    Session session = execution.capture.getSession();
    List<ProposedRow> rows = sourceQuery.readProposedRows(session, execution.parameters);
    List<Tuple> current = conflicts.findConflicts(session, rows, dialect.getLockingClause(null));
    // A row without a known key has no conflict to find.
    int unknownRowCount =
        rows.size()
            - new InsertedRowFinder(statement, table, conflicts, rows).getKnownRows().size();
    if (unknownRowCount > execution.rows.size() - execution.finder.getKnownRows().size()
        || !RowSets.subtractRows(table, RowSets.subtractRows(table, current, before), written)
            .isEmpty()) {
      throw insertPlan.createMissingRowFailure();
    }
  }

  private boolean mayMissConflicts(List<ProposedRow> rows) throws SQLException {
    return findUnknownKey(rows) != null
        || table.getPolicy().triggerColumns().stream().anyMatch(conflicts::isKeyColumn);
  }

  private @Nullable ColumnList findUnknownKey(List<ProposedRow> rows) throws SQLException {
    for (ProposedRow row : rows) {
      ColumnList key = conflicts.findUnknownKey(row);
      if (key != null) {
        return key;
      }
    }
    return null;
  }

  /**
   * Sends a REPLACE of one row without a conflict as a plain insert, which fails if one has
   * appeared since.
   */
  private WriteResult executeRowByRow(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    if (statement.rows().isEmpty()) {
      throw SqlErrors.createRefusal(
          (isReplace ? "REPLACE ... SELECT" : "an upsert from a query that repeats a key")
              + " under READ COMMITTED or an isolation level that SQL has set"
              + (isReplace ? "" : ", or among more than " + MAX_GUARD_ROW_COUNT + " rows"));
    }

    boolean isPlain = statement.rows().size() == 1;
    LastInsertId.PartExecutor<InsertRow> executor =
        row -> {
          Insert part = insertPlan.createRewriter().selectRow(row, isPlain);
          Plan.Write plan =
              isPlain
                  ? new InsertPlan(part, table, dialect)
                  : new UpsertPlan(part, table, dialect, null);
          try {
            return plan.execute(capture, parameters, keyRequest);
          } catch (SQLException failure) {
            if (!isPlain || dialect.classifyFailure(failure) != FailureKind.DUPLICATE_KEY) {
              throw failure;
            }
            Session session = capture.getSession();
            List<ProposedRow> rows = insertPlan.listProposedRows(session, parameters);
            throw conflicts.findConflicts(session, rows, dialect.getSharedLockingClause()).isEmpty()
                ? createUnknownConflictRefusal()
                : createUnknownConflictFailure(failure);
          }
        };
    return WriteResult.combineResults(
        LastInsertId.executeAsOneStatement(capture, table, statement.rows(), executor));
  }

  private SQLException createUnknownConflictRefusal() {
    return SqlErrors.createRefusal(
        "an upsert that conflicts with a row of "
            + table
            + " that a lookup by its inserted values does not find");
  }

  private SQLException createUnknownConflictFailure(SQLException cause) {
    return new ConcurrentInsertException(
        SqlErrors.createSerializationFailure(
            "an upsert conflicts with a row of "
                + table
                + " that a lookup by its inserted values does not find",
            cause));
  }
}
