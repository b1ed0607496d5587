package dev.quorate.coordinator.diagnosis;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest records of one type. It has no lock, so a search never delays an event loop. */
final class RecordRing<T extends DiagnosticRecord> {
  private final AtomicReferenceArray<@Nullable T> records;
  private final AtomicLong addedCount = new AtomicLong();

  RecordRing(int capacity) {
    records = new AtomicReferenceArray<>(capacity);
  }

  void addRecord(T record) {
    records.setRelease((int) (addedCount.getAndIncrement() % records.length()), record);
  }

  List<T> findRecords(LongSet transactionIds, int maxCount) {
    return listLatest(record -> transactionIds.contains(record.transactionId()), maxCount);
  }

  /** Returns up to {@code maxCount} records that satisfy {@code filter}, the latest first. */
  List<T> listLatest(Predicate<T> filter, int maxCount) {
    List<T> matches = new ArrayList<>();
    long endIndex = addedCount.get();
    long startIndex = Math.max(0, endIndex - records.length());
    for (long index = endIndex - 1; index >= startIndex && matches.size() < maxCount; index--) {
      T record = records.getAcquire((int) (index % records.length()));
      if (record != null && filter.test(record)) {
        matches.add(record);
      }
    }
    return matches;
  }
}
