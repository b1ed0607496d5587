package dev.quorate.jdbc.internal.phasetwo;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the failed attempts of an undo have shown, for its next ones. Thread-safe. */
final class UndoAttempts {
  private static final int MAX_TRANSACTION_COUNT = 10_000;
  private static final int MAX_CONTENDED_ROW_COUNT = 32;
  private static final Duration FIRST_EXTENDED_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(7);
  private static final int TIMEOUT_FACTOR = 4;

  /**
   * An undo that the network timeout has ended.
   *
   * @param timeout the network timeout of its next attempt
   * @param isCause false if the statement belonged to several undos
   */
  record SlowUndo(Duration timeout, boolean isCause) {}

  private final Cache<Long, SlowUndo> slowUndos = createCache();
  private final Cache<Long, List<UndoRowLocks.Row>> contendedRows = createCache();

  @Nullable SlowUndo findSlowUndo(long transactionId) {
    return slowUndos.getIfPresent(transactionId);
  }

  void recordNetworkTimeout(long transactionId, boolean isCause) {
    SlowUndo earlier = findSlowUndo(transactionId);
    Duration timeout =
        earlier == null ? FIRST_EXTENDED_TIMEOUT : earlier.timeout.multipliedBy(TIMEOUT_FACTOR);
    slowUndos.put(
        transactionId,
        new SlowUndo(timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT, isCause));
  }

  /** Returns the rows that attempts have failed to lock, the latest first. */
  List<UndoRowLocks.Row> listContendedRows(long transactionId) {
    List<UndoRowLocks.Row> rows = contendedRows.getIfPresent(transactionId);
    return rows == null ? List.of() : rows;
  }

  void recordContendedRow(long transactionId, UndoRowLocks.Row row) {
    contendedRows.put(
        transactionId,
        Stream.concat(Stream.of(row), listContendedRows(transactionId).stream())
            .distinct()
            .limit(MAX_CONTENDED_ROW_COUNT)
            .toList());
  }

  private static <V> Cache<Long, V> createCache() {
    return Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TRANSACTION_COUNT).build();
  }
}
