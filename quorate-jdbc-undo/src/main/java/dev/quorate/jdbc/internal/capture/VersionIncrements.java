package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Merge;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.SetList;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.undo.Versions;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a statement that computes a reservable column increment the version of its row. Otherwise
 * the save of an entity that was read earlier would overwrite the result.
 */
final class VersionIncrements {
  private VersionIncrements() {}

  /**
   * Returns whether {@code assignments} give a reservable column anything but a plain value, and
   * omit the version of {@code table}. A column counts as soon as this instance declares it.
   */
  static boolean needsIncrement(Table table, List<Assignment> assignments) {
    int versionIndex = Versions.findOwnColumn(table);
    boolean computesCounter = false;
    for (Assignment assignment : assignments) {
      int columnIndex = table.findColumn(assignment.column().name());
      if (columnIndex >= 0 && columnIndex == versionIndex) {
        return false;
      }
      computesCounter |=
          table.getPolicy().checkedBounds().containsKey(columnIndex)
              && !assignment.value().isPlainValue();
    }
    return computesCounter && table.getPolicy().version() != null;
  }

  /**
   * Returns {@code update} with the increment of {@code table}, unless the version is in another
   * table. {@code assignments} are those to {@code target}.
   */
  static Modification addIncrement(
      Modification update, TableReference target, Table table, List<Assignment> assignments)
      throws SQLException {
    if (!needsIncrement(table, assignments) || Versions.isSecondaryTable(table)) {
      return update;
    }
    SetList list = SetList.findLists(update.head().text(), getSyntax(table)).get(0);
    String qualifier = update.selection().isJoin() ? target.qualifierSql() + "." : "";
    // Only the join of MySQL and MariaDB, which has no FROM clause, can qualify an assigned column.
    String text = formatIncrement(table, list.precedesFrom() ? "" : qualifier, qualifier);
    ColumnReference column = createVersionReference(table);
    return new Modification(
        update.kind(),
        insertText(update.head(), list.endOffset(), text),
        update.targets(),
        appendAssignment(
            update.assignments(),
            new Assignment(column, new Operand.Delta(column, false, new Operand.Literal(1L)))),
        update.selection(),
        update.returningList());
  }

  static Insert addIncrement(Insert upsert, Table table) throws SQLException {
    SqlFragment clause = addIncrements(upsert.conflictClause(), upsert.table(), table);
    return clause.equals(upsert.conflictClause())
        ? upsert
        : new Insert(
            upsert.prefix(),
            upsert.verb(),
            upsert.target(),
            upsert.table(),
            upsert.columns(),
            upsert.rows(),
            upsert.source(),
            upsert.conflictAction(),
            clause,
            appendVersion(upsert.conflictAssignments(), table),
            upsert.returningList());
  }

  static Merge addIncrement(Merge merge, Table table) throws SQLException {
    SqlFragment clauses = addIncrements(merge.whenClauses(), merge.table(), table);
    return clauses.equals(merge.whenClauses())
        ? merge
        : new Merge(
            merge.head(),
            merge.table(),
            merge.selection(),
            clauses,
            appendVersion(merge.assignments(), table),
            merge.mayDelete());
  }

  /** Refuses {@code assignments} if they need an increment in another table than {@code table}. */
  static void checkOwnVersion(Table table, List<Assignment> assignments) throws SQLException {
    if (Versions.isSecondaryTable(table) && needsIncrement(table, assignments)) {
      throw SqlErrors.createRefusal(
          "an addition to a reservable column of %s other than by an UPDATE of that table alone, because its version is in another table"
              .formatted(table));
    }
  }

  private static SqlFragment addIncrements(SqlFragment clauses, TableReference target, Table table)
      throws SQLException {
    if (table.getPolicy().checkedBounds().isEmpty() || clauses.isEmpty()) {
      return clauses;
    }
    SqlFragment result = clauses;
    List<SetList> lists = SetList.findLists(clauses.text(), getSyntax(table));
    for (int index = lists.size() - 1; index >= 0; index--) {
      SetList list = lists.get(index);
      checkOwnVersion(table, list.assignments());
      if (needsIncrement(table, list.assignments())) {
        result =
            insertText(
                result, list.endOffset(), formatIncrement(table, "", target.labelSql() + "."));
      }
    }
    return result;
  }

  private static String formatIncrement(Table table, String targetPrefix, String sourcePrefix) {
    int columnIndex = Versions.findOwnColumn(table);
    String columnSql = table.getImageFormat().getColumnSql(columnIndex);
    return ", %s = %s"
        .formatted(
            targetPrefix + columnSql,
            Versions.formatSuccessor(table, columnIndex, sourcePrefix + columnSql));
  }

  private static SqlFragment insertText(SqlFragment fragment, int offset, String text) {
    return new SqlFragment(
        new StringBuilder(fragment.text()).insert(offset, text).toString(),
        fragment.parameterIndexes());
  }

  private static List<Assignment> appendVersion(List<Assignment> assignments, Table table) {
    return appendAssignment(
        assignments, new Assignment(createVersionReference(table), new Operand.Expression(false)));
  }

  private static List<Assignment> appendAssignment(List<Assignment> assignments, Assignment last) {
    return Stream.concat(assignments.stream(), Stream.of(last)).toList();
  }

  private static ColumnReference createVersionReference(Table table) {
    return new ColumnReference(
        null, new Identifier(table.getColumn(Versions.findOwnColumn(table)).name(), true));
  }

  private static SqlSyntax getSyntax(Table table) {
    return table.getDialect().getSyntax();
  }
}
