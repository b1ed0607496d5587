package dev.quorate.jdbc.internal.proxy;

import java.lang.reflect.Method;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Wrapper;
import org.jspecify.annotations.Nullable;

/** The metadata of a result without the key columns that the wrapper has appended. */
final class VisibleColumns extends JdbcProxy {
  private final ResultSetMetaData delegate;
  private final int columnCount;

  VisibleColumns(ResultSetMetaData delegate, int hiddenColumnCount) throws SQLException {
    this.delegate = delegate;
    columnCount = delegate.getColumnCount() - hiddenColumnCount;
  }

  /** Precedes a getter of the result or of its metadata. */
  void checkColumnIndex(Arguments arguments) throws SQLException {
    if (arguments.size() > 0
        && arguments.getValue(0) instanceof Integer index
        && index > columnCount) {
      throw new SQLException(
          "Column index " + index + " exceeds the count of " + columnCount, "07009");
    }
  }

  @Override
  Wrapper findDelegate() {
    return delegate;
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    if (method.getName().equals("getColumnCount")) {
      return columnCount;
    }
    checkColumnIndex(arguments);
    return callDelegate(delegate, method, arguments);
  }
}
