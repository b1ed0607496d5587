package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes optimistic locking on a column that is not declared. See journal/version-columns.md.
 */
final class VersionInference {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionInference.class);
  private static final Pattern VERSION_NAME =
      Pattern.compile(
          "(?i)((lock|row|record|data|entity|object)_?)?(version|ver)(_?(no|num|number))?|opt_?lock");

  private VersionInference() {}

  /** Declares the version column of an optimistic update, or logs that it may need declaring. */
  static void declareComparedVersion(Catalog catalog, Table table, Modification statement) {
    // Optimistic locking guards other assignments to a row that other columns select.
    if (table.getPolicy().version() != null
        || statement.selection().isJoin()
        || statement.assignments().size() < 2
        || statement.selection().equalities().size() < 2) {
      return;
    }
    for (Assignment assignment : statement.assignments()) {
      int columnIndex = table.findColumn(assignment.column().name());
      // A constant is a transition between known states, not the successor of a version.
      if (assignment.value() instanceof Operand.Literal
          || !isComparedNumber(table, columnIndex, statement)) {
        continue;
      }
      String name = table.getColumn(columnIndex).name();
      if (catalog.infersVersions() && VERSION_NAME.matcher(name).matches()) {
        LOGGER.info("{}.{} is used as a version, so an undo advances it", table, name);
        catalog.declareVersion(new Declarations.Version(table.toString(), name, List.of()));
        return;
      }
      LOGGER.warn(
          "An UPDATE compares and assigns {}.{}. If that is optimistic locking, declare the column with addVersionColumn (version-columns), so that an undo cannot issue a version twice",
          table,
          name);
    }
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
