package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link RowStatement}.
 *
 * @param parameters the setter's call for each parameter's index
 * @param settings those of its logical connection
 */
record BoundStatement(
    RowStatement shape, Map<Integer, DriverCall> parameters, Map<String, DriverCall> settings) {

  /** Returns a name that differs between the tables of two tenants. */
  String formatTable() {
    return formatSetting("setCatalog")
        + "/"
        + formatSetting("setSchema")
        + "/"
        + RowStatement.normalizeName(shape.table());
  }

  /** Returns the values of the conditions as text, by column, or nothing if one is not simple. */
  Map<String, String> formatKey() {
    Map<String, String> key = new HashMap<>();
    for (Map.Entry<String, RowStatement.Constant> condition : shape.conditions().entrySet()) {
      String sql = condition.getValue().sql();
      DriverCall setter = parameters.get(condition.getValue().parameterIndex());
      Object value = sql.replace("'", "");
      if (sql.equals("?")) {
        boolean isSet = setter != null && !setter.method().getName().equals("setNull");
        value = isSet && setter != null ? setter.arguments()[1] : null;
      }
      if (!(value instanceof String || value instanceof Number || value instanceof UUID)) {
        return Map.of();
      }
      key.put(RowStatement.normalizeName(condition.getKey()), value.toString());
    }
    return Map.copyOf(key);
  }

  /** Returns {@code columns} of the row that the conditions select, or null unless there is one. */
  @Nullable List<@Nullable Object> queryRow(
      Connection connection, List<String> columns, String lockClause) throws SQLException {
    StringJoiner sql =
        new StringJoiner(
            " AND ",
            "SELECT " + String.join(", ", columns) + " FROM " + shape.table() + " WHERE ",
            " LIMIT 2" + lockClause);
    shape.conditions().forEach((column, constant) -> sql.add(column + " = " + constant.sql()));
    try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
      int index = 1;
      for (RowStatement.Constant constant : shape.conditions().values()) {
        DriverCall setter = parameters.get(constant.parameterIndex());
        if (setter != null && constant.sql().equals("?")) {
          @Nullable Object[] arguments = setter.arguments().clone();
          arguments[0] = index++;
          new DriverCall(setter.method(), arguments).invokeOn(statement);
        }
      }
      try (ResultSet rows = statement.executeQuery()) {
        if (!rows.next()) {
          return null;
        }
        List<@Nullable Object> values = new ArrayList<>();
        while (values.size() < columns.size()) {
          values.add(rows.getObject(values.size() + 1));
        }
        return rows.next() ? null : values;
      }
    }
  }

  private String formatSetting(String setter) {
    DriverCall call = settings.get(setter);
    return call == null ? "" : String.valueOf(call.arguments()[0]);
  }
}
