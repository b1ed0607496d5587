package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.ReadKey;
import dev.quorate.protocol.LockKey;

/**
 * A credit that release 0.2 has deferred to the commit has a second mark for each mark of its
 * reservation. A debit that fails waits for those only, because waiting for other debits would
 * deadlock the buyers of a sold-out row.
 */
public final class DeferredCreditMarks {
  private DeferredCreditMarks() {}

  /** Returns the key that matches the credits among the reservations that {@code key} matches. */
  public static ReadKey convertDebitKey(ReadKey key) {
    return ReadKey.ofCounter(createKey(((ReadKey.MarkPattern) key).pattern()));
  }

  private static LockKey createKey(long markHash) {
    return LockKey.inNamespace("credit").addInteger(markHash).build();
  }
}
