package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code pg_catalog}. */
final class PostgresqlStoredCode implements StoredCode {
  /**
   * A condition on {@code pg_proc routine}. Only a volatile function can write. Those in C are
   * trusted, except for the listed ones.
   */
  static final String MAY_WRITE_SQL =
      """
      ((routine.provolatile = 'v' AND routine.pronamespace <> 'pg_catalog'::regnamespace
          AND routine.prorettype <> 'trigger'::regtype AND routine.prolang NOT IN
            (SELECT oid FROM pg_catalog.pg_language WHERE lanname IN ('c', 'internal')))
        OR routine.proname IN
          ('lo_unlink', 'lo_put', 'lowrite', 'lo_truncate', 'lo_truncate64', 'dblink_exec'))\
      """;

  /** The grammar handles these words itself. Any other name can be overloaded. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          """
          any array cast char coalesce current_timestamp decimal extract greatest least nullif
          numeric row some timestamp trim varchar\
          """
              .split("\\s"));

  /** Without arguments, {@code pg_catalog} has the best match. */
  private static final Set<String> NILADIC_FUNCTIONS =
      Set.of("now", "count", "clock_timestamp", "gen_random_uuid", "lastval");

  private final Dialect dialect;

  PostgresqlStoredCode(Dialect dialect) {
    this.dialect = dialect;
  }

  @Override
  public boolean isBuiltInFunction(String name, boolean hasArguments) {
    return KEYWORD_FUNCTIONS.contains(name) || (!hasArguments && NILADIC_FUNCTIONS.contains(name));
  }

  @Override
  public List<Function> findFunctions(Connection connection, List<String> names)
      throws SQLException {
    return Queries.queryRows(
        connection,
        """
        SELECT proname, %s, concat(oid, ':', xmin) FROM pg_catalog.pg_proc routine
        WHERE proname IN (CAST(? AS name)%s) AND (pronamespace <> 'pg_catalog'::regnamespace OR %1$s)
        """
            .formatted(MAY_WRITE_SQL, ", CAST(? AS name)".repeat(names.size() - 1)),
        row -> new Function(row.getString(1), row.getBoolean(2), row.getString(3)),
        names.toArray(String[]::new));
  }

  /** An unqualified name matches in any schema, because the reader may have another search path. */
  @Override
  public List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    return Queries.queryRows(
        connection,
        """
        SELECT CASE WHEN relkind = 'v' AND nspname NOT IN ('pg_catalog', 'information_schema')
          THEN pg_get_viewdef(c.oid) END
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE relname = CAST(? AS name) AND CAST(? AS name) IN ('', 'pg_temp', nspname)
        """,
        row -> new Relation(row.getString(1)),
        dialect.foldIdentifier(name),
        schema == null ? "" : dialect.foldIdentifier(schema));
  }

  /**
   * These functions read the catalog cache, not the snapshot. {@code to_regclass} would fail for a
   * schema that the role may not use.
   */
  @Override
  public boolean excludesViews(Connection connection, List<Name> names) throws SQLException {
    List<String> parameters = new ArrayList<>();
    for (Name name : names) {
      Identifier schema = name.schema();
      parameters.add(schema == null ? "" : dialect.quoteIdentifier(dialect.foldIdentifier(schema)));
      parameters.add(dialect.quoteIdentifier(dialect.foldIdentifier(name.name())));
    }
    return Queries.queryStrings(
            connection,
            """
            SELECT relation_name FROM (VALUES (?, ?)%s) AS name (schema_name, relation_name),
              unnest(CASE WHEN schema_name IN ('', '"pg_temp"')
                THEN ARRAY(SELECT quote_ident(element) FROM unnest(current_schemas(true)) element)
                ELSE ARRAY[CAST(schema_name AS text)] END) AS qualifier,
              pg_identify_object('pg_catalog.pg_class'::regclass,
                CASE WHEN has_schema_privilege(to_regnamespace(qualifier), 'USAGE')
                  THEN to_regclass(qualifier || '.' || relation_name) END, 0) AS object
            WHERE object.type = 'view'
            """
                .formatted(", (?, ?)".repeat(names.size() - 1)),
            parameters.toArray(String[]::new))
        .isEmpty();
  }

  @Override
  public boolean hidesObjects() {
    return false;
  }
}
