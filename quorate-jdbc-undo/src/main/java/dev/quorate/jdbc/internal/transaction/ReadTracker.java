package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.TableNameCheck;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.EarlierQuery.TransactionState;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The reads on which the writes of one local transaction may be based: its own, and those of the
 * ended local transactions of its context. See
 * journal/decisions/reads/read-validation-in-the-wrapper.md.
 */
public final class ReadTracker {
  /**
   * With {@code needsPolling}, an earlier query has an undecided writer besides a suspended
   * transaction. A wait at the coordinator would include the latter, and could only time out.
   */
  record RequestBatch(List<RecordedRead.Request> requests, boolean needsPolling) {}

  private record ScopeRead(ReadKeys keys, RecordedRead read) {}

  private final Participant participant;
  private final SessionHolder holder;
  private final PendingReads ownReads = new PendingReads();
  private final AtomicReference<TransactionState> state =
      new AtomicReference<>(TransactionState.OPEN);
  private final PendingReads threadReads = new PendingReads();
  private final Map<EarlierQuery, Set<LockKey>> threadReadRows = new HashMap<>();
  private final Map<EarlierQuery, ScopeRead> scopeReads = new HashMap<>();
  private final Map<RecordedRead, Runnable> rejectionActions = new HashMap<>();

  /** The reads that may have seen undecided writes of a suspended transaction. */
  private final Set<RecordedRead> unconfirmedReads = new CompactSet<>();

  private final OverloadCheck overloadCheck = new OverloadCheck();
  private final StatementHistory history = new StatementHistory();
  private List<ReadScope> scopes = List.of();
  private List<WriteStep.Command> nextCommands = List.of();
  private @Nullable PredictedReads predictedReads;
  private boolean needsScopeReads;
  private boolean hasRollbackError;
  private final List<Runnable> commitActions = new ArrayList<>(0);
  private final CompletableFuture<Void> transactionEnd = new CompletableFuture<>();
  private final Set<ReadPlan> plans = new CompactSet<>();
  private final Set<ReadKey> overwrittenKeys = new CompactSet<>();

  /** The locking reads of each row. */
  private final Map<ReadKey, Set<ReadPlan>> lockingPlansByRow = new HashMap<>();

  /** The rows that a write or a locking read has used in their latest version. */
  private final Set<ReadKey> lockedKeys = new CompactSet<>();

  private Set<TableName> assignedTables = new CompactSet<>();
  private @Nullable ContextReads contextReads;
  private boolean hasAdvisoryLock;
  private boolean hasWrite;
  private boolean isResuming;
  private boolean hasFailure;
  private boolean hasUncommittedRead;
  private boolean isEnded;
  private boolean isRepeatable;
  private boolean hasReadReplacedTable;

  ReadTracker(Participant participant, SessionHolder holder) {
    this.participant = participant;
    this.holder = holder;
  }

  /** Notes a lock that protects the transaction's reads, and that a replay releases. */
  public void recordAdvisoryLock() {
    hasAdvisoryLock = true;
  }

  /**
   * Returns whether a replay may ignore a committed change of what {@code read} has returned, if
   * the isolation level permits that too. It may not if the change would be overwritten.
   */
  public boolean mayChangeInReplay(RecordedRead read) {
    return (read.isValid() || (isResuming && !read.isStale()))
        && !hasAdvisoryLock
        && !read.hasValidatedAny(overwrittenKeys);
  }

  /** Sets whether a replay follows the wait of a query. Provisional reads then stay pending. */
  void setResuming(boolean isResuming) {
    this.isResuming = isResuming;
  }

  /** Precedes a query under READ UNCOMMITTED, which no validation covers. */
  public void recordUncommittedRead() throws SQLException {
    checkIsolation(hasWrite || TransactionContext.getCurrent() != null);
    hasUncommittedRead = true;
  }

  void recordWrite() throws SQLException {
    checkIsolation(hasUncommittedRead);
    hasWrite = true;
  }

  private static void checkIsolation(boolean isViolated) throws SQLException {
    if (isViolated) {
      throw SqlErrors.createRefusal(
          "READ UNCOMMITTED in a global transaction, or in a local one that reads and writes");
    }
  }

  /** Returns whether {@code read} has selected only rows that the transaction locks afterwards. */
  public boolean isSuperseded(RecordedRead read) {
    return read.hasValidatedOnly(lockedKeys);
  }

  /** Notes the rows of a locking read, on which a later write of them is then based. */
  public void recordLockingRead(Collection<LockKey> writeKeys, ReadPlan plan) {
    for (LockKey key : writeKeys) {
      lockingPlansByRow
          .computeIfAbsent(ReadKey.ofLock(key), absent -> new CompactSet<>())
          .add(plan);
      lockedKeys.add(ReadKey.ofLock(key));
    }
  }

  /** With {@code isOverwrite}, the rows get values that may have been computed from a read. */
  void recordWrittenRows(Collection<LockKey> writeKeys, boolean isOverwrite) {
    for (LockKey writeKey : writeKeys) {
      ReadKey key = ReadKey.ofLock(writeKey);
      lockedKeys.add(key);
      if (isOverwrite && !lockingPlansByRow.containsKey(key)) {
        overwrittenKeys.add(key);
      }
    }
  }

  /** Adds the part of an earlier query of the thread that has read the overwritten {@code rows}. */
  void addEarlierRead(EarlierQuery query, Set<LockKey> rows, Runnable rejectionAction)
      throws SQLException {
    // A replay writes the rows again.
    Set<LockKey> addedRows = threadReadRows.computeIfAbsent(query, absent -> new CompactSet<>());
    List<LockKey> unlockedRows =
        rows.stream()
            .filter(
                row ->
                    !addedRows.contains(row)
                        && lockingPlansByRow.getOrDefault(ReadKey.ofLock(row), Set.of()).stream()
                            .noneMatch(query::isSupersededBy))
            .toList();
    if (!unlockedRows.isEmpty()) {
      addedRows.addAll(unlockedRows);
      RecordedRead read =
          RecordedRead.createForKeys(
              query.getEarliestPlan(),
              query.getSnapshot(),
              query.computeRowKeys(holder, unlockedRows),
              query::hasSameResult);
      read.limitGrantIndex(query.findMaxGrantIndex());
      threadReads.addRead(read);
      rejectionActions.put(read, rejectionAction);
    }
  }

  /** Precedes a write to a table that is not excluded. */
  public void requestScopeReads() {
    needsScopeReads = true;
  }

  /** Like {@link #requestScopeReads()}, for a captured write of {@code commands}. */
  void requestScopeReads(List<WriteStep.Command> commands) {
    requestScopeReads();
    nextCommands = commands;
  }

  /** Adds the earlier queries of the connection and the request, if a write needs them. */
  void addScopeReads() throws SQLException {
    if (needsScopeReads) {
      needsScopeReads = false;
      scopes = participant.recentQueries().listScopes(holder);
      for (ReadScope scope : scopes) {
        scope.addReadsTo(this, holder);
      }
      if (contextReads == null) {
        for (WriteStep.Command command : nextCommands) {
          recordLocalWrite(EarlierQuery.createSignature(command));
        }
      }
      nextCommands = List.of();
    }
  }

  /** A retry that repeats the write with {@code signature} without a query has the old values. */
  private void recordLocalWrite(Object signature) throws SQLException {
    history.addWrite(signature);
    for (ReadScope scope : scopes) {
      for (EarlierQuery query : scope.listOmittedQueries(signature)) {
        if (!scopeReads.containsKey(query)) {
          addScopeRead(query, query.computeUsedKeys());
        }
      }
    }
  }

  void addScopeRead(EarlierQuery query, ReadKeys keys) {
    if (!scopeReads.containsKey(query)) {
      RecordedRead read =
          RecordedRead.createForKeys(
              query.getEarliestPlan(), query.getSnapshot(), keys, query::hasSameResult);
      read.limitGrantIndex(query.findMaxGrantIndex());
      scopeReads.put(query, new ScopeRead(keys, read));
      threadReads.addRead(read);
      rejectionActions.put(read, query::markRejected);
    }
  }

  AtomicReference<TransactionState> getState() {
    return state;
  }

  StatementHistory getHistory() {
    return history;
  }

  void addCommitAction(Runnable action) {
    commitActions.add(action);
  }

  /** Runs {@code optionalAction} after the transaction, unless too many wait. Thread-safe. */
  void runAfterEnd(Runnable optionalAction) {
    if (transactionEnd.getNumberOfDependents() < PendingReads.MAX_SEPARATE_READ_COUNT) {
      var unused = transactionEnd.thenRun(optionalAction);
    }
  }

  /**
   * Returns the background validations that can spare this transaction a failure, or a wait for
   * later writers. A branch waits at the coordinator first, where deadlocks are detected.
   */
  List<CompletableFuture<Void>> listPendingScanValidations() throws SQLException {
    List<CompletableFuture<Void>> validations = new ArrayList<>();
    for (Map.Entry<EarlierQuery, ScopeRead> entry : scopeReads.entrySet()) {
      CompletableFuture<Void> validation = entry.getKey().findPendingScanValidation();
      RecordedRead read = entry.getValue().read;
      if (validation == null || read.isValid() || !TransactionContext.listSuspended().isEmpty()) {
        continue;
      }
      Set<ReadKey> awaitedKeys = entry.getKey().getCoveringKeys().getKeys();
      if (read.isStale()
          || (contextReads == null && entry.getValue().keys.getKeys().containsAll(awaitedKeys))) {
        validations.add(validation);
      }
    }
    return validations;
  }

  /** Adopts the validations of earlier queries that have ended since this transaction got them. */
  void applyScanValidations() {
    scopeReads.forEach(
        (query, scopeRead) -> {
          if (query.isResultValidated() && !scopeRead.read.isValid()) {
            scopeRead.read.recordValidKeys(scopeRead.keys.getKeys());
          }
        });
  }

  void recordCommit() {
    commitActions.forEach(Runnable::run);
    if (hasWrite) {
      state.set(TransactionState.EXEMPT);
      scopeReads.forEach(
          (query, scopeRead) -> {
            if (!unconfirmedReads.contains(scopeRead.read)) {
              query.recordValidation(scopeRead.keys, assignedTables);
            }
          });
    }
  }

  /** Makes the reads of {@code tables} depend on undecided debits, which they otherwise ignore. */
  void recordCounterAssignment(Set<TableName> tables) {
    if (!tables.isEmpty()) {
      assignedTables.addAll(tables);
    }
  }

  void joinContext(TransactionContext context) {
    if (contextReads == null || !contextReads.getContext().equals(context)) {
      contextReads = ContextReads.forContext(participant, context);
      contextReads.addTransaction(ownReads);
      state.set(TransactionState.EXEMPT);
      contextReads.getAssignedTables().addAll(assignedTables);
      assignedTables = contextReads.getAssignedTables();
    }
  }

  /** After the transaction's end, validates the reads that its context will not. */
  public void validateLateReads() throws SQLException {
    if (isEnded && contextReads != null && !contextReads.getContext().isReadValidationDeferred()) {
      contextReads.validateEndedReads();
    }
  }

  /**
   * Returns the context if it leaves the validation of the reads to the local commit, whose keys
   * then cover the rows that the application reads later.
   */
  @Nullable TransactionContext prepareImmediateValidation() {
    TransactionContext context = contextReads == null ? null : contextReads.getContext();
    if (context == null || context.isReadValidationDeferred() || context.isRollbackOnly()) {
      return null;
    }
    ownReads.listReads().forEach(RecordedRead::skipRows);
    return context;
  }

  /** Follows each run of {@code step}, whether or not it has succeeded. */
  void addRead(Step step) {
    RecordedRead read = step.getRead();
    if (read != null) {
      read.collectPlans(plans);
      overloadCheck.recordRun(step, read.getSnapshot());
      if (!read.isComplete()) {
        ownReads.addRead(read);
      }
    }
  }

  /** Precedes a write outside global transactions; see {@link OverloadCheck}. */
  void scheduleOverloadCheck(Schema schema) throws SQLException {
    overloadCheck.scheduleCheck(holder.getSession(), schema.getRoutineVersions(), plans);
  }

  /** Follows {@link #addRead} for that write. */
  void completeOverloadCheck() throws SQLException {
    RecordedRead read = overloadCheck.findUnplannedRead(holder, plans);
    if (read != null) {
      threadReads.addRead(read);
    }
  }

  /** Notes an error that may have aborted the database transaction. */
  void recordFailure(Exception failure) {
    hasFailure = true;
    hasRollbackError |=
        failure instanceof QuorateException
            || (failure instanceof SQLException error
                && String.valueOf(error.getSQLState()).startsWith("40"));
  }

  /** Precedes the end of the database transaction; see {@link TableNameCheck}. */
  void verifyTableNames(boolean precedesCommit) throws SQLException {
    if ((contextReads == null && !(hasWrite && precedesCommit)) || !holder.isInTransaction()) {
      return;
    }
    Set<TableName> names = new CompactSet<>();
    for (ReadPlan plan : plans) {
      if (plan.readsUncapturedTable()) {
        names.addAll(plan.getReadTables());
      }
    }
    if (!names.isEmpty()) {
      plans.forEach(plan -> names.removeAll(plan.getCapturedTables()));
    }
    if (names.isEmpty()) {
      return;
    }
    try {
      new TableNameCheck(holder.getSession(), holder, this::failForReplacedTable)
          .verifyNames(names);
      if (hasFailure || !precedesCommit) {
        holder.getSession().getConnection(); // Sends a scheduled check.
      }
    } catch (SQLException failure) {
      if (!"25P02".equals(failure.getSQLState())) { // An earlier error has aborted the transaction.
        throw failure;
      }
    }
  }

  /** Notes that the transaction is one query, whose result is returned only after the commit. */
  public void markRepeatable() {
    isRepeatable = true;
  }

  /** After a failed commit: whether the query is to be planned and run again. */
  public boolean needsRepeat() {
    return isRepeatable && hasReadReplacedTable;
  }

  private SQLException failForReplacedTable() {
    participant.catalog().invalidateSchema();
    hasReadReplacedTable = true;
    if (contextReads != null && !isRepeatable) {
      participant.resource().openBranch(contextReads.getContext()).vote(BranchVote.FAILED);
    }
    return SqlErrors.createSerializationFailure(
        "a view has replaced a table that it has read", null);
  }

  /** While the transaction {@code isReplayable}, its log bounds the number of its own reads. */
  void mergeExcessReads(boolean isReplayable) throws SQLException {
    if (!isReplayable) {
      ownReads.mergeExcessReads(holder);
      threadReads.mergeExcessReads(holder);
    }
    if (contextReads != null) {
      contextReads.getEndedReads().mergeExcessReads(holder);
    }
  }

  List<RecordedRead> listReads() {
    List<RecordedRead> reads = ownReads.listReads();
    threadReads.addReadsTo(reads);
    if (contextReads != null) {
      contextReads.getEndedReads().addReadsTo(reads);
    }
    return reads;
  }

  boolean hasOwnReads() {
    return !ownReads.listReads().isEmpty();
  }

  List<RecordedRead.Request> createRequests(List<RecordedRead> reads, GlobalLocks locks)
      throws SQLException {
    return createRequestBatch(reads, locks).requests;
  }

  RequestBatch createRequestBatch(List<RecordedRead> reads, GlobalLocks locks) throws SQLException {
    List<RecordedRead.Request> requests = new ArrayList<>(reads.size());
    boolean needsPolling = false;
    for (RecordedRead read : reads) {
      RecordedRead.Request request = read.createRequest(holder, assignedTables, locks::wasHeld);
      if (request == null) {
        continue;
      }
      // One answer decides both outcomes, because a writer can commit between two checks.
      ReadStatus status = checkAsSuspendedTransactions(request);
      if (status == ReadStatus.VALID) {
        read.recordStatus(request, ReadStatus.VALID);
        unconfirmedReads.add(read);
      } else {
        requests.add(request);
        needsPolling |= status == ReadStatus.UNDECIDED;
      }
    }
    return new RequestBatch(requests, needsPolling);
  }

  /** An earlier query of a scope ignores a suspended transaction, for which no write can wait. */
  private @Nullable ReadStatus checkAsSuspendedTransactions(RecordedRead.Request request) {
    List<TransactionContext> suspended =
        scopeReads.isEmpty() ? List.of() : TransactionContext.listSuspended();
    if (suspended.isEmpty()
        || scopeReads.values().stream().noneMatch(added -> added.read.equals(request.read()))) {
      return null;
    }
    return checkAsSuspendedTransactions(
        participant, request.snapshot(), request.keys(), /* ignoresCurrent= */ false);
  }

  /**
   * Validates {@code keys} against all writers but the transactions that the thread has suspended.
   */
  static ReadStatus checkAsSuspendedTransactions(
      Participant participant,
      Snapshot snapshot,
      Collection<ReadKey> keys,
      boolean ignoresCurrent) {
    List<TransactionContext> suspended = new ArrayList<>(TransactionContext.listSuspended());
    TransactionContext current = TransactionContext.getCurrent();
    if (ignoresCurrent && current != null && current.hasId()) {
      suspended.add(current);
    }
    suspended.addAll(participant.queueTickets().groupKeysByTicket(keys).keySet());
    // A check ignores only one transaction, but that can be another one for each key.

    List<ReadSet> reads =
        suspended.size() == 1 || keys.size() > PendingReads.MAX_SEPARATE_READ_COUNT
            ? List.of(snapshot.createReadSet(keys))
            : keys.stream().map(key -> snapshot.createReadSet(Set.of(key))).toList();
    Map<Integer, ReadStatus> bestStatusesByIndex = new HashMap<>();
    for (TransactionContext context : suspended) {
      List<ReadStatus> statuses =
          participant.resource().openBranch(context).check(List.of(), reads).readStatuses();
      for (int index = 0; index < statuses.size(); index++) {
        bestStatusesByIndex.merge(
            index, statuses.get(index), BinaryOperator.minBy(Comparator.naturalOrder()));
      }
    }
    return Collections.max(bestStatusesByIndex.values());
  }

  /** Follows a request that has left some of {@code reads} undecided or stale. */
  void logImprecision(List<RecordedRead> reads) throws SQLException {
    for (RecordedRead read : reads) {
      if (!read.isValid()) {
        read.logImprecision(holder);
      }
    }
  }

  /** Fails if a replay could not show whether a received result was that of an undone write. */
  void checkComparable(@Nullable RecordedRead unreceived) throws SQLException {
    for (RecordedRead read : listReads()) {
      if (read.getStatus() == ReadStatus.STALE_AFTER_OTHER_BRANCH && !read.equals(unreceived)) {
        throw SqlErrors.createSerializationFailure(
            "it may have read a write that was undone, and another of its branches has written"
                + " since",
            null);
      }
    }
  }

  /**
   * Precedes a replay, whose writes the reads of ended local transactions did not see. They get a
   * transaction of their own, because they would take the replay's snapshot ahead of its locks.
   */
  void repeatEndedReads() throws SQLException {
    List<RecordedRead> reads = threadReads.listReads();
    if (contextReads != null) {
      reads.addAll(contextReads.getEndedReads().listReads());
    }
    if (reads.stream().noneMatch(RecordedRead::isStale)) {
      return;
    }
    holder.prepareSnapshot().beginRead();
    for (RecordedRead read : reads) {
      if (!read.repeatIfStale(holder)) {
        throw SqlErrors.createSerializationFailure(
            "an earlier local transaction may have read a write that was undone; repeat that query",
            null);
      }
    }
    holder.rollBackForRetry();
  }

  /** Returns null unless the transaction began with a decided query under REPEATABLE READ. */
  public @Nullable PredictedReads findPredictedReads() {
    return predictedReads;
  }

  public void setPredictedReads(PredictedReads predictedReads) {
    this.predictedReads = predictedReads;
  }

  /** Leaves the remaining reads to the context, if there is one. */
  void endTransaction() {
    isEnded = true;
    if (predictedReads != null) {
      predictedReads.recordTransactionEnd();
    }
    commitActions.clear();
    if (hasRollbackError) {
      state.set(TransactionState.EXEMPT);
    } else {
      state.compareAndSet(
          TransactionState.OPEN,
          hasWrite || hasFailure ? TransactionState.FAILED : TransactionState.READ_ONLY);
    }
    if (hasRollbackError) {
      rejectionActions.forEach(
          (read, action) -> {
            if (!read.isValid()) {
              action.run();
            }
          });
    }
    if (hasRollbackError && contextReads == null && history.hasWriteAfterQuery()) {
      history.recordFailure();
      scopes.forEach(scope -> scope.addFailedTransaction(history));
    }
    if (hasFailure) {
      scopes.forEach(ReadScope::recordFailure);
    }
    transactionEnd.complete(null);
    // An ended transaction stays reachable from its queries.
    rejectionActions.clear();
    scopeReads.clear();
    unconfirmedReads.clear();
    threadReadRows.clear();
    threadReads.clearReads();
    if (contextReads != null) {
      contextReads.endTransaction(ownReads);
    }
  }
}
