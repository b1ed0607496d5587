package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import dev.quorate.jdbc.internal.session.BufferedRows.ColumnDescription;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A forward-only result set over {@link BufferedRows}. */
final class BufferedResultSet extends JdbcProxy {
  private final BufferedRows buffer;
  private final Statement statement;
  private final SessionSupplier sessions;
  private final ReceivedColumns received;
  private int rowIndex = -1;
  private boolean wasNull;
  private boolean isClosed;

  BufferedResultSet(
      BufferedRows buffer,
      Statement statement,
      SessionSupplier sessions,
      ReceivedColumns received) {
    this.sessions = sessions;
    this.received = received;
    this.buffer = buffer;
    this.statement = statement;
  }

  /** Returns the index of the current row; it is -1 before the first. */
  int getRowIndex() {
    return rowIndex;
  }

  @Override
  @Nullable LogicalConnection findConnection() {
    return findConnection(statement);
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    int rowCount = buffer.rows().size();
    return switch (method.getName()) {
      case "next" -> {
        rowIndex = Math.min(rowIndex + 1, rowCount);
        yield rowIndex < rowCount;
      }
      case "first", "last" -> { // The generated keys of MariaDB and MySQL are scrollable.
        rowIndex = method.getName().equals("first") ? 0 : rowCount - 1;
        yield rowCount > 0;
      }
      case "beforeFirst" -> {
        rowIndex = -1;
        yield null;
      }
      case "close" -> {
        isClosed = true;
        yield null;
      }
      case "isClosed" -> isClosed;
      case "wasNull" -> wasNull;
      case "getStatement" -> statement;
      case "getMetaData" -> new Metadata().createProxy(ResultSetMetaData.class);
      case "findColumn" -> findColumn(arguments.getValue(0)) + 1;
      case "getRow" -> rowIndex < rowCount ? rowIndex + 1 : 0;
      case "isBeforeFirst" -> rowCount > 0 && rowIndex < 0;
      case "isAfterLast" -> rowCount > 0 && rowIndex == rowCount;
      case "isFirst" -> rowCount > 0 && rowIndex == 0;
      case "isLast" -> rowCount > 0 && rowIndex == rowCount - 1;
      case "getType" -> ResultSet.TYPE_FORWARD_ONLY;
      case "getConcurrency" -> ResultSet.CONCUR_READ_ONLY;
      case "getFetchDirection" -> ResultSet.FETCH_FORWARD;
      case "getFetchSize" -> rowCount;
      case "getWarnings", "clearWarnings", "setFetchSize" -> null;
      default -> readValue(method, arguments);
    };
  }

  private @Nullable Object readValue(Method getter, Arguments arguments) throws SQLException {
    if (!getter.getName().startsWith("get") || arguments.size() == 0) {
      throw new SQLFeatureNotSupportedException(
          getter.getName() + " on the rows that a write returned", "0A000");
    } else if (isClosed
        || received.isClosed()
        || rowIndex < 0
        || rowIndex >= buffer.rows().size()) {
      throw new SQLException("The result set is closed or not on a row", "24000");
    }
    int columnIndex = findColumn(arguments.getValue(0));
    received.addColumn(columnIndex);
    Cell cell = buffer.rows().get(rowIndex).get(columnIndex);
    Object value =
        CellConverter.convertCell(
            sessions, buffer.columns().get(columnIndex), cell, getter, arguments);
    wasNull = cell.isNull() || value == null;
    return value;
  }

  private int findColumn(@Nullable Object indexOrLabel) throws SQLException {
    List<ColumnDescription> columns = buffer.columns();
    for (int index = 0; index < columns.size(); index++) {
      if (indexOrLabel instanceof String label
          ? label.equalsIgnoreCase(columns.get(index).label())
          : Integer.valueOf(index + 1).equals(indexOrLabel)) {
        return index;
      }
    }
    throw new SQLException("The result set has no column " + indexOrLabel, "07009");
  }

  private final class Metadata extends JdbcProxy {
    @Override
    Object handleCall(Object proxy, Method method, Arguments arguments) throws SQLException {
      if (method.getName().equals("getColumnCount")) {
        return buffer.columns().size();
      }
      int columnIndex = findColumn(arguments.getValue(0));
      ColumnDescription column = buffer.columns().get(columnIndex);
      return switch (method.getName()) {
        case "getColumnLabel", "getColumnName" -> column.label();
        case "getColumnType" -> column.jdbcType();
        case "getColumnTypeName" -> column.typeName();
        case "getPrecision", "getColumnDisplaySize" -> column.precision();
        case "getScale" -> column.scale();
        case "getColumnClassName" -> findClass(columnIndex).getName();
        case "getTableName", "getSchemaName", "getCatalogName" -> "";
        case "isNullable" -> ResultSetMetaData.columnNullableUnknown;
        default -> method.getName().equals("isReadOnly") || method.getName().equals("isSigned");
      };
    }

    private Class<?> findClass(int columnIndex) {
      for (List<Cell> row : buffer.rows()) {
        Object value = row.get(columnIndex).value();
        if (value != null) {
          return value.getClass();
        }
      }
      return Object.class;
    }
  }
}
