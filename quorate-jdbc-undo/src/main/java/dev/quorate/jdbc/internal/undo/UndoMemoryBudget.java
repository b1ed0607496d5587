package dev.quorate.jdbc.internal.undo;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionIds;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a transaction's undo in one database within the heap, since an undo plans all of that
 * transaction's records together. See journal/decisions/undo/memory-budget.md. Thread-safe.
 */
public final class UndoMemoryBudget {
  /** The heap that an undo takes at its peak, per byte and per change of its records. */
  private static final int HEAP_BYTES_PER_PAYLOAD_BYTE = 8;

  private static final int HEAP_BYTES_PER_CHANGE = 600;

  /** An undo reads an updated row twice, and the driver buffers it as text. */
  private static final int HEAP_BYTES_PER_ROW_BYTE = 5;

  /** No undo takes less: the payloads, their values, and the rows that it reads to verify them. */
  private static final int MIN_HEAP_BYTES_PER_PAYLOAD_BYTE = 3;

  /** Smaller records are not counted. {@link Limits#MAX_BRANCH_COUNT} bounds their number. */
  private static final long MIN_COUNTED_HEAP_BYTES = 16 << 10;

  /** Until an instance has written this much for a transaction, it reads no other one's records. */
  private static final long MIN_QUERY_INTERVAL_BYTES = 256 << 10;

  private static final int QUERY_INTERVAL_DIVISOR = 8;
  private static final int MAX_TRANSACTION_COUNT = 10_000;

  /** Returns the size of the transaction's committed records, which all instances have written. */
  @FunctionalInterface
  public interface StoredSizeQuery {
    long queryStoredBytes() throws SQLException;
  }

  private static final class Usage {
    /** By branch id, since a branch can repeat its commit. */
    final Map<Long, Integer> changeCounts = new HashMap<>();

    final WideRows wideRows = new WideRows();
    long storedBytes;
    long unqueriedBytes;

    long estimateUndoBytes() {
      long changeCount = changeCounts.values().stream().mapToLong(count -> count).sum();
      return estimateHeapBytes(storedBytes + unqueriedBytes, changeCount)
          + HEAP_BYTES_PER_ROW_BYTE * wideRows.getByteCount();
    }
  }

  private final long heapBytes;
  private final Cache<Long, Usage> usages =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_TRANSACTION_COUNT)
          .expireAfterAccess(Duration.ofMillis(Limits.MAX_TIMEOUT_MS))
          .build();

  public UndoMemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Counts a record before it is inserted, or fails if the undo would exceed half of the heap. */
  public void addRecord(
      long transactionId, long branchId, int payloadBytes, int changeCount, StoredSizeQuery query)
      throws SQLException {
    if (estimateHeapBytes(payloadBytes, changeCount) < MIN_COUNTED_HEAP_BYTES) {
      return;
    }
    Usage usage = usages.get(transactionId, absent -> new Usage());
    synchronized (usage) {
      usage.changeCounts.put(branchId, changeCount);
      usage.unqueriedBytes += payloadBytes;
      if (usage.unqueriedBytes
              < Math.max(MIN_QUERY_INTERVAL_BYTES, usage.storedBytes / QUERY_INTERVAL_DIVISOR)
          && usage.estimateUndoBytes() <= heapBytes / 2) {
        return;
      }
    }
    long storedBytes = query.queryStoredBytes();
    synchronized (usage) {
      usage.storedBytes = storedBytes + payloadBytes;
      usage.unqueriedBytes = 0;
      long requiredBytes = usage.estimateUndoBytes();
      if (requiredBytes > heapBytes / 2) {
        usage.storedBytes = storedBytes;
        usage.changeCounts.remove(branchId);
        throw createRefusal(transactionId, requiredBytes);
      }
    }
  }

  /** Like {@link #addRecord}, for the values that the undo reads and the record omits. */
  public void addWideRows(long transactionId, WideRows rows) throws SQLException {
    if (rows.getByteCount() == 0) {
      return;
    }
    Usage usage = usages.get(transactionId, absent -> new Usage());
    synchronized (usage) {
      long requiredBytes =
          usage.estimateUndoBytes() + HEAP_BYTES_PER_ROW_BYTE * usage.wideRows.countNewBytes(rows);
      if (requiredBytes > heapBytes / 2) {
        throw createRefusal(transactionId, requiredBytes);
      }
      usage.wideRows.addRows(rows);
    }
  }

  private SQLException createRefusal(long transactionId, long requiredBytes) {
    return new SQLNonTransientException(
        "The undo of global transaction %s would need about %d MiB, which exceeds half of the heap of %d MiB; split the transaction or enlarge the heap"
            .formatted(TransactionIds.format(transactionId), requiredBytes >> 20, heapBytes >> 20),
        "54000");
  }

  /** Fails if the undo would certainly exhaust this heap. An instance with a larger one gets it. */
  void checkUndo(long transactionId, long payloadBytes) throws SQLException {
    if (MIN_HEAP_BYTES_PER_PAYLOAD_BYTE * payloadBytes > heapBytes) {
      throw new SQLNonTransientException(
          "The records of transaction %s have %d MiB, and the heap has %d MiB; start an instance with a heap of %d MiB"
              .formatted(
                  TransactionIds.format(transactionId),
                  payloadBytes >> 20,
                  heapBytes >> 20,
                  estimateHeapBytes(payloadBytes, 0) >> 20),
          "53200");
    }
  }

  private static long estimateHeapBytes(long payloadBytes, long changeCount) {
    return HEAP_BYTES_PER_PAYLOAD_BYTE * payloadBytes + HEAP_BYTES_PER_CHANGE * changeCount;
  }
}
