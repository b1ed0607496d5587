package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** Reads the parse trees of views and SQL functions, whose format PostgreSQL does not document. */
final class ParseTrees {
  /** A comment that names the origin of each column of the view in a row of {@code pg_rewrite}. */
  static final String VIEW_COLUMNS_SQL =
      """
      coalesce((SELECT ' /* ' || string_agg(translate(origin.attname || ' AS ' || target.attname, '*/', ''), ', ') || ' */'
        FROM regexp_matches(CAST(ev_action AS text),
          ':resno ([0-9]+) :resname [^{]* :resorigtbl ([1-9][0-9]*) :resorigcol ([0-9]+)', 'g') AS entry
        JOIN pg_catalog.pg_attribute origin ON origin.attrelid = CAST(entry[2] AS oid) AND origin.attnum = CAST(entry[3] AS integer)
        JOIN pg_catalog.pg_attribute target ON target.attrelid = ev_class AND target.attnum = CAST(entry[1] AS integer)), '')\
      """;

  private ParseTrees() {}

  /**
   * Returns an expression for a query with the calls and relations of the parse tree {@code
   * treeSql}. {@code pg_get_viewdef} would lock those relations, and so could queue behind DDL that
   * waits for the caller's other connection.
   */
  static String formatUsedNames(String treeSql) {
    return """
    concat('SELECT ', (SELECT string_agg(DISTINCT quote_ident(
          (SELECT proname FROM pg_catalog.pg_proc WHERE oid = CAST(concat(id[1], id[2], id[3]) AS oid))
        ) || '()', ', ') FROM regexp_matches(CAST(%1$s AS text),
          ':funcid ([0-9]+) [^{]*:funcformat 0|:(?:agg|win)fnoid ([0-9]+)|:opfuncid ([0-9]{5,})', 'g') AS id),
      ' FROM ' || (SELECT string_agg(DISTINCT CAST(CAST(id[1] AS oid)::regclass AS text), ', ')
        FROM regexp_matches(CAST(%1$s AS text), ':relid ([1-9][0-9]*)', 'g') AS id))\
    """
        .formatted(treeSql);
  }

  /** Returns whether the tree of a system view yields its known command, function and table. */
  static boolean recognizesFormat(Connection connection) throws SQLException {
    String sql =
        """
        SELECT %s FROM pg_catalog.pg_rewrite
        WHERE ev_class = to_regclass('pg_catalog.pg_views') AND CAST(ev_action AS text) ~ ':commandType 1 '
        """
            .formatted(formatUsedNames("ev_action"));
    return Queries.queryStrings(connection, sql).stream()
        .anyMatch(names -> names.contains("pg_get_viewdef()") && names.contains("pg_class"));
  }
}
