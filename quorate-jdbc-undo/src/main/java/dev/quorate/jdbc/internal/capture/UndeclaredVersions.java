package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Merge;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects writes to what may be an undeclared version. See
 * journal/decisions/undo/version-columns.md.
 */
final class UndeclaredVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndeclaredVersions.class);

  private final Set<String> loggedColumns = ConcurrentHashMap.newKeySet();

  /** Returns why the undo of {@code write} is ambiguous, or null. */
  static @Nullable String findRefusalReason(Table table, ParsedStatement write) {
    for (Assignment assignment : listAssignments(write)) {
      int columnIndex = table.findColumn(assignment.column().name());
      if (columnIndex >= 0
          && table.getPolicy().undeclaredVersions().contains(table.getColumn(columnIndex).name())) {
        return "its column %s is named like a version. Declare it as a version column, or the table as unversioned"
            .formatted(table.getColumn(columnIndex).name());
      }
    }
    return null;
  }

  /** Warns once of a column that {@code update} uses as optimistic locking does. */
  void logComparedColumns(Table table, Modification update) {
    List<Equality> equalities = update.selection().equalities();
    // Another column selects the row.
    if (table.getPolicy().version() != null
        || update.selection().isJoin()
        || equalities.size() < 2) {
      return;
    }
    for (Assignment assignment : update.assignments()) {
      int columnIndex = table.findColumn(assignment.column().name());
      // A constant is a transition between known states, not the successor of a version.
      if (!(assignment.value() instanceof Operand.Literal)
          && isComparedNumber(table, columnIndex, equalities)
          && loggedColumns.add(table + "." + columnIndex)) {
        LOGGER.warn(
            "An UPDATE compares and assigns {}.{}. If that is optimistic locking, declare the column with addVersionColumn (version-columns), so that an undo cannot issue a version twice",
            table,
            table.getColumn(columnIndex).name());
      }
    }
  }

  private static List<Assignment> listAssignments(ParsedStatement write) {
    if (write instanceof Modification update) {
      return update.assignments();
    }
    return write instanceof Merge merge
        ? merge.assignments()
        : ((Insert) write).conflictAssignments();
  }

  private static boolean isComparedNumber(Table table, int columnIndex, List<Equality> equalities) {
    return columnIndex >= 0
        && !table.getPolicy().lowerBounds().containsKey(columnIndex)
        && equalities.stream()
            .anyMatch(
                equality ->
                    equality.values().size() == 1
                        && table.findColumn(equality.column().name()) == columnIndex)
        && TablePolicy.findAdditionProblem(table.getMetadata(), table.getColumn(columnIndex))
            == null;
  }
}
