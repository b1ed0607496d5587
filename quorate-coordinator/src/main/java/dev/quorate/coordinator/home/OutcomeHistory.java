package dev.quorate.coordinator.home;

import dev.quorate.coordinator.collection.LongQueue;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sequence numbers that a group has issued, and which of them rolled back (R9). Numbers are
 * dense within a segment, so an outcome costs less than a bit. An outcome that its initiator has
 * not acknowledged outlasts its segment.
 */
public final class OutcomeHistory {
  private static final long SEGMENT_SPAN_MS = 10_000;
  private static final int SEGMENT_BYTES = 256;

  /** Bounds what crashed initiators leave. It is part of the stored format. */
  private static final int MAX_UNACKNOWLEDGED_COUNT = 65_536;

  /** Ascending: twice the sequence number, plus 1 for a rollback. */
  private final LongQueue unacknowledgedOutcomes = new LongQueue(0);

  private final TreeMap<Long, Segment> segmentsByFirstSequence = new TreeMap<>();
  private @Nullable Segment newest;
  private long outcomeCount;

  /** Consecutive sequence numbers, which expire together. */
  public static final class Segment {
    private final long firstSequence;
    private final long startMs;
    private final RoaringBitmap rolledBackOffsets;
    private final RoaringBitmap unacknowledgedOffsets;
    private int count;
    private long lastDecisionMs;

    public Segment(
        long firstSequence,
        int count,
        long startMs,
        long lastDecisionMs,
        RoaringBitmap rolledBackOffsets,
        RoaringBitmap unacknowledgedOffsets) {
      this.firstSequence = firstSequence;
      this.count = count;
      this.startMs = startMs;
      this.lastDecisionMs = lastDecisionMs;
      this.rolledBackOffsets = rolledBackOffsets;
      this.unacknowledgedOffsets = unacknowledgedOffsets;
    }

    public long getFirstSequence() {
      return firstSequence;
    }

    public int getCount() {
      return count;
    }

    public long getStartMs() {
      return startMs;
    }

    /** Returns an upper bound for the time of the decisions in this segment. */
    public long getLastDecisionMs() {
      return lastDecisionMs;
    }

    public RoaringBitmap getRolledBackOffsets() {
      return rolledBackOffsets;
    }

    public RoaringBitmap getUnacknowledgedOffsets() {
      return unacknowledgedOffsets;
    }

    private long getEndSequence() {
      return firstSequence + count;
    }
  }

  public void addSegment(Segment segment) {
    segmentsByFirstSequence.put(segment.firstSequence, segment);
    newest = segment;
    outcomeCount += segment.count;
  }

  /** Returns copies that later changes do not affect. */
  public List<Segment> copySegments() {
    return segmentsByFirstSequence.values().stream()
        .map(
            segment ->
                new Segment(
                    segment.firstSequence,
                    segment.count,
                    segment.startMs,
                    segment.lastDecisionMs,
                    segment.rolledBackOffsets.clone(),
                    segment.unacknowledgedOffsets.clone()))
        .toList();
  }

  public List<Long> copyUnacknowledgedOutcomes() {
    return LongArrayList.toList(unacknowledgedOutcomes.streamElements(1));
  }

  public void addUnacknowledgedOutcome(long encodedOutcome) {
    unacknowledgedOutcomes.add(encodedOutcome);
    unacknowledgedOutcomes.removeBefore(
        unacknowledgedOutcomes.getEndPosition() - MAX_UNACKNOWLEDGED_COUNT);
  }

  void setAcknowledged(long sequence, boolean isAcknowledged) {
    if (findSegment(sequence) instanceof Segment segment) {
      int offset = (int) (sequence - segment.firstSequence);
      if (isAcknowledged) {
        segment.unacknowledgedOffsets.remove(offset);
      } else {
        segment.unacknowledgedOffsets.add(offset);
      }
    }
  }

  boolean hasDecisionsOnlyBefore(long timeMs) {
    Map.Entry<Long, Segment> oldest = segmentsByFirstSequence.firstEntry();
    return oldest != null && oldest.getValue().lastDecisionMs < timeMs;
  }

  public long getOutcomeCount() {
    return outcomeCount;
  }

  long estimateSizeBytes() {
    return (long) SEGMENT_BYTES * segmentsByFirstSequence.size()
        + outcomeCount / Byte.SIZE
        + unacknowledgedOutcomes.estimateSizeBytes();
  }

  /** {@code deadlineMs} bounds the decision, unless {@link #recordCommit} will follow a commit. */
  void recordBegin(long sequence, long timeMs, long deadlineMs) {
    Segment segment = newest;
    if (segment == null
        || segment.getEndSequence() != sequence
        || timeMs - segment.startMs >= SEGMENT_SPAN_MS) {
      segment =
          new Segment(sequence, 0, timeMs, deadlineMs, new RoaringBitmap(), new RoaringBitmap());
      addSegment(segment);
    }
    segment.count++;
    outcomeCount++;
    segment.lastDecisionMs = Math.max(segment.lastDecisionMs, deadlineMs);
  }

  void recordCommit(long sequence, long timeMs) {
    if (findSegment(sequence) instanceof Segment segment) {
      segment.lastDecisionMs = Math.max(segment.lastDecisionMs, timeMs);
    }
  }

  void recordRollback(long sequence, long timeMs) {
    Segment segment = findSegment(sequence);
    if (segment != null) {
      segment.rolledBackOffsets.add((int) (sequence - segment.firstSequence));
      segment.lastDecisionMs = Math.max(segment.lastDecisionMs, timeMs);
    }
  }

  /** Returns the outcome of {@code sequence}, which the caller knows is not undecided. */
  Status getOutcome(long sequence) {
    Segment segment = findSegment(sequence);
    if (segment == null) {
      return findUnacknowledgedOutcome(sequence);
    }
    return segment.rolledBackOffsets.contains((int) (sequence - segment.firstSequence))
        ? Status.ROLLED_BACK
        : Status.COMMITTED;
  }

  /** Keeps the segment of {@code retainedSequence} and all later ones. */
  void dropDecisionsBefore(long timeMs, long retainedSequence, LongPredicate isSequenceUndecided) {
    while (hasDecisionsOnlyBefore(timeMs)
        && segmentsByFirstSequence.firstEntry().getValue().getEndSequence() <= retainedSequence) {
      Segment segment = segmentsByFirstSequence.pollFirstEntry().getValue();
      outcomeCount -= segment.count;
      for (int offset : segment.unacknowledgedOffsets) {
        long sequence = segment.firstSequence + offset;
        // An undecided transaction is past its deadline here, so it can only roll back.
        boolean isRolledBack =
            segment.rolledBackOffsets.contains(offset) || isSequenceUndecided.test(sequence);
        addUnacknowledgedOutcome(2 * sequence + (isRolledBack ? 1 : 0));
      }
    }
    if (segmentsByFirstSequence.isEmpty()) {
      newest = null;
    }
  }

  /** Keeps every outcome for {@code durationMs} longer. */
  void extendRetention(long durationMs) {
    segmentsByFirstSequence.values().forEach(segment -> segment.lastDecisionMs += durationMs);
  }

  boolean hasSegmentBefore(long sequence) {
    return segmentsByFirstSequence.lowerKey(sequence) != null;
  }

  private Status findUnacknowledgedOutcome(long sequence) {
    long startPosition = unacknowledgedOutcomes.getStartPosition();
    long endPosition = unacknowledgedOutcomes.getEndPosition();
    while (startPosition < endPosition) {
      long position = (startPosition + endPosition) / 2;
      long encodedOutcome = unacknowledgedOutcomes.get(position);
      if (encodedOutcome / 2 == sequence) {
        return encodedOutcome % 2 == 1 ? Status.ROLLED_BACK : Status.COMMITTED;
      } else if (encodedOutcome / 2 < sequence) {
        startPosition = position + 1;
      } else {
        endPosition = position;
      }
    }
    return Status.EXPIRED;
  }

  private @Nullable Segment findSegment(long sequence) {
    if (newest != null && sequence >= newest.firstSequence) {
      return sequence < newest.getEndSequence() ? newest : null;
    }
    Map.Entry<Long, Segment> floor = segmentsByFirstSequence.floorEntry(sequence);
    return floor != null && sequence < floor.getValue().getEndSequence() ? floor.getValue() : null;
  }
}
