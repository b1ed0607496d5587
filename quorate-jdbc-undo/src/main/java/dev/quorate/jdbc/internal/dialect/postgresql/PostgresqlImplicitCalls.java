package dev.quorate.jdbc.internal.dialect.postgresql;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.postgresql.CallGraph.Routine;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All implicit calls of a database, which usually has none. See
 * journal/decisions/migrations/implicit-calls.md.
 *
 * @param readerVersions the versions of the functions that reach no writer
 * @param conditionSql is false once DDL may have added a call
 * @param recognizesParseTrees the result of {@link ParseTrees#recognizesFormat}
 */
record PostgresqlImplicitCalls(
    List<ImplicitCall> calls,
    Set<String> readerVersions,
    String conditionSql,
    boolean recognizesParseTrees) {
  /** Also changes when row security is enabled for a table with a policy. */
  static final String POLICY_HASH_SQL =
      """
      (SELECT coalesce(sum(hashtext(concat(xmin,
        (SELECT (relrowsecurity, relforcerowsecurity) FROM pg_catalog.pg_class c WHERE c.oid = polrelid)))), 0)
        FROM pg_catalog.pg_policy)\
      """;

  /** A further use of the same function, as by a temporary table, does not change it. */
  private static final String FINGERPRINT_SQL =
      """
      %s + (SELECT coalesce(sum(DISTINCT hashoid(refobjid)), 0) %s)
        + (SELECT coalesce(sum(hashtext(concat(xmin, (SELECT (relname, relnamespace) FROM pg_catalog.pg_class c WHERE c.oid = ev_class)))), 0)
          FROM pg_catalog.pg_rewrite WHERE oid >= 16384)
        + %s
        + (SELECT coalesce(sum(hashoid(oid)), 0) FROM pg_catalog.pg_constraint WHERE conrelid = 0)\
      """
          .formatted(CallGraph.FINGERPRINT_SQL, CallGraph.USES_SQL, POLICY_HASH_SQL);

  private static final String SCHEMA_NAME_SQL =
      """
      (SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = id)\
      """;

  /** The name of an object; empty if a statement can use the object without naming it. */
  private static final String NAME_SQL =
      """
      CASE WHEN class_id = 'pg_class'::regclass THEN (SELECT relname FROM pg_class WHERE oid = id)
        WHEN class_id = 'pg_operator'::regclass THEN (SELECT oprname FROM pg_operator WHERE oid = id)
        WHEN class_id = 'pg_proc'::regclass THEN (SELECT proname FROM pg_proc WHERE oid = id)
        WHEN class_id = ANY ('{pg_cast, pg_type, pg_amop, pg_amproc}'::regclass[]) THEN ''
      END\
      """;

  /** Changes with the name, the users and the owners of an object. */
  private static final String OBJECT_HASH_SQL =
      """
      hashtext(concat_ws(' ', %s, %s,
        (SELECT sum(hashoid(objid)) FROM pg_depend WHERE refclassid = class_id AND refobjid = id),
        (SELECT sum(hashoid(refobjid)) FROM pg_depend WHERE classid = class_id AND objid = id)))\
      """
          .formatted(SCHEMA_NAME_SQL, NAME_SQL);

  /**
   * The objects that use each function of an array, at any depth. The recursion leads from an
   * object to its users, and from a constraint, default, policy, rule or partition to its owner. A
   * volatile function in a default is left to {@link PostgresqlValidity}. {@code pg_depend} omits
   * built-in functions, so views, policies and domains are searched for those.
   */
  private static final String USERS_SQL =
      """
      WITH RECURSIVE node (root_id, class_id, id, needs_write) AS (
        SELECT root_id, CAST('pg_proc'::regclass AS oid), root_id, false FROM unnest(CAST(? AS oid[])) AS root_id
        UNION
        SELECT root_id, next.* FROM node, LATERAL (
          SELECT classid, objid, classid = 'pg_class'::regclass FROM pg_depend
          WHERE refclassid = class_id AND refobjid = id AND NOT needs_write
            AND CASE
              WHEN class_id = 'pg_class'::regclass
                THEN classid IN ('pg_policy'::regclass, 'pg_rewrite'::regclass)
              WHEN class_id <> 'pg_proc'::regclass THEN true
              WHEN classid IN ('pg_attrdef'::regclass, 'pg_type'::regclass)
                THEN (SELECT provolatile <> 'v' FROM pg_proc WHERE oid = id)
              ELSE classid <> 'pg_proc'::regclass
            END
          UNION ALL
          SELECT tableoid, oid, false FROM (SELECT tableoid, oid, ev_action FROM pg_rewrite
            UNION ALL SELECT tableoid, oid, polqual FROM pg_policy
            UNION ALL SELECT tableoid, oid, conbin FROM pg_constraint WHERE conrelid = 0) AS parse_tree
          WHERE class_id = 'pg_proc'::regclass AND id < 16384 AND oid >= 16384
            AND strpos(CAST(ev_action AS text), concat(':funcid ', id, ' ')) > 0
          UNION ALL
          SELECT refclassid, refobjid, refclassid = 'pg_class'::regclass
            AND (needs_write OR class_id IN ('pg_constraint'::regclass, 'pg_attrdef'::regclass))
          FROM pg_depend WHERE classid = class_id AND objid = id AND deptype IN ('a', 'i')
            AND class_id = ANY ('{pg_constraint, pg_attrdef, pg_policy, pg_rewrite, pg_class}'::regclass[])
        ) AS next)
      SELECT root_id, format('(%%s::oid, %%s::oid)', class_id, id) AS address, needs_write, id < 16384 AS is_built_in,
        CAST(CAST(class_id AS regclass) AS text) AS catalog_name,
        pg_describe_object(class_id, id, 0) AS description,
        %s AS schema_name, %s AS name, %s AS hash
      FROM node
      """
          .formatted(SCHEMA_NAME_SQL, NAME_SQL, OBJECT_HASH_SQL);

  /** Keywords such as IN, BETWEEN and LIKE also call these operators. */
  private static final Pattern KEYWORD_OPERATOR = Pattern.compile("=|<>|[<>]=?|!?~~?\\*?");

  /** {@code pg_depend} has no rows for a built-in object, so its {@code hash} is constant. */
  private record User(
      Routine routine,
      String address,
      boolean isBuiltIn,
      long hash,
      String description,
      ImplicitCall.@Nullable Cause cause) {}

  /** A function that reaches a writer, and the objects and functions that use it. */
  private record Node(Set<String> writerNames, List<User> users, Set<Routine> callers) {}

  static PostgresqlImplicitCalls loadCalls(Connection connection) throws SQLException {
    // Read first, so that DDL during the other queries makes the condition false.
    String condition =
        FINGERPRINT_SQL + " = " + Queries.queryString(connection, "SELECT " + FINGERPRINT_SQL);
    boolean recognizesParseTrees = ParseTrees.recognizesFormat(connection);
    List<ImplicitCall> calls = new ArrayList<>();
    Map<String, Long> hashes = new TreeMap<>();
    CallGraph graph = new CallGraph(connection, recognizesParseTrees);
    Map<Routine, Node> nodes = findNodes(connection, graph);
    nodes.forEach(
        (routine, node) -> {
          for (User user : node.users) {
            if (!user.isBuiltIn) {
              hashes.putIfAbsent(user.address, user.hash);
            }
            if (user.cause != null) {
              calls.add(
                  new ImplicitCall(routine.name(), node.writerNames, user.description, user.cause));
            }
          }
        });
    if (!hashes.isEmpty()) {
      condition +=
          " AND (SELECT sum(%s) FROM (VALUES %s) AS node (class_id, id)) = %s"
              .formatted(
                  OBJECT_HASH_SQL,
                  String.join(", ", hashes.keySet()),
                  hashes.values().stream().mapToLong(Long::longValue).sum());
    }
    Set<String> readerVersions =
        graph.getRoutines().stream()
            .filter(routine -> !nodes.containsKey(routine))
            .map(Routine::version)
            .collect(Collectors.toSet());
    return new PostgresqlImplicitCalls(
        List.copyOf(calls), readerVersions, condition, recognizesParseTrees);
  }

  /** Returns the writers and their callers at any depth. */
  private static Map<Routine, Node> findNodes(Connection connection, CallGraph graph)
      throws SQLException {
    Map<Routine, Node> nodes = new LinkedHashMap<>();
    List<Routine> writers = graph.listWriters();
    // Every database has over a dozen built-in writers, and planning the query takes milliseconds.
    Map<Routine, List<User>> usersByWriter = loadUsers(connection, writers);
    for (Routine writer : writers) {
      for (Deque<Routine> pending = new ArrayDeque<>(List.of(writer)); !pending.isEmpty(); ) {
        Routine routine = pending.remove();
        Node node = nodes.get(routine);
        if (node == null) {
          Map<Routine, List<User>> users =
              routine.mayWrite() ? usersByWriter : loadUsers(connection, List.of(routine));
          node = createNode(graph, routine, users.getOrDefault(routine, List.of()));
          nodes.put(routine, node);
        }
        if (node.writerNames.add(writer.name())) {
          pending.addAll(node.callers);
        }
      }
    }
    return nodes;
  }

  /** Omits the routines that need no lookup. */
  private static Map<Routine, List<User>> loadUsers(Connection connection, List<Routine> routines)
      throws SQLException {
    Map<String, Routine> routinesByOid =
        routines.stream()
            .filter(Routine::needsUserLookup)
            .collect(Collectors.toMap(Routine::oid, routine -> routine));
    if (routinesByOid.isEmpty()) {
      return Map.of();
    }
    return CatalogQueries.queryRows(
            connection,
            USERS_SQL,
            row -> mapUser(row, requireNonNull(routinesByOid.get(row.getString("root_id")))),
            "{" + String.join(",", routinesByOid.keySet()) + "}")
        .stream()
        .collect(Collectors.groupingBy(User::routine));
  }

  private static Node createNode(CallGraph graph, Routine routine, List<User> users) {
    Set<Routine> callers = new HashSet<>(graph.findCallers(routine));
    for (User user : users) {
      if (user.cause instanceof ImplicitCall.Read read) {
        callers.addAll(
            graph.findRoutines(Pattern.compile(CallGraph.formatNameRegex(read.relationName()))));
      } else if (user.cause instanceof ImplicitCall.Text text
          // The empty pattern already matches every statement that calls a function.
          && !text.pattern().pattern().isEmpty()) {
        callers.addAll(graph.findRoutines(text.pattern()));
      }
    }
    return new Node(new TreeSet<>(), users, callers);
  }

  private static User mapUser(ResultSet row, Routine routine) throws SQLException {
    String name = row.getString("name");
    return new User(
        routine,
        row.getString("address"),
        row.getBoolean("is_built_in"),
        row.getLong("hash"),
        row.getString("description"),
        name == null ? null : createCause(row, name, routine));
  }

  private static ImplicitCall.Cause createCause(ResultSet row, String name, Routine routine)
      throws SQLException {
    String catalogName = row.getString("catalog_name");
    if (catalogName.equals("pg_class")) {
      return row.getBoolean("needs_write")
          ? new ImplicitCall.Write(new TableName(row.getString("schema_name"), name))
          : new ImplicitCall.Read(name);
    }
    return new ImplicitCall.Text(
        compileUse(name, catalogName.equals("pg_proc"), routine.takesRow()));
  }

  /** Matches the SQL that can use the object {@code name}; any SQL if that is empty. */
  static Pattern compileUse(String name, boolean isFunction, boolean takesRow) {
    if (!isFunction) {
      return Pattern.compile(
          name.isEmpty() || KEYWORD_OPERATOR.matcher(name).matches() ? "" : Pattern.quote(name));
    }
    String nameRegex = CallGraph.formatNameRegex(name);
    return Pattern.compile(
        nameRegex + CallGraph.CALL_SUFFIX_REGEX + (takesRow ? "|\\.\\s*\"?" + nameRegex : ""));
  }
}
