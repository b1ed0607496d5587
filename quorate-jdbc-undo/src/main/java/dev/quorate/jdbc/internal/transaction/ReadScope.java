package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The local queries of one connection, or of one request in one database. Any later write of that
 * scope may store their values, and so validates them. Used by one thread at a time.
 */
final class ReadScope {
  private static final int MAX_FAILED_TRANSACTION_COUNT = 8;

  private final QueryConfirmer confirmer;

  /** The local transactions that failed with class 40, and whose tables no query has read since. */
  private final List<StatementHistory> failedTransactions = new ArrayList<>(0);

  /** Maps each query to its sequence number. */
  private final Map<EarlierQuery, Long> queries = new LinkedHashMap<>();

  /** The sequence number of the latest query by primary key, also in a global transaction. */
  private final Map<LockKey, Long> sequenceNumbersByRow = new HashMap<>();

  private long sequenceNumber;

  /** An upper bound of the keys in {@link #queries}. */
  private int keyCount;

  private boolean mayHaveRejectedQuery;

  ReadScope(QueryConfirmer confirmer) {
    this.confirmer = confirmer;
  }

  void addQuery(EarlierQuery query) throws SQLException {
    if (keyCount > EarlierQuery.MAX_KEY_COUNT) {
      compactQueries();
    }
    queries.put(query, sequenceNumber);
    keyCount += query.countKeys();
  }

  /** Follows a failed local transaction that has validated queries of this scope. */
  void recordFailure() {
    mayHaveRejectedQuery = true;
  }

  void addFailedTransaction(StatementHistory history) {
    if (failedTransactions.size() == MAX_FAILED_TRANSACTION_COUNT) {
      failedTransactions.remove(0);
    }
    failedTransactions.add(history);
  }

  /** Returns the queries that the write with {@code signature} followed in failed transactions. */
  List<EarlierQuery> listOmittedQueries(Object signature) {
    failedTransactions.removeIf(StatementHistory::isExpired);
    return failedTransactions.stream()
        .flatMap(history -> history.listQueriesBefore(signature).stream())
        .toList();
  }

  /** Follows each query, with which a retry may replace the rejected values. */
  void removeRejectedQueries(EarlierQuery newQuery) throws SQLException {
    failedTransactions.removeIf(history -> history.sharesTableWith(newQuery));
    if (queries.isEmpty()) {
      return;
    }
    if (mayHaveRejectedQuery) {
      for (EarlierQuery query : List.copyOf(queries.keySet())) {
        if (query.isRejected()
            && query.sharesTableWith(newQuery)
            && !repeatsReadOfOtherRows(newQuery, query)) {
          queries.remove(query);
        }
      }
      mayHaveRejectedQuery = queries.keySet().stream().anyMatch(EarlierQuery::isRejected);
    }
    if (sequenceNumbersByRow.size() > EarlierQuery.MAX_KEY_COUNT) {
      sequenceNumbersByRow.clear();
    }
    sequenceNumber++;
    for (LockKey row : newQuery.getCoveringKeys().listRows()) {
      sequenceNumbersByRow.put(row, sequenceNumber);
    }
  }

  /** Recognizes a retry that starts after {@code rejected}, and so still has its values. */
  private boolean repeatsReadOfOtherRows(EarlierQuery newQuery, EarlierQuery rejected)
      throws SQLException {
    Set<LockKey> rejectedRows = Set.copyOf(rejected.getCoveringKeys().listRows());
    ReadKeys keys = newQuery.getCoveringKeys();
    long rejectedNumber = requireNonNull(queries.get(rejected));
    return !keys.mayReadUnnamedRows()
        && keys.listRows().stream()
            .allMatch(
                row ->
                    !rejectedRows.contains(row)
                        && sequenceNumbersByRow.getOrDefault(row, 0L) > rejectedNumber);
  }

  /** Also removes a run whose next run has the same result, which is validated instead. */
  private void removeObsoleteQueries() {
    Map<Object, EarlierQuery> latestRuns = new HashMap<>();
    for (EarlierQuery query : List.copyOf(queries.keySet())) {
      if (query.getState() == EarlierQuery.TransactionState.READ_ONLY && !query.isRejected()) {
        EarlierQuery previous = latestRuns.put(query.createSignature(), query);
        if (previous != null && previous.hasSameRecordedResult(query)) {
          queries.put(query, requireNonNull(queries.remove(previous)));
        }
      }
    }
    queries.keySet().removeIf(EarlierQuery::isObsolete);
  }

  /** Precedes a write in the transaction of {@code tracker}. */
  void addReadsTo(ReadTracker tracker, SessionSupplier sessions) throws SQLException {
    if (queries.isEmpty()) {
      return;
    }
    removeObsoleteQueries();
    for (EarlierQuery query : queries.keySet()) {
      if (query.getState() != EarlierQuery.TransactionState.OPEN) {
        ReadKeys keys = query.getResultKeys(sessions);
        // On a busy table, a scan that cannot be compared would fail every attempt.
        if (keys.getRemedy() == null || query.isMerged() || query.isRepeatable()) {
          tracker.addScopeRead(query, query.removeValidatedKeys(keys));
        }
      }
    }
  }

  private void compactQueries() throws SQLException {
    removeObsoleteQueries();
    keyCount = 0;
    for (EarlierQuery query : queries.keySet()) {
      keyCount += query.countKeys();
    }
    if (keyCount > EarlierQuery.MAX_KEY_COUNT / 2) {
      List<EarlierQuery> mergedQueries = EarlierQuery.mergeQueries(queries.keySet());
      queries.clear();
      keyCount = 0;
      for (EarlierQuery merged : mergedQueries) {
        queries.put(merged, sequenceNumber);
        confirmer.submitQuery(merged);
      }
    }
  }
}
