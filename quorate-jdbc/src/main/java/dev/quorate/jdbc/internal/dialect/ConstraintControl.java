package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;

/** How a database lets an undo pass through states that violate a constraint. */
public enum ConstraintControl {
  /** Defers what is declared deferrable, and checks a statement with several writes at its end. */
  POSTGRESQL,
  /** Defers nothing, and lets any account disable foreign keys. */
  MYSQL,
  /** Defers every foreign key, and cannot disable one inside a transaction. */
  SQLITE;

  /** {@code has_parameter_privilege} is missing before PostgreSQL 15, so the query tests for it. */
  private static final String PRIVILEGE_FUNCTION_SQL =
      "SELECT 1 WHERE CAST(current_setting('server_version_num') AS int) >= 150000";

  public static ConstraintControl forDialect(Dialect dialect) {
    return switch (dialect.getCycleStrategy()) {
      case SINGLE_STATEMENT -> POSTGRESQL;
      case UNCHECKED_FOREIGN_KEYS -> MYSQL;
      case DEFERRED_FOREIGN_KEYS -> SQLITE;
    };
  }

  /** Postpones checks until the commit, and returns false if the database cannot. */
  public boolean deferChecks(SqlExecutor session) throws SQLException {
    if (this != MYSQL) {
      session.executeSql(
          this == SQLITE ? "PRAGMA defer_foreign_keys = ON" : "SET CONSTRAINTS ALL DEFERRED");
    }
    return this != MYSQL;
  }

  /** Returns whether the account may call {@link #setChecksEnabled}. */
  public boolean canDisableChecks(SqlExecutor session) throws SQLException {
    if (this != POSTGRESQL) {
      return this == MYSQL;
    }
    return session.executeSql(
        session.executeSql(PRIVILEGE_FUNCTION_SQL)
            ? "SELECT 1 WHERE has_parameter_privilege('session_replication_role', 'SET')"
            : "SELECT 1 WHERE current_setting('is_superuser') = 'on'");
  }

  /** Switches the checks and the actions of all foreign keys. */
  public void setChecksEnabled(SqlExecutor session, boolean isEnabled) throws SQLException {
    session.executeSql(
        this == MYSQL
            ? "SET foreign_key_checks = " + (isEnabled ? 1 : 0)
            : "SET LOCAL session_replication_role = " + (isEnabled ? "origin" : "replica"));
  }
}
