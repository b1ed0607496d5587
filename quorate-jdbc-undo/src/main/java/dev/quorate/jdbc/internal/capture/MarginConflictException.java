package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import java.sql.SQLException;

/**
 * An addition fits its counter's value, but not every outcome of the other transactions' amounts
 * (C2). Its local transaction must roll back, wait and run again.
 */
public final class MarginConflictException extends SQLException {
  private static final long serialVersionUID = 1;

  private final transient EscrowEntry entry;
  private final boolean approachesBound;

  MarginConflictException(String columnName, EscrowEntry entry, boolean approachesBound) {
    super(columnName + " is too near a bound for its undecided debits and credits");
    this.entry = entry;
    this.approachesBound = approachesBound;
  }

  public EscrowEntry getEntry() {
    return entry;
  }

  /** Returns whether the addition moves the value toward the bound that its margin would pass. */
  public boolean approachesBound() {
    return approachesBound;
  }
}
