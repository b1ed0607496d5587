package dev.quorate.testkit.history;

import dev.quorate.testkit.workload.KeyDistribution;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one table's rows in one database, starting at their initial state. A row that does
 * not exist has the value {@link DatabaseEntry#ABSENT}. It is not thread-safe.
 *
 * <p>Rows live in lazily allocated pages, so a growing table never rehashes. Tables that are too
 * large to be written densely use a hash map.
 */
public final class RowValues {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final long MAX_PAGED_ROW_COUNT = 1L << 25;
  private static final long MAX_PAGED_UNIQUE_ROW_COUNT = 1L << 30;

  /** Receives rows. */
  @FunctionalInterface
  public interface RowConsumer {
    void acceptRow(long row, long value);
  }

  private final Table table;
  private final int databaseCount;
  private final int databaseIndexInService;
  private final long pagedRowCount;
  private final Long2LongOpenHashMap sparseValues = new Long2LongOpenHashMap(0);
  private long[] @Nullable [] pages = new long[0][];

  public RowValues(Table table, Catalog.Database database) {
    this.table = table;
    databaseCount = table.service().databaseCount();
    databaseIndexInService = database.indexInService();
    long initialRowCount = Catalog.countInitialRows(table, databaseIndexInService);
    if (table.distribution() instanceof KeyDistribution.Unique) {
      pagedRowCount = MAX_PAGED_UNIQUE_ROW_COUNT;
    } else {
      pagedRowCount = initialRowCount <= MAX_PAGED_ROW_COUNT ? initialRowCount : 0;
    }
  }

  /** Creates the initial state of every table in {@code database}, by table index. */
  public static List<RowValues> createAll(Catalog catalog, Catalog.Database database) {
    return catalog.getWorkload().tables().stream()
        .map(table -> new RowValues(table, database))
        .toList();
  }

  /** Returns the value that {@code row} of {@code table} has before the load. */
  public static long getInitialValue(Table table, long row) {
    return row < table.rowCount() ? table.initialValue() : DatabaseEntry.ABSENT;
  }

  /** Returns the value of {@code row}, which must belong to this database. */
  public long getValue(long row) {
    long position = row / databaseCount;
    if (position >= pagedRowCount) {
      return sparseValues.getOrDefault(row, getInitialValue(table, row));
    }
    int pageIndex = (int) (position >>> PAGE_BITS);
    long[] page = pageIndex < pages.length ? pages[pageIndex] : null;
    return page == null ? getInitialValue(table, row) : page[(int) position & (PAGE_SIZE - 1)];
  }

  public void setValue(long row, long value) {
    long position = row / databaseCount;
    if (position >= pagedRowCount) {
      sparseValues.put(row, value);
    } else {
      getOrCreatePage((int) (position >>> PAGE_BITS))[(int) position & (PAGE_SIZE - 1)] = value;
    }
  }

  /** Visits the rows whose value differs from their initial one. */
  public void visitChangedRows(RowConsumer consumer) {
    RowConsumer filter =
        (row, value) -> {
          if (value != getInitialValue(table, row)) {
            consumer.acceptRow(row, value);
          }
        };
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      long[] page = pages[pageIndex];
      for (int offset = 0; page != null && offset < PAGE_SIZE; offset++) {
        filter.acceptRow(computeRow(pageIndex, offset), page[offset]);
      }
    }
    sparseValues
        .long2LongEntrySet()
        .fastForEach(entry -> filter.acceptRow(entry.getLongKey(), entry.getLongValue()));
  }

  private long[] getOrCreatePage(int pageIndex) {
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
    }
    long[] page = pages[pageIndex];
    if (page == null) {
      page = new long[PAGE_SIZE];
      for (int offset = 0; offset < PAGE_SIZE; offset++) {
        page[offset] = getInitialValue(table, computeRow(pageIndex, offset));
      }
      pages[pageIndex] = page;
    }
    return page;
  }

  private long computeRow(int pageIndex, int offset) {
    return (((long) pageIndex << PAGE_BITS) + offset) * databaseCount + databaseIndexInService;
  }
}
