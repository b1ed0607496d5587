package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.reads.RowKeys;
import dev.quorate.jdbc.internal.session.BufferedRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of one {@code run} of a range, with spare rows beyond its LIMIT.
 *
 * @param maxRowCount the application's LIMIT, or {@link Integer#MAX_VALUE}
 * @param isTruncated whether further rows may match
 */
record RangeCopy(
    QueryRun run, BufferedRows rows, RowKeys keys, int maxRowCount, boolean isTruncated) {
  static final int AMBIGUOUS_INDEX = -1;

  int getRowCount() {
    return rows.rows().size();
  }

  /** Maps the keys of each row to its index, or to {@link #AMBIGUOUS_INDEX}. */
  Map<List<ReadKey>, Integer> indexRows() {
    Map<List<ReadKey>, Integer> indexes = new HashMap<>();
    for (int index = 0; index < getRowCount(); index++) {
      indexes.merge(keys.listKeys(index), index, (first, second) -> AMBIGUOUS_INDEX);
    }
    return indexes;
  }

  /** Returns whether the row {@code otherIndex} of {@code other} sorts at {@code index} here. */
  boolean hasSamePosition(int index, RangeCopy other, int otherIndex) {
    return hasSameRow(index, other, otherIndex)
        || ((index == 0 ? otherIndex == 0 : hasSameRow(index - 1, other, otherIndex - 1))
            && (index + 1 == getRowCount() || hasSameRow(index + 1, other, otherIndex + 1)));
  }

  private boolean hasSameRow(int index, RangeCopy other, int otherIndex) {
    return otherIndex >= 0
        && otherIndex < other.getRowCount()
        && rows.selectRows(index, 1).hasSameValues(other.rows.selectRows(otherIndex, 1));
  }
}
