package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;

/**
 * The values that {@code SET LOCAL} has replaced in one local transaction of a PostgreSQL branch.
 * The server would restore them only at the end of the branch.
 */
final class LocalSettings {
  /**
   * Returns no row unless the branch has locked a table that has a deferrable trigger. The row has
   * the statement that makes the other constraints immediate again, as no single command does.
   */
  private static final String CONSTRAINT_RESET_SQL =
      """
      SELECT (
        SELECT pg_catalog.concat('; SET CONSTRAINTS ' || pg_catalog.string_agg(
          pg_catalog.format('%s.%I', CAST(schema_id AS pg_catalog.regnamespace), name), ', ')
          || ' IMMEDIATE')
        FROM (
          SELECT connamespace, conname FROM pg_catalog.pg_constraint
          WHERE condeferrable AND NOT pg_catalog.pg_is_other_temp_schema(connamespace)
            AND pg_catalog.has_schema_privilege(connamespace, 'USAGE')
          GROUP BY 1, 2 HAVING NOT pg_catalog.bool_or(condeferred)) AS immediate (schema_id, name))
      FROM pg_catalog.pg_constraint
      WHERE condeferrable AND contype = 't' AND EXISTS (
        SELECT FROM pg_catalog.pg_lock_status() WHERE relation = conrelid
          AND mode = 'RowExclusiveLock' AND pid = pg_catalog.pg_backend_pid())
      LIMIT 1
      """;

  private record Setting(String name, SessionValues.SavedValue value) {}

  /** The latest is first, because an earlier change may have been to the role. */
  private final Deque<Setting> settings = new ArrayDeque<>(0);

  /** A deferred trigger runs with the role and the settings that are current when it fires. */
  static void fireDeferredTriggers(Connection connection) throws SQLException {
    for (String resetSql : Queries.queryStrings(connection, CONSTRAINT_RESET_SQL)) {
      Queries.executeSql(
          connection, "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED" + resetSql);
    }
  }

  /** Returns whether the branch has written to a table that has a deferrable trigger. */
  static boolean hasDeferrableTrigger(Connection connection) throws SQLException {
    return !Queries.queryStrings(connection, CONSTRAINT_RESET_SQL).isEmpty();
  }

  /** A schema, a role or a policy's custom setting can give a table's name other rows. */
  static boolean maySelectOtherRows(String name) {
    return name.matches("(?i)|search_path|role|session_authorization|row_security|.*\\..*");
  }

  boolean maySelectOtherRows() {
    return settings.stream().anyMatch(each -> maySelectOtherRows(each.name()));
  }

  boolean isEmpty() {
    return settings.isEmpty();
  }

  /** Precedes a change of {@code settingName}. One that is not local outlasts the commit. */
  void recordChange(SessionSettings session, String settingName, boolean isLocal)
      throws SQLException {
    String name = settingName.toLowerCase(Locale.ROOT);
    if (!isLocal) {
      settings.removeIf(each -> each.name().equals(name));
    } else if (settings.stream().noneMatch(each -> each.name().equals(name))) {
      settings.addFirst(new Setting(name, session.saveValue(name, /* copyIndex= */ 0)));
    }
  }

  void restoreSettings() throws SQLException {
    for (Setting setting : settings) {
      setting.value().restoreValue();
    }
  }
}
