package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Column;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.Operand;
import dev.quorate.jdbc.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.sql.SqlFragment;
import java.sql.SQLException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What the text and the parameters of an insert tell about the rows that it proposes. */
final class InsertRows {
  /** Where the value of a column in one row comes from. */
  enum Source {
    /** An expression that gives the same value in a query. */
    CONSTANT,
    NULL,
    /** The table's counter, which yields a value that no row has. */
    AUTO_INCREMENT,
    UNKNOWN
  }

  private final Insert statement;
  private final Table table;
  private final boolean zeroGeneratesKey;

  /** Whether the plan notices a date that changes between its lookup and its write. */
  private final boolean toleratesMidnight;

  /** For each column of the table, its position in a row of the statement, or -1. */
  private final int[] positions;

  InsertRows(Insert statement, Table table, Dialect dialect) throws SQLException {
    this.statement = statement;
    this.table = table;
    zeroGeneratesKey = dialect.getSyntax().hasFeature(Feature.ZERO_GENERATES_KEY);
    toleratesMidnight =
        dialect.supportsReturning(WriteKind.INSERT)
            && statement.conflictAction() != ConflictAction.REPLACE;
    positions = new int[table.getColumnCount()];
    Arrays.fill(positions, -1);
    for (int position = 0; position < statement.columns().size(); position++) {
      positions[table.getColumnIndex(statement.columns().get(position))] = position;
    }
    if (statement.columns().isEmpty() && !statement.rows().isEmpty()) {
      assignImplicitPositions(statement.rows().get(0).values().size());
    }
  }

  /** Returns the proposed row, with {@code UNKNOWN_VALUE} in the slots that are not certain. */
  Tuple computeImage(InsertRow row, Parameters parameters) throws SQLException {
    @Nullable Object[] values = table.createUnknownImage();
    for (int columnIndex = 0; columnIndex < positions.length; columnIndex++) {
      Source source = findSource(row, columnIndex, parameters);
      if (source == Source.NULL) {
        values[columnIndex] = null;
      } else if (source == Source.CONSTANT) {
        Object value = parameters.evaluateOperand(getOperand(row, columnIndex));
        values[columnIndex] = table.convertValue(columnIndex, value);
      }
    }
    return new Tuple(values);
  }

  Source findSource(InsertRow row, int columnIndex, Parameters parameters) throws SQLException {
    Column column = table.getColumn(columnIndex);
    Operand operand = getOperand(row, columnIndex);
    Object value = parameters.evaluateOperand(operand);
    boolean isDefault = operand instanceof Operand.Default;
    if (column.hasTrait(Trait.AUTO_INCREMENT)
        && (isDefault || value == null || (zeroGeneratesKey && value.equals(0L)))) {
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
            || (operand instanceof Operand.CurrentDate && toleratesMidnight)
            || (operand instanceof Operand.Expression expression && expression.isConstant());
    return isConstant ? Source.CONSTANT : Source.UNKNOWN;
  }

  /** Appends a comparison of the column at {@code position} with its constant in {@code row}. */
  void appendComparison(
      SqlBuilder query, InsertRow row, ColumnList columns, int position, Parameters parameters)
      throws SQLException {
    SqlFragment value = row.valueTexts().get(positions[columns.getIndex(position)]);
    String converted = columns.getColumn(position).conversion().formatSql("(" + value.text() + ")");
    query
        .appendText(columns.getColumnSql(position))
        .appendFragment(" = ", new SqlFragment(converted, value.parameterIndexes()), parameters);
  }

  /** Returns the statement for one {@code row}, or for all, up to its RETURNING clause. */
  SqlBuilder composeInsert(@Nullable InsertRow row, Parameters parameters) throws SQLException {
    return new SqlBuilder("")
        .appendFragment("", statement.prefix(), parameters)
        .appendFragment(" ", statement.verb(), parameters)
        .appendFragment(" ", statement.target(), parameters)
        .appendFragment(" ", row == null ? statement.source() : row.text(), parameters)
        .appendFragment(" ", statement.conflictClause(), parameters);
  }

  /** Returns an insert of {@code row} that fails on any duplicate key. */
  SqlBuilder composePlainInsert(InsertRow row, Parameters parameters) throws SQLException {
    return new SqlBuilder("")
        .appendFragment("", statement.prefix(), parameters)
        .appendFragment(" INSERT INTO ", statement.target(), parameters)
        .appendFragment(" ", row.text(), parameters);
  }

  private Operand getOperand(InsertRow row, int columnIndex) {
    int position = positions[columnIndex];
    return position < 0 || position >= row.values().size()
        ? new Operand.Default()
        : row.values().get(position);
  }

  /** SQLite omits generated columns from an insert without a column list; the others do not. */
  private void assignImplicitPositions(int valueCount) {
    long storedCount =
        table.getMetadata().columns().stream()
            .filter(column -> !column.hasTrait(Trait.HIDDEN) && !column.hasTrait(Trait.GENERATED))
            .count();
    int position = 0;
    for (int columnIndex = 0; columnIndex < positions.length; columnIndex++) {
      Column column = table.getColumn(columnIndex);
      if (!column.hasTrait(Trait.HIDDEN)
          && !(column.hasTrait(Trait.GENERATED) && valueCount == storedCount)) {
        positions[columnIndex] = position++;
      }
    }
  }
}
