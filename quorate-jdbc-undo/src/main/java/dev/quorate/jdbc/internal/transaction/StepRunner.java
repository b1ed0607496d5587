package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.ConcurrentInsertException;
import dev.quorate.jdbc.internal.capture.MarginConflictException;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.OldSnapshotException;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs one step that locks or writes, and never waits for another global transaction while it holds
 * database locks, because those could block that one's undo where no deadlock detector looks. If a
 * {@link CommitConditions condition} is not met, it rolls back, waits without a connection, and
 * replays the earlier steps.
 */
final class StepRunner {
  static final int MAX_FAILED_ATTEMPT_COUNT = 3;

  /**
   * How many debits of one row may use a connection of a server before the pool's size is known.
   */
  private static final int MIN_ROW_PERMIT_COUNT = 4;

  private static final int STALE_ATTEMPT_COUNT_BEFORE_PAUSE = 3;

  private final Participant participant;
  private final Dialect dialect;
  private final SessionHolder holder;
  private final ReplayLog log;
  private final CommitConditions conditions;
  private final ReadTracker reads;
  private final @Nullable BranchLocks branch;
  private final Step step;
  private final boolean precedesCommit;
  private final GlobalWait wait;
  private final DebitPermit debitPermit;
  private final @Nullable EqualDebitWait equalDebits;
  private final ReadPause pause;
  private Capture capture;
  private boolean isReplayPending;

  /** Whether the step runs before it has asked for its locks. */
  private boolean isOptimistic;

  /** Whether the next attempt is a locking read that may return before it has its lock. */
  private boolean isProvisionalRead;

  /** The current attempt's request during its write, if it may send one. */
  private @Nullable OverlappedRequest overlappedRequest;

  /** Present if the next attempt is a locking read that sends the request for its lock itself. */
  private @Nullable OverlappedRead overlappedRead;

  private int failedAttemptCount;
  private int staleAttemptCount;
  private @Nullable FailedDebitCheck debitCheck;
  private boolean hasRepeatedSkippingRead;
  private boolean hasAwaitedOutage;
  private boolean hasRolledBackForProbe;

  /** The step's previous attempt, if that failed. */
  private @Nullable FailedStep failedAttempt;

  /** Why the step is given up. It is thrown once the earlier steps are restored. */
  private @Nullable SQLException cancellation;

  StepRunner(
      Participant participant,
      SessionHolder holder,
      ReplayLog log,
      CommitConditions conditions,
      Step step,
      boolean precedesCommit) {
    this.participant = participant;
    this.holder = holder;
    this.log = log;
    this.conditions = conditions;
    this.step = step;
    this.precedesCommit = precedesCommit;
    dialect = participant.sessions().getDialect();
    reads = conditions.getReads();
    branch = conditions.getLocks() instanceof BranchLocks branchLocks ? branchLocks : null;
    if (branch != null) {
      // NOWAIT and SKIP LOCKED would take the refusal of a pause for a locked row.
      branch.beginStep(step, log.isRecording() && step.getWaitLimit().policy() == WaitPolicy.WAIT);
    }
    pause = new ReadPause(participant);
    wait = new GlobalWait(participant, holder, conditions, step.getWaitLimit());
    debitPermit = new DebitPermit(participant.hotRows().getFailedDebitQueues());
    equalDebits =
        EqualDebitWait.createWait(participant.hotRows().getFailedDebitQueues(), branch, step);
    capture = new Capture(holder, participant.catalog().getSchema(), branch);
  }

  /** After a failure: whether the earlier steps were rolled back and are not restored. */
  boolean hasLostEarlierSteps() {
    return isReplayPending;
  }

  /** After a failure: whether a part of the step is applied. */
  boolean hasPartialEffects() {
    return capture.hasWritten();
  }

  /** After a failure: whether the database transaction is as it was before the step. */
  boolean isCancelled() {
    return cancellation != null;
  }

  /** Returns once the earlier steps have their locks and valid reads. */
  void confirmConditions() throws SQLException {
    try (pause) {
      if (!confirmOrWait(conditions.getUnconfirmedLocks(precedesCommit))) {
        runStep();
      }
    }
  }

  /** Rolls back, and runs the steps of the log again with fresh definitions. */
  void replayTransaction(StaleSchemaException cause, ReplayWait replayWait) throws SQLException {
    participant.catalog().invalidateSchema();
    rollBackForReplay(cause);
    replayWait.awaitReplay(wait);
    runStep();
  }

  /** Runs the steps of the log again, after another runner's {@link #rollBackForReplay}. */
  void resumeTransaction() throws SQLException {
    isReplayPending = true;
    log.checkReplayable(null);
    runStep();
  }

  void runStep() throws SQLException {
    try (pause) {
      repeatAttempts();
    } finally {
      debitPermit.leaveRow();
      if (equalDebits != null) {
        equalDebits.releasePermit();
      }
    }
  }

  private void repeatAttempts() throws SQLException {
    for (boolean isDone = false; !isDone; ) {
      try {
        awaitEqualDebits();
        if (branch != null && !isReplayPending && !hasAdoptedFailure()) {
          acquirePredictedLocks(branch);
          if (step.onlyPredictsLocks() && !isReplayPending) {
            return;
          }
        }
        awaitDebitPermit();
        if (hasAdoptedFailure() && !(isReplayPending && !log.getSteps().isEmpty())) {
          isReplayPending = false;
          capture = new Capture(holder, participant.catalog().getSchema(), branch);
          requireNonNull(step.findWrite()).reportAdoptedFailure();
          return;
        }
        boolean isFirstDeclaration =
            step.getAccess() == Step.Access.DECLARATION
                && log.getSteps().isEmpty()
                && !holder.isInTransaction();
        isDone = attemptStep();
        if (isDone) {
          shareFailedDebits(/* violation= */ null);
        }
        if (isDone && isFirstDeclaration) {
          holder.rollBackForRetry(); // Later reads must see the writers that it has waited for.
        }
      } catch (MarginConflictException conflict) {
        rollBackForReplay(conflict);
        wait.awaitEarlierAmounts(requireNonNull(branch), conflict);
      } catch (SQLException failure) {
        if (!prepareRetry(failure)) {
          throw failure instanceof ConcurrentInsertException attempt
              ? attempt.getFinalFailure()
              : failure;
        }
        rollBackForReplay(failure);
      } finally {
        debitPermit.releasePermit();
      }
    }
  }

  /** A transaction that cannot release its connection gains nothing by waiting. */
  private boolean mayQueueDebit() {
    return log.isRecording() && !holder.isPinned();
  }

  private boolean hasAdoptedFailure() {
    WriteStep write = step.findWrite();
    return write != null && write.hasAdoptedFailure();
  }

  /** Returns whether the step has waited, and so holds no database transaction. */
  private boolean awaitEqualDebits() throws SQLException {
    if (equalDebits == null
        || hasAdoptedFailure()
        || !mayQueueDebit()
        || holder.hasOpenPrediction()
        || !equalDebits.needsPermit()) {
      return false;
    }
    debitPermit.releasePermit();
    if (holder.isInTransaction()) {
      rollBackForReplay(null);
    }
    equalDebits.awaitPermit(wait);
    return true;
  }

  /**
   * An open transaction would pay with a replay, and a {@link HotDebit} group has its own permit.
   */
  private int computeDebitPermitCount(BranchLocks branchLocks) {
    if (holder.isInUse() || holder.isInTransaction() || branchLocks.hasWaitListener()) {
      return 0;
    }
    return dialect.getSingleWriter().isPresent()
        ? FailedDebitQueues.PERMIT_COUNT
        : Math.max(MIN_ROW_PERMIT_COUNT, participant.poolQueue().getMaxBorrowedCount() / 2);
  }

  /** An equal debit may have failed during each earlier wait. */
  private void awaitDebitPermit() throws SQLException {
    do {
      awaitEqualDebits();
      if (branch == null
          || hasAdoptedFailure()
          || debitPermit.tryAcquire(capture, computeDebitPermitCount(branch))
          || !mayQueueDebit()) {
        return;
      }
      if (holder.isInTransaction()) {
        rollBackForReplay(null);
      }
      debitPermit.awaitPermit(wait, branch);
    } while (awaitEqualDebits());
  }

  private void acquirePredictedLocks(BranchLocks branchLocks) throws SQLException {
    Session session = holder.findSession();
    PoolQueue.checkDeadline(branchLocks.getContext());
    if (session == null) {
      participant.sessions().checkAvailable();
      participant.poolQueue().checkAdmission(branchLocks.getContext());
    }
    // A request after the write would hold the only write lock of a single-writer database.
    boolean isSingleWriter = dialect.getSingleWriter().isPresent();
    isProvisionalRead = !isSingleWriter && mayReadProvisionally();
    if (isProvisionalRead) {
      return;
    }
    isOptimistic = !isSingleWriter && log.isRecording() && !step.expectsContention(capture);
    if (isOptimistic && (precedesCommit || !step.onlyInserts(capture))) {
      if (session == null && mayUseHints()) {
        capture.setPredictionHints(participant.catalog().getKeyHints());
      }
      // An existing row that the parameters name is never written before its lock is held.
      step.predictLocks(capture, false);
      isOptimistic =
          capture.hasHintedLocks() || branchLocks.areExclusive(capture.getLocks().getWriteKeys());
    } else {
      predictLocks(session);
    }
    if (isOptimistic && !capture.hasHintedLocks()) {
      return;
    }
    LockSet predicted = capture.getLocks();
    // Likewise, other transactions wait for the database lock of a row that is only reserved.
    boolean sendsAllMarks = branchLocks.sendsMarksWith(predicted);
    boolean includesMarks =
        precedesCommit || isSingleWriter || predicted.getWriteKeys().isEmpty() || sendsAllMarks;
    LockSet missing =
        branchLocks.findMissingLocks(includesMarks ? predicted : predicted.withoutMarks());
    if (CommitConditions.isEmpty(missing)) {
      return;
    }
    if (holder.isInUse() || holder.isInTransaction() || !mayWait()) {
      missing.addAll(conditions.getUnconfirmedLocks(sendsAllMarks));
      overlappedRead = tryOverlapRead(branchLocks, missing);
      if (overlappedRead == null) {
        confirmOrWait(missing);
      }
      return;
    }
    // Unless connections are scarce, a first statement may borrow one ahead of its grant too.
    if (!participant.poolQueue().isExhausted()
        && participant.queryValidator().expectsCoordinatorAnswer()) {
      overlappedRead = tryOverlapRead(branchLocks, missing);
      if (overlappedRead != null) {
        return;
      }
    }
    isReplayPending = true;
    if (wait.awaitConditions(missing)) {
      isReplayPending = false;
    } else {
      rollBackForReplay(null);
    }
  }

  /**
   * A request that overlaps its update holds a connection. If the pool limits the rate, it precedes
   * the borrow instead. See journal/decisions/jdbc/overlapped-lock-request.md.
   */
  private boolean mayUseHints() {
    WriteStep write = step.findWrite();
    return write != null
        && write.hasOneCommand()
        && mayWait()
        && !mayReturnProvisionally()
        && participant.poolQueue().isExhausted();
  }

  private boolean mayReadProvisionally() throws SQLException {
    if (!mayReturnProvisionally() || !step.locksOneRow(capture)) {
      return false;
    }
    step.predictLocks(capture, false);
    return !predictsContendedRow();
  }

  private boolean predictsContendedRow() {
    return capture.getLocks().getWriteKeys().stream()
        .anyMatch(participant.contendedRows()::containsRow);
  }

  /** Only PostgreSQL's READ COMMITTED is known to lock nothing for a row that it skips. */
  private @Nullable OverlappedRead tryOverlapRead(BranchLocks branchLocks, LockSet missing)
      throws SQLException {
    Step.RowQuery query =
        mayWait()
                && !precedesCommit
                && log.isRecording()
                && missing.getMarks().isEmpty()
                && holder.hasStatementSnapshots()
                && !dialect.locksBeyondSnapshot()
            ? step.findRowQuery(capture)
            : null;
    return query == null || predictsContendedRow()
        ? null
        : new OverlappedRead(conditions, branchLocks, query, missing);
  }

  /** See {@link dev.quorate.jdbc.DataSourceOptions.Builder#returnProvisionalResults}. */
  private boolean mayReturnProvisionally() {
    return participant.returnsProvisionalResults()
        && !precedesCommit
        && log.isRecording()
        && keepsRowLocks();
  }

  /** A rollback to a savepoint frees the row locks that keep an undo from completing unnoticed. */
  private boolean keepsRowLocks() {
    return !log.hasSavepoint()
        && !holder.isSessionModified() // As by SAVEPOINT in SQL.
        && step.getWaitLimit().equals(WaitLimit.NONE);
  }

  /** Ends the transaction that a preliminary read has begun, if any. */
  private void predictLocks(@Nullable Session session) throws SQLException {
    if (session != null && session.isInTransaction()) {
      // A preliminary read must not take InnoDB's snapshot ahead of the application's first read.
      boolean wouldTakeSnapshot =
          dialect.locksBeyondSnapshot() && !holder.hasStatementSnapshots() && !reads.hasOwnReads();
      step.predictLocks(capture, !session.isWriting() && !wouldTakeSnapshot);
      return;
    }
    try {
      step.predictLocks(capture, true);
    } finally {
      holder.rollBackForRetry();
    }
  }

  /** Returns false if the database transaction was rolled back and another attempt is due. */
  private boolean attemptStep() throws SQLException {
    OverlappedRead overlapped = overlappedRead;
    overlappedRead = null;
    if (rollBackForProbe()) {
      return false;
    }
    if (isReplayPending) {
      reads.checkComparable(step.getRead());
      reads.repeatEndedReads();
    }
    Schema schema = beginTransaction();
    if (schema == null) {
      rollBackForReplay(null);
      return false;
    }
    if (isReplayPending) {
      replayEarlierSteps(schema);
      holder.recordReplay();
      isReplayPending = false;
    }
    capture = new Capture(holder, schema, branch);
    capture.setReplayable(log.isRecording());
    debitPermit.prepareCapture(capture);
    if (equalDebits != null && equalDebits.hasQueue()) {
      capture.requireImmediateWrite();
    }
    if (debitCheck != null && debitCheck.needsRowLocks()) {
      capture.requireDebitLocks();
    }
    if (cancellation != null) {
      throw cancellation;
    }
    allowOverlappedRequest();
    try {
      if (overlapped == null) {
        step.execute(capture);
      } else {
        overlapped.executeStep(step, capture);
      }
    } catch (SQLException failure) {
      if (branch == null && step.isRefused()) {
        cancelStep(failure);
        if (capture.hasWritten()) {
          rollBackForReplay(failure);
        }
      } else if (confirmFailure(failure)) {
        shareFailedDebits(failure);
        throw failure;
      }
      return false;
    }
    if (overlapped != null && overlapped.isDeclined()) {
      awaitDeclinedRequest(overlapped.getRequestedLocks(), overlapped.getDueReads());
      return false;
    }
    failedAttempt = null;
    verifyDeclarations(step);
    if (!confirmFailedDebits(/* mayBeAborted= */ false)) {
      return false;
    }
    reads.addRead(step);
    reads.completeOverloadCheck();
    if (!hasRepeatedSkippingRead && isSkippingReadStale()) {
      hasRepeatedSkippingRead = true;
      rollBackForReplay(null);
      return false;
    }
    conditions.addLocks(capture.getLocks());
    if (isProvisionalRead) {
      return confirmFoundRow();
    } else if (isOptimistic && step.hasRepeatableResult() && mayReturnProvisionally()) {
      return true;
    }
    LockSet missing = conditions.getUnconfirmedLocks(precedesCommit);
    if (precedesCommit
        || isRequestDeclined()
        || !(missing.isEmpty() || mayDeferLocks(missing))
        || needsValidation()) {
      return confirmOrWait(
          branch != null && branch.sendsMarksWith(missing)
              ? conditions.getUnconfirmedLocks(true)
              : missing);
    }
    if (!missing.isEmpty()
        && (capture.getChanges().isEmpty()
            || !capture.getChanges().stream()
                .allMatch(change -> change instanceof RowChange row && row.before() == null))) {
      conditions.recordUnconfirmedRows();
    }
    return true;
  }

  /** A write that has not asked for its locks yet would do so directly afterwards. */
  private void allowOverlappedRequest() {
    WriteStep write = step.findWrite();
    overlappedRequest = null;
    if (branch != null
        && isOptimistic
        && write != null
        && write.hasOneCommand()
        && !mayReturnProvisionally()) {
      overlappedRequest =
          new OverlappedRequest(
              conditions, branch, participant.catalog().getKeyHints(), precedesCommit);
      capture.setLockRequester(overlappedRequest);
    }
  }

  private boolean isRequestDeclined() {
    return overlappedRequest != null && overlappedRequest.isDeclined();
  }

  /** An absent row has no database lock, so its query must follow the grant of the global one. */
  private boolean confirmFoundRow() throws SQLException {
    if (step.hasFoundRow()) {
      return true;
    }
    isProvisionalRead = false;
    LockSet missing = conditions.getLocks().findMissingLocks(capture.getLocks());
    rollBackForReplay(null);
    wait.awaitConditions(missing);
    return false;
  }

  /**
   * Returns whether {@code missing} may wait for the request before the commit. No other
   * transaction may have written under it, or the step's count could depend on an undecided write.
   */
  private boolean mayDeferLocks(LockSet missing) {
    if (branch == null || !isOptimistic) {
      return false;
    }
    branch.recordInsertedRows(capture);
    return keepsRowLocks() && step.hasRepeatableResult() && branch.areExclusive(missing);
  }

  /**
   * Under MySQL's REPEATABLE READ, the first write of a table on a physical connection loads its
   * definition on another one. Phase two may be waiting for this transaction's rows, and their
   * other waiters may have the pool. So the load follows a rollback instead, unless a replay would
   * have to repeat a query, whose result may have changed.
   */
  private boolean rollBackForProbe() throws SQLException {
    Session session = holder.findSession();
    WriteStep write = step.findWrite();
    if (branch == null
        || write == null
        || hasRolledBackForProbe
        || session == null
        || !session.isWriting()
        || dialect.getDefinitionProbes() == null) {
      return false;
    }
    CatalogReader reader = holder.findOutsideReader();
    if (reader == null || !reader.retainsConnection() || holder.isPinned()) {
      return false;
    }
    TableMetadata table = write.getFirstTable(capture);
    if (table.version() == null
        || session.getWrittenTables().hasProbe(table)
        || !log.hasOnlySteps(earlier -> earlier.findWrite() != null)
        || reader.tryReadCatalog(connection -> true).isPresent()) {
      return false;
    }
    hasRolledBackForProbe = true;
    rollBackForReplay(null);
    holder.getSession().getWrittenTables().ensureProbe(table);
    return true;
  }

  /** Returns the definitions to use, or null if the open transaction cannot write. */
  private @Nullable Schema beginTransaction() throws SQLException {
    Session session = holder.prepareSnapshot();
    if (step.getAccess() != Step.Access.READ) {
      try {
        participant.guard().verifySession(session);
      } catch (OldSnapshotException inconclusive) {
        return null; // The next attempt claims the database before it begins a transaction.
      }
      if (branch != null) {
        participant.guard().checkDurability(holder);
      }
    }
    session.setStandbyRequired(branch != null);
    session.setIdleTimeout(branch == null ? null : branch.getContext().getRemainingTime());
    if (!session.isInTransaction() && !isReplayPending) {
      step.prepareSession(capture);
    }
    boolean isVerified = session.isWriting() || step.getAccess() == Step.Access.READ;
    if (step.getAccess() == Step.Access.READ) {
      session.beginRead();
    } else if (!session.beginWrite(participant.lockWaitTimeout())) {
      return null;
    }
    return isVerified
        ? participant.catalog().getSchema()
        : participant.catalog().getVerifiedSchema(session);
  }

  private void replayEarlierSteps(Schema schema) throws SQLException {

    List<Step> steps = log.getSteps();
    holder.inheritSnapshotKeys(steps);
    for (int index = 0; index < steps.size(); index++) {
      Step earlier = steps.get(index);
      capture = new Capture(holder, schema, branch);
      SQLException violation = null;
      boolean isSame = false;
      try {
        isSame = earlier.replay(capture);
      } catch (SQLException failure) {
        if (!FailedStep.dependsOnRows(failure, dialect)) {
          throw holder.getLastKey().translateFailure(failure);
        }
        violation = failure;
      }
      if (!isSame) {
        throw SqlErrors.createSerializationFailure(
            "it was replayed after a conflict, and call " + (index + 1) + " had another result",
            violation);
      }
      reads.addRead(earlier);
      if (!(earlier instanceof FailedStep)) {
        verifyDeclarations(earlier);
        conditions.addLocks(capture.getLocks());
      }
    }
  }

  /** Returns whether the application gets {@code failure}, which no undone write has caused. */
  private boolean confirmFailure(SQLException failure) throws SQLException {
    FailedStep previous = failedAttempt;
    failedAttempt = new FailedStep(step, failure);
    if (!FailedStep.dependsOnRows(failure, dialect)) {
      return true;
    }
    verifyExclusions(step.getRead(), /* mayBeAborted= */ true);
    // The wrapper's own violation of a bound, unlike PostgreSQL's error, leaves the transaction
    // open.
    if (!confirmFailedDebits(!(failure instanceof SQLIntegrityConstraintViolationException))) {
      return false;
    }
    failedAttempt.recordRead(capture, previous);
    reads.addRead(step);
    LockSet missing = conditions.getUnconfirmedLocks(false);
    return (missing.isEmpty() && !needsValidation()) || confirmOrWait(missing);
  }

  /** Returns false if the database transaction was rolled back and another attempt is due. */
  private boolean confirmFailedDebits(boolean mayBeAborted) throws SQLException {
    RecordedRead read = step.getRead();
    if (hasAdoptedFailure()) {
      return true;
    }
    debitPermit.recordResult(!capture.getFailedDebits().isEmpty());
    if (read == null || capture.getFailedDebits().isEmpty()) {
      return true;
    }
    if (debitCheck == null) {
      debitCheck = new FailedDebitCheck(participant, holder, conditions.getLocks(), wait);
    }
    if (debitCheck.areFailuresFinal(capture, read, mayBeAborted)) {
      return true;
    }
    rollBackForReplay(null);
    if (equalDebits == null) {
      debitCheck.awaitBlockers();
    } else {
      equalDebits.awaitBlockers(debitCheck, mayQueueDebit() && !holder.hasOpenPrediction());
    }
    return false;
  }

  /** Follows the step's last attempt, which has thrown {@code violation} unless that is null. */
  private void shareFailedDebits(@Nullable SQLException violation) throws SQLException {
    RecordedRead read = step.getRead();
    if (capture.getFailedDebits().isEmpty()) {
      if (equalDebits != null && violation == null && !hasAdoptedFailure()) {
        equalDebits.recordSuccess();
      }
    } else if (debitCheck != null
        && read != null
        && read.isValid()
        && (violation == null || violation instanceof SQLIntegrityConstraintViolationException)) {
      // The predicate may use the clock, so only the debits from before its snapshot are answered.
      if (debitCheck.shareFailures() && equalDebits != null) {
        equalDebits.recordFailure(
            new EqualDebitQueue.Failure(read.getSnapshot().timeNanos(), violation));
      }
    }
  }

  private void verifyDeclarations(Step executed) throws SQLException {
    RecordedRead read = executed.getRead();
    if (read != null && read.hasSnapshotBeforeDeclarations()) {
      throw new StaleSchemaException(
          "The resource's declarations have changed since the transaction's snapshot");
    }
    verifyExclusions(read, /* mayBeAborted= */ false);
  }

  private void verifyExclusions(@Nullable RecordedRead read, boolean mayBeAborted)
      throws SQLException {
    ReadPlan plan = read == null ? null : read.findPlanWithExclusion();
    if (plan != null) {
      participant.exclusionLease().verifyExclusions(participant, holder, plan, mayBeAborted);
    }
    if (read != null) {
      SchemaClaimCheck.verifyClaims(participant, holder, read.listSecondSchemas(), mayBeAborted);
    }
  }

  /** SKIP LOCKED must not wait for the writers of its unlocked rows, but can run again at once. */
  private boolean isSkippingReadStale() throws SQLException {
    RecordedRead read = step.getRead();
    return read != null
        && step.getWaitLimit().policy() == WaitPolicy.SKIP_LOCKED
        && log.isRecording()
        && conditions.needsValidation(read)
        && !conditions.tryConfirm(new LockSet(), List.of(read))
        && read.isStale();
  }

  private boolean needsValidation() throws SQLException {
    RecordedRead read = step.getRead();
    return read != null
        && step.getWaitLimit().policy() != WaitPolicy.SKIP_LOCKED
        && conditions.needsValidation(read);
  }

  /** Returns false if the database transaction was rolled back and another attempt is due. */
  private boolean confirmOrWait(LockSet missing) throws SQLException {
    RecordedRead read = step.getRead();
    // Only the step's own rows decide whether it fails or skips.
    List<RecordedRead> dueReads =
        mayWait()
            ? reads.listReads()
            : read != null && needsValidation() ? List.of(read) : List.of();
    boolean isConfirmed;
    try (OutageRelease release = new OutageRelease(holder, () -> rollBackForReplay(null))) {
      if (branch == null && mayWait() && log.isRecording() && !hasAwaitedOutage) {
        release.scheduleRelease(participant.queryValidator().computeOutageDelayNanos());
      }
      isConfirmed = !isRequestDeclined() && conditions.tryConfirm(missing, dueReads);
      if (release.hasRolledBack()) {
        hasAwaitedOutage =
            true; // A coordinator that is always slow must not cause endless replays.
        return false;
      }
    }
    if (isConfirmed) {
      if (precedesCommit && branch != null && step.getAccess() == Step.Access.WRITE) {
        HeaderVerification.verifyHeader(branch.getContext()); // A write may need no lock.
      }
      return true;
    }
    awaitDeclinedRequest(missing, dueReads);
    return false;
  }

  /** Rolls back, and returns once another attempt may get {@code missing}. */
  private void awaitDeclinedRequest(LockSet missing, List<RecordedRead> dueReads)
      throws SQLException {
    if (conditions.areDeclarationsOutdated()) {
      rollBackForReplay(null);
      return;
    }
    reads.logImprecision(dueReads);
    rollBackForReplay(null);
    wait.checkDeadline();
    if (step.getWaitLimit().policy() == WaitPolicy.NOWAIT) {
      cancelStep(
          dialect.createNowaitFailure(
              "An undecided global transaction holds or has changed rows of a query with NOWAIT"));
    } else if (mayWait()
        || !step.skipRows(conditions.getLocks().findLockedKeys(missing.getWriteKeys()))) {
      recordContention(missing);
      boolean hasStaleRead = dueReads.stream().anyMatch(RecordedRead::isStale);
      // Otherwise only a pause can have declined the marks, and no request would wait for its end.
      wait.awaitConditions(missing.isEmpty() && !hasStaleRead ? missing : missing.withoutMarks());
      pauseWriters(dueReads);
    }
  }

  /** Lets the next attempt succeed on a table whose writers would make each one stale. */
  private void pauseWriters(List<RecordedRead> dueReads) throws SQLException {
    Set<ReadKey> keys = new HashSet<>();
    for (RecordedRead read : dueReads) {
      if (read.isStale()) {
        keys.addAll(read.getRequestedKeys());
      }
    }
    if (!keys.isEmpty()
        && ++staleAttemptCount >= STALE_ATTEMPT_COUNT_BEFORE_PAUSE
        && !pause.isActive()) {
      wait.runWait(() -> pause.awaitPause(keys, conditions.getLocks(), wait.getRemainingNanos()));
    }
  }

  private void recordContention(LockSet missing) throws SQLException {
    if (branch != null
        && !missing.getWriteKeys().isEmpty()
        && dialect.getSingleWriter().isEmpty()) {
      Set<LockKey> lockedKeys = branch.findLockedKeys(missing.getWriteKeys());
      if (participant.returnsProvisionalResults() || step.getAccess() == Step.Access.LOCK) {
        lockedKeys.forEach(participant.contendedRows()::addRow);
      }
      step.recordContention(capture, lockedKeys);
      for (Step earlier : log.getSteps()) {
        earlier.recordContention(capture, lockedKeys);
      }
    }
  }

  private void cancelStep(SQLException cause) {
    cancellation = cause;
    RecordedRead read = step.getRead();
    if (read != null) {
      read.discardKeys();
    }
  }

  private boolean mayWait() {
    return step.getWaitLimit().policy() == WaitPolicy.WAIT;
  }

  void rollBackForReplay(@Nullable SQLException cause) throws SQLException {
    isReplayPending = true;
    overlappedRequest = null;
    overlappedRead = null;
    debitPermit.releasePermit();
    boolean wasInTransaction = holder.isInTransaction();
    holder.prepareReplay();
    holder.rollBackForRetry();
    conditions.discardWrites();
    Session session = wasInTransaction ? holder.findSession() : null;
    if (session != null && dialect.wasRollbackIncomplete(session.getConnectionForSettings())) {
      log.discardSteps("it wrote a table without transactions, which keeps that write");
    }
    if (wasInTransaction) {
      log.checkReplayable(cause);
      log.restoreSession(holder);
    }
  }

  /** Returns whether another attempt may succeed, and discards definitions that may be stale. */
  private boolean prepareRetry(SQLException failure) {
    boolean isStale =
        failure instanceof StaleSchemaException
            || (failedAttemptCount == 0 && dialect.classifyFailure(failure) == FailureKind.SCHEMA);
    if (isStale) {
      participant.catalog().invalidateSchema();
    }
    // A locking scan can deadlock with another transaction's undo, which the caller cannot avoid.
    return (isStale || dialect.isDeadlock(failure) || failure instanceof ConcurrentInsertException)
        && ++failedAttemptCount < MAX_FAILED_ATTEMPT_COUNT;
  }

  /** Runs between a rollback and its replay. */
  @FunctionalInterface
  interface ReplayWait {
    void awaitReplay(GlobalWait wait) throws SQLException;
  }
}
