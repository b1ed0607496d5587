package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.EscrowAmount;
import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One statement that replaces the additions of a combined commit's followers. It matches its row
 * only if each of them would, in any order. See journal/decisions/hot-rows/combined-debits.md.
 */
public final class SummedWrite {
  private SummedWrite() {}

  /**
   * Returns null unless the {@code followers} differ from {@code leader} only in their amounts and
   * guards. The caller's transaction must have applied {@code leader}, which proves the rest of the
   * predicate.
   */
  public static @Nullable SqlBuilder composeWrite(Debit leader, List<Debit> followers)
      throws SQLException {
    List<@Nullable Object> values = leader.listUnguardedValues();
    for (Debit follower : followers) {
      if (values == null
          || !values.equals(follower.listUnguardedValues())
          || follower.getReservation().hasRange()) {
        return null;
      }
    }
    ReservationPlan plan = leader.getPlan();
    Table table = plan.getTable();
    Reservation first = followers.get(0).getReservation();
    SqlBuilder bindings = new SqlBuilder("");
    SqlBuilder guards = new SqlBuilder("");
    StringJoiner assignments =
        new StringJoiner(
            ", ", "UPDATE " + table.getSqlName() + " SET ", " WHERE " + table.getKeyPredicate());
    List<Amount> sums = new ArrayList<>();
    for (int index = 0; index < first.getAmounts().size(); index++) {
      Amount sum = sumAmounts(followers, index, guards);
      if (sum == null) {
        return null;
      }
      sums.add(sum);
      assignments.add(
          "%1$s = %1$s + ?"
              .formatted(table.getImageFormat().getColumnSql(sum.counter().columnIndex())));
      bindings.addBinding(Counters.bindAmount(sum.value()));
    }
    int versionIndex = Versions.findOwnColumn(table);
    if (versionIndex >= 0) {
      String versionSql = table.getImageFormat().getColumnSql(versionIndex);
      assignments.add("%1$s = %1$s + ?".formatted(versionSql));
      bindings.addLong(followers.size());
      // Single statements let a version wrap around.
      guards
          .appendText(" AND " + versionSql + " <= ?")
          .addLong(Versions.getMaxVersion(table, versionIndex) - followers.size());
    }
    SqlBuilder sql =
        table
            .getKey()
            .bindValues(
                new SqlBuilder(assignments.toString()).addBindings(bindings), first.getKey());
    return plan.appendBoundGuards(sql, sums).appendSql(guards);
  }

  /**
   * Appends the room that the amounts {@code index} need to {@code guards}. Returns null if that is
   * unbounded, or their signs differ.
   */
  private static @Nullable Amount sumAmounts(List<Debit> followers, int index, SqlBuilder guards) {
    Amount first = followers.get(0).getReservation().getAmounts().get(index);
    BigDecimal value = BigDecimal.ZERO;
    long debit = 0;
    long credit = 0;
    long maxMargin = 0;
    for (Debit follower : followers) {
      Amount amount = follower.getReservation().getAmounts().get(index);
      if (amount.value().signum() != first.value().signum()) {
        return null;
      }
      value = value.add(amount.value());
      debit = addSaturated(debit, amount.debitDemand());
      credit = addSaturated(credit, amount.creditDemand());
      maxMargin = Math.max(maxMargin, follower.getReservation().getMargin(amount));
    }
    long fall = addSaturated(debit, maxMargin);
    long rise = addSaturated(credit, maxMargin);
    if (fall == EscrowAmount.UNBOUNDED || rise == EscrowAmount.UNBOUNDED) {
      return null;
    } else if (fall != 0) {
      requireNonNull(first.counter().bounds()).appendFallGuard(guards, fall);
    }
    if (rise != 0) {
      requireNonNull(first.counter().bounds()).appendRiseGuards(guards, rise);
    }
    return new Amount(first.counter(), value, debit, credit);
  }

  private static long addSaturated(long left, long right) {
    return left + right < 0 ? EscrowAmount.UNBOUNDED : left + right;
  }
}
