package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * PostgreSQL statement triggers that reject the writes of every account but the services', except
 * while an {@link OutsideMigration} runs. The services' statements only evaluate the condition.
 */
public final class WriteGuard {
  private static final String FUNCTION_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_check_writer() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
      BEGIN
        IF current_setting('quorate.guard', true) = 'off' OR EXISTS (SELECT FROM pg_catalog.pg_constraint c
            JOIN pg_catalog.pg_trigger t ON t.tgrelid = TG_RELID AND t.tgname = TG_NAME
            JOIN pg_catalog.pg_proc p ON p.oid = t.tgfoid AND p.pronamespace = c.connamespace
            WHERE c.conname = '%s') THEN
          RETURN NULL;
        END IF;
        RAISE 'Account %% may not write %%.%%, because it does not take global locks',
          session_user, TG_TABLE_SCHEMA, TG_TABLE_NAME
        USING ERRCODE = 'insufficient_privilege', HINT = 'Run the write with `quorate migrate JDBC_URL -- COMMAND`.';
      END $$
      """
          .formatted(UndoFence.NAME);

  private WriteGuard() {}

  /**
   * Guards {@code tables} and their current partitions, in the open transaction.
   *
   * @param tables names in SQL syntax, which the connection's search path resolves
   * @param accounts the accounts of the services, including any of phase two
   */
  public static void installGuard(Connection connection, List<String> tables, List<String> accounts)
      throws SQLException {
    List<String> accountLiterals = new ArrayList<>();
    for (String account : accounts) {
      accountLiterals.add(
          Queries.queryString(
              connection,
              "SELECT quote_literal(pg_get_userbyid(CAST(quote_ident(?) AS regrole)))",
              account));
    }
    String function =
        Queries.queryString(
            connection,
            """
            SELECT CAST(relnamespace AS regnamespace) || '.quorate_check_writer()'
            FROM pg_class WHERE oid = CAST('quorate_undo' AS regclass)
            """);
    Queries.executeSql(connection, FUNCTION_SQL.replace("quorate_check_writer()", function));
    for (String table : listRelations(connection, tables)) {
      Queries.executeSql(
          connection,
          """
          CREATE OR REPLACE TRIGGER quorate_write_guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
          FOR EACH STATEMENT WHEN (session_user NOT IN (%s)) EXECUTE FUNCTION %s
          """
              .formatted(table, String.join(", ", accountLiterals), function));
      // Otherwise session_replication_role disables it.
      Queries.executeSql(
          connection, "ALTER TABLE ONLY " + table + " ENABLE ALWAYS TRIGGER quorate_write_guard");
    }
  }

  public static void removeGuard(Connection connection, List<String> tables) throws SQLException {
    for (String table : listRelations(connection, tables)) {
      Queries.executeSql(connection, "DROP TRIGGER IF EXISTS quorate_write_guard ON " + table);
    }
  }

  /** Returns the quoted names of {@code tables} and of their partitions. */
  private static List<String> listRelations(Connection connection, List<String> tables)
      throws SQLException {
    List<String> names = new ArrayList<>();
    for (String table : tables) {
      names.addAll(
          Queries.queryStrings(
              connection,
              "SELECT CAST(? AS regclass) UNION SELECT relid FROM pg_partition_tree(CAST(? AS regclass))",
              table,
              table));
    }
    return names;
  }
}
