package dev.quorate.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * The layout of a branch id, with which the home group verifies that each call ran once (R13).
 *
 * <p>Bit 0 is set if the branch belongs to a call whose receipt reaches the initiator. Bit 1 is set
 * if it belongs to any other call; the id then has, from the top, 32 bits of the call's id, 22 that
 * are random for each execution of the call, and 8 that count its branches. Other ids are random.
 */
public final class BranchIds {
  public static final int BRANCH_COUNT_PER_CALL_TAG = 1 << 8;

  private static final long RECEIPTED_BIT = 1;
  private static final long TAGGED_BIT = 2;
  private static final long EXECUTION_MASK = 0xFFFF_FC00L;

  private BranchIds() {}

  public static long createId(long randomBits, boolean isReceipted) {
    return isReceipted
        ? (randomBits & ~TAGGED_BIT) | RECEIPTED_BIT
        : randomBits & ~(TAGGED_BIT | RECEIPTED_BIT);
  }

  /** {@code branchIndex} must be below {@link #BRANCH_COUNT_PER_CALL_TAG}. */
  public static long createTaggedId(int callTag, long executionBits, int branchIndex) {
    return (long) callTag << Integer.SIZE
        | (executionBits & EXECUTION_MASK)
        | (long) branchIndex << 2
        | TAGGED_BIT;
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
