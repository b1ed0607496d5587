package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.capture.FailedDebit;

/**
 * The latest instant at which each debit is known to have failed without an undecided debit (D5).
 * An equal debit that was running at that instant may report the same, so one check answers the
 * whole queue of a sold-out row. Thread-safe.
 */
final class FinalFailures {
  private static final int MAX_CONDITION_COUNT = 1_024;

  private final Cache<FailedDebit.Condition, Long> timeNanosByCondition =
      Caffeine.newBuilder().maximumSize(MAX_CONDITION_COUNT).executor(Runnable::run).build();

  void recordFailure(FailedDebit debit, long timeNanos) {
    FailedDebit.Condition condition = debit.condition();
    if (condition != null) {
      timeNanosByCondition
          .asMap()
          .merge(condition, timeNanos, (known, added) -> added - known > 0 ? added : known);
    }
  }

  boolean hasFailedSince(FailedDebit debit, long startNanos) {
    FailedDebit.Condition condition = debit.condition();
    Long timeNanos = condition == null ? null : timeNanosByCondition.getIfPresent(condition);
    return timeNanos != null && timeNanos - startNanos > 0;
  }
}
