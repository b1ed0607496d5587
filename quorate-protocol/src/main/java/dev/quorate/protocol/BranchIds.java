package dev.quorate.protocol;

/**
 * The layout of a branch id, with which the home group verifies that each call ran once (R13).
 *
 * <p>Bit 0 is set if a receipt must count the branch, which holds for all but the initiator's. Bit
 * 1 is clear, because it identifies the calls without a receipt of release 0.3. The other bits are
 * random.
 */
public final class BranchIds {
  private static final long RECEIPTED_BIT = 1;
  private static final long LEGACY_BIT = 2;

  private BranchIds() {}

  public static long createId(long randomBits, boolean isReceipted) {
    return (randomBits & ~(LEGACY_BIT | RECEIPTED_BIT)) | (isReceipted ? RECEIPTED_BIT : 0);
  }

  public static boolean isReceipted(long branchId) {
    return (branchId & RECEIPTED_BIT) != 0;
  }
}
