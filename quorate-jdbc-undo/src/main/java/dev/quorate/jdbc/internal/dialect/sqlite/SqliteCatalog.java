package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ColumnIdentity;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.sqlite.SqliteCodec.Affinity;
import dev.quorate.jdbc.internal.dialect.support.CatalogRows;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.DefinitionParser;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a table's definition from the pragma functions and the stored DDL. */
final class SqliteCatalog {
  private static final Set<String> BUILT_IN_COLLATIONS = Set.of("BINARY", "NOCASE", "RTRIM");

  private static final String INDEX_SQL =
      """
      SELECT list.name, list.origin = 'pk', list.partial, info.seqno, info.name, upper(info.coll),
        coalesce((SELECT sql FROM main.sqlite_schema WHERE name = list.name), '')
      FROM pragma_index_list(?, 'main') list, pragma_index_xinfo(list.name, 'main') info
      WHERE list."unique" AND info.key ORDER BY list.name, info.seqno
      """;

  /** A reference may omit the parent's columns, and may spell any name in another case. */
  private static final String FOREIGN_KEY_SQL =
      """
      SELECT child.name || '.' || reference.id, child.name, reference."from", parent.name,
        info.name, reference.on_delete, reference.on_update
      FROM main.sqlite_schema child, pragma_foreign_key_list(child.name, 'main') reference,
        main.sqlite_schema parent, pragma_table_xinfo(parent.name, 'main') info
      WHERE child.type = 'table' AND parent.type = 'table'
        AND parent.name = reference."table" COLLATE NOCASE AND ? IN (child.name, parent.name)
        AND coalesce(info.name = reference."to" COLLATE NOCASE, info.pk = reference.seq + 1)
        AND (SELECT foreign_keys FROM pragma_foreign_keys)
      ORDER BY child.name, reference.id, reference.seq
      """;

  private record ColumnRow(
      String name,
      String type,
      boolean isNotNull,
      boolean hasDefault,
      int keyPosition,
      boolean isGenerated) {}

  private record IndexPart(
      String indexName,
      boolean isPrimary,
      boolean isPartial,
      int position,
      @Nullable String columnName,
      String collation,
      String ddl) {}

  private record ReferencePart(
      String id,
      String childTable,
      String childColumn,
      String parentTable,
      String parentColumn,
      String deleteAction,
      String updateAction) {}

  private final Connection connection;
  private final TableName table;
  private final List<Column> columns = new ArrayList<>();

  private SqliteCatalog(Connection connection, TableName table) {
    this.connection = connection;
    this.table = table;
  }

  static Optional<TableMetadata> loadTable(Connection connection, TableName table)
      throws SQLException {
    List<String> types =
        Queries.queryStrings(
            connection,
            "SELECT type FROM pragma_table_list(?) WHERE schema = ?",
            table.name(),
            table.schema());
    if (types.isEmpty()) {
      return Optional.empty();
    } else if (!table.schema().equals(SqliteDialect.MAIN_SCHEMA)) {
      return Optional.of(
          refuseTable(connection, table, "it is not in the file that holds the undo records"));
    } else if (!types.get(0).equals("table") || table.name().startsWith("sqlite_")) {
      return Optional.of(
          refuseTable(connection, table, "it is a view, a virtual table or an internal table"));
    }
    return Optional.of(new SqliteCatalog(connection, table).readDefinition());
  }

  private static TableMetadata refuseTable(Connection connection, TableName table, String reason)
      throws SQLException {
    return new TableMetadata(
        table,
        List.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        reason,
        null,
        List.of(),
        List.of(),
        null,
        null,
        SqliteReadDefinitions.readDefinition(connection, table, List.of()),
        UndoLimits.NONE);
  }

  private TableMetadata readDefinition() throws SQLException {
    DefinitionParser definition =
        new DefinitionParser(
            Queries.queryString(
                connection,
                "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?",
                table.name()),
            SqliteDialect.SYNTAX);
    List<ColumnRow> columnRows =
        Queries.queryRows(
            connection,
            "SELECT name, upper(type), \"notnull\", dflt_value IS NOT NULL, pk, hidden > 1"
                + " FROM pragma_table_xinfo(?, 'main') ORDER BY cid",
            SqliteCatalog::readColumnRow,
            table.name());
    List<IndexPart> indexParts =
        Queries.queryRows(connection, INDEX_SQL, SqliteCatalog::readIndexPart, table.name());
    // A primary key without an index of its own is the row id.
    boolean hasRowIdKey = indexParts.stream().noneMatch(IndexPart::isPrimary);
    for (ColumnRow row : columnRows) {
      columns.add(createColumn(row, hasRowIdKey && row.keyPosition > 0, definition, indexParts));
    }
    if (!hasRowIdKey || columnRows.stream().noneMatch(row -> row.keyPosition > 0)) {
      addRowId();
    }
    List<List<String>> uniqueKeys = new ArrayList<>();
    for (List<IndexPart> index : CatalogRows.groupRows(indexParts, IndexPart::indexName)) {
      if (!index.get(0).isPrimary) {
        uniqueKeys.add(createUniqueKey(index));
      }
    }
    // An undo may come at any later time.
    for (String check : definition.listFutureCheckExpressions()) {
      columns.add(Column.createViolation(check, new SqliteCodec(Affinity.BLOB, false, false)));
    }
    return new TableMetadata(
        table,
        columns,
        Map.of(),
        ColumnIdentity.numberColumns(columnRows.stream().map(ColumnRow::name).toList()),
        IntStream.range(0, columnRows.size())
            .filter(index -> columnRows.get(index).isGenerated)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> columnRows.get(index).name, definition::getGenerationExpression)),
        columnRows.stream()
            .filter(row -> row.keyPosition > 0)
            .sorted(Comparator.comparingInt(ColumnRow::keyPosition))
            .map(ColumnRow::name)
            .toList(),
        uniqueKeys,
        readForeignKeys(),
        definition.findCheckExpressions(),
        Queries.queryStrings(
            connection,
            "SELECT name FROM (SELECT * FROM main.sqlite_schema UNION ALL SELECT * FROM temp.sqlite_schema)"
                + " WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE",
            table.name()),
        findRefusalReason(definition, columnRows, indexParts),
        null,
        List.of(),
        List.of(),
        null,
        null,
        SqliteReadDefinitions.readDefinition(connection, table, columns),
        UndoLimits.NONE);
  }

  private Column createColumn(
      ColumnRow row, boolean isRowId, DefinitionParser definition, List<IndexPart> indexParts) {
    List<String> collations =
        indexParts.stream()
            .filter(part -> row.name.equals(part.columnName))
            .map(IndexPart::collation)
            .toList();
    int position = columns.size();
    SqliteCodec codec =
        new SqliteCodec(
            findAffinity(row.type),
            collations.contains("NOCASE") || definition.hasCollation(position, "NOCASE"),
            collations.contains("RTRIM") || definition.hasCollation(position, "RTRIM"));
    return CatalogRows.createColumn(
        row.name,
        codec,
        codec.createConversion(
            indexParts.stream().anyMatch(part -> part.isPartial || part.columnName == null)),
        Map.of(
            Trait.NOT_NULL,
            row.isNotNull || isRowId,
            Trait.HAS_DEFAULT,
            row.hasDefault,
            Trait.AUTO_INCREMENT,
            isRowId,
            Trait.GENERATED,
            row.isGenerated,
            Trait.TIMESTAMP,
            row.type.matches("(DATETIME|TIMESTAMP).*"),
            Trait.EXACT_NUMERIC,
            row.type.contains("INT")));
  }

  /** A full-text index or the application may refer to implicit row ids. */
  private void addRowId() throws SQLException {
    String name = "_rowid_";
    String sql = "SELECT wr FROM pragma_table_list(?) WHERE schema = 'main'";
    if (Queries.queryString(connection, sql, table.name()).equals("0")
        && columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))) {
      ValueCodec codec = new RowIdCodec("main.`" + table.name().replace("`", "``") + "`");
      columns.add(new Column(name, codec, Set.of(Trait.HIDDEN, Trait.HAS_DEFAULT, Trait.ROW_ID)));
    }
  }

  private List<String> createUniqueKey(List<IndexPart> index) throws SQLException {
    DefinitionParser definition = new DefinitionParser(index.get(0).ddl, SqliteDialect.SYNTAX);
    List<String> names = new ArrayList<>();
    for (IndexPart part : index) {
      names.add(
          part.columnName != null
              ? part.columnName
              : addExpression(definition.getIndexedExpression(part.position), part.collation));
    }
    if (index.get(0).isPartial) {
      names.add(addExpression("CASE WHEN " + definition.getIndexPredicate() + " THEN 1 END", ""));
    }
    return names;
  }

  private String addExpression(String expression, String collation) {
    if (columns.stream().noneMatch(column -> column.name().equals(expression))) {
      columns.add(
          Column.createExpression(
              expression,
              new SqliteCodec(
                  Affinity.BLOB, collation.equals("NOCASE"), collation.equals("RTRIM"))));
    }
    return expression;
  }

  private List<ForeignKey> readForeignKeys() throws SQLException {
    List<ReferencePart> parts =
        Queries.queryRows(
            connection, FOREIGN_KEY_SQL, SqliteCatalog::readReferencePart, table.name());
    return CatalogRows.groupRows(parts, ReferencePart::id).stream()
        .map(
            key ->
                new ForeignKey(
                    new TableName(table.schema(), key.get(0).childTable),
                    key.stream().map(ReferencePart::childColumn).toList(),
                    new TableName(table.schema(), key.get(0).parentTable),
                    key.stream().map(ReferencePart::parentColumn).toList(),
                    ForeignKey.Action.parseRule(key.get(0).deleteAction),
                    ForeignKey.Action.parseRule(key.get(0).updateAction)))
        .toList();
  }

  private @Nullable String findRefusalReason(
      DefinitionParser definition, List<ColumnRow> columnRows, List<IndexPart> indexParts) {
    if (definition.hasConflictResolution()) {
      return "one of its constraints has an ON CONFLICT clause";
    }
    if (columnRows.stream().noneMatch(row -> row.keyPosition > 0)
        && columnRows.stream().anyMatch(row -> row.name.equalsIgnoreCase("_rowid_"))) {
      return "it has no primary key, and its column _rowid_ hides the row id";
    }
    List<String> names = columns.stream().map(Column::name).toList();
    for (IndexPart part : indexParts) {
      int position = part.columnName == null ? -1 : names.indexOf(part.columnName);
      if (position >= 0
          && Stream.of("NOCASE", "RTRIM")
              .anyMatch(
                  name ->
                      definition.hasCollation(position, name) && !part.collation.equals(name))) {
        return "its unique index %s admits values of %s that are equal in the column's collation"
            .formatted(part.indexName, part.columnName);
      }
    }
    return indexParts.stream()
        .filter(part -> !BUILT_IN_COLLATIONS.contains(part.collation))
        .map(part -> "its index " + part.indexName + " has the custom collation " + part.collation)
        .findFirst()
        .orElse(null);
  }

  /** Applies the rules of section 3.1 of SQLite's "Datatypes In SQLite". */
  private static Affinity findAffinity(String type) {
    if (type.contains("INT")) {
      return Affinity.NUMERIC;
    } else if (type.contains("CHAR") || type.contains("CLOB") || type.contains("TEXT")) {
      return Affinity.TEXT;
    } else if (type.contains("BLOB") || type.isEmpty()) {
      return Affinity.BLOB;
    }
    return type.contains("REAL") || type.contains("FLOA") || type.contains("DOUB")
        ? Affinity.REAL
        : Affinity.NUMERIC;
  }

  private static ColumnRow readColumnRow(ResultSet row) throws SQLException {
    return new ColumnRow(
        row.getString(1),
        row.getString(2),
        row.getBoolean(3),
        row.getBoolean(4),
        row.getInt(5),
        row.getBoolean(6));
  }

  private static IndexPart readIndexPart(ResultSet row) throws SQLException {
    return new IndexPart(
        row.getString(1),
        row.getBoolean(2),
        row.getBoolean(3),
        row.getInt(4),
        row.getString(5),
        row.getString(6),
        row.getString(7));
  }

  private static ReferencePart readReferencePart(ResultSet row) throws SQLException {
    return new ReferencePart(
        row.getString(1),
        row.getString(2),
        row.getString(3),
        row.getString(4),
        row.getString(5),
        row.getString(6),
        row.getString(7));
  }
}
