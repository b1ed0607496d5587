package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one execution of an application's statement.
 *
 * @param arguments in index order, with null for a parameter that is not set
 */
public record Parameters(List<@Nullable Argument> arguments) {
  public static final Parameters NONE = new Parameters(List.of());

  /** Stands for a value that only the database can compute. No codec converts it. */
  public static final Object UNKNOWN_VALUE = new Object();

  /**
   * One parameter.
   *
   * @param value null for NULL, a {@code Long} for every integer type, or {@link #UNKNOWN_VALUE}
   */
  public record Argument(@Nullable Object value, Binding binding) {}

  /** Widens the integer types to {@code Long}. */
  public static @Nullable Object normalizeValue(@Nullable Object value) {
    return value instanceof Integer || value instanceof Short || value instanceof Byte
        ? Long.valueOf(((Number) value).longValue())
        : value;
  }

  public Argument getArgument(int parameterIndex) throws SQLException {
    Argument argument =
        parameterIndex >= 1 && parameterIndex <= arguments.size()
            ? arguments.get(parameterIndex - 1)
            : null;
    if (argument == null) {
      throw new SQLException("Parameter " + parameterIndex + " is not set", "07001");
    }
    return argument;
  }

  /** Returns the value of a parameter or a literal, and otherwise {@link #UNKNOWN_VALUE}. */
  public @Nullable Object evaluateOperand(Operand operand) throws SQLException {
    if (operand instanceof Operand.Parameter parameter) {
      return getArgument(parameter.index()).value();
    }
    return operand instanceof Operand.Literal literal ? literal.value() : UNKNOWN_VALUE;
  }

  /** Binds every parameter at its own index. */
  public void bindAll(PreparedStatement statement) throws SQLException {
    for (int index = 1; index <= arguments.size(); index++) {
      getArgument(index).binding().bindTo(statement, index);
    }
  }

  /** Returns the parameters of {@code fragment} as a statement of its own. */
  public Parameters selectArguments(SqlFragment fragment) throws SQLException {
    List<@Nullable Argument> selected = new ArrayList<>();
    for (int parameterIndex : fragment.parameterIndexes()) {
      selected.add(getArgument(parameterIndex));
    }
    return new Parameters(selected);
  }
}
