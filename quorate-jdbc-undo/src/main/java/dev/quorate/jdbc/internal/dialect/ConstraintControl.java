package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.TableName;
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

  private static final String POSTGRESQL_TABLE_SQL =
      "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = ? AND relname = ? AND ";

  private static final String POSTGRESQL_READABLE_SQL =
      POSTGRESQL_TABLE_SQL
          + """
      has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
        AND NOT row_security_active(c.oid)
      """;

  private static final String POSTGRESQL_INDEX_SQL =
      POSTGRESQL_TABLE_SQL
          + """
      EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = c.oid AND attname = ? AND indisvalid AND indpred IS NULL
          AND pg_index_column_has_property(indexrelid, 1, 'orderable'))
      """;

  private static final String SQLITE_INDEX_SQL =
      """
      SELECT 1 FROM pragma_index_list(?2, ?1) i, pragma_index_info(i.name, ?1) c
      WHERE NOT i.partial AND c.seqno = 0 AND c.name = ?3
      """;

  /** Returns false if a query of {@code table} could hide rows or abort the transaction. */
  public boolean canQueryTable(SqlExecutor session, TableName table) throws SQLException {
    return this != POSTGRESQL
        || session.executeSql(POSTGRESQL_READABLE_SQL, table.schema(), table.name());
  }

  /** Returns whether an index orders all child rows by the first column of {@code key}. */
  public boolean hasChildIndex(SqlExecutor session, ForeignKey key) throws SQLException {
    return this == MYSQL
        || session.executeSql(
            this == SQLITE ? SQLITE_INDEX_SQL : POSTGRESQL_INDEX_SQL,
            key.childTable().schema(),
            key.childTable().name(),
            key.childColumns().get(0));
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
