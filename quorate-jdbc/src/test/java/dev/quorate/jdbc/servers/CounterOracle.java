package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The serial history of one counter: the net amounts of its commits. An amount is pending from its
 * request to its reply, and may take effect at any time in between. Thread-safe.
 */
public final class CounterOracle {
  /** The decided value at the start of a statement, and the amounts that it lacks. */
  public record Start(long value, Set<Integer> pendingIndexes, int nextIndex) {}

  private final long maxValue;
  private final List<Long> amounts = new ArrayList<>();
  private final List<Long> firstAmounts = new ArrayList<>();
  private final Set<Integer> pendingIndexes = new HashSet<>();
  private long value;

  public CounterOracle(long initialValue, long maxValue) {
    value = initialValue;
    this.maxValue = maxValue;
  }

  /** Precedes the commit of one or two additions, and returns its index. */
  public synchronized int beginCommit(long firstAmount, long amount) {
    firstAmounts.add(firstAmount);
    pendingIndexes.add(amounts.size());
    amounts.add(amount);
    return amounts.size() - 1;
  }

  public synchronized void endCommit(int index, boolean isCommitted) {
    pendingIndexes.remove(index);
    value += isCommitted ? amounts.get(index) : 0;
    Start now = beginStatement();
    assertThat(computeMaxValue(now)).as("value after %s", amounts).isNotNegative();
    assertThat(computeMinValue(now)).as("value after %s", amounts).isLessThanOrEqualTo(maxValue);
  }

  public synchronized long getValue() {
    return value;
  }

  public synchronized Start beginStatement() {
    return new Start(value, Set.copyOf(pendingIndexes), amounts.size());
  }

  /** Returns the highest value of any serial order of the commits that overlap a statement. */
  public synchronized long computeMaxValue(Start start) {
    return start.value + streamOverlappingAmounts(start).filter(amount -> amount > 0).sum();
  }

  /**
   * Like {@link #computeMaxValue}. A query may also run between the additions of a transaction that
   * commits.
   */
  public synchronized long computeMaxReadValue(Start start) {
    return start.value
        + streamOverlappingIndexes(start)
            .mapToLong(index -> Math.max(0, Math.max(firstAmounts.get(index), amounts.get(index))))
            .sum();
  }

  public synchronized long computeMinValue(Start start) {
    return start.value + streamOverlappingAmounts(start).filter(amount -> amount < 0).sum();
  }

  private LongStream streamOverlappingAmounts(Start start) {
    return streamOverlappingIndexes(start).mapToLong(amounts::get);
  }

  private IntStream streamOverlappingIndexes(Start start) {
    return IntStream.range(0, amounts.size())
        .filter(index -> index >= start.nextIndex || start.pendingIndexes.contains(index));
  }
}
