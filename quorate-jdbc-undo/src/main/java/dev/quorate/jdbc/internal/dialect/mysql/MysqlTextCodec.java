package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import dev.quorate.jdbc.internal.dialect.support.TextKeys;
import dev.quorate.protocol.LockKey;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import org.jspecify.annotations.Nullable;

/**
 * A column whose image value is text. It travels as UTF-8 bytes, so the connection's character set
 * cannot alter it. A selection yields {@link #UNRESTORABLE_SQL} for a value that undo would change.
 *
 * @param unrestorableReason describes such a value
 * @param lockCodec non-null if equal values can differ in more than trailing spaces
 */
record MysqlTextCodec(
    SqlTemplate selection,
    String placeholder,
    ParameterConverter converter,
    String unrestorableReason,
    @Nullable ValueCodec lockCodec)
    implements ValueCodec {

  /** A byte that never occurs in UTF-8. */
  static final String UNRESTORABLE_SQL = "x'FF'";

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
    byte[] bytes = row.getBytes(columnIndex);
    try {
      return bytes == null
          ? null
          : StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException malformed) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot undo a write to a row that holds " + unrestorableReason,
          "0A000",
          malformed);
    }
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setBytes(
        parameterIndex, value == null ? null : value.toString().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return converter.convertParameter(parameter);
  }

  @Override
  public @Nullable ValueCodec getLockCodec() {
    return lockCodec;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    TextKeys.addToLockKey(key, value.toString());
  }
}
