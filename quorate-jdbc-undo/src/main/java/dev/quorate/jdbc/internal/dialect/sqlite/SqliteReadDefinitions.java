package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ReadDefinition;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.CatalogRows;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.OwnRowUpdate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
    List<SqlBody> triggers = new ArrayList<>();
    List<SqlBody> updateTriggers = new ArrayList<>();
    List<SqlBody> clockTriggers = new ArrayList<>();
    for (SqlBody trigger : readBodies(connection, "trigger", table)) {
      OwnRowUpdate update =
          OwnRowUpdate.parseTrigger(
              Objects.requireNonNullElse(trigger.text(), ""),
              SqliteDialect.SYNTAX,
              table.name(),
              readKeys(connection, table));
      SqlBody body = update == null ? trigger : new SqlBody(update.body(), trigger.schemas());
      triggers.add(body);
      if (update == null || update.firesOnUpdate()) {
        updateTriggers.add(body);
      }
      if (update != null && update.firesOnUpdate()) {
        clockTriggers.add(body);
      }
    }
    return new ReadDefinition(
        CatalogRows.listIndexColumns(parts, IndexPart::indexName, IndexPart::columnName),
        comparisons,
        readBodies(connection, "view", table),
        triggers,
        updateTriggers,
        clockTriggers,
        List.of());
  }

  /** Returns the primary key and each name of the row id, in lower case. */
  private static List<Set<String>> readKeys(Connection connection, TableName table)
      throws SQLException {
    String sql = "SELECT lower(name) FROM pragma_table_xinfo(?, 'main')";
    List<String> columnNames = Queries.queryStrings(connection, sql, table.name());
    return Stream.concat(
            Stream.of(
                Set.copyOf(Queries.queryStrings(connection, sql + " WHERE pk > 0", table.name()))),
            Stream.of("rowid", "_rowid_", "oid")
                .filter(name -> !columnNames.contains(name))
                .map(Set::of))
        .toList();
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
