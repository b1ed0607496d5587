package dev.quorate.testkit.load;

/**
 * The totals of a load worker since its start.
 *
 * @param openCount arrivals whose initiator has not finished
 * @param otherCount abandoned transactions, unknown outcomes and begins that did not succeed
 * @param lastAbandonedDeadlineUs when the last transaction without a definite reply times out, or 0
 */
public record LoadCounters(
    long openCount,
    long committedCount,
    long rolledBackCount,
    long otherCount,
    long lastAbandonedDeadlineUs) {}
