package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.SelectList;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Subqueries;
import dev.quorate.jdbc.internal.sql.Volatility;
import dev.quorate.jdbc.internal.sql.WriteSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the query of an insert ahead of it, for the key values of the rows that it proposes.
 *
 * @param query the statement's query, with NULL for the volatile values at {@code omittedPositions}
 */
record SourceQuery(
    Insert statement,
    Table table,
    InsertRows rows,
    ConflictFinder conflicts,
    SqlFragment query,
    Set<Integer> omittedPositions,
    QueryInspector.QueryTraits traits) {
  /** Returns null if {@code statement} has VALUES or SET. */
  static @Nullable SourceQuery createQuery(Insert statement, Table table, QueryInspector inspector)
      throws SQLException {
    if (!statement.rows().isEmpty()) {
      return null;
    }
    Dialect dialect = inspector.dialect();
    SelectList list = new SelectList(statement.source(), dialect.getSyntax());
    Set<Integer> omitted = new HashSet<>();
    for (int index = 0; index < list.getItemCount() && !list.followsStar(index); index++) {
      if (list.isOmissible(index)
          && inspector.findVolatility(list.getItem(index)).isAtLeast(Volatility.UNIQUE_VALUES)) {
        omitted.add(index);
      }
    }
    SqlFragment query = list.composeQuery(omitted);
    return new SourceQuery(
        statement,
        table,
        new InsertRows(statement, table, dialect),
        new ConflictFinder(table, dialect),
        Subqueries.addLocks(query, dialect),
        omitted,
        inspector.inspectText(statement.prefix().text() + " " + query.text()));
  }

  List<ProposedRow> readProposedRows(Session session, Parameters parameters) throws SQLException {
    int counterIndex = InsertedRowFinder.findCounterColumn(table);
    if (!InsertRows.isUpsert(statement)
        && counterIndex >= 0
        && rows.getPosition(counterIndex) < 0) {
      return List.of(createRow(createDefaults())); // The generated keys identify all rows.
    } else if (!canRunTwice(session.getDialect())) {
      throw SqlErrors.createRefusal(
          "an insert into "
              + table
              + " from a query that selects random rows or has side effects, because it would run twice");
    }
    int valueCount = countValues(session, parameters);
    int[] columnIndexes =
        IntStream.range(0, table.getColumnCount())
            .filter(conflicts::isKeyColumn)
            .filter(index -> !omittedPositions.contains(rows.getPosition(index)))
            .filter(index -> rows.getPosition(index) >= 0 && rows.getPosition(index) < valueCount)
            .toArray();
    StringBuilder selections = new StringBuilder("1 AS quorate_row");
    for (int columnIndex : columnIndexes) {
      Column column = table.getColumn(columnIndex);
      String value = column.conversion().formatSql("value_" + rows.getPosition(columnIndex));
      selections.append(
          ", " + column.codec().formatSelection("(" + value + ")") + " AS key_" + columnIndex);
    }
    return session.executeSelect(
        composeQuery(formatNames(valueCount), selections.toString(), parameters),
        result -> {
          List<ProposedRow> proposed = new ArrayList<>();
          while (result.next()) {
            Operand[] operands = createDefaults();
            for (int position = 0; position < columnIndexes.length; position++) {
              ValueCodec codec = table.getColumn(columnIndexes[position]).codec();
              operands[columnIndexes[position]] =
                  new Operand.Literal(codec.readValue(result, position + 2));
            }
            proposed.add(createRow(operands));
          }
          return proposed;
        });
  }

  /** Without RETURNING, nothing reveals all rows that an upsert of other random rows inserts. */
  boolean canRunTwice(Dialect dialect) {
    boolean needsSameRows =
        InsertRows.isUpsert(statement) && !dialect.supportsReturning(WriteKind.UPSERT);
    return !traits
        .volatility()
        .isAtLeast(needsSameRows ? Volatility.RANDOM : Volatility.SIDE_EFFECTS);
  }

  /** Verifies that the write will propose the keys that {@link #readProposedRows} returns. */
  void verifyLatestRows(Capture capture, Parameters parameters) throws SQLException {
    if (traits.mayReadSnapshot()) {
      List<String> columns =
          IntStream.range(0, table.getColumnCount())
              .filter(index -> conflicts.isKeyColumn(index) && rows.getPosition(index) >= 0)
              .mapToObj(index -> "value_" + rows.getPosition(index))
              .toList();
      String names = formatNames(countValues(capture.getSession(), parameters));
      SnapshotCheck.verifyLatestRows(capture, table, composeQuery(names, "*", parameters), columns);
    }
  }

  /**
   * Returns the statement up to its conflict clause, in which the query's tables are out of scope.
   */
  SqlBuilder composeIsolatedHead(Session session, Parameters parameters) throws SQLException {
    if (WriteSyntax.containsOrderClause(statement.source(), session.getDialect().getSyntax())
        || !WriteSyntax.hasPlainSelectList(statement.source(), session.getDialect().getSyntax())) {
      throw SqlErrors.createRefusal(
          "an upsert from a query of "
              + table
              + " itself with an order or a computed value; give that table an alias");
    }
    String names = formatNames(countValues(session, parameters));
    return rows.composeHead(
        statement
            .source()
            .enclose(
                "SELECT * FROM (WITH quorate_source " + names + " AS (",
                ") SELECT * FROM quorate_source) AS quorate_rows"),
        parameters);
  }

  private static String formatNames(int valueCount) {
    return IntStream.range(0, valueCount)
        .mapToObj(position -> "value_" + position)
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private Operand[] createDefaults() {
    Operand[] operands = new Operand[table.getColumnCount()];
    Arrays.fill(operands, new Operand.Default());
    return operands;
  }

  /** Without a column list, PostgreSQL accepts fewer values than the table has columns. */
  private int countValues(Session session, Parameters parameters) throws SQLException {
    if (statement.columns().isEmpty() && session.getDialect().supportsReturning(WriteKind.UPSERT)) {
      return session.executeSelect(
          composeQuery("", "*", parameters).appendText(" LIMIT 0"),
          result -> result.getMetaData().getColumnCount());
    }
    return IntStream.range(0, table.getColumnCount()).map(rows::getPosition).max().orElse(-1) + 1;
  }

  private SqlBuilder composeQuery(String names, String selections, Parameters parameters)
      throws SQLException {
    return new SqlBuilder("")
        .appendFragment("", statement.prefix(), parameters)
        .appendText(" SELECT * FROM (WITH quorate_source " + names + " AS (")
        .appendFragment("", query, parameters)
        .appendText(") SELECT " + selections + " FROM quorate_source) AS quorate_keys");
  }

  private ProposedRow createRow(Operand[] operands) {
    return new ProposedRow() {
      @Override
      public Source findSource(int columnIndex) throws SQLException {
        return omittedPositions.contains(rows.getPosition(columnIndex))
            ? Source.UNKNOWN
            : rows.findSource(operands[columnIndex], columnIndex, Parameters.NONE);
      }

      @Override
      public void appendValue(SqlBuilder sql, int columnIndex) throws SQLException {
        Column column = table.getColumn(columnIndex);
        ValueCodec codec = column.codec();
        sql.appendText(column.conversion().formatSql(codec.getPlaceholder()))
            .addImageValue(codec, Parameters.NONE.evaluateOperand(operands[columnIndex]));
      }
    };
  }
}
