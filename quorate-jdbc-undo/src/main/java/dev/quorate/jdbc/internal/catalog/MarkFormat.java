package dev.quorate.jdbc.internal.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.MarkedIndex.Kind;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.LockKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The marks that a change of a table's row needs, and the read keys that match them. A change marks
 * the table, and the values of each {@link MarkedIndex} in both row images, changed or not.
 *
 * <p>The table's mark carries a hash of the list of indexes. A read by index also matches every
 * writer with another hash: one with another definition of the table, and one that does not mark
 * all of its values.
 */
public final class MarkFormat {
  /** Beyond it, a statement marks only its tables, which bounds the size of its request. */
  private static final int MAX_MARK_COUNT = 4_096;

  /** Where an image holds a column's key value, if the comparison cannot compute it. */
  private record KeySlot(Comparison comparison, int index) {}

  private final List<MarkedIndex> indexes;
  private final boolean hasIndexMarks;
  private final Map<Integer, KeySlot> keySlots = new HashMap<>();
  private final RecentIndexValues recentValues;
  private final IdentityMarks identityMarks;
  private final Mark tableMark;
  private final Mark incompleteTableMark;
  private final Mark debitMark;
  private final Mark incompleteDebitMark;
  private final Mark debitIndexListMark;
  private final Mark reservableColumnsMark;
  private final List<ReadKey> undeclaredReservationKeys;
  private final ReadKey tableKey;
  private final ReadKey incompleteTableKey;
  private final List<ReadKey> debitKeys;
  private final List<ReadKey> incompleteDebitKeys;
  private final List<ReadKey> legacyDebitKeys;

  /** Adds the slots for key values to the image format of {@code table}. */
  MarkFormat(Table table) {
    indexes = createIndexes(table);
    hasIndexMarks = indexes.stream().anyMatch(index -> index.getKind() != Kind.ROW_KEY);
    Map<String, Comparison> comparisons = table.getMetadata().readDefinition().comparisons();
    List<String> descriptions = new ArrayList<>();
    for (MarkedIndex index : indexes) {
      descriptions.add(index.getColumns().getNames().toString());
      for (int columnIndex : index.getColumns().streamIndexes().toArray()) {
        Column column = table.getColumn(columnIndex);
        Comparison comparison = requireNonNull(comparisons.get(column.name()));
        descriptions.add(comparison.domain());
        ValueCodec lockCodec = column.codec().getLockCodec();
        if (lockCodec != null) {
          int slot = table.getImageFormat().addOptionalSlot(columnIndex, lockCodec);
          keySlots.put(columnIndex, new KeySlot(comparison, slot));
        }
      }
    }
    recentValues = new RecentIndexValues(table, listMarkedSlots());
    identityMarks = new IdentityMarks(table.getMetadata(), table.getKey().getNames());
    LockKey name = LockKey.inNamespace(table.toString()).build();
    long indexListHash = descriptions.toString().hashCode();
    tableMark = Mark.ofTable(name, indexListHash);
    incompleteTableMark = Mark.ofTable(name, Long.MAX_VALUE);
    tableKey = ReadKey.ofTable(name);
    incompleteTableKey = ReadKey.ofOtherIndexLists(name, indexListHash);
    LockKey debit = LockKey.inNamespace("reservation in " + table).build();
    LockKey incompleteDebit = LockKey.inNamespace("incomplete reservation in " + table).build();
    debitMark = Mark.ofCounter(debit);
    incompleteDebitMark = Mark.ofCounter(incompleteDebit);
    debitIndexListMark = Mark.ofTable(debit, indexListHash);
    ReadKey incompleteDebitKey = ReadKey.ofCounter(incompleteDebit);
    ReadKey legacyKey = ReadKey.ofCounter(LockKey.inNamespace("debit of " + table).build());
    ReadKey incompleteLegacyKey =
        ReadKey.ofCounter(LockKey.inNamespace("incomplete debit of " + table).build());
    debitKeys =
        List.of(ReadKey.ofCounter(debit), incompleteDebitKey, legacyKey, incompleteLegacyKey);
    // The index list of a debit of release 0.2 is unknown.
    incompleteDebitKeys =
        List.of(
            incompleteDebitKey,
            ReadKey.ofOtherIndexLists(debit, indexListHash),
            legacyKey,
            incompleteLegacyKey);
    legacyDebitKeys = List.of(legacyKey, incompleteLegacyKey);
    LockKey reservable = LockKey.inNamespace("reservable columns of " + table).build();
    Set<Integer> debitedColumns = table.getPolicy().debitedColumns();
    reservableColumnsMark =
        Mark.ofTable(reservable, hashColumnNames(table, table.getPolicy().lowerBounds().keySet()));
    undeclaredReservationKeys =
        debitedColumns.isEmpty()
            ? debitKeys
            : List.of(
                ReadKey.ofOtherIndexLists(reservable, hashColumnNames(table, debitedColumns)));
  }

  private static long hashColumnNames(Table table, Set<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(index -> table.getColumn(index).name())
        .sorted()
        .toList()
        .toString()
        .hashCode();
  }

  /**
   * Returns the keys that match the reservations which were taken while the table had other
   * reservable columns. No other key of a read matches those (D2).
   */
  public List<ReadKey> getUndeclaredReservationKeys() {
    return undeclaredReservationKeys;
  }

  /** Returns the indexes from the most selective one. */
  public List<MarkedIndex> getIndexes() {
    return indexes;
  }

  public IdentityMarks getIdentityMarks() {
    return identityMarks;
  }

  public RecentIndexValues getRecentValues() {
    return recentValues;
  }

  /** Returns whether the marks of a change depend on the row's values. */
  public boolean hasIndexMarks() {
    return hasIndexMarks;
  }

  /** Returns the key that matches every writer of the table, except for debits. */
  public ReadKey getTableKey() {
    return tableKey;
  }

  /** Returns the key that a read by index needs for the writers that may lack its marks. */
  public ReadKey getIncompleteTableKey() {
    return incompleteTableKey;
  }

  /** Returns the keys that match every debit of the table. */
  public List<ReadKey> getDebitKeys() {
    return debitKeys;
  }

  /** Like {@link #getIncompleteTableKey}, for debits. */
  public List<ReadKey> getIncompleteDebitKeys() {
    return incompleteDebitKeys;
  }

  /**
   * Matches only the debits of release 0.2, which lack the marks of {@link #createAdditionValue}.
   */
  public List<ReadKey> getLegacyDebitKeys() {
    return legacyDebitKeys;
  }

  /** Adds the marks that partly known images determine, where null is an absent row. */
  public void predictMarks(@Nullable Tuple before, @Nullable Tuple after, LockSet locks) {
    addKnownMarks(before, after, locks);
  }

  /** Adds the marks for changing a row from {@code before} to {@code after}. */
  public void addMarks(@Nullable Tuple before, @Nullable Tuple after, LockSet locks) {
    if (!addKnownMarks(before, after, locks)) {
      locks.addMark(incompleteTableMark);
    }
  }

  /** Adds the marks of a reservation. At least the key of {@code image} must be known. */
  public void addReservationMarks(Tuple image, boolean hasCredit, LockSet locks) {
    boolean isComplete = true;
    for (MarkedIndex index : indexes) {
      List<Object> values = readKeyValues(index, image, null);
      isComplete &= values != null;
      if (values != null && !values.isEmpty()) {
        Mark mark = index.createDebitMark(values);
        addReservationMark(mark, hasCredit, locks);
        if (hasCredit && index.getKind() == Kind.ROW_KEY) {
          locks.addReservationKey(
              CreditMarks.createPauseKey(CreditMarks.convertDebitMark(mark).hash()));
        }
      }
    }
    addReservationMark(isComplete ? debitMark : incompleteDebitMark, hasCredit, locks);
    addReservationMark(debitIndexListMark, hasCredit, locks);
    locks.addMark(reservableColumnsMark);
    identityMarks.addMarks(locks);
  }

  private static void addReservationMark(Mark mark, boolean hasCredit, LockSet locks) {
    locks.addMark(mark);
    if (hasCredit) {
      locks.addMark(CreditMarks.convertDebitMark(mark));
    }
  }

  /** Returns the value that a reservation marks if it adds to a column that is not reservable. */
  public static LockKey createAdditionValue(Table table, int columnIndex) {
    return LockKey.inNamespace("addition to " + table + "." + table.getColumn(columnIndex).name())
        .build();
  }

  /** Limits {@code columnValue}, a result of {@link #createAdditionValue}, to one row. */
  public static LockKey createRowAdditionValue(LockKey columnValue, LockKey rowKey) {
    return LockKey.inNamespace("addition to row")
        .addBytes(columnValue.encoded().toByteArray())
        .addBytes(rowKey.encoded().toByteArray())
        .build();
  }

  /**
   * Marks a reservation that also adds to a column which is not reservable. Before {@code
   * formatVersion} 5, it has the marks of an ordinary change, which queries wait for.
   */
  public void addAdditionMarks(Tuple image, int formatVersion, LockSet locks) {
    if (formatVersion < FormatVersions.V5) {
      addMarks(image, image, locks);
    } else {
      LockSet ordinary = new LockSet();
      if (locks.getMarks().size() < MAX_MARK_COUNT) {
        addMarks(image, image, ordinary);
      } else {
        ordinary.addMark(incompleteTableMark);
      }
      ordinary.getMarks().stream()
          .filter(mark -> !identityMarks.containsMark(mark))
          .forEach(mark -> locks.addMark(AdditionMarks.convertMark(mark)));
    }
    for (MarkedIndex index : indexes) {
      List<Object> values =
          index.getKind() == Kind.ROW_KEY ? readKeyValues(index, image, null) : null;
      if (values != null) {
        locks.addMark(index.createMark(values));
      }
    }
  }

  /** Returns whether every value is marked. */
  private boolean addKnownMarks(@Nullable Tuple before, @Nullable Tuple after, LockSet locks) {
    locks.addMark(tableMark);
    identityMarks.addMarks(locks);
    if (!hasIndexMarks || locks.getMarks().size() >= MAX_MARK_COUNT) {
      return !hasIndexMarks;
    }
    boolean isComplete = true;
    for (MarkedIndex index : indexes) {
      if (index.getKind() != Kind.ROW_KEY) {
        List<Object> oldValues = readKeyValues(index, before, null);
        List<Object> newValues = readKeyValues(index, after, before);
        isComplete &= oldValues != null && newValues != null;
        if (oldValues != null && !oldValues.isEmpty()) {
          locks.addMark(index.createMark(oldValues));
        }
        if (newValues != null && !newValues.isEmpty() && !newValues.equals(oldValues)) {
          locks.addMark(index.createMark(newValues));
        }
      }
    }
    return isComplete;
  }

  /**
   * Returns null if a value is unknown, and nothing for an absent row or a NULL, which no equality
   * matches.
   *
   * @param original the image from which {@code image} may have been computed, with its key slots
   */
  private @Nullable List<Object> readKeyValues(
      MarkedIndex index, @Nullable Tuple image, @Nullable Tuple original) {
    ColumnList columns = index.getColumns();
    List<Object> values = new ArrayList<>(columns.size());
    for (int position = 0; image != null && position < columns.size(); position++) {
      int columnIndex = columns.getIndex(position);
      Object value = image.getValue(columnIndex);
      if (value == null) {
        return List.of();
      }
      KeySlot slot = keySlots.get(columnIndex);
      if (slot != null && !Parameters.UNKNOWN_VALUE.equals(value)) {
        // A value that no parameter converts to comes from the database, and so does its key slot.
        boolean isRead = columns.getColumn(position).codec().convertParameter(value) == null;
        value = slot.comparison.converter().convertValue(value);
        if (value == null
            && slot.index < image.size()
            && (original == null
                || isRead
                || original.hasSameValue(image, columnIndex)
                || (slot.index < original.size() && !original.hasSameValue(image, slot.index)))) {
          value = image.getValue(slot.index);
        }
      }
      if (value == null || Parameters.UNKNOWN_VALUE.equals(value)) {
        return null;
      }
      values.add(value);
    }
    return List.copyOf(values);
  }

  private int[] listMarkedSlots() {
    return hasIndexMarks()
        ? IntStream.concat(
                indexes.stream().flatMapToInt(index -> index.getColumns().streamIndexes()),
                keySlots.values().stream().mapToInt(KeySlot::index))
            .distinct()
            .toArray()
        : new int[0];
  }

  private static List<MarkedIndex> createIndexes(Table table) {
    TableMetadata metadata = table.getMetadata();
    Set<String> comparable = metadata.readDefinition().comparisons().keySet();
    List<String> rowKey = table.getKey().getNames();
    List<List<String>> foreignKeys =
        metadata.foreignKeys().stream()
            .filter(foreignKey -> foreignKey.childTable().equals(metadata.name()))
            .map(ForeignKey::childColumns)
            .toList();
    // Every instance must compute the same list, whatever order the catalog has.
    Set<List<String>> columnSets = new TreeSet<>(Comparator.comparing(List::toString));
    foreignKeys.stream()
        .filter(comparable::containsAll)
        .forEach(columns -> columnSets.add(columns.stream().sorted().toList()));
    for (List<String> index : metadata.readDefinition().indexes()) {
      List<String> columns = index.stream().distinct().filter(comparable::contains).toList();
      for (int length = 1; length <= columns.size(); length++) {
        columnSets.add(columns.subList(0, length).stream().sorted().toList());
      }
    }
    List<MarkedIndex> indexes = new ArrayList<>();
    if (!rowKey.isEmpty() && comparable.containsAll(rowKey)) {
      indexes.add(new MarkedIndex(metadata.name(), table.getKey(), Kind.ROW_KEY));
      columnSets.removeIf(columns -> columns.containsAll(rowKey));
    }
    for (List<String> columns : columnSets) {
      Kind kind =
          metadata.uniqueKeys().stream().anyMatch(columns::containsAll)
              ? Kind.UNIQUE
              : foreignKeys.stream().anyMatch(columns::containsAll)
                  ? Kind.FOREIGN_KEY
                  : Kind.PREFIX;
      indexes.add(new MarkedIndex(metadata.name(), table.createColumnList(columns), kind));
    }
    indexes.sort(
        Comparator.comparing(MarkedIndex::getKind)
            .thenComparingInt(index -> -index.getColumns().size()));
    return List.copyOf(indexes);
  }
}
