package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables that statements may use directly or through views, routines, triggers and defaults. It
 * matches names in their source text, whatever its language, so it can include unused tables.
 */
final class IndirectTables {
  /** The string literals of other statements are data. */
  private static final List<String> CODE_VERBS = List.of("DO", "EXECUTE", "PREPARE", "SET", "");

  /** Any two adjacent quotes delimit a name, since a comment can have an unbalanced one. */
  private static final List<Pattern> NAME_PATTERNS =
      List.of(
          Pattern.compile("(?U)(\\w+)"),
          Pattern.compile("(?U)(\\w[\\w$]*)"),
          Pattern.compile("([\"`'])(?=([^\\n]{1,64}?)\\1)"));

  private static final Pattern DYNAMIC_SQL =
      Pattern.compile("(?i)\\bEXECUTE\\b(?!\\s+(FUNCTION|PROCEDURE|ON)\\b)|\\bset_config\\b");

  /** As in {@code format('%I.%I', ...)}, {@code name || '.price'} or a computed search path. */
  private static final Pattern COMPUTED_SCHEMA =
      Pattern.compile(
          "(?i)%(\\d\\$)?[Is]\"?\\.|'[\"`]?\\.|search_path([^;]{0,99}(%[Is]|\\|\\|)|'\\s*,\\s*[^'\\s])");

  /** The objects with one of the names. pg_depend needs no lock, unlike pg_get_viewdef. */
  private static final String POSTGRESQL_OBJECTS_SQL =
      """
      WITH candidate AS (SELECT unnest(string_to_array(?, chr(10))) AS name),
      object AS (
        SELECT CAST('pg_catalog.pg_class' AS regclass) AS class_id, oid, relnamespace AS schema_id, relname AS name,
          relkind IN ('r', 'p') AS is_table, pg_table_is_visible(oid) AS is_visible,
          has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE') AS is_accessible,
          relkind IN ('v', 'm') OR relispartition AS grants_access,
          CASE WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_rewrite, pg_catalog.pg_proc called
            WHERE ev_class = pg_class.oid AND called.proname = ANY (CAST(string_to_array(?, ' ') AS name[]))
              AND strpos(CAST(ev_action AS text), concat(':funcid ', called.oid, ' ')) > 0) THEN '' END AS code
        FROM pg_catalog.pg_class WHERE relkind IN ('r', 'p', 'v', 'm') AND lower(relname) IN (TABLE candidate)
        UNION ALL SELECT CAST('pg_catalog.pg_proc' AS regclass), oid, pronamespace, proname, false,
          pg_function_is_visible(oid), true, prosecdef AND pg_get_userbyid(proowner) <> current_user,
          concat_ws(' ', prosrc, proconfig, CASE WHEN prosecdef THEN CAST(pronamespace AS regnamespace) END)
        FROM pg_catalog.pg_proc WHERE oid >= 16384 AND lower(proname) IN (TABLE candidate))
      SELECT nspname, name, is_table, is_visible, code, is_accessible, grants_access, (
        SELECT coalesce(string_agg(DISTINCT (pg_identify_object(used.class_id, used.id, 0)).identity, chr(10)), '') FROM (
          SELECT refclassid, refobjid FROM pg_catalog.pg_depend WHERE classid = object.class_id AND objid = object.oid
          UNION ALL SELECT target.refclassid, target.refobjid
          FROM pg_catalog.pg_depend part JOIN pg_catalog.pg_depend target USING (classid, objid)
          WHERE part.refclassid = object.class_id AND part.refobjid = object.oid AND part.deptype IN ('a', 'i')
            AND CAST(CAST(classid AS regclass) AS text) IN ('pg_rewrite', 'pg_trigger', 'pg_attrdef', 'pg_policy')
        ) AS used (class_id, id) WHERE CAST(CAST(used.class_id AS regclass) AS text) IN ('pg_class', 'pg_proc'))
      FROM object JOIN pg_catalog.pg_namespace n ON n.oid = schema_id
      WHERE nspname NOT IN ('pg_catalog', 'information_schema')
      """;

  /** The objects of one schema. A trigger has the name of its table. */
  private static final List<String> MYSQL_OBJECT_QUERIES =
      List.of(
          "SELECT table_schema, table_name, TRUE, table_schema = DATABASE(), '' FROM information_schema.tables WHERE table_schema = ? AND table_type <> 'VIEW'",
          "SELECT table_schema, table_name, FALSE, table_schema = DATABASE(), NULLIF(view_definition, '') FROM information_schema.views WHERE table_schema = ?",
          "SELECT routine_schema, routine_name, FALSE, routine_schema = DATABASE(), NULLIF(routine_definition, '') FROM information_schema.routines WHERE routine_schema = ?",
          "SELECT event_object_schema, event_object_table, FALSE, event_object_schema = DATABASE(), action_statement FROM information_schema.triggers WHERE event_object_schema = ?");

  /**
   * A table, a view, a routine or a trigger.
   *
   * @param isVisible whether the session needs no schema to name it
   * @param code its source; null if the account may not read that, or if it is a view that runs SQL
   *     from a string
   * @param isAccessible whether the account itself may use it
   * @param grantsAccess whether the account needs no privilege on the objects that it uses
   * @param dependencies the qualified names of further objects that it uses
   */
  private record CatalogObject(
      TableName name,
      boolean isTable,
      boolean isVisible,
      @Nullable String code,
      boolean isAccessible,
      boolean grantsAccess,
      List<String> dependencies) {}

  /**
   * A text with the names of objects.
   *
   * @param schema resolves the unqualified names on MariaDB and MySQL
   * @param isPrivileged whether it may use objects on which the account has no privilege
   * @param tableNames the only names in {@code text} that can be tables; null if any can
   */
  private record Source(
      String text,
      @Nullable String schema,
      boolean isPrivileged,
      @Nullable Set<String> tableNames) {}

  private final Connection connection;
  private final boolean isPostgresql;
  private final List<String> schemas;
  private final Map<String, List<CatalogObject>> objectsBySchema = new HashMap<>();
  private final Deque<Source> pendingSources = new ArrayDeque<>();
  private final Set<Source> visitedSources = new HashSet<>();
  private final Set<TableName> tables = new HashSet<>();

  /** The names in the statements and in the routines, from which dynamic SQL can be composed. */
  private final Set<String> codeNames = new HashSet<>();

  /** The names in the texts that may set the search path. */
  private final Set<String> searchPathNames = new HashSet<>();

  private boolean hasDynamicSql;
  private boolean mayUseAnySchema;

  /** On MariaDB and MySQL, {@code schemas} has all those that the account can see. */
  IndirectTables(
      Connection connection, Dialect dialect, List<String> schemas, List<String> statements)
      throws SQLException {
    this.connection = connection;
    this.schemas = schemas;
    isPostgresql = dialect.getConstraintControl() == ConstraintControl.POSTGRESQL;
    String defaultSchema =
        isPostgresql ? null : Queries.queryString(connection, "SELECT coalesce(DATABASE(), '')");
    StringBuilder code = new StringBuilder();
    for (String sql : statements) {
      boolean isCode =
          CODE_VERBS.contains(MigrationEffects.findVerb(sql, dialect.getSyntax()))
              || (statements.size() > 1 && MigrationEffects.definesCode(sql, dialect.getSyntax()))
              || MigrationEffects.findEffects(sql, dialect.getSyntax()).callsDynamicFunction();
      code.append(isCode ? sql : Scripts.maskCommentsAndStrings(sql, dialect.getSyntax()));
      code.append(";\n");
      codeNames.addAll(extractNames(sql));
    }
    analyzeCode(code.toString());
    MigrationEffects effects = MigrationEffects.findEffects(statements, dialect.getSyntax());
    pendingSources.add(
        new Source(
            code.toString(), defaultSchema, /* isPrivileged= */ false, findTableNames(effects)));
    while (!pendingSources.isEmpty()) {
      Source source = pendingSources.remove();
      if (visitedSources.add(source)) {
        addUsedObjects(source);
      }
    }
  }

  /** Returns null unless the parser has told the tables of {@code effects} from their columns. */
  private static @Nullable Set<String> findTableNames(MigrationEffects effects) {
    return effects.kind() == MigrationEffects.Kind.UNKNOWN || effects.dependsOnCatalog()
        ? null
        : effects.relations().stream()
            .map(relation -> foldName(relation.name().text()))
            .collect(Collectors.toSet());
  }

  Set<TableName> getTables() {
    return tables;
  }

  /** Returns whether dynamic SQL or an unreadable source may use any table of {@code schema}. */
  boolean mayUseAnyTable(String schema) {
    return mayUseAnySchema || (hasDynamicSql && codeNames.contains(foldName(schema)));
  }

  private void addUsedObjects(Source source) throws SQLException {
    Set<String> names = extractNames(source.text);
    if (names.contains("search_path")) {
      searchPathNames.addAll(names);
    }
    for (CatalogObject object : listCandidates(names, source)) {
      String schema = foldName(object.name.schema());
      boolean matchesSchema =
          names.contains(schema)
              || (isPostgresql
                  ? object.isVisible || searchPathNames.contains(schema)
                  : object.name.schema().equals(source.schema));
      Set<String> objectNames =
          object.isTable && source.tableNames != null ? source.tableNames : names;
      if (!matchesSchema
          || !objectNames.contains(foldName(object.name.name()))
          || object.name.name().startsWith("quorate_")
          || !(object.isAccessible || source.isPrivileged)) {
        continue;
      }
      if (object.isTable) {
        tables.add(object.name);
      }
      List<String> texts = new ArrayList<>(object.dependencies);
      if (object.code == null) {
        mayUseAnySchema = true;
      } else if (!object.code.isBlank()) {
        analyzeCode(object.code);
        texts.add(object.code);
      }
      for (String text : texts) {
        pendingSources.add(
            new Source(
                text,
                object.name.schema(),
                source.isPrivileged || object.grantsAccess,
                /* tableNames= */ null));
      }
    }
  }

  private void analyzeCode(String code) {
    codeNames.addAll(extractNames(code));
    if (DYNAMIC_SQL.matcher(code).find()) {
      hasDynamicSql = true;
      mayUseAnySchema |= COMPUTED_SCHEMA.matcher(code).find();
    }
  }

  private List<CatalogObject> listCandidates(Set<String> names, Source source) throws SQLException {
    if (isPostgresql) {
      return Queries.queryRows(
          connection,
          POSTGRESQL_OBJECTS_SQL,
          this::mapObject,
          String.join("\n", names),
          String.join(" ", SqlEffects.listDynamicFunctions()));
    }
    List<CatalogObject> candidates = new ArrayList<>();
    for (String schema : schemas) {
      if (schema.equals(source.schema) || names.contains(foldName(schema))) {
        candidates.addAll(loadMysqlObjects(schema));
      }
    }
    return candidates;
  }

  private List<CatalogObject> loadMysqlObjects(String schema) throws SQLException {
    List<CatalogObject> objects = objectsBySchema.get(schema);
    if (objects == null) {
      objects = new ArrayList<>();
      for (String sql : MYSQL_OBJECT_QUERIES) {
        objects.addAll(InformationSchema.queryRows(connection, sql, this::mapObject, schema));
      }
      objectsBySchema.put(schema, objects);
    }
    return objects;
  }

  private CatalogObject mapObject(ResultSet row) throws SQLException {
    return new CatalogObject(
        new TableName(row.getString(1), row.getString(2)),
        row.getBoolean(3),
        row.getBoolean(4),
        row.getString(5),
        !isPostgresql || row.getBoolean(6),
        isPostgresql && row.getBoolean(7),
        isPostgresql ? row.getString(8).lines().toList() : List.of());
  }

  private static Set<String> extractNames(String text) {
    Set<String> names = new HashSet<>();
    for (Pattern pattern : NAME_PATTERNS) {
      pattern
          .matcher(text)
          .results()
          .forEach(match -> names.add(foldName(match.group(match.groupCount()))));
    }
    return names;
  }

  private static String foldName(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
