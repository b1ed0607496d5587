package dev.quorate.jdbc.internal.dialect.mysql;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ColumnIdentity;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.DefinitionVersion;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.ReadDefinition;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.CatalogRows;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.MysqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads table definitions from {@code information_schema}. Its names may compare without case even
 * where table names do not, so every result is filtered again by {@link
 * ServerSettings#isSameTable}.
 */
final class MysqlCatalog {
  static final String TABLE_FILTER = " WHERE table_schema = ? AND table_name = ?";

  private record Table(TableName name, String type, @Nullable String engine) {}

  private record ColumnRow(
      String name,
      MysqlType type,
      boolean isNullable,
      boolean hasDefault,
      boolean hasUuidDefault,
      String extra,
      String expression) {}

  private record Trigger(MysqlDefinition definition, String event) {}

  /** One part of an index: a column, a prefix of it, or an expression. */
  private record IndexPart(
      String indexName,
      boolean isUnique,
      @Nullable String columnName,
      int prefixLength,
      @Nullable String expression) {}

  record Constraint(
      TableName childTable,
      String name,
      TableName parentTable,
      ForeignKey.Action deleteAction,
      ForeignKey.Action updateAction) {}

  private final ServerSettings settings;
  private final MysqlCodecs codecs;
  private final MysqlComparisons comparisons;

  MysqlCatalog(ServerSettings settings) {
    this.settings = settings;
    codecs = new MysqlCodecs(settings);
    comparisons = new MysqlComparisons(codecs);
  }

  Optional<TableMetadata> loadTable(Connection connection, TableName name) throws SQLException {
    Optional<Table> table = findTable(connection, name);
    if (table.isEmpty()) {
      return Optional.empty();
    }
    List<ColumnRow> columnRows = readColumns(connection, name);
    String refusalReason =
        columnRows.isEmpty()
            ? "the account cannot see its columns"
            : findRefusalReason(table.get());
    // Counted first, so that a foreign key that is added meanwhile fails the reference check.
    CascadeCounter cascades =
        settings.isMariadb() && refusalReason == null
            ? new CascadeCounter(
                connection, settings, name, columnRows.stream().map(ColumnRow::name).toList())
            : null;
    List<IndexPart> allIndexParts =
        columnRows.isEmpty() ? List.of() : readIndexParts(connection, name);
    List<IndexPart> indexParts = allIndexParts.stream().filter(IndexPart::isUnique).toList();
    List<Constraint> constraints =
        columnRows.isEmpty() ? List.of() : readConstraints(connection, name);
    String referenceCheck = cascades == null ? null : cascades.createCheck(connection, constraints);
    List<ForeignKey> foreignKeys = readForeignKeys(connection, name, constraints);
    Set<String> keyColumnNames = collectColumnNames(indexParts);
    foreignKeys.stream()
        .filter(key -> key.childTable().equals(name))
        .forEach(key -> keyColumnNames.addAll(key.childColumns()));

    Map<String, Column> columns = new LinkedHashMap<>();
    Map<String, Comparison> columnComparisons = new HashMap<>();
    for (ColumnRow row : columnRows) {
      ValueCodec codec = codecs.createCodec(row.type(), keyColumnNames.contains(row.name()));
      if (codec == null) {
        refusalReason = "column " + row.name() + " has the unknown type " + row.type().name();
        codec = codecs.getWeightCodec();
      }
      columns.put(row.name(), createColumn(row, codec));
      Comparison comparison = comparisons.findComparison(connection, row.type(), codec);
      if (comparison != null) {
        columnComparisons.put(row.name(), comparison);
      }
    }

    List<String> primaryKey = List.of();
    List<List<String>> uniqueKeys = new ArrayList<>();
    for (List<IndexPart> parts : CatalogRows.groupRows(indexParts, IndexPart::indexName)) {
      if (parts.stream().anyMatch(part -> String.valueOf(part.expression()).endsWith(" array)"))) {
        refusalReason =
            "the values of its unique multi-valued index "
                + parts.get(0).indexName()
                + " cannot be locked";
        continue;
      }
      List<String> key = parts.stream().map(part -> addKeyColumn(part, columns)).toList();
      if (parts.get(0).indexName().equals("PRIMARY")) {
        primaryKey = parts.stream().map(part -> requireNonNull(part.columnName())).toList();
      }
      if (!key.equals(primaryKey)) {
        uniqueKeys.add(key);
      }
    }
    List<String> checkConstraints = readCheckConstraints(connection, name);
    if (settings.isMariadb() && hasPeriodKey(indexParts, checkConstraints)) {
      refusalReason = "it has a key WITHOUT OVERLAPS";
    }
    for (String condition : listRestoreConditions(columnRows, checkConstraints)) {
      Column violation =
          Column.createViolation(
              condition, IntegerCodec.createSigned(SqlTemplate.IDENTITY, Integer.SIZE));
      columns.put(violation.name(), violation);
    }
    List<Trigger> triggers = readTriggers(connection, name);
    List<SqlBody> triggerBodies = new ArrayList<>();
    List<SqlBody> updateTriggerBodies = new ArrayList<>();
    for (Trigger trigger : triggers) {
      SqlBody body = trigger.definition.readBody(connection, settings);
      triggerBodies.add(body);
      if (trigger.event.contains("UPDATE")) {
        updateTriggerBodies.add(body);
      }
    }
    List<String> triggerNames =
        triggers.stream().map(trigger -> trigger.definition.name()).toList();
    DefinitionVersion version =
        new DefinitionVersion(
            Arrays.asList(
                    table.get(),
                    columnRows,
                    allIndexParts,
                    foreignKeys,
                    checkConstraints,
                    triggers,
                    referenceCheck)
                .toString(),
            referenceCheck,
            collectColumnNames(allIndexParts));
    Grants grants = Grants.readGrants(connection);
    return Optional.of(
        new TableMetadata(
            name,
            columns.values().stream()
                .sorted(Comparator.comparing(column -> column.hasTrait(Trait.HIDDEN)))
                .toList(),
            columnRows.stream()
                .collect(Collectors.toMap(ColumnRow::name, row -> row.type().name())),
            ColumnIdentity.numberColumns(columnRows.stream().map(ColumnRow::name).toList()),
            columnRows.stream()
                .filter(row -> !row.expression.isEmpty())
                .collect(Collectors.toMap(ColumnRow::name, ColumnRow::expression)),
            primaryKey,
            uniqueKeys,
            foreignKeys,
            checkConstraints,
            triggerNames,
            refusalReason,
            findMissingPrivilege(
                grants, name, cascades != null && cascades.isExplainedBy(constraints)),
            grants.listDeniedWritePrivileges(
                name,
                columns.values().stream()
                    .filter(column -> !column.hasTrait(Trait.GENERATED))
                    .map(Column::name)
                    .toList(),
                listUnreadableChildren(connection, grants, name, foreignKeys)),
            List.of(),
            null,
            version,
            new ReadDefinition(
                CatalogRows.listIndexColumns(
                    allIndexParts, IndexPart::indexName, IndexPart::columnName),
                columnComparisons,
                table.get().type().equals("VIEW") ? readViewQueries(connection, name) : List.of(),
                triggerBodies,
                updateTriggerBodies,
                updateTriggerBodies,
                List.of()),
            new UndoLimits(
                columnRows.stream()
                    .filter(this::mayRejectOldValue)
                    .map(ColumnRow::name)
                    .toList())));
  }

  /** MariaDB fills a new spatial column with an invalid empty value. */
  private boolean mayRejectOldValue(ColumnRow column) {
    return settings.isMariadb()
        && !column.isNullable
        && column.type.name().matches(".*(point|linestring|polygon)|geom.*");
  }

  /** An account cannot see whether its column privileges cover a table, so the server decides. */
  private List<TableName> listUnreadableChildren(
      Connection connection, Grants grants, TableName parent, List<ForeignKey> foreignKeys)
      throws SQLException {
    List<TableName> children = new ArrayList<>();
    for (ForeignKey key : foreignKeys) {
      if (settings.isSameTable(key.parentTable(), parent)
          && key.deleteAction() != ForeignKey.Action.RESTRICT
          && !grants.hasTablePrivilege("SELECT", key.childTable())) {
        String query = "SELECT * FROM " + MysqlDialect.quoteTableName(key.childTable());
        try {
          Queries.executeSql(
              connection, "PREPARE quorate_statement FROM " + settings.quoteString(query));
        } catch (SQLException failure) {
          FailureKind kind = MysqlErrors.classifyFailure(failure);
          if (kind != FailureKind.STATEMENT && kind != FailureKind.SCHEMA) {
            throw failure;
          }
          children.add(key.childTable());
        }
      }
    }
    return children;
  }

  /**
   * Returns the conditions under which an undo can write a row again. The server evaluates checks
   * and stored generated columns in the time zone of each write, and the undo has that of the pool.
   */
  private List<String> listRestoreConditions(List<ColumnRow> columns, List<String> checks) {
    // A session of MariaDB without check_constraint_checks may have stored rows that violate them.
    List<String> conditions = new ArrayList<>(settings.isMariadb() ? checks : List.of());
    List<String> expressions = new ArrayList<>(checks);
    for (ColumnRow column : columns) {
      if (column.extra.toLowerCase(Locale.ROOT).contains("stored generated")) {
        expressions.add(
            MysqlDialect.quoteName(column.name)
                + " <=> "
                + column.type.getConversion().formatSql("(" + column.expression + ")"));
      }
    }
    for (ColumnRow column : columns) {
      String sql = MysqlDialect.quoteName(column.name);
      List<String> uses = expressions.stream().filter(each -> each.contains(sql)).toList();
      if (column.type.name().equals("timestamp") && !uses.isEmpty()) {
        conditions.addAll(uses);
        conditions.add("NOT (" + TimestampCodec.IS_AMBIGUOUS.formatSql(sql) + ")");
        conditions.add(
            ServerSettings.TIME_ZONE_SQL + " = " + settings.quoteString(settings.timeZone()));
      }
    }
    return conditions;
  }

  /** The catalog shows a period as a check, and in an index as its end followed by its start. */
  private static boolean hasPeriodKey(List<IndexPart> parts, List<String> checks) {
    return IntStream.range(1, parts.size())
        .anyMatch(
            index ->
                parts.get(index).indexName.equals(parts.get(index - 1).indexName)
                    && checks.contains(
                        "`%s` < `%s`"
                            .formatted(
                                parts.get(index).columnName, parts.get(index - 1).columnName)));
  }

  /** With {@code seesAllCascades}, no table that is hidden from the account has an action. */
  private @Nullable String findMissingPrivilege(
      Grants grants, TableName table, boolean seesAllCascades) {
    List<String> problems = new ArrayList<>();
    if (!settings.showsTriggersToWriters() && !grants.hasTablePrivilege("TRIGGER", table)) {
      problems.add(
          "the account cannot see its triggers without GRANT TRIGGER ON "
              + MysqlDialect.quoteTableName(table));
    }
    if (!seesAllCascades && !grants.hasGlobalPrivilege("REFERENCES")) {
      problems.add("the account cannot see all foreign keys to it without GRANT REFERENCES ON *.*");
    }
    // A session keeps the global and schema privileges with which it has connected.
    Grants initial = settings.initialGrants();
    if (problems.isEmpty()
        && ((!seesAllCascades && !initial.hasGlobalPrivilege("REFERENCES"))
            || (!settings.showsTriggersToWriters()
                && !initial.hasTablePrivilege("TRIGGER", table)
                && !grants.hasGrantOnTable("TRIGGER", table)))) {
      problems.add(
          "a new GRANT of REFERENCES or TRIGGER does not apply to open connections; restart the service");
    }
    return problems.isEmpty() ? null : String.join(", and ", problems);
  }

  private List<SqlBody> readViewQueries(Connection connection, TableName view) throws SQLException {
    return queryTableRows(
        connection,
        "SELECT table_schema, table_name, NULLIF(view_definition, ''), SHA2(view_definition, 256)"
            + " FROM information_schema.views"
            + TABLE_FILTER,
        row -> MysqlDefinition.mapView(row, settings),
        view);
  }

  private List<Trigger> readTriggers(Connection connection, TableName table) throws SQLException {
    return queryTableRows(
        connection,
        "SELECT event_object_schema, event_object_table, trigger_name, action_statement, sql_mode, event_manipulation"
            + " FROM information_schema.triggers"
            + " WHERE event_object_schema = ? AND event_object_table = ? ORDER BY 3",
        row ->
            new Trigger(
                new MysqlDefinition(
                    "TRIGGER",
                    table.schema(),
                    row.getString(3),
                    row.getString(4),
                    row.getString(5),
                    null),
                row.getString(6)),
        table);
  }

  private static Set<String> collectColumnNames(List<IndexPart> parts) {
    return parts.stream()
        .map(IndexPart::columnName)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static @Nullable String findRefusalReason(Table table) {
    if (!table.type().equals("BASE TABLE")) {
      return "its table type is " + table.type().toLowerCase(Locale.ROOT);
    }
    return "InnoDB".equals(table.engine())
        ? null
        : "its storage engine is " + table.engine() + ", not InnoDB";
  }

  /** Returns the column name of an index part, and adds an expression to {@code columns}. */
  private String addKeyColumn(IndexPart part, Map<String, Column> columns) {
    String columnName = part.columnName();
    if (columnName != null && part.prefixLength() == 0) {
      return columnName;
    }
    String expression =
        columnName == null
            ? "(" + unescapeExpression(requireNonNull(part.expression())) + ")"
            : "LEFT(" + MysqlDialect.quoteName(columnName) + ", " + part.prefixLength() + ")";
    columns.put(expression, Column.createExpression(expression, codecs.getWeightCodec()));
    return expression;
  }

  private static Column createColumn(ColumnRow row, ValueCodec codec) {
    String extra = row.extra().toLowerCase(Locale.ROOT);
    boolean isAutoIncrement = extra.contains("auto_increment");
    boolean isGenerated = extra.contains("virtual generated") || extra.contains("stored generated");
    // Outside strict mode, an omitted NOT NULL column stores its type's implicit default.
    boolean hasDefault = row.hasDefault() || !row.isNullable() || isGenerated;
    return CatalogRows.createColumn(
        row.name(),
        codec,
        row.type().getConversion(),
        Map.ofEntries(
            Map.entry(Trait.NOT_NULL, !row.isNullable()),
            Map.entry(Trait.HAS_DEFAULT, hasDefault),
            Map.entry(Trait.UUID_DEFAULT, row.hasUuidDefault()),
            Map.entry(Trait.AUTO_INCREMENT, isAutoIncrement),
            Map.entry(Trait.GENERATED, isGenerated),
            Map.entry(Trait.AUTO_UPDATED, extra.contains("on update")),
            Map.entry(Trait.HIDDEN, extra.contains("invisible")),
            Map.entry(Trait.TIMESTAMP, row.type().name().matches("datetime|timestamp")),
            Map.entry(
                Trait.EXTERNAL_BUFFER,
                row.type()
                    .name()
                    .matches(".*(text|blob|point|linestring|polygon)|json|vector|geom.*")),
            Map.entry(Trait.CHARACTER_STRING, row.type().name().matches(".*(char|text)")),
            Map.entry(Trait.EXACT_NUMERIC, row.type().isExactNumeric()),
            Map.entry(Trait.VIRTUAL, extra.contains("virtual generated"))));
  }

  private Optional<Table> findTable(Connection connection, TableName name) throws SQLException {
    return queryTableRows(
            connection,
            "SELECT table_schema, table_name, table_type, engine FROM information_schema.tables"
                + TABLE_FILTER,
            row -> new Table(readTableName(row, 1), row.getString(3), row.getString(4)),
            name)
        .stream()
        .findFirst();
  }

  private List<ColumnRow> readColumns(Connection connection, TableName table) throws SQLException {
    return queryTableRows(
        connection,
        """
        SELECT table_schema, table_name, column_name, data_type, column_type,
          character_maximum_length, numeric_precision, numeric_scale, character_set_name,
          collation_name, is_nullable, column_default, extra, generation_expression
        FROM information_schema.columns\
        """
            + TABLE_FILTER
            + " ORDER BY ordinal_position",
        row -> {
          // MariaDB quotes a default that is a string, and spells the absence of one as NULL.
          String defaultValue = row.getString("column_default");
          return new ColumnRow(
              row.getString("column_name"),
              new MysqlType(
                  row.getString("data_type"),
                  row.getString("column_type"),
                  row.getLong("character_maximum_length"),
                  row.getInt("numeric_precision"),
                  row.getInt("numeric_scale"),
                  row.getString("character_set_name"),
                  row.getString("collation_name")),
              row.getString("is_nullable").equals("YES"),
              defaultValue != null && !(settings.isMariadb() && defaultValue.equals("NULL")),
              defaultValue != null
                  && (settings.isMariadb() || row.getString("extra").contains("DEFAULT_GENERATED"))
                  && defaultValue.matches(
                      "(?i)(uuid(_short|_v[47])?|sys_guid)\\(\\)|uuid_to_bin\\(uuid\\(\\)(,\\w+)?\\)"),
              row.getString("extra"),
              unescapeExpression(Objects.toString(row.getString("generation_expression"), "")));
        },
        table);
  }

  private List<IndexPart> readIndexParts(Connection connection, TableName table)
      throws SQLException {
    return queryTableRows(
        connection,
        "SELECT table_schema, table_name, index_name, column_name, sub_part, "
            + (settings.isMariadb() ? "NULL" : "expression")
            + ", non_unique FROM information_schema.statistics"
            + TABLE_FILTER
            + " ORDER BY index_name, seq_in_index",
        row ->
            new IndexPart(
                row.getString(3),
                row.getInt(7) == 0,
                row.getString(4),
                row.getInt(5),
                row.getString(6)),
        table);
  }

  /**
   * MariaDB opens every table for this query anyway, so it returns all of their foreign keys. It
   * omits a table that DDL keeps locked; see
   * journal/bugs/migrations/mariadb-catalog-skips-table.md.
   */
  private List<Constraint> readConstraints(Connection connection, TableName table)
      throws SQLException {
    List<Constraint> constraints =
        Queries.queryRows(
            connection,
            """
        /*M! SET STATEMENT lock_wait_timeout = 1 FOR */
        SELECT constraint_schema, table_name, constraint_name, unique_constraint_schema,
          COALESCE(referenced_table_name, ''), delete_rule, update_rule
        FROM information_schema.referential_constraints
        WHERE (%s OR ? IN (table_name, referenced_table_name))
          AND constraint_schema NOT IN ('information_schema', 'performance_schema', 'mysql', 'sys')
        ORDER BY 1, 2, 3
        """
                .formatted(settings.isMariadb()),
            row ->
                new Constraint(
                    readTableName(row, 1),
                    row.getString(3),
                    readTableName(row, 4),
                    ForeignKey.Action.parseRule(row.getString(6)),
                    ForeignKey.Action.parseRule(row.getString(7))),
            table.name());
    return constraints.stream().anyMatch(each -> each.parentTable().name().isEmpty())
        ? resolveHiddenParents(connection, constraints)
        : constraints;
  }

  /**
   * MariaDB's referential_constraints hides the parent from an account with SELECT ON *.*. See
   * journal/bugs/undo/global-select-hides-parent-table.md.
   */
  private static List<Constraint> resolveHiddenParents(
      Connection connection, List<Constraint> constraints) throws SQLException {
    record ConstraintName(TableName childTable, String name) {}
    Map<ConstraintName, TableName> parents = new HashMap<>();
    Queries.queryRows(
            connection,
            """
            /*M! SET STATEMENT lock_wait_timeout = 1 FOR */
            SELECT table_schema, table_name, constraint_name, referenced_table_schema, referenced_table_name
            FROM information_schema.key_column_usage WHERE referenced_table_name IS NOT NULL
              AND table_schema NOT IN ('information_schema', 'performance_schema', 'mysql', 'sys')
            """,
            row ->
                Map.entry(
                    new ConstraintName(readTableName(row, 1), row.getString(3)),
                    readTableName(row, 4)))
        .forEach(entry -> parents.put(entry.getKey(), entry.getValue()));
    List<Constraint> resolved = new ArrayList<>();
    for (Constraint each : constraints) {
      TableName parent =
          each.parentTable().name().isEmpty()
              ? parents.get(new ConstraintName(each.childTable(), each.name()))
              : each.parentTable();
      if (parent != null) {
        resolved.add(
            new Constraint(
                each.childTable(), each.name(), parent, each.deleteAction(), each.updateAction()));
      }
    }
    return resolved;
  }

  private List<ForeignKey> readForeignKeys(
      Connection connection, TableName table, List<Constraint> constraints) throws SQLException {
    List<ForeignKey> foreignKeys = new ArrayList<>();
    for (Constraint constraint : constraints) {
      if (settings.isSameTable(constraint.childTable(), table)
          || settings.isSameTable(constraint.parentTable(), table)) {
        foreignKeys.add(readForeignKey(connection, constraint));
      }
    }
    return foreignKeys;
  }

  private ForeignKey readForeignKey(Connection connection, Constraint constraint)
      throws SQLException {
    List<List<String>> parts =
        queryTableRows(
            connection,
            "SELECT table_schema, table_name, constraint_name, column_name, referenced_column_name"
                + " FROM information_schema.key_column_usage"
                + TABLE_FILTER
                + " AND referenced_column_name IS NOT NULL ORDER BY ordinal_position",
            row -> List.of(row.getString(3), row.getString(4), row.getString(5)),
            constraint.childTable());
    parts.removeIf(part -> !part.get(0).equals(constraint.name()));
    // A key that was created before its parent keeps its own spelling of the columns.
    Map<String, String> parentNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (ColumnRow column : readColumns(connection, constraint.parentTable())) {
      parentNames.put(column.name(), column.name());
    }
    return new ForeignKey(
        constraint.childTable(),
        parts.stream().map(part -> part.get(1)).toList(),
        constraint.parentTable(),
        parts.stream().map(part -> parentNames.getOrDefault(part.get(2), part.get(2))).toList(),
        constraint.deleteAction(),
        constraint.updateAction());
  }

  private List<String> readCheckConstraints(Connection connection, TableName table)
      throws SQLException {
    return queryTableRows(
        connection,
        settings.isMariadb()
            ? "SELECT constraint_schema, table_name, check_clause"
                + " FROM information_schema.check_constraints"
                + " WHERE constraint_schema = ? AND table_name = ?"
            : "SELECT table_schema, table_name, check_clause"
                + " FROM information_schema.table_constraints"
                + " JOIN information_schema.check_constraints"
                + " USING (constraint_schema, constraint_name)"
                + TABLE_FILTER
                + " AND constraint_type = 'CHECK'",
        row -> unescapeExpression(row.getString(3)),
        table);
  }

  /** Runs a query that takes a table's schema and name, and selects them as its first columns. */
  private <T> List<T> queryTableRows(
      Connection connection, String sql, Queries.RowMapper<T> mapper, TableName table)
      throws SQLException {
    Queries.RowMapper<Optional<T>> filter =
        row ->
            settings.isSameTable(readTableName(row, 1), table)
                ? Optional.of(mapper.mapRow(row))
                : Optional.empty();
    return InformationSchema.queryTable(connection, sql, filter, table).stream()
        .flatMap(Optional::stream)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** MySQL escapes the quotes and backslashes of an expression once more than SQL needs. */
  private String unescapeExpression(String expression) {
    return settings.isMariadb() ? expression : expression.replaceAll("\\\\(['\\\\])", "$1");
  }

  private static TableName readTableName(ResultSet row, int schemaIndex) throws SQLException {
    return new TableName(row.getString(schemaIndex), row.getString(schemaIndex + 1));
  }
}
