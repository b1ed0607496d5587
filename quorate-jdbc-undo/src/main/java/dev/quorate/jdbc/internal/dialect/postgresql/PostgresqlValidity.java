package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.product.Queries;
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
 * @param checkPrefix a call of {@code quorate_check_table}, up to its last argument
 * @param epoch the {@link SchemaEpoch} before the definition was read, if there is one
 * @param dependencySql further conjuncts, on objects whose DDL leaves plans valid
 * @param detailSql further conjuncts that a write can carry, on what the fingerprint omits
 * @param writingDefaultFunctions the functions that may write and that a column default calls
 */
record PostgresqlValidity(
    String oid,
    List<String> tableOids,
    String lockSql,
    String sql,
    String checkPrefix,
    @Nullable String epoch,
    String dependencySql,
    String detailSql,
    boolean isProtectedByLock,
    List<String> writingDefaultFunctions,
    List<ImplicitCall> implicitCalls)
    implements ValidityCondition {

  /**
   * A table's triggers, the domains of its columns, and the functions of their defaults and of its
   * defaults, constraints and triggers.
   */
  private static final String DEPENDENCIES_SQL =
      """
      WITH column_domain AS (
        SELECT t.oid, t.xmin AS version FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        WHERE attrelid = CAST(? AS oid) AND typtype = 'd')
      SELECT 'pg_type', oid, CAST(version AS text), NULL FROM column_domain
      UNION
      SELECT 'pg_trigger', oid, CAST(xmin AS text), NULL FROM pg_trigger
      WHERE tgrelid = CAST(? AS oid) AND NOT tgisinternal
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

  /**
   * The fingerprint counts the checks, and a replaced one has a new oid. It also omits FORCE ROW
   * LEVEL SECURITY, and SET UNLOGGED, after which a table is not publishable. Instances of earlier
   * releases share its function, so it cannot change.
   */
  private static final String DETAIL_CONJUNCTS_SQL =
      """
      SELECT format(' AND pg_catalog.pg_describe_object(%L, %L, 0) IS NOT NULL', tableoid, oid)
      FROM pg_constraint WHERE conrelid = CAST(? AS oid) AND contype = 'c'
      UNION ALL
      SELECT format(' AND NOT pg_catalog.row_security_active(CAST(%L AS oid))', oid)
      FROM pg_class WHERE oid = CAST(? AS oid) AND relrowsecurity AND NOT row_security_active(oid)
      UNION ALL
      SELECT format(' AND pg_catalog.pg_relation_is_publishable(CAST(CAST(%L AS oid) AS regclass))', id)
      FROM unnest(CAST(? AS oid[])) AS id WHERE pg_relation_is_publishable(id)
      ORDER BY 1
      """;

  /** The enum types of a table's columns, also those behind domains and arrays. */
  private static final String ENUM_TYPES_SQL =
      """
      WITH RECURSIVE used (id) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = CAST(? AS oid) AND attnum > 0
        UNION SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE typelem END FROM used JOIN pg_type ON oid = id)
      SELECT id FROM used JOIN pg_type ON oid = id AND typtype = 'e' ORDER BY id
      """;

  private record Dependency(String condition, @Nullable String writingFunction) {}

  static PostgresqlValidity readCondition(
      Connection connection,
      String oid,
      PostgresqlImplicitCalls implicitCalls,
      String checkFunction,
      @Nullable String epoch)
      throws SQLException {
    List<String> partitionOids =
        Queries.queryStrings(
            connection,
            "SELECT CAST(relid AS oid) FROM pg_partition_tree(CAST(? AS oid)) ORDER BY level",
            oid);
    List<String> names =
        Queries.queryStrings(
            connection,
            """
            SELECT unnest(ARRAY[name,
              (SELECT coalesce(min(quote_ident(attname)), '') FROM pg_attribute
               WHERE NOT has_table_privilege(oid, 'INSERT, UPDATE, DELETE')
                 AND attrelid = oid AND attnum > 0 AND attgenerated = '' AND attidentity <> 'a'
                 AND has_column_privilege(oid, attnum, 'UPDATE'))])
            FROM pg_class, format('%s.%I', CAST(relnamespace AS regnamespace), relname) AS name
            WHERE oid = CAST(? AS oid)
            """,
            oid);
    String tableSql = names.get(0);

    // A privilege on columns does not permit LOCK TABLE. Planning an update takes the same locks.
    String lockSql =
        names.get(1).isEmpty()
            ? "LOCK TABLE " + tableSql + " IN ROW EXCLUSIVE MODE"
            : "EXPLAIN UPDATE %s SET %2$s = %2$s".formatted(tableSql, names.get(1));
    List<String> tableOids = partitionOids.isEmpty() ? List.of(oid) : partitionOids;
    String fingerprintSql =
        PostgresqlFunctions.FINGERPRINT_FORMAT.formatted(
            "CAST('{" + String.join(",", tableOids) + "}' AS oid[])");
    String fingerprint = Queries.queryString(connection, "SELECT " + fingerprintSql);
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
            oid,
            oid);
    return new PostgresqlValidity(
        oid,
        tableOids,
        lockSql,
        fingerprintSql + " = " + fingerprint,
        "%s(%s, '%s', ".formatted(checkFunction, formatRelations(tableOids), fingerprint),
        epoch,
        dependencies.stream().map(Dependency::condition).collect(Collectors.joining())
            + readIndexCondition(connection, tableOids)
            + PostgresqlUndoLimits.readValidityConjunct(connection, tableOids),
        String.join(
                "",
                Queries.queryStrings(
                    connection,
                    DETAIL_CONJUNCTS_SQL,
                    oid,
                    oid,
                    "{" + String.join(",", tableOids) + "}"))
            + readEnumCondition(connection, oid),
        partitionOids.isEmpty(),
        dependencies.stream().map(Dependency::writingFunction).filter(Objects::nonNull).toList(),
        implicitCalls.calls());
  }

  /** Returns a conjunct on the labels of the table's enum types, which undo records identify. */
  private static String readEnumCondition(Connection connection, String oid) throws SQLException {
    List<String> typeOids = Queries.queryStrings(connection, ENUM_TYPES_SQL, oid);
    if (typeOids.isEmpty()) {
      return "";
    }
    String sql =
        "(SELECT coalesce(sum(pg_catalog.hashtext(pg_catalog.concat(oid, enumlabel))), 0) FROM pg_catalog.pg_enum WHERE enumtypid IN (%s))"
            .formatted(formatList(typeOids));
    return " AND " + sql + " = " + Queries.queryString(connection, "SELECT " + sql);
  }

  /**
   * Returns a conjunct on the unique indexes that are invalid or of partitions, if one is needed.
   */
  private static String readIndexCondition(Connection connection, List<String> tableOids)
      throws SQLException {
    String sql =
        "(SELECT coalesce(sum(CAST(indexrelid AS bigint)), 0) FROM pg_catalog.pg_index WHERE indrelid IN (%s) AND (indisunique OR indisexclusion) AND (indrelid <> '%s' OR NOT indisvalid))"
            .formatted(formatList(tableOids), tableOids.get(0));
    String sum = Queries.queryString(connection, "SELECT " + sql);
    return tableOids.size() == 1 && sum.equals("0") ? "" : " AND " + sql + " = " + sum;
  }

  @Override
  public List<ImplicitCall> getImplicitCalls() {
    return implicitCalls;
  }

  @Override
  public String getObjectId() {
    return oid;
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
    return "'" + (oids.size() == 1 ? oids.get(0) : String.join("', '", oids)) + "'";
  }

  @Override
  public String formatSql() {
    return sql + dependencySql + detailSql;
  }

  @Override
  public String formatCheck(boolean isUnqualified) {
    return SchemaEpoch.formatShortcut(epoch, checkPrefix + isUnqualified + ")")
        + formatRuntimeConjuncts(isUnqualified);
  }

  @Override
  public boolean canCheckInWrite() {
    return isProtectedByLock && dependencySql.isEmpty();
  }

  /**
   * The literal 'now' is converted when the statement is analyzed, which the server repeats after
   * DDL on a table that a regclass constant names. Within one transaction it would not change. The
   * comment gives each definition its own statement.
   */
  @Override
  public String formatStampQuery(Assertion assertion, boolean isUnqualified) {
    return "SELECT nullif('now', pg_catalog.now()), %s /* %s */"
        .formatted(
            assertion
                .template()
                .formatSql(
                    formatRelations(tableOids)
                        + " IS NOT NULL"
                        + formatRuntimeConjuncts(isUnqualified)),
            sql.hashCode());
  }

  private String formatRuntimeConjuncts(boolean isUnqualified) {
    return dependencySql
        + detailSql
        + (isUnqualified ? " AND pg_catalog.pg_table_is_visible('" + oid + "')" : "");
  }

  /** A plan depends on each element of a constructor, but not on those of an array literal. */
  private static String formatRelations(List<String> oids) {
    return "CAST(ARRAY[" + formatList(oids) + "] AS regclass[])";
  }
}
