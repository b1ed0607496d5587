package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.ImplicitCall;
import dev.quorate.jdbc.dialect.TableName;
import dev.quorate.jdbc.dialect.postgresql.CallGraph.Routine;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All implicit calls of a database, which usually has none. See journal/implicit-calls.md.
 *
 * @param conditionSql is false once DDL may have added a call
 */
record PostgresqlImplicitCalls(List<ImplicitCall> calls, String conditionSql, long loadStartNanos) {
  /** Triggers and column defaults are part of a table's definition. */
  private static final String USES_SQL =
      """
      FROM pg_catalog.pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384
        AND classid NOT IN ('pg_trigger'::regclass, 'pg_attrdef'::regclass)\
      """;

  /** A further use of the same function, as by a temporary table, does not change it. */
  private static final String FINGERPRINT_SQL =
      "(SELECT coalesce(sum(DISTINCT CAST(refobjid AS bigint)), 0) " + USES_SQL + ")";

  /** A function of a row can be called like a column, as {@code alias.function}. */
  private static final String TAKES_ROW_SQL =
      """
      (pronargs - pronargdefaults <= 1
        AND (SELECT typtype IN ('c', 'p') FROM pg_catalog.pg_type WHERE oid = proargtypes[0]))\
      """;

  private static final String IS_ROOT_SQL =
      """
      oid >= 16384 AND (oid IN (SELECT refobjid %s) OR %s OR (provolatile <> 'v' AND oid IN
        (SELECT refobjid FROM pg_depend
         WHERE refclassid = 'pg_proc'::regclass AND classid = 'pg_attrdef'::regclass)))
      """
          .formatted(USES_SQL, TAKES_ROW_SQL);

  /**
   * The objects that use a function, at any depth. The recursion leads from an object to its users,
   * and from a constraint, default, policy, rule or partition to its owner. A volatile function in
   * a default is left to {@link PostgresqlValidity}.
   */
  private static final String USERS_SQL =
      """
      WITH RECURSIVE node (class_id, id, needs_write) AS (
        SELECT CAST('pg_proc'::regclass AS oid), CAST(? AS oid), false
        UNION
        SELECT next.* FROM node, LATERAL (
          SELECT classid, objid, classid = 'pg_class'::regclass FROM pg_depend
          WHERE refclassid = class_id AND refobjid = id AND NOT needs_write
            AND CASE
              WHEN class_id = 'pg_class'::regclass
                THEN classid IN ('pg_policy'::regclass, 'pg_rewrite'::regclass)
              WHEN class_id <> 'pg_proc'::regclass THEN true
              WHEN classid IN ('pg_attrdef'::regclass, 'pg_type'::regclass)
                THEN (SELECT provolatile <> 'v' FROM pg_proc WHERE oid = id)
              ELSE classid <> 'pg_proc'::regclass OR (SELECT prokind = 'a' FROM pg_proc WHERE oid = objid)
            END
          UNION ALL
          SELECT refclassid, refobjid, refclassid = 'pg_class'::regclass
            AND (needs_write OR class_id IN ('pg_constraint'::regclass, 'pg_attrdef'::regclass))
          FROM pg_depend WHERE classid = class_id AND objid = id AND deptype IN ('a', 'i')
            AND class_id = ANY ('{pg_constraint, pg_attrdef, pg_policy, pg_rewrite, pg_class}'::regclass[])
        ) AS next)
      SELECT format('(%%s, %%s)', class_id, id) AS address, needs_write,
        CAST(CAST(class_id AS regclass) AS text) AS catalog_name,
        pg_describe_object(class_id, id, 0) AS description,
        (SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = id),
        CASE class_id
          WHEN 'pg_class'::regclass THEN (SELECT relname FROM pg_class WHERE oid = id)
          WHEN 'pg_type'::regclass THEN (SELECT typname FROM pg_type WHERE oid = id)
          WHEN 'pg_operator'::regclass THEN (SELECT oprname FROM pg_operator WHERE oid = id)
          WHEN 'pg_cast'::regclass THEN ''
          WHEN 'pg_proc'::regclass
            THEN (SELECT proname FROM pg_proc WHERE oid = id AND (oid <> CAST(? AS oid) OR %s))
        END AS name,
        (SELECT sum(CAST(objid AS bigint)) FROM pg_depend
         WHERE refclassid = class_id AND refobjid = id) AS user_sum
      FROM node
      """
          .formatted(TAKES_ROW_SQL);

  /** Keywords such as IN, BETWEEN and LIKE also call these operators. */
  private static final Pattern KEYWORD_OPERATOR = Pattern.compile("=|<>|[<>]=?|!?~~?\\*?");

  private record User(
      String address, long userSum, String description, ImplicitCall.@Nullable Cause cause) {}

  static PostgresqlImplicitCalls loadCalls(Connection connection) throws SQLException {
    long startNanos = System.nanoTime();
    // Read first, so that DDL during the other queries makes the condition false.
    String condition =
        Queries.queryRows(
                connection,
                "SELECT " + FINGERPRINT_SQL + ", max(oid) FROM pg_proc",
                row ->
                    "%s = %s AND NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid > '%s' AND %s)"
                        .formatted(
                            FINGERPRINT_SQL, row.getString(1), row.getString(2), TAKES_ROW_SQL))
            .get(0);
    CallGraph graph = new CallGraph(connection, IS_ROOT_SQL);
    List<ImplicitCall> calls = new ArrayList<>();
    Map<String, Long> userSums = new HashMap<>();
    for (Routine root : graph.getRoots()) {
      Set<String> writerNames = graph.findWriterNames(root);
      if (writerNames.isEmpty()) {
        continue;
      }
      for (User user :
          Queries.queryRows(
              connection, USERS_SQL, PostgresqlImplicitCalls::mapUser, root.oid(), root.oid())) {
        ImplicitCall.Cause cause = user.cause;
        if (cause != null) {
          calls.add(new ImplicitCall(root.name(), writerNames, user.description, cause));
        }
        if (!(cause instanceof ImplicitCall.Write)) {
          userSums.put(user.address, user.userSum);
        }
      }
    }
    return new PostgresqlImplicitCalls(
        List.copyOf(calls),
        condition
            + formatSumCondition("CAST(xmin AS text)", "pg_proc", "oid", graph.getVersions())
            + formatSumCondition("objid", "pg_depend", "(refclassid, refobjid)", userSums),
        startNanos);
  }

  private static String formatSumCondition(
      String valueSql, String catalogName, String keySql, Map<String, Long> sumsByKey) {
    return sumsByKey.isEmpty()
        ? ""
        : " AND (SELECT coalesce(sum(CAST(%s AS bigint)), 0) FROM pg_catalog.%s WHERE %s IN (%s)) = %d"
            .formatted(
                valueSql,
                catalogName,
                keySql,
                String.join(", ", sumsByKey.keySet()),
                sumsByKey.values().stream().mapToLong(Long::longValue).sum());
  }

  private static User mapUser(ResultSet row) throws SQLException {
    String name = row.getString("name");
    return new User(
        row.getString("address"),
        row.getLong("user_sum"),
        row.getString("description"),
        name == null ? null : createCause(row, name));
  }

  private static ImplicitCall.Cause createCause(ResultSet row, String name) throws SQLException {
    String catalogName = row.getString("catalog_name");
    if (catalogName.equals("pg_class")) {
      return row.getBoolean("needs_write")
          ? new ImplicitCall.Write(new TableName(row.getString("nspname"), name))
          : new ImplicitCall.Read(name);
    }
    String word = "(?<![\\w$])" + Pattern.quote(name.replace("\"", "\"\"")) + "(?![\\w$])";
    String regex =
        switch (catalogName) {
          case "pg_type" -> word;
          case "pg_proc" -> "\\.\\s*\"?" + word + "|" + word + "\"?\\s*\\(";
          // The empty pattern, which a cast has too, occurs in every statement.
          default -> KEYWORD_OPERATOR.matcher(name).matches() ? "" : Pattern.quote(name);
        };
    return new ImplicitCall.Text(Pattern.compile(regex, Pattern.CASE_INSENSITIVE));
  }
}
