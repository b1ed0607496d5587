package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Subqueries;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives an insert from one that has VALUES or SET. */
record InsertRewriter(Insert statement, Table table, InsertRows rows, Dialect dialect) {
  /** The codes of MariaDB and MySQL for a value that is out of range, truncated or invalid. */
  private static final Set<Integer> DATA_WARNING_CODES =
      Set.of(1264, 1265, 1292, 1300, 1365, 1366, 1406, 1411, 1916, 1977);

  /** A statement with the parameters of one execution. */
  record BoundInsert(Insert statement, Parameters parameters) {}

  /** Returns the statement for a replay, with the keys that a counter never yields again. */
  Insert assignCounterValues(List<Long> keys, @Nullable Long lastInsertId) {
    int columnIndex = InsertedRowFinder.findCounterColumn(table);
    List<Map<Integer, Value>> replacements = new ArrayList<>();
    for (Long key : keys) {
      // Only the last value of all sets it, because the others may read it.
      String text =
          replacements.size() == keys.size() - 1
                  && dialect.hasDiagnosticsArea()
                  && lastInsertId != null
              ? "LAST_INSERT_ID(" + lastInsertId + ") + " + (key - lastInsertId)
              : key.toString();
      replacements.add(
          Map.of(
              columnIndex, new Value(new SqlFragment(text, List.of()), new Operand.Literal(key))));
    }
    return replaceValues(replacements);
  }

  /**
   * Evaluates the expressions and defaults in the key, such as {@code UUID()}, and binds them.
   * Returns null if a conversion warns, because strict mode would reject that value in a write.
   */
  @Nullable BoundInsert evaluateKeys(
      Session session, Parameters parameters, Map<String, String> defaults) throws SQLException {
    List<@Nullable Argument> arguments = new ArrayList<>(parameters.arguments());
    List<Map<Integer, Value>> replacements = new ArrayList<>();
    List<ValueCodec> codecs = new ArrayList<>();
    StringJoiner selections = new StringJoiner(", ", "SELECT ", " FROM (SELECT ");
    SqlBuilder expressions = new SqlBuilder("");
    for (InsertRow row : statement.rows()) {
      Map<Integer, Value> values = new HashMap<>();
      for (int columnIndex : table.getKey().streamIndexes().toArray()) {
        Column column = table.getColumn(columnIndex);
        SqlFragment expression =
            rows.getOperand(row, columnIndex) instanceof Operand.Default
                ? new SqlFragment(requireNonNull(defaults.get(column.name())), List.of())
                : Subqueries.addLocks(row.valueTexts().get(rows.getPosition(columnIndex)), dialect);
        String label = "value_" + codecs.size();
        String converted =
            column.conversion().formatSql("(" + expression.text() + ")") + " AS " + label;
        expressions.appendFragment(
            codecs.isEmpty() ? "" : ", ",
            new SqlFragment(converted, expression.parameterIndexes()),
            parameters);
        selections.add(column.codec().formatSelection(label));
        codecs.add(column.codec());
        SqlFragment placeholder =
            new SqlFragment(
                column.codec().getPlaceholder(), List.of(arguments.size() + codecs.size()));
        values.put(columnIndex, new Value(placeholder, new Operand.Expression(true)));
      }
      replacements.add(values);
    }
    boolean isValid =
        session.executeSelect(
            new SqlBuilder(selections.toString())
                .appendSql(expressions)
                .appendText(") AS quorate_keys"),
            result -> {
              boolean hasRow = result.next();
              for (int index = 0; index < codecs.size(); index++) {
                ValueCodec codec = codecs.get(index);
                Object value = codec.readValue(result, index + 1);
                arguments.add(
                    new Argument(
                        Parameters.UNKNOWN_VALUE,
                        (insert, position) -> codec.bindValue(insert, position, value)));
              }
              return hasRow && !hasDataWarning(result.getStatement().getWarnings());
            });
    return isValid ? new BoundInsert(replaceValues(replacements), new Parameters(arguments)) : null;
  }

  private static boolean hasDataWarning(@Nullable SQLWarning first) {
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      if (DATA_WARNING_CODES.contains(warning.getErrorCode())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the statement with only {@code row}; if {@code failsOnConflict}, as a plain insert. */
  Insert selectRow(InsertRow row, boolean failsOnConflict) {
    return new Insert(
        statement.prefix(),
        failsOnConflict ? new SqlFragment("INSERT INTO", List.of()) : statement.verb(),
        statement.target(),
        statement.table(),
        statement.columns(),
        List.of(row),
        row.text(),
        failsOnConflict ? ConflictAction.FAIL : statement.conflictAction(),
        statement.conflictClause(),
        statement.conflictAssignments(),
        statement.returningList());
  }

  private record Value(SqlFragment text, Operand operand) {}

  /** Each element of {@code replacements} has one row's new values, for the same column indexes. */
  private Insert replaceValues(List<Map<Integer, Value>> replacements) {
    int valueCount = statement.rows().get(0).values().size();
    // A value can refer to the columns before it, so only the counter moves, to the end.
    List<Integer> columnIndexes =
        IntStream.range(0, table.getColumnCount())
            .filter(
                index ->
                    replacements.get(0).containsKey(index)
                        || (rows.getPosition(index) >= 0 && rows.getPosition(index) < valueCount))
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    index ->
                        table.getColumn(index).hasTrait(Trait.AUTO_INCREMENT)
                            ? valueCount
                            : rows.getPosition(index)))
            .toList();
    List<InsertRow> newRows = new ArrayList<>();
    for (InsertRow row : statement.rows()) {
      List<SqlFragment> texts = new ArrayList<>();
      List<Operand> operands = new ArrayList<>();
      for (int columnIndex : columnIndexes) {
        Value value = replacements.get(newRows.size()).get(columnIndex);
        texts.add(value != null ? value.text : row.valueTexts().get(rows.getPosition(columnIndex)));
        operands.add(value != null ? value.operand : rows.getOperand(row, columnIndex));
      }
      newRows.add(
          new InsertRow(SqlFragment.joinFragments(", ", texts).enclose("(", ")"), texts, operands));
    }
    String columnList =
        columnIndexes.stream()
            .map(table.getImageFormat()::getColumnSql)
            .collect(Collectors.joining(", ", " (", ")"));
    return new Insert(
        statement.prefix(),
        statement.verb(),
        new SqlFragment(
            table.getSqlName() + columnList + dialect.getIdentityOverrideClause() + " VALUES",
            List.of()),
        statement.table(),
        columnIndexes.stream()
            .map(index -> new Identifier(table.getColumn(index).name(), true))
            .toList(),
        newRows,
        SqlFragment.joinFragments(", ", newRows.stream().map(InsertRow::text).toList()),
        statement.conflictAction(),
        statement.conflictClause(),
        statement.conflictAssignments(),
        statement.returningList());
  }
}
