package dev.quorate.protocol;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The layout of a branch id, with which the home group verifies that each call ran once (R13).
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
public final class BranchIds {
  public static final int BRANCH_COUNT_PER_CALL_TAG = 1 << 8;

  private static final long RECEIPTED_BIT = 1;
  private static final long TAGGED_BIT = 2;
  private static final long EXECUTION_MASK = 0xFFFF_FC00L;
  private static final long MARKER_BITS = TAGGED_BIT | RECEIPTED_BIT;
  private static final long MARKER_TAG_MASK = 0x03FF_FFFF_0000_0000L;
  private static final long MARKER_EXECUTION_MASK = 0xFFFF_C000L;
  private static final long MARKER_CALLEE_MASK =
      ~(MARKER_TAG_MASK | MARKER_EXECUTION_MASK | MARKER_BITS);
  private static final long RECEIPTED_CALL_BIT = Long.highestOneBit(MARKER_TAG_MASK);

  private BranchIds() {}

  public static long createId(long randomBits, boolean isReceipted) {
    return isReceipted
        ? (randomBits & ~TAGGED_BIT) | RECEIPTED_BIT
        : randomBits & ~(TAGGED_BIT | RECEIPTED_BIT);
  }

  /** {@code branchIndex} must be below {@link #BRANCH_COUNT_PER_CALL_TAG}. */
  public static long createTaggedId(
      int callTag, boolean isReceipted, long executionBits, int branchIndex) {
    return ((long) callTag << Integer.SIZE & ~RECEIPTED_CALL_BIT)
        | (isReceipted ? RECEIPTED_CALL_BIT : 0)
        | (executionBits & EXECUTION_MASK)
        | (long) branchIndex << 2
        | TAGGED_BIT;
  }

  /** {@code executionId} is a tagged id of the caller, and {@code calleeId} one of the callee. */
  public static long createMarkerId(long executionId, long calleeId) {
    return (executionId & (MARKER_TAG_MASK | MARKER_EXECUTION_MASK))
        | computeCalleeBits(calleeId)
        | MARKER_BITS;
  }

  /** Returns those of {@code markerIds} whose callee has one of {@code preparedIds}. */
  public static long[] selectMarkersOfWriters(long[] markerIds, long[] preparedIds) {
    Set<Long> writerBits =
        LongStream.of(preparedIds)
            .filter(id -> (id & MARKER_BITS) == TAGGED_BIT)
            .mapToObj(BranchIds::computeCalleeBits)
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
  public static long getExecutionKey(long id) {
    return (id & (MARKER_TAG_MASK | MARKER_EXECUTION_MASK))
        >>> Long.numberOfTrailingZeros(MARKER_EXECUTION_MASK);
  }

  /**
   * Returns whether a marker shows an execution of a receipted call that is not among {@code
   * sortedExecutionKeys}.
   */
  public static boolean hasUnreportedCaller(long[] markerIds, long[] sortedExecutionKeys) {
    return LongStream.of(markerIds)
        .filter(id -> (id & RECEIPTED_CALL_BIT) != 0)
        .anyMatch(id -> Arrays.binarySearch(sortedExecutionKeys, getExecutionKey(id)) < 0);
  }

  public static boolean isMarker(long branchId) {
    return (branchId & MARKER_BITS) == MARKER_BITS;
  }

  /**
   * Returns whether a marker and another marker or branch show different executions of one call.
   */
  public static boolean hasRepeatedCaller(long[] markerIds, long[] branchIds) {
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
  public static boolean hasRepeatedCall(long[] branchIds) {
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

  public static boolean isReceipted(long branchId) {
    return (branchId & RECEIPTED_BIT) != 0;
  }
}
