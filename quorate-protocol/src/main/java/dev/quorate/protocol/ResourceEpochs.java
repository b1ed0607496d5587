package dev.quorate.protocol;

/**
 * Terms and log indexes belong to one group. Where a client or a database keeps one for a resource,
 * its high bits have the resource's epoch, so that it rises when the resource moves (G5).
 */
public final class ResourceEpochs {
  /** Terms are below 2^42, and log indexes below 2^47. */
  private static final int VALUE_BITS = 48;

  public static final int MAX_EPOCH = (1 << (Long.SIZE - 1 - VALUE_BITS)) - 1;

  private ResourceEpochs() {}

  public static long addEpoch(int epoch, long value) {
    return (long) epoch << VALUE_BITS | value;
  }

  public static int getEpoch(long taggedValue) {
    return (int) (taggedValue >>> VALUE_BITS);
  }

  public static long removeEpoch(long taggedValue) {
    return taggedValue & ((1L << VALUE_BITS) - 1);
  }
}
