package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.catalog.DeferredCreditMarks;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.StatementRead;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the latest run of one step has read, and how much of that the coordinator has validated. It
 * is thread-safe, because any thread of a global transaction may validate it.
 */
public final class RecordedRead {
  /** Runs a query again, outside the local transaction that it belongs to. */
  public interface Repetition {
    /** Follows the end of that transaction. A large result can no longer be compared. */
    default void limitMemory() {}

    /** Returns whether the result is closed and recorded completely. */
    default boolean isRepeatable() {
      return true;
    }

    /** Returns all that the application has received, or null if that is unknown. */
    default Object @Nullable [] copyRecordedResult() {
      return null;
    }

    /** Returns whether a new run on {@code holder} certainly gives the application's result. */
    boolean hasSameResult(SessionHolder holder) throws SQLException;
  }

  /** The keys that await validation, as of the read's {@code changeCount}. */
  record Request(
      RecordedRead read,
      Snapshot snapshot,
      long maxGrantIndex,
      Set<ReadKey> keys,
      int changeCount) {}

  private record Execution(ReadPlan plan, Parameters parameters, StatementRead read) {
    void addKeysTo(ReadKeys keys, SessionSupplier sessions) throws SQLException {
      keys.addAll(read.computeKeys(sessions));
      if (plan.hasUncapturedWrites()) {
        keys.addAll(plan.computeUncapturedWriteKeys(sessions, parameters));
      }
    }
  }

  /** On a row with continual credits, every run would meet new ones. */
  private static final int MAX_CREDIT_WAIT_COUNT = 2;

  private final List<Execution> executions = new ArrayList<>(1);

  /** The plans whose views and routines may have been replaced before the run. */
  private final List<ReadPlan> unverifiedPlans = new ArrayList<>(0);

  /** The keys of a constraint error or a redefinition, and those of merged reads. */
  private @Nullable ReadKeys addedKeys;

  /** The plan with the earliest declarations, including those of merged reads. */
  private @Nullable ReadPlan earliestPlan;

  private Set<ReadKey> validatedKeys = Set.of();
  private Set<ReadKey> previousValidatedKeys = Set.of();
  private Set<ReadKey> requestedKeys = Set.of();
  private Set<TableName> unvalidatedDebitTables = Set.of();
  private final long creationNanos = System.nanoTime();
  private Snapshot snapshot = new Snapshot(0, creationNanos);
  private ReadStatus status = ReadStatus.VALID;
  private @Nullable StatementRead openResult;
  private @Nullable Repetition repetition;
  private @Nullable Runnable closeAction;
  private boolean mayHaveFurtherResults;
  private boolean mayLoseValidation;
  private boolean awaitsCredits;
  private boolean isDecided;
  private boolean isValidatedByQuery;
  private long maxGrantIndex;
  private int creditWaitCount;
  private int changeCount;

  /**
   * Returns the read of {@code keys} by an earlier {@code query}, which ran after {@code snapshot}.
   */
  static RecordedRead createForKeys(
      ReadPlan plan, Snapshot snapshot, ReadKeys keys, Repetition query) {
    RecordedRead read = new RecordedRead();
    read.recordPlan(plan);
    read.snapshot = snapshot;
    read.addKeys(keys);
    read.setRepetition(
        holder -> {
          read.beginRun(holder);
          read.recordPlan(plan);
          read.addKeys(keys);
          return query.hasSameResult(holder);
        });
    return read;
  }

  /** Returns a read of {@code plan} at the snapshot that the next statement would use. */
  static RecordedRead createForSnapshot(SessionHolder holder, ReadPlan plan) {
    return createForSnapshot(holder.getSnapshot(), plan);
  }

  static RecordedRead createForSnapshot(Snapshot snapshot, ReadPlan plan) {
    RecordedRead read = new RecordedRead();
    read.snapshot = snapshot;
    var unused = read.addStatement(plan, Parameters.NONE);
    return read;
  }

  /** See {@link StatementRead#computeQueryKeys}. Returns null while further rows may add keys. */
  synchronized @Nullable ReadKeys computeEndedQueryKeys(SessionSupplier sessions)
      throws SQLException {
    return openResult == null && executions.size() == 1
        ? executions.get(0).read.computeQueryKeys(sessions)
        : null;
  }

  synchronized boolean isRepeatable() {
    return repetition != null && repetition.isRepeatable();
  }

  synchronized Object @Nullable [] copyRecordedResult() {
    return repetition == null ? null : repetition.copyRecordedResult();
  }

  /** Returns an instant within the application's call, and before the step's first run. */
  long getCreationNanos() {
    return creationNanos;
  }

  synchronized Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns a log index above which the run has seen no granted write, or 0 if none is known. */
  synchronized long getMaxGrantIndex() {
    return mayHaveFurtherResults ? 0 : maxGrantIndex;
  }

  /** Returns {@link #getMaxGrantIndex()} if the latest run has {@code runSnapshot}, or else 0. */
  synchronized long findMaxGrantIndex(Snapshot runSnapshot) {
    return snapshot.equals(runSnapshot) ? getMaxGrantIndex() : 0;
  }

  /** {@code logIndex} is 0, or that of a check that followed the database's snapshot of the run. */
  synchronized void limitGrantIndex(long logIndex) {
    if (logIndex != 0 && (maxGrantIndex == 0 || logIndex < maxGrantIndex)) {
      maxGrantIndex = logIndex;
    }
  }

  /** Returns whether a new run on {@code holder} certainly gives the application's result. */
  synchronized boolean repeatQuery(SessionHolder holder) throws SQLException {
    return repetition != null && repetition.hasSameResult(holder);
  }

  /** Precedes each run of the step, and forgets the previous one. */
  public synchronized void beginRun(SessionHolder holder) {
    previousValidatedKeys = isStale() ? Set.of() : validatedKeys;
    discardKeys();
    snapshot = holder.getSnapshot();
    holder.verifyPooledIsolation();
  }

  /** Precedes each statement of a run. */
  public synchronized StatementRead addStatement(ReadPlan plan, Parameters parameters) {
    StatementRead read = plan.beginRead(parameters);
    executions.add(new Execution(plan, parameters, read));
    recordPlan(plan);
    maxGrantIndex = 0;
    openResult = read.needsRows() ? read : null;
    if (plan.usesStoredCode() && !unverifiedPlans.contains(plan)) {
      unverifiedPlans.add(plan);
    }
    if (!plan.isEmpty() || plan.hasUncapturedWrites() || plan.usesStoredCode()) {
      recordChange();
    }
    return read;
  }

  /** Returns {@link ReadPlan#getSecondSchemas} for all statements of the run. */
  synchronized List<String> listSecondSchemas() {
    return executions.size() == 1
        ? executions.get(0).plan.getSecondSchemas()
        : executions.stream()
            .flatMap(each -> each.plan.getSecondSchemas().stream())
            .distinct()
            .toList();
  }

  /** Returns the earliest plan of the run that relies on an exclusion, if any. */
  synchronized @Nullable ReadPlan findPlanWithExclusion() {
    for (Execution execution : executions) {
      if (execution.plan.usesExcludedTable()) {
        return execution.plan;
      }
    }
    return null;
  }

  /** Returns whether the snapshot may have undone writes that the run's keys do not match (D2). */
  synchronized boolean hasSnapshotBeforeDeclarations() {
    for (Execution execution : executions) {
      if (execution.plan.needsLaterSnapshot(snapshot.position())) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code keys}, and those that a check needs if it cannot verify the declarations. */
  synchronized Set<ReadKey> addUndeclaredReservationKeys(Collection<ReadKey> keys) {
    Set<ReadKey> extended = new HashSet<>(keys);
    executions.forEach(
        execution -> extended.addAll(execution.plan.listUndeclaredReservationKeys()));
    return extended;
  }

  /** Returns {@code reads} with the {@link ReadPlan#getIdentityKeys} of the run's statements. */
  synchronized ReadSet addIdentityKeys(ReadSet reads) {
    Set<ReadKey> identityKeys = new CompactSet<>();
    executions.forEach(execution -> identityKeys.addAll(execution.plan.getIdentityKeys()));
    if (earliestPlan != null) {
      identityKeys.addAll(earliestPlan.getIdentityKeys());
    }
    if (identityKeys.isEmpty() || reads.keys().isEmpty()) {
      return reads;
    }
    List<ReadKey> keys = new ArrayList<>(reads.keys());
    keys.addAll(identityKeys);
    return new ReadSet(
        reads.position(),
        reads.replicaCheckpoint(),
        keys,
        reads.relatedKeys(),
        reads.isContinuation(),
        reads.maxGrantIndex());
  }

  synchronized void collectPlans(Set<ReadPlan> plans) {
    executions.forEach(execution -> plans.add(execution.plan));
  }

  private void addKeys(ReadKeys keys) {
    if (addedKeys == null) {
      addedKeys = new ReadKeys();
    }
    addedKeys.addAll(keys);
    recordChange();
  }

  /** Follows a locking read of {@code rowCount} rows, whose global locks will be confirmed. */
  public synchronized void recordLockedRows(int rowCount) {
    executions.forEach(execution -> execution.read.recordUpdateCount(rowCount));
  }

  /** Follows a run with the same effect as the previous one, which is therefore as valid. */
  public synchronized void keepValidation() {
    validatedKeys = previousValidatedKeys;
  }

  /** Like {@link #keepValidation}, for a result whose later rows may turn out to differ. */
  public synchronized void keepValidationWhileOpen() {
    keepValidation();
    mayLoseValidation = true;
  }

  public synchronized void discardValidation() {
    validatedKeys = Set.of();
    recordChange();
  }

  /** Follows each move of the result to its next row. */
  public synchronized void addRow(ResultSet rows) {
    if (openResult != null) {
      openResult.addRow(rows);
      recordChange();
    }
  }

  /** Follows the move of the result past its last row. */
  public synchronized void finishRows() {
    if (openResult != null) {
      openResult.finishRows();
      openResult = null;
      recordChange();
    }
  }

  /** Makes the keys cover every row of the result, because {@link #addRow} will not see them. */
  public synchronized void skipRows() {
    if (openResult != null) {
      openResult.skipRows();
      openResult = null;
      recordChange();
    }
  }

  /** See {@link StatementRead#omitsUnreadRows}. */
  public synchronized boolean omitsUnreadRows() {
    return executions.stream().anyMatch(execution -> execution.read.omitsUnreadRows());
  }

  public synchronized void closeRows() {
    mayLoseValidation = false;
    openResult = null;
    if (closeAction != null && !mayHaveFurtherResults) {
      closeAction.run();
    }
    closeAction = null;
  }

  /** Notes that the statement may continue to read after {@link #closeRows}. */
  public synchronized void expectFurtherResults() {
    mayHaveFurtherResults = true;
  }

  /** Runs {@code action} once the application can certainly receive no further value. */
  synchronized void setCloseAction(Runnable action) {
    closeAction = action;
  }

  /**
   * Notes that another request has validated {@code keys}. The other keys need a new answer,
   * because the previous one may have been caused by {@code keys}.
   */
  public synchronized void recordValidKeys(Set<ReadKey> keys) {
    if (!validatedKeys.containsAll(keys)) {
      validatedKeys = new CompactSet<>(validatedKeys);
      validatedKeys.addAll(keys);
      status = ReadStatus.UNDECIDED;
      changeCount++;
    }
  }

  /** Notes that {@code keys} are valid. With {@code coversResult}, no other key needs a check. */
  public synchronized void recordDecidedKeys(Set<ReadKey> keys, boolean coversResult) {
    validatedKeys = keys;
    isDecided = coversResult;
    if (coversResult) {
      status = ReadStatus.VALID;
    }
  }

  /** Sets whether its query is still validating it, so that no other request includes it. */
  public synchronized void setValidatedByQuery(boolean isValidatedByQuery) {
    this.isValidatedByQuery = isValidatedByQuery;
  }

  /**
   * Notes keys that the run depends on, but does not wait for. A writer's other branch may have
   * them.
   */
  public synchronized void addRelatedKeys(Set<ReadKey> keys) {
    snapshot.usedKeys().addRelatedKeys(keys);
  }

  /** Returns the keys of the latest {@link #createRequest}. */
  synchronized List<ReadKey> getRequestedKeys() {
    return List.copyOf(requestedKeys);
  }

  public synchronized void setRepetition(Repetition repetition) {
    this.repetition = repetition;
  }

  synchronized void limitMemory() {
    if (repetition != null) {
      repetition.limitMemory();
    }
  }

  public synchronized boolean isValid() {
    return status == ReadStatus.VALID;
  }

  synchronized boolean isStale() {
    return status.compareTo(ReadStatus.STALE) >= 0;
  }

  synchronized ReadStatus getStatus() {
    return status;
  }

  /** Returns whether no later row or statement can require another validation. */
  synchronized boolean isComplete() {
    return isValid()
        && openResult == null
        && !mayLoseValidation
        && unvalidatedDebitTables.isEmpty();
  }

  synchronized boolean hasValidatedAny(Set<ReadKey> keys) {
    return !Collections.disjoint(keys, validatedKeys);
  }

  /**
   * Follows a debit that has failed, perhaps only because a credit of release 0.2 is not applied
   * yet.
   */
  synchronized void recordFailedDebit() {
    if (!awaitsCredits && creditWaitCount++ < MAX_CREDIT_WAIT_COUNT) {
      awaitsCredits = true;
    }
  }

  synchronized boolean hasValidatedOnly(Set<ReadKey> keys) {
    return !validatedKeys.isEmpty() && keys.containsAll(validatedKeys);
  }

  /** Follows an error of the run's last statement that may depend on other rows. */
  synchronized void addConstraintKeys(SessionSupplier sessions) throws SQLException {
    for (Execution execution : executions) {
      addKeys(execution.plan.computeConstraintKeys(sessions, execution.parameters));
    }
  }

  /** Forgets a run of which the application has received nothing. */
  public synchronized void discardKeys() {
    executions.clear();
    maxGrantIndex = 0;
    earliestPlan = null;
    unverifiedPlans.clear();
    mayLoseValidation = false;
    awaitsCredits = false;
    isDecided = false;
    addedKeys = null;
    openResult = null;
    validatedKeys = Set.of();
    unvalidatedDebitTables = Set.of();
    status = ReadStatus.VALID;
    changeCount++;
  }

  /**
   * Returns the keys that await validation; null if there is none, or if the read is stale.
   *
   * @param assignedTables the tables whose debits the transaction depends on
   * @param wasHeld tests whether the transaction held a key before a snapshot
   */
  synchronized @Nullable Request createRequest(
      SessionSupplier sessions,
      Set<TableName> assignedTables,
      BiPredicate<ReadKey, Snapshot> wasHeld)
      throws SQLException {
    if (isStale()
        || isValidatedByQuery
        || (isValid() && Collections.disjoint(assignedTables, unvalidatedDebitTables))) {
      return null;
    }
    ReadKeys all = computeKeys(sessions);
    Set<ReadKey> keys = new CompactSet<>(all.getKeys());
    if (awaitsCredits) {
      all.getDebitKeys().values().stream()
          .flatMap(Set::stream)
          .forEach(key -> keys.add(DeferredCreditMarks.convertDebitKey(key)));
    }
    for (TableName table : assignedTables) {
      keys.addAll(all.getDebitKeys().getOrDefault(table, Set.of()));
    }
    unvalidatedDebitTables = new CompactSet<>(all.getDebitKeys().keySet());
    unvalidatedDebitTables.removeAll(assignedTables);
    keys.removeIf(key -> validatedKeys.contains(key) || wasHeld.test(key, snapshot));
    requestedKeys = keys;
    status = keys.isEmpty() ? ReadStatus.VALID : ReadStatus.UNDECIDED;
    return keys.isEmpty()
        ? null
        : new Request(this, snapshot, getMaxGrantIndex(), keys, changeCount);
  }

  /** Records the coordinator's answer, unless another thread has repeated the read meanwhile. */
  synchronized void recordStatus(Request request, ReadStatus answer) {
    if (!request.snapshot.equals(snapshot) || isStale() || answer == ReadStatus.UNDECIDED) {
      return;
    } else if (answer == ReadStatus.VALID) {
      request.keys.addAll(validatedKeys);
      validatedKeys = request.keys;
    }
    if (answer != ReadStatus.VALID || request.changeCount == changeCount) {
      status = answer;
    }
  }

  /** Repeats a stale read of another local transaction; false if the result may differ. */
  synchronized boolean repeatIfStale(SessionHolder holder) throws SQLException {
    if (!isStale()) {
      return true;
    }
    boolean isSame = false;
    try {
      isSame = repeatQuery(holder);
    } finally {
      if (!isSame) {
        status = ReadStatus.STALE;
        repetition = null;
      }
    }
    return isSame;
  }

  /** Takes over the keys of {@code other}. The result cannot be repeated. */
  synchronized void mergeRead(RecordedRead other, SessionSupplier sessions) throws SQLException {
    synchronized (other) {
      other.skipRows();
      addKeys(other.computeKeys(sessions));
      recordPlan(other.earliestPlan);
      maxGrantIndex = 0;
      snapshot = snapshot.selectEarlier(other.snapshot);
      status = ReadStatus.findMostSevere(List.of(status, other.status));
    }
  }

  /** Logs, once per statement, why its keys are broader than its rows. */
  synchronized void logImprecision(SessionSupplier sessions) throws SQLException {
    for (Execution execution : executions) {
      ReadKeys keys = new ReadKeys();
      execution.addKeysTo(keys, sessions);
      if (addedKeys != null) {
        keys.addAll(addedKeys);
      }
      execution.plan.logRemedyOnce(keys);
    }
  }

  private ReadKeys computeKeys(SessionSupplier sessions) throws SQLException {
    for (ReadPlan plan : unverifiedPlans) {
      addKeys(plan.computeRedefinitionKeys(sessions));
    }
    unverifiedPlans.clear();
    ReadKeys keys = new ReadKeys();
    for (Execution execution : executions) {
      execution.addKeysTo(keys, sessions);
    }
    if (addedKeys != null) {
      keys.addAll(addedKeys);
    }
    if (earliestPlan != null) {
      earliestPlan.widenIfOutdated(keys);
    }
    return keys;
  }

  private void recordPlan(@Nullable ReadPlan plan) {
    if (plan != null
        && (earliestPlan == null
            || plan.getAgreement().epoch() < earliestPlan.getAgreement().epoch())) {
      earliestPlan = plan;
    }
  }

  /** Returns the keys that match the debits of the rows that the run has read in {@code tables}. */
  synchronized Set<ReadKey> computeDebitKeys(SessionSupplier sessions, Set<TableName> tables)
      throws SQLException {
    Map<TableName, Set<ReadKey>> keysByTable = computeKeys(sessions).getDebitKeys();
    Set<ReadKey> keys = new CompactSet<>();
    tables.forEach(table -> keys.addAll(keysByTable.getOrDefault(table, Set.of())));
    return keys;
  }

  private void recordChange() {
    changeCount++;
    if (isValid() && !isDecided) {
      status = ReadStatus.UNDECIDED;
    }
  }
}
