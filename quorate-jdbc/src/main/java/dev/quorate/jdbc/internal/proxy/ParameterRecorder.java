package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.proxy.JdbcProxy.Arguments;
import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records the setter calls of a prepared statement, so that each can be repeated at any index. */
final class ParameterRecorder {
  private static final int MAX_PARAMETER_INDEX = 1_000_000;

  private final List<@Nullable Argument> arguments = new ArrayList<>();

  Parameters copyParameters() {
    return new Parameters(new ArrayList<>(arguments));
  }

  void clearParameters() {
    arguments.clear();
  }

  void recordSetter(Method setter, Arguments call) throws SQLException {
    int parameterIndex = call.getInt(0);
    if (parameterIndex < 1 || parameterIndex > MAX_PARAMETER_INDEX) {
      throw new SQLException("Parameter index " + parameterIndex + " is out of range", "07009");
    }
    while (arguments.size() < parameterIndex) {
      arguments.add(null);
    }
    arguments.set(parameterIndex - 1, createArgument(setter, call));
  }

  @SuppressWarnings("ReferenceEquality") // It detects a value that was not copied.
  private static Argument createArgument(Method setter, Arguments call) throws SQLException {
    Object value = call.getValue(1);
    if (value instanceof Long number && setter.getName().equals("setLong")) {
      return new Argument(number, (statement, index) -> statement.setLong(index, number));
    } else if (value instanceof InputStream || value instanceof Reader) {
      Supplier<Object> copies = bufferStream(value, setter, call);
      return new Argument(Parameters.UNKNOWN_VALUE, createBinding(setter, call, copies));
    }
    // The application may reuse a mutable value before a batch or a replay binds it.
    Object copy =
        ParameterCopies.copyValue(LobCopies.copyIfLob(value, setter.getParameterTypes()[1]));
    Arguments copiedCall =
        call.size() == 3 ? call.replaceValue(2, ParameterCopies.copyValue(call.getValue(2))) : call;
    Object knownValue =
        setter.getName().equals("setNull") || copy == null
            ? null
            : isSentUnchanged(call, copy)
                ? Parameters.normalizeValue(copy)
                : Parameters.UNKNOWN_VALUE;
    Binding binding = createBinding(setter, copiedCall, () -> copy);
    return new Argument(
        knownValue,
        value != null && copy == value ? ParameterCopies.guardBinding(binding, value) : binding);
  }

  private static Binding createBinding(
      Method setter, Arguments call, Supplier<? extends @Nullable Object> values) {
    return (statement, index) ->
        JdbcProxy.callDelegate(
            statement, setter, call.replaceValue(0, index).replaceValue(1, values.get()));
  }

  /** A target type, a scale or a calendar makes the driver convert the value. */
  private static boolean isSentUnchanged(Arguments call, Object value) {
    if (call.size() == 2) {
      return true;
    }
    if (call.size() > 3 || !(call.getValue(2) instanceof Integer targetType)) {
      return false;
    }
    return switch (targetType) {
      case Types.BIGINT -> value instanceof Long || value instanceof Integer;
      case Types.INTEGER -> value instanceof Integer;
      case Types.VARCHAR -> value instanceof String;
      // Connector/J serializes an array.
      case Types.OTHER -> !(value instanceof Number || value instanceof byte[]);
      case Types.DECIMAL, Types.NUMERIC ->
          value instanceof BigDecimal number && number.scale() == 0;
      default -> false;
    };
  }

  private static Supplier<Object> bufferStream(Object stream, Method setter, Arguments call)
      throws SQLException {
    // The third argument of setObject is a type.
    int maxLength =
        call.size() == 3
                && !setter.getName().equals("setObject")
                && call.getValue(2) instanceof Number length
                && length.longValue() >= 0
            ? (int) Math.min(length.longValue(), Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    try {
      if (stream instanceof InputStream input) {
        byte[] bytes = input.readNBytes(maxLength);
        return () -> new ByteArrayInputStream(bytes);
      }
      StringWriter text = new StringWriter();
      char[] buffer = new char[4096];
      for (int remaining = maxLength; remaining > 0; ) {
        int count = ((Reader) stream).read(buffer, 0, Math.min(remaining, buffer.length));
        if (count < 0) {
          break;
        }
        text.write(buffer, 0, count);
        remaining -= count;
      }
      return () -> new StringReader(text.toString());
    } catch (IOException failure) {
      throw new SQLException(
          "Reading the stream of parameter " + call.getInt(0) + " failed", failure);
    }
  }
}
