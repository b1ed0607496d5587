package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Omits what follows a NUL from lock keys, as NOCASE does. Other values keep their keys. */
record NocaseCodec(SqliteCodec columnCodec) implements ValueCodec {
  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    return columnCodec.readValue(row, columnIndex);
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    columnCodec.bindValue(statement, parameterIndex, value);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return columnCodec.convertParameter(parameter);
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    columnCodec.addToLockKey(
        key,
        value instanceof String text && text.indexOf(0) >= 0
            ? text.substring(0, text.indexOf(0) + 1)
            : value);
  }
}
