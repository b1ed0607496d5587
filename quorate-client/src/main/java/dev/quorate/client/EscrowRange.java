package dev.quorate.client;

/**
 * Bounds of a counter, in the unit of its {@link EscrowAmount amounts}. They hold beside its
 * declared bounds while an addition with a guard is undecided.
 *
 * @param minValue {@code Long.MIN_VALUE} for no lower bound
 * @param maxValue {@code Long.MAX_VALUE} for no upper bound
 */
public record EscrowRange(long minValue, long maxValue) {
  public static final EscrowRange ALL = new EscrowRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public EscrowRange intersectRange(EscrowRange other) {
    return new EscrowRange(Math.max(minValue, other.minValue), Math.min(maxValue, other.maxValue));
  }
}
