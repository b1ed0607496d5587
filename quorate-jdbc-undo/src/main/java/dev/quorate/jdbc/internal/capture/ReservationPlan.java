package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.capture.Capture.BranchState;
import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.MarkFormat;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.catalog.VersionColumn;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code UPDATE ... SET counter = counter + amount WHERE ...} on one row under a reservation,
 * within the bounds and the margin (C2). Any other execution takes the write lock.
 */
final class ReservationPlan implements Plan.Write {

  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final ReservationShape shape;
  private final boolean namesOneRow;
  private final boolean selectsOneRow;
  private final boolean isCombinable;
  private final boolean isSummable;
  private final boolean incrementsVersion;

  private final ModificationPlan exclusivePlan;

  /** Whether the last transaction that wrote first by this statement committed right after it. */
  volatile boolean wasLastStatement = true;

  private ReservationPlan(
      Modification original, Modification versioned, RowSelector selector, SqlSyntax syntax)
      throws SQLException {
    this.selector = selector;
    table = selector.getTable();
    shape = new ReservationShape(original, table, syntax);
    statement = versioned;
    incrementsVersion = VersionIncrements.needsIncrement(table, original.assignments());
    boolean needsExactCounters =
        (shape.selectsByCounter() && !shape.namesUniqueKey())
            || !original.returningList().isEmpty();
    namesOneRow = table.hasKey() && shape.namesUniqueKey();
    selectsOneRow = namesOneRow && WriteExecutor.returnsFinalRows(table);
    isCombinable =
        (selectsOneRow || (namesOneRow && table.getPolicy().hasSafeTriggers()))
            && !needsExactCounters
            && shape.hasStablePredicate()
            && !Versions.isSecondaryTable(table);
    isSummable = !table.hasTriggers() && !hasRandomPredicate() && shape.hasOnlyAmountParameters();
    exclusivePlan = createExclusivePlan(statement, selector);
  }

  /**
   * Returns the plan of an UPDATE or a DELETE, with reservations if its shape permits them. {@code
   * versioned} is {@code statement} after {@link VersionIncrements}.
   */
  static Plan.Write createPlan(
      Modification statement, Modification versioned, RowSelector selector, SqlSyntax syntax)
      throws SQLException {
    Table table = selector.getTable();
    return table.getPolicy().lowerBounds().isEmpty()
            && !VersionIncrements.needsIncrement(table, versioned.assignments())
        ? createExclusivePlan(versioned, selector)
        : new ReservationPlan(statement, versioned, selector, syntax);
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    List<Amount> amounts = capture.getBranch() == null ? null : evaluateBranchAmounts(parameters);
    Reservation reservation = null;
    if (amounts != null) {
      capture.setDebitedRow(findRow(parameters, amounts));
      List<Tuple> images = needsRowImage(amounts) ? null : computeKeyImages(parameters);
      if (images == null && mayRead) {
        images = selector.previewRows(capture.beginWritePreview(table), parameters);
      }
      reservation = createReservation(capture, images, amounts);
    }
    if (reservation == null) {
      exclusivePlan.predictLocks(capture, parameters, mayRead);
    } else {
      addLocks(capture, reservation, /* isPrediction= */ true);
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
                    findDirection(parameters),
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
        capture
            .getFailedDebits()
            .add(new FailedDebit(table, findDirection(parameters), null, false, debitedKey, null));
      }
    }
  }

  /** Returns the sign of all its amounts, or 0. An amount of 0 can have a debit's guard. */
  private int findDirection(Parameters parameters) throws SQLException {
    List<Amount> amounts = shape.evaluateAmounts(parameters);
    if (amounts == null) {
      return 0;
    } else if (!hasCredit(amounts)) {
      return -1;
    }
    return amounts.stream().allMatch(amount -> amount.value().signum() > 0) ? 1 : 0;
  }

  /** Returns null if the execution of a branch needs the write lock. */
  private @Nullable List<Amount> evaluateBranchAmounts(Parameters parameters) throws SQLException {
    List<Amount> amounts = shape.evaluateAmounts(parameters);
    if (amounts != null && hasCredit(amounts) && !shape.listOtherCounters().isEmpty()) {
      // A query of that column would not wait for the credit.
      shape.logWriteLock("its credit also adds to a column that is not reservable");
      return null;
    }
    return amounts;
  }

  /** Outside a global transaction, only an increment commutes with undecided amounts (C5). */
  private @Nullable List<Amount> evaluateLocalAmounts(Parameters parameters) throws SQLException {
    List<Amount> amounts = namesOneRow ? shape.evaluateAmounts(parameters) : null;
    return amounts != null
            && hasCredit(amounts)
            && amounts.stream().allMatch(amount -> amount.debitDemand() == 0)
        ? amounts
        : null;
  }

  /** Without the row's index values, every query by an index would wait for the credit. */
  private boolean needsRowImage(List<Amount> amounts) {
    return hasCredit(amounts) && table.getMarkFormat().hasIndexMarks();
  }

  FailedDebit.@Nullable Condition findCondition(Parameters parameters, boolean isError)
      throws SQLException {
    List<Amount> amounts = isCombinable ? shape.evaluateAmounts(parameters) : null;
    List<@Nullable Object> values = listPredicateValues(parameters);
    if (amounts == null || values == null) {
      return null;
    }
    amounts.forEach(amount -> values.add(amount.value()));
    return new FailedDebit.Condition(
        table.getName(),
        statement.head().text() + " WHERE " + statement.selection().predicate().text(),
        table.getPolicy().checkedBounds(),
        values,
        isError);
  }

  /** Adds the rows that it locks in order to find their keys to {@code lockedImages}. */
  private WriteResult executeWrite(
      Capture capture,
      Parameters parameters,
      KeyRequest keyRequest,
      @Nullable List<Tuple> namedImages,
      List<Tuple> lockedImages)
      throws SQLException {
    boolean isLocal = capture.getBranch() == null;
    List<Amount> amounts =
        isLocal ? evaluateLocalAmounts(parameters) : evaluateBranchAmounts(parameters);
    if (amounts != null && returnsRowAsKeys(capture, keyRequest)) {
      shape.logWriteLock("it requests generated keys that include that column");
      amounts = null;
    }
    List<Tuple> keyImages =
        isLocal || (amounts != null && needsRowImage(amounts)) ? null : namedImages;
    Reservation reservation = null;
    if (amounts != null && !holdsInexactValue(capture, parameters, amounts)) {
      WriteResult result =
          keyImages == null ? tryWriteByUniqueKey(capture, amounts, parameters, keyRequest) : null;
      if (result != null) {
        return result;
      }
      if (keyImages == null) {
        lockedImages.clear();
        lockedImages.addAll(selector.lockRows(capture, parameters));
      }
      reservation =
          createReservation(capture, keyImages != null ? keyImages : lockedImages, amounts);
    }
    if (reservation == null) {
      return executeExclusively(capture, parameters, keyRequest);
    }
    capture.beginStatement();
    addLocks(capture, reservation, /* isPrediction= */ false);
    return applyAmounts(capture, reservation, keyImages != null, parameters, keyRequest);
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

  boolean hasRandomPredicate() {
    return selector.getTraits().getVolatility().isAtLeast(Volatility.RANDOM);
  }

  /** Returns null unless another branch's transaction could run this execution. */
  @Nullable Debit findDebit(Parameters parameters) throws SQLException {
    List<Amount> amounts = isCombinable ? evaluateBranchAmounts(parameters) : null;
    Debit.Row row =
        amounts == null || !changesCounter(amounts) ? null : findRow(parameters, amounts);
    return amounts == null || row == null
        ? null
        : new Debit(this, parameters, amounts, row.values());
  }

  /** Returns null unless {@code parameters} determine at most one row. */
  private Debit.@Nullable Row findRow(Parameters parameters, List<Amount> amounts)
      throws SQLException {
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
        : new Debit.Row(table.getName(), new Tuple(values.toArray()), hasCredit(amounts));
  }

  /** Reads the row that the statement would select, without a database lock. */
  @Nullable Tuple previewRow(Capture capture, Parameters parameters) throws SQLException {
    List<Tuple> images = selector.previewRows(capture.beginWritePreview(table), parameters);
    return images == null || images.size() != 1 ? null : images.get(0);
  }

  /** Returns the values of the predicate's parameters, or null if one is unknown. */
  @Nullable List<@Nullable Object> listPredicateValues(Parameters parameters) throws SQLException {
    List<@Nullable Object> values = new ArrayList<>();
    for (Parameters.Argument argument :
        parameters.selectArguments(statement.selection().predicate()).arguments()) {
      values.add(argument == null ? Parameters.UNKNOWN_VALUE : argument.value());
    }
    return values.contains(Parameters.UNKNOWN_VALUE) ? null : values;
  }

  /**
   * Like {@link #listPredicateValues}, without those of guards. Returns null if no {@link
   * SummedWrite} can replace the statement.
   */
  @Nullable List<@Nullable Object> listUnguardedValues(Parameters parameters) throws SQLException {
    List<@Nullable Object> values = isSummable ? listPredicateValues(parameters) : null;
    if (values != null) {
      shape.streamGuardPositions().forEach(position -> values.set(position, null));
    }
    return values;
  }

  /** Like {@link #predictLocks}, for a result of {@link #previewRow}. */
  @Nullable Reservation predictReservation(
      Capture capture, Parameters parameters, List<Amount> amounts, Tuple image)
      throws SQLException {
    Reservation previewed = createReservation(capture, List.of(image), amounts);
    if (previewed != null) {
      Reservation named =
          needsRowImage(amounts)
              ? null
              : createReservation(capture, computeKeyImages(parameters), amounts);
      addRowLocks(capture, named == null ? previewed : named);
      previewed.addEscrowEntries(capture, /* isPrediction= */ true);
    }
    return previewed;
  }

  /** Returns the statement with its bounds. A {@code key} replaces its predicate. */
  SqlBuilder composeWrite(Parameters parameters, List<Amount> amounts, @Nullable Tuple key)
      throws SQLException {
    SqlBuilder sql = new SqlBuilder("").appendFragment("", statement.head(), parameters);
    if (key == null) {
      sql.appendFragment(" WHERE (", statement.selection().predicate(), parameters).appendText(")");
    } else {
      table.getKey().bindValues(sql.appendText(" WHERE " + table.getKeyPredicate()), key);
    }
    return appendBoundGuards(sql, amounts);
  }

  SqlBuilder appendBoundGuards(SqlBuilder sql, List<Amount> amounts) {
    for (Amount amount : amounts) {
      CounterBounds bounds = amount.counter().bounds();
      if (bounds != null) {
        bounds.appendBoundGuards(sql, amount.value());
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
    CounterBounds bounds = amount.counter().bounds();
    BigDecimal limit =
        sign == 0 ? null : Counters.findClampLimit(table, amount.counter().columnIndex(), sign > 0);
    return (limit != null
            && sign < 0
            && bounds != null
            && bounds.getLowerBound().compareTo(limit) >= 0)
        ? null
        : limit;
  }

  /** NULL is below no bound, but fails the comparison with one. */
  private static boolean debitsNull(Tuple image, List<Amount> amounts) {
    return amounts.stream()
        .anyMatch(
            amount ->
                amount.counter().bounds() != null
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
          shape.logWriteLock("the stored value or the sum is not an integer of 64 bits");
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isDebit(List<Amount> amounts) {
    return amounts.stream().anyMatch(amount -> amount.value().signum() < 0);
  }

  private static boolean hasCredit(List<Amount> amounts) {
    for (Amount amount : amounts) {
      if (amount.isCredit()) {
        return true;
      }
    }
    return false;
  }

  private static boolean changesCounter(List<Amount> amounts) {
    return isDebit(amounts) || hasCredit(amounts);
  }

  /** Saves a round trip under the row's database lock. Returns null if nothing was written. */
  private @Nullable WriteResult tryWriteByUniqueKey(
      Capture capture, List<Amount> amounts, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Dialect dialect = capture.getSession().getDialect();
    if (!selectsOneRow
        || !changesCounter(amounts)
        || !dialect.supportsReturning(WriteKind.UPDATE)) {
      return null;
    }
    WriteExecutor.Outcome outcome =
        WriteExecutor.executeWrite(
            capture,
            composeWrite(parameters, amounts, null),
            table,
            true,
            WriteExecutor.getReturningList(dialect, statement.returningList(), keyRequest),
            parameters);
    capture.beginStatement();
    for (Tuple image : outcome.images()) {
      LockKey lockKey = table.getLockKeyFormat().createRowKey(image);
      if (lockKey == null) {
        throw SqlErrors.createRefusal("a write to a row of " + table + " with NULL in its key");
      }
      Reservation reservation =
          new Reservation(table, subtractAmounts(image, amounts), lockKey, amounts);
      addLocks(capture, reservation, /* isPrediction= */ false);
      recordAmounts(capture, reservation);
      reservation.checkMargins(reservation.getImage());
    }
    return outcome.images().isEmpty() ? null : outcome.result();
  }

  /** Returns {@code image} with the values that its counters had before {@code amounts}. */
  private static Tuple subtractAmounts(Tuple image, List<Amount> amounts) {
    @Nullable Object[] values = image.copyValues();
    for (Amount amount : amounts) {
      BigDecimal value = Counters.toDecimal(values[amount.counter().columnIndex()]);
      if (value != null) {
        values[amount.counter().columnIndex()] = value.subtract(amount.value());
      }
    }
    return new Tuple(values);
  }

  private static ModificationPlan createExclusivePlan(Modification statement, RowSelector selector)
      throws SQLException {
    return new ModificationPlan(
        statement,
        selector,
        new Assignments(
            selector.getTable(), statement.assignments(), statement.selection().isJoin()));
  }

  private WriteResult executeExclusively(
      Capture capture, Parameters parameters, KeyRequest keyRequest) throws SQLException {
    if (incrementsVersion && Versions.isSecondaryTable(table)) {
      for (Tuple key : table.selectKeys(selector.lockRows(capture, parameters))) {
        incrementSharedVersion(capture, key);
      }
    }
    return exclusivePlan.execute(capture, parameters, keyRequest);
  }

  private void addLocks(Capture capture, Reservation reservation, boolean isPrediction) {
    addRowLocks(capture, reservation);
    reservation.addEscrowEntries(capture, isPrediction);
  }

  private void addRowLocks(Capture capture, Reservation reservation) {
    capture.getLocks().addReservationKey(reservation.getLockKey());
    if (capture.getBranch() == null) {
      return;
    }
    Tuple image = shape.selectStableValues(reservation.getImage());
    table
        .getMarkFormat()
        .addReservationMarks(image, hasCredit(reservation.getAmounts()), capture.getLocks());
    for (int columnIndex : shape.listOtherCounters()) {
      LockKey columnValue = MarkFormat.createAdditionValue(table, columnIndex);
      LockKey rowValue = MarkFormat.createRowAdditionValue(columnValue, reservation.getLockKey());
      capture.getLocks().addMark(Mark.ofValue(columnValue));
      capture.getLocks().addMark(Mark.ofValue(rowValue));
      table
          .getMarkFormat()
          .addAdditionMarks(
              image, requireNonNull(capture.getBranch()).getFormatVersion(), capture.getLocks());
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
    if (images == null || images.size() != 1) {
      return null;
    }
    LockKey lockKey = table.getLockKeyFormat().createRowKey(images.get(0));
    return lockKey == null || (branch != null && branch.holdsWriteLock(lockKey))
        ? null
        : new Reservation(table, images.get(0), lockKey, amounts);
  }

  /** Unless the statement {@code namesKey}, a query has evaluated its predicate. */
  private WriteResult applyAmounts(
      Capture capture,
      Reservation reservation,
      boolean namesKey,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    SqlBuilder sql =
        composeWrite(parameters, reservation.getAmounts(), namesKey ? null : reservation.getKey());
    reservation.appendMarginGuards(sql);
    SqlFragment returningList =
        WriteExecutor.getReturningList(
            capture.getSession().getDialect(), statement.returningList(), keyRequest);
    WriteResult result =
        returningList.isEmpty()
                && changesCounter(reservation.getAmounts())
                && capture.mayDeferWrite(table)
            ? capture.deferWrite(sql)
            : WriteExecutor.executeWrite(capture, sql, table, false, returningList, parameters)
                .result();
    if (result.updateCount() == 0) {
      if (namesKey && reservation.hasMarginGuards()) {
        checkMarginsWithoutLock(capture, reservation, parameters);
      }
      boolean hasGuard =
          reservation.hasMarginGuards()
              || reservation.getAmounts().stream().anyMatch(this::hasGuard);
      List<Tuple> images = hasGuard ? selector.lockRows(capture, parameters) : List.of();
      if (images.isEmpty()) {
        return result;
      }
      for (Amount amount : reservation.getAmounts()) {
        CounterBounds bounds = amount.counter().bounds();
        if (bounds != null) {
          bounds.checkAddition(images.get(0), amount.value());
        }
      }
      if (exceedsClampLimit(images.get(0), reservation.getAmounts())
          || debitsNull(images.get(0), reservation.getAmounts())) {
        return executeExclusively(capture, parameters, keyRequest);
      }
      reservation.checkMargins(images.get(0));
      // Another transaction may have changed the row before it was locked.
      return namesKey ? applyAmounts(capture, reservation, false, parameters, keyRequest) : result;
    }
    recordAmounts(capture, reservation);
    return result;
  }

  /**
   * Most additions near a bound only wait or are refused, and their row locks would delay those
   * that can apply. An outdated image costs only a wait. Where a write that matches nothing keeps
   * its lock, this would gain nothing.
   */
  private void checkMarginsWithoutLock(
      Capture capture, Reservation reservation, Parameters parameters) throws SQLException {
    Dialect dialect = capture.getSession().getDialect();
    if (dialect.locksBeyondSnapshot() || dialect.getSingleWriter().isPresent()) {
      return;
    }
    for (Tuple image : selector.previewRows(capture.getSession(), parameters)) {
      if (reservation.fitsBounds(image)) {
        reservation.checkMargins(image);
      }
    }
  }

  private boolean hasGuard(Amount amount) {
    CounterBounds bounds = amount.counter().bounds();
    return amount.value().signum() < 0
        || (bounds != null && bounds.hasUpperBound())
        || findClampLimit(amount) != null;
  }

  private void recordAmounts(Capture capture, Reservation reservation) throws SQLException {
    Tuple key = reservation.getKey();
    capture.markWritten();
    VersionChange version = Versions.createChange(table, key);
    for (Amount amount : reservation.getAmounts()) {
      if (amount.value().signum() != 0) {
        capture.addChange(new CounterChange(amount.counter().layout(), key, amount.value(), false));
        if (version != null) {
          capture.addChange(version);
        }
      }
    }
    reservation.recordExecution(capture);
    incrementSharedVersion(capture, key);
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
