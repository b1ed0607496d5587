package dev.quorate.jdbc.internal.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Addition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Finds the {@link MigrationEffects} that only the state of the database shows. */
public final class CatalogEffects {
  /** Below PostgreSQL's limit for an entry of a B-tree, which is 2,704 bytes after compression. */
  private static final int MAX_INDEX_ENTRY_BYTES = 2_400;

  /** A domain of this name, or a base domain of it, rejects some values or has a default. */
  private static final String RESTRICTING_DOMAIN_SQL =
      """
      WITH RECURSIVE used AS (
        SELECT oid, typbasetype, typnotnull, typdefault FROM pg_catalog.pg_type WHERE typname = ? AND typtype = 'd'
        UNION SELECT t.oid, t.typbasetype, t.typnotnull, t.typdefault
        FROM used JOIN pg_catalog.pg_type t ON t.oid = used.typbasetype)
      SELECT 1 FROM used WHERE typnotnull OR typdefault IS NOT NULL
        OR EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE contypid = used.oid)
      """;

  /**
   * Has a row for each table whose triggers, checks, indexes, policies or columns can reach a
   * routine of this name, and one of nulls if a type, an operator or the like can. Only the text of
   * most bodies shows their calls. An undo evaluates no default. Outside the home schema it omits a
   * routine that the account cannot change, such as that of another service.
   */
  private static final String POSTGRESQL_CALLERS_SQL =
      """
      WITH RECURSIVE called AS (
        SELECT p.oid, proname FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
        WHERE proname = ? AND (nspname = ?
          OR pg_has_role(session_user, proowner, 'MEMBER') OR pg_has_role(session_user, nspowner, 'MEMBER'))
        UNION SELECT caller.oid, caller.proname FROM called JOIN pg_catalog.pg_proc caller
          ON caller.oid >= 16384 AND (strpos(lower(caller.prosrc), lower(called.proname)) > 0
            OR strpos(CAST(caller.prosqlbody AS text), concat(':funcid ', called.oid, ' ')) > 0))
      SELECT DISTINCT nspname, relname
      FROM called JOIN pg_catalog.pg_depend d ON refclassid = CAST('pg_catalog.pg_proc' AS regclass) AND refobjid = called.oid
      CROSS JOIN LATERAL (SELECT CAST(CAST(classid AS regclass) AS text)) AS dependent (class_name)
      LEFT JOIN pg_catalog.pg_class c ON c.oid = (SELECT coalesce(pg_partition_root(id), id) FROM CAST(CASE class_name
        WHEN 'pg_trigger' THEN (SELECT tgrelid FROM pg_catalog.pg_trigger WHERE oid = objid)
        WHEN 'pg_constraint' THEN (SELECT conrelid FROM pg_catalog.pg_constraint WHERE oid = objid)
        WHEN 'pg_policy' THEN (SELECT polrelid FROM pg_catalog.pg_policy WHERE oid = objid)
        WHEN 'pg_attrdef' THEN (SELECT adrelid FROM pg_catalog.pg_attrdef WHERE oid = objid)
        WHEN 'pg_class' THEN coalesce((SELECT indrelid FROM pg_catalog.pg_index WHERE indexrelid = objid), objid)
        END AS regclass) AS id)
      LEFT JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE class_name NOT IN ('pg_proc', 'pg_rewrite', 'pg_event_trigger', 'pg_statistic_ext')
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_attrdef a JOIN pg_catalog.pg_attribute ON attrelid = adrelid AND attnum = adnum
          WHERE class_name = 'pg_attrdef' AND a.oid = objid AND attgenerated = '')
      """;

  /** The tables whose triggers name the routine, or name any routine while another one does. */
  private static final String MYSQL_CALLERS_SQL =
      """
      SELECT DISTINCT event_object_schema, event_object_table FROM information_schema.triggers
      WHERE INSTR(LOWER(action_statement), LOWER(?)) > 0
        OR (EXISTS (SELECT 1 FROM information_schema.routines WHERE INSTR(LOWER(routine_definition), LOWER(?)) > 0)
          AND EXISTS (SELECT 1 FROM information_schema.routines WHERE INSTR(LOWER(action_statement), LOWER(routine_name)) > 0))
      """;

  static final String READABLE_TABLE_SQL =
      """
      SELECT 1 FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
      WHERE n.nspname = ? AND c.relname = ?
        AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
      """;

  private final Connection connection;
  private final Dialect dialect;

  private CatalogEffects(Connection connection, Dialect dialect) {
    this.connection = connection;
    this.dialect = dialect;
  }

  /**
   * Returns {@code effects} with a changed definition of each table for which an addition is not
   * harmless, or whose undo can call a changed routine.
   */
  public static MigrationEffects resolveEffects(
      Connection connection, Dialect dialect, MigrationEffects effects) throws SQLException {
    if (dialect.getSingleWriter().isPresent()) {
      return effects; // SQLite has row ids, and no routines, domains or limit for an index entry.
    }
    CatalogEffects catalog = new CatalogEffects(connection, dialect);
    MigrationEffects resolved = effects;
    for (Addition addition : effects.additions()) {
      if (!catalog.isHarmless(addition)) {
        resolved = resolved.addHazardousAddition(addition);
      }
    }
    for (Identifier routine : effects.routines()) {
      for (Optional<RelationName> table : catalog.listCallers(routine)) {
        resolved =
            table.isPresent()
                ? resolved.addDefinitionChange(table.get())
                : resolved.addUnknownChange();
      }
    }
    return resolved;
  }

  private boolean isPostgresql() {
    return dialect.getConstraintControl() == ConstraintControl.POSTGRESQL;
  }

  private boolean isHarmless(Addition addition) throws SQLException {
    RelationName name = addition.table();
    boolean mayLimitValues = isPostgresql() && !addition.indexedColumns().isEmpty();
    TableName table =
        addition.addsColumn() || mayLimitValues
            ? dialect.resolveTable(connection, name.schema(), name.name()).orElse(null)
            : null;
    if (table == null) {
      return true;
    } else if (mayLimitValues) {
      return !hasRecordWithLargeValue(table, addition.indexedColumns());
    }
    for (Identifier type : isPostgresql() ? addition.columnTypes() : List.<Identifier>of()) {
      if (!Queries.queryStrings(connection, RESTRICTING_DOMAIN_SQL, dialect.foldIdentifier(type))
          .isEmpty()) {
        return false;
      }
    }
    // Without a key, an undo could not tell its row from one that differs only in the new column.
    return dialect.loadTable(connection, table).filter(TablePolicy::isKeyless).isEmpty();
  }

  /** Returns whether an undo would restore a value that an index on {@code columns} may reject. */
  private boolean hasRecordWithLargeValue(TableName table, List<Identifier> columns)
      throws SQLException {
    String homeSchema = dialect.getHomeSchema();
    if (Queries.queryStrings(connection, READABLE_TABLE_SQL, homeSchema, UndoTable.NAME)
        .isEmpty()) {
      return false;
    }
    List<String> names = columns.stream().map(dialect::foldIdentifier).toList();
    int maxBytes = MAX_INDEX_ENTRY_BYTES / names.size();
    return Queries.queryRows(
            connection,
            "SELECT payload FROM %s WHERE length(payload) > %s"
                .formatted(dialect.quoteTable(new TableName(homeSchema, UndoTable.NAME)), maxBytes),
            row ->
                UndoEncoding.decodeInHomeSchema(row.getBytes(1), homeSchema)
                    .listChanges(Change.RowChange.class)
                    .stream()
                    .filter(change -> change.layout().table().equals(table))
                    .anyMatch(change -> hasLargeValue(change, names, maxBytes)))
        .contains(true);
  }

  private static boolean hasLargeValue(Change.RowChange change, List<String> names, int maxBytes) {
    Tuple before = change.before();
    for (int index = 0; before != null && index < before.size(); index++) {
      Object value = before.getValue(index);
      byte[] bytes =
          value instanceof byte[] binary ? binary : String.valueOf(value).getBytes(UTF_8);
      if (bytes.length > maxBytes && names.contains(change.layout().columns().get(index))) {
        return true;
      }
    }
    return false;
  }

  /** An empty element stands for any table. */
  private List<Optional<RelationName>> listCallers(Identifier routine) throws SQLException {
    String name = dialect.foldIdentifier(routine);
    Queries.RowMapper<Optional<RelationName>> mapper =
        row ->
            row.getString(2) == null
                ? Optional.empty()
                : Optional.of(
                    new RelationName(
                        new Identifier(row.getString(1), true),
                        new Identifier(row.getString(2), true)));
    return isPostgresql()
        ? Queries.queryRows(
            connection, POSTGRESQL_CALLERS_SQL, mapper, name, dialect.getHomeSchema())
        : InformationSchema.queryRows(connection, MYSQL_CALLERS_SQL, mapper, name, name);
  }
}
