package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.session.Parameters;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The indexed values of a table's recently updated rows. They predict the marks of the next write
 * by key, which would otherwise request them while it holds the row's lock. An image may be missing
 * or outdated. Thread-safe. See journal/decisions/hot-rows/exclusive-hold-time.md.
 */
public final class RecentIndexValues {
  private static final int ENTRY_COUNT = 512;

  private record Entry(Tuple key, Tuple image) {}

  private final Table table;

  /** The positions in an image that determine its marks. */
  private final int[] markedSlots;

  /** Null until the first update. */
  private volatile @Nullable AtomicReferenceArray<@Nullable Entry> entries;

  RecentIndexValues(Table table, int[] markedSlots) {
    this.table = table;
    this.markedSlots = markedSlots;
  }

  /** Returns an image in which only the key and the indexed values are known, or null. */
  public @Nullable Tuple findImage(Tuple key) {
    AtomicReferenceArray<@Nullable Entry> array = entries;
    Entry entry = array == null ? null : array.get(computeIndex(key));
    return entry != null && entry.key.equals(key) ? entry.image : null;
  }

  /** Forgets a row whose indexed values change, because they would change again. */
  public void recordUpdate(Tuple before, Tuple after) {
    if (markedSlots.length == 0) {
      return;
    }
    @Nullable Object[] values = new Object[Math.min(before.size(), after.size())];
    Arrays.fill(values, Parameters.UNKNOWN_VALUE);
    boolean isStable = true;
    for (int slot : markedSlots) {
      if (slot < values.length) {
        values[slot] = before.getValue(slot);
        isStable &= before.hasSameValue(after, slot);
      }
    }
    AtomicReferenceArray<@Nullable Entry> array = entries;
    if (array == null) {
      array = new AtomicReferenceArray<>(ENTRY_COUNT);
      entries = array;
    }
    Tuple key = table.getKey().selectValues(before);
    array.setRelease(computeIndex(key), isStable ? new Entry(key, new Tuple(values)) : null);
  }

  private static int computeIndex(Tuple key) {
    return Math.floorMod(key.hashCode(), ENTRY_COUNT);
  }
}
