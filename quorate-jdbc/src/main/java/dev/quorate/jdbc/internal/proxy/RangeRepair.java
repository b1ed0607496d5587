package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.reads.RowKeys.TableRow;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import dev.quorate.jdbc.internal.session.CatalogReader;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Validates a range row by row, for a table so busy that every run contains a write that is undone.
 * After the undo, it drops the rows that no longer exist, and takes the others from a later run.
 * See journal/testing-reads.md.
 */
final class RangeRepair {
  /** Runs the query again. */
  interface CopySupplier {
    /** Returns null if the result must come from one snapshot, or cannot be copied. */
    @Nullable RangeCopy readCopy() throws SQLException;
  }

  /** Bounds the lookups on the connection of phase two, as after a lost undo history. */
  private static final int MAX_STALE_KEY_COUNT = 256;

  /** The classes of key values that compare as equal when the driver gets them back. */
  private static final Set<Class<?>> EXACT_CLASSES =
      Set.of(
          Long.class, BigInteger.class, BigDecimal.class, String.class, UUID.class, byte[].class);

  private final RangeCopy base;
  private final QueryWait wait;
  private final CatalogReader outsideReader;
  private final boolean isOrdered;
  private final CopySupplier laterCopies;
  private final SortedMap<Integer, List<Cell>> decidedRows = new TreeMap<>();

  RangeRepair(
      RangeCopy base,
      QueryWait wait,
      CatalogReader outsideReader,
      boolean isOrdered,
      CopySupplier laterCopies) {
    this.base = base;
    this.wait = wait;
    this.outsideReader = outsideReader;
    this.isOrdered = isOrdered;
    this.laterCopies = laterCopies;
  }

  /** Returns the decided rows, or null if the whole query must run again. */
  @Nullable BufferedRows repairRows() throws SQLException {
    for (int start = 0; start < base.getRowCount() && decidedRows.size() < base.maxRowCount(); ) {
      int end =
          start + Math.min(base.getRowCount() - start, base.maxRowCount() - decidedRows.size());
      if (!decideRows(IntStream.range(start, end).boxed().toList())) {
        return null;
      }
      start = end;
    }
    // A short page would end a pagination, and an empty result may depend on other keys.
    return decidedRows.isEmpty() || (base.isTruncated() && decidedRows.size() < base.maxRowCount())
        ? null
        : new BufferedRows(base.rows().columns(), List.copyOf(decidedRows.values()));
  }

  private boolean decideRows(List<Integer> indexes) throws SQLException {
    Set<ReadKey> staleKeys = findStaleKeys(base, indexes);
    if (staleKeys == null) {
      return false;
    }
    Set<ReadKey> unprobedKeys = new HashSet<>(staleKeys);
    Set<ReadKey> absentKeys = new HashSet<>();
    List<Integer> staleIndexes = new ArrayList<>();
    for (int index : indexes) {
      boolean isAbsent = false;
      for (TableRow row : base.keys().rows().get(index)) {
        if (unprobedKeys.remove(row.key()) && isRowAbsent(row)) {
          absentKeys.add(row.key());
        }
        isAbsent |= !row.isOptional() && absentKeys.contains(row.key());
      }
      List<ReadKey> keys = base.keys().listKeys(index);
      if (Collections.disjoint(staleKeys, keys)) {
        decidedRows.put(index, base.rows().rows().get(index));
      } else if (!isAbsent && !absentKeys.containsAll(keys)) {
        staleIndexes.add(index);
      }
    }
    return staleIndexes.isEmpty() || replaceRows(staleIndexes);
  }

  private boolean replaceRows(List<Integer> staleIndexes) throws SQLException {
    for (List<Integer> pending = staleIndexes; !pending.isEmpty(); ) {
      RangeCopy later = wait.isExpired() ? null : laterCopies.readCopy();
      if (later == null || !later.rows().columns().equals(base.rows().columns())) {
        return false;
      }
      Map<List<ReadKey>, Integer> laterIndexes = later.indexRows();
      Map<Integer, Integer> replacements = new TreeMap<>();
      for (int index : pending) {
        Integer laterIndex = laterIndexes.get(base.keys().listKeys(index));
        if (laterIndex == null && isAbsenceConclusive(index)) {
          continue;
        } else if (laterIndex == null
            || laterIndex == RangeCopy.AMBIGUOUS_INDEX
            || replacements.containsValue(laterIndex)
            || (isOrdered && !base.hasSamePosition(index, later, laterIndex))) {
          return false;
        }
        replacements.put(index, laterIndex);
      }
      Set<ReadKey> staleKeys = findStaleKeys(later, List.copyOf(replacements.values()));
      if (staleKeys == null) {
        return false;
      }
      pending = new ArrayList<>();
      for (Map.Entry<Integer, Integer> replacement : replacements.entrySet()) {
        if (Collections.disjoint(staleKeys, later.keys().listKeys(replacement.getValue()))) {
          decidedRows.put(replacement.getKey(), later.rows().rows().get(replacement.getValue()));
        } else {
          pending.add(replacement.getKey());
        }
      }
    }
    return true;
  }

  /** Returns whether a later run lacks row {@code index} only if it has left the range. */
  private boolean isAbsenceConclusive(int index) {
    List<TableRow> rows = base.keys().rows().get(index);
    return base.maxRowCount() == Integer.MAX_VALUE && rows.size() == 1 && !rows.get(0).isOptional();
  }

  /** Returns null unless the stale keys are known, few, and affect only their own rows. */
  private @Nullable Set<ReadKey> findStaleKeys(RangeCopy copy, List<Integer> indexes) {
    Set<ReadKey> keys = new HashSet<>(copy.keys().sharedKeys());
    indexes.forEach(index -> keys.addAll(copy.keys().listKeys(index)));
    Set<ReadKey> staleKeys = wait.findStaleKeys(copy.run().getRead(), keys);
    return staleKeys != null
            && staleKeys.size() <= MAX_STALE_KEY_COUNT
            && Collections.disjoint(copy.keys().sharedKeys(), staleKeys)
        ? staleKeys
        : null;
  }

  /** Returns whether {@code row} certainly does not exist on a new snapshot. */
  private boolean isRowAbsent(TableRow row) {
    if (!row.values().stream().allMatch(value -> EXACT_CLASSES.contains(value.getClass()))) {
      return false;
    }
    ColumnList key = row.table().getKey();
    StringJoiner sql =
        new StringJoiner(" AND ", "SELECT 1 FROM " + row.table().getSqlName() + " WHERE ", "");
    for (int position = 0; position < key.size(); position++) {
      sql.add(key.getColumnSql(position) + " = ?");
    }
    try {
      return outsideReader.readCatalog(
          connection -> {
            try (PreparedStatement query = connection.prepareStatement(sql.toString())) {
              for (int position = 0; position < key.size(); position++) {
                query.setObject(position + 1, row.values().get(position));
              }
              try (ResultSet rows = query.executeQuery()) {
                return !rows.next();
              }
            }
          });
    } catch (SQLException incomparable) {
      return false; // As for an enum key of PostgreSQL. A later run decides the row.
    }
  }
}
