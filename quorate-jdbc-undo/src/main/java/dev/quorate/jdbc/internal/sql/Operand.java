package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import org.jspecify.annotations.Nullable;

/** What the wrapper knows about an expression without evaluating it. */
public sealed interface Operand {
  /** Returns whether the value is certainly independent of every stored row. */
  default boolean isPlainValue() {
    return this instanceof Parameter
        || this instanceof Literal
        || this instanceof Default
        || this instanceof Proposed
        || (this instanceof Expression expression && expression.isConstant());
  }

  record Parameter(int index) implements Operand {}

  /** A {@code Long}, {@code BigDecimal} or {@code String} literal, or NULL. */
  record Literal(@Nullable Object value) implements Operand {}

  /** The keyword DEFAULT. */
  record Default() implements Operand {}

  /** The current date, which two statements evaluate alike except at midnight. */
  record CurrentDate() implements Operand {}

  record ColumnReference(@Nullable Identifier qualifier, Identifier name) implements Operand {}

  /** {@code column + amount} or {@code column - amount}, with a parameter or literal amount. */
  record Delta(ColumnReference column, boolean isSubtraction, Operand amount) implements Operand {}

  /** In an upsert, the value that the insert proposed for a column. */
  record Proposed(Identifier name) implements Operand {}

  /**
   * Any other expression.
   *
   * @param isConstant true if evaluating it again certainly gives the same value
   */
  record Expression(boolean isConstant) implements Operand {}
}
