package dev.quorate.protocol;

import java.math.BigInteger;

/**
 * The encoding of an escrow amount or margin from format version 5 on. A count of up to 2^62 units
 * is exact. Beyond that, each step stands for 2^40 units, so that 63 bits reach 2^102.
 */
public final class EscrowUnits {
  public static final long MAX_EXACT_COUNT = 1L << 62;

  private static final int STEP_SHIFT = 40;
  private static final BigInteger EXACT_LIMIT = BigInteger.valueOf(MAX_EXACT_COUNT);
  private static final BigInteger UNBOUNDED = BigInteger.valueOf(Long.MAX_VALUE);

  private EscrowUnits() {}

  /** Rounds up. {@code Long.MAX_VALUE} means unbounded. */
  public static long encodeCount(BigInteger unitCount) {
    if (unitCount.compareTo(EXACT_LIMIT) <= 0) {
      return unitCount.longValueExact();
    }
    BigInteger stepCount = EXACT_LIMIT.subtract(unitCount).shiftRight(STEP_SHIFT).negate();
    return EXACT_LIMIT.add(stepCount).min(UNBOUNDED).longValueExact();
  }

  /** The result is never below {@code encoded}, so it also covers a count of an earlier format. */
  public static BigInteger decodeCount(long encoded) {
    return encoded <= MAX_EXACT_COUNT
        ? BigInteger.valueOf(encoded)
        : BigInteger.valueOf(encoded - MAX_EXACT_COUNT).shiftLeft(STEP_SHIFT).add(EXACT_LIMIT);
  }
}
