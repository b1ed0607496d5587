package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ColumnIdentity;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.ReadDefinition;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.CatalogRows;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads table definitions from {@code pg_catalog}. */
final class PostgresqlCatalog {
  private static final String TABLE_SQL =
      """
      SELECT c.oid, CASE
        WHEN c.relkind IN ('v', 'm') THEN 'it is a view'
        WHEN c.relkind = 'f' THEN 'it is a foreign table'
        WHEN c.relpersistence = 't' THEN 'it is a temporary table'
        WHEN c.relpersistence = 'u' THEN 'it is an unlogged table'
        WHEN c.relkind = 'p' AND EXISTS (SELECT FROM pg_partition_tree(c.oid)
            JOIN pg_class part ON part.oid = relid WHERE part.relpersistence = 'u')
          THEN 'one of its partitions is unlogged'
        WHEN c.relispartition THEN 'it is a partition; write to its partitioned table'
        WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
          THEN 'other tables inherit from it'
        WHEN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid) THEN 'it has rewrite rules'
        WHEN row_security_active(c.oid) THEN '%s'
        WHEN EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisexclusion)
          THEN 'it has an exclusion constraint'
        WHEN c.relkind = 'p' AND EXISTS (SELECT FROM pg_constraint
            WHERE contype IN ('f', 'x') AND conparentid = 0
              AND c.oid IN (nullif(pg_partition_root(conrelid), conrelid), nullif(pg_partition_root(confrelid), confrelid)))
          THEN 'a foreign key or an exclusion constraint names one of its partitions; declare it on the partitioned table'
        WHEN EXISTS (SELECT FROM pg_constraint JOIN pg_class other ON other.oid IN (conrelid, confrelid)
            WHERE contype = 'f' AND conparentid = 0 AND c.oid IN (conrelid, confrelid) AND other.relispartition)
          THEN 'a foreign key links it to a partition; declare that on the partitioned table'
        WHEN (SELECT NOT indimmediate FROM pg_index WHERE indrelid = c.oid AND indisunique
            ORDER BY indisprimary DESC, indimmediate LIMIT 1)
          THEN 'its key is deferrable, and so does not always identify a row'
        WHEN EXISTS (SELECT FROM pg_proc p, (SELECT conbin FROM pg_constraint WHERE conrelid = c.oid
              UNION ALL SELECT adbin FROM pg_attrdef WHERE adrelid = c.oid
              UNION ALL SELECT tgqual FROM pg_trigger WHERE tgrelid = c.oid) AS expression (tree)
            WHERE p.oid < 16384 AND proname IN %s AND strpos(CAST(tree AS text), concat(':funcid ', p.oid, ' ')) > 0)
          THEN 'a default or a condition calls a built-in function that may write'
        END
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE n.nspname = ? AND c.relname = ? AND c.relkind IN ('r', 'p', 'v', 'm', 'f')
      """
          .formatted(
              TableMetadata.ROW_SECURITY_REASON, PostgresqlStoredCode.WRITING_C_FUNCTIONS_SQL);

  /** The attributes of a table or an index. The recursion descends from domains to base types. */
  private static final String ATTRIBUTES_SQL =
      """
      WITH RECURSIVE resolved AS (
        SELECT attnum, atttypid AS type_id, atttypmod AS modifier FROM pg_attribute
        WHERE attrelid = CAST(? AS oid) AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT attnum, typbasetype, typtypmod
        FROM resolved JOIN pg_type ON oid = type_id AND typtype = 'd')
      SELECT a.attname, a.attnum, ARRAY(SELECT CAST(enumlabel AS text) FROM pg_enum
          WHERE enumtypid IN (t.oid, element_base.oid) ORDER BY oid) AS enum_labels,
        ARRAY(SELECT CAST(enumlabel AS text) FROM pg_enum
          WHERE enumtypid IN (t.oid, element_base.oid) ORDER BY enumsortorder) AS sorted_enum_labels,
        a.attnotnull, a.attgenerated <> '' AS is_generated,
        a.atthasdef OR a.attidentity <> '' OR declared.typdefault IS NOT NULL AS has_default,
        a.attidentity <> '' OR pg_get_expr(d.adbin, d.adrelid) ~ '^nextval\\([^()]*\\)$'
          AS is_auto_increment,
        t.typname, format('%I.%I', n.nspname, t.typname) AS type_sql, t.typtype, r.modifier,
        declared.typtype = 'd' AS has_domain,
        format_type(t.oid, r.modifier) AS modified_type_sql,
        element_base.typname AS element_name, element_base.typtype AS element_kind,
        element.typname AS declared_element_name, CASE WHEN NOT l.collisdeterministic THEN CAST(l.collnamespace AS regnamespace) || '.'
          || quote_ident(l.collname) END AS nondeterministic_collation
      FROM resolved r
      JOIN pg_type t ON t.oid = r.type_id AND t.typtype <> 'd'
      JOIN pg_namespace n ON n.oid = t.typnamespace
      JOIN pg_attribute a ON a.attrelid = CAST(? AS oid) AND a.attnum = r.attnum
      JOIN pg_type declared ON declared.oid = a.atttypid
      LEFT JOIN pg_type element ON element.typarray = t.oid
      LEFT JOIN LATERAL (
        WITH RECURSIVE nested AS (SELECT element.oid AS id
          UNION ALL SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE typelem END
          FROM nested JOIN pg_type ON oid = id AND (typtype = 'd' OR (typcategory = 'A' AND typlen < 0)))
        SELECT oid, typname, typtype FROM nested JOIN pg_type ON oid = id
        WHERE typtype <> 'd' AND NOT (typcategory = 'A' AND typlen < 0)) AS element_base ON true
      LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
      LEFT JOIN pg_collation l ON l.oid = a.attcollation
      ORDER BY a.attnum
      """;

  /**
   * A part with its own nondeterministic collation counts as an expression. An index that is
   * invalid, or of one partition, counts as partial: its values are locked, but identify no row.
   */
  private static final String INDEX_PARTS_SQL =
      """
      SELECT i.indexrelid, i.indisprimary AND i.indrelid = table_id AS indisprimary,
        coalesce(pg_get_expr(i.indpred, i.indrelid),
          CASE WHEN NOT i.indisprimary AND NOT i.indisvalid OR i.indrelid <> table_id THEN 'true' END) AS predicate,
        to_jsonb(i) ->> 'indnullsnotdistinct' = 'true' AS has_equal_nulls,
        CASE WHEN l.oid IS NULL THEN a.attname END AS column_name,
        '(' || pg_get_indexdef(i.indexrelid, part + 1, false) || ')'
          || coalesce(' COLLATE ' || CAST(CAST(l.oid AS regcollation) AS text), '') AS expression
      FROM CAST(? AS oid) AS table_id CROSS JOIN pg_index i
      CROSS JOIN generate_series(0, i.indnkeyatts - 1) AS part
      LEFT JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[part]
      LEFT JOIN pg_collation l ON l.oid = i.indcollation[part] AND NOT l.collisdeterministic
        AND l.oid IS DISTINCT FROM a.attcollation
      WHERE i.indrelid = ANY (table_id || ARRAY(SELECT CAST(relid AS oid) FROM pg_partition_tree(table_id)))
        AND i.indisunique AND (i.indrelid = table_id OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = i.indexrelid))
      ORDER BY i.indexrelid, part
      """;

  private static final String GENERATION_EXPRESSIONS_SQL =
      """
      SELECT attname, pg_get_expr(adbin, adrelid)
      FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
      WHERE adrelid = CAST(? AS oid) AND attgenerated <> ''
      """;

  /** The plain columns of each index. */
  private static final String INDEX_COLUMNS_SQL =
      """
      SELECT ARRAY(SELECT CAST(attname AS text) FROM generate_series(0, indnkeyatts - 1) AS part
        JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[part] ORDER BY part)
      FROM pg_index WHERE indrelid = CAST(? AS oid)
      """;

  private static final String FOREIGN_KEYS_SQL =
      """
      SELECT child_schema.nspname, child.relname,
        ARRAY(SELECT CAST(attname AS text) FROM pg_attribute
              WHERE attrelid = k.conrelid AND attnum = ANY (k.conkey)
              ORDER BY array_position(k.conkey, attnum)),
        parent_schema.nspname, parent.relname,
        ARRAY(SELECT CAST(attname AS text) FROM pg_attribute
              WHERE attrelid = k.confrelid AND attnum = ANY (k.confkey)
              ORDER BY array_position(k.confkey, attnum)),
        k.confdeltype, k.confupdtype, k.convalidated
      FROM pg_constraint k
      JOIN pg_class child ON child.oid = k.conrelid
      JOIN pg_namespace child_schema ON child_schema.oid = child.relnamespace
      JOIN pg_class parent ON parent.oid = k.confrelid
      JOIN pg_namespace parent_schema ON parent_schema.oid = parent.relnamespace
      WHERE k.contype = 'f' AND k.conparentid = 0 AND CAST(? AS oid) IN (k.conrelid, k.confrelid)
      ORDER BY k.oid
      """;

  private static final String CHECKS_SQL =
      """
      SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint
      WHERE conrelid = CAST(? AS oid) AND contype = 'c' ORDER BY oid
      """;

  /**
   * What an existing row must satisfy for an undo, which may come at any later time. The text of a
   * tsquery omits some parentheses.
   */
  private static final String RESTORE_CONDITIONS_SQL =
      """
      SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint
      WHERE conrelid = CAST(? AS oid) AND contype = 'c' AND NOT convalidated
      UNION ALL
      SELECT format('CAST(CAST(%1$I AS text) AS %2$s) = %1$I', attname, CAST(atttypid AS regtype))
      FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = CAST(? AS oid) AND ARRAY[t.oid, typbasetype] && CAST('{tsquery, _tsquery}'::regtype[] AS oid[])
      ORDER BY 1
      """;

  /** A write to a partitioned table also fires the triggers of its partitions. */
  private static final String TRIGGERS_SQL =
      """
      SELECT DISTINCT tgname FROM pg_trigger
      WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgname <> 'quorate_write_guard' AND (tgrelid = CAST(? AS oid)
        OR tgrelid IN (SELECT relid FROM pg_partition_tree(CAST(? AS oid))))
      ORDER BY tgname
      """;

  /** The undo of a delete inserts every stored column. A row lock needs UPDATE on any column. */
  private static final String DENIED_PRIVILEGES_SQL =
      """
      SELECT privilege FROM CAST(? AS oid) AS id, LATERAL (VALUES
          ('INSERT', (SELECT bool_and(has_column_privilege(id, attnum, 'INSERT')) FROM pg_attribute
            WHERE attrelid = id AND attnum > 0 AND attgenerated = '')),
          ('UPDATE', has_any_column_privilege(id, 'UPDATE')),
          ('DELETE', has_table_privilege(id, 'DELETE'))) AS account (privilege, is_granted)
      WHERE NOT is_granted
      UNION ALL
      SELECT format('UPDATE (%s)', attname) FROM pg_attribute
      WHERE attrelid = CAST(? AS oid) AND attnum > 0 AND NOT has_column_privilege(attrelid, attnum, 'UPDATE')
      """;

  /**
   * An undo names the type of each column, calls the functions of checks, indexes and generated
   * columns, and reads the children that a delete would change.
   */
  private static final String DENIED_OBJECTS_SQL =
      """
      WITH RECURSIVE target AS (SELECT CAST(? AS oid) AS id),
      column_type AS (
        SELECT atttypid AS id FROM pg_attribute, target
        WHERE attrelid = target.id AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
        UNION SELECT typbasetype FROM column_type JOIN pg_type ON oid = id AND typtype = 'd'),
      checked_type AS (
        SELECT id FROM column_type
        UNION SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE typelem END
        FROM checked_type JOIN pg_type ON oid = id),
      written AS (SELECT id FROM target UNION SELECT CAST(relid AS oid) FROM target, pg_partition_tree(id)),
      child AS (
        SELECT c.oid, relnamespace FROM target, pg_constraint JOIN pg_class c ON c.oid = conrelid
        WHERE contype = 'f' AND conparentid = 0 AND confrelid = target.id AND confdeltype NOT IN ('a', 'r')),
      expression (class_id, id) AS (
        SELECT k.tableoid, k.oid FROM pg_constraint k JOIN written ON conrelid = id WHERE contype = 'c'
        UNION ALL SELECT k.tableoid, k.oid FROM pg_constraint k JOIN checked_type ON contypid = id AND id <> 0
        UNION ALL SELECT CAST(CAST('pg_class' AS regclass) AS oid), indexrelid FROM pg_index JOIN written ON indrelid = id
        UNION ALL SELECT d.tableoid, d.oid FROM target, pg_attrdef d
          JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
          WHERE adrelid = target.id AND attgenerated <> '')
      SELECT 'USAGE ON SCHEMA ' || CAST(CAST(id AS regnamespace) AS text)
      FROM (SELECT typnamespace FROM column_type JOIN pg_type ON oid = id AND typtype <> 'd') AS used (id)
      WHERE NOT has_schema_privilege(id, 'USAGE')
      UNION
      SELECT 'EXECUTE ON FUNCTION ' || CAST(CAST(function_id AS regproc) AS text)
      FROM expression JOIN pg_depend ON classid = class_id AND objid = id,
        LATERAL (SELECT CASE WHEN refclassid = CAST('pg_proc' AS regclass) THEN refobjid
          WHEN refclassid = CAST('pg_operator' AS regclass)
            THEN (SELECT CAST(oprcode AS oid) FROM pg_operator WHERE oid = refobjid) END) AS called (function_id)
      WHERE NOT has_function_privilege(function_id, 'EXECUTE')
      UNION
      SELECT 'SELECT ON ' || CAST(CAST(oid AS regclass) AS text)
        || CASE WHEN has_schema_privilege(relnamespace, 'USAGE') THEN '' ELSE ', and USAGE on its schema' END
      FROM child
      WHERE NOT has_schema_privilege(relnamespace, 'USAGE') OR EXISTS (SELECT FROM pg_attribute
        WHERE attrelid = child.oid AND attnum > 0 AND NOT has_column_privilege(attrelid, attnum, 'SELECT'))
      ORDER BY 1
      """;

  private static final ValueCodec PREDICATE_CODEC =
      IntegerCodec.createSigned(SqlTemplate.IDENTITY, Integer.SIZE);

  private record Relation(String oid, @Nullable String refusalReason) {}

  private record Attribute(
      Column column,
      String typeName,
      @Nullable Comparison comparison,
      int number,
      List<String> enumLabels,
      List<String> sortedEnumLabels) {}

  private record IndexPart(
      String indexOid,
      boolean isPrimary,
      @Nullable String predicate,
      boolean hasEqualNulls,
      @Nullable String columnName,
      String expression) {}

  private final PostgresqlCodecs codecs;
  private final PostgresqlStoredCode storedCode;
  private final String checkFunction;

  PostgresqlCatalog(
      PostgresqlStoredCode storedCode, PostgresqlCodecs codecs, String checkFunction) {
    this.codecs = codecs;
    this.checkFunction = checkFunction;
    this.storedCode = storedCode;
  }

  Optional<TableMetadata> loadTable(Connection connection, TableName table) throws SQLException {
    String epoch = storedCode.getEpoch().readEpoch(connection);
    List<Relation> relations =
        Queries.queryRows(
            connection,
            TABLE_SQL,
            row -> new Relation(row.getString(1), row.getString(2)),
            table.schema(),
            table.name());
    if (relations.isEmpty()) {
      return Optional.empty();
    }
    String oid = relations.get(0).oid();
    // Read first, so that DDL during the other queries makes the condition false.
    PostgresqlImplicitCalls implicitCalls = storedCode.readImplicitCalls(connection);
    PostgresqlValidity validity =
        PostgresqlValidity.readCondition(connection, oid, implicitCalls, checkFunction, epoch);
    Map<String, Column> columns = new LinkedHashMap<>();
    Map<String, Comparison> comparisons = new HashMap<>();
    Map<String, String> typeNames = new HashMap<>();
    Map<String, ColumnIdentity> identities = new HashMap<>();
    for (Attribute attribute : readAttributes(connection, oid)) {
      identities.put(
          attribute.column.name(),
          new ColumnIdentity(
              attribute.number,
              identities.size() + 1,
              attribute.enumLabels,
              attribute.sortedEnumLabels));
      typeNames.put(attribute.column.name(), attribute.typeName);
      columns.put(attribute.column.name(), attribute.column);
      if (attribute.comparison != null) {
        comparisons.put(attribute.column.name(), attribute.comparison);
      }
    }
    List<String> checks = Queries.queryStrings(connection, CHECKS_SQL, oid);
    List<String> restoreConditions =
        new ArrayList<>(Queries.queryStrings(connection, RESTORE_CONDITIONS_SQL, oid, oid));
    List<PostgresqlUndoLimits.MutableInput> mutableInputs =
        PostgresqlUndoLimits.readMutableInputs(connection, oid);
    restoreConditions.addAll(PostgresqlUndoLimits.listTimeConditions(mutableInputs));
    for (String check : restoreConditions) {
      Column violation = Column.createViolation(escapeQuestionMarks(check), PREDICATE_CODEC);
      columns.put(violation.name(), violation);
    }
    List<String> primaryKey = List.of();
    List<List<String>> uniqueKeys = new ArrayList<>();
    for (List<IndexPart> parts : readUniqueIndexes(connection, oid)) {
      List<String> key = addKeyColumns(connection, parts, columns);
      if (parts.get(0).isPrimary()) {
        primaryKey = key;
      } else if (!uniqueKeys.contains(key)) {
        uniqueKeys.add(key);
      }
    }
    return Optional.of(
        new TableMetadata(
            table,
            List.copyOf(columns.values()),
            typeNames,
            identities,
            Queries.queryRows(
                    connection,
                    GENERATION_EXPRESSIONS_SQL,
                    row -> Map.entry(row.getString(1), String.valueOf(row.getString(2))),
                    oid)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
            primaryKey,
            uniqueKeys,
            Queries.queryRows(connection, FOREIGN_KEYS_SQL, PostgresqlCatalog::mapForeignKey, oid),
            checks,
            Queries.queryStrings(connection, TRIGGERS_SQL, oid, oid),
            relations.get(0).refusalReason(),
            null,
            Stream.concat(
                    Queries.queryStrings(connection, DENIED_PRIVILEGES_SQL, oid, oid).stream(),
                    Queries.queryStrings(connection, DENIED_OBJECTS_SQL, oid).stream())
                .toList(),
            validity.writingDefaultFunctions(),
            validity,
            null,
            new ReadDefinition(
                Queries.queryRows(
                    connection,
                    INDEX_COLUMNS_SQL,
                    row -> List.of((String[]) row.getArray(1).getArray()),
                    oid),
                comparisons,
                PostgresqlBodies.readSources(connection, oid, implicitCalls.recognizesParseTrees()),
                PostgresqlBodies.readTriggers(connection, oid),
                PostgresqlBodies.readUpdateTriggers(connection, oid),
                PostgresqlBodies.readGuardedUpdateTriggers(connection, oid),
                PostgresqlBodies.readOtherWriteBodies(connection, oid)),
            PostgresqlUndoLimits.readLimits(connection, validity.tableOids(), mutableInputs)));
  }

  /** Returns the column names of one index, and adds its expressions to {@code columns}. */
  private List<String> addKeyColumns(
      Connection connection, List<IndexPart> parts, Map<String, Column> columns)
      throws SQLException {
    List<String> key = new ArrayList<>();
    for (IndexPart part : parts) {
      Column column = columns.get(Objects.requireNonNullElse(part.columnName(), part.expression()));
      if (column == null) {
        ValueCodec codec =
            readAttributes(connection, part.indexOid()).get(key.size()).column.codec();
        column = Column.createExpression(escapeQuestionMarks(part.expression()), codec);
      }
      columns.put(column.name(), part.hasEqualNulls() ? markEqualNulls(column) : column);
      key.add(column.name());
    }
    String predicate = parts.get(0).predicate();
    if (predicate != null) {
      String expression = "CASE WHEN " + escapeQuestionMarks(predicate) + " THEN 1 END";
      columns.put(expression, Column.createExpression(expression, PREDICATE_CODEC));
      key.add(expression);
    }
    return key;
  }

  /** Doubles each question mark outside quotes, which the driver would take for a parameter. */
  private static String escapeQuestionMarks(String expression) {
    return Pattern.compile("('[^']*'|\"[^\"]*\")|(\\?)").matcher(expression).replaceAll("$1$2$2");
  }

  private static Column markEqualNulls(Column column) {
    Set<Trait> traits = EnumSet.of(Trait.NULLS_NOT_DISTINCT);
    traits.addAll(column.traits());
    return new Column(
        column.name(), column.codec(), traits, column.expression(), column.conversion());
  }

  private List<Attribute> readAttributes(Connection connection, String relationOid)
      throws SQLException {
    return Queries.queryRows(
        connection, ATTRIBUTES_SQL, this::mapAttribute, relationOid, relationOid);
  }

  private Attribute mapAttribute(ResultSet row) throws SQLException {
    PostgresqlType type =
        new PostgresqlType(
            row.getString("typname"),
            row.getString("type_sql"),
            row.getString("typtype").charAt(0),
            Objects.requireNonNullElse(row.getString("element_kind"), "b").charAt(0),
            row.getInt("modifier"),
            row.getString("element_name"),
            row.getString("declared_element_name"),
            row.getString("nondeterministic_collation"));
    ValueCodec codec = codecs.createCodec(type);
    String castType = row.getString(row.getInt("modifier") < 0 ? "type_sql" : "modified_type_sql");
    SqlTemplate conversion = new SqlTemplate("CAST({} AS " + castType + ")");
    Map<Trait, Boolean> hasTrait =
        Map.of(
            Trait.NOT_NULL,
            row.getBoolean("attnotnull"),
            Trait.HAS_DEFAULT,
            row.getBoolean("has_default"),
            Trait.AUTO_INCREMENT,
            row.getBoolean("is_auto_increment"),
            Trait.GENERATED,
            row.getBoolean("is_generated"),
            Trait.TIMESTAMP,
            row.getString("typname").startsWith("timestamp"),
            Trait.OBJECT_ID,
            row.getString("typname").equals("oid"),
            Trait.DOMAIN,
            row.getBoolean("has_domain"),
            Trait.EXACT_NUMERIC,
            PostgresqlCodecs.isExactNumeric(codec));
    return new Attribute(
        CatalogRows.createColumn(row.getString("attname"), codec, conversion, hasTrait),
        type.name(),
        PostgresqlCodecs.findComparison(type, codec),
        row.getInt("attnum"),
        List.of((String[]) row.getArray("enum_labels").getArray()),
        List.of((String[]) row.getArray("sorted_enum_labels").getArray()));
  }

  private static Collection<List<IndexPart>> readUniqueIndexes(Connection connection, String oid)
      throws SQLException {
    List<IndexPart> parts =
        CatalogQueries.queryRows(
            connection,
            INDEX_PARTS_SQL,
            row ->
                new IndexPart(
                    row.getString("indexrelid"),
                    row.getBoolean("indisprimary"),
                    row.getString("predicate"),
                    row.getBoolean("has_equal_nulls"),
                    row.getString("column_name"),
                    row.getString("expression")),
            oid);
    return CatalogRows.groupRows(parts, IndexPart::indexOid);
  }

  private static ForeignKey mapForeignKey(ResultSet row) throws SQLException {
    return new ForeignKey(
        new TableName(row.getString(1), row.getString(2)),
        List.of((String[]) row.getArray(3).getArray()),
        new TableName(row.getString(4), row.getString(5)),
        List.of((String[]) row.getArray(6).getArray()),
        parseAction(row.getString(7)),
        parseAction(row.getString(8)),
        row.getBoolean(9));
  }

  private static ForeignKey.Action parseAction(String code) {
    return switch (code) {
      case "a", "r" -> ForeignKey.Action.RESTRICT;
      case "c" -> ForeignKey.Action.CASCADE;
      default -> ForeignKey.Action.SET_VALUE;
    };
  }
}
