package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.proxy.JdbcProxy.Arguments;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.lang.reflect.Method;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a logical statement, applied to each physical one. */
record StatementOptions(
    int resultSetType, int holdability, boolean isCallable, Map<String, Setting> settings) {
  private static final int DEFAULT_HOLDABILITY = 0;
  static final StatementOptions DEFAULTS =
      new StatementOptions(ResultSet.TYPE_FORWARD_ONLY, DEFAULT_HOLDABILITY, false, Map.of());

  /** A call such as {@code setFetchSize}. */
  record Setting(Method setter, Arguments arguments) {}

  /** Reads the type, the concurrency and the holdability from {@code firstIndex} on, if given. */
  static StatementOptions parseOptions(Arguments arguments, int firstIndex) throws SQLException {
    if (arguments.size() < firstIndex + 2) {
      return DEFAULTS;
    } else if (arguments.getInt(firstIndex + 1) != ResultSet.CONCUR_READ_ONLY) {
      throw SqlErrors.createRefusal("an updatable result set");
    }
    return new StatementOptions(
        arguments.getInt(firstIndex),
        arguments.size() > firstIndex + 2 ? arguments.getInt(firstIndex + 2) : DEFAULT_HOLDABILITY,
        false,
        Map.of());
  }

  /** Reads the request that follows the SQL text as the second and last argument, if any. */
  static KeyRequest parseKeyRequest(Arguments arguments) {
    Object request = arguments.size() == 2 ? arguments.getValue(1) : null;
    if (request instanceof String[] names && names.length > 0) {
      return new KeyRequest(true, List.of(names));
    }
    return request instanceof int[]
            || Integer.valueOf(Statement.RETURN_GENERATED_KEYS).equals(request)
        ? KeyRequest.DEFAULT_COLUMNS
        : KeyRequest.NONE;
  }

  StatementOptions addSetting(Method setter, Arguments arguments) {
    Map<String, Setting> extended = new HashMap<>(settings);
    boolean isParameter = setter.getDeclaringClass() == CallableStatement.class;
    extended.put(
        isParameter
            ? setter.getName().startsWith("set") + " " + arguments.getValue(0)
            : getPropertyName(setter),
        new Setting(setter, arguments));
    return new StatementOptions(resultSetType, holdability, isCallable, extended);
  }

  /** The output parameters and named parameters of a callable statement count as settings. */
  StatementOptions makeCallable() {
    return new StatementOptions(resultSetType, holdability, true, settings);
  }

  void bindParameters(PreparedStatement statement, Parameters parameters) throws SQLException {
    if (!isCallable) {
      parameters.bindAll(statement);
      return;
    }
    for (int index = 1; index <= parameters.arguments().size(); index++) {
      Argument argument = parameters.arguments().get(index - 1);
      if (argument != null) {
        argument.binding().bindTo(statement, index);
      }
    }
  }

  /** Returns the value of the property that {@code getter} reads, or 0 if it was never set. */
  Number getNumber(Method getter) {
    return getNumber(getPropertyName(getter));
  }

  int getQueryTimeoutSeconds() {
    return getNumber("QueryTimeout").intValue();
  }

  boolean hasNamedParameters() {
    return settings.values().stream()
        .map(Setting::setter)
        .anyMatch(
            setter ->
                setter.getDeclaringClass() == CallableStatement.class
                    && setter.getName().startsWith("set"));
  }

  /**
   * Includes the default that a property of the driver gives the statements of {@code connection}.
   */
  boolean hasFetchSize(Connection connection) throws SQLException {
    if (settings.containsKey("FetchSize")) {
      return getNumber("FetchSize").intValue() != 0;
    }
    try (Statement statement = connection.createStatement()) {
      return statement.getFetchSize() != 0;
    }
  }

  StatementOptions makeScrollable() {
    return resultSetType == ResultSet.TYPE_FORWARD_ONLY
        ? new StatementOptions(ResultSet.TYPE_SCROLL_INSENSITIVE, holdability, isCallable, settings)
        : this;
  }

  boolean limitsRows() {
    return getNumber("MaxRows").longValue() > 0;
  }

  BufferedRows limitRows(BufferedRows rows) {
    return limitsRows() ? rows.selectRows(0, getNumber("MaxRows").longValue()) : rows;
  }

  PreparedStatement prepareStatement(Connection connection, String sql, KeyRequest keyRequest)
      throws SQLException {
    if (isCallable) {
      return connection.prepareCall(sql, resultSetType, ResultSet.CONCUR_READ_ONLY);
    } else if (keyRequest.isRequested()) {
      return keyRequest.columnNames().isEmpty()
          ? connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)
          : connection.prepareStatement(sql, keyRequest.columnNames().toArray(String[]::new));
    }
    return holdability == DEFAULT_HOLDABILITY
        ? connection.prepareStatement(sql, resultSetType, ResultSet.CONCUR_READ_ONLY)
        : connection.prepareStatement(sql, resultSetType, ResultSet.CONCUR_READ_ONLY, holdability);
  }

  Statement createStatement(Connection connection) throws SQLException {
    return holdability == DEFAULT_HOLDABILITY
        ? connection.createStatement(resultSetType, ResultSet.CONCUR_READ_ONLY)
        : connection.createStatement(resultSetType, ResultSet.CONCUR_READ_ONLY, holdability);
  }

  void applySettings(Statement statement) throws SQLException {
    for (Setting setting : settings.values()) {
      JdbcProxy.callDelegate(statement, setting.setter, setting.arguments);
    }
  }

  private Number getNumber(String propertyName) {
    @Nullable Setting setting = settings.get(propertyName);
    return setting != null && setting.arguments.getValue(0) instanceof Number value ? value : 0;
  }

  private static String getPropertyName(Method accessor) {
    return accessor.getName().substring("set".length()).replace("Large", "");
  }
}
