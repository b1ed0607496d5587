package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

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

  /** The constraints {@code k} of a table, its partitions and its domains. */
  private static final String CONSTRAINT_SCOPE_SQL =
      """
      WHERE (contypid = ANY (ARRAY(TABLE part))
          OR conrelid = ANY (id || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(id))))
        AND contype IN ('c', 'n') AND (conrelid = id OR coninhcount = 0)
      """;

  /**
   * The constraints that an existing row may violate. A stored function may have been replaced, or
   * read rows that have changed. Row images cover the other cases of the table's own checks.
   */
  private static final String UNCERTAIN_CONSTRAINTS_SQL =
      TYPES_SQL
          + "SELECT conname FROM target, pg_constraint k "
          + CONSTRAINT_SCOPE_SQL
          + """
          AND ((conrelid <> id OR contype = 'n') AND NOT convalidated
            OR EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
              WHERE classid = k.tableoid AND objid = k.oid AND refclassid = p.tableoid
                AND (provolatile <> 'i' OR probin IS NULL) OFFSET 0))
          """;

  /**
   * Each function or keyword of a check that is not immutable. {@code pg_depend} omits built-in
   * functions, so they come from the parse tree, in which the keywords are numbered.
   */
  private static final String MUTABLE_INPUTS_SQL =
      TYPES_SQL
          + """
          SELECT conname, is_own, expression, name, is_built_in
          FROM (SELECT conname, conrelid = id AS is_own, pg_get_expr(conbin, conrelid) AS expression,
              CAST(conbin AS text) AS tree
            FROM target, pg_constraint k %s OFFSET 0) AS k,
          LATERAL (
            SELECT CAST(proname AS text), oid < 16384 FROM pg_proc WHERE provolatile <> 'i' AND oid = ANY (ARRAY(
              SELECT CAST(found[1] AS oid) FROM regexp_matches(tree, 'funcid (\\d+)', 'g') AS found))
            UNION ALL
            SELECT unnest(ARRAY(
              SELECT CASE WHEN found[1] IN ('0', '3', '4', '7', '8') THEN 'now'
                WHEN found[1] IN ('1', '2', '5', '6') THEN 'the time of day' ELSE 'a name of the session' END
              FROM regexp_matches(tree, 'SQLVALUEFUNCTION :op (\\d+)', 'g') AS found)), true
          ) AS input (name, is_built_in)
          ORDER BY conname, name
          """
              .formatted(CONSTRAINT_SCOPE_SQL);

  /** These are not immutable only because they accept every type, or convert {@code money}. */
  private static final Pattern CONVERSION =
      Pattern.compile(
          "concat(_ws)?|textanycat|anytextcat|array_to_(string|json)|format|to_jsonb?|jsonb?_build_(array|object)|pg_column_size|money|numeric");

  /** These depend on the clock, or on the time zone, which the undo takes from its branch. */
  private static final Pattern TIME_FUNCTION =
      Pattern.compile(
          "now|(clock|statement|transaction)_timestamp|age|extract|time|(date|timestamp|timestamptz|interval)(_\\w+)?");

  /** A function or a keyword in a check. {@code isOwn} is false for a domain or a partition. */
  record MutableInput(
      String checkName, boolean isOwn, String expression, String name, boolean isBuiltIn) {
    boolean isPermitted() {
      return (isBuiltIn && CONVERSION.matcher(name).matches())
          || (isEvaluatedInImage() && new ClockCheck(expression).isPredictable());
    }

    boolean isEvaluatedInImage() {
      return isOwn && isBuiltIn && TIME_FUNCTION.matcher(name).matches();
    }
  }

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

  static UndoLimits readLimits(
      Connection connection, List<String> tableOids, List<MutableInput> inputs)
      throws SQLException {
    // Read first, so that DDL before the next query makes the condition false.
    String deleteCondition = readPublicationCondition(connection, tableOids);
    String oid = tableOids.get(0);
    List<String> publications = Queries.queryStrings(connection, PUBLICATIONS_SQL, oid);
    Map<String, String> mutableChecks = new TreeMap<>();
    inputs.stream()
        .filter(input -> !input.isPermitted())
        .forEach(input -> mutableChecks.putIfAbsent(input.checkName, input.name));
    Set<String> uncertainNames =
        new TreeSet<>(Queries.queryStrings(connection, UNCERTAIN_CONSTRAINTS_SQL, oid));
    uncertainNames.addAll(mutableChecks.keySet());
    return new UndoLimits(
        List.copyOf(uncertainNames),
        mutableChecks,
        inputs.stream().anyMatch(MutableInput::isEvaluatedInImage),
        publications.isEmpty()
            ? null
            : "an undo deletes rows, which publication %s forbids with the table's REPLICA IDENTITY"
                .formatted(publications.get(0)),
        deleteCondition);
  }

  /** Returns what an old row must satisfy, in the branch's time zone, for a later undo. */
  static List<String> listTimeConditions(List<MutableInput> inputs) {
    return inputs.stream()
        .filter(MutableInput::isEvaluatedInImage)
        .map(MutableInput::expression)
        .distinct()
        .map(expression -> new ClockCheck(expression).formatCondition())
        .toList();
  }

  static List<MutableInput> readMutableInputs(Connection connection, String oid)
      throws SQLException {
    return CatalogQueries.queryRows(
        connection,
        MUTABLE_INPUTS_SQL,
        row ->
            new MutableInput(
                row.getString(1),
                row.getBoolean(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5)),
        oid);
  }

  /**
   * No lock of a write blocks the DDL of a publication, so each insert or its commit evaluates
   * this.
   */
  private static String readPublicationCondition(Connection connection, List<String> tableOids)
      throws SQLException {
    if (Queries.queryStrings(connection, "SELECT oid FROM pg_catalog.pg_publication").isEmpty()) {
      return UndoLimits.NO_PUBLICATION_SQL;
    }
    String sql =
        """
      pg_catalog.hashtext(pg_catalog.concat(ARRAY(SELECT xmin FROM pg_catalog.pg_publication ORDER BY oid),
        ARRAY(SELECT oid FROM pg_catalog.pg_publication_rel WHERE prrelid = ANY ('%1$s') ORDER BY 1),
        ARRAY(SELECT (relreplident, CAST(pg_catalog.pg_get_replica_identity_index(oid) AS oid))
          FROM pg_catalog.pg_class WHERE oid = ANY ('%1$s') ORDER BY oid)%2$s))\
      """
            .formatted(
                "{" + String.join(",", tableOids) + "}",
                connection.getMetaData().getDatabaseMajorVersion() < 15
                    ? ""
                    : ", ARRAY(SELECT oid FROM pg_catalog.pg_publication_namespace ORDER BY 1)");
    return sql + " = " + Queries.queryString(connection, "SELECT " + sql);
  }
}
