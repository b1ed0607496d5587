package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.reads.RowKeys.TableRow;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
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
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Validates a range row by row, for a table so busy that every run contains an insert that is
 * undone. After the undo, it omits the rows that no longer exist. All returned rows come from one
 * run, and therefore from one snapshot. See journal/decisions/reads/busy-ranges.md.
 */
final class RangeRepair {
  /** Bounds the lookups on the connection of phase two, as after a lost undo history. */
  private static final int MAX_STALE_KEY_COUNT = 256;

  /** The classes of key values that compare as equal when the driver gets them back. */
  private static final Set<Class<?>> EXACT_CLASSES =
      Set.of(
          Long.class, BigInteger.class, BigDecimal.class, String.class, UUID.class, byte[].class);

  private final RangeCopy base;
  private final QueryWait wait;
  private final CatalogReader outsideReader;
  private final List<List<Cell>> decidedRows = new ArrayList<>();

  RangeRepair(RangeCopy base, QueryWait wait, CatalogReader outsideReader) {
    this.base = base;
    this.wait = wait;
    this.outsideReader = outsideReader;
  }

  /** Returns the decided rows, or null if the whole query must run again. */
  @Nullable BufferedRows repairRows() {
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
        : new BufferedRows(base.rows().columns(), decidedRows);
  }

  private boolean decideRows(List<Integer> indexes) {
    Set<ReadKey> staleKeys = findStaleKeys(indexes);
    if (staleKeys == null) {
      return false;
    }
    Set<ReadKey> unprobedKeys = new HashSet<>(staleKeys);
    Set<ReadKey> absentKeys = new HashSet<>();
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
        decidedRows.add(base.rows().rows().get(index));
      } else if (!isAbsent && !absentKeys.containsAll(keys)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null unless the stale keys are known, few, and affect only their own rows. */
  private @Nullable Set<ReadKey> findStaleKeys(List<Integer> indexes) {
    Set<ReadKey> keys = new HashSet<>(base.keys().sharedKeys());
    indexes.forEach(index -> keys.addAll(base.keys().listKeys(index)));
    Set<ReadKey> staleKeys = wait.findStaleKeys(base.run().getRead(), keys);
    return staleKeys != null
            && staleKeys.size() <= MAX_STALE_KEY_COUNT
            && Collections.disjoint(base.keys().sharedKeys(), staleKeys)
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
      return false; // As for an enum key of PostgreSQL. The whole query runs again.
    }
  }
}
