package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.transaction.EarlierQuery.TransactionState;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The plain queries of one database whose values a later local transaction may store, by
 * {@linkplain ReadScope scope} and by {@linkplain ThreadQueries thread}.
 */
public final class RecentQueries {
  private final QueryConfirmer confirmer;
  private final ScanValidator scanValidator;
  private final Cache<Thread, ThreadQueries> queriesByThread =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  public RecentQueries(Resource resource) {
    confirmer = new QueryConfirmer(resource);
    scanValidator = new ScanValidator(resource);
  }

  ReadScope createConnectionScope() {
    return new ReadScope(confirmer);
  }

  /** Follows a successful query. {@code tracker} is null if the driver has committed it. */
  public void addQuery(
      SessionHolder holder,
      @Nullable ReadTracker tracker,
      ReadPlan plan,
      WriteStep.Command command,
      RecordedRead read)
      throws SQLException {
    AtomicReference<TransactionState> state =
        tracker == null ? new AtomicReference<>(TransactionState.READ_ONLY) : tracker.getState();
    EarlierQuery query = new EarlierQuery(plan, command, read, state);
    recordQuery(holder, plan, query);
    if (plan.getReadTables().isEmpty() || query.isObsolete()) {
      return;
    }
    if (tracker != null && TransactionContext.listSuspended().isEmpty()) {
      tracker.getHistory().addQuery(query);
    }
    ReadKeys keys = query.getCoveringKeys();
    if (keys.getRemedy() != null) {
      Runnable validation = () -> query.startScanValidation(scanValidator, keys);
      read.setCloseAction(tracker == null ? validation : () -> tracker.runAfterEnd(validation));
    }
  }

  /** Follows a query that is already validated, and may be the new read of a retry. */
  public void addDecidedQuery(
      SessionHolder holder, ReadPlan plan, WriteStep.Command command, RecordedRead read)
      throws SQLException {
    recordQuery(
        holder,
        plan,
        new EarlierQuery(plan, command, read, new AtomicReference<>(TransactionState.EXEMPT)));
  }

  private void recordQuery(SessionHolder holder, ReadPlan plan, EarlierQuery query)
      throws SQLException {
    if (plan.getReadTables().isEmpty()) {
      return;
    }
    for (ReadScope scope : listScopes(holder)) {
      scope.removeRejectedQueries(query);
    }
    getThreadQueries().addQuery(query);
    // Otherwise an audit write would fail after each read of the suspended transaction's rows.
    if (!query.isObsolete() && TransactionContext.listSuspended().isEmpty()) {
      for (ReadScope scope : listScopes(holder)) {
        scope.addQuery(query);
      }
    }
    if (!query.isObsolete()) {
      confirmer.submitQuery(query);
    }
  }

  private ThreadQueries getThreadQueries() {
    ThreadQueries queries = RequestQueries.findQueries(confirmer);
    return queries != null
        ? queries
        : queriesByThread.get(Thread.currentThread(), absent -> new ThreadQueries(confirmer));
  }

  List<ReadScope> listScopes(SessionHolder holder) {
    ReadScope request = RequestReads.findScope(confirmer);
    return request == null
        ? List.of(holder.getReadScope())
        : List.of(holder.getReadScope(), request);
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
    if (!assignsValues) {
      return;
    }
    ThreadQueries queries = RequestQueries.findQueries(confirmer);
    if (queries == null) {
      queries = queriesByThread.getIfPresent(Thread.currentThread());
    }
    if (queries != null) {
      queries.recordWrite(tracker, sessions, tables, locks);
    }
  }
}
