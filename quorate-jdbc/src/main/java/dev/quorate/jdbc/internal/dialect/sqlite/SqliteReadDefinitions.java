package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ReadDefinition;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.CatalogRows;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@link ReadDefinition} of a table or a view. */
final class SqliteReadDefinitions {
  /** The equality of a custom collation cannot be reproduced. */
  private static final String INDEX_SQL =
      """
      SELECT list.name, info.name, upper(info.coll) IN ('BINARY', 'NOCASE', 'RTRIM')
      FROM pragma_index_list(?, 'main') list, pragma_index_xinfo(list.name, 'main') info
      WHERE info.key ORDER BY list.name, info.seqno
      """;

  private static final String BODY_SQL =
      """
      SELECT sql FROM (SELECT * FROM main.sqlite_schema UNION ALL SELECT * FROM temp.sqlite_schema)
      WHERE type = ? AND tbl_name = ? COLLATE NOCASE
      """;

  private record IndexPart(
      String indexName, @Nullable String columnName, boolean hasBuiltInCollation) {}

  private SqliteReadDefinitions() {}

  static ReadDefinition readDefinition(Connection connection, TableName table, List<Column> columns)
      throws SQLException {
    Map<String, Comparison> comparisons = new HashMap<>();
    for (Column column : columns) {
      ValueCodec codec = column.codec();
      if (codec instanceof SqliteCodec) {
        comparisons.put(column.name(), createComparison(codec));
      }
    }
    List<IndexPart> parts =
        Queries.queryRows(
            connection,
            INDEX_SQL,
            row -> new IndexPart(row.getString(1), row.getString(2), row.getBoolean(3)),
            table.name());
    parts.stream()
        .filter(part -> !part.hasBuiltInCollation)
        .forEach(part -> comparisons.remove(part.columnName));
    List<SqlBody> triggers = readBodies(connection, "trigger", table);
    return new ReadDefinition(
        CatalogRows.listIndexColumns(parts, IndexPart::indexName, IndexPart::columnName),
        comparisons,
        readBodies(connection, "view", table),
        triggers,
        triggers,
        List.of(),
        List.of());
  }

  /** Only a column with numeric affinity converts text that is an integer. */
  private static Comparison createComparison(ValueCodec codec) {
    return new Comparison(
        codec.toString(),
        ((SqliteCodec) codec).affinity() == SqliteCodec.Affinity.NUMERIC
            ? Comparison.compareIntegers(codec).converter()
            : codec::convertParameter);
  }

  private static List<SqlBody> readBodies(Connection connection, String type, TableName table)
      throws SQLException {
    return Queries.queryRows(
        connection,
        BODY_SQL,
        row -> new SqlBody(row.getString(1), List.of(table.schema())),
        type,
        table.name());
  }
}
