package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A column of bytes. It stores a parameter unchanged if its length is between {@code minLength} and
 * {@code maxLength}.
 */
public record BinaryCodec(SqlTemplate selection, long minLength, long maxLength)
    implements ValueCodec {

  /** Creates a codec whose values cannot be predicted from a parameter. */
  public static BinaryCodec createOpaque(SqlTemplate selection) {
    return new BinaryCodec(selection, 0, -1);
  }

  @Override
  public String formatSelection(String columnSql) {
    return selection.formatSql(columnSql);
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    return row.getBytes(columnIndex);
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setBytes(parameterIndex, (byte[]) value);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return parameter instanceof byte[] bytes
            && minLength <= bytes.length
            && bytes.length <= maxLength
        ? bytes
        : null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    key.addBytes((byte[]) value);
  }
}
