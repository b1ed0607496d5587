package dev.quorate.client;

/**
 * One addition to a counter, which a branch holds with the reservation of its row (C1). The
 * resource group sums the amounts of each key, and answers with a <b>margin</b>: 0 if they have one
 * direction or belong to one transaction, and otherwise the sum of their debits and credits. A
 * branch may apply its addition only if the counter is at least that far from both bounds, not
 * counting the addition itself in the opposite direction. It needs format version 4.
 *
 * @param id unique within the transaction; a request for an amount that is held adds nothing
 * @param key a hash of the row and the column
 * @param debit how far above its lower bound the addition needs the counter, in any fixed unit
 * @param credit the same for the upper bound
 * @param range where the addition's guard needs the counter to stay. Any other than {@link
 *     EscrowRange#ALL} needs format version 5, and applies to each addition whose margin has it
 */
public record EscrowAmount(long id, long key, long debit, long credit, EscrowRange range) {
  /** An amount or a margin that no counter can satisfy. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public EscrowAmount(long id, long key, long debit, long credit) {
    this(id, key, debit, credit, EscrowRange.ALL);
  }

  public EscrowAmount {
    if (debit < 0 || credit < 0) {
      throw new IllegalArgumentException(
          "debit " + debit + " and credit " + credit + " must not be negative");
    }
  }
}
