package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The reads that may still need validation, in the order of their first run. Thread-safe. */
final class PendingReads {
  /** More reads share one position and one status, in memory and in a request. */
  static final int MAX_SEPARATE_READ_COUNT = 256;

  private final Set<RecordedRead> reads = new CompactSet<>();

  synchronized void addRead(RecordedRead read) {
    reads.add(read);
  }

  synchronized void clearReads() {
    reads.clear();
  }

  synchronized List<RecordedRead> listReads() {
    List<RecordedRead> pending = new ArrayList<>(0);
    addReadsTo(pending);
    return pending;
  }

  /** Appends the result of {@link #listReads} to {@code target}. */
  synchronized void addReadsTo(List<RecordedRead> target) {
    if (!reads.isEmpty()) {
      reads.removeIf(RecordedRead::isComplete);
      reads.forEach(target::add);
    }
  }

  /** Bounds the memory of reads that no replay repeats. The first read takes over the others. */
  synchronized void mergeExcessReads(SessionSupplier sessions) throws SQLException {
    if (reads.size() > MAX_SEPARATE_READ_COUNT && listReads().size() > MAX_SEPARATE_READ_COUNT) {
      RecordedRead merged = new RecordedRead();
      for (RecordedRead read : reads) {
        merged.mergeRead(read, sessions);
      }
      reads.clear();
      reads.add(merged);
    }
  }
}
