package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Gives a borrowed connection the schema, catalog and other settings of the logical connection that
 * uses it, and finally those that it had in its pool.
 */
final class SessionSettings {
  /** Restores one setting to its value in the pool. */
  @FunctionalInterface
  interface Reset {
    void resetSetting() throws SQLException;
  }

  private final Connection connection;
  private final PreparedDialect dialect;
  private final Map<String, Reset> resetsBySetter = new HashMap<>();

  /** The latest {@link DriverCall} or {@link Reset}. It is absent if the value is unknown. */
  private final Map<String, Object> appliedBySetter = new HashMap<>();

  /** Those that were saved before SQL changed their setting. They run only after its setter. */
  private final Map<String, Reset> initialResetsBySetter = new HashMap<>(0);

  private boolean hasSavedSearchPath;

  SessionSettings(Connection connection, PreparedDialect dialect) {
    this.connection = connection;
    this.dialect = dialect;
  }

  /**
   * Runs each call of {@code callsBySetter} once, and resets the other settings. A call with the
   * arguments of its predecessor runs too, because SQL may have changed the setting in between.
   */
  @SuppressWarnings("ReferenceEquality")
  void applySettings(Map<String, DriverCall> callsBySetter) throws SQLException {
    for (Map.Entry<String, DriverCall> entry : callsBySetter.entrySet()) {
      String setter = entry.getKey();
      if (appliedBySetter.get(setter) != entry.getValue()) {
        if (!resetsBySetter.containsKey(setter)) {
          Reset initialReset = initialResetsBySetter.get(setter);
          resetsBySetter.put(setter, initialReset == null ? saveSetting(setter) : initialReset);
        }
        entry.getValue().invokeOn(connection);
        appliedBySetter.put(setter, entry.getValue());
      }
    }
    for (Map.Entry<String, Reset> entry : resetsBySetter.entrySet()) {
      String setter = entry.getKey();
      if (!callsBySetter.containsKey(setter) && appliedBySetter.get(setter) != entry.getValue()) {
        entry.getValue().resetSetting();
        appliedBySetter.put(setter, entry.getValue());
      }
    }
  }

  /** Follows a rollback, which on PostgreSQL also reverts a change of the schema. */
  void recordRollback() {
    appliedBySetter.remove("setSchema");
  }

  /** Returns what follows a return of the search path to its current value. */
  Runnable saveSchemaState() {
    Object applied = appliedBySetter.get("setSchema");
    boolean isUnchanged = !resetsBySetter.containsKey("setSchema");
    return () ->
        appliedBySetter.compute(
            "setSchema",
            (setter, unusedCall) -> isUnchanged ? resetsBySetter.get(setter) : applied);
  }

  /** Returns whether {@link #applySettings} may replace a search path that SQL has set. */
  @SuppressWarnings("ReferenceEquality")
  boolean mayReplaceSearchPath(Map<String, DriverCall> callsBySetter) {
    Object call = callsBySetter.get("setSchema");
    return hasSavedSearchPath
        && appliedBySetter.get("setSchema")
            != (call == null ? resetsBySetter.get("setSchema") : call);
  }

  /** Returns whether {@link #applySettings} may select another schema than the current one. */
  @SuppressWarnings("ReferenceEquality")
  boolean mayChangeSchema(Map<String, DriverCall> callsBySetter) {
    Object applied = appliedBySetter.get("setSchema");
    DriverCall call = callsBySetter.get("setSchema");
    if (call != null && applied instanceof DriverCall previous && !hasSavedSearchPath) {
      return !Objects.equals(call.arguments()[0], previous.arguments()[0]);
    }
    return applied != (call == null ? resetsBySetter.get("setSchema") : call);
  }

  /** Like {@link PreparedDialect#saveValue}. A later {@code setSchema} outlasts the restoration. */
  SessionValues.SavedValue saveValue(String name, int copyIndex) throws SQLException {
    SessionValues.SavedValue value = dialect.saveValue(connection, name, copyIndex);
    if (!name.equals("search_path")) {
      return value;
    }
    hasSavedSearchPath = true;
    Runnable schemaState = saveSchemaState();
    return () -> {
      value.restoreValue();
      schemaState.run();
    };
  }

  /** The connection is in autocommit mode. */
  void restoreSettings() throws SQLException {
    appliedBySetter.clear();
    applySettings(Map.of());
  }

  /**
   * Precedes SQL that changes the setting {@code name}. A later {@code setSchema} or {@code
   * setCatalog} would otherwise take that value for the pool's, and restore it for the next user.
   */
  void recordSqlChange(String name) throws SQLException {
    if (name.equalsIgnoreCase("search_path")) {
      saveInitialValue("setSchema");
    } else if (name.equals(StatementEffects.SettingChange.CURRENT_DATABASE)) {
      // An option of the driver decides which of them selects the database.
      saveInitialValue("setSchema");
      saveInitialValue("setCatalog");
    }
  }

  /**
   * Takes the settings of a closed connection. If its last call of a setter has never run, a value
   * that its SQL has set must end nevertheless, so the next {@link #applySettings} resets it.
   */
  @SuppressWarnings("ReferenceEquality")
  void recordClose(Map<String, DriverCall> callsBySetter) {
    initialResetsBySetter.forEach(
        (setter, reset) -> {
          DriverCall call = callsBySetter.get(setter);
          if (call != null && appliedBySetter.get(setter) != call) {
            resetsBySetter.put(setter, reset);
            appliedBySetter.remove(setter);
          }
        });
  }

  private void saveInitialValue(String setter) throws SQLException {
    if (!initialResetsBySetter.containsKey(setter)) {
      Reset reset = resetsBySetter.get(setter);
      initialResetsBySetter.put(setter, reset == null ? saveSetting(setter) : reset);
    }
  }

  private Reset saveSetting(String setter) throws SQLException {
    switch (setter) {
      case "setSchema" -> {
        return dialect.saveSchema(connection);
      }
      case "setCatalog" -> {
        String catalog = connection.getCatalog();
        return () -> connection.setCatalog(catalog);
      }
      case "setHoldability" -> {
        int holdability = connection.getHoldability();
        return () -> connection.setHoldability(holdability);
      }
      case "setNetworkTimeout" -> {
        int timeoutMs = connection.getNetworkTimeout();
        return () -> connection.setNetworkTimeout(Runnable::run, timeoutMs);
      }
      default -> {
        Map<String, Class<?>> typeMap = connection.getTypeMap();
        return () -> connection.setTypeMap(typeMap);
      }
    }
  }
}
