package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.session.Binding;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records the setter calls of a prepared statement, so that each can be repeated at any index. */
final class ParameterRecorder {
  private static final int MAX_PARAMETER_INDEX = 1_000_000;

  /** A setter of {@link PreparedStatement}, with its arguments besides the index and the value. */
  @FunctionalInterface
  interface Setter<T> {
    void setValue(PreparedStatement statement, int parameterIndex, @Nullable T value)
        throws SQLException;
  }

  /** The length of a stream that is read to its end. */
  static final long NO_LENGTH = -1;

  private final List<@Nullable Argument> arguments = new ArrayList<>();

  Parameters copyParameters() {
    return new Parameters(new ArrayList<>(arguments));
  }

  void clearParameters() {
    arguments.clear();
  }

  void recordArgument(int parameterIndex, Argument argument) throws SQLException {
    if (parameterIndex < 1 || parameterIndex > MAX_PARAMETER_INDEX) {
      throw new SQLException("Parameter index " + parameterIndex + " is out of range", "07009");
    }
    while (arguments.size() < parameterIndex) {
      arguments.add(null);
    }
    arguments.set(parameterIndex - 1, argument);
  }

  /**
   * Copies {@code value}, which the application may reuse before a batch or a replay binds it.
   *
   * @param type that of the setter's parameter
   * @param isSentUnchanged false if a target type, a scale or a calendar makes the driver convert
   *     it
   */
  @SuppressWarnings("ReferenceEquality") // It detects a value that was not copied.
  static <T> Argument createArgument(
      Class<T> type, @Nullable T value, boolean isSentUnchanged, Setter<T> setter)
      throws SQLException {
    if (value instanceof InputStream || value instanceof Reader) {
      return createStreamArgument(type, value, NO_LENGTH, setter);
    }
    T copy = type.cast(ParameterCopies.copyValue(LobCopies.copyIfLob(value, type)));
    Binding binding = (statement, index) -> setter.setValue(statement, index, copy);
    if (copy == null) {
      return new Argument(null, binding);
    }
    return new Argument(
        isSentUnchanged ? Parameters.normalizeValue(copy) : Parameters.UNKNOWN_VALUE,
        copy == value ? ParameterCopies.guardBinding(binding, copy) : binding);
  }

  /** Buffers up to {@code length} units of {@code stream}, or all if that is negative. */
  static <T> Argument createStreamArgument(
      Class<T> type, @Nullable T stream, long length, Setter<T> setter) throws SQLException {
    if (stream == null) {
      return new Argument(null, (statement, index) -> setter.setValue(statement, index, null));
    }
    Supplier<Object> copies =
        bufferStream(
            stream, length < 0 ? Integer.MAX_VALUE : (int) Math.min(length, Integer.MAX_VALUE));
    return new Argument(
        Parameters.UNKNOWN_VALUE,
        (statement, index) -> setter.setValue(statement, index, type.cast(copies.get())));
  }

  /** Returns whether {@code setObject} with {@code targetType} needs no conversion. */
  static boolean isSentUnchanged(@Nullable Object value, int targetType) {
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

  private static Supplier<Object> bufferStream(Object stream, int maxLength) throws SQLException {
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
      throw new SQLException("Reading the stream of a parameter failed", failure);
    }
  }
}
