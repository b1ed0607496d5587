package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The local queries of one connection, or of one request in one database. Any later write of that
 * scope may store their values, and so validates them. Used by one thread at a time.
 */
final class ReadScope {
  private final QueryConfirmer confirmer;
  private final boolean includesTableScans;

  /** A new run replaces the previous one, as in a polling loop, unless it reads by primary key. */
  private final Map<Object, EarlierQuery> queries = new LinkedHashMap<>();

  /** An upper bound of the keys in {@link #queries}. */
  private int keyCount;

  private boolean mayHaveRejectedQuery;

  ReadScope(QueryConfirmer confirmer, boolean includesTableScans) {
    this.confirmer = confirmer;
    this.includesTableScans = includesTableScans;
  }

  void addQuery(EarlierQuery query) throws SQLException {
    if (keyCount > EarlierQuery.MAX_KEY_COUNT) {
      compactQueries();
    }
    boolean namesRows = !query.getCoveringKeys().listRows().isEmpty();
    queries.put(namesRows ? query : query.createSignature(), query);
    keyCount += query.countKeys();
  }

  /** Follows a failed local transaction that has validated queries of this scope. */
  void recordFailure() {
    mayHaveRejectedQuery = true;
  }

  /** Follows a query of {@code tables}, with which a retry replaces the rejected values. */
  void removeRejectedQueries(Collection<TableName> tables) {
    if (mayHaveRejectedQuery) {
      queries.values().removeIf(query -> query.isRejected() && query.readsAnyTable(tables));
      mayHaveRejectedQuery = queries.values().stream().anyMatch(EarlierQuery::isRejected);
    }
  }

  /** Precedes a write in the transaction of {@code tracker}. */
  void addReadsTo(ReadTracker tracker, SessionSupplier sessions) throws SQLException {
    queries.values().removeIf(query -> !query.needsResultValidation());
    for (EarlierQuery query : queries.values()) {
      if (query.getState() != EarlierQuery.TransactionState.OPEN) {
        ReadKeys keys = query.getResultKeys(sessions);
        // On a busy table, a scan that cannot be compared would fail every attempt.
        if (keys.getRemedy() == null
            || query.isMerged()
            || (includesTableScans && query.isRepeatable())) {
          tracker.addScopeRead(query, keys);
        }
      }
    }
  }

  private void compactQueries() throws SQLException {
    queries.values().removeIf(query -> !query.needsResultValidation());
    keyCount = 0;
    for (EarlierQuery query : queries.values()) {
      keyCount += query.countKeys();
    }
    if (keyCount > EarlierQuery.MAX_KEY_COUNT / 2) {
      List<EarlierQuery> mergedQueries = EarlierQuery.mergeQueries(queries.values());
      queries.clear();
      keyCount = 0;
      for (EarlierQuery merged : mergedQueries) {
        queries.put(merged, merged);
        confirmer.submitQuery(merged);
      }
    }
  }
}
