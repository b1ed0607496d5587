package dev.quorate.coordinator.state;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.format.TermStart;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest terms of this log. A restored group reuses term numbers, but not their random ids. */
public final class TermHistory {
  private static final int MAX_TERM_COUNT = 256;

  private final NavigableMap<Long, TermStart> startsByTerm = new TreeMap<>();

  /**
   * Returns the key that signs positions and transactions. It is empty until a term's start is
   * logged.
   */
  public ByteString getSigningKey() {
    return startsByTerm.isEmpty()
        ? ByteString.EMPTY
        : startsByTerm.lastEntry().getValue().getSigningKey();
  }

  public boolean containsTerm(long term) {
    return startsByTerm.containsKey(term);
  }

  /** Returns whether no leader of this log has applied {@code index} in the given term. */
  public boolean excludesPosition(long term, long termId, long index) {
    TermStart start = startsByTerm.get(term);
    if (start == null) {
      return startsByTerm.size() < MAX_TERM_COUNT || term > startsByTerm.firstKey();
    }
    Map.Entry<Long, TermStart> next = startsByTerm.higherEntry(term);
    return start.getTermId() != termId
        || (next != null && index >= next.getValue().getFirstIndex());
  }

  void addTerm(TermStart start) {
    startsByTerm.put(start.getTerm(), start);
    if (startsByTerm.size() > MAX_TERM_COUNT) {
      startsByTerm.pollFirstEntry();
    }
  }

  List<TermStart> copyTerms() {
    return List.copyOf(startsByTerm.values());
  }
}
