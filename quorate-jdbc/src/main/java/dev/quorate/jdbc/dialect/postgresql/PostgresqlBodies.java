package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.SqlBody;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Reads the SQL that runs for a routine, and for a read or a write of a relation. */
final class PostgresqlBodies {
  /** The body of {@code pg_proc routine}: empty for C, which is trusted, and NULL if unreadable. */
  static final String ROUTINE_TEXT_SQL =
      """
      CASE WHEN prosqlbody IS NOT NULL THEN %s
        ELSE (SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc
          WHEN lanname IN ('c', 'internal') THEN '' END FROM pg_language WHERE oid = prolang) END\
      """
          .formatted(formatCommand("prosqlbody"));

  /** The two columns of {@code pg_proc routine} that {@link #mapBody} reads. */
  static final String ROUTINE_BODY_SQL =
      ROUTINE_TEXT_SQL
          + """
           AS body, current_schemas(false) || ARRAY(SELECT nspname FROM pg_namespace, unnest(proconfig) AS setting
            WHERE starts_with(setting, 'search_path=') AND strpos(setting, nspname) > 0) AS schemas\
          """;

  /** A partition is written through its ancestors, and a read includes the inheriting tables. */
  private static final String SOURCES_SQL =
      """
      SELECT body, current_schemas(false) AS schemas FROM CAST(? AS oid) AS relation (relation_id), LATERAL (
        SELECT %s FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
          WHERE ev_class = relation_id AND ev_type = '1' AND relkind = 'v'
        UNION ALL SELECT %s FROM pg_policy
          WHERE polrelid = relation_id AND row_security_active(relation_id)
        UNION ALL SELECT 'TABLE ' || CAST(CAST(
            CASE WHEN relispartition THEN inhparent ELSE inhrelid END AS regclass) AS text)
          FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
          WHERE relation_id IN (inhrelid, inhparent) AND relispartition = (inhrelid = relation_id)
        ) AS source (body)
      """
          .formatted(
              ParseTrees.formatUsedNames("ev_action"), ParseTrees.formatUsedNames("polqual"));

  private static final String WRITTEN_SQL =
      """
      WITH written (relation_id) AS (
        SELECT CAST(? AS oid) UNION SELECT relid FROM pg_partition_tree(CAST(? AS oid)))
      """;

  /** The listed C functions assign the column that their first argument names. */
  private static final String TRIGGERS_SQL =
      WRITTEN_SQL
          + """
      SELECT CASE WHEN body = '' AND proname IN ('moddatetime', 'tsvector_update_trigger', 'tsvector_update_trigger_column')
          THEN 'BEGIN NEW.' || quote_ident(split_part(encode(tgargs, 'escape'), chr(92) || '000', 1)) || ' := NULL; END'
          ELSE body END AS body, schemas
      FROM written JOIN pg_trigger t ON tgrelid = relation_id AND NOT tgisinternal AND tgenabled <> 'D',
        LATERAL (SELECT proname, %s FROM pg_proc routine WHERE oid = ANY (tgfoid || ARRAY(
          SELECT refobjid FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = t.oid
            AND refclassid = 'pg_proc'::regclass))) AS called
      """
              .formatted(ROUTINE_BODY_SQL);

  /** The functions of defaults and constraints, and the actions of rules. */
  private static final String OTHER_WRITE_BODIES_SQL =
      WRITTEN_SQL
          + """
      SELECT %s FROM pg_proc routine WHERE oid = ANY (ARRAY(
        SELECT refobjid FROM written, LATERAL (
            SELECT 'pg_attrdef'::regclass, oid FROM pg_attrdef WHERE adrelid = relation_id
            UNION ALL SELECT 'pg_constraint'::regclass, oid FROM pg_constraint WHERE conrelid = relation_id
          ) AS expression (class_id, object_id)
          JOIN pg_depend ON classid = class_id AND objid = object_id
          WHERE refclassid = 'pg_proc'::regclass))
      UNION ALL SELECT %s, current_schemas(false)
        FROM written JOIN pg_rewrite ON ev_class = relation_id WHERE ev_type <> '1'
      """
              .formatted(ROUTINE_BODY_SQL, formatCommand("ev_action"));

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
    return Queries.queryRows(connection, TRIGGERS_SQL, PostgresqlBodies::mapBody, oid, oid);
  }

  static List<SqlBody> readOtherWriteBodies(Connection connection, String oid) throws SQLException {
    return Queries.queryRows(
        connection, OTHER_WRITE_BODIES_SQL, PostgresqlBodies::mapBody, oid, oid);
  }

  static SqlBody mapBody(ResultSet row) throws SQLException {
    return new SqlBody(
        row.getString("body"), List.of((String[]) row.getArray("schemas").getArray()));
  }

  /** Returns the names in a parse tree, as a DELETE instead of a SELECT if it contains a write. */
  private static String formatCommand(String treeSql) {
    return "overlay(%s PLACING CASE WHEN CAST(%s AS text) ~ ':commandType [^1]' THEN 'DELETE' ELSE '' END FROM 1)"
        .formatted(ParseTrees.formatUsedNames(treeSql), treeSql);
  }
}
