package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.DefinitionVersion;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.Operand.Delta;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The SET list of a statement, resolved against its table. */
final class Assignments {
  private static final Operand OPAQUE = new Operand.Expression(false);

  private final Table table;

  /** By column index. A {@link Delta} here refers to its own column; a no-op is omitted. */
  private final Map<Integer, Operand> values = new LinkedHashMap<>();

  private final boolean hasImplicitChanges;

  /** {@code isJoin} is true if a column reference may belong to another table. */
  Assignments(Table table, List<Assignment> assignments, boolean isJoin) throws SQLException {
    this.table = table;
    for (Assignment assignment : assignments) {
      // In PostgreSQL, "address.city" assigns a field of the column "address".
      Identifier qualifier = assignment.column().qualifier();
      Identifier name = assignment.column().name();
      boolean mayBeField = qualifier != null && table.findColumn(qualifier) >= 0;
      int columnIndex =
          table.getColumnIndex(
              qualifier != null && mayBeField && table.findColumn(name) < 0 ? qualifier : name);
      Operand value = mayBeField ? OPAQUE : assignment.value();
      ColumnReference source =
          value instanceof Delta delta
              ? delta.column()
              : value instanceof ColumnReference column ? column : null;
      if (values.containsKey(columnIndex)
          || (source != null && (isJoin || table.findColumn(source.name()) != columnIndex))) {
        values.put(columnIndex, OPAQUE);
      } else if (!(value instanceof ColumnReference)) {
        values.put(columnIndex, value);
      }
    }

    hasImplicitChanges =
        table.hasTriggers()
            || table.getMetadata().columns().stream()
                .filter(column -> !column.hasTrait(Trait.VIOLATION))
                .anyMatch(
                    column ->
                        column.hasTrait(Trait.GENERATED) || isIndexedUpdateTime(table, column))
            || (table.getImageFormat().getSlotCount() > table.getColumnCount()
                && values.keySet().stream()
                    .anyMatch(index -> !table.getColumn(index).hasTrait(Trait.EXACT_NUMERIC)));
  }

  /** Returns whether {@link #computeAfterImages} may have a result. */
  boolean areImagesComputable() {
    return !hasImplicitChanges && !values.containsValue(OPAQUE);
  }

  Map<Integer, Operand> getValues() {
    return values;
  }

  /** Returns the signed amount of {@code delta}, or null if it is not an exact number. */
  static @Nullable BigDecimal evaluateAmount(Delta delta, Parameters parameters)
      throws SQLException {
    BigDecimal amount = Counters.toDecimal(parameters.evaluateOperand(delta.amount()));
    return amount != null && delta.isSubtraction() ? amount.negate() : amount;
  }

  /** Returns the row after the assignments, with {@code UNKNOWN_VALUE} in uncertain slots. */
  Tuple applyTo(Tuple before, Parameters parameters) throws SQLException {
    @Nullable Object[] after = before.copyValues();
    for (Map.Entry<Integer, Operand> entry : values.entrySet()) {
      int columnIndex = entry.getKey();
      if (entry.getValue() instanceof Delta delta) {
        // Mixed integer and decimal arithmetic is inexact in SQLite, so both types must convert.
        Object magnitude = parameters.evaluateOperand(delta.amount());
        boolean isExact =
            magnitude instanceof Long
                || !Parameters.UNKNOWN_VALUE.equals(table.convertValue(columnIndex, magnitude));
        BigDecimal amount = isExact ? evaluateAmount(delta, parameters) : null;
        after[columnIndex] = Counters.computeSum(table, columnIndex, after[columnIndex], amount);
      } else {
        after[columnIndex] =
            table.convertValue(columnIndex, parameters.evaluateOperand(entry.getValue()));
      }
    }
    return new Tuple(after);
  }

  /**
   * Returns the after images of {@code images}, or null if only the database knows them. They are
   * exact but for {@code ON UPDATE} times, which an {@link UpdateClock} or the commit reads.
   */
  @Nullable List<Tuple> computeAfterImages(List<Tuple> images, Parameters parameters)
      throws SQLException {
    if (hasImplicitChanges) {
      return null;
    }
    List<Tuple> afterImages = new ArrayList<>(images.size());
    for (Tuple before : images) {
      Tuple after = applyTo(before, parameters);
      for (int columnIndex : values.keySet()) {
        if (Parameters.UNKNOWN_VALUE.equals(after.getValue(columnIndex))) {
          return null;
        }
      }
      afterImages.add(after);
    }
    return afterImages;
  }

  /** Locks and marks need such a value at once. */
  private static boolean isIndexedUpdateTime(Table table, Column column) {
    DefinitionVersion version = table.getMetadata().version();
    return column.hasTrait(Trait.AUTO_UPDATED)
        && (version == null || version.indexedColumns().contains(column.name()));
  }
}
