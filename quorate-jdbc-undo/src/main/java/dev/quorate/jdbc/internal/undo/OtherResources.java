package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The other resources whose tables a statement of a migration uses, by their home schemas. See
 * journal/bugs/migrations/copy-from-other-resource.md.
 */
final class OtherResources {
  private static final String POSTGRESQL_SCHEMAS_SQL =
      """
      SELECT DISTINCT nspname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE relname IN ('quorate_undo', 'quorate_owner') AND relkind = 'r' AND relpersistence <> 't'
      """;

  private static final String MYSQL_SCHEMAS_SQL =
      """
      SELECT schema_name FROM information_schema.schemata
      WHERE LOWER(schema_name) NOT IN ('information_schema', 'performance_schema', 'mysql', 'sys')
      """;

  /** The SQLSTATE with which MariaDB and MySQL deny access, whether or not the table exists. */
  private static final String ACCESS_DENIED_STATE = "42000";

  /** ER_TABLE_NOT_LOCKED, which follows the check of the privileges under LOCK TABLES. */
  private static final int TABLE_NOT_LOCKED = 1100;

  private final Dialect dialect;
  private final CatalogReader recordReader;
  private final boolean isPostgresql;
  private final Map<String, Set<TableName>> tablesByHomeSchema = new TreeMap<>();

  /** The resources of which the statement may use any table. */
  private final Set<String> anyTableHomeSchemas = new TreeSet<>();

  OtherResources(Dialect dialect, CatalogReader recordReader) {
    this.dialect = dialect;
    this.recordReader = recordReader;
    isPostgresql = dialect.getConstraintControl() == ConstraintControl.POSTGRESQL;
  }

  Set<String> listHomeSchemas() {
    Set<String> homeSchemas = new TreeSet<>(anyTableHomeSchemas);
    homeSchemas.addAll(tablesByHomeSchema.keySet());
    return homeSchemas;
  }

  Set<TableName> getTables(String homeSchema) {
    return tablesByHomeSchema.getOrDefault(homeSchema, Set.of());
  }

  boolean includesAnyTable(String homeSchema) {
    return anyTableHomeSchemas.contains(homeSchema);
  }

  /**
   * Adds the resources of {@code namedTables}, and of the tables that {@code statements} use
   * indirectly. It refuses a table whose undo records {@code recordReader} may not read.
   *
   * @param guardedSchemas the home schemas of the resources that have their own guards
   */
  void addResources(
      Connection connection,
      Collection<TableName> namedTables,
      List<String> statements,
      Set<String> guardedSchemas)
      throws SQLException {
    Set<String> omittedSchemas = new HashSet<>(guardedSchemas);
    omittedSchemas.add(dialect.getHomeSchema());
    if (statements.isEmpty()
        && namedTables.stream().map(TableName::schema).allMatch(omittedSchemas::contains)) {
      return;
    }
    List<String> schemas =
        Queries.queryStrings(connection, isPostgresql ? POSTGRESQL_SCHEMAS_SQL : MYSQL_SCHEMAS_SQL);
    if (omittedSchemas.containsAll(schemas)) {
      return;
    }

    Set<TableName> tables = new HashSet<>(namedTables);
    IndirectTables indirect =
        statements.isEmpty() ? null : new IndirectTables(connection, dialect, schemas, statements);
    if (indirect != null) {
      tables.addAll(indirect.getTables());
    }
    for (String schema : schemas) {
      Set<TableName> schemaTables =
          tables.stream().filter(each -> each.schema().equals(schema)).collect(Collectors.toSet());
      boolean usesAnyTable = indirect != null && indirect.mayUseAnyTable(schema);
      if (omittedSchemas.contains(schema) || (schemaTables.isEmpty() && !usesAnyTable)) {
        continue;
      }
      Optional<List<String>> homeSchemas =
          findHomeSchemas(connection, schema, schemas, !schemaTables.isEmpty());
      // The table can belong to a guarded resource, whose guard has another account.
      if (homeSchemas.isEmpty()
          && !schemaTables.isEmpty()
          && (omittedSchemas.size() == 1 || !hasTable(connection, schema, SchemaOwners.NAME))) {
        throw createRefusal(connection, schema, schemaTables);
      }
      for (String homeSchema : homeSchemas.orElse(List.of())) {
        if (omittedSchemas.contains(homeSchema)) {
          continue;
        } else if (usesAnyTable) {
          anyTableHomeSchemas.add(homeSchema);
        }
        tablesByHomeSchema
            .computeIfAbsent(homeSchema, absent -> new HashSet<>())
            .addAll(schemaTables);
      }
    }
  }

  private SQLException createRefusal(Connection connection, String schema, Set<TableName> tables)
      throws SQLException {
    return SqlErrors.createRefusal(
        "a migration that may use %s, because it cannot wait for the global transactions of another resource there. %s"
            .formatted(
                tables,
                hasTable(connection, schema, SchemaOwners.NAME)
                    ? "Grant SELECT on quorate_undo and quorate_resource of the resource that %s.%s names"
                        .formatted(schema, SchemaOwners.NAME)
                    : "Grant SELECT on %s.%s, or on all of that schema if it has no such table"
                        .formatted(schema, UndoTable.NAME)));
  }

  /**
   * Returns the home schemas of the resources that may write {@code schema}, or an empty optional
   * if the privileges do not suffice.
   */
  private Optional<List<String>> findHomeSchemas(
      Connection connection, String schema, List<String> schemas, boolean isUsed)
      throws SQLException {
    if (hasTable(connection, schema, UndoTable.NAME)) {
      return recordReader.readCatalog(reader -> canRead(reader, schema, UndoTable.NAME))
          ? Optional.of(List.of(schema))
          : Optional.empty();
    } else if (hasTable(connection, schema, SchemaOwners.NAME)) {
      return recordReader.readCatalog(reader -> findOwners(reader, schema, schemas));
    }
    return isUsed && !isPostgresql && isDenied(connection, schema, UndoTable.NAME)
        ? Optional.empty()
        : Optional.of(List.of());
  }

  /** A resource remains a candidate if its name or the claim is unreadable. */
  private Optional<List<String>> findOwners(Connection reader, String schema, List<String> schemas)
      throws SQLException {
    List<String> claim = readIdentity(reader, schema, SchemaOwners.NAME);
    List<String> candidates = new ArrayList<>();
    for (String homeSchema : schemas) {
      if (canRead(reader, homeSchema, UndoTable.NAME)) {
        List<String> identity = readIdentity(reader, homeSchema, ResourceTable.NAME);
        if (claim.isEmpty() || identity.isEmpty() || claim.equals(identity)) {
          candidates.add(homeSchema);
        }
      }
    }
    return candidates.isEmpty() && !claim.isEmpty() ? Optional.empty() : Optional.of(candidates);
  }

  private List<String> readIdentity(Connection reader, String schema, String table)
      throws SQLException {
    return canRead(reader, schema, table)
        ? Queries.queryStrings(
            reader,
            "SELECT concat(resource_name, ' ', cluster_id) FROM %s ORDER BY id LIMIT 1"
                .formatted(dialect.quoteTable(new TableName(schema, table))))
        : List.of();
  }

  private boolean canRead(Connection reader, String schema, String table) throws SQLException {
    return isPostgresql
        ? !Queries.queryStrings(reader, CatalogEffects.READABLE_TABLE_SQL, schema, table).isEmpty()
        : hasTable(reader, schema, table) && !isDenied(reader, schema, table);
  }

  private boolean hasTable(Connection connection, String schema, String table) throws SQLException {
    return isPostgresql
        ? !Queries.queryStrings(
                connection,
                POSTGRESQL_SCHEMAS_SQL + " AND nspname = ? AND relname = ?",
                schema,
                table)
            .isEmpty()
        : dialect
            .resolveTable(connection, new Identifier(schema, true), new Identifier(table, true))
            .isPresent();
  }

  /** Only for MariaDB and MySQL, where a failed query does not abort the transaction. */
  private boolean isDenied(Connection connection, String schema, String table) throws SQLException {
    try {
      Queries.executeSql(
          connection,
          "DO (SELECT 1 FROM %s WHERE FALSE)"
              .formatted(dialect.quoteTable(new TableName(schema, table))));
      return false;
    } catch (SQLException failure) {
      if (ACCESS_DENIED_STATE.equals(failure.getSQLState())) {
        return true;
      } else if ("42S02".equals(failure.getSQLState())
          || failure.getErrorCode() == TABLE_NOT_LOCKED) {
        return false;
      }
      throw failure;
    }
  }
}
