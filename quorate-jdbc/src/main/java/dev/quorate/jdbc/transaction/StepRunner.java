package dev.quorate.jdbc.transaction;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.capture.ConcurrentInsertException;
import dev.quorate.jdbc.catalog.LockSet;
import dev.quorate.jdbc.catalog.Schema;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.StaleSchemaException;
import dev.quorate.jdbc.sql.SqlErrors;
import dev.quorate.jdbc.transaction.Step.Access;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs one step that locks or writes, and never queues for a global lock while it holds database
 * locks, because those could block the holder's undo where no deadlock detector looks. On a
 * conflict it rolls back, waits without a connection, and replays the earlier steps.
 */
final class StepRunner {
  static final int MAX_FAILED_ATTEMPT_COUNT = 3;

  /** The current step of {@link #replayTransaction}, which only repeats the earlier ones. */
  private static final Step EMPTY_STEP =
      new Step() {
        @Override
        public Access getAccess() {
          return Access.WRITE;
        }

        @Override
        public void execute(Capture capture) {}

        @Override
        public boolean replay(Capture capture) {
          return true;
        }
      };

  private final Participant participant;
  private final SessionHolder holder;
  private final ReplayLog log;
  private final GlobalLocks locks;
  private final @Nullable BranchLocks branch;
  private final Step step;
  private final long deadlineNanos;
  private Capture capture;
  private boolean isReplayPending;
  private int failedAttemptCount;

  StepRunner(
      Participant participant, SessionHolder holder, ReplayLog log, GlobalLocks locks, Step step) {
    this.participant = participant;
    this.holder = holder;
    this.log = log;
    this.locks = locks;
    this.step = step;
    branch = locks instanceof BranchLocks branchLocks ? branchLocks : null;
    deadlineNanos = System.nanoTime() + participant.lockWaitTimeout().toNanos();
    capture = new Capture(holder, participant.catalog().getSchema(), branch);
  }

  /** Rolls back, and runs the steps of {@code log} again with fresh definitions. */
  static void replayTransaction(
      Participant participant,
      SessionHolder holder,
      ReplayLog log,
      GlobalLocks locks,
      StaleSchemaException cause)
      throws SQLException {
    participant.catalog().invalidateSchema();
    StepRunner runner = new StepRunner(participant, holder, log, locks, EMPTY_STEP);
    runner.rollBackForReplay(cause);
    runner.runStep();
  }

  /** After a failure: whether the earlier steps were rolled back and are not restored. */
  boolean hasLostEarlierSteps() {
    return isReplayPending;
  }

  /** After a failure: whether a part of the step is applied. */
  boolean hasPartialEffects() {
    return capture.hasWritten();
  }

  void runStep() throws SQLException {
    for (boolean isDone = false; !isDone; ) {
      try {
        if (branch != null && !isReplayPending) {
          acquirePredictedLocks(branch);
        }
        isDone = (step.getAccess() == Step.Access.DECLARATION && !isReplayPending) || attemptStep();
      } catch (SQLException failure) {
        if (!prepareRetry(failure)) {
          throw failure;
        }
        rollBackForReplay(failure);
      }
    }
  }

  private void acquirePredictedLocks(BranchLocks branchLocks) throws SQLException {
    Session session = holder.findSession();
    if (session == null) {
      participant.sessions().checkAvailable();
    }
    predictLocks(session);
    LockSet missing = branchLocks.findMissingLocks(capture.getLocks());
    if (missing.isEmpty()) {
      return;
    }
    if (session != null && session.isInTransaction()) {
      if (!locks.confirmLocks(missing)) {
        resolveConflict(missing);
      }
    } else if (!holder.isInUse() || !locks.confirmLocks(missing)) {
      awaitLocks(missing);
    }
  }

  /** Ends the transaction that a preliminary read has begun, if any. */
  private void predictLocks(@Nullable Session session) throws SQLException {
    if (session != null && session.isInTransaction()) {
      step.predictLocks(capture, !session.isWriting());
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
    Session session = holder.getSession();
    TransactionContext context = branch == null ? null : TransactionContext.getCurrent();
    session.setIdleTimeout(context == null ? null : context.getRemainingTime());
    if (!session.isInTransaction() && !isReplayPending) {
      step.prepareSession(capture);
    }
    boolean wasWriting = session.isWriting();
    if (!session.beginWrite(participant.lockWaitTimeout())) {
      rollBackForReplay(null);
      return false;
    }
    Schema schema =
        wasWriting
            ? participant.catalog().getSchema()
            : participant.catalog().getVerifiedSchema(session);
    if (isReplayPending) {
      capture = new Capture(holder, schema, branch);
      replayEarlierSteps();
      if (!confirmCapturedLocks()) {
        return false;
      }
      isReplayPending = false;
    }
    capture = new Capture(holder, schema, branch);
    step.execute(capture);
    return confirmCapturedLocks();
  }

  private void replayEarlierSteps() throws SQLException {
    try {
      holder.recordReplay();
      log.replaySteps(capture);
    } catch (SQLException failure) {
      FailureKind kind = participant.sessions().getDialect().classifyFailure(failure);
      if (kind == FailureKind.DUPLICATE_KEY
          || kind == FailureKind.CONSTRAINT
          || "23514".equals(failure.getSQLState())) {
        throw SqlErrors.createSerializationFailure(
            "it was replayed after a conflict, and an earlier statement violated a constraint",
            failure);
      }
      throw failure;
    }
  }

  private boolean confirmCapturedLocks() throws SQLException {
    if (locks.confirmLocks(capture.getLocks())) {
      return true;
    }
    resolveConflict(capture.getLocks());
    return false;
  }

  private void resolveConflict(LockSet conflicting) throws SQLException {
    rollBackForReplay(null);
    awaitLocks(conflicting);
  }

  private void rollBackForReplay(@Nullable SQLException cause) throws SQLException {
    isReplayPending = true;
    holder.rollBackForRetry();
    if (branch != null) {
      branch.getUndoRecord().truncateStatements(0);
    }
    log.checkReplayable(cause);
  }

  private void awaitLocks(LockSet missing) throws SQLException {
    long remainingMs = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
    if (remainingMs < 0) {
      throw SqlErrors.createSerializationFailure(
          "its global locks were not free within "
              + participant.lockWaitTimeout().toMillis()
              + " ms",
          null);
    }
    Duration timeout = Duration.ofMillis(remainingMs + 1);
    if (!holder.isPinned()) {
      holder.releaseSession();
      locks.awaitLocks(missing, timeout);
      return;
    }
    if (!participant.waiterPermits().tryAcquire()) {
      isReplayPending = true;
      throw SqlErrors.createSerializationFailure(
          "too many connections with open results or session settings wait for global locks", null);
    }
    try {
      locks.awaitLocks(missing, timeout);
    } finally {
      participant.waiterPermits().release();
    }
  }

  /** Returns whether another attempt may succeed, and discards definitions that may be stale. */
  private boolean prepareRetry(SQLException failure) {
    boolean isStale =
        failure instanceof StaleSchemaException
            || (failedAttemptCount == 0
                && participant.sessions().getDialect().classifyFailure(failure)
                    == FailureKind.SCHEMA);
    if (isStale) {
      participant.catalog().invalidateSchema();
    }
    // A locking scan can deadlock with another transaction's undo, which the caller cannot avoid.
    boolean isDeadlock = participant.sessions().getDialect().isDeadlock(failure);
    return (isStale || isDeadlock || failure instanceof ConcurrentInsertException)
        && ++failedAttemptCount < MAX_FAILED_ATTEMPT_COUNT;
  }
}
