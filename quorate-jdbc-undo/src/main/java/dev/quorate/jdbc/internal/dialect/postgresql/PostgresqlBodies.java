package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads the SQL that runs for a routine, and for a read or a write of a relation. */
final class PostgresqlBodies {
  /**
   * The body of {@code pg_proc routine}: empty for C, which is trusted, and NULL if unreadable. The
   * calls in its default arguments follow.
   */
  static final String ROUTINE_TEXT_SQL =
      """
      CASE WHEN prosqlbody IS NOT NULL THEN %s
        ELSE (SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc
          WHEN lanname IN ('c', 'internal') THEN '' END FROM pg_language WHERE oid = prolang) END
        || CASE WHEN CAST(proargdefaults AS text) ~ 'funcid [0-9]{5,}' THEN chr(10) || '; ' || %s ELSE '' END\
      """
          .formatted(formatCommand("prosqlbody"), ParseTrees.formatUsedNames("proargdefaults"));

  /** The columns of {@code pg_proc routine} that {@link #mapBody} reads. */
  static final String ROUTINE_BODY_SQL =
      ROUTINE_TEXT_SQL
          + """
           AS body, current_schemas(false) || ARRAY(SELECT nspname FROM pg_namespace, unnest(proconfig) AS setting
            WHERE starts_with(setting, 'search_path=') AND strpos(setting, nspname) > 0) AS schemas,
          CASE WHEN prolang > 13 THEN %s END AS validity\
          """
              .formatted(formatValidity("routine"));

  /** A partition is written through its ancestors, and a read includes the inheriting tables. */
  private static final String SOURCES_SQL =
      """
      SELECT body, current_schemas(false) AS schemas, validity FROM CAST(? AS oid) AS relation (relation_id), LATERAL (
        SELECT %s, %s FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
          WHERE ev_class = relation_id AND ev_type = '1' AND relkind = 'v'
        UNION ALL SELECT %s, %s FROM pg_policy
          WHERE polrelid = relation_id AND row_security_active(relation_id)
        UNION ALL SELECT 'TABLE ' || CAST(CAST(
            CASE WHEN relispartition THEN inhparent ELSE inhrelid END AS regclass) AS text), NULL
          FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
          WHERE relation_id IN (inhrelid, inhparent) AND relispartition = (inhrelid = relation_id)
        ) AS source (body, validity)
      """
          .formatted(
              ParseTrees.formatUsedNames("ev_action") + " || " + ParseTrees.VIEW_COLUMNS_SQL,
              formatValidity("pg_rewrite"),
              ParseTrees.formatUsedNames("polqual"),
              formatValidity("pg_policy"));

  /**
   * A table and its partitions. The planner expects 1,000 rows of the function but 10 elements of
   * an array. With 1,000 it would compile the queries below, for a second each.
   */
  private static final String WRITTEN_SQL =
      "ANY (CAST(? AS oid) || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(CAST(? AS oid))))";

  /** The functions of each trigger and of its condition, with the trigger's arguments. */
  private static final String TRIGGERS_SQL =
      """
      SELECT DISTINCT unnest(tgfoid || ARRAY(SELECT refobjid FROM pg_depend
          WHERE classid = t.tableoid AND objid = t.oid AND refclassid = 'pg_proc'::regclass)),
        split_part(encode(tgargs, 'escape'), chr(92) || '000', 1),
        replace(encode(tgargs, 'escape'), chr(92) || '000', ' ')
      FROM pg_trigger t WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgrelid = %s
        AND tgname <> 'quorate_write_guard'
      """
          .formatted(WRITTEN_SQL);

  /**
   * Each update trigger with its WHEN condition, which {@code pg_get_expr} cannot print. A column
   * list counts as a test for a change.
   */
  private static final String UPDATE_CONDITIONS_SQL =
      """
      SELECT oid, CASE WHEN tgqual IS NULL AND tgattr[0] IS NULL THEN ''
        WHEN tgqual IS NULL THEN 'NEW IS DISTINCT FROM OLD'
        ELSE coalesce(substring(pg_get_triggerdef(oid) FROM ' WHEN (.*) EXECUTE FUNCTION '), 'false') END
      FROM pg_trigger WHERE NOT tgisinternal AND tgparentid = 0 AND tgtype & 16 <> 0 AND tgrelid = %s
      """
          .formatted(WRITTEN_SQL);

  /** The functions of defaults and constraints. */
  private static final String EXPRESSIONS_SQL =
      """
      SELECT DISTINCT refobjid, '', '' FROM (
          SELECT tableoid, oid, adrelid FROM pg_attrdef
          UNION ALL SELECT tableoid, oid, conrelid FROM pg_constraint
        ) AS expression (class_id, object_id, relation_id)
        JOIN pg_depend ON classid = class_id AND objid = object_id
      WHERE refclassid = 'pg_proc'::regclass AND relation_id = %s
      """
          .formatted(WRITTEN_SQL);

  /** The query of a materialized view runs when that is written. */
  private static final String RULES_SQL =
      """
      SELECT %s AS body, current_schemas(false) AS schemas, %s AS validity
      FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
      WHERE ev_class = CAST(? AS oid) AND (ev_type <> '1' OR relkind = 'm')
      """
          .formatted(formatCommand("ev_action"), formatValidity("pg_rewrite"));

  /**
   * The listed C functions assign the column that a trigger's first argument names. The table's own
   * validity condition covers the function.
   */
  private static final String FUNCTION_SQL =
      """
      SELECT CASE WHEN body = ''
            AND proname IN ('moddatetime', 'tsvector_update_trigger', 'tsvector_update_trigger_column')
          THEN 'BEGIN NEW.' || quote_ident(?)
            || CASE proname WHEN 'moddatetime' THEN ' := CAST(now() AS timestamp); END' ELSE ' := NULL; END' END
          ELSE body END AS body, schemas,
        NULL AS validity
      FROM (SELECT proname, %s FROM pg_proc routine WHERE oid = CAST(? AS oid)) AS called
      """
          .formatted(ROUTINE_BODY_SQL);

  private PostgresqlBodies() {}

  /** Without {@code recognizesParseTrees}, the text of every source is unknown. */
  static List<SqlBody> readSources(Connection connection, String oid, boolean recognizesParseTrees)
      throws SQLException {
    return Queries.queryRows(
        connection,
        SOURCES_SQL,
        row -> recognizesParseTrees ? mapBody(row) : new SqlBody(null, List.of()),
        oid);
  }

  static List<SqlBody> readTriggers(Connection connection, String oid) throws SQLException {
    return readFunctions(connection, TRIGGERS_SQL, oid);
  }

  static List<SqlBody> readUpdateTriggers(Connection connection, String oid) throws SQLException {
    return readFunctions(
        connection, TRIGGERS_SQL + " AND tgtype & 16 <> 0", oid); // TRIGGER_TYPE_UPDATE
  }

  static List<SqlBody> readGuardedUpdateTriggers(Connection connection, String oid)
      throws SQLException {
    List<SqlBody> bodies = new ArrayList<>();
    for (Map.Entry<String, String> trigger :
        Queries.queryRows(
            connection,
            UPDATE_CONDITIONS_SQL,
            row -> Map.entry(row.getString(1), row.getString(2)),
            oid,
            oid)) {
      String condition = trigger.getValue();
      for (SqlBody body :
          readFunctions(connection, TRIGGERS_SQL + " AND t.oid = " + trigger.getKey(), oid)) {
        bodies.add(
            condition.isEmpty() || body.text() == null
                ? body
                : new SqlBody(
                    "IF " + condition + " THEN " + body.text() + "\n; END IF", body.schemas()));
      }
    }
    return bodies;
  }

  static List<SqlBody> readOtherWriteBodies(Connection connection, String oid) throws SQLException {
    List<SqlBody> bodies = readFunctions(connection, EXPRESSIONS_SQL, oid);
    bodies.addAll(Queries.queryRows(connection, RULES_SQL, PostgresqlBodies::mapBody, oid));
    return bodies;
  }

  static SqlBody mapBody(ResultSet row) throws SQLException {
    return new SqlBody(
        row.getString("body"),
        List.of((String[]) row.getArray("schemas").getArray()),
        row.getString("validity"));
  }

  /** Reads the bodies of the functions that the query {@code sql} lists for a table. */
  private static List<SqlBody> readFunctions(Connection connection, String sql, String tableOid)
      throws SQLException {
    List<SqlBody> bodies = new ArrayList<>();
    for (String[] parameters :
        Queries.queryRows(
            connection,
            sql,
            row -> new String[] {row.getString(2), row.getString(1), row.getString(3)},
            tableOid,
            tableOid)) {
      for (SqlBody body :
          Queries.queryRows(
              connection, FUNCTION_SQL, PostgresqlBodies::mapBody, parameters[0], parameters[1])) {
        bodies.add(new SqlBody(body.text(), body.schemas(), body.validitySql(), parameters[2]));
      }
    }
    return bodies;
  }

  /** Returns an expression for the condition that the catalog row {@code alias} is unchanged. */
  private static String formatValidity(String alias) {
    return "format('(SELECT xmin = %%L FROM %%s WHERE oid = %%L)', %1$s.xmin, CAST(%1$s.tableoid AS regclass), %1$s.oid)"
        .formatted(alias);
  }

  /** Returns the names in a parse tree, as a DELETE instead of a SELECT if it contains a write. */
  private static String formatCommand(String treeSql) {
    return "overlay(%s PLACING CASE WHEN CAST(%s AS text) ~ ':commandType [^1]' THEN 'DELETE' ELSE '' END FROM 1)"
        .formatted(ParseTrees.formatUsedNames(treeSql), treeSql);
  }
}
