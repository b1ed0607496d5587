package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reads the constraints and publications under which the server can reject a table's undo. */
final class PostgresqlUndoLimits {
  /** A table's types, at any depth of domains, composite types, arrays and ranges. */
  private static final String TYPES_SQL =
      """
      WITH RECURSIVE target AS (SELECT CAST(? AS oid) AS id),
      part (type_id) AS (
        SELECT atttypid FROM pg_attribute, target WHERE attrelid = id AND attnum > 0 AND atttypid >= 16384
        UNION
        SELECT child_id FROM part JOIN pg_type t ON t.oid = type_id, LATERAL (
          VALUES (typbasetype), (typelem)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) AS child (child_id)
        WHERE child_id >= 16384)
      """;

  /**
   * The constraints that an existing row may violate. A stored function may have been replaced, or
   * read rows that have changed. Row images cover the other cases of the table's own checks.
   */
  private static final String UNCERTAIN_CONSTRAINTS_SQL =
      TYPES_SQL
          + """
          SELECT conname FROM target, pg_constraint k
          WHERE (contypid = ANY (ARRAY(TABLE part))
              OR conrelid = ANY (id || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(id))))
            AND contype IN ('c', 'n') AND (conrelid = id OR coninhcount = 0)
            AND ((conrelid <> id OR contype = 'n') AND (NOT convalidated
                OR pg_get_expr(conbin, conrelid) ~ '(now|_timestamp)\\(\\)|CURRENT_(TIMESTAMP|DATE)|LOCALTIMESTAMP')
              OR EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
                WHERE classid = k.tableoid AND objid = k.oid AND refclassid = p.tableoid
                  AND (provolatile <> 'i' OR probin IS NULL) OFFSET 0))
          """;

  /**
   * The publications of deletes for which the table or a partition has no replica identity, or one
   * that lacks a column of the row filter or has an unpublished one. PostgreSQL 14 has neither row
   * filters nor column lists, and 18 also counts an unpublished generated column.
   */
  private static final String PUBLICATIONS_SQL =
      """
      WITH leaf AS MATERIALIZED (
        SELECT c.oid || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_ancestors(c.oid)) AS ancestor_ids, relreplident,
          ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            AND (relreplident = 'f' OR EXISTS (SELECT FROM pg_index
              WHERE indrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])
                AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))) AS identity
        FROM CAST(? AS oid) AS id JOIN pg_class c
          ON c.oid = ANY (id || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(id)))
        WHERE relkind = 'r')
      SELECT pubname FROM pg_publication p CROSS JOIN leaf
      CROSS JOIN LATERAL (SELECT relid, to_jsonb(t) ->> 'attrs' AS numbers
        FROM pg_get_publication_tables(CAST(pubname AS text)) t WHERE relid = ANY (ancestor_ids) LIMIT 1) AS published
      LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = relid
      WHERE pubdelete AND (identity = '{}'
        OR relreplident = 'f' AND to_jsonb(r) ->> 'prattrs' IS NOT NULL
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND CASE
          WHEN attname <> ALL (identity) THEN strpos(to_jsonb(r) ->> 'prqual', ':varattno ' || attnum || ' ') > 0
          WHEN to_jsonb(r) ->> 'prattrs' IS NOT NULL OR CAST(current_setting('server_version_num') AS int) >= 180000
            THEN numbers !~ ('\\m' || attnum || '\\M') END))
      LIMIT 1
      """;

  private PostgresqlUndoLimits() {}

  /**
   * Returns a conjunct that fails after a domain or a partition has gained or lost a constraint.
   */
  static String readValidityConjunct(Connection connection, List<String> tableOids)
      throws SQLException {
    List<String> domainOids =
        Queries.queryStrings(
            connection,
            TYPES_SQL
                + "SELECT oid FROM pg_type WHERE oid = ANY (ARRAY(TABLE part)) AND typtype = 'd' ORDER BY 1",
            tableOids.get(0));
    if (domainOids.isEmpty() && tableOids.size() == 1) {
      return "";
    }
    String sql =
        "(SELECT coalesce(sum(CAST(oid AS bigint)), 0) FROM pg_catalog.pg_constraint WHERE contypid = ANY ('{%s}') OR conrelid = ANY ('{%s}'))"
            .formatted(
                String.join(",", domainOids),
                String.join(",", tableOids.subList(1, tableOids.size())));
    return " AND " + sql + " = " + Queries.queryString(connection, "SELECT " + sql);
  }

  static UndoLimits readLimits(Connection connection, String oid) throws SQLException {
    List<String> publications = Queries.queryStrings(connection, PUBLICATIONS_SQL, oid);
    return new UndoLimits(
        !Queries.queryStrings(connection, UNCERTAIN_CONSTRAINTS_SQL, oid).isEmpty(),
        publications.isEmpty()
            ? null
            : "an undo deletes rows, which publication %s forbids with the table's REPLICA IDENTITY"
                .formatted(publications.get(0)));
  }
}
