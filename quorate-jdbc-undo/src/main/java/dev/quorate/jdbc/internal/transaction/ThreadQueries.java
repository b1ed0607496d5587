package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.transaction.EarlierQuery.TransactionState;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * One thread's plain queries in one database. They may belong to other requests, so a write
 * validates only the latest read of each column of a row that it overwrites or deletes.
 */
final class ThreadQueries {
  private static final int MAX_QUERY_COUNT = 32;
  private static final int MAX_OLDER_QUERIES_PER_ROW = 8;

  /** An older query applies only to the rows that it names. */
  private static final Duration MAX_AGE = Duration.ofSeconds(30);

  private final QueryConfirmer confirmer;

  /** Latest first. */
  private final Deque<EarlierQuery> latestQueries = new ArrayDeque<>();

  /** The other queries that name each row, unless they are obsolete or superseded. */
  private final Map<LockKey, List<EarlierQuery>> olderQueriesByRow = new HashMap<>();

  private final List<EarlierQuery> mergedQueries = new ArrayList<>(0);

  /** The rows that keep failing until the next query of their table. Any thread may add one. */
  private final Map<LockKey, EarlierQuery> rejectedQueriesByRow = new ConcurrentHashMap<>();

  ThreadQueries(QueryConfirmer confirmer) {
    this.confirmer = confirmer;
  }

  void addQuery(EarlierQuery query) throws SQLException {
    rejectedQueriesByRow.forEach(
        (row, rejected) -> {
          if (rejected.isObsolete() || rejected.sharesTableWith(query)) {
            rejected.getSupersededRows().add(row);
            rejectedQueriesByRow.remove(row);
          }
        });
    latestQueries.addFirst(query);
    evictQueries();
  }

  /** See {@link RecentQueries#recordWrite}. */
  void recordWrite(
      ReadTracker tracker, SessionSupplier sessions, Set<TableName> tables, LockSet locks)
      throws SQLException {
    evictQueries();
    Set<LockKey> writtenRows = locks.getWriteKeys();
    Map<EarlierQuery, Set<LockKey>> rowsByQuery = new LinkedHashMap<>();
    Map<LockKey, List<EarlierQuery>> laterQueriesByRow = new HashMap<>();
    BiConsumer<EarlierQuery, LockKey> addRead =
        (query, row) -> {
          if (laterQueriesByRow.getOrDefault(row, List.of()).stream()
              .noneMatch(later -> later.supersedesQuery(query))) {
            rowsByQuery.computeIfAbsent(query, absent -> new HashSet<>()).add(row);
          }
        };
    Set<Object> laterSignatures = new HashSet<>();
    for (EarlierQuery query : latestQueries) {
      if (writtenRows.isEmpty() || !query.readsAnyTable(tables)) {
        continue;
      }
      ReadKeys keys = query.getQueryKeys(sessions);
      List<LockKey> namedRows = keys.listRows().stream().filter(writtenRows::contains).toList();
      // A query that does not name a row may not have returned it, and hides only its own earlier
      // runs.
      if (laterSignatures.add(query.createSignature()) && isRetained(query)) {
        (keys.mayReadUnnamedRows() ? writtenRows : namedRows)
            .forEach(row -> addRead.accept(query, row));
      }
      namedRows.forEach(
          row -> laterQueriesByRow.computeIfAbsent(row, absent -> new ArrayList<>()).add(query));
    }
    for (LockKey row : writtenRows) {
      for (List<EarlierQuery> queries :
          List.of(olderQueriesByRow.getOrDefault(row, List.of()), mergedQueries)) {
        queries.stream()
            .filter(query -> query.readsAnyTable(tables))
            .forEach(query -> addRead.accept(query, row));
      }
    }
    for (Map.Entry<EarlierQuery, Set<LockKey>> entry : rowsByQuery.entrySet()) {
      EarlierQuery query = entry.getKey();
      Set<LockKey> rows = entry.getValue();
      rows.removeIf(query.getSupersededRows()::contains);
      if (!rows.isEmpty() && isRetained(query)) {
        tracker.addCommitAction(() -> query.getSupersededRows().addAll(rows));
        if (query.getState() == TransactionState.READ_ONLY) {
          ReadKeys keys = query.getQueryKeys(sessions);
          tracker.addEarlierRead(query, rows, () -> rejectRows(query, keys, rows));
        }
      }
    }
  }

  /** A row that {@code keys} do not name may never have been returned, and so fails only once. */
  private void rejectRows(EarlierQuery query, ReadKeys keys, Set<LockKey> rows) {
    query.markRejected();
    for (LockKey row : rows) {
      if (keys.getKeys().contains(ReadKey.ofLock(row))) {
        rejectedQueriesByRow.put(row, query);
      } else {
        query.getSupersededRows().add(row);
      }
    }
  }

  private void evictQueries() throws SQLException {
    long nowNanos = System.nanoTime();
    boolean hasLongList = false;
    while (latestQueries.size() > MAX_QUERY_COUNT
        || (!latestQueries.isEmpty()
            && nowNanos - latestQueries.getLast().getSnapshot().timeNanos() > MAX_AGE.toNanos())) {
      EarlierQuery query = latestQueries.removeLast();
      if (isRetained(query) || !olderQueriesByRow.isEmpty()) {
        for (LockKey row : query.getCoveringKeys().listRows()) {
          hasLongList |= addOlderQuery(row, query) > MAX_OLDER_QUERIES_PER_ROW;
        }
      }
    }
    if (hasLongList || olderQueriesByRow.size() > EarlierQuery.MAX_KEY_COUNT) {
      compactQueries(hasLongList);
    }
    mergedQueries.removeIf(query -> !isRetained(query));
    for (EarlierQuery merged : mergedQueries) {
      if (merged.getSupersededRows().size() > EarlierQuery.MAX_KEY_COUNT) {
        merged.getSupersededRows().clear();
      }
    }
  }

  /** Returns the number of older queries of {@code row}. */
  private int addOlderQuery(LockKey row, EarlierQuery query) {
    List<EarlierQuery> queries =
        olderQueriesByRow.computeIfAbsent(row, absent -> new ArrayList<>(1));
    queries.removeIf(older -> !isRetained(older) || query.supersedesQuery(older));
    if (isRetained(query)) {
      queries.add(query);
    } else if (queries.isEmpty()) {
      olderQueriesByRow.remove(row);
    }
    return queries.size();
  }

  private void compactQueries(boolean mustMerge) throws SQLException {
    olderQueriesByRow.values().forEach(queries -> queries.removeIf(query -> !isRetained(query)));
    olderQueriesByRow.values().removeIf(List::isEmpty);
    if (mustMerge || olderQueriesByRow.size() > EarlierQuery.MAX_KEY_COUNT / 2) {
      Set<EarlierQuery> queries = new HashSet<>();
      olderQueriesByRow.values().forEach(queries::addAll);
      queries.addAll(mergedQueries);
      olderQueriesByRow.clear();
      mergedQueries.clear();
      mergedQueries.addAll(EarlierQuery.mergeQueries(queries));
      for (EarlierQuery merged : mergedQueries) {
        confirmer.submitQuery(merged);
      }
    }
  }

  private static boolean isRetained(EarlierQuery query) {
    return query.getState() != TransactionState.FAILED && !query.isObsolete();
  }
}
