package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import org.jspecify.annotations.Nullable;

/**
 * An integer column that stores the range from {@code minValue} to {@code maxValue}. An image value
 * is a {@link Long}, or a {@link BigDecimal} if it does not fit, as in an unsigned 64-bit column.
 */
public record IntegerCodec(SqlTemplate selection, String placeholder, long minValue, long maxValue)
    implements ValueCodec {

  public static IntegerCodec createSigned(SqlTemplate selection, int bitCount) {
    long minValue = -1L << (bitCount - 1);
    return new IntegerCodec(selection, "?", minValue, ~minValue);
  }

  public static IntegerCodec createUnsigned(
      SqlTemplate selection, String placeholder, int bitCount) {
    long maxValue = bitCount == Long.SIZE ? Long.MAX_VALUE : (1L << bitCount) - 1;
    return new IntegerCodec(selection, placeholder, 0, maxValue);
  }

  @Override
  public String formatSelection(String columnSql) {
    return selection.formatSql(columnSql);
  }

  @Override
  public String getPlaceholder() {
    return placeholder;
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    BigDecimal value = row.getBigDecimal(columnIndex);
    return value == null ? null : Numbers.narrowToLong(value);
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    if (value == null) {
      statement.setNull(parameterIndex, Types.BIGINT);
    } else {
      statement.setObject(parameterIndex, value);
    }
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return parameter instanceof Long value && minValue <= value && value <= maxValue ? value : null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    Numbers.addToLockKey(key, value);
  }
}
