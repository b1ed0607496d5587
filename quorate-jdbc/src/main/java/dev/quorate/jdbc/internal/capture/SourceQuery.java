package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.Subqueries;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs the query of an insert ahead of it, for the key values of the rows that it proposes. */
record SourceQuery(Insert statement, Table table, InsertRows rows, ConflictFinder conflicts) {
  List<ProposedRow> readProposedRows(Session session, Parameters parameters) throws SQLException {
    int valueCount = countValues(session, parameters);
    int[] columnIndexes =
        IntStream.range(0, table.getColumnCount())
            .filter(conflicts::isKeyColumn)
            .filter(index -> rows.getPosition(index) >= 0 && rows.getPosition(index) < valueCount)
            .toArray();
    StringBuilder selections = new StringBuilder("1 AS quorate_row");
    for (int columnIndex : columnIndexes) {
      Column column = table.getColumn(columnIndex);
      String value = column.conversion().formatSql("value_" + rows.getPosition(columnIndex));
      selections.append(
          ", " + column.codec().formatSelection("(" + value + ")") + " AS key_" + columnIndex);
    }
    String names =
        IntStream.range(0, valueCount)
            .mapToObj(position -> "value_" + position)
            .collect(Collectors.joining(", ", "(", ")"));
    return session.executeSelect(
        composeQuery(session, names, selections.toString(), parameters),
        result -> {
          List<ProposedRow> proposed = new ArrayList<>();
          while (result.next()) {
            Operand[] operands = new Operand[table.getColumnCount()];
            Arrays.fill(operands, new Operand.Default());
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

  /** Without a column list, PostgreSQL accepts fewer values than the table has columns. */
  private int countValues(Session session, Parameters parameters) throws SQLException {
    if (statement.columns().isEmpty() && session.getDialect().supportsReturning(WriteKind.UPSERT)) {
      return session.executeSelect(
          composeQuery(session, "", "*", parameters).appendText(" LIMIT 0"),
          result -> result.getMetaData().getColumnCount());
    }
    return IntStream.range(0, table.getColumnCount()).map(rows::getPosition).max().orElse(-1) + 1;
  }

  private SqlBuilder composeQuery(
      Session session, String names, String selections, Parameters parameters) throws SQLException {
    return new SqlBuilder("")
        .appendFragment("", statement.prefix(), parameters)
        .appendText(" SELECT * FROM (WITH quorate_source " + names + " AS (")
        .appendFragment(
            "", Subqueries.addLocks(statement.source(), session.getDialect()), parameters)
        .appendText(") SELECT " + selections + " FROM quorate_source) AS quorate_keys");
  }

  private ProposedRow createRow(Operand[] operands) {
    return new ProposedRow() {
      @Override
      public Source findSource(int columnIndex) throws SQLException {
        return rows.findSource(operands[columnIndex], columnIndex, Parameters.NONE);
      }

      @Override
      public void appendValue(SqlBuilder sql, int columnIndex) throws SQLException {
        ValueCodec codec = table.getColumn(columnIndex).codec();
        sql.appendText(codec.getPlaceholder())
            .addImageValue(codec, Parameters.NONE.evaluateOperand(operands[columnIndex]));
      }
    };
  }
}
