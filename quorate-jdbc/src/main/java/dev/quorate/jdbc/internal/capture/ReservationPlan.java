package dev.quorate.jdbc.internal.capture;

import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.capture.Capture.BranchState;
import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.MarkFormat;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.catalog.VersionColumn;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Identifier;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.Operand.Delta;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code UPDATE ... SET counter = counter - amount WHERE ...} on one row under a reservation,
 * within the lower bound. Any other execution, including a credit, takes the write lock.
 */
final class ReservationPlan implements Plan.Write {
  record Reservation(Tuple image, Tuple key, LockKey lockKey, List<Amount> amounts) {}

  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final ReservationShape shape;
  private final boolean namesOneRow;
  private final boolean selectsOneRow;
  private final boolean isCombinable;
  private final ModificationPlan exclusivePlan;

  /** Whether the last transaction that wrote first by this statement committed right after it. */
  volatile boolean wasLastStatement = true;

  private ReservationPlan(Modification original, RowSelector selector, SqlSyntax syntax)
      throws SQLException {
    this.selector = selector;
    table = selector.getTable();
    shape = new ReservationShape(original, table, syntax);
    statement = shape.addsToReservableColumn() ? addVersionIncrement(original, table) : original;
    boolean needsExactCounters =
        (shape.selectsByCounter() && !shape.namesUniqueKey())
            || !original.returningList().isEmpty();
    namesOneRow = table.hasKey() && shape.namesUniqueKey();
    selectsOneRow = namesOneRow && WriteExecutor.returnsFinalRows(table);
    isCombinable =
        selectsOneRow
            && !needsExactCounters
            && shape.hasStablePredicate()
            && !Versions.isSecondaryTable(table);
    exclusivePlan = createExclusivePlan(statement, selector);
  }

  /** Returns the plan of an UPDATE or a DELETE, with reservations if its shape permits them. */
  static Plan.Write createPlan(Modification statement, RowSelector selector, SqlSyntax syntax)
      throws SQLException {
    return selector.getTable().getPolicy().lowerBounds().isEmpty()
        ? createExclusivePlan(statement, selector)
        : new ReservationPlan(statement, selector, syntax);
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    List<Amount> amounts = capture.getBranch() == null ? null : shape.evaluateAmounts(parameters);
    Reservation reservation = null;
    if (amounts != null) {
      capture.setDebitedRow(findRow(parameters));
      List<Tuple> images = computeKeyImages(parameters);
      if (images == null && mayRead) {
        images = selector.previewRows(capture.beginWritePreview(table), parameters);
      }
      reservation = createReservation(capture, images, amounts);
    }
    if (reservation == null) {
      exclusivePlan.predictLocks(capture, parameters, mayRead);
    } else {
      addLocks(capture, reservation);
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    List<Tuple> keyImages = computeKeyImages(parameters);
    if (!shape.addsToReservableColumn() || dependsOnDebits(parameters)) {
      return executeWrite(capture, parameters, keyRequest, keyImages, new ArrayList<>(0));
    }
    List<Tuple> lockedImages = new ArrayList<>(0);
    if (capture.locksDebitedRows() && keyImages != null && keyImages.size() == 1) {
      lockedImages.addAll(table.lockRows(capture.getSession(), table.selectKeys(keyImages)));
    }
    WriteResult result = null;
    try {
      result = executeWrite(capture, parameters, keyRequest, keyImages, lockedImages);
      return result;
    } finally {
      if (result == null || result.updateCount() == 0) {
        List<Tuple> images = lockedImages.isEmpty() ? keyImages : lockedImages;
        LockKey rowKey =
            images != null && images.size() == 1 && namesOneRow
                ? table.getLockKeyFormat().createRowKey(images.get(0))
                : null;
        capture
            .getFailedDebits()
            .add(
                new FailedDebit(
                    table,
                    rowKey,
                    rowKey != null && !lockedImages.isEmpty(),
                    null,
                    findCondition(parameters, /* isError= */ result == null)));
      } else if (!namesOneRow && shape.selectsByCounter()) {
        // The guard may have skipped other rows than those that it has counted.
        LockKey debitedKey =
            lockedImages.size() == 1
                ? table.getLockKeyFormat().createRowKey(lockedImages.get(0))
                : null;
        capture.getFailedDebits().add(new FailedDebit(table, null, false, debitedKey, null));
      }
    }
  }

  private FailedDebit.@Nullable Condition findCondition(Parameters parameters, boolean isError)
      throws SQLException {
    List<Amount> amounts = isCombinable ? shape.evaluateAmounts(parameters) : null;
    SqlFragment predicate = statement.selection().predicate();
    if (amounts == null || predicate == null) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>();
    amounts.forEach(amount -> values.add(amount.value()));
    parameters
        .selectArguments(predicate)
        .arguments()
        .forEach(
            argument -> values.add(argument == null ? Parameters.UNKNOWN_VALUE : argument.value()));
    return values.contains(Parameters.UNKNOWN_VALUE)
        ? null
        : new FailedDebit.Condition(
            table.getName(),
            statement.head().text() + " WHERE " + predicate.text(),
            table.getPolicy().checkedBounds(),
            values,
            isError);
  }

  /** Adds the rows that it locks in order to find their keys to {@code lockedImages}. */
  private WriteResult executeWrite(
      Capture capture,
      Parameters parameters,
      KeyRequest keyRequest,
      @Nullable List<Tuple> keyImages,
      List<Tuple> lockedImages)
      throws SQLException {
    List<Amount> amounts =
        capture.getBranch() == null || returnsRowAsKeys(capture, keyRequest)
            ? null
            : shape.evaluateAmounts(parameters);
    Reservation reservation = null;
    if (amounts != null && !holdsInexactValue(capture, parameters, amounts)) {
      WriteResult result =
          keyImages == null ? tryDebitByUniqueKey(capture, amounts, parameters, keyRequest) : null;
      if (result != null) {
        return result;
      }
      if (keyImages == null) {
        lockedImages.addAll(selector.lockRows(capture, parameters));
      }
      reservation =
          createReservation(capture, keyImages != null ? keyImages : lockedImages, amounts);
    }
    if (reservation == null) {
      return executeExclusively(capture, parameters, keyRequest);
    }
    capture.beginStatement();
    addLocks(capture, reservation);
    return applyDebit(capture, reservation, keyImages != null, parameters, keyRequest);
  }

  @Override
  public boolean dependsOnDebits(Parameters parameters) throws SQLException {
    return shape.addsToReservableColumn()
        && shape.selectsByCounter()
        && shape.evaluateAmounts(parameters) == null;
  }

  private boolean returnsRowAsKeys(Capture capture, KeyRequest keyRequest) throws SQLException {
    return keyRequest.isRequested()
        && capture.getSession().getDialect().returnsAllColumnsAsGeneratedKeys()
        && (keyRequest.columnNames().isEmpty()
            || !table.getKey().getNames().containsAll(keyRequest.columnNames()));
  }

  /** Returns null unless another branch's transaction could run this execution. */
  @Nullable Debit findDebit(Parameters parameters) throws SQLException {
    List<Amount> amounts = isCombinable ? shape.evaluateAmounts(parameters) : null;
    Debit.Row row = amounts == null || !isDebit(amounts) ? null : findRow(parameters);
    return amounts == null || row == null
        ? null
        : new Debit(this, parameters, amounts, row.values());
  }

  /** Returns null unless {@code parameters} determine at most one row. */
  private Debit.@Nullable Row findRow(Parameters parameters) throws SQLException {
    if (!namesOneRow) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Equality equality : statement.selection().equalities()) {
      for (Operand operand : equality.values()) {
        values.add(parameters.evaluateOperand(operand));
      }
    }
    return values.contains(Parameters.UNKNOWN_VALUE)
        ? null
        : new Debit.Row(table.getName(), new Tuple(values.toArray()));
  }

  /** Like {@link #predictLocks}, and returns the reservation with the row's current values. */
  @Nullable Reservation previewReservation(
      Capture capture, Parameters parameters, List<Amount> amounts) throws SQLException {
    Reservation previewed =
        createReservation(
            capture, selector.previewRows(capture.beginWritePreview(table), parameters), amounts);
    if (previewed != null) {
      addLocks(
          capture,
          Objects.requireNonNullElse(
              createReservation(capture, computeKeyImages(parameters), amounts), previewed));
    }
    return previewed;
  }

  /** Returns the statement with its lower bounds. A {@code key} replaces its predicate. */
  SqlBuilder composeDebit(Parameters parameters, List<Amount> amounts, @Nullable Tuple key)
      throws SQLException {
    SqlBuilder sql = new SqlBuilder("").appendFragment("", statement.head(), parameters);
    if (key == null) {
      sql.appendFragment(" WHERE (", statement.selection().predicate(), parameters).appendText(")");
    } else {
      table.getKey().bindValues(sql.appendText(" WHERE " + table.getKeyPredicate()), key);
    }
    for (Amount amount : amounts) {
      BigDecimal lowerBound = amount.counter().lowerBound();
      if (lowerBound != null && amount.value().signum() < 0) {
        sql.appendText(" AND ")
            .appendText(table.getImageFormat().getColumnSql(amount.counter().columnIndex()))
            .appendText(" >= ?")
            .addBinding(Counters.bindAmount(lowerBound.subtract(amount.value())));
      }
      BigDecimal limit = findClampLimit(amount);
      if (limit != null) {
        String columnSql = table.getImageFormat().getColumnSql(amount.counter().columnIndex());
        sql.appendText(
                " AND (%1$s IS NULL OR %1$s %2$s ?)"
                    .formatted(columnSql, amount.value().signum() > 0 ? "<=" : ">="))
            .addBinding(Counters.bindAmount(limit.subtract(amount.value())));
      }
    }
    return sql;
  }

  /** Returns null if no server would clamp the sum, or if the lower bound prevents that. */
  private @Nullable BigDecimal findClampLimit(Amount amount) {
    int sign = amount.value().signum();
    BigDecimal lowerBound = amount.counter().lowerBound();
    BigDecimal limit =
        sign == 0 ? null : Counters.findClampLimit(table, amount.counter().columnIndex(), sign > 0);
    return (limit != null && sign < 0 && lowerBound != null && lowerBound.compareTo(limit) >= 0)
        ? null
        : limit;
  }

  /** NULL is below no bound, but fails the comparison with one. */
  private static boolean debitsNull(Tuple image, List<Amount> amounts) {
    return amounts.stream()
        .anyMatch(
            amount ->
                amount.counter().lowerBound() != null
                    && amount.value().signum() < 0
                    && image.getValue(amount.counter().columnIndex()) == null);
  }

  /** The negation of an amount would not restore a value whose sum was clamped. */
  private boolean exceedsClampLimit(Tuple image, List<Amount> amounts) {
    for (Amount amount : amounts) {
      BigDecimal limit = findClampLimit(amount);
      BigDecimal value = Counters.toDecimal(image.getValue(amount.counter().columnIndex()));
      if (limit != null
          && value != null
          && value.add(amount.value()).compareTo(limit) == amount.value().signum()) {
        return true;
      }
    }
    return false;
  }

  /**
   * SQLite's integer column can hold a float, also after an overflow, which adding an amount back
   * would not restore.
   */
  private boolean holdsInexactValue(Capture capture, Parameters parameters, List<Amount> amounts)
      throws SQLException {
    if (capture.getSession().getDialect().getSingleWriter().isEmpty()) {
      return false;
    }
    for (Tuple image : selector.lockRows(capture, parameters)) {
      for (Amount amount : amounts) {
        Object value = image.getValue(amount.counter().columnIndex());
        if (value != null
            && !(value instanceof Long number
                && amount.value().add(BigDecimal.valueOf(number)).toBigInteger().bitLength()
                    < Long.SIZE)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isDebit(List<Amount> amounts) {
    return amounts.stream().anyMatch(amount -> amount.value().signum() < 0);
  }

  /** Saves a round trip under the row's database lock. Returns null if nothing was written. */
  private @Nullable WriteResult tryDebitByUniqueKey(
      Capture capture, List<Amount> amounts, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Dialect dialect = capture.getSession().getDialect();
    if (!selectsOneRow || !isDebit(amounts) || !dialect.supportsReturning(WriteKind.UPDATE)) {
      return null;
    }
    WriteExecutor.Outcome outcome =
        WriteExecutor.executeWrite(
            capture,
            composeDebit(parameters, amounts, null),
            table,
            true,
            WriteExecutor.getReturningList(dialect, statement.returningList(), keyRequest),
            parameters);
    capture.beginStatement();
    for (Tuple image : outcome.images()) {
      Tuple key = table.getKey().selectValues(image);
      LockKey lockKey = table.getLockKeyFormat().createRowKey(image);
      if (lockKey == null) {
        throw SqlErrors.createRefusal("a write to a row of " + table + " with NULL in its key");
      }
      addLocks(capture, new Reservation(image, key, lockKey, amounts));
      recordAmounts(capture, key, amounts);
      incrementSharedVersion(capture, key);
    }
    return outcome.images().isEmpty() ? null : outcome.result();
  }

  private static ModificationPlan createExclusivePlan(Modification statement, RowSelector selector)
      throws SQLException {
    return new ModificationPlan(
        statement,
        selector,
        new Assignments(
            selector.getTable(), statement.assignments(), statement.selection().isJoin()));
  }

  /** Otherwise the save of an entity that was read earlier would overwrite the amount. */
  private static Modification addVersionIncrement(Modification update, Table table) {
    int columnIndex = Versions.findOwnColumn(table);
    if (columnIndex < 0
        || update.assignments().stream()
            .anyMatch(each -> table.findColumn(each.column().name()) == columnIndex)) {
      return update;
    }
    Operand.ColumnReference column =
        new Operand.ColumnReference(
            null, new Identifier(table.getColumn(columnIndex).name(), true));
    List<Assignment> assignments = new ArrayList<>(update.assignments());
    assignments.add(new Assignment(column, new Delta(column, false, new Operand.Literal(1L))));
    String head = update.head().text() + ", " + Versions.formatIncrement(table, columnIndex);
    return new Modification(
        update.kind(),
        new SqlFragment(head, update.head().parameterIndexes()),
        update.targets(),
        assignments,
        update.selection(),
        update.returningList());
  }

  private WriteResult executeExclusively(
      Capture capture, Parameters parameters, KeyRequest keyRequest) throws SQLException {
    if (shape.addsToReservableColumn() && Versions.isSecondaryTable(table)) {
      for (Tuple key : table.selectKeys(selector.lockRows(capture, parameters))) {
        incrementSharedVersion(capture, key);
      }
    }
    return exclusivePlan.execute(capture, parameters, keyRequest);
  }

  private void addLocks(Capture capture, Reservation reservation) {
    capture.getLocks().addReservationKey(reservation.lockKey);
    Tuple image = shape.selectStableValues(reservation.image);
    table.getMarkFormat().addDebitMarks(image, capture.getLocks());
    for (int columnIndex : shape.listOtherCounters()) {
      LockKey columnValue = MarkFormat.createAdditionValue(table, columnIndex);
      LockKey rowValue = MarkFormat.createRowAdditionValue(columnValue, reservation.lockKey);
      capture.getLocks().addMark(Mark.ofValue(columnValue));
      capture.getLocks().addMark(Mark.ofValue(rowValue));
      table.getMarkFormat().addAdditionMarks(image, capture.getLocks());
    }
  }

  private @Nullable List<Tuple> computeKeyImages(Parameters parameters) throws SQLException {
    List<Tuple> keys = selector.computeKeys(parameters);
    return keys == null ? null : keys.stream().map(table::createKeyImage).toList();
  }

  /** Returns null unless {@code images} is one row whose write lock the branch does not hold. */
  private @Nullable Reservation createReservation(
      Capture capture, @Nullable List<Tuple> images, List<Amount> amounts) {
    BranchState branch = capture.getBranch();
    if (images != null && images.size() > 1) {
      shape.logWriteLock("it changes several rows");
    }
    if (branch == null || images == null || images.size() != 1) {
      return null;
    }
    LockKey lockKey = table.getLockKeyFormat().createRowKey(images.get(0));
    return lockKey == null || branch.holdsWriteLock(lockKey)
        ? null
        : new Reservation(
            images.get(0), table.getKey().selectValues(images.get(0)), lockKey, amounts);
  }

  /** Unless the statement {@code namesKey}, a query has evaluated its predicate. */
  private WriteResult applyDebit(
      Capture capture,
      Reservation reservation,
      boolean namesKey,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    SqlBuilder sql =
        composeDebit(parameters, reservation.amounts, namesKey ? null : reservation.key);
    int debitedIndex = -1;
    for (Amount amount : reservation.amounts) {
      debitedIndex = amount.value().signum() < 0 ? amount.counter().columnIndex() : debitedIndex;
    }
    SqlFragment returningList =
        WriteExecutor.getReturningList(
            capture.getSession().getDialect(), statement.returningList(), keyRequest);
    WriteResult result =
        returningList.isEmpty() && debitedIndex >= 0 && capture.mayDeferWrite(table)
            ? capture.deferWrite(sql)
            : WriteExecutor.executeWrite(capture, sql, table, false, returningList, parameters)
                .result();
    if (result.updateCount() == 0) {
      boolean hasGuard =
          debitedIndex >= 0
              || reservation.amounts.stream().anyMatch(amount -> findClampLimit(amount) != null);
      List<Tuple> images = hasGuard ? selector.lockRows(capture, parameters) : List.of();
      if (images.isEmpty()) {
        return result;
      } else if (exceedsClampLimit(images.get(0), reservation.amounts)
          || debitsNull(images.get(0), reservation.amounts)) {
        return executeExclusively(capture, parameters, keyRequest);
      } else if (namesKey) {
        // An undo or a credit may have replenished the row before it was locked.
        return applyDebit(capture, reservation, false, parameters, keyRequest);
      } else if (debitedIndex >= 0) {
        throw Capture.createBoundViolation(table, debitedIndex);
      }
      return result;
    }
    recordAmounts(capture, reservation.key, reservation.amounts);
    incrementSharedVersion(capture, reservation.key);
    return result;
  }

  private void recordAmounts(Capture capture, Tuple key, List<Amount> amounts) {
    capture.markWritten();
    VersionChange version = Versions.createChange(table, key);
    for (Amount amount : amounts) {
      if (amount.value().signum() != 0) {
        capture.addChange(new CounterChange(amount.counter().layout(), key, amount.value(), false));
        if (version != null) {
          capture.addChange(version);
        }
      }
    }
  }

  /** Accompanies an addition to a row whose version is in another table. */
  private void incrementSharedVersion(Capture capture, Tuple key) throws SQLException {
    VersionColumn version = table.getPolicy().version();
    if (version != null && Versions.isSecondaryTable(table)) {
      Table owner =
          capture
              .getSchema()
              .findTable(capture, version.table())
              .orElseThrow(() -> new StaleSchemaException(version.table()));
      capture.prepareWrite(owner);
      Versions.incrementVersion(
          capture.getSession(),
          owner,
          owner.getColumnIndex(new Identifier(version.name(), true)),
          version.selectKey(key));
      capture.countWrittenRows(1);
    }
  }
}
