package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.jdbc.internal.capture.MarkTiming;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.protocol.MarkHashes;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a branch sends its marks with a statement's lock request, which can spare its
 * commit another request. Two branches that hold marks and then read each other's deadlock. So a
 * statement qualifies once it has been the last write of a commit, and only until such a read or a
 * deadlock has followed it. Safety does not depend on this, because the commit requests any missing
 * mark.
 */
final class EarlyMarks {
  private final Set<MarkTiming> grantedStatements = new CompactSet<>();
  private @Nullable WriteStep currentWrite;
  private @Nullable WriteStep lastWrite;
  private @Nullable WriteStep lastGrantedWrite;

  /** Precedes the requests of {@code step}. */
  void beginStep(Step step) {
    currentWrite = step.findWrite();
    if (currentWrite != null) {
      lastWrite = currentWrite;
    }
  }

  /** Returns whether a request of the current step includes the marks. */
  boolean areDue() {
    MarkTiming timing = findCurrentTiming();
    return timing != null && timing.isEarly();
  }

  /** Precedes each request. */
  void recordReads(List<ReadSet> reads) {
    if (grantedStatements.isEmpty()) {
      return;
    }
    // A guard that rejects one row reads only its index value, whose writer also locks that row.
    boolean isRejectedWrite =
        reads.size() == 1 && currentWrite != null && !currentWrite.hasCountedRows();
    for (ReadSet read : reads) {
      for (ReadKey key : read.keys()) {
        // Any other pattern of a table accompanies a value's pattern, or a read by key.
        if (key instanceof ReadKey.MarkPattern mark
            && (MarkHashes.matchesWholeTable(mark.pattern())
                || (!isRejectedWrite && !MarkHashes.isTable(mark.pattern())))) {
          grantedStatements.forEach(MarkTiming::disableEarlyMarks);
          return;
        }
      }
    }
  }

  /** The holder of the awaited lock may have waited for this branch's early marks. */
  void recordDeadlock() {
    grantedStatements.stream().filter(MarkTiming::isEarly).forEach(MarkTiming::disableEarlyMarks);
  }

  void recordGrant() {
    MarkTiming timing = findCurrentTiming();
    if (timing != null) {
      grantedStatements.add(timing);
      lastGrantedWrite = currentWrite;
    }
  }

  void recordCommit() {
    if (lastGrantedWrite != null && lastGrantedWrite.equals(lastWrite)) {
      MarkTiming timing = lastGrantedWrite.findMarkTiming();
      if (timing != null) {
        timing.recordFinalWrite();
      }
    }
  }

  private @Nullable MarkTiming findCurrentTiming() {
    return currentWrite == null ? null : currentWrite.findMarkTiming();
  }
}
