package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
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
  private static final String NAME_FORMAT =
      "(?i)((lock|row|record|data|entity|object)_?)?(%s)(_?(no|num|number|id))?";
  private static final Pattern VERSION_NAME =
      Pattern.compile(NAME_FORMAT.formatted("version|ver|opt(imistic)?_?lock"));

  /** Names that ordinary counters have too. */
  private static final Pattern AMBIGUOUS_NAME =
      Pattern.compile(NAME_FORMAT.formatted("revision|rev|lock_?(no|num|number)"));

  private static final Operand ONE = new Operand.Literal(1L);

  private VersionInference() {}

  /**
   * Declares the version column that {@code statement} advances, or logs that it may have one.
   * Under optimistic locking every write advances the version, so the column is declared before the
   * first write that an instance may have to undo.
   */
  static void declareVersion(Catalog catalog, Table table, ParsedStatement statement) {
    if (table.getPolicy().version() != null) {
      return;
    }
    if (statement instanceof Insert upsert) {
      declareVersion(catalog, table, upsert.conflictAssignments(), List.of());
    } else if (statement instanceof Modification update && !update.selection().isJoin()) {
      declareVersion(catalog, table, update.assignments(), update.selection().equalities());
    }
  }

  private static void declareVersion(
      Catalog catalog, Table table, List<Assignment> assignments, List<Equality> equalities) {
    // Optimistic locking guards other assignments to a row that other columns select.
    if (assignments.size() < 2) {
      return;
    }
    for (Assignment assignment : assignments) {
      int columnIndex = table.findColumn(assignment.column().name());
      // A constant is a transition between known states, not the successor of a version.
      if (assignment.value() instanceof Operand.Literal || !isNumber(table, columnIndex)) {
        continue;
      }
      String name = table.getColumn(columnIndex).name();
      boolean isCompared = equalities.size() > 1 && isCompared(table, columnIndex, equalities);
      boolean isVersion =
          VERSION_NAME.matcher(name).matches()
              ? isCompared || isIncrement(table, columnIndex, assignment.value())
              : isCompared && AMBIGUOUS_NAME.matcher(name).matches();
      if (isVersion && catalog.infersVersions()) {
        LOGGER.info("{}.{} is used as a version, so an undo advances it", table, name);
        catalog.declareVersion(new Declarations.Version(table.toString(), name, List.of()));
        return;
      }
      if (isVersion || isCompared) {
        LOGGER.warn(
            "A write uses {}.{} like a version. If that is optimistic locking, declare the column with addVersionColumn (version-columns), so that an undo cannot issue a version twice",
            table,
            name);
      }
    }
  }

  private static boolean isIncrement(Table table, int columnIndex, Operand value) {
    return value instanceof Operand.Delta delta
        && !delta.isSubtraction()
        && delta.amount().equals(ONE)
        && table.findColumn(delta.column().name()) == columnIndex;
  }

  private static boolean isCompared(Table table, int columnIndex, List<Equality> equalities) {
    return equalities.stream()
        .anyMatch(
            equality ->
                equality.values().size() == 1
                    && table.findColumn(equality.column().name()) == columnIndex);
  }

  private static boolean isNumber(Table table, int columnIndex) {
    return columnIndex >= 0
        && !table.getPolicy().lowerBounds().containsKey(columnIndex)
        && TablePolicy.findAdditionProblem(table.getMetadata(), table.getColumn(columnIndex))
            == null;
  }
}
