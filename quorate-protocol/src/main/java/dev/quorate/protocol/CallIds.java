package dev.quorate.protocol;

/**
 * The layout of {@link TransactionHeader#callId}: a tag, the number of branches that the
 * transaction had prepared before the call, and 48 random bits. The count only orders lock queues,
 * so it does no harm that an id of release 0.4, which is entirely random, can have the tag by
 * chance.
 */
public final class CallIds {
  private static final int RANDOM_BIT_COUNT = 48;
  private static final int COUNT_BIT_COUNT = 3;
  private static final int MAX_BRANCH_COUNT = (1 << COUNT_BIT_COUNT) - 1;
  private static final long TAG = 0xB5D;

  private CallIds() {}

  /** Returns a positive id. */
  public static long createId(long randomBits, int preparedBranchCount) {
    long prefix = (TAG << COUNT_BIT_COUNT) | Math.min(preparedBranchCount, MAX_BRANCH_COUNT);
    return (prefix << RANDOM_BIT_COUNT) | (randomBits >>> (Long.SIZE - RANDOM_BIT_COUNT));
  }

  /** Returns 0 if {@code callId} has no count. */
  public static int getPreparedBranchCount(long callId) {
    long prefix = callId >>> RANDOM_BIT_COUNT;
    return (prefix >>> COUNT_BIT_COUNT) == TAG ? (int) (prefix & MAX_BRANCH_COUNT) : 0;
  }
}
