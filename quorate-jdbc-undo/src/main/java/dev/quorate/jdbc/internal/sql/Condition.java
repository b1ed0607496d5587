package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.util.List;

/** A conjunct of a predicate that restricts columns to values. It is never true for NULL. */
public sealed interface Condition {
  /** The column equals one of the parameters and literals. */
  record InList(ColumnReference column, List<Operand> values) implements Condition {}

  /** {@code column = ANY(?)}. */
  record InArray(ColumnReference column, int parameterIndex) implements Condition {}

  record EqualColumns(ColumnReference left, ColumnReference right) implements Condition {}

  /** All conditions of at least one branch hold. */
  record Disjunction(List<List<Condition>> branches) implements Condition {}
}
