package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A FLOAT or DOUBLE column. The server rounds a FLOAT to six digits in a result, and MySQL rounds a
 * DOUBLE to 22 characters in a cast to text, so only a result of type DOUBLE is exact.
 */
final class FloatingPointCodec implements ValueCodec {
  @Override
  public String formatSelection(String columnSql) {
    return "CAST(" + columnSql + " AS DOUBLE)";
  }

  @Override
  public String getPlaceholder() {
    return "CAST(? AS DOUBLE)";
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    double value = row.getDouble(columnIndex);
    return row.wasNull() ? null : value;
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setString(parameterIndex, Objects.toString(value, null));
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return null;
  }

  /** Adding zero turns a negative zero into the positive one that it equals. */
  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    key.addInteger(Double.doubleToLongBits((Double) value + 0.0));
  }
}
