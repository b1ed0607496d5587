package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.dialect.WriteKind;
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
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs an upsert or a REPLACE. It locks and reads the rows that conflict on any unique key, and
 * then sends the statement once. A guard in the conflict clause fails rather than update a row that
 * was inserted meanwhile and has no before image.
 */
final class UpsertPlan implements KeyedBatch.KeyedWrite {
  private final Insert statement;
  private final Table table;
  private final Dialect dialect;
  private final InsertPlan insertPlan;
  private final ConflictFinder conflicts;
  private final List<SqlFragment> clauseParts;
  private final boolean isReplace;
  private final boolean returnsImages;

  UpsertPlan(Insert statement, Table table, Dialect dialect) throws SQLException {
    if (!table.hasKey()) {
      throw SqlErrors.createRefusal("an upsert into " + table + ", which has no primary key");
    }
    this.statement = statement;
    this.table = table;
    this.dialect = dialect;
    insertPlan = new InsertPlan(statement, table, dialect);
    conflicts = insertPlan.getConflictFinder();
    clauseParts = ConflictGuard.splitClause(statement, dialect.getSyntax());
    returnsImages =
        dialect.supportsReturning(WriteKind.UPSERT) || !statement.returningList().isEmpty();
    isReplace = statement.conflictAction() == ConflictAction.REPLACE;
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    insertPlan.predictLocks(capture, parameters, mayRead);
    boolean areKeysKnown = true;
    for (InsertRow row : statement.rows()) {
      Tuple proposed = insertPlan.getRows().computeImage(row, parameters);
      areKeysKnown &= table.getLockKeyFormat().createRowKey(proposed) != null;
    }
    if (mayRead && !areKeysKnown) {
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

    InsertedRowFinder finder = new InsertedRowFinder(statement, table, conflicts, rows);
    InsertRewriter.BoundInsert evaluated =
        returnsImages || finder.canFindAllRows()
            ? null
            : insertPlan.evaluateKeys(session, parameters);
    if (evaluated != null) {
      return new UpsertPlan(evaluated.statement(), table, dialect)
          .execute(capture, evaluated.parameters(), keyRequest);
    }
    List<Tuple> before = conflicts.findConflicts(session, rows, dialect.getLockingClause(null));
    Deletion deletion = null;
    if (isReplace) {
      // REPLACE has no clause for a guard.
      ColumnList key = findUnknownKey(rows);
      if (key != null) {
        throw SqlErrors.createRefusal(
            "a REPLACE into %s whose unique key %s is not given as literals or parameters"
                .formatted(table, key.getNames()));
      }
      if ((rows.size() > 1 || before.isEmpty()) && !locksMissingRows(session)) {
        return executeRowByRow(capture, parameters, keyRequest);
      }
      deletion = Deletion.prepareDeletion(capture, table, before);
    }
    Outcome outcome;
    try {
      outcome =
          executeWrite(
              capture,
              composeGuardedSql(
                  WriteExecutor.composeGuard(dialect, table, statement.table().labelSql(), before),
                  parameters),
              parameters,
              keyRequest);
    } catch (SQLException failure) {
      if (!dialect.getAssertion().isFailure(failure)) {
        throw failure;
      } else if (rows.size() == 1 || !dialect.canUpsertRowTwice()) {
        throw createUnknownConflictFailure(failure);
      }
      // The guard also fails for a row that this statement has inserted.
      if (!locksMissingRows(session) || findUnknownKey(rows) != null || usesCurrentDate()) {
        return executeRowByRow(capture, parameters, keyRequest);
      }
      SqlBuilder sql =
          insertPlan
              .getRows()
              .composeHead(parameters)
              .appendFragment(" ", statement.conflictClause(), parameters);
      outcome = executeWrite(capture, sql, parameters, keyRequest);
    }
    List<Tuple> inserted;
    if (deletion != null) {
      deletion.recordChanges();
    }
    if (returnsImages) {
      // SQLite returns a row once for each change.
      Map<Tuple, Tuple> after = new LinkedHashMap<>();
      outcome.images().forEach(image -> after.put(table.getKey().selectValues(image), image));
      inserted = RowSets.subtractRows(table, List.copyOf(after.values()), before);
      if (!isReplace) {
        // A new key is that of an inserted row only if no old one has vanished.
        boolean mayHaveChangedKey =
            !inserted.isEmpty() && after.size() - inserted.size() < before.size();
        before.forEach(image -> after.putIfAbsent(table.getKey().selectValues(image), image));
        recordUpdates(capture, before, mayHaveChangedKey ? readAgain(session, before) : after);
      }
    } else {
      long changedCount =
          isReplace ? 0 : recordUpdates(capture, before, readAgain(session, before));
      long unexplainedCount = outcome.result().updateCount() - 2 * changedCount;
      inserted =
          unexplainedCount == 0
              ? List.of()
              : findInsertedRows(session, finder, before, outcome.result());
      if (unexplainedCount != inserted.size()) {
        checkCompleteness(session, finder, parameters, before, inserted);
      }
    }
    insertPlan.recordInserts(capture, inserted);
    return returnsImages
        ? insertPlan.addGeneratedKeys(outcome, keyRequest)
        : outcome.result().selectKeys(keyRequest);
  }

  @Override
  public List<WriteResult> executeBatch(
      Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
    KeyedBatch batch =
        DriverBatches.savesRoundTrips(capture, entries) && !keyRequest.isRequested()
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
    SqlBuilder sql =
        insertPlan
            .getRows()
            .composeHead(parameters)
            .appendFragment(" ", clauseParts.get(0), parameters);
    for (SqlFragment part : clauseParts.subList(1, clauseParts.size())) {
      sql.appendSql(guard).appendFragment("", part, parameters);
    }
    return sql;
  }

  private Outcome executeWrite(
      Capture capture, SqlBuilder sql, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    return returnsImages
        ? insertPlan.executeReturning(capture, sql, parameters, keyRequest)
        : new Outcome(WriteExecutor.executeWithGeneratedKeys(capture, sql, table), List.of());
  }

  private boolean usesCurrentDate() {
    return statement.rows().stream()
        .anyMatch(row -> row.values().contains(new Operand.CurrentDate()));
  }

  private Map<Tuple, Tuple> readAgain(Session session, List<Tuple> images) throws SQLException {
    return table.indexImages(table.lockRows(session, table.selectKeys(images)));
  }

  /** Returns the number of rows that have changed. */
  private long recordUpdates(Capture capture, List<Tuple> images, Map<Tuple, Tuple> afterImages)
      throws SQLException {
    long changedCount = 0;
    for (Tuple before : images) {
      Tuple after = afterImages.get(table.getKey().selectValues(before));
      if (after == null) {
        throw SqlErrors.createRefusal("an upsert that changes the primary key of " + table);
      }
      RowSets.checkCascadingColumns(table, before, after);
      capture.recordRow(table, before, after);
      changedCount += before.equals(after) ? 0 : 1;
    }
    return changedCount;
  }

  private List<Tuple> findInsertedRows(
      Session session, InsertedRowFinder finder, List<Tuple> before, WriteResult result)
      throws SQLException {
    List<Tuple> inserted =
        new ArrayList<>(RowSets.subtractRows(table, finder.findKnownRows(session), before));
    int insertCount = inserted.size() + finder.getGeneratedRowCount();
    List<Tuple> generated = finder.findGeneratedRows(session, result.rows(), insertCount);
    inserted.addAll(
        RowSets.subtractRows(table, RowSets.subtractRows(table, generated, before), inserted));
    if (!finder.hasConsecutiveKeys()) {
      insertPlan.checkRowCount(inserted.size(), insertCount);
    }
    return inserted;
  }

  /**
   * The update count includes a row that the statement left unchanged or changed twice, so it does
   * not prove that all inserted rows were found.
   */
  private void checkCompleteness(
      Session session,
      InsertedRowFinder finder,
      Parameters parameters,
      List<Tuple> before,
      List<Tuple> inserted)
      throws SQLException {
    boolean isComplete = conflicts.areAllPresent(session, finder.getKnownRows());
    if (statement.rows().isEmpty() && !locksMissingRows(session)) {
      List<Tuple> current =
          conflicts.findConflicts(
              session,
              insertPlan.listProposedRows(session, parameters),
              dialect.getLockingClause(null));
      isComplete &=
          RowSets.subtractRows(table, RowSets.subtractRows(table, current, before), inserted)
              .isEmpty();
    }
    if (!isComplete) {
      throw insertPlan.createMissingRowFailure();
    }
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

  /** Returns whether a locking read keeps others from inserting rows that it would have found. */
  private boolean locksMissingRows(Session session) throws SQLException {
    return dialect.getSingleWriter().isPresent()
        || session.getConnection().getTransactionIsolation()
            > Connection.TRANSACTION_READ_COMMITTED;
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
              + " under READ COMMITTED, or with a default in a unique key");
    }
    List<WriteResult> results = new ArrayList<>();
    for (InsertRow row : statement.rows()) {
      boolean isPlain = statement.rows().size() == 1;
      Insert part = insertPlan.createRewriter().selectRow(row, isPlain);
      Plan.Write plan =
          isPlain ? new InsertPlan(part, table, dialect) : new UpsertPlan(part, table, dialect);
      try {
        results.add(plan.execute(capture, parameters, keyRequest));
      } catch (SQLException failure) {
        throw isPlain && dialect.classifyFailure(failure) == FailureKind.DUPLICATE_KEY
            ? createUnknownConflictFailure(failure)
            : failure;
      }
    }
    return WriteResult.combineResults(results);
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
