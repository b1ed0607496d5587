package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.UndoHazard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides which changes are an {@link UndoHazard}, in the same way for a branch and a migration.
 */
public final class HazardousChanges {
  private static final Pattern PLAIN_NAME = Pattern.compile("\\w+");

  private HazardousChanges() {}

  /**
   * Adds the restore keys of the tables in which {@code record} may hide a duplicate. It judges by
   * the definitions from which the branch has computed its locks, even if an index is valid by now.
   */
  public static void addUniqueValueKeys(MigrationKeys keys, Session session, UndoRecord record) {
    for (TableMetadata table :
        session.getWrittenTables().listDefinitions(HazardousChanges::mayHaveUnfinishedIndex)) {
      if (hasHazard(UndoHazard.REMOVED_UNIQUE_VALUE, record, table)) {
        keys.addRestoreKey(table.name());
      }
    }
  }

  /** Adds the restore keys of the tables from which {@code record} removes an orphan, if any. */
  public static boolean addOrphanKeys(MigrationKeys keys, UndoRecord record) {
    List<Change.OrphanedValue> orphans = record.listChanges(Change.OrphanedValue.class);
    orphans.forEach(orphan -> keys.addRestoreKey(orphan.layout().table()));
    return !orphans.isEmpty();
  }

  /** Adds the seed keys of those {@code tables} in which {@code record} changes a key. */
  public static void addSeedKeys(
      MigrationKeys keys, Session session, UndoRecord record, Set<TableName> tables) {
    for (TableMetadata table :
        session.getWrittenTables().listDefinitions(each -> tables.contains(each.name()))) {
      if (hasHazard(UndoHazard.KEY_CHANGE, record, table)) {
        keys.addSeedKey(session.getDialect().getHomeSchema(), table.name());
      }
    }
  }

  /** Returns whether a seed waits for {@code change}, whatever keys its table has. */
  public static boolean insertsOrDeletesRow(Change change) {
    return change instanceof Change.RowChange row && (row.before() == null || row.after() == null);
  }

  private static boolean hasHazard(UndoHazard hazard, UndoRecord record, TableMetadata table) {
    return record.listChanges(Change.class).stream()
        .anyMatch(
            change ->
                change.layout().table().equals(table.name()) && isHazard(hazard, change, table));
  }

  /** {@code table} is the current definition of the table of {@code change}. */
  static boolean isHazard(UndoHazard hazard, Change change, TableMetadata table) {
    return switch (hazard) {
      case ANY_CHANGE -> true;
      case REMOVED_LARGE_VALUE -> change instanceof Change.RowChange row && row.before() != null;
      case REMOVED_ORPHAN -> change instanceof Change.OrphanedValue;
      case REMOVED_UNIQUE_VALUE -> {
        for (List<String> key : table.uniqueKeys()) {
          if (mayBeUnfinished(key) && removesValue(change, table, key)) {
            yield true;
          }
        }
        yield false;
      }
      case KEY_CHANGE ->
          (change instanceof Change.RowChange row && row.before() == null)
              || removesValue(change, table, table.primaryKey())
              || table.uniqueKeys().stream().anyMatch(key -> removesValue(change, table, key));
    };
  }

  private static boolean mayHaveUnfinishedIndex(TableMetadata table) {
    for (List<String> key : table.uniqueKeys()) {
      if (mayBeUnfinished(key)) {
        return true;
      }
    }
    return false;
  }

  /** The catalog presents an index that is still invalid as a partial one. */
  private static boolean mayBeUnfinished(List<String> key) {
    for (String name : key) {
      if (name.startsWith("CASE WHEN ")) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayRemoveValue(Change change) {
    return (change instanceof Change.RowChange row && row.before() != null)
        || change instanceof Change.CounterChange
        || change instanceof Change.VersionChange;
  }

  private static boolean removesValue(Change change, TableMetadata table, List<String> key) {
    if (!mayRemoveValue(change)) {
      return false;
    }
    Change.Layout layout = change.layout();
    if (layout.keyColumnCount() == 0
        || (change instanceof Change.RowChange row && row.after() == null)) {
      return true;
    }
    Set<String> changedNames =
        new HashSet<>(layout.columns().subList(layout.keyColumnCount(), layout.columns().size()));
    for (Column column : table.columns()) {
      // A record omits the generated columns, which any update may change.
      if (column.hasTrait(Column.Trait.GENERATED) && column.expression() == null) {
        changedNames.add(column.name());
      }
    }
    return table.columns().stream()
        .filter(part -> key.contains(part.name()))
        .anyMatch(part -> changedNames.stream().anyMatch(name -> mayDependOn(part, name)));
  }

  private static boolean mayDependOn(Column part, String columnName) {
    String expression = part.expression();
    return expression == null
        ? part.name().equalsIgnoreCase(columnName)
        : !PLAIN_NAME.matcher(columnName).matches()
            || Pattern.compile("(?i)\\b" + columnName + "\\b").matcher(expression).find();
  }
}
