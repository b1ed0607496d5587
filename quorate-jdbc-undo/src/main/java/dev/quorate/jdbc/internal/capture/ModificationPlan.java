package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.internal.catalog.KeyHints;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs an UPDATE or a DELETE. It locks and reads the selected rows, and then confines the statement
 * to their keys, so that it cannot change a row that has no before image.
 */
final class ModificationPlan implements KeyedBatch.KeyedWrite {
  /** A write whose rows are locked. {@code afterImages} is null if only the database knows them. */
  private record ConfinedWrite(
      List<Tuple> images, @Nullable List<Tuple> afterImages, Capture.Write write)
      implements Capture.Write {
    @Override
    public WriteResult runWrite() throws SQLException {
      return write.runWrite();
    }
  }

  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final Assignments assignments;
  private final boolean assignsKey;
  private final boolean takesOneRoundTrip;
  private final UpdateClock.@Nullable Target clockTarget;
  private final String additionColumn;
  private final @Nullable TypedOperands typedOperands;

  /** The clauses from WHERE on, as written, and the whole statement with them. */
  private final SqlFragment writtenClauses;

  private final SqlFragment writtenSql;

  /** Null for any other predicate, which the request after the write validates. */
  private final @Nullable UniqueKeyLocks uniqueKeyLocks;

  ModificationPlan(Modification statement, RowSelector selector, Assignments assignments)
      throws SQLException {
    this.statement = statement;
    this.selector = selector;
    this.table = selector.getTable();
    this.assignments = assignments;
    RowSelection selection = statement.selection();
    writtenClauses =
        selection
            .predicate()
            .enclose(" WHERE ", "")
            .appendFragment(" ", selection.orderClause())
            .appendFragment(" ", selection.limitClause());
    writtenSql = statement.head().appendFragment("", writtenClauses);
    assignsKey = assignments.getValues().keySet().stream().anyMatch(table.getKey()::contains);
    typedOperands = TypedOperands.findOperands(statement, selector, assignments);
    clockTarget =
        assignments.areImagesComputable() ? UpdateClock.findTarget(table, statement) : null;
    additionColumn =
        statement.selection().isJoin()
            ? ""
            : ReservationShape.findCandidateColumn(table, assignments);
    uniqueKeyLocks =
        typedOperands == null || assignsKey || statement.kind() != WriteKind.UPDATE
            ? null
            : UniqueKeyLocks.findLocks(statement, table, assignments, additionColumn);
    takesOneRoundTrip =
        table.getMetadata().validityCondition() != null
            && !statement.selection().isJoin()
            && table.getPolicy().checkedBounds().isEmpty()
            && (statement.kind() == WriteKind.DELETE
                ? !table.hasTriggers()
                    && table.getChildKeys().stream()
                        .allMatch(key -> key.deleteAction() == ForeignKey.Action.RESTRICT)
                : WriteExecutor.returnsFinalRows(table)
                    && selector.namesUniqueKey()
                    && !selector.getTraits().getVolatility().isAtLeast(Volatility.RANDOM));
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    List<Tuple> keys = selector.computeKeys(parameters);
    capture.getLocks().setAdditionColumn(additionColumn);
    if (keys != null) {
      for (Tuple key : keys) {
        predictRowLocks(capture, table.createKeyImage(key), parameters);
        predictRecentMarks(capture, key);
      }
    } else if (mayRead) {
      for (Tuple image : selector.previewRows(capture.beginWritePreview(table), parameters)) {
        predictRowLocks(capture, image, parameters);
      }
    } else {
      predictHintedLocks(capture, parameters);
    }
  }

  private void predictHintedLocks(Capture capture, Parameters parameters) throws SQLException {
    KeyHints hints = capture.findPredictionHints();
    if (hints == null || uniqueKeyLocks == null || typedOperands == null) {
      return;
    }
    Parameters typed = typedOperands.bindValues(parameters);
    if (typed != null) {
      long hintedKey = hints.findKey(uniqueKeyLocks.computeHash(typed));
      if (uniqueKeyLocks.isValidKey(hintedKey)) {
        capture.addHintedLocks(uniqueKeyLocks.predictLocks(hintedKey, typed));
      }
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    capture.getLocks().setAdditionColumn(additionColumn);
    capture.beginStatement();
    List<Tuple> keys = selector.computeKeys(parameters);
    if (takesOneRoundTrip) {
      return executeAsWritten(capture, keys, parameters, keyRequest);
    }
    Parameters typed = typedOperands == null ? null : typedOperands.bindValues(parameters);
    if (typed == null) {
      return prepareWrite(capture, keys, parameters, /* isTyped= */ false, keyRequest).runWrite();
    }
    session.setTypedTable(table.getMetadata());
    try {
      Capture.LockRequester requester = capture.findLockRequester();
      return requester != null && keys == null && uniqueKeyLocks != null
          ? executeDuringRequest(capture, requester, uniqueKeyLocks, typed, keyRequest)
          : prepareWrite(capture, keys, typed, /* isTyped= */ true, keyRequest).runWrite();
    } finally {
      session.setTypedTable(null);
    }
  }

  /**
   * The request overlaps the update, and with a hint for the row's key also the query before it.
   */
  private WriteResult executeDuringRequest(
      Capture capture,
      Capture.LockRequester requester,
      UniqueKeyLocks predictor,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    KeyHints hints = requester.getKeyHints();
    long hash = predictor.computeHash(parameters);
    long hintedKey = hints.findKey(hash);
    if (predictor.isValidKey(hintedKey)) {
      return requester.requestDuringWrite(
          predictor.predictLocks(hintedKey, parameters),
          () -> {
            ConfinedWrite write =
                prepareWrite(capture, null, parameters, /* isTyped= */ true, keyRequest);
            if (write.images.size() != 1 || !predictor.hasKey(write.images.get(0), hintedKey)) {
              hints.putKey(hash, KeyHints.NO_KEY);
            }
            return write.runWrite();
          });
    }
    ConfinedWrite write = prepareWrite(capture, null, parameters, /* isTyped= */ true, keyRequest);
    List<Tuple> afterImages = write.afterImages;
    if (afterImages == null || afterImages.size() != 1 || afterImages.equals(write.images)) {
      return write.runWrite();
    }
    LockSet locks = predictor.computeLocks(write.images.get(0), afterImages.get(0));
    hints.putKey(hash, predictor.findHint(write.images.get(0), locks, parameters));
    return requester.requestDuringWrite(locks, write);
  }

  /**
   * Locks the selected rows. {@code isTyped} is true if {@code parameters} are those of {@link
   * TypedOperands}.
   */
  private ConfinedWrite prepareWrite(
      Capture capture,
      @Nullable List<Tuple> keys,
      Parameters parameters,
      boolean isTyped,
      KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    UpdateClock clock =
        clockTarget == null || capture.getBranch() == null ? null : new UpdateClock(clockTarget);
    List<Tuple> images = lockRows(capture, keys, parameters, clock);
    if (keys != null && keys.size() != images.size()) {
      selector.addKeyLocks(capture, keys);
    }
    List<Tuple> computed =
        statement.kind() == WriteKind.DELETE
            ? null
            : assignments.computeAfterImages(images, parameters);
    // The predicate confines the statement if it names keys, all of whose rows are locked.
    boolean isConfined = keys != null && keys.size() == images.size();
    SqlBuilder sql = new SqlBuilder("");
    if (clock != null && computed != null && clock.canAssignTime(images, computed)) {
      clock.appendAssignment(sql.appendFragment("", statement.head(), parameters));
      sql.appendFragment("", isConfined ? writtenClauses : SqlFragment.EMPTY, parameters);
      computed = clock.applyTo(computed);
    } else {
      sql.appendFragment("", isConfined ? writtenSql : statement.head(), parameters);
    }
    if (computed == null) {
      // The write may overflow, with an error that quotes its operands. A delete may cascade.
      session.setTypedTable(null);
    }
    if (isTyped && keys == null && images.size() == 1) {
      sql.appendText(" WHERE ").appendText(table.getKeyPredicate());
      table.getKey().bindValues(sql, table.getKey().selectValues(images.get(0)));
    } else if (!isConfined) {
      appendClauses(sql, session.getDialect(), keys, images, parameters);
    }
    if (sql.getParameterCount() > session.getDialect().getMaxParameterCount()) {
      throw SqlErrors.createRefusal(
          String.format(
              "a statement that selects %s rows of %s, whose keys exceed the limit of %s parameters",
              images.size(), table, session.getDialect().getMaxParameterCount()));
    }
    SqlFragment returningList =
        WriteExecutor.getReturningList(session.getDialect(), statement.returningList(), keyRequest);
    List<Tuple> afterImages = computed;
    return new ConfinedWrite(
        images,
        afterImages,
        () ->
            statement.kind() == WriteKind.DELETE
                ? executeDelete(capture, sql, images, returningList, parameters, keyRequest)
                : executeUpdate(
                    capture, sql, images, afterImages, returningList, parameters, keyRequest));
  }

  @Override
  public List<WriteResult> executeBatch(
      Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
    KeyedBatch batch =
        DriverBatches.savesRoundTrips(capture, entries) && !keyRequest.isRequested()
            ? createBatch()
            : null;
    return batch != null
        ? batch.executeBatch(capture, entries)
        : KeyedBatch.KeyedWrite.super.executeBatch(capture, entries, keyRequest);
  }

  /** A missing row is not locked, so another transaction may insert it. */
  @Override
  public @Nullable SqlBuilder composeEntry(Parameters parameters, @Nullable Tuple lockedRow)
      throws SQLException {
    return lockedRow == null
        ? null
        : new SqlBuilder("")
            .appendFragment("", statement.head(), parameters)
            .appendFragment(" WHERE ", statement.selection().predicate(), parameters)
            .appendFragment(" ", statement.selection().limitClause(), parameters);
  }

  @Override
  public @Nullable List<Tuple> predictRemainingRows(Parameters parameters, Tuple before)
      throws SQLException {
    return statement.kind() == WriteKind.DELETE
        ? List.of()
        : assignments.computeAfterImages(List.of(before), parameters);
  }

  private @Nullable KeyedBatch createBatch() {
    boolean mayCascade =
        statement.kind() == WriteKind.DELETE
            && table.getChildKeys().stream()
                .anyMatch(key -> key.deleteAction() != ForeignKey.Action.RESTRICT);
    Map<Integer, Operand> operands = new HashMap<>();
    for (Equality equality : statement.selection().equalities()) {
      if (equality.values().size() == 1) {
        operands.put(table.findColumn(equality.column().name()), equality.values().get(0));
      }
    }
    return mayCascade || !statement.returningList().isEmpty()
        ? null
        : KeyedBatch.createBatch(this, operands, assignments);
  }

  /**
   * On PostgreSQL, a DELETE returns its before images, and the query for those of an UPDATE travels
   * ahead of it. The attempt fails if the UPDATE returns a row that began to match in between.
   */
  private WriteResult executeAsWritten(
      Capture capture, @Nullable List<Tuple> keys, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    List<Tuple> images = new ArrayList<>(1);
    if (statement.kind() == WriteKind.UPDATE) {
      session.addLeadingQuery(
          selector.composeImageQuery(parameters).appendText(" FOR NO KEY UPDATE"),
          rows -> images.addAll(table.getImageFormat().readImages(rows)));
    }
    SqlBuilder sql =
        KeylessModificationPlan.composeConfinedSql(statement, new SqlBuilder("true"), parameters);
    SqlFragment returningList =
        WriteExecutor.getReturningList(session.getDialect(), statement.returningList(), keyRequest);
    Outcome outcome =
        WriteExecutor.executeWrite(capture, sql, table, true, returningList, parameters);
    if (keys != null && keys.size() != outcome.images().size()) {
      selector.addKeyLocks(capture, keys);
    }
    if (statement.kind() == WriteKind.UPDATE) {
      recordUpdates(capture, images, outcome, true, parameters);
    } else {
      for (Tuple before : outcome.images()) {
        capture.recordRow(table, before, null);
      }
    }
    return outcome.result();
  }

  private void predictRowLocks(Capture capture, Tuple before, Parameters parameters)
      throws SQLException {
    Tuple after = before;
    if (statement.kind() == WriteKind.DELETE) {
      after = null;
    } else if (table.getLockKeyFormat().hasValueKeys() || table.getMarkFormat().hasIndexMarks()) {
      after = assignments.applyTo(before, parameters);
    }
    table.getLockKeyFormat().addLocks(before, after, capture.getLocks());
    table.getMarkFormat().predictMarks(before, after, capture.getLocks());
  }

  /** Predicts no locks, because a wrong one would block other writers. */
  private void predictRecentMarks(Capture capture, Tuple key) {
    Tuple image = table.getMarkFormat().getRecentValues().findImage(key);
    if (image != null) {
      table.getMarkFormat().predictMarks(image, image, capture.getLocks());
    }
  }

  private List<Tuple> lockRows(
      Capture capture,
      @Nullable List<Tuple> keys,
      Parameters parameters,
      @Nullable UpdateClock clock)
      throws SQLException {
    if (keys != null) {
      return clock != null && keys.size() == 1
          ? clock.lockRow(capture.getSession(), keys.get(0))
          : table.lockRows(capture.getSession(), keys);
    }
    List<Tuple> images = selector.lockRows(capture, parameters, clock);
    for (Tuple image : images) {
      if (table.getKey().selectValues(image).containsNull()) {
        throw SqlErrors.createRefusal("a write to a row of " + table + " with NULL in its key");
      }
    }
    return images;
  }

  /** Appends the clauses from WHERE on, which confine the statement to {@code images}. */
  private void appendClauses(
      SqlBuilder sql,
      Dialect dialect,
      @Nullable List<Tuple> keys,
      List<Tuple> images,
      Parameters parameters)
      throws SQLException {
    RowSelection selection = statement.selection();
    // A query has evaluated the predicate. Evaluating it again could select other rows.
    boolean keepsClauses = keys != null || selection.isJoin();
    // MariaDB and MySQL reject in a write what only warns in a query, also for a row that does not
    // match. IF keeps the keys from narrowing the rows that they examine.
    boolean keepsScan =
        keys == null
            && dialect.locksSubqueriesOfWrites()
            && !selector.getTraits().filter().isAtLeast(Volatility.RANDOM);
    sql.appendText(" WHERE ");
    if ((keepsClauses || keepsScan) && !selection.predicate().isEmpty()) {
      sql.appendFragment("(", selection.predicate(), parameters).appendText(") AND ");
    }
    String confinement =
        images.size() == 1 && !selection.isJoin()
            ? table.getKeyPredicate()
            : table
                .getKey()
                .formatPredicate(dialect, selector.getQualifier(), table.getKey(), images.size());
    if (keepsScan) {
      // The server would evaluate a constant before it examines any row. RAND delays the test
      // until the last table of a join.
      confinement =
          "IF(%1$s <> %1$s OR %2$s, 1, %3$s)"
              .formatted(
                  selector.getKeyColumnSql(0),
                  confinement,
                  selection.isJoin() ? "RAND() < 0" : "0");
    }
    sql.appendText(confinement);
    images.forEach(image -> table.getKey().bindValues(sql, table.getKey().selectValues(image)));
    sql.appendFragment(" ", selection.orderClause(), parameters);
    if (keepsClauses) {
      sql.appendFragment(" ", selection.limitClause(), parameters);
    } else if (!selection.limitClause().isEmpty()) {
      sql.appendText(" LIMIT " + images.size());
    }
  }

  /** {@code afterImages} is null if only the database knows them. */
  private WriteResult executeUpdate(
      Capture capture,
      SqlBuilder sql,
      List<Tuple> images,
      @Nullable List<Tuple> afterImages,
      SqlFragment returningList,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    List<Tuple> computed = afterImages;
    if (computed != null
        && assignsKey
        && !table.selectKeys(computed).equals(table.selectKeys(images))) {
      computed = null;
    }
    if (computed != null
        && images.size() == 1
        && !computed.equals(images)
        && returningList.isEmpty()
        && !keyRequest.isRequested()
        && capture.mayDeferWrite(table)
        && !hasUnknownTime(images.get(0), computed.get(0))) {
      recordUpdate(capture, images.get(0), computed.get(0));
      return capture.deferWrite(sql);
    }
    // In a join, the star of RETURNING covers other tables.
    boolean returnsImages =
        computed == null
            && capture.getSession().getDialect().supportsReturning(WriteKind.UPDATE)
            && WriteExecutor.returnsFinalRows(table)
            && !statement.selection().isJoin();
    Outcome outcome =
        executeWrite(capture, sql, returnsImages, returningList, parameters, keyRequest);
    long updateCount = outcome.result().updateCount();
    if (computed != null && (updateCount == 0 || updateCount == images.size())) {
      for (int index = 0; index < images.size(); index++) {
        Tuple before = images.get(index);
        recordUpdate(capture, before, updateCount == 0 ? before : computed.get(index));
      }
      return outcome.result();
    }
    recordUpdates(capture, images, outcome, returnsImages, parameters);
    return outcome.result();
  }

  /** Returns whether the commit must read an {@code ON UPDATE} time after the write. */
  private boolean hasUnknownTime(Tuple before, Tuple after) {
    return IntStream.range(0, table.getColumnCount())
        .anyMatch(
            index ->
                table.getColumn(index).hasTrait(Column.Trait.AUTO_UPDATED)
                    && before.hasSameValue(after, index));
  }

  private void recordUpdates(
      Capture capture,
      List<Tuple> images,
      Outcome outcome,
      boolean returnsImages,
      Parameters parameters)
      throws SQLException {
    List<Tuple> appeared = RowSets.subtractRows(table, outcome.images(), images);
    boolean hasAllChanges = returnsImages && appeared.isEmpty();
    Map<Tuple, Tuple> afterImages =
        table.indexImages(
            hasAllChanges
                ? outcome.images()
                : table.lockRows(capture.getSession(), table.selectKeys(images)));
    List<Tuple> vanished = new ArrayList<>(0);
    for (Tuple before : images) {
      Tuple after = afterImages.get(table.getKey().selectValues(before));
      if (after != null || hasAllChanges) {
        recordUpdate(capture, before, after == null ? before : after);
      } else {
        vanished.add(before);
      }
    }
    if (appeared.size() > vanished.size()) {
      throw ConcurrentInsertException.forTable(table);
    } else if (!vanished.isEmpty()) {
      KeyUpdate keyUpdate = new KeyUpdate(table, assignments);
      if (!returnsImages) {
        appeared =
            RowSets.subtractRows(
                table, keyUpdate.readNewKeys(capture.getSession(), images, parameters), images);
      }
      keyUpdate.recordChanges(capture, vanished, appeared);
    }
  }

  private void recordUpdate(Capture capture, Tuple before, Tuple after) throws SQLException {
    RowSets.checkCascadingColumns(table, before, after);
    capture.recordRow(table, before, after);
    table.getMarkFormat().getRecentValues().recordUpdate(before, after);
  }

  /** MariaDB and MySQL report the argument of {@code LAST_INSERT_ID} as a generated key. */
  private Outcome executeWrite(
      Capture capture,
      SqlBuilder sql,
      boolean returnsImages,
      SqlFragment returningList,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    boolean needsDriverKeys =
        keyRequest.isRequested()
            && returningList.isEmpty()
            && !capture.getSession().getDialect().supportsReturning(WriteKind.UPDATE);
    return needsDriverKeys
        ? new Outcome(WriteExecutor.executeWithGeneratedKeys(capture, sql, table), List.of())
        : WriteExecutor.executeWrite(
            capture, sql, table, selector.getQualifier(), returnsImages, returningList, parameters);
  }

  private WriteResult executeDelete(
      Capture capture,
      SqlBuilder sql,
      List<Tuple> images,
      SqlFragment returningList,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    Deletion deletion = Deletion.prepareDeletion(capture, table, images);
    WriteResult result =
        executeWrite(capture, sql, false, returningList, parameters, keyRequest).result();
    if (result.updateCount() != images.size() || deletion.hasCascades() || table.hasTriggers()) {
      deletion.recordChanges();
    } else {
      for (Tuple before : images) {
        capture.recordRow(table, before, null);
      }
    }
    return result;
  }
}
