package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.ProposedRow.Source;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the text and the parameters of an insert tell about the rows that it proposes. */
final class InsertRows {

  private final Insert statement;
  private final Table table;
  private final boolean zeroGeneratesKey;

  /** For each column of the table, its position in a row of the statement, or -1. */
  private final int[] positions;

  private final boolean hasRepeatedColumn;

  /** The statement up to its rows or query, and up to its conflict clause. */
  private final SqlFragment target;

  private final SqlFragment head;

  InsertRows(Insert statement, Table table, Dialect dialect) throws SQLException {
    this.statement = statement;
    this.table = table;
    zeroGeneratesKey = dialect.getSyntax().hasFeature(Feature.ZERO_GENERATES_KEY);

    target =
        statement
            .prefix()
            .appendFragment(" ", statement.verb())
            .appendFragment(" ", statement.target());
    head = target.appendFragment(" ", statement.source());
    positions = new int[table.getColumnCount()];
    Arrays.fill(positions, -1);
    for (int position = 0; position < statement.columns().size(); position++) {
      positions[table.getColumnIndex(statement.columns().get(position))] = position;
    }
    hasRepeatedColumn =
        Arrays.stream(positions).filter(position -> position >= 0).count()
            < statement.columns().size();
    if (statement.columns().isEmpty()) {
      assignImplicitPositions(dialect.getSingleWriter().isPresent());
    }
  }

  static boolean isUpsert(Insert statement) {
    return statement.conflictAction() == ConflictAction.UPDATE
        || statement.conflictAction() == ConflictAction.REPLACE;
  }

  /** SQLite accepts that, and the kind of the column decides which value it stores. */
  boolean hasRepeatedColumn() {
    return hasRepeatedColumn;
  }

  /** Returns the position of a column in a row of the statement, or -1. */
  int getPosition(int columnIndex) {
    return positions[columnIndex];
  }

  /** Returns the proposed row, with {@code UNKNOWN_VALUE} in the slots that are not certain. */
  Tuple computeImage(InsertRow row, Parameters parameters) throws SQLException {
    @Nullable Object[] values = table.createUnknownImage();
    for (int columnIndex = 0; columnIndex < positions.length; columnIndex++) {
      Source source = findSource(getOperand(row, columnIndex), columnIndex, parameters);
      if (source == Source.NULL) {
        values[columnIndex] = null;
      } else if (source == Source.CONSTANT) {
        Object value = parameters.evaluateOperand(getOperand(row, columnIndex));
        values[columnIndex] = table.convertValue(columnIndex, value);
      }
    }
    return new Tuple(values);
  }

  Source findSource(Operand operand, int columnIndex, Parameters parameters) throws SQLException {
    Column column = table.getColumn(columnIndex);
    Object value = parameters.evaluateOperand(operand);
    boolean isDefault = operand instanceof Operand.Default;
    if (column.hasTrait(Trait.AUTO_INCREMENT)
        && (isDefault || value == null || (zeroGeneratesKey && isStoredAsZero(value)))) {
      return Source.AUTO_INCREMENT;
    } else if (column.hasTrait(Trait.GENERATED)
        || (isDefault && column.hasTrait(Trait.HAS_DEFAULT))) {
      return Source.UNKNOWN;
    } else if (isDefault || value == null) {
      // A database may replace NULL in such a column instead of rejecting it.
      return column.hasTrait(Trait.NOT_NULL) ? Source.UNKNOWN : Source.NULL;
    }
    boolean isConstant =
        operand instanceof Operand.Parameter
            || operand instanceof Operand.Literal
            || // Nothing would reveal a row that REPLACE deletes after midnight.
            (operand instanceof Operand.CurrentDate
                && statement.conflictAction() != ConflictAction.REPLACE)
            || (operand instanceof Operand.Expression expression && expression.isConstant());
    return isConstant ? Source.CONSTANT : Source.UNKNOWN;
  }

  /** Returns the rows of VALUES or SET. */
  List<ProposedRow> listProposedRows(Parameters parameters) {
    return statement.rows().stream().map(row -> createProposedRow(row, parameters)).toList();
  }

  private ProposedRow createProposedRow(InsertRow row, Parameters parameters) {
    return new ProposedRow() {
      @Override
      public Source findSource(int columnIndex) throws SQLException {
        return InsertRows.this.findSource(getOperand(row, columnIndex), columnIndex, parameters);
      }

      @Override
      public void appendValue(SqlBuilder sql, int columnIndex) throws SQLException {
        SqlFragment value =
            getOperand(row, columnIndex) instanceof Operand.Literal literal
                    && literal.value() instanceof Long number
                ? new SqlFragment(number.toString(), List.of())
                : row.valueTexts().get(positions[columnIndex]);
        String converted =
            table.getColumn(columnIndex).conversion().formatSql("(" + value.text() + ")");
        sql.appendFragment("", new SqlFragment(converted, value.parameterIndexes()), parameters);
      }
    };
  }

  /** Returns the statement up to its conflict clause. */
  SqlBuilder composeHead(Parameters parameters) throws SQLException {
    return new SqlBuilder("").appendFragment("", head, parameters);
  }

  /** Like {@link #composeHead(Parameters)}, with {@code source} as its rows or query. */
  SqlBuilder composeHead(SqlFragment source, Parameters parameters) throws SQLException {
    return new SqlBuilder("")
        .appendFragment("", target, parameters)
        .appendFragment(" ", source, parameters);
  }

  Operand getOperand(InsertRow row, int columnIndex) {
    int position = positions[columnIndex];
    return position < 0 || position >= row.values().size()
        ? new Operand.Default()
        : row.values().get(position);
  }

  /** SQLite omits generated columns from an insert without a column list; the others do not. */
  private void assignImplicitPositions(boolean omitsGenerated) {
    int position = 0;
    for (int columnIndex = 0; columnIndex < positions.length; columnIndex++) {
      Column column = table.getColumn(columnIndex);
      if (!column.hasTrait(Trait.HIDDEN) && !(column.hasTrait(Trait.GENERATED) && omitsGenerated)) {
        positions[columnIndex] = position++;
      }
    }
  }

  private static boolean isStoredAsZero(Object value) {
    return value instanceof Number number
        ? Math.abs(number.doubleValue()) < 0.5
        : value.equals(false)
            || (value instanceof String text && text.matches("\\s*[+-]?0+(\\.0*)?\\s*"));
  }
}
