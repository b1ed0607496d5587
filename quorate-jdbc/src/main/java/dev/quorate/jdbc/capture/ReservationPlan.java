package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.Capture.BranchState;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.Operand;
import dev.quorate.jdbc.sql.Operand.Delta;
import dev.quorate.jdbc.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.sql.SqlFragment;
import dev.quorate.jdbc.undo.Change.CounterChange;
import dev.quorate.jdbc.undo.Change.Layout;
import dev.quorate.jdbc.undo.Counters;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code UPDATE ... SET counter = counter ± amount WHERE ...} on one row under a reservation.
 * A debit applies now, within the lower bound. A credit waits for the global commit, so that nobody
 * spends an amount that may be undone. Any other execution takes the write lock.
 */
final class ReservationPlan implements Plan.Write {
  private record Counter(
      int columnIndex, Delta delta, Layout layout, BigDecimal lowerBound, boolean isInPredicate) {}

  private record Reservation(Tuple key, LockKey lockKey, List<BigDecimal> amounts) {
    boolean isDebit() {
      return amounts.get(0).signum() < 0;
    }
  }

  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final List<Counter> counters;
  private final ModificationPlan exclusivePlan;

  private ReservationPlan(
      Modification statement,
      RowSelector selector,
      List<Counter> counters,
      ModificationPlan exclusivePlan) {
    this.statement = statement;
    this.selector = selector;
    this.table = selector.getTable();
    this.counters = counters;
    this.exclusivePlan = exclusivePlan;
  }

  /** Returns the plan of an UPDATE or a DELETE, with reservations if its shape permits them. */
  static Plan.Write createPlan(Modification statement, RowSelector selector) throws SQLException {
    Table table = selector.getTable();
    Assignments assignments =
        new Assignments(table, statement.assignments(), statement.selection().isJoin());
    ModificationPlan exclusivePlan = new ModificationPlan(statement, selector, assignments);
    List<Counter> counters = new ArrayList<>();
    for (Map.Entry<Integer, Operand> entry : assignments.getValues().entrySet()) {
      int columnIndex = entry.getKey();
      BigDecimal lowerBound = table.getPolicy().lowerBounds().get(columnIndex);
      if (lowerBound != null && entry.getValue() instanceof Delta delta) {
        boolean isInPredicate =
            statement.selection().predicateNames().stream()
                .anyMatch(name -> table.findColumn(name) == columnIndex);
        Layout layout = Counters.createLayout(table, columnIndex);
        counters.add(new Counter(columnIndex, delta, layout, lowerBound, isInPredicate));
      }
    }
    boolean isReservable =
        statement.kind() == WriteKind.UPDATE
            && counters.size() == statement.assignments().size()
            && !statement.selection().isJoin()
            && statement.selection().limitClause().isEmpty();
    return isReservable
        ? new ReservationPlan(statement, selector, counters, exclusivePlan)
        : exclusivePlan;
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    List<BigDecimal> amounts = evaluateAmounts(capture, parameters);
    Reservation reservation = null;
    if (amounts != null) {
      List<Tuple> images = computeKeyImages(parameters);
      if (images == null && mayRead) {
        images = selector.previewRows(capture.beginWritePreview(table), parameters);
      }
      reservation = createReservation(capture, images, amounts);
    }
    if (reservation == null) {
      exclusivePlan.predictLocks(capture, parameters, mayRead);
    } else {
      capture.getLocks().addReservationKey(reservation.lockKey);
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    List<BigDecimal> amounts = evaluateAmounts(capture, parameters);
    List<Tuple> keyImages = computeKeyImages(parameters);
    Reservation reservation = null;
    if (amounts != null) {
      List<Tuple> images =
          keyImages != null ? keyImages : selector.lockRows(capture.getSession(), parameters);
      reservation = createReservation(capture, images, amounts);
    }
    if (reservation == null) {
      return exclusivePlan.execute(capture, parameters, keyRequest);
    }
    capture.beginStatement();
    capture.getLocks().addReservationKey(reservation.lockKey);
    if (reservation.isDebit()) {
      return applyDebit(capture, reservation, keyImages != null, parameters, keyRequest);
    }
    // A locking read, since a local writer that has passed its lock check may yet delete the row.
    List<Tuple> keys =
        keyImages == null
            ? List.of(reservation.key)
            : table.selectKeys(selector.lockRows(capture.getSession(), parameters));
    for (Tuple key : keys) {
      deferCredits(capture, key, reservation.amounts);
    }
    return new WriteResult(keys.size(), null);
  }

  private @Nullable List<Tuple> computeKeyImages(Parameters parameters) throws SQLException {
    List<Tuple> keys = selector.computeKeys(parameters);
    return keys == null ? null : keys.stream().map(table::createKeyImage).toList();
  }

  /** Returns the signed amount of each counter, or null if they need the write lock. */
  private @Nullable List<BigDecimal> evaluateAmounts(Capture capture, Parameters parameters)
      throws SQLException {
    if (capture.getBranch() == null) {
      return null;
    }
    List<BigDecimal> amounts = new ArrayList<>();
    for (Counter counter : counters) {
      BigDecimal amount = Assignments.evaluateAmount(counter.delta, parameters);
      if (amount == null
          || !isExact(counter, amount, parameters)
          || (!amounts.isEmpty() && (amounts.get(0).signum() < 0) != (amount.signum() < 0))) {
        return null;
      }
      // A credit that depends on the counter, or returns it, cannot be deferred.
      if ((amount.signum() > 0 && counter.isInPredicate)
          || (amount.signum() >= 0 && !statement.returningList().isEmpty())) {
        return null;
      }
      amounts.add(amount);
    }
    return amounts;
  }

  /** Returns null unless {@code images} is one row whose write lock the branch does not hold. */
  private @Nullable Reservation createReservation(
      Capture capture, @Nullable List<Tuple> images, List<BigDecimal> amounts) {
    BranchState branch = capture.getBranch();
    if (branch == null || images == null || images.size() != 1) {
      return null;
    }
    LockKey lockKey = table.getLockKeyFormat().createRowKey(images.get(0));
    return lockKey == null || branch.holdsWriteLock(lockKey)
        ? null
        : new Reservation(table.getKey().selectValues(images.get(0)), lockKey, amounts);
  }

  /** An amount that the column would round cannot be undone by its negation. */
  private boolean isExact(Counter counter, BigDecimal amount, Parameters parameters)
      throws SQLException {
    Object magnitude =
        parameters.evaluateOperand(counter.delta.amount()) instanceof Long
            ? Counters.narrowDecimal(amount.abs())
            : amount.abs();
    return !Parameters.UNKNOWN_VALUE.equals(table.convertValue(counter.columnIndex, magnitude));
  }

  /** Unless the statement {@code namesKey}, a query has evaluated its predicate. */
  private WriteResult applyDebit(
      Capture capture,
      Reservation reservation,
      boolean namesKey,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    SqlBuilder sql = new SqlBuilder("").appendFragment("", statement.head(), parameters);
    if (namesKey) {
      sql.appendFragment(" WHERE (", statement.selection().predicate(), parameters).appendText(")");
    } else {
      table
          .getKey()
          .bindValues(sql.appendText(" WHERE " + table.getKeyPredicate()), reservation.key);
    }
    for (int index = 0; index < counters.size(); index++) {
      Counter counter = counters.get(index);
      BigDecimal minimum = counter.lowerBound.subtract(reservation.amounts.get(index));
      sql.appendText(" AND ")
          .appendText(table.getImageFormat().getColumnSql(counter.columnIndex))
          .appendText(" >= ?")
          .addBinding(Counters.bindAmount(minimum));
    }
    SqlFragment returningList =
        WriteExecutor.getReturningList(
            capture.getSession().getDialect(), statement.returningList(), keyRequest);
    WriteResult result =
        returningList.isEmpty() && capture.mayDeferWrite(table)
            ? capture.deferWrite(sql)
            : WriteExecutor.executeWrite(capture, sql, table, false, returningList, parameters)
                .result();
    if (result.updateCount() == 0) {
      if (!selector.lockRows(capture.getSession(), parameters).isEmpty()) {
        throw Capture.createBoundViolation(table, counters.get(0).columnIndex);
      }
      return result;
    }
    for (int index = 0; index < counters.size(); index++) {
      capture.addChange(
          new CounterChange(
              counters.get(index).layout, reservation.key, reservation.amounts.get(index), false));
    }
    return result;
  }

  private void deferCredits(Capture capture, Tuple key, List<BigDecimal> amounts) {
    capture.markWritten();
    for (int index = 0; index < counters.size(); index++) {
      if (amounts.get(index).signum() > 0) {
        capture
            .getPendingCredits()
            .deferCredit(counters.get(index).layout, key, amounts.get(index));
      }
    }
  }
}
