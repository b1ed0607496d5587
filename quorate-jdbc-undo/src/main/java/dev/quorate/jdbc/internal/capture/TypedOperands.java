package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.sql.ColumnComparison;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The operands of an UPDATE or a DELETE on MariaDB or MySQL that only compares columns with values,
 * and assigns or adds values to them. If each value has its column's type, the server converts
 * none. The predicate then raises no warning, and a bound value means the same as a literal.
 */
final class TypedOperands {
  /** With a hint, the server might scan the table for a row that is named by its key. */
  private static final Pattern HINT_OR_PERIOD =
      Pattern.compile("(?i)\\b(INDEX|KEY|PORTION)\\b|/\\*M?[+!]");

  private record Entry(int columnIndex, Operand value) {}

  private final Table table;
  private final List<Entry> entries;

  private TypedOperands(Table table, List<Entry> entries) {
    this.table = table;
    this.entries = entries;
  }

  /** Returns null unless {@code statement} has that shape. */
  static @Nullable TypedOperands findOperands(
      Modification statement, RowSelector selector, Assignments assignments) throws SQLException {
    Table table = selector.getTable();
    RowSelection selection = statement.selection();
    if (table.getDialect().getDefinitionProbes() == null
        || !selector.selectsKeyedTableOnly()
        || !assignments.areImagesComputable()
        || HINT_OR_PERIOD.matcher(statement.head().text()).find()
        // Connector/J cannot read that type from a prepared query.
        || table.getMetadata().typeNames().containsValue("vector")
        || !selection.prefix().isEmpty()
        || !selection.orderClause().isEmpty()
        || !selection.limitClause().isEmpty()
        || !statement.returningList().isEmpty()) {
      return null;
    }
    List<ColumnComparison> comparisons =
        ColumnComparison.parseConjunction(selection.predicate(), table.getDialect().getSyntax());
    if (comparisons == null) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    for (ColumnComparison comparison : comparisons) {
      entries.add(new Entry(table.findColumn(comparison.column().name()), comparison.value()));
    }
    Set<Integer> otherParameterIndexes = new HashSet<>(statement.head().parameterIndexes());
    for (Map.Entry<Integer, Operand> assignment : assignments.getValues().entrySet()) {
      Operand value =
          assignment.getValue() instanceof Operand.Delta delta
              ? delta.amount()
              : assignment.getValue();
      entries.add(new Entry(assignment.getKey(), value));
      if (value instanceof Operand.Parameter parameter) {
        otherParameterIndexes.remove(parameter.index());
      }
    }
    return otherParameterIndexes.isEmpty()
            && entries.stream().allMatch(entry -> entry.columnIndex >= 0)
        ? new TypedOperands(table, entries)
        : null;
  }

  /**
   * Returns {@code parameters} with the plain setter of each value, or null if one lacks its
   * column's type.
   */
  @Nullable Parameters bindValues(Parameters parameters) throws SQLException {
    List<@Nullable Argument> arguments = new ArrayList<>(parameters.arguments());
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Object value = parameters.evaluateOperand(entry.value);
      Binding binding = createBinding(entry.columnIndex, value);
      if (binding == null) {
        return null;
      } else if (entry.value instanceof Operand.Parameter parameter) {
        arguments.set(parameter.index() - 1, new Argument(value, binding));
      }
    }
    return new Parameters(arguments);
  }

  private @Nullable Binding createBinding(int columnIndex, @Nullable Object value) {
    Column column = table.getColumn(columnIndex);
    if (value instanceof String text) {
      return column.hasTrait(Column.Trait.CHARACTER_STRING) && isPrintableAscii(text)
          ? (statement, index) -> statement.setString(index, text)
          : null;
    } else if (Parameters.UNKNOWN_VALUE.equals(table.convertValue(columnIndex, value))) {
      return null;
    } else if (value == null) {
      return (statement, index) -> statement.setNull(index, Types.NULL);
    } else if (!column.hasTrait(Column.Trait.EXACT_NUMERIC)) {
      return null;
    } else if (value instanceof Long number) {
      return (statement, index) -> statement.setLong(index, number);
    }
    return value instanceof BigDecimal number
        ? (statement, index) -> statement.setBigDecimal(index, number)
        : null;
  }

  private static boolean isPrintableAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
        return false;
      }
    }
    return true;
  }
}
