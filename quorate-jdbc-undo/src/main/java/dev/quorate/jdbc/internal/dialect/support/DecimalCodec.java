package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A decimal column, transferred as text. An image value is a {@link BigDecimal} with the stored
 * scale, or the {@link String} of PostgreSQL's NaN and infinities.
 *
 * @param limits null if the column's type does not fix the scale
 */
public record DecimalCodec(SqlTemplate selection, String placeholder, @Nullable Limits limits)
    implements ValueCodec {
  private static final Set<String> NON_FINITE_VALUES = Set.of("NaN", "Infinity", "-Infinity");

  /** The values that a column stores without rounding or clamping. */
  public record Limits(int precision, int scale, boolean isUnsigned) {}

  @Override
  public String formatSelection(String columnSql) {
    return selection.formatSql(columnSql);
  }

  @Override
  public String getPlaceholder() {
    return placeholder;
  }

  /** With a fixed scale, equal numbers are identical. The text of a ZEROFILL column has zeros. */
  @Override
  public String formatExactComparison(String columnSql) {
    return limits == null
        ? ValueCodec.super.formatExactComparison(columnSql)
        : columnSql + " = " + placeholder;
  }

  /** DDL may have changed the scale of the column. */
  @Override
  public boolean matchesRecordedValue(@Nullable Object current, @Nullable Object recorded) {
    return (limits != null
            && current instanceof BigDecimal left
            && recorded instanceof BigDecimal right)
        ? left.compareTo(right) == 0
        : Objects.equals(current, recorded);
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    String text = row.getString(columnIndex);
    return text == null || NON_FINITE_VALUES.contains(text) ? text : new BigDecimal(text);
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setString(
        parameterIndex,
        value instanceof BigDecimal decimal
            ? decimal.toPlainString()
            : Objects.toString(value, null));
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    Object number = parameter instanceof Long integer ? BigDecimal.valueOf(integer) : parameter;
    if (limits != null
        && number instanceof BigDecimal decimal
        && decimal.scale() <= limits.scale()
        && (long) decimal.precision() - decimal.scale() <= limits.precision() - limits.scale()
        && !(limits.isUnsigned() && decimal.signum() < 0)) {
      return decimal.setScale(limits.scale());
    }
    return null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    Numbers.addToLockKey(key, value);
  }
}
