package dev.quorate.jdbc.internal.prepared;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Pattern;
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
  static final int MAX_BINARY_KEY_LENGTH = 64;

  private static final Pattern FRACTION = Pattern.compile("-?\\d++[.E][-+E\\d]++");
  private static final Method SET_OBJECT = findSetter(int.class, Object.class);
  private static final Method SET_TYPED_OBJECT = findSetter(int.class, Object.class, int.class);

  /** Returns a name that differs between the tables of two tenants. */
  String formatTable() {
    return formatNamespace(settings) + "/" + RowStatement.normalizeName(shape.table());
  }

  static String formatNamespace(Map<String, DriverCall> settings) {
    return formatSetting(settings, "setCatalog") + "/" + formatSetting(settings, "setSchema");
  }

  /** Returns the values of the conditions as text, by column, or nothing if one is not simple. */
  Map<String, String> formatKey() {
    Map<String, String> key = new HashMap<>();
    for (Map.Entry<String, RowStatement.Constant> condition : shape.conditions().entrySet()) {
      Object value = findKeyValue(condition.getValue());
      if (value == null) {
        return Map.of();
      }
      key.put(RowStatement.normalizeName(condition.getKey()), LostUpdateCheck.formatValue(value));
    }
    return Map.copyOf(key);
  }

  /**
   * Returns {@link RowStatement#isLookup}, unless its limit is a parameter that may be 0. That is
   * the only parameter of a lookup outside its conditions.
   */
  boolean isLookup() {
    int limitIndex =
        1 + (int) shape.conditions().values().stream().filter(key -> key.sql().equals("?")).count();
    return shape.isLookup()
        && (!parameters.containsKey(limitIndex)
            || (findKeyValue(new RowStatement.Constant("?", limitIndex)) instanceof Number limit
                && limit.longValue() > 0));
  }

  /** Returns null unless the text of the value identifies it. */
  private @Nullable Object findKeyValue(RowStatement.Constant constant) {
    if (!constant.sql().equals("?")) {
      return constant.sql().replace("'", "");
    }
    DriverCall setter = parameters.get(constant.parameterIndex());
    if (setter == null || setter.method().getName().equals("setNull")) {
      return null;
    }
    Object value = setter.arguments()[1];
    boolean isSimple =
        value instanceof String
            || value instanceof Number
            || value instanceof UUID
            || value instanceof LocalDate
            || (value instanceof byte[] bytes && bytes.length <= MAX_BINARY_KEY_LENGTH)
            // The zone of a Calendar argument can select another day.
            || (value instanceof Date && setter.arguments().length == 2);
    return isSimple ? value : null;
  }

  /**
   * Returns the equivalent updates of an upsert. Their keys are bound as text of the column's type:
   * an insert converts a number for a text column, whereas a comparison fails or scans the table.
   */
  List<BoundStatement> splitUpsert(
      Upsert upsert, Upsert.TableDefinition definition, boolean needsUntypedStrings) {
    List<BoundStatement> updates = new ArrayList<>();
    for (RowStatement update : upsert.listUpdates(shape.table(), definition)) {
      Map<String, RowStatement.Constant> conditions = new LinkedHashMap<>();
      Map<Integer, DriverCall> setters = new HashMap<>();
      update
          .conditions()
          .forEach(
              (column, constant) -> {
                Object value = findKeyValue(constant);
                // An insert would round a fraction for an integer column.
                if (value != null && !FRACTION.matcher(value.toString()).matches()) {
                  int index = setters.size() + 1;
                  conditions.put(column, new RowStatement.Constant("?", index));
                  setters.put(
                      index,
                      createSetter(
                          value instanceof byte[] ? value : value.toString(), needsUntypedStrings));
                }
              });
      if (conditions.size() == update.conditions().size()) {
        updates.add(
            new BoundStatement(
                RowStatement.createUpdate(shape.table(), update.columns(), conditions),
                setters,
                settings,
                /* filter= */ null));
      }
    }
    return List.copyOf(updates);
  }

  /** {@link #queryRows} replaces the parameter's index. */
  private static DriverCall createSetter(@Nullable Object value, boolean needsUntypedStrings) {
    return needsUntypedStrings && value instanceof String
        ? new DriverCall(SET_TYPED_OBJECT, new @Nullable Object[] {0, value, Types.OTHER})
        : new DriverCall(SET_OBJECT, new @Nullable Object[] {0, value});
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
    RowStatement keyedShape = RowStatement.createUpdate(shape.table(), shape.columns(), conditions);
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
        setters.put(-index, createSetter(key.get(index - 1), needsUntypedStrings));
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

  /**
   * Returns whether a row of {@link #splitUpsert} is in the snapshot of a MySQL transaction. If so,
   * {@code ROW_COUNT()} is 1 afterwards, as it is after the row's insert.
   */
  boolean isVisibleInSnapshot(Connection connection) throws SQLException {
    StringJoiner sql =
        new StringJoiner(
            " AND ", "SELECT 1 FROM " + shape.table() + " WHERE ", " LIMIT 1 INTO @quorate_found");
    shape.conditions().keySet().forEach(column -> sql.add(column + " = ?"));
    try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
      bindParameters(
          statement,
          shape.conditions().values().stream().map(RowStatement.Constant::parameterIndex).toList());
      statement.execute();
      return statement.getUpdateCount() != 0;
    }
  }

  private void bindParameters(PreparedStatement statement, List<Integer> parameterIndexes)
      throws SQLException {
    for (int index = 0; index < parameterIndexes.size(); index++) {
      DriverCall setter = parameters.get(parameterIndexes.get(index));
      if (setter != null) {
        @Nullable Object[] arguments = setter.arguments().clone();
        arguments[0] = index + 1;
        new DriverCall(setter.method(), arguments).invokeOn(statement);
      }
    }
  }

  private List<List<@Nullable Object>> queryRows(
      Connection connection, String sql, List<Integer> parameterIndexes) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameterIndexes);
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

  private static String formatSetting(Map<String, DriverCall> settings, String setter) {
    DriverCall call = settings.get(setter);
    return call == null ? "" : String.valueOf(call.arguments()[0]);
  }
}
