package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.dialect.Column;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.session.BufferedRows;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.sql.Operand;
import dev.quorate.jdbc.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.sql.SqlFragment;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an insert for a replay, so that it stores the generated key that the application has
 * received. A sequence never yields that value again, so the replay would otherwise fail.
 */
final class RepeatedInsert {
  private RepeatedInsert() {}

  /** Returns {@code statement} with the key in {@code returned}, or null if it does not qualify. */
  static @Nullable Insert assignGeneratedKey(
      Insert statement, Table table, Dialect dialect, BufferedRows returned) throws SQLException {
    Column keyColumn = table.getKey().getColumn(0);
    Long key = findKey(returned, keyColumn.name(), dialect.getGeneratedKeyLabel(keyColumn));
    int keyIndex = table.getKey().getIndex(0);
    if (key == null
        || !keyColumn.hasTrait(Trait.AUTO_INCREMENT)
        || statement.conflictAction() != ConflictAction.FAIL
        || statement.table().alias() != null
        || statement.rows().size() != 1
        || statement.rows().get(0).values().size() != statement.columns().size()) {
      return null;
    }
    InsertRow row = statement.rows().get(0);
    List<Identifier> columns = new ArrayList<>(List.of(new Identifier(keyColumn.name(), true)));
    List<SqlFragment> texts = new ArrayList<>(List.of(new SqlFragment(key.toString(), List.of())));
    List<Operand> values = new ArrayList<>(List.of(new Operand.Literal(key)));
    StringJoiner columnList = new StringJoiner(", ", " (", ")").add(table.getKey().getColumnSql(0));
    for (int position = 0; position < statement.columns().size(); position++) {
      int columnIndex = table.getColumnIndex(statement.columns().get(position));
      if (columnIndex != keyIndex) {
        columns.add(statement.columns().get(position));
        texts.add(row.valueTexts().get(position));
        values.add(row.values().get(position));
        columnList.add(table.getImageFormat().getColumnSql(columnIndex));
      }
    }
    SqlFragment rowText =
        new SqlFragment(
            texts.stream().map(SqlFragment::text).collect(Collectors.joining(", ", "(", ")")),
            texts.stream().flatMap(text -> text.parameterIndexes().stream()).toList());
    String target =
        table.getSqlName() + columnList + dialect.getIdentityOverrideClause() + " VALUES";
    return new Insert(
        statement.prefix(),
        statement.verb(),
        new SqlFragment(target, List.of()),
        statement.table(),
        columns,
        List.of(new InsertRow(rowText, texts, values)),
        rowText,
        statement.conflictAction(),
        statement.conflictClause(),
        statement.conflictAssignments(),
        statement.returningList());
  }

  private static @Nullable Long findKey(BufferedRows returned, String name, String generatedLabel) {
    for (int index = 0; returned.rows().size() == 1 && index < returned.columns().size(); index++) {
      String label = returned.columns().get(index).label();
      if ((label.equalsIgnoreCase(name) || label.equals(generatedLabel))
          && Parameters.normalizeValue(returned.rows().get(0).get(index).value())
              instanceof Long key) {
        return key;
      }
    }
    return null;
  }
}
