package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import java.util.HashMap;
import java.util.Map;

/** The sizes of updated rows with large values. An undo reads them, although no record has them. */
public final class WideRows {
  private static final int MIN_ROW_BYTES = 2 << 10;

  private Map<Long, Long> sizesByRowHash = Map.of();
  private long byteCount;

  public void addRow(Table table, Tuple image) {
    long rowBytes = 0;
    for (int index = 0; index < image.size(); index++) {
      if (image.getValue(index) instanceof byte[] bytes) {
        rowBytes += bytes.length;
      } else if (image.getValue(index) instanceof String text) {
        rowBytes += text.length();
      }
    }
    if (rowBytes >= MIN_ROW_BYTES) {
      long tableHash = (long) table.getName().hashCode() << Integer.SIZE;
      putSize(tableHash + table.getKey().selectValues(image).hashCode(), rowBytes);
    }
  }

  void putSize(long rowHash, long rowBytes) {
    if (sizesByRowHash.isEmpty()) {
      sizesByRowHash = new HashMap<>();
    }
    byteCount += rowBytes - sizesByRowHash.getOrDefault(rowHash, 0L);
    sizesByRowHash.put(rowHash, rowBytes);
  }

  void addRows(WideRows other) {
    other.sizesByRowHash.forEach(this::putSize);
  }

  /** Returns by how much {@link #addRows} would raise {@link #getByteCount}. */
  long countNewBytes(WideRows other) {
    return other.sizesByRowHash.entrySet().stream()
        .mapToLong(row -> row.getValue() - sizesByRowHash.getOrDefault(row.getKey(), 0L))
        .sum();
  }

  long getByteCount() {
    return byteCount;
  }
}
