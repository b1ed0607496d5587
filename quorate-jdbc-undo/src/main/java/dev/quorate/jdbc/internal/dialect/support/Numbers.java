package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;

/** Equality across numeric types, which a foreign key may mix. */
public final class Numbers {
  private Numbers() {}

  /** Returns a {@link Long} if {@code value} has no fraction digits and fits, or else itself. */
  public static Object narrowToLong(BigDecimal value) {
    if (value.scale() <= 0 && value.toBigInteger().bitLength() < Long.SIZE) {
      return value.longValue();
    }
    return value;
  }

  /** Appends a component that is equal for 7, 7.0 and 7.00. */
  static void addToLockKey(LockKey.Builder key, Object value) {
    Object normalized =
        value instanceof BigDecimal decimal ? narrowToLong(decimal.stripTrailingZeros()) : value;
    if (normalized instanceof Long integer) {
      key.addInteger(integer);
    } else {
      key.addText(normalized.toString());
    }
  }
}
