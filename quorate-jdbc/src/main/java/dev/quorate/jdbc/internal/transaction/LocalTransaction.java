package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.outbox.EventRow;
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
import org.jspecify.annotations.Nullable;

/**
 * One local transaction of a logical connection. It becomes a branch when it first locks or writes
 * inside a global transaction, and then ends with exactly one vote.
 */
public final class LocalTransaction {

  private final Participant participant;
  private final SessionHolder holder;
  private final ReplayLog log = new ReplayLog();
  private final AdmittedStatements admittedStatements = new AdmittedStatements();
  private final PendingEvents events = new PendingEvents();

  private final ReadTracker reads;
  private @Nullable CommitConditions conditions;
  private @Nullable GlobalLocks locks;
  private @Nullable HotDebit hotDebit;
  private boolean hasAttemptedWrite;
  private boolean hasChangedSchema;
  private boolean isSuspended;

  private boolean isEnded;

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
    if (isEnded || hotDebit != null) {
      debit.recordTransactionEnd();
    } else {
      hotDebit = debit;
      hasAttemptedWrite |= debit.isPostponed();
    }
  }

  /** Rolls back the database transaction for a query's wait. The next step replays the log. */
  public void suspendForReplay() throws SQLException {
    createReplayRunner().rollBackForReplay(null);
    isSuspended = !log.isEmpty();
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
    isSuspended = defersReplay;
  }

  /** Replays the log after {@link #suspendForReplay}, and aborts the transaction if that fails. */
  public void resumeTransaction() throws SQLException {
    if (!isSuspended) {
      return;
    }
    isSuspended = false;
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
          context.verifyBinding();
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
                participant, holder, log, joinContext(step.getAccess()), step, precedesCommit);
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
    if (!isEnded && TransactionContext.getCurrent() != null) {
      joinContext(Access.WRITE);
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
    SavepointStep savepoint = new SavepointStep(this, savepointId, name);
    runStep(savepoint, false);
    return savepoint;
  }

  public void rollBackToSavepoint(SavepointStep savepoint) throws SQLException {
    Step rollback = savepoint.createRollback(this);
    Exception cause = abortCause;
    abortCause = isEnded ? cause : null;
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

  /** Commits with the undo record and votes. The transaction has ended, even after a failure. */
  public void commit() throws SQLException {
    Outcome debitOutcome = Outcome.NOT_APPLIED;
    DatabaseCommit databaseCommit = null;
    try {
      checkUsable();
      if (locks instanceof BranchLocks branch) {
        events.requireMembership(this, branch);
      }
      confirmConditions();
      if (hotDebit != null && hotDebit.isPostponed() && locks instanceof BranchLocks branch) {
        debitOutcome = hotDebit.commitInGroup(this, branch, holder);
        if (debitOutcome == Outcome.UNKNOWN) {
          throw new SQLException(
              "The commit of the combined debits has an unknown result", "08007");
        }
      }
      if (holder.findSession() != null) {
        applyFollowers();
        BranchLocks branch = locks instanceof BranchLocks own ? own : null;
        databaseCommit = new DatabaseCommit(participant, this, holder, getCommitKind(), branch);
        databaseCommit.runCommit();
        if (hasAttemptedWrite) {
          participant.sessions().recordSuccess();
        }
      }
    } catch (SQLException | RuntimeException | Error failure) {
      if (debitOutcome != Outcome.NOT_APPLIED) {
        reportUnknownCommit();
      }
      if (failure instanceof SQLException rejection && abortAfterUncapturedWrite(rejection)) {
        throw admittedStatements.explainUncapturedWrite(participant, holder, rejection);
      }
      if (failure instanceof SQLException rejection) {
        participant.sessions().recordFailure(rejection);
      }
      if (databaseCommit != null && databaseCommit.hasUnknownResult(failure)) {
        reportUnknownCommit();
      }
      abort(failure instanceof Exception exception ? exception : new SQLException(failure));
      throw failure;
    }
    releaseFollowers(Outcome.COMMITTED);
    reads.recordCommit();
    endTransaction(debitOutcome == Outcome.COMMITTED ? BranchVote.PREPARED : getCommitVote());
    holder.recordTransactionEnd();
  }

  /** The DDL of a branch was refused, and so did not run. */
  private DatabaseCommit.Kind getCommitKind() {
    if (hasChangedSchema && !(locks instanceof BranchLocks)) {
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
    }
  }

  private void applyFollowers() throws SQLException {
    try {
      if (hotDebit != null) {
        hotDebit.applyFollowers(holder.getSession());
      }
    } catch (SQLException failure) {
      // Each follower then runs its own debit, and gets its own error.
      replayTransaction(new StaleSchemaException(hotDebit.getTableName()));
    }
  }

  private void releaseFollowers(Outcome outcome) {
    if (hotDebit != null) {
      hotDebit.releaseFollowers(outcome);
    }
  }

  /** Rolls back. If the transaction is a branch that tried to write, the global one rolls back. */
  public void rollback() throws SQLException {
    if (!isEnded) {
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

  /**
   * A transaction without a write leaves its reads to its context, if that validates them later.
   */
  private void confirmConditions() throws SQLException {
    TransactionContext context = reads.prepareImmediateValidation();
    if (context == null && !hasAttemptedWrite && getCommitVote() == BranchVote.READ_ONLY) {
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
    if (locks instanceof BranchLocks branch) {
      branch.getUndoRecord().truncateStatements(0);
    }
    log.restoreSession(holder);
    runStep(log.removeLastStep(), true);
  }

  void replayTransaction(StaleSchemaException cause) throws SQLException {
    replayTransaction(cause, () -> {});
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
    return locks instanceof BranchLocks branch ? branch.getUndoRecord() : UndoRecord.createEmpty();
  }

  BranchVote getCommitVote() {
    if (locks instanceof BranchLocks branch) {
      return events.getEventCount() > 0 ? BranchVote.PREPARED : branch.getCommitVote();
    }
    return BranchVote.READ_ONLY;
  }

  private CommitConditions joinContext(Access access) throws SQLException {
    TransactionContext context = TransactionContext.getCurrent();
    hasAttemptedWrite |= access == Access.WRITE;
    CommitConditions joined = getConditions(context);
    boolean isSameContext =
        locks instanceof BranchLocks branch
            ? context != null && context.getTransactionId() == branch.getTransactionId()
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
        locks =
            context == null
                ? new LocalWriterLocks(participant)
                : new BranchLocks(participant, context);
      } catch (QuorateException refusal) {
        throw CoordinatorErrors.translateRefusal(refusal);
      }
      if (locks instanceof BranchLocks branch
          && participant.sessions().getDialect().canLockRecordWithCommit()
          && holder.hasStatementSnapshots()) {
        branch.allowOverlappedAcquire();
      }
      conditions = new CommitConditions(participant.catalog(), locks, reads);
    }
    return conditions;
  }

  private Capture createCapture() {
    return new Capture(
        holder,
        participant.catalog().getSchema(),
        locks instanceof BranchLocks branch ? branch : null);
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
    if (!isEnded) {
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
    isEnded = true;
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
