package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.protocol.LockKey;
import java.lang.ref.SoftReference;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Each thread's latest plain queries in one database. A later local transaction of the thread that
 * overwrites one of their rows may store what they returned, and so validates that row's read.
 */
public final class RecentQueries {
  private static final int MAX_QUERY_COUNT = 32;

  /** An older query of a pooled thread probably belongs to another request. */
  private static final Duration MAX_AGE = Duration.ofSeconds(30);

  /** Latest first. */
  private final Cache<Thread, Deque<Query>> queriesByThread =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().expireAfterAccess(MAX_AGE).build();

  private static final class Query {
    final ReadPlan plan;
    final Parameters parameters;
    final Snapshot snapshot;
    final SoftReference<RecordedRead> read;

    /** The rows that the thread has written or locked since, in committed local transactions. */
    final Set<LockKey> supersededRows = ConcurrentHashMap.newKeySet();

    @Nullable ReadKeys keys;

    /** Whether it has failed a write. It then applies only to the rows that it names. */
    volatile boolean isRejected;

    Query(ReadPlan plan, Parameters parameters, RecordedRead read) {
      this.plan = plan;
      this.parameters = parameters;
      this.read = new SoftReference<>(read);
      snapshot = read.getSnapshot();
    }

    ReadKeys getKeys(SessionSupplier sessions) throws SQLException {
      if (keys == null) {
        keys = plan.computeQueryKeys(sessions, parameters);
      }
      return keys;
    }

    boolean hasSameResult(SessionHolder holder) throws SQLException {
      RecordedRead original = read.get();
      isRejected = true;
      isRejected = original == null || !original.repeatQuery(holder);
      return !isRejected;
    }
  }

  /** Follows a successful query. */
  public void addQuery(ReadPlan plan, Parameters parameters, RecordedRead read) {
    if (!plan.getReadTables().isEmpty()) {
      Deque<Query> queries =
          queriesByThread.get(Thread.currentThread(), absent -> new ArrayDeque<>());
      queries.addFirst(new Query(plan, parameters, read));
      if (queries.size() > MAX_QUERY_COUNT) {
        queries.removeLast();
      }
    }
  }

  /**
   * Follows a write of {@code tables} that has taken {@code locks}. With {@code assignsValues},
   * gives {@code tracker} the latest read of each written row, unless that is validated anyway.
   */
  void recordWrite(
      ReadTracker tracker,
      SessionSupplier sessions,
      Set<TableName> tables,
      LockSet locks,
      boolean assignsValues)
      throws SQLException {
    Deque<Query> queries = queriesByThread.getIfPresent(Thread.currentThread());
    if (queries == null) {
      return;
    }
    long nowNanos = System.nanoTime();
    queries.removeIf(query -> nowNanos - query.snapshot.timeNanos() > MAX_AGE.toNanos());
    Set<LockKey> remainingRows = new HashSet<>(locks.getWriteKeys());
    Set<List<Object>> laterQueries = new HashSet<>();
    for (Query query : queries) {
      if (remainingRows.isEmpty() || Collections.disjoint(tables, query.plan.getReadTables())) {
        continue;
      }
      ReadKeys keys = query.getKeys(sessions);
      Set<LockKey> namedRows =
          remainingRows.stream()
              .filter(row -> keys.getKeys().contains(ReadKey.ofLock(row)))
              .collect(Collectors.toSet());
      boolean matchesMark =
          !query.isRejected
              && keys.getKeys().stream()
                  .anyMatch(key -> key instanceof ReadKey.MarkPattern && locks.matchesRead(key));
      Set<LockKey> rows = new HashSet<>(matchesMark ? remainingRows : namedRows);
      // A query that does not name a row may not have returned it, and hides only its own earlier
      // runs.
      remainingRows.removeAll(namedRows);
      rows.removeIf(query.supersededRows::contains);
      if (!laterQueries.add(List.of(query.plan, keys.getKeys())) || rows.isEmpty()) {
        continue;
      }
      tracker.addCommitAction(() -> query.supersededRows.addAll(rows));
      if (assignsValues) {
        tracker.addEarlierRead(query.read.get(), query.snapshot, keys, rows, query::hasSameResult);
      }
    }
  }
}
