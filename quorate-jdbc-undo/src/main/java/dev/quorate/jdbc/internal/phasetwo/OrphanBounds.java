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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the additions whose undo would violate a declared bound. A reservation excludes that, but
 * an orphaned record has lost its reservations.
 */
final class OrphanBounds {
  private OrphanBounds() {}

  /** Passes the records of the database's other transactions to a consumer. */
  @FunctionalInterface
  interface OtherRecords {
    void readRecords(Consumer<UndoRecord> consumer) throws SQLException;
  }

  private record BoundedRow(
      CounterChange sum, Table table, Tuple row, Declarations.Counter counter, BigDecimal value) {
    boolean violatesBound(BigDecimal undoneAmount) throws SQLException {
      return OrphanBounds.violatesBound(table, row, counter, value, undoneAmount);
    }
  }

  /**
   * Locks the rows of the additions in {@code record}, and describes each violation. The other
   * transactions' additions of the same direction count as undone, because phase two undoes them
   * without a check.
   */
  static List<String> listViolations(
      Session session,
      Schema schema,
      UndoRecord record,
      List<Declarations.Counter> counters,
      OtherRecords otherRecords)
      throws SQLException {
    List<BoundedRow> rows = lockBoundedRows(session, schema, record, counters);
    Map<List<Object>, BigDecimal> otherAmounts = new HashMap<>();
    rows.forEach(row -> otherAmounts.put(createDirectedKey(row.sum), BigDecimal.ZERO));
    if (!rows.isEmpty()) {
      otherRecords.readRecords(
          other ->
              sumAdditions(other)
                  .forEach(
                      sum ->
                          otherAmounts.computeIfPresent(
                              createDirectedKey(sum), (key, total) -> total.add(sum.amount()))));
    }
    List<String> violations = new ArrayList<>();
    for (BoundedRow row : rows) {
      BigDecimal amount = row.sum.amount();
      BigDecimal otherAmount =
          otherAmounts.getOrDefault(createDirectedKey(row.sum), BigDecimal.ZERO);
      if (row.violatesBound(amount.add(otherAmount))) {
        violations.add(
            "The undo would take the value from %s to %s, beyond its declared bound%s: %s"
                .formatted(
                    row.value,
                    row.value.subtract(amount),
                    row.violatesBound(amount)
                        ? ""
                        : " if other transactions undo their additions of %s; wait for them, or resolve them first"
                            .formatted(otherAmount),
                    ChangeFormat.formatChange(row.sum)));
      }
    }
    return violations;
  }

  private static List<BoundedRow> lockBoundedRows(
      Session session, Schema schema, UndoRecord record, List<Declarations.Counter> counters)
      throws SQLException {
    List<BoundedRow> rows = new ArrayList<>();
    LayoutBindings bindings = new LayoutBindings(session, schema);
    for (CounterChange sum : sumAdditions(record)) {
      LayoutBinding binding = bindings.getCounterBinding(sum);
      Table table = binding.table();
      for (Tuple row : table.lockRows(session, List.of(sum.key()))) {
        BigDecimal value = Counters.toDecimal(row.getValue(binding.getCounterIndex()));
        for (Declarations.Counter counter : counters) {
          if (value != null && isDeclaredBy(sum, counter)) {
            rows.add(new BoundedRow(sum, table, row, counter, value));
          }
        }
      }
    }
    return rows;
  }

  private static List<Object> createDirectedKey(CounterChange sum) {
    return List.of(sum.layout().table(), getColumnName(sum), sum.key(), sum.amount().signum());
  }

  private static String getColumnName(CounterChange change) {
    List<String> columns = change.layout().columns();
    return columns.get(columns.size() - 1);
  }

  private static boolean isDeclaredBy(CounterChange change, Declarations.Counter counter) {
    return Declarations.containsTable(List.of(counter.table()), change.layout().table())
        && counter.column().equalsIgnoreCase(getColumnName(change));
  }

  /** Omits the values that the transaction has also written under their write locks. */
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
                      && sum.key().equals(row.getKey())
                      && row.layout().columns().contains(getColumnName(sum)));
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
