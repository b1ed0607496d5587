package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.EscrowAmount;
import dev.quorate.client.EscrowRange;
import dev.quorate.protocol.LockKey;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The amount of one addition to a reservable column, and the coordinator's answer to it (C2). */
public final class EscrowEntry {
  private static final long UNKNOWN_MARGIN = -1;

  private final LockKey rowKey;
  private final EscrowAmount amount;
  private long margin = UNKNOWN_MARGIN;
  private EscrowRange range = EscrowRange.ALL;

  /** Tests the margin of an addition that has run without it. */
  private @Nullable LongPredicate pendingCheck;

  public EscrowEntry(LockKey rowKey, EscrowAmount amount) {
    this.rowKey = rowKey;
    this.amount = amount;
  }

  public LockKey getRowKey() {
    return rowKey;
  }

  public EscrowAmount getAmount() {
    return amount;
  }

  /** Until this is true, the entry is a missing lock of its transaction. */
  public boolean hasMargin() {
    return margin != UNKNOWN_MARGIN;
  }

  /** Returns 0 unless it {@link #hasMargin}. */
  public long getMargin() {
    return Math.max(0, margin);
  }

  /** Returns the bounds that the guards of the amounts in the margin set, including its own. */
  public EscrowRange getRange() {
    return range;
  }

  /** Follows an addition that precedes its margin. The row's database lock must stay held. */
  public void setPendingCheck(LongPredicate fitsMargin) {
    pendingCheck = fitsMargin;
  }

  /** Returns false if the addition has run and does not fit, so that it must be rolled back. */
  public boolean recordMargin(long newMargin, EscrowRange newRange) {
    margin = newMargin;
    range = newMargin == 0 ? EscrowRange.ALL : newRange.intersectRange(amount.range());
    LongPredicate check = pendingCheck;
    pendingCheck = null;
    return check == null || newMargin == 0 || check.test(newMargin);
  }
}
