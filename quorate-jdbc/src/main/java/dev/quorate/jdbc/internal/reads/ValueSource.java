package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.sql.Operand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where an execution finds the values that a column can have in the rows that it reads. */
sealed interface ValueSource {
  /**
   * Parameters and literals.
   *
   * @param target the comparison of the column to which they are assigned, if any
   */
  record Operands(List<Operand> operands, @Nullable Comparison target) implements ValueSource {
    Operands(List<Operand> operands) {
      this(operands, null);
    }

    boolean mayTruncateValue(Object value) {
      return target != null && target.truncationTest().test(value);
    }
  }

  /** The elements of an array parameter. */
  record ArrayElements(int parameterIndex) implements ValueSource {}

  /** The values of a column in all rows of the result that the application has seen. */
  record ResultValues(ResultColumn column, boolean needsAllRows) implements ValueSource {}

  /** The value of a column that belongs to the only row which {@code anchor} can find. */
  record SingleResultValue(ResultColumn column, Lookup anchor) implements ValueSource {}

  /**
   * A column of the result.
   *
   * @param expectedLabel verifies {@code index} if that depends on a cached list of columns
   */
  record ResultColumn(int index, @Nullable String expectedLabel) {}
}
