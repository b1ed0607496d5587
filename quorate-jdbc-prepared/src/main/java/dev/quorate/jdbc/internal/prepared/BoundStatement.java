package dev.quorate.jdbc.internal.prepared;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link RowStatement}.
 *
 * @param parameters the setter's call for each parameter's index
 * @param settings those of its logical connection
 * @param filter the clauses of the update that {@link #splitByKey} has split without a lock
 */
record BoundStatement(
    RowStatement shape,
    Map<Integer, DriverCall> parameters,
    Map<String, DriverCall> settings,
    RowStatement.@Nullable Source filter) {
  private static final Method SET_OBJECT = findSetter(int.class, Object.class);
  private static final Method SET_TYPED_OBJECT = findSetter(int.class, Object.class, int.class);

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
    // The row may have changed while the lock was awaited.
    RowStatement.Source source = lockClause.isEmpty() ? null : filter;
    StringJoiner sql =
        new StringJoiner(
            " AND ",
            "SELECT "
                + String.join(", ", columns)
                + " FROM "
                + (source == null ? shape.table() : source.tableSql())
                + " WHERE ",
            " LIMIT 2" + lockClause);
    shape.conditions().forEach((column, constant) -> sql.add(column + " = " + constant.sql()));
    List<Integer> parameterIndexes =
        shape.conditions().values().stream()
            .filter(constant -> constant.sql().equals("?"))
            .map(RowStatement.Constant::parameterIndex)
            .collect(Collectors.toCollection(ArrayList::new));
    if (source != null) {
      sql.add("(" + source.conditionSql() + ")");
      parameterIndexes.addAll(source.parameterIndexes());
    }
    List<List<@Nullable Object>> rows = queryRows(connection, sql.toString(), parameterIndexes);
    return rows.size() == 1 ? rows.get(0) : null;
  }

  /**
   * Selects up to {@code maxRowCount} rows of an update, and returns an update by {@code
   * keyColumns} for each. The key's parameters have negative indexes.
   */
  List<BoundStatement> splitByKey(
      Connection connection,
      List<String> keyColumns,
      String lockClause,
      int maxRowCount,
      boolean needsUntypedStrings)
      throws SQLException {
    RowStatement.Source source = shape.source();
    if (source == null || !source.parameterIndexes().stream().allMatch(this::isRepeatable)) {
      return List.of();
    }
    Map<String, RowStatement.Constant> conditions = new LinkedHashMap<>();
    keyColumns.forEach(
        column -> conditions.put(column, new RowStatement.Constant("?", -conditions.size() - 1)));
    RowStatement keyedShape =
        new RowStatement(
            /* isUpdate= */ true, shape.table(), shape.columns(), conditions, /* source= */ null);
    String sql =
        "SELECT %s FROM %s WHERE %s LIMIT %s%s"
            .formatted(
                String.join(", ", keyColumns),
                source.tableSql(),
                source.conditionSql(),
                maxRowCount,
                lockClause);
    List<BoundStatement> updates = new ArrayList<>();
    for (List<@Nullable Object> key : queryRows(connection, sql, source.parameterIndexes())) {
      Map<Integer, DriverCall> setters = new HashMap<>(parameters);
      for (int index = 1; index <= key.size(); index++) {
        Object value = key.get(index - 1);
        setters.put(
            -index,
            needsUntypedStrings && value instanceof String
                ? new DriverCall(
                    SET_TYPED_OBJECT, new @Nullable Object[] {index, value, Types.OTHER})
                : new DriverCall(SET_OBJECT, new @Nullable Object[] {index, value}));
      }
      updates.add(
          new BoundStatement(keyedShape, setters, settings, lockClause.isEmpty() ? source : null));
    }
    return List.copyOf(updates);
  }

  /** A stream can be read only once. */
  private boolean isRepeatable(int parameterIndex) {
    DriverCall setter = parameters.get(parameterIndex);
    return setter != null && !(setter.arguments()[1] instanceof AutoCloseable);
  }

  private List<List<@Nullable Object>> queryRows(
      Connection connection, String sql, List<Integer> parameterIndexes) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameterIndexes.size(); index++) {
        DriverCall setter = parameters.get(parameterIndexes.get(index));
        if (setter != null) {
          @Nullable Object[] arguments = setter.arguments().clone();
          arguments[0] = index + 1;
          new DriverCall(setter.method(), arguments).invokeOn(statement);
        }
      }
      List<List<@Nullable Object>> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          List<@Nullable Object> values = new ArrayList<>();
          while (values.size() < result.getMetaData().getColumnCount()) {
            values.add(result.getObject(values.size() + 1));
          }
          rows.add(values);
        }
      }
      return rows;
    }
  }

  private static Method findSetter(Class<?>... parameterTypes) {
    try {
      return PreparedStatement.class.getMethod("setObject", parameterTypes);
    } catch (NoSuchMethodException failure) {
      throw new LinkageError("PreparedStatement has no setObject", failure);
    }
  }

  private String formatSetting(String setter) {
    DriverCall call = settings.get(setter);
    return call == null ? "" : String.valueOf(call.arguments()[0]);
  }
}
