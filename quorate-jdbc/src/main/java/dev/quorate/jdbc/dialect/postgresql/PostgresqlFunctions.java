package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.Dependency;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reads from {@code pg_catalog} which functions may write, and what calls them. */
final class PostgresqlFunctions {
  /** Only a volatile function can write. Those in C are trusted, except for the listed ones. */
  private static final String WRITING_FUNCTIONS_SQL =
      """
      SELECT DISTINCT proname FROM pg_catalog.pg_proc routine
      JOIN pg_catalog.pg_language language ON language.oid = prolang
      WHERE (provolatile = 'v' AND lanname NOT IN ('c', 'internal')
          AND pronamespace <> 'pg_catalog'::regnamespace AND prorettype <> 'trigger'::regtype)
        OR proname IN ('lo_unlink', 'lo_put', 'lowrite', 'lo_truncate', 'lo_truncate64', 'dblink_exec')
      """;

  private static final String DEPENDENCIES_SQL =
      """
      SELECT DISTINCT c.relname, coalesce(p.proname, v.relname), c.relkind <> 'v'
      FROM (SELECT 'pg_rewrite'::regclass, oid, ev_class FROM pg_rewrite
          UNION ALL SELECT 'pg_attrdef'::regclass, oid, adrelid FROM pg_attrdef
          UNION ALL SELECT 'pg_type'::regclass, t.oid, attrelid
            FROM pg_type t JOIN pg_attribute ON atttypid = t.oid WHERE typdefaultbin IS NOT NULL
        ) AS expression (class_id, object_id, relation_id)
      JOIN pg_class c ON c.oid = relation_id AND c.relkind <> 'm'
      JOIN pg_depend d ON d.classid = class_id AND d.objid = object_id
      LEFT JOIN pg_proc p ON d.refclassid = 'pg_proc'::regclass AND p.oid = d.refobjid
      LEFT JOIN pg_class v ON d.refclassid = 'pg_class'::regclass AND v.oid = d.refobjid
      WHERE c.relnamespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)
        AND (p.oid IS NOT NULL OR v.relkind = 'v')
      """;

  private PostgresqlFunctions() {}

  static List<String> findWritingFunctions(Connection connection) throws SQLException {
    return Queries.queryStrings(connection, WRITING_FUNCTIONS_SQL);
  }

  static List<Dependency> findDependencies(Connection connection) throws SQLException {
    return Queries.queryRows(
        connection,
        DEPENDENCIES_SQL,
        row -> new Dependency(row.getString(1), row.getString(2), row.getBoolean(3)));
  }
}
