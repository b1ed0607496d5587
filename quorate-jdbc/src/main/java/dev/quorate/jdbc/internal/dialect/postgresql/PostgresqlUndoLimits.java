package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the constraints and publications under which the server can reject a table's undo. */
final class PostgresqlUndoLimits {
  /**
   * The constraints of a table, of its partitions, and of the domains at any depth of its columns.
   * {@code operand} is a domain's VALUE. {@code prefix} and {@code suffix} confine an expression to
   * the rows of a partition, or apply it to each element of an array.
   */
  private static final String CONSTRAINTS_SQL =
      """
      WITH RECURSIVE target AS (SELECT CAST(? AS oid) AS id),
      part (type_id, domain_ids, operand, prefix, suffix) AS (
        SELECT atttypid, CAST('{}' AS oid[]), quote_ident(attname) COLLATE "C", '' COLLATE "C", '' COLLATE "C"
        FROM pg_attribute, target WHERE attrelid = id AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT child.* FROM part JOIN pg_type t ON t.oid = type_id AND type_id >= 16384, LATERAL (
          SELECT typbasetype, domain_ids || t.oid, operand, prefix, suffix WHERE typtype = 'd'
          UNION ALL
          SELECT atttypid, '{}', format('(%s).%I', operand, attname), prefix, suffix
          FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
          UNION ALL
          SELECT typelem, '{}', 'quorate_element', prefix || '(SELECT bool_and(',
            format(') FROM (SELECT unnest(%s) AS quorate_element) AS elements)', operand) || suffix
          WHERE typtype = 'b' AND typcategory = 'A') AS child),
      applied AS (
        SELECT k.oid, contype, convalidated, conbin, conrelid, conkey, prefix, suffix,
          (SELECT format('CAST(%s AS %s.%I)', operand, CAST(typnamespace AS regnamespace), typname)
           FROM pg_type WHERE oid = type_id AND typtype <> 'd') AS operand
        FROM part JOIN pg_constraint k ON contypid = ANY (domain_ids)
        UNION ALL
        SELECT k.oid, contype, convalidated, conbin, conrelid, conkey,
          coalesce('CASE WHEN ' || bound || ' THEN ', ''), CASE WHEN bound IS NULL THEN '' ELSE ' END' END, 'VALUE'
        FROM target JOIN pg_constraint k
            ON conrelid = ANY (id || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(id))),
          pg_get_partition_constraintdef(nullif(conrelid, id)) AS bound
        WHERE conrelid = id OR coninhcount = 0)
      """;

  /** The text of a tsquery omits some parentheses. */
  private static final String CHECKS_SQL =
      CONSTRAINTS_SQL
          + """
          SELECT pg_get_expr(conbin, conrelid), convalidated, operand, prefix, suffix
          FROM applied WHERE contype = 'c' AND operand IS NOT NULL
          UNION ALL
          SELECT format('num_nulls(%I) = 0', attname), false, operand, prefix, suffix
          FROM applied JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1]
          WHERE contype = 'n' AND NOT convalidated
          UNION ALL
          SELECT format('CAST(CAST(%1$I AS text) AS %2$s) = %1$I', attname, CAST(atttypid AS regtype)), false, 'VALUE', '', ''
          FROM target, pg_attribute JOIN pg_type t ON t.oid = atttypid
          WHERE attrelid = id AND ARRAY[t.oid, typbasetype] && CAST('{tsquery, _tsquery}'::regtype[] AS oid[])
          """;

  /** Such a function may read rows that have changed since the check passed. */
  private static final String MUTABLE_FUNCTIONS_SQL =
      CONSTRAINTS_SQL
          + """
          SELECT proname FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
          WHERE classid = CAST('pg_constraint' AS regclass) AND objid = ANY (ARRAY(SELECT oid FROM applied))
            AND refclassid = CAST('pg_proc' AS regclass) AND provolatile <> 'i'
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

  private static final Pattern CLOCK =
      Pattern.compile(
          "\\b((now|(clock|statement|transaction)_timestamp)\\(\\)|CURRENT_(TIMESTAMP|DATE)|LOCALTIMESTAMP)(\\(\\d\\))*");

  /** Also matches quoted text, without a group. */
  private static final Pattern DOMAIN_VALUE = Pattern.compile("'[^']*'|\"[^\"]*\"|\\b(VALUE)\\b");

  private record Check(
      String expression, boolean isValidated, String operand, String prefix, String suffix) {
    String formatCondition(String sql) {
      return prefix
          + DOMAIN_VALUE
              .matcher(sql)
              .replaceAll(
                  match -> match.group(1) == null ? "$0" : Matcher.quoteReplacement(operand))
          + suffix;
    }
  }

  private PostgresqlUndoLimits() {}

  /** Returns what an existing row must satisfy for an undo, which may come at any later time. */
  static Set<String> readRestoreConditions(Connection connection, String oid) throws SQLException {
    Set<String> conditions = new TreeSet<>();
    Queries.RowMapper<Check> mapper =
        row ->
            new Check(
                row.getString(1),
                row.getBoolean(2),
                row.getString(3),
                row.getString(4),
                row.getString(5));
    // The expression of a concurrently dropped table is NULL.
    String sql =
        "SELECT * FROM (" + CHECKS_SQL + ") AS checks (expression) WHERE expression IS NOT NULL";
    for (Check check : Queries.queryRows(connection, sql, mapper, oid)) {
      if (!check.isValidated) {
        conditions.add(check.formatCondition(check.expression));
      }
      String laterExpression =
          CLOCK
              .matcher(check.expression)
              .replaceAll("($0 + interval '100 years')")
              .replace("CURRENT_DATE + interval '100 years'", "CURRENT_DATE + 36500");
      if (!laterExpression.equals(check.expression)) {
        conditions.add(check.formatCondition(laterExpression));
      }
    }
    return conditions;
  }

  /**
   * Returns a conjunct that fails after a domain or a partition has gained or lost a constraint.
   */
  static String readValidityConjunct(Connection connection, List<String> tableOids)
      throws SQLException {
    List<String> domainOids =
        Queries.queryStrings(
            connection,
            CONSTRAINTS_SQL + "SELECT DISTINCT unnest(domain_ids) FROM part ORDER BY 1",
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
        !Queries.queryStrings(connection, MUTABLE_FUNCTIONS_SQL, oid).isEmpty(),
        publications.isEmpty()
            ? null
            : "an undo deletes rows, which publication %s forbids with the table's REPLICA IDENTITY"
                .formatted(publications.get(0)));
  }
}
