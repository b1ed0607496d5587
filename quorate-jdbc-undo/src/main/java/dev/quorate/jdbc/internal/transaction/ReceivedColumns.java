package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.session.BufferedRows;
import java.util.BitSet;
import java.util.List;

/**
 * The columns of a write's generated keys that the application has read. pgJDBC returns all
 * columns, and one with a default of {@code now()} differs in every replay, but an ORM reads only
 * the key.
 */
public final class ReceivedColumns {
  private final BitSet columnIndexes = new BitSet(0);
  private boolean isClosed;

  public void addColumn(int columnIndex) {
    columnIndexes.set(columnIndex);
  }

  /** Notes that the application can read no further column. */
  public void markClosed() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the part of {@code result} that the application has received or may yet receive. */
  WriteResult selectColumns(WriteResult result) {
    BufferedRows rows = result.rows();
    return rows == null || !isClosed
        ? result
        : new WriteResult(
            result.updateCount(),
            new BufferedRows(
                selectValues(rows.columns()),
                rows.rows().stream().map(this::selectValues).toList()),
            result.counterValues());
  }

  private <T> List<T> selectValues(List<T> row) {
    return columnIndexes.stream().filter(index -> index < row.size()).mapToObj(row::get).toList();
  }
}
