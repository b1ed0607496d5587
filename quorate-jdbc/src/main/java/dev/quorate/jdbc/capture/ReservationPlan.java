package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.Capture.BranchState;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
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
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code UPDATE ... SET counter = counter ± amount WHERE key = ...} under a reservation. A
 * debit applies now, within the lower bound. A credit waits for the global commit, so that nobody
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
            && statement.selection().limitClause().isEmpty();
    return isReservable
        ? new ReservationPlan(statement, selector, counters, exclusivePlan)
        : exclusivePlan;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    Reservation reservation = findReservation(capture, parameters);
    if (reservation == null) {
      exclusivePlan.predictLocks(capture, parameters, mayRead);
    } else {
      capture.getLocks().addReservationKey(reservation.lockKey);
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Reservation reservation = findReservation(capture, parameters);
    if (reservation == null) {
      return exclusivePlan.execute(capture, parameters, keyRequest);
    }
    capture.beginStatement();
    capture.getLocks().addReservationKey(reservation.lockKey);
    return reservation.isDebit()
        ? applyDebit(capture, reservation, parameters, keyRequest)
        : deferCredit(capture, reservation, parameters);
  }

  /** Returns null if this execution needs the write lock, or already has it. */
  private @Nullable Reservation findReservation(Capture capture, Parameters parameters)
      throws SQLException {
    BranchState branch = capture.getBranch();
    List<Tuple> keys = branch == null ? null : selector.computeKeys(parameters);
    if (branch == null || keys == null || keys.size() != 1) {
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
    LockKey lockKey = table.getLockKeyFormat().createRowKey(table.createKeyImage(keys.get(0)));
    return lockKey == null || branch.holdsWriteLock(lockKey)
        ? null
        : new Reservation(keys.get(0), lockKey, amounts);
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

  private WriteResult applyDebit(
      Capture capture, Reservation reservation, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    SqlBuilder sql =
        new SqlBuilder("")
            .appendFragment("", statement.head(), parameters)
            .appendFragment(" WHERE (", statement.selection().predicate(), parameters)
            .appendText(")");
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
        WriteExecutor.executeWrite(capture, sql, table, false, returningList, parameters).result();
    if (result.updateCount() == 0) {
      if (matchesRow(capture.getSession(), parameters)) {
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

  private WriteResult deferCredit(Capture capture, Reservation reservation, Parameters parameters)
      throws SQLException {
    if (!matchesRow(capture.getSession(), parameters)) {
      return new WriteResult(0, null);
    }
    capture.markWritten();
    for (int index = 0; index < counters.size(); index++) {
      BigDecimal amount = reservation.amounts.get(index);
      if (amount.signum() > 0) {
        capture
            .getPendingCredits()
            .deferCredit(counters.get(index).layout, reservation.key, amount);
      }
    }
    return new WriteResult(1, null);
  }

  /** A locking read, since a local writer that passed its lock check may yet delete the row. */
  private boolean matchesRow(Session session, Parameters parameters) throws SQLException {
    SqlBuilder query =
        new SqlBuilder("")
            .appendFragment("", statement.selection().prefix(), parameters)
            .appendText(" SELECT 1");
    selector
        .appendClauses(query, parameters)
        .appendText(session.getDialect().getLockingClause(null));
    return session.executeQuery(query, ResultSet::next);
  }
}
