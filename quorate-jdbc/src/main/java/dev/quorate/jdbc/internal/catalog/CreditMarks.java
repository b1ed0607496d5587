package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.protocol.LockKey;

/**
 * A deferred credit has a second mark for each mark of its reservation. A debit that fails waits
 * for those only, because waiting for other debits would deadlock the buyers of a sold-out row.
 */
public final class CreditMarks {
  private CreditMarks() {}

  public static void addMarks(Table table, Tuple image, LockSet locks) {
    LockSet reservation = new LockSet();
    table.getMarkFormat().addDebitMarks(image, reservation);
    reservation.getMarks().forEach(mark -> locks.addMark(Mark.ofCounter(createKey(mark.hash()))));
  }

  /** Returns the key that matches the credits among the reservations that {@code key} matches. */
  public static ReadKey convertDebitKey(ReadKey key) {
    return ReadKey.ofCounter(createKey(((ReadKey.MarkPattern) key).pattern()));
  }

  private static LockKey createKey(long markHash) {
    return LockKey.inNamespace("credit").addInteger(markHash).build();
  }
}
