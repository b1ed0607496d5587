package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An execution of a statement that debits or credits one row, which the database transaction of
 * another execution on that row can apply. See journal/decisions/hot-rows/combined-debits.md.
 */
public final class Debit {
  /** Concurrent debits are unlikely to exhaust a row that can serve this many. */
  private static final BigDecimal MIN_REMAINING_DEBIT_COUNT = BigDecimal.valueOf(1_000);

  /** Equal for the executions of one plan that change the same row in the same direction. */
  public record Target(Plan.Write plan, Tuple values, boolean hasCredit) {}

  /** The values by which executions of one direction select one row of {@code table}. */
  public record Row(TableName table, Tuple values, boolean hasCredit) {}

  private final ReservationPlan plan;
  private final Parameters parameters;
  private final List<Amount> amounts;
  private final Target target;
  private @Nullable Reservation reservation;

  Debit(ReservationPlan plan, Parameters parameters, List<Amount> amounts, Tuple values) {
    this.plan = plan;
    this.parameters = parameters;
    this.amounts = amounts;
    target = new Target(plan, values, amounts.stream().anyMatch(Amount::isCredit));
  }

  public static @Nullable Debit findDebit(Plan plan, Parameters parameters) throws SQLException {
    return plan instanceof ReservationPlan reserving ? reserving.findDebit(parameters) : null;
  }

  /** Returns whether it fires triggers that do more than assign columns. */
  public boolean firesSafeTriggers() {
    return !WriteExecutor.returnsFinalRows(plan.getTable());
  }

  public Target getTarget() {
    return target;
  }

  public TableName getTableName() {
    return plan.getTable().getName();
  }

  /** Returns what equal debits have in common, or null if their results could differ. */
  public FailedDebit.@Nullable Condition findCondition() throws SQLException {
    return plan.hasRandomPredicate() ? null : plan.findCondition(parameters, /* isError= */ false);
  }

  /** Returns whether the local commit is likely to follow the statement. */
  public boolean expectsCommit() {
    return plan.wasLastStatement;
  }

  public void recordSuccessor(boolean isCommit) {
    plan.wasLastStatement = isCommit;
  }

  /** Reads the row without a database lock. Returns null if it does not match. */
  public @Nullable Tuple previewRow(Capture capture) throws SQLException {
    return plan.previewRow(capture, parameters);
  }

  /** Returns what determines {@link #previewRow} beside the target, or null if that is unknown. */
  public @Nullable List<@Nullable Object> listPredicateValues() throws SQLException {
    return plan.listPredicateValues(parameters);
  }

  /** Adds the reservation of the previewed {@code image}, if any. */
  public void predictLocks(Capture capture, @Nullable Tuple image) throws SQLException {
    reservation =
        image == null ? null : plan.predictReservation(capture, parameters, amounts, image);
  }

  /** Returns whether {@link #predictLocks} has found a row that is far from its bounds. */
  public boolean isLikelyToSucceed() {
    if (reservation == null) {
      return false;
    }
    Tuple image = reservation.getImage();
    for (Amount amount : amounts) {
      CounterBounds bounds = amount.counter().bounds();
      if (Counters.toDecimal(image.getValue(amount.counter().columnIndex())) == null
          || (bounds != null
              && !bounds.hasRoom(image, amount.value().multiply(MIN_REMAINING_DEBIT_COUNT)))) {
        return false;
      }
    }
    return reservation.fitsMargins(image);
  }

  ReservationPlan getPlan() {
    return plan;
  }

  Reservation getReservation() {
    return requireNonNull(reservation);
  }

  @Nullable List<@Nullable Object> listUnguardedValues() throws SQLException {
    return plan.listUnguardedValues(parameters);
  }

  public SqlBuilder composeWrite() throws SQLException {
    SqlBuilder sql = plan.composeWrite(parameters, amounts, null);
    requireNonNull(reservation).appendMarginGuards(sql);
    return sql;
  }

  /** Returns whether {@code record} has only debited the row that this one has previewed. */
  public boolean hasSameRow(UndoRecord record) {
    List<CounterChange> changes = record.listChanges(CounterChange.class);
    Tuple key = requireNonNull(reservation).getKey();
    return !changes.isEmpty() && changes.stream().allMatch(change -> change.key().equals(key));
  }

  public UndoRecord createUndoRecord() {
    Tuple key = requireNonNull(reservation).getKey();
    List<Change> changes = new ArrayList<>();
    for (Amount amount : amounts) {
      if (amount.value().signum() != 0) {
        changes.add(new CounterChange(amount.counter().layout(), key, amount.value(), false));
      }
    }
    Change version = Versions.createChange(plan.getTable(), key);
    if (version != null) {
      changes.add(version);
    }
    for (Amount amount : amounts) {
      changes.add(RecordedTypes.createCounterTypes(plan.getTable(), amount.counter().layout()));
    }
    return new UndoRecord(List.of(changes));
  }
}
