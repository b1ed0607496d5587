package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Some functions, and the functions and views that their bodies name at any depth. VOLATILE is the
 * default, so only the body distinguishes most read-only helpers from a function that writes.
 */
final class CallGraph {
  private static final String FUNCTIONS_SQL =
      """
      SELECT oid, proname, proname || '(', CAST(xmin AS text), %s, CASE
        WHEN prosqlbody IS NOT NULL
          THEN concat(%s, CASE WHEN CAST(prosqlbody AS text) ~ ':commandType [^1]' THEN ' update' END)
        WHEN prolang IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql')) THEN prosrc END
      FROM pg_proc routine WHERE (oid >= 16384 OR %1$s) AND
      """
          .formatted(
              PostgresqlStoredCode.MAY_WRITE_SQL,
              PostgresqlStoredCode.formatUsedNames("prosqlbody"));

  private static final String CALLEES_SQL =
      """
      %s proname = ANY (CAST(string_to_array(?, ' ') AS name[]))
      UNION ALL
      SELECT c.oid, relname, relname, NULL, false, %s
      FROM pg_class c JOIN pg_rewrite ON ev_class = c.oid
      WHERE c.oid >= 16384 AND relkind = 'v' AND relname = ANY (CAST(string_to_array(?, ' ') AS name[]))
      """
          .formatted(FUNCTIONS_SQL, PostgresqlStoredCode.formatUsedNames("ev_action"));

  private static final Pattern WRITE_KEYWORD =
      Pattern.compile(
          "(?i)\\b(insert|update|delete|merge|truncate|copy|execute|call|do|notify|create|alter|drop"
              + "|refresh|grant|revoke|comment\\s+on)\\b");

  private static final Pattern REFERENCE = Pattern.compile("(?U)([\\w$]+)\"?\\s*(\\(?)");

  /**
   * A function or a view.
   *
   * @param key the name, followed by a parenthesis for a function
   * @param references the keys that occur in its body
   */
  record Routine(String oid, String name, String key, boolean mayWrite, Set<String> references) {}

  private final Map<String, Set<Routine>> routinesByKey = new HashMap<>();
  private final Map<String, Long> versions = new HashMap<>();
  private final List<Routine> roots;

  /** Starts at the rows of {@code pg_proc} that satisfy {@code rootCondition}. */
  CallGraph(Connection connection, String rootCondition) throws SQLException {
    roots = Queries.queryRows(connection, FUNCTIONS_SQL + rootCondition, this::addRoutine);
    Set<String> visitedNames = new HashSet<>();
    for (List<Routine> level = roots; !level.isEmpty(); ) {
      Set<String> names = new HashSet<>();
      level.forEach(routine -> routine.references.forEach(key -> names.add(key.replace("(", ""))));
      names.removeAll(visitedNames);
      String nameList = String.join(" ", names);
      level =
          visitedNames.addAll(names)
              ? Queries.queryRows(connection, CALLEES_SQL, this::addRoutine, nameList, nameList)
              : List.of();
    }
  }

  List<Routine> getRoots() {
    return roots;
  }

  /** Returns, by {@code oid}, the {@code xmin} of each function whose body was read. */
  Map<String, Long> getVersions() {
    return versions;
  }

  /** Returns the functions that may write among {@code root} and its callees. */
  Set<String> findWriterNames(Routine root) {
    Set<String> writerNames = new HashSet<>();
    Set<String> visitedKeys = new HashSet<>();
    for (Deque<Routine> pending = new ArrayDeque<>(List.of(root)); !pending.isEmpty(); ) {
      Routine routine = pending.remove();
      if (routine.mayWrite) {
        writerNames.add(routine.name);
        continue;
      }
      for (String key : routine.references) {
        if (visitedKeys.add(key)) {
          pending.addAll(routinesByKey.getOrDefault(key, Set.of()));
        }
      }
    }
    return writerNames;
  }

  private Routine addRoutine(ResultSet row) throws SQLException {
    Set<String> references = new HashSet<>();
    String body = row.getString(6);
    if (body != null) {
      for (Matcher matcher = REFERENCE.matcher(body); matcher.find(); ) {
        String key = matcher.group(1) + matcher.group(2);
        references.addAll(List.of(key, key.toLowerCase(Locale.ROOT)));
      }
      if (row.getString(4) != null) {
        versions.put(row.getString(1), row.getLong(4));
      }
    }
    boolean mayWrite = row.getBoolean(5) && (body == null || WRITE_KEYWORD.matcher(body).find());
    Routine routine =
        new Routine(row.getString(1), row.getString(2), row.getString(3), mayWrite, references);
    routinesByKey.computeIfAbsent(routine.key, key -> new HashSet<>()).add(routine);
    return routine;
  }
}
