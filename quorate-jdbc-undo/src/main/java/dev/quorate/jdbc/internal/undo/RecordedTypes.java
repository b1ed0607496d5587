package dev.quorate.jdbc.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ColumnIdentity;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.postgresql.PostgresqlTimeZone;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.ColumnTypes;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Notices DDL that has changed the type of a column or has given its name to another one, and so
 * the meaning of its recorded values.
 */
public final class RecordedTypes {
  /** A value means the same in all types of one pattern. */
  private static final List<Pattern> COMPATIBLE_TYPES =
      List.of(
          Pattern.compile("int[248]|(tiny|small|medium|big)?int"),
          Pattern.compile("varchar|(tiny|medium|long)?text"));

  /** Stands in for a column, and marks a table whose triggers the writer has declared safe. */
  private static final List<String> SAFE_TRIGGERS_MARKER = List.of("~safe_triggers");

  /** Stands in for a column, whose type is the time zone of the writer's pool. */
  private static final List<String> TIME_ZONE_MARKER = List.of("~time_zone");

  /** The same for a PostgreSQL session. Release 0.3 ignores it, but would fail on the other. */
  private static final List<String> CHECK_TIME_ZONE_MARKER = List.of("~check_time_zone");

  /** Its type is the branch's {@code traceparent}. Release 0.3 ignores it. */
  private static final List<String> TRACE_MARKER = List.of("~trace");

  /**
   * Follows the columns of a table. Its type has the {@link ColumnIdentity} of each, separated by
   * commas. Releases up to 0.4 ignore it.
   */
  private static final String IDENTITIES_MARKER = "~ids";

  /** Marks a table in which the branch holds row locks, and may have changed nothing. */
  private static final List<String> LOCK_MARKER = List.of("~lock");

  private RecordedTypes() {}

  /** Returns a change without any effect, for which a migration of {@code table} waits. */
  public static Change createLockMark(TableName table) {
    return new ColumnTypes(new Layout(table, LOCK_MARKER, 1), new Tuple(new Object[] {""}));
  }

  /** Returns the mark for {@link #findTraceParent}, if the calling thread is traced. */
  static List<Change> listTraceMarks(UndoRecord record) {
    String traceParent = PhaseTwoTracing.findTraceParent();
    return traceParent == null
        ? List.of()
        : record.listChanges(Change.class).stream()
            .filter(change -> !(change instanceof Change.StoredEvents))
            .limit(1)
            .<Change>map(
                change ->
                    new ColumnTypes(
                        new Layout(change.layout().table(), TRACE_MARKER, 1),
                        new Tuple(new Object[] {traceParent})))
            .toList();
  }

  /** Returns that of the first of {@code records} that was traced. */
  public static @Nullable String findTraceParent(List<UndoRecord> records) {
    for (UndoRecord record : records) {
      for (ColumnTypes types : record.listChanges(ColumnTypes.class)) {
        if (types.layout().columns().equals(TRACE_MARKER)) {
          return String.valueOf(types.key().getValue(0));
        }
      }
    }
    return null;
  }

  /** Returns the mark for {@link #findTimeZone}, if a check of a written table uses the zone. */
  static List<Change> listCheckTimeZoneMarks(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    if (session.getDialect().getConstraintControl() != ConstraintControl.POSTGRESQL) {
      return List.of();
    }
    for (List<Change> statement : record.statements()) {
      for (Change change : statement) {
        Table table = schema.findTable(() -> session, change.layout().table()).orElse(null);
        if (table != null && table.getMetadata().undoLimits().usesTimeZone()) {
          String zone = PostgresqlTimeZone.readTimeZone(session.getConnectionForSettings());
          return List.of(createMark(table, CHECK_TIME_ZONE_MARKER, zone));
        }
      }
    }
    return List.of();
  }

  /**
   * Returns the mark for {@link #findTimeZone}, if the server computes values in {@code tables}.
   */
  static List<Change> listTimeZoneMarks(Dialect dialect, Set<Table> tables) {
    if (dialect.getConstraintControl() != ConstraintControl.MYSQL) {
      return List.of();
    }
    String zone = Objects.requireNonNullElse(dialect.getWriteTimeZone(), "+00:00");
    for (Table table : tables) {
      if (table.hasTriggers() || table.findColumnWith(Trait.GENERATED) >= 0) {
        return List.of(createMark(table, TIME_ZONE_MARKER, zone));
      }
    }
    return List.of();
  }

  private static Change createMark(Table table, List<String> marker, String value) {
    return new ColumnTypes(new Layout(table.getName(), marker, 1), new Tuple(new Object[] {value}));
  }

  /** Returns the zone of the first branch that recorded one. */
  public static @Nullable String findTimeZone(UndoRecord record) {
    return findTimeZone(record.listChanges(Change.class));
  }

  /** Returns the zone that {@code changes} record. A branch does so after its last statement. */
  public static @Nullable String findTimeZone(List<Change> changes) {
    for (Change change : changes) {
      if (marksTimeZone(change)) {
        return String.valueOf(change.getKey().getValue(0));
      }
    }
    return null;
  }

  public static boolean hasSeveralTimeZones(UndoRecord record) {
    String firstZone = findTimeZone(record);
    return firstZone != null
        && record.listChanges(ColumnTypes.class).stream()
            .anyMatch(types -> marksTimeZone(types) && !firstZone.equals(types.key().getValue(0)));
  }

  private static boolean marksTimeZone(Change change) {
    List<String> columns = change.layout().columns();
    return change instanceof ColumnTypes
        && (columns.equals(TIME_ZONE_MARKER) || columns.equals(CHECK_TIME_ZONE_MARKER));
  }

  /** Returns the marks from which {@link #listTablesWithSafeTriggers} restores the declarations. */
  static List<Change> listSafeTriggerMarks(Set<Table> tables) {
    List<Change> marks = new ArrayList<>(0);
    for (Table table : tables) {
      if (table.getPolicy().hasSafeTriggers()) {
        marks.add(createMark(table, SAFE_TRIGGERS_MARKER, ""));
      }
    }
    return marks;
  }

  public static List<String> listTablesWithSafeTriggers(UndoRecord record) {
    return record.listChanges(ColumnTypes.class).stream()
        .filter(types -> types.layout().columns().equals(SAFE_TRIGGERS_MARKER))
        .map(types -> types.layout().table().toString())
        .toList();
  }

  /** Adds the types and identities of the columns that the undo of {@code rows} writes. */
  static void addTypes(List<WrittenRow> rows, List<Change> changes) {
    Set<Layout> layouts = new CompactSet<>();
    Map<Table, Set<String>> columnsByTable = new LinkedHashMap<>();
    for (WrittenRow row : rows) {
      Layout layout = row.change().layout();
      if (row.change().before() == null || !layouts.add(layout)) {
        continue;
      }
      if (layout.keyColumnCount() > 0 && row.table().getMetadata().typeNames().isEmpty()) {
        changes.add(createUntypedIdentities(row.table(), layout));
      } else {
        columnsByTable
            .computeIfAbsent(row.table(), absent -> new CompactSet<>())
            .addAll(layout.columns());
      }
    }
    columnsByTable.forEach((table, columns) -> changes.add(createTypes(table, columns)));
  }

  /** Returns the type and the identity of the reservable column that ends {@code layout}. */
  public static Change createCounterTypes(Table table, Layout layout) {
    return table.getMetadata().typeNames().isEmpty()
        ? createUntypedIdentities(table, layout)
        : createTypes(table, Set.of(layout.columns().get(layout.columns().size() - 1)));
  }

  private static Change createTypes(Table table, Set<String> columns) {
    List<String> names = new ArrayList<>(columns);
    @Nullable Object[] types = new Object[names.size() + 1];
    for (int index = 0; index < names.size(); index++) {
      types[index] = table.getMetadata().typeNames().get(names.get(index));
    }
    types[names.size()] = formatIdentities(table, names);
    names.add(IDENTITIES_MARKER);
    return new ColumnTypes(new Layout(table.getName(), names, names.size()), new Tuple(types));
  }

  /**
   * Without type names, as on SQLite, the identities replace the first type under the row's own
   * {@code layout}, which the record then stores once. They are empty if {@code layout} has all
   * columns in their order, and so implies them. Releases up to 0.4 ignore them.
   */
  private static Change createUntypedIdentities(Table table, Layout layout) {
    Map<String, ColumnIdentity> identities = table.getMetadata().columnIdentities();
    List<String> names = layout.columns();
    boolean areImplied = names.size() == identities.size();
    for (int index = 0; areImplied && index < names.size(); index++) {
      ColumnIdentity identity = identities.get(names.get(index));
      areImplied = identity != null && identity.getPosition() == index + 1;
    }
    @Nullable Object[] values = new Object[layout.keyColumnCount()];
    values[0] = areImplied ? "" : formatIdentities(table, names);
    return new ColumnTypes(layout, new Tuple(values));
  }

  private static String formatIdentities(Table table, List<String> names) {
    StringJoiner identities = new StringJoiner(",");
    for (String name : names) {
      ColumnIdentity identity = table.getMetadata().columnIdentities().get(name);
      identities.add(identity == null ? "" : identity.getText());
    }
    return identities.toString();
  }

  /** Returns the identity of each column of {@code recorded}, or nothing if it has none. */
  private static List<String> listIdentities(ColumnTypes recorded, Table table) {
    List<String> names = recorded.layout().columns();
    int lastIndex = names.size() - 1;
    if (names.get(lastIndex).equals(IDENTITIES_MARKER)) {
      return List.of(String.valueOf(recorded.key().getValue(lastIndex)).split(",", -1));
    } else if (!table.getMetadata().typeNames().isEmpty()
        || !(recorded.key().getValue(0) instanceof String text)) {
      return List.of();
    } else if (!text.isEmpty()) {
      return List.of(text.split(",", -1));
    }
    Map<String, ColumnIdentity> implied = ColumnIdentity.numberColumns(names);
    return names.stream().map(name -> requireNonNull(implied.get(name)).getText()).toList();
  }

  /** Describes each column of {@code recorded} that has another meaning in {@code table}. */
  public static List<String> describeChangedTypes(ColumnTypes recorded, Table table) {
    List<String> descriptions = new ArrayList<>(0);
    for (int position = 0; position < recorded.key().size(); position++) {
      String column = recorded.layout().columns().get(position);
      String oldType = String.valueOf(recorded.key().getValue(position));
      if (!hasCompatibleType(table, column, oldType)) {
        descriptions.add(
            "The type of %s in %s changed from %s to %s"
                .formatted(column, table, oldType, table.getMetadata().typeNames().get(column)));
      }
    }
    addChangedIdentities(descriptions, recorded, table);
    return descriptions;
  }

  /** Returns true also if the type of {@code column} is unknown. */
  private static boolean hasCompatibleType(Table table, String column, String oldType) {
    String newType = table.getMetadata().typeNames().getOrDefault(column, oldType);
    return oldType.equals(newType)
        || COMPATIBLE_TYPES.stream()
            .anyMatch(
                types -> types.matcher(oldType).matches() && types.matcher(newType).matches());
  }

  private static void addChangedIdentities(
      List<String> descriptions, ColumnTypes recorded, Table table) {
    List<String> names = recorded.layout().columns();
    List<String> texts = listIdentities(recorded, table);
    Map<String, ColumnIdentity> identities = table.getMetadata().columnIdentities();
    boolean hasDroppedColumns =
        identities.values().stream().anyMatch(ColumnIdentity::followsDroppedColumn);
    for (int index = 0; index < Math.min(names.size(), texts.size()); index++) {
      ColumnIdentity identity = identities.get(names.get(index));
      if (identity == null || texts.get(index).isEmpty()) {
        continue; // The binding of the layout reports a dropped column.
      }
      String recordedType =
          index < recorded.key().size() ? String.valueOf(recorded.key().getValue(index)) : "";
      if (!identity.hasPositionOf(texts.get(index), hasDroppedColumns)
          && !identity.isShiftedFrom(
              texts.get(index), name -> hasCompatibleType(table, name, recordedType))) {
        descriptions.add(
            "Column %s of %s has another position, so it may have replaced the recorded column"
                .formatted(names.get(index), table));
      } else if (!identity.hasEnumLabelsOf(texts.get(index))) {
        descriptions.add(
            "An enum value of %s in %s was renamed".formatted(names.get(index), table));
      }
    }
  }
}
