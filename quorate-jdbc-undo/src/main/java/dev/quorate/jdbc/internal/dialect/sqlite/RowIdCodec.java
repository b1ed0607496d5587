package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The row id of the table {@code tableSql}, which has no INTEGER PRIMARY KEY. VACUUM may change it,
 * and SQLite gives that of a deleted last row to the next insert, so an undo does not compare it.
 */
record RowIdCodec(String tableSql) implements ValueCodec {
  @Override
  public String formatPlaceholder(@Nullable Object value) {
    return """
        (SELECT iif(EXISTS (SELECT 1 FROM %1$s WHERE _rowid_ = quorate_row_id),
          (SELECT max(_rowid_) + 1 FROM %1$s), quorate_row_id) FROM (SELECT ? AS quorate_row_id))\
        """
        .formatted(tableSql);
  }

  @Override
  public boolean matchesRecordedValue(@Nullable Object current, @Nullable Object recorded) {
    return true;
  }

  @Override
  public Object readValue(ResultSet row, int columnIndex) throws SQLException {
    return row.getLong(columnIndex);
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setObject(parameterIndex, value);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    key.addInteger((Long) value);
  }
}
