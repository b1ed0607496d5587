package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.catalog.Catalog;
import dev.quorate.jdbc.catalog.Declarations;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.TablePolicy;
import dev.quorate.jdbc.sql.Operand;
import dev.quorate.jdbc.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.sql.ParsedStatement.Modification;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes optimistic locking on a column that is not declared. See journal/version-columns.md.
 */
final class VersionInference {
  private static final Pattern VERSION_NAME =
      Pattern.compile(
          "(?i)((lock|row|record|data|entity|object)_?)?(version|ver)(_?(no|num|number))?|opt_?lock");

  private VersionInference() {}

  /**
   * Declares a column with a conventional name that {@code statement} both compares and assigns.
   *
   * @return why a global transaction refuses it, if it compares and increments another column
   */
  static @Nullable String declareComparedVersion(
      Catalog catalog, Table table, Modification statement) {
    if (table.getPolicy().version() != null
        || statement.selection().isJoin()
        || catalog.isUnversioned(table.getName())) {
      return null;
    }
    String refusal = null;
    for (Assignment assignment : statement.assignments()) {
      int columnIndex = table.findColumn(assignment.column().name());
      // A constant is a transition between known states, not the successor of a version.
      if (assignment.value() instanceof Operand.Literal
          || !isComparedNumber(table, columnIndex, statement)) {
        continue;
      }
      String name = table.getColumn(columnIndex).name();
      if (VERSION_NAME.matcher(name).matches()) {
        catalog.declareVersion(new Declarations.Version(table.toString(), name, List.of()));
        return null;
      } else if (statement.assignments().size() > 1
          && assignment.value() instanceof Operand.Delta delta
          && !delta.isSubtraction()
          && delta.amount().equals(new Operand.Literal(1L))) {
        refusal =
            String.format(
                "an UPDATE that compares and increments %s.%s, which may be a version; declare it with"
                    + " addVersionColumn (version-columns), or the table with declareUnversioned (unversioned-tables)",
                table, name);
      }
    }
    return refusal;
  }

  private static boolean isComparedNumber(Table table, int columnIndex, Modification statement) {
    return columnIndex >= 0
        && !table.getPolicy().lowerBounds().containsKey(columnIndex)
        && statement.selection().equalities().stream()
            .anyMatch(
                equality ->
                    equality.values().size() == 1
                        && table.findColumn(equality.column().name()) == columnIndex)
        && TablePolicy.findAdditionProblem(table.getMetadata(), table.getColumn(columnIndex))
            == null;
  }
}
