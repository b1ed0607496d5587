package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/**
 * The serial history of one counter: the net amounts of the transactions, in the order of their
 * commits. Thread-safe.
 */
final class CounterOracle {
  /** The committed value at the start of a statement, and the index of the next amount. */
  record Start(long value, int index) {}

  private final long maxValue;
  private final List<Long> amounts = new ArrayList<>();
  private long value;

  /** The last amount, until its commit has returned. */
  private long pendingAmount;

  CounterOracle(long initialValue, long maxValue) {
    value = initialValue;
    this.maxValue = maxValue;
  }

  /** Precedes a commit. Commits must not overlap. */
  synchronized void beginCommit(long amount) {
    amounts.add(amount);
    pendingAmount = amount;
  }

  synchronized void endCommit() {
    value += pendingAmount;
    pendingAmount = 0;
    assertThat(value).as("committed value after %s", amounts).isBetween(0L, maxValue);
  }

  synchronized long getValue() {
    return value;
  }

  synchronized Start beginStatement() {
    return new Start(value, amounts.size() - (pendingAmount == 0 ? 0 : 1));
  }

  /** Returns the highest value of any serial order of the commits that overlap a statement. */
  synchronized long computeMaxValue(Start start) {
    return start.value
        + amounts.stream().skip(start.index).mapToLong(each -> Math.max(0, each)).sum();
  }

  synchronized long computeMinValue(Start start) {
    return start.value
        + amounts.stream().skip(start.index).mapToLong(each -> Math.min(0, each)).sum();
  }
}
