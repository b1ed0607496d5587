package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A derived table whose rows the statement lists: {@code (SELECT value name, ...) label} or {@code
 * (VALUES (value, ...), ...) label (name, ...)}.
 */
final class ConstantSource {
  private final Map<ColumnReference, List<Operand>> valuesByColumn = new HashMap<>();

  /** Any other {@code source} has no known columns. */
  ConstantSource(Tokens source, ConditionParser parser) throws SQLException {
    if (!source.isSymbol(0, "(")) {
      return;
    }
    Tokens query = source.getGroup(0);
    int labelIndex = source.findIndex(source.skipToken(0), index -> !source.isKeyword(index, "AS"));
    boolean hasNames = source.isSymbol(labelIndex + 1, "(");
    List<Tokens> names = hasNames ? source.getGroup(labelIndex + 1).splitList() : new ArrayList<>();
    List<List<Tokens>> rows = new ArrayList<>();
    List<Tokens> items = query.sliceFrom(1).splitList();
    if (query.isKeyword(0, "VALUES") && items.stream().allMatch(Tokens::isParenthesized)) {
      items.forEach(row -> rows.add(row.getGroup(0).splitList()));
    } else if (query.isKeyword(0, "SELECT")
        && !hasNames
        && query.findKeyword(0, "UNION", "INTERSECT", "EXCEPT", "FROM") == query.size()) {
      rows.add(new ArrayList<>());
      for (Tokens item : items) {
        int last = item.size() - 1;
        names.add(item.sliceFrom(last));
        rows.get(0).add(item.slice(0, item.isKeyword(last - 1, "AS") ? last - 1 : last));
      }
    }
    for (int position = 0; position < names.size() && !rows.isEmpty(); position++) {
      List<Operand> values = new ArrayList<>();
      for (List<Tokens> row : rows) {
        Operand value = position < row.size() ? parser.parseValue(row.get(position)) : null;
        if (value != null) {
          values.add(value);
        }
      }
      if (values.size() == rows.size()
          && names.get(position).isIdentifier(0)
          && source.isIdentifier(labelIndex)) {
        valuesByColumn.put(
            new ColumnReference(
                source.getIdentifier(labelIndex), names.get(position).getIdentifier(0)),
            values);
      }
    }
  }

  /** Replaces a column of this table, spelled as it is declared, with its values. */
  Condition substituteValues(Condition condition) {
    if (condition instanceof Condition.EqualColumns equal) {
      List<Operand> leftValues = valuesByColumn.get(equal.left());
      List<Operand> rightValues = valuesByColumn.get(equal.right());
      if (leftValues != null) {
        return new Condition.InList(equal.right(), leftValues);
      } else if (rightValues != null) {
        return new Condition.InList(equal.left(), rightValues);
      }
    }
    return condition;
  }
}
