package dev.quorate.protocol;

/**
 * A branch id is random, except for its lowest bit. That bit is set if the branch belongs to a call
 * whose receipt reaches the initiator, so that the home group can verify the receipts (R13).
 */
public final class BranchIds {
  private static final long RECEIPTED_BIT = 1;

  private BranchIds() {}

  public static long createId(long randomBits, boolean isReceipted) {
    return isReceipted ? randomBits | RECEIPTED_BIT : randomBits & ~RECEIPTED_BIT;
  }

  public static boolean isReceipted(long branchId) {
    return (branchId & RECEIPTED_BIT) != 0;
  }
}
