package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * All functions that a user has defined and can call, and the built-in ones that may write.
 * VOLATILE is the default, so only the body distinguishes most read-only helpers from a writer.
 */
final class CallGraph {
  private static final String IS_USER_DEFINED_SQL =
      "oid >= 16384 AND prorettype <> 'trigger'::regtype";

  /**
   * Changes when one of the functions is created, altered or dropped. Every statement evaluates it,
   * so it skips the functions of extensions that cannot write: languages 12 and 13 are internal and
   * C.
   */
  static final String FINGERPRINT_SQL =
      """
      (SELECT coalesce(sum(hashtext(CAST(xmin AS text))), 0) FROM pg_catalog.pg_proc
        WHERE %s AND (prolang > 13 OR provolatile = 'v' OR proname IN %s))\
      """
          .formatted(IS_USER_DEFINED_SQL, PostgresqlStoredCode.WRITING_C_FUNCTIONS_SQL);

  /** Triggers and column defaults are part of a table's definition. */
  static final String USES_SQL =
      """
      FROM pg_catalog.pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384
        AND classid NOT IN ('pg_trigger'::regclass, 'pg_attrdef'::regclass)\
      """;

  /** The body is NULL if it cannot be inspected. */
  private static final String FUNCTIONS_SQL =
      """
      SELECT oid, concat(oid, ':', xmin) AS version, proname, %1$s AS is_declared_writer,
        oid < 16384 OR oid IN (SELECT refobjid %2$s) AS is_used,
        pronargs - pronargdefaults <= 1
          AND (SELECT typtype IN ('c', 'p') FROM pg_type WHERE oid = proargtypes[0]) AS takes_row,
        prosqlbody IS NOT NULL AS has_parse_tree,
        %3$s AS body,
        concat((SELECT string_agg(pg_describe_object(refclassid, refobjid, 0), ' ') FROM pg_depend
          WHERE classid = 'pg_proc'::regclass AND objid = routine.oid
            AND refclassid = ANY ('{pg_proc, pg_operator, pg_class}'::regclass[]))) AS dependencies
      FROM pg_proc routine
      WHERE ((%4$s) OR %1$s) AND proname NOT IN ('quorate_verify_table', 'quorate_check_table', 'quorate_lock_record')
      """
          .formatted(
              PostgresqlStoredCode.MAY_WRITE_SQL,
              USES_SQL,
              PostgresqlBodies.ROUTINE_TEXT_SQL,
              IS_USER_DEFINED_SQL);

  private static final SqlSyntax BODY_SYNTAX =
      SqlSyntax.of(
          SqlSyntax.Feature.ESCAPE_STRINGS,
          SqlSyntax.Feature.DOLLAR_QUOTES,
          SqlSyntax.Feature.NESTED_COMMENTS);

  private static final Pattern WRITE_KEYWORD =
      Pattern.compile(
          "(?i)\\b(insert|update|delete|merge|truncate|copy|execute|call|do|notify|create|alter|drop"
              + "|refresh|grant|revoke|comment\\s+on|commit|rollback|nextval|setval|pg_\\w*advisory\\w*)\\b");

  /** Even in a STABLE function, dynamic SQL can call any function. */
  private static final Pattern DYNAMIC_SQL_KEYWORD = Pattern.compile("(?i)\\bexecute\\b");

  private static final Pattern WORD = Pattern.compile("(?U)\\w+");

  /** A comment can separate a name from its parenthesis. */
  static final String CALL_SUFFIX_REGEX = "\"?\\s*(\\(|/\\*|--)";

  private static final Pattern CALL = Pattern.compile("(?U)\\b(\\w++)" + CALL_SUFFIX_REGEX);

  /**
   * A function.
   *
   * @param mayWrite whether it may do so without a call of another function
   * @param needsUserLookup whether a statement can call it although a lookup of the statement's
   *     function names finds no writer
   * @param takesRow whether it can be called like a column, as {@code alias.function}
   * @param text its body and the objects that it depends on; empty if it {@code mayWrite}
   */
  record Routine(
      String oid,
      String version,
      String name,
      boolean mayWrite,
      boolean needsUserLookup,
      boolean takesRow,
      String text) {}

  private final Map<String, Set<Routine>> callersByName = new HashMap<>();
  private final List<Routine> routines;

  CallGraph(Connection connection, boolean recognizesParseTrees) throws SQLException {
    routines =
        CatalogQueries.queryRows(
            connection, FUNCTIONS_SQL, row -> mapRoutine(row, recognizesParseTrees));
    for (Routine routine : routines) {
      for (Matcher matcher = CALL.matcher(routine.text); matcher.find(); ) {
        String name = matcher.group(1).toLowerCase(Locale.ROOT);
        callersByName.computeIfAbsent(name, unused -> new HashSet<>()).add(routine);
      }
    }
  }

  List<Routine> getRoutines() {
    return routines;
  }

  List<Routine> listWriters() {
    return routines.stream().filter(Routine::mayWrite).toList();
  }

  /** Returns the functions that call any function with the name of {@code callee}. */
  Collection<Routine> findCallers(Routine callee) {
    return WORD.matcher(callee.name).matches()
        ? callersByName.getOrDefault(callee.name.toLowerCase(Locale.ROOT), Set.of())
        : findRoutines(Pattern.compile(formatNameRegex(callee.name)));
  }

  /** Returns the functions in whose text {@code pattern} occurs. */
  List<Routine> findRoutines(Pattern pattern) {
    return routines.stream().filter(routine -> pattern.matcher(routine.text).find()).toList();
  }

  /** Returns a regular expression for the identifier {@code name}, with or without quotes. */
  static String formatNameRegex(String name) {
    return "(?i)(?<![\\w$])" + Pattern.quote(name.replace("\"", "\"\"")) + "(?![\\w$])";
  }

  private static Routine mapRoutine(ResultSet row, boolean recognizesParseTrees)
      throws SQLException {
    String body = row.getString("body");
    boolean isDeclaredWriter = row.getBoolean("is_declared_writer");
    boolean takesRow = row.getBoolean("takes_row");
    // With a backslash before a quote, a setting decides where a string ends.
    String code =
        body == null || body.contains("\\'")
            ? String.valueOf(body)
            : SqlEffects.removeProse(body, BODY_SYNTAX);
    boolean mayWrite =
        body == null
            || (row.getBoolean("has_parse_tree") && !recognizesParseTrees)
            || (isDeclaredWriter
                ? body.isEmpty() || WRITE_KEYWORD.matcher(code).find()
                : DYNAMIC_SQL_KEYWORD.matcher(code).find());
    return new Routine(
        row.getString("oid"),
        row.getString("version"),
        row.getString("proname"),
        mayWrite,
        !(isDeclaredWriter && mayWrite) || takesRow || row.getBoolean("is_used"),
        takesRow,
        mayWrite ? "" : body + " " + row.getString("dependencies"));
  }
}
