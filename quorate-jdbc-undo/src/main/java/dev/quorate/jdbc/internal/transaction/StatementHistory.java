package dev.quorate.jdbc.internal.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which queries of one local transaction precede each of its writes. After a serialization failure,
 * it tells a retry that omits the queries from an error handler, which runs other writes.
 */
final class StatementHistory {
  private static final int MAX_STATEMENT_COUNT = 256;

  private final List<EarlierQuery> queries = new ArrayList<>(0);
  private final Map<Object, Integer> queryCountsByWrite = new HashMap<>();
  private long failureNanos;

  void addQuery(EarlierQuery query) {
    if (queries.size() < MAX_STATEMENT_COUNT) {
      queries.add(query);
    }
  }

  void addWrite(Object signature) {
    if (queryCountsByWrite.size() < MAX_STATEMENT_COUNT) {
      queryCountsByWrite.putIfAbsent(signature, queries.size());
    }
  }

  boolean hasWriteAfterQuery() {
    return queryCountsByWrite.values().stream().anyMatch(queryCount -> queryCount > 0);
  }

  /** Returns the queries before the first run of the write with {@code signature}. */
  List<EarlierQuery> listQueriesBefore(Object signature) {
    return queries.subList(0, queryCountsByWrite.getOrDefault(signature, 0));
  }

  boolean sharesTableWith(EarlierQuery query) {
    return queries.stream().anyMatch(query::sharesTableWith);
  }

  void recordFailure() {
    failureNanos = System.nanoTime();
  }

  boolean isExpired() {
    return System.nanoTime() - failureNanos > EarlierQuery.REJECTION_TIMEOUT.toNanos();
  }
}
