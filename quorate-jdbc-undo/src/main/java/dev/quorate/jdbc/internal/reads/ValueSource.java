package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.sql.Operand;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where an execution finds the values that a column can have in the rows that it reads. */
sealed interface ValueSource {
  /**
   * Parameters and literals.
   *
   * @param conversionTest whether the column to which they are assigned may store another value
   */
  record Operands(List<Operand> operands, Predicate<@Nullable Object> conversionTest)
      implements ValueSource {
    Operands(List<Operand> operands) {
      this(operands, value -> false);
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
