package dev.quorate.coordinator.home;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the branch ids with which clients of release 0.3 describe calls without a receipt. No
 * later client creates them. The result decides logged commits, so it must never change.
 *
 * <p>Bit 0 is set if the branch belongs to a call whose receipt reaches the initiator. Bit 1 is set
 * if it belongs to any other call; the id then has, from the top, 32 bits of the call's id, 22 that
 * are random for each execution of the call, and 8 that count its branches. Other ids are random.
 *
 * <p>Both bits are set in a marker: an empty branch with which a callee shows one execution of a
 * caller. It has 26 bits of that call's id and 18 of its execution; the other 18 are of the
 * callee's execution. The highest bit of that call is set if its receipt reaches the initiator. The
 * 44 bits of the call and the execution are the <em>execution key</em>.
 */
final class LegacyCallIds {
  private static final long RECEIPTED_BIT = 1;
  private static final long TAGGED_BIT = 2;
  private static final long EXECUTION_MASK = 0xFFFF_FC00L;
  private static final long MARKER_BITS = TAGGED_BIT | RECEIPTED_BIT;
  private static final long MARKER_TAG_MASK = 0x03FF_FFFF_0000_0000L;
  private static final long MARKER_EXECUTION_MASK = 0xFFFF_C000L;
  private static final long MARKER_CALLEE_MASK =
      ~(MARKER_TAG_MASK | MARKER_EXECUTION_MASK | MARKER_BITS);
  private static final long RECEIPTED_CALL_BIT = Long.highestOneBit(MARKER_TAG_MASK);

  private LegacyCallIds() {}

  /** Returns whether {@code branchId} is tagged or a marker's. */
  static boolean isLegacyId(long branchId) {
    return (branchId & TAGGED_BIT) != 0;
  }

  /**
   * Returns whether the members show more than one execution of a call.
   *
   * @param sortedExecutionKeys null if the commit request has no list
   */
  static boolean hasRepeatedExecution(
      long[] memberIds, long[] preparedIds, long @Nullable [] sortedExecutionKeys) {
    long[] markerIds = LongStream.of(memberIds).filter(LegacyCallIds::isMarker).toArray();
    if (sortedExecutionKeys != null) {
      markerIds = selectMarkersOfWriters(markerIds, preparedIds);
      if (hasUnreportedCaller(markerIds, sortedExecutionKeys)) {
        return true;
      }
    }
    return hasRepeatedCall(preparedIds) || hasRepeatedCaller(markerIds, preparedIds);
  }

  /** Returns those of {@code markerIds} whose callee has one of {@code preparedIds}. */
  private static long[] selectMarkersOfWriters(long[] markerIds, long[] preparedIds) {
    Set<Long> writerBits =
        LongStream.of(preparedIds)
            .filter(id -> (id & MARKER_BITS) == TAGGED_BIT)
            .mapToObj(LegacyCallIds::computeCalleeBits)
            .collect(Collectors.toSet());
    return LongStream.of(markerIds)
        .filter(id -> writerBits.contains(id & MARKER_CALLEE_MASK))
        .toArray();
  }

  /** Moves the low 18 bits of the execution in {@code taggedId} to {@link #MARKER_CALLEE_MASK}. */
  private static long computeCalleeBits(long taggedId) {
    long execution = (taggedId & EXECUTION_MASK) >>> Long.numberOfTrailingZeros(EXECUTION_MASK);
    return (execution >>> 12) << 58 | (execution & 0xFFFL) << 2;
  }

  /** {@code id} is a marker's or a tagged one. */
  private static long getExecutionKey(long id) {
    return (id & (MARKER_TAG_MASK | MARKER_EXECUTION_MASK))
        >>> Long.numberOfTrailingZeros(MARKER_EXECUTION_MASK);
  }

  /**
   * Returns whether a marker shows an execution of a receipted call that is not among {@code
   * sortedExecutionKeys}.
   */
  private static boolean hasUnreportedCaller(long[] markerIds, long[] sortedExecutionKeys) {
    return LongStream.of(markerIds)
        .filter(id -> (id & RECEIPTED_CALL_BIT) != 0)
        .anyMatch(id -> Arrays.binarySearch(sortedExecutionKeys, getExecutionKey(id)) < 0);
  }

  private static boolean isMarker(long branchId) {
    return (branchId & MARKER_BITS) == MARKER_BITS;
  }

  /**
   * Returns whether a marker and another marker or branch show different executions of one call.
   */
  private static boolean hasRepeatedCaller(long[] markerIds, long[] branchIds) {
    Map<Long, Long> executionsByCallTag = new HashMap<>();
    for (long markerId : markerIds) {
      executionsByCallTag.put(markerId & MARKER_TAG_MASK, markerId & MARKER_EXECUTION_MASK);
    }
    return LongStream.concat(LongStream.of(markerIds), LongStream.of(branchIds))
        .filter(id -> (id & TAGGED_BIT) != 0)
        .anyMatch(
            id -> {
              Long execution = executionsByCallTag.get(id & MARKER_TAG_MASK);
              return execution != null && execution != (id & MARKER_EXECUTION_MASK);
            });
  }

  /** Returns whether two of {@code branchIds} are from different executions of one call. */
  private static boolean hasRepeatedCall(long[] branchIds) {
    Map<Long, Long> executionsByCallTag = new HashMap<>();
    for (long branchId : branchIds) {
      long execution = branchId & EXECUTION_MASK;
      if ((branchId & (TAGGED_BIT | RECEIPTED_BIT)) == TAGGED_BIT
          && executionsByCallTag.computeIfAbsent(branchId >>> Integer.SIZE, tag -> execution)
              != execution) {
        return true;
      }
    }
    return false;
  }
}
