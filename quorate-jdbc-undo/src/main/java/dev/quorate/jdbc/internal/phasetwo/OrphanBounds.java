package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.ChangeFormat;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the additions whose undo would violate a declared bound. A reservation excludes that, but
 * an orphaned record has lost its reservations.
 */
final class OrphanBounds {
  private OrphanBounds() {}

  /** Locks the rows of the additions in {@code record}, and describes each violation. */
  static List<String> listViolations(
      Session session, Schema schema, UndoRecord record, List<Declarations.Counter> counters)
      throws SQLException {
    List<String> violations = new ArrayList<>();
    LayoutBindings bindings = new LayoutBindings(session, schema);
    for (CounterChange sum : sumAdditions(record)) {
      LayoutBinding binding = bindings.getCounterBinding(sum);
      Table table = binding.table();
      for (Tuple row : table.lockRows(session, List.of(sum.key()))) {
        BigDecimal value = Counters.toDecimal(row.getValue(binding.getCounterIndex()));
        for (Declarations.Counter counter : counters) {
          if (value != null
              && isDeclaredBy(sum, counter)
              && violatesBound(table, row, counter, value, sum.amount())) {
            violations.add(
                "The undo would take the value from %s to %s, beyond its declared bound: %s"
                    .formatted(
                        value, value.subtract(sum.amount()), ChangeFormat.formatChange(sum)));
          }
        }
      }
    }
    return violations;
  }

  private static boolean isDeclaredBy(CounterChange change, Declarations.Counter counter) {
    List<String> columns = change.layout().columns();
    return Declarations.containsTable(List.of(counter.table()), change.layout().table())
        && counter.column().equalsIgnoreCase(columns.get(columns.size() - 1));
  }

  /** Omits the rows that the transaction has also written under their write locks. */
  private static List<CounterChange> sumAdditions(UndoRecord record) {
    Map<List<Object>, CounterChange> sums = new LinkedHashMap<>();
    for (CounterChange change : record.listChanges(CounterChange.class)) {
      if (!change.isDeferred()) {
        sums.merge(
            List.of(change.layout(), change.key()),
            change,
            (left, right) ->
                new CounterChange(
                    left.layout(), left.key(), left.amount().add(right.amount()), false));
      }
    }
    for (RowChange row : record.listChanges(RowChange.class)) {
      sums.values()
          .removeIf(
              sum ->
                  sum.layout().table().equals(row.layout().table())
                      && sum.key().equals(row.getKey()));
    }
    return List.copyOf(sums.values());
  }

  private static boolean violatesBound(
      Table table, Tuple row, Declarations.Counter counter, BigDecimal value, BigDecimal amount)
      throws SQLException {
    BigDecimal result = value.subtract(amount);
    if (amount.signum() >= 0) {
      return amount.signum() > 0 && result.compareTo(counter.lowerBound()) < 0;
    }
    String boundColumn = counter.upperBoundColumn();
    BigDecimal bound =
        boundColumn == null
            ? counter.upperBound()
            : Counters.toDecimal(
                row.getValue(table.getColumnIndex(new Identifier(boundColumn, false))));
    return bound != null && result.compareTo(bound) > 0;
  }
}
