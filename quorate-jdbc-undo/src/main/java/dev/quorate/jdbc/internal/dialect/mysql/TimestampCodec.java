package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import dev.quorate.jdbc.internal.dialect.support.UnixTimes;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import org.jspecify.annotations.Nullable;

/**
 * A TIMESTAMP column, whose image value is its Unix time. SQL can denote one only as a local time,
 * which is ambiguous when daylight saving time ends. Phase two runs in UTC, but an application's
 * session may not, so a key in that hour is refused: a lookup could find another row.
 */
record TimestampCodec(boolean isKeyColumn) implements ValueCodec {
  /** The zero TIMESTAMP has the Unix time 0, which no other value has. */
  private static final ValueCodec UNIX_TIME =
      new DecimalCodec(
          new SqlTemplate("CAST(UNIX_TIMESTAMP({}) AS DECIMAL(17, 6))"),
          "REPLACE(FROM_UNIXTIME(CAST(? AS DECIMAL(17, 6))),"
              + " FROM_UNIXTIME(0.000000), '0000-00-00 00:00:00')",
          null);

  static final SqlTemplate IS_AMBIGUOUS =
      new SqlTemplate(UnixTimes.formatAmbiguity("UNIX_TIMESTAMP({})"));

  @Override
  public String formatSelection(String columnSql) {
    String unixTime = UNIX_TIME.formatSelection(columnSql);
    return isKeyColumn
        ? "IF(" + IS_AMBIGUOUS.formatSql(columnSql) + ", -1, " + unixTime + ")"
        : unixTime;
  }

  @Override
  public String getPlaceholder() {
    return UNIX_TIME.getPlaceholder();
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    Object value = UNIX_TIME.readValue(row, columnIndex);
    if (value instanceof BigDecimal unixTime && unixTime.signum() < 0) {
      throw new SQLFeatureNotSupportedException(
          "Quorate refuses a TIMESTAMP key that is ambiguous in the session's time_zone;"
              + " set time_zone to a fixed offset",
          "0A000");
    }
    return value;
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    UNIX_TIME.bindValue(statement, parameterIndex, value);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    UNIX_TIME.addToLockKey(key, value);
  }
}
