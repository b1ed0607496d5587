package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fingerprint of a table's rows in {@code pg_catalog}.
 *
 * @param tableOids of the table and its partitions
 * @param lockSql takes the table lock of a write
 * @param dependencySql further conjuncts, on objects whose DDL leaves plans valid
 * @param writingDefaultFunctions the functions that may write and that a column default calls
 */
record PostgresqlValidity(
    String oid,
    List<String> tableOids,
    String lockSql,
    String sql,
    String dependencySql,
    boolean isProtectedByLock,
    List<String> writingDefaultFunctions,
    List<ImplicitCall> implicitCalls)
    implements ValidityCondition {

  /**
   * A foreign key counts by the internal triggers on both of its tables. Arrays take half the
   * planning time of sums.
   */
  private static final String FINGERPRINT_SQL =
      """
      ARRAY(SELECT oid FROM pg_catalog.pg_trigger WHERE tgrelid IN (%2$s) AND tgenabled <> 'D' ORDER BY 1),
      ARRAY(SELECT indexrelid FROM pg_catalog.pg_index
        WHERE indrelid = '%1$s' AND (indisunique OR indisexclusion) ORDER BY 1),
      ARRAY(SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid = '%1$s' AND attnum > '0' ORDER BY attnum),
      (SELECT (oid, relhasrules, relhassubclass, relrowsecurity, relchecks)
        FROM pg_catalog.pg_class WHERE oid = CAST(CAST(%3$s AS regclass) AS oid))
      """;

  private static final String PARTITION_FINGERPRINT_SQL =
      """
      , ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent IN (%2$s) ORDER BY 1)
      """;

  /**
   * The domains of a table's columns, and the functions of their defaults and its defaults,
   * constraints and triggers.
   */
  private static final String DEPENDENCIES_SQL =
      """
      WITH column_domain AS (
        SELECT t.oid, t.xmin AS version FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        WHERE attrelid = CAST(? AS oid) AND typtype = 'd')
      SELECT 'pg_type', oid, CAST(version AS text), NULL FROM column_domain
      UNION
      SELECT 'pg_proc', routine.oid, CAST(routine.xmin AS text),
        CASE WHEN class_id <> 'pg_constraint'::regclass AND %s THEN proname END
      FROM (SELECT 'pg_type'::regclass, oid FROM column_domain UNION ALL
          SELECT 'pg_attrdef'::regclass, oid FROM pg_attrdef WHERE adrelid = CAST(? AS oid) UNION ALL
          SELECT 'pg_constraint'::regclass, oid FROM pg_constraint WHERE conrelid = CAST(? AS oid) UNION ALL
          SELECT 'pg_trigger'::regclass, oid FROM pg_trigger WHERE tgrelid = CAST(? AS oid)
        ) AS expression (class_id, object_id)
      JOIN pg_depend ON classid = class_id AND objid = object_id
      JOIN pg_proc routine ON refclassid = 'pg_proc'::regclass AND routine.oid = refobjid
      """
          .formatted(PostgresqlStoredCode.MAY_WRITE_SQL);

  private record Dependency(String condition, @Nullable String writingFunction) {}

  static PostgresqlValidity readCondition(
      Connection connection, String oid, PostgresqlImplicitCalls implicitCalls)
      throws SQLException {
    List<String> partitionOids =
        Queries.queryStrings(
            connection, "SELECT CAST(relid AS oid) FROM pg_partition_tree(CAST(? AS oid))", oid);
    List<String> names =
        Queries.queryStrings(
            connection,
            """
            SELECT unnest(ARRAY[name, quote_literal(name),
              (SELECT coalesce(min(quote_ident(attname)), '') FROM pg_attribute
               WHERE NOT has_table_privilege(oid, 'INSERT, UPDATE, DELETE')
                 AND attrelid = oid AND attnum > 0 AND attgenerated = '' AND attidentity <> 'a'
                 AND has_column_privilege(oid, attnum, 'UPDATE'))])
            FROM pg_class, format('%s.%I', CAST(relnamespace AS regnamespace), relname) AS name
            WHERE oid = CAST(? AS oid)
            """,
            oid);
    String tableSql = names.get(0);
    String nameLiteral = names.get(1);
    // A privilege on columns does not permit LOCK TABLE. Planning an update takes the same locks.
    String lockSql =
        names.get(2).isEmpty()
            ? "LOCK TABLE " + tableSql + " IN ROW EXCLUSIVE MODE"
            : "EXPLAIN UPDATE %s SET %2$s = %2$s".formatted(tableSql, names.get(2));
    List<String> tableOids = partitionOids.isEmpty() ? List.of(oid) : partitionOids;
    String fingerprint =
        ("pg_catalog.hashtext(pg_catalog.concat("
                + FINGERPRINT_SQL
                + (partitionOids.isEmpty() ? "" : PARTITION_FINGERPRINT_SQL)
                + "))")
            .formatted(oid, formatList(tableOids), nameLiteral);
    String condition =
        fingerprint + " = " + Queries.queryString(connection, "SELECT " + fingerprint);
    List<Dependency> dependencies =
        Queries.queryRows(
            connection,
            DEPENDENCIES_SQL,
            row ->
                new Dependency(
                    " AND (SELECT xmin = '%s' FROM pg_catalog.%s WHERE oid = %s)"
                        .formatted(row.getString(3), row.getString(1), row.getString(2)),
                    implicitCalls
                            .readerVersions()
                            .contains(row.getString(2) + ":" + row.getString(3))
                        ? null
                        : row.getString(4)),
            oid,
            oid,
            oid,
            oid);
    return new PostgresqlValidity(
        oid,
        tableOids,
        lockSql,
        condition,
        dependencies.stream().map(Dependency::condition).collect(Collectors.joining()),
        partitionOids.isEmpty(),
        dependencies.stream().map(Dependency::writingFunction).filter(Objects::nonNull).toList(),
        implicitCalls.calls());
  }

  @Override
  public List<ImplicitCall> getImplicitCalls() {
    return implicitCalls;
  }

  @Override
  public String getLockSql() {
    return lockSql;
  }

  @Override
  public String formatRowCondition(String qualifier) {
    return qualifier + "tableoid IN (" + formatList(tableOids) + ")";
  }

  private static String formatList(List<String> oids) {
    return "'" + String.join("', '", oids) + "'";
  }

  @Override
  public String formatSql() {
    return sql + dependencySql;
  }

  /**
   * The literal 'now' is converted when the statement is analyzed, which the server repeats after
   * DDL on a table that a regclass constant names. Within one transaction it would not change. As
   * dynamic SQL, the catalog query costs nothing while it is skipped.
   */
  @Override
  public String formatStampedCheck(Assertion assertion, boolean isUnqualified) {
    String condition =
        """
        CASE WHEN CAST('now' AS timestamptz) = nullif(?, pg_catalog.now()) THEN true
          ELSE pg_catalog.query_to_xml($quorate$SELECT %s$quorate$, false, true, '') IS NOT NULL END%s%s\
        """
            .formatted(
                assertion.template().formatSql(sql),
                dependencySql,
                isUnqualified ? " AND pg_catalog.pg_table_is_visible('" + oid + "')" : "");
    return "SELECT CAST('now' AS timestamptz), 'now' = pg_catalog.now(), "
        + assertion.template().formatSql(condition)
        + tableOids.stream()
            .map(id -> "CAST('" + id + "' AS regclass)")
            .collect(Collectors.joining(", ", ", ARRAY[", "] IS NULL"));
  }
}
