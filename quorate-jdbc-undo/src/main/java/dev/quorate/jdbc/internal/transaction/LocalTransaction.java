package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.HotDebit.Outcome;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One local transaction of a logical connection. It becomes a branch when it first locks or writes
 * inside a global transaction, and then ends with exactly one vote.
 */
public final class LocalTransaction {
  private enum State {
    OPEN,
    /** The database transaction is rolled back, and the next step replays the log. */
    SUSPENDED,
    ENDED
  }

  private final Participant participant;
  private final SessionHolder holder;
  private final AdmittedStatements admittedStatements = new AdmittedStatements();
  private final PendingEvents events = new PendingEvents();

  private final ReadTracker reads;
  private ReplayLog log = new ReplayLog();
  private @Nullable CommitConditions conditions;
  private @Nullable GlobalLocks locks;

  /** Null unless it is {@link #locks}. */
  private @Nullable BranchLocks branch;

  private @Nullable HotDebit hotDebit;
  private State state = State.OPEN;
  private boolean hasAttemptedWrite;
  private boolean hasChangedSchema;

  /** Why only a rollback is possible; to a savepoint too, unless the transaction has ended. */
  private @Nullable Exception abortCause;

  public LocalTransaction(Participant participant, SessionHolder holder) {
    this.participant = participant;
    this.holder = holder;
    reads = new ReadTracker(participant, holder);
  }

  public ReadTracker getReads() {
    return reads;
  }

  public AdmittedStatements getAdmittedStatements() {
    return admittedStatements;
  }

  public PendingEvents getEvents() {
    return events;
  }

  /** Makes the transaction a writer, whose commit inserts {@code row}. */
  public void addEvent(EventRow row) throws SQLException {
    runStep(new EmptyStep(Access.WRITE), /* precedesCommit= */ false);
    events.addEvent(row);
  }

  @Nullable BranchLocks findBranch() {
    return branch;
  }

  @Nullable GlobalLocks findLocks() {
    return locks;
  }

  public ReplayLog getLog() {
    return log;
  }

  /** Returns whether no step has locked or written yet. */
  public boolean isReadOnly() {
    return locks == null;
  }

  /** Precedes every call that could observe a postponed debit, or change its effect. */
  public void runPostponedDebit() throws SQLException {
    if (hotDebit != null) {
      hotDebit.prepareOtherCall(this, hasAttemptedWrite);
    }
  }

  void setHotDebit(HotDebit debit) {
    if (state == State.ENDED || hotDebit != null) {
      debit.recordTransactionEnd();
    } else {
      hotDebit = debit;
      hasAttemptedWrite |= debit.isPostponed();
    }
  }

  /** Rolls back the database transaction for a query's wait. The next step replays the log. */
  public void suspendForReplay() throws SQLException {
    createReplayRunner().rollBackForReplay(null);
    setSuspended(!log.isEmpty());
  }

  /**
   * Follows {@link #suspendForReplay}, and adds a {@code query} that ran before it. With {@code
   * defersReplay}, only a further step replays the log, including {@code query}.
   */
  public void restoreQuery(Step query, boolean defersReplay) throws SQLException {
    if (!defersReplay) {
      resumeTransaction();
    }
    log.addStep(query);
    setSuspended(defersReplay);
  }

  private void setSuspended(boolean isSuspended) {
    if (state != State.ENDED) {
      state = isSuspended ? State.SUSPENDED : State.OPEN;
    }
  }

  /** Replays the log after {@link #suspendForReplay}, and aborts the transaction if that fails. */
  public void resumeTransaction() throws SQLException {
    if (state != State.SUSPENDED) {
      return;
    }
    state = State.OPEN;
    reads.setResuming(true);
    try {
      createReplayRunner().resumeTransaction();
    } catch (QuorateException refusal) {
      abort(refusal);
      throw CoordinatorErrors.translateRefusal(refusal);
    } catch (SQLException | RuntimeException | Error failure) {
      abort(failure instanceof Exception exception ? exception : new SQLException(failure));
      throw failure;
    } finally {
      reads.setResuming(false);
    }
  }

  private StepRunner createReplayRunner() {
    return new StepRunner(
        participant,
        holder,
        log,
        conditions == null
            ? new CommitConditions(participant.catalog(), new LocalWriterLocks(participant), reads)
            : conditions,
        new EmptyStep(isReadOnly() ? Access.READ : Access.WRITE),
        false);
  }

  public void runStep(Step step, boolean precedesCommit) throws SQLException {
    checkUsable();
    resumeTransaction();
    runPostponedDebit();

    StepRunner runner = null;
    try {
      TransactionContext context = TransactionContext.getCurrent();
      if (context != null) {
        // Opening the branch verifies the binding of the first write.
        if (step.getAccess() == Access.WRITE && conditions != null) {
          TransactionContext.callAsWriter(
              holder,
              () -> {
                context.verifyBinding();
                return true;
              });
        }
        reads.joinContext(context);
      }
      reads.mergeExcessReads(log.isRecording());
      if (conditions != null && conditions.isDueBefore(step)) {
        runner =
            new StepRunner(
                participant, holder, log, conditions, new EmptyStep(Access.WRITE), false);
        runner.confirmConditions();
        runner = null;
      }
      if (step.getAccess() == Access.READ) {
        ReadRunner.runRead(step, holder, reads, this::createCapture);
      } else {
        if (step.getAccess() == Access.WRITE) {
          reads.recordWrite();
        }
        reads.addScopeReads();
        runner =
            new StepRunner(
                participant,
                holder,
                log,
                joinContext(context, step.getAccess()),
                step,
                precedesCommit);
        runner.runStep();
      }
      log.addStep(step);
    } catch (ReplanException failure) {
      discardStep(step);
      throw failure;
    } catch (SQLException failure) {
      if (runner != null && runner.hasLostEarlierSteps()) {
        abort(failure);
      } else if (runner != null && runner.hasPartialEffects()) {
        abortCause = failure;
      }
      if (runner == null || !runner.isCancelled()) {
        log.addStep(new FailedStep(step, failure));
      }
      recordFailure(failure);
      throw failure;
    } catch (QuorateException refusal) {
      abort(refusal);
      throw CoordinatorErrors.translateRefusal(refusal);
    } catch (RuntimeException | Error failure) {
      abort(new SQLException(failure));
      throw failure;
    }
  }

  /** Rolls back {@code step}, which is planned again. That replays the earlier steps. */
  private void discardStep(Step step) throws SQLException {
    RecordedRead read = step.getRead();
    if (read != null) {
      read.discardKeys();
    }
    try {
      suspendForReplay();
    } catch (SQLException failure) {
      abort(failure);
      throw failure;
    }
  }

  /** Precedes a write that is no statement, so that the commit validates the reads. */
  public void prepareDriverWrite() throws SQLException {
    reads.requestScopeReads();
    runStep(new EmptyStep(Access.WRITE), /* precedesCommit= */ false);
  }

  /** Notes a refused write, so that a rollback after it fails the global transaction. */
  public void recordRefusedWrite() throws SQLException {
    TransactionContext context = TransactionContext.getCurrent();
    if (state != State.ENDED && context != null) {
      joinContext(context, Access.WRITE);
    }
  }

  /** Precedes DDL, which may commit implicitly and may be rolled back. */
  public void recordSchemaChange() throws SQLException {
    events.checkEmpty("DDL");
    checkUsable();
    runPostponedDebit();
    try {
      confirmConditions();
    } catch (SQLException failure) {
      abort(failure);
      throw failure;
    }
    hasChangedSchema = true;
    log.discardSteps("it ran DDL");
  }

  /** Ends the transaction if the database has rolled it back and would silently begin another. */
  public void abortIfRolledBack(SQLException failure) {
    FailureKind kind = participant.sessions().getDialect().classifyFailure(failure);
    // The errors of the wrapper and of PostgreSQL have no code. A savepoint may recover from those.
    if (holder.isInTransaction()
        && (kind == FailureKind.CONNECTION
            || (kind == FailureKind.TRANSACTION_ROLLBACK && failure.getErrorCode() != 0))) {
      abort(failure);
    }
  }

  /** Accounts for a database error of a result of this transaction. */
  public void handleFailure(SQLException failure) {
    log.discardSteps("one of its results failed");
    recordFailure(failure);
  }

  private void recordFailure(SQLException failure) {
    Session session = holder.findSession();
    if (session != null && !(failure instanceof SQLFeatureNotSupportedException)) {
      session.getWriteCounter().stopCounting();
    }
    reads.recordFailure(failure);
    abortAfterUncapturedWrite(failure);
    FailureKind kind = participant.sessions().recordFailure(failure);
    if (kind == FailureKind.CONNECTION || kind == FailureKind.TRANSACTION_ROLLBACK) {
      abort(failure);
    }
  }

  public SavepointStep setSavepoint(int savepointId, @Nullable String name) throws SQLException {
    SavepointStep savepoint = new SavepointStep(this, holder, savepointId, name);
    runStep(savepoint, false);
    return savepoint;
  }

  public void rollBackToSavepoint(SavepointStep savepoint) throws SQLException {
    Step rollback = savepoint.createRollback(this);
    Exception cause = abortCause;
    abortCause = state == State.ENDED ? cause : null;
    try {
      runStep(rollback, false);
      events.truncateEvents(savepoint.getEventCount());
      holder.refreshNamespace();
    } catch (SQLException failure) {
      abortCause = abortCause == null ? cause : abortCause;
      throw failure;
    }
  }

  public void releaseSavepoint(SavepointStep savepoint) throws SQLException {
    runStep(savepoint.createRelease(this), false);
  }

  /**
   * Acquires the remaining locks, lets the database verify, record and commit, and votes. The
   * transaction has ended, even after a failure.
   */
  public void commit() throws SQLException {
    Outcome debitOutcome = Outcome.NOT_APPLIED;
    DatabaseCommit databaseCommit = null;
    try {
      checkUsable();
      acquireRemainingLocks();
      debitOutcome = commitDebitInGroup();
      if (debitOutcome == Outcome.UNKNOWN) {
        throw new SQLException("The commit of the combined debits has an unknown result", "08007");
      }
      if (holder.findSession() != null) {
        databaseCommit = new DatabaseCommit(participant, this, holder, getCommitKind(), branch);
        databaseCommit.runCommit();
      }
    } catch (SQLException | RuntimeException | Error failure) {
      abortCommit(failure, debitOutcome, databaseCommit);
      throw failure;
    }
    releaseFollowers(Outcome.COMMITTED);
    reads.recordCommit();
    endTransaction(debitOutcome == Outcome.COMMITTED ? BranchVote.PREPARED : getCommitVote());
    holder.recordTransactionEnd();
  }

  private void acquireRemainingLocks() throws SQLException {
    if (branch != null) {
      events.requireMembership(this, branch);
      if (!hasAttemptedWrite && !branch.listUnrecordedTables().isEmpty()) {
        if (holder.getSession().getConnectionForSettings().isReadOnly()) {
          if (!log.isRecording()) {
            separateLockRecord(branch, /* commits= */ true);
          }
          suspendForReplay();
          holder.getSession().suspendReadOnlyFlag();
        }
        runStep(new EmptyStep(Access.WRITE), /* precedesCommit= */ true); // For the lock marks.
      }
    }
    confirmConditions();
  }

  /** Unless another transaction has applied a postponed debit, this one then has. */
  private Outcome commitDebitInGroup() throws SQLException {
    return hotDebit != null && hotDebit.isPostponed() && branch != null
        ? hotDebit.commitInGroup(this, branch, holder)
        : Outcome.NOT_APPLIED;
  }

  /** Votes {@code FAILED}, or reports that the commit may have happened. */
  private void abortCommit(
      Throwable failure, Outcome debitOutcome, @Nullable DatabaseCommit databaseCommit)
      throws SQLException {
    if (debitOutcome != Outcome.NOT_APPLIED) {
      reportUnknownCommit();
    }
    if (failure instanceof SQLException rejection) {
      if (abortAfterUncapturedWrite(rejection)) {
        throw admittedStatements.explainUncapturedWrite(participant, holder, rejection);
      }
      participant.sessions().recordFailure(rejection);
    }
    if (databaseCommit != null && databaseCommit.hasUnknownResult(failure)) {
      reportUnknownCommit();
    }
    abort(failure instanceof Exception exception ? exception : new SQLException(failure));
  }

  /** The DDL of a branch was refused, and so did not run. */
  private DatabaseCommit.Kind getCommitKind() {
    if (hasChangedSchema && branch == null) {
      return hasAttemptedWrite ? DatabaseCommit.Kind.SCHEMA_CHANGE : DatabaseCommit.Kind.QUERY;
    } else if (hasAttemptedWrite) {
      return DatabaseCommit.Kind.WRITE;
    }
    return locks == null ? DatabaseCommit.Kind.QUERY : DatabaseCommit.Kind.LOCKING_READ;
  }

  private void reportUnknownCommit() {
    releaseFollowers(Outcome.UNKNOWN);
    if (locks != null) {
      locks.reportUnknownCommit();
      locks = null;
      branch = null;
    }
  }

  /** After a failure, the replay lets each follower run its own debit and get its own error. */
  void applyFollowers() throws StaleSchemaException {
    if (hotDebit == null) {
      return;
    }
    try {
      hotDebit.applyFollowers(holder.getSession());
    } catch (SQLException failure) {
      throw new StaleSchemaException(hotDebit.getTableName());
    }
  }

  private void releaseFollowers(Outcome outcome) {
    if (hotDebit != null) {
      hotDebit.releaseFollowers(outcome);
    }
  }

  /** Rolls back. If the transaction is a branch that tried to write, the global one rolls back. */
  public void rollback() throws SQLException {
    if (state != State.ENDED && branch != null && needsLockRecord(branch)) {
      try (TransactionContext.Scope ignored = branch.getContext().bind()) {
        commitLockRecord(branch);
      }
    } else if (state != State.ENDED) {
      try {
        try {
          if (!hasAttemptedWrite) {
            reads.verifyTableNames(/* precedesCommit= */ false);
          }
        } finally {
          holder.rollBackSession();
        }
      } finally {
        endTransaction(hasAttemptedWrite ? BranchVote.FAILED : BranchVote.READ_ONLY);
      }
      holder.recordTransactionEnd();
      reads.validateLateReads();
    }
  }

  /** The global locks outlast a local rollback, and a migration sees only undo records. */
  private boolean needsLockRecord(BranchLocks branchLocks) {
    return !hasAttemptedWrite
        && !branchLocks.listUnrecordedTables().isEmpty()
        && !branchLocks.getContext().isRollbackOnly();
  }

  /**
   * Rolls back, and then commits only the lock marks of the transaction. If that fails, the global
   * transaction rolls back. See journal/decisions/migrations/lock-records.md.
   */
  private void commitLockRecord(BranchLocks branchLocks) {
    // A query may have changed the state of a modified session.
    boolean retainsQueries = !holder.isSessionModified();
    Predicate<Step> isRetained =
        step ->
            !(step instanceof FailedStep)
                && (step.getAccess() != Access.READ || (retainsQueries && step.getRead() != null));
    try {
      // A failure or a savepoint may have freed row locks, which only a replay can take again.
      if (log.isRecording() && (!retainsQueries || !log.hasOnlySteps(isRetained))) {
        // The replay fails if a migration changes a locked row after this rollback.
        holder.prepareReplay();
        holder.rollBackSession();
        log.retainSteps(isRetained);
        setSuspended(true);
      }
      if (holder.hasServer()) { // SQLite has no stored code through which a query could write.
        separateLockRecord(branchLocks, /* commits= */ false);
      }
      commit();
    } catch (SQLException failure) {
      abort(failure);
      LoggerFactory.getLogger(LocalTransaction.class)
          .warn(
              "The global transaction rolls back, because the record of its row locks was not committed after a local rollback",
              failure);
    }
  }

  /**
   * Ends the application's database transaction. The commit of the lock record then begins another,
   * which fails if a migration has changed a locked row between the two.
   */
  private void separateLockRecord(BranchLocks branchLocks, boolean commits) throws SQLException {
    resumeTransaction();
    confirmConditions();
    Step comparison = branchLocks.createRowComparison();
    runStep(comparison, /* precedesCommit= */ true); // It also validates the remaining reads.
    reads.verifyTableNames(/* precedesCommit= */ false);
    if (commits) {
      holder.getSession().commit();
    } else {
      holder.rollBackSession();
    }
    holder.recordTransactionEnd();
    log.discardSteps("it has ended"); // Its open results now pin the session.
    log = new ReplayLog();
    log.addStep(comparison);
    setSuspended(true);
  }

  /**
   * A transaction without a write leaves its reads to its context, if that validates them later.
   */
  private void confirmConditions() throws SQLException {
    TransactionContext context = reads.prepareImmediateValidation();
    if (context == null
        && !hasAttemptedWrite
        && getCommitVote() == BranchVote.READ_ONLY
        && (conditions == null || !conditions.hasUnconfirmedLocks())) {
      return;
    }
    try {
      Step step = new EmptyStep(isReadOnly() ? Access.READ : Access.WRITE);
      new StepRunner(participant, holder, log, getConditions(context), step, true)
          .confirmConditions();
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
  }

  /** The application has not seen the step's result yet, so it may differ. */
  void repeatOnlyStep() throws SQLException {
    releaseFollowers(Outcome.NOT_APPLIED);
    holder.rollBackSession();
    if (branch != null) {
      branch.getUndoRecord().truncateStatements(0);
    }
    log.restoreSession(holder);
    runStep(log.removeLastStep(), true);
  }

  void replayTransaction(StaleSchemaException cause) throws SQLException {
    replayTransaction(cause, wait -> {});
  }

  void replayTransaction(StaleSchemaException cause, StepRunner.ReplayWait wait)
      throws SQLException {
    releaseFollowers(Outcome.NOT_APPLIED);
    try {
      new StepRunner(
              participant, holder, log, getConditions(null), new EmptyStep(Access.WRITE), true)
          .replayTransaction(cause, wait);
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
  }

  UndoRecord getUndoRecord() {
    return branch != null ? branch.getUndoRecord() : UndoRecord.createEmpty();
  }

  BranchVote getCommitVote() {
    if (branch != null) {
      return events.getEventCount() > 0 ? BranchVote.PREPARED : branch.getCommitVote();
    }
    return BranchVote.READ_ONLY;
  }

  private CommitConditions joinContext(@Nullable TransactionContext context, Access access)
      throws SQLException {
    hasAttemptedWrite |= access == Access.WRITE;
    CommitConditions joined = getConditions(context);
    boolean isSameContext =
        branch != null
            ? context != null && context.hasSameTransaction(branch.getContext())
            : context == null;
    if (!isSameContext) {
      if (context != null) {
        participant.resource().openBranch(context).vote(BranchVote.FAILED);
      }
      throw SqlErrors.createRefusal(
          "a local transaction that spans the start or the end of a global transaction; commit or"
              + " roll it back first");
    }
    return joined;
  }

  /** The first call makes the transaction a branch of {@code context}, or else a local writer. */
  private CommitConditions getConditions(@Nullable TransactionContext context) throws SQLException {
    if (conditions == null) {
      try {
        branch =
            context == null
                ? null
                : TransactionContext.callAsWriter(
                    holder, () -> new BranchLocks(participant, context));
        locks = branch == null ? new LocalWriterLocks(participant) : branch;
      } catch (QuorateException refusal) {
        throw CoordinatorErrors.translateRefusal(refusal);
      }
      if (branch != null
          && participant.sessions().getDialect().canLockRecordWithCommit()
          && holder.hasStatementSnapshots()) {
        branch.allowCoverage();
      }
      conditions = new CommitConditions(participant.catalog(), locks, reads);
    }
    return conditions;
  }

  private Capture createCapture() {
    return new Capture(holder, participant.catalog().getSchema(), branch);
  }

  /**
   * Returns whether the cause of {@code failure} is a write that the cached catalog did not
   * predict.
   */
  private boolean abortAfterUncapturedWrite(SQLException failure) {
    Session session = holder.findSession();
    if (session == null || !session.getWriteCounter().takeFailure()) {
      return false;
    }
    participant.catalog().invalidateSchema();
    try {
      recordRefusedWrite();
    } catch (SQLException contextFailure) {
      failure.addSuppressed(contextFailure);
    }
    abort(failure);
    return true;
  }

  private void checkUsable() throws SQLException {
    if (abortCause != null) {
      throw new SQLTransactionRollbackException(
          "The local transaction is aborted and must be rolled back: " + abortCause.getMessage(),
          "40000",
          abortCause);
    }
  }

  /** Ends the transaction at once, which frees its locks before the application reacts. */
  public void abort(Exception cause) {
    if (state != State.ENDED) {
      abortCause = cause;
      reads.recordFailure(cause);
      try {
        holder.rollBackSession();
      } catch (SQLException rollbackFailure) {
        cause.addSuppressed(rollbackFailure);
      } finally {
        endTransaction(BranchVote.FAILED);
      }
    }
  }

  private void endTransaction(BranchVote vote) {
    state = State.ENDED;
    if (hotDebit != null) {
      hotDebit.recordTransactionEnd();
    }
    log.discardSteps("it has ended");
    reads.endTransaction();
    if (hasChangedSchema) {
      participant.catalog().invalidateSchema();
    }
    if (locks != null) {
      locks.reportEnd(vote);
    }
  }
}
