package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.proxy.QueryRun.Fetch;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.CreditPause;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query outside global transactions until its result contains only decided writes. See
 * journal/decisions/reads/decided-reads.md.
 */
final class DecidedQuery {
  /** After this many runs, a range is validated row by row, and the application gets a copy. */
  private static final int RUN_COUNT_BEFORE_REPAIR = 2;

  /** After this many runs, a query may pause the credits of its rows. */
  private static final int RUN_COUNT_BEFORE_PAUSE = 4;

  private final LogicalConnection connection;
  private final SessionHolder holder;
  private final LocalTransaction transaction;
  private final ReadPlan plan;
  private final Command command;
  private final Supplier<ValidatedStep> stepFactory;
  private final boolean hasSideEffect;
  private final boolean isFirstStatement;

  /** Whether the transaction can end without a replay, should it lose its snapshot. */
  private final boolean canDeferReplay;

  private final QueryWait wait;
  private Fetch fetch = Fetch.AS_REQUESTED;
  private int waitCount;
  private int runCount;
  private boolean isRepairable;
  private @Nullable CreditPause pause;

  /** Whether the next repair must give up the transaction's snapshot for its wait. */
  private boolean releasesSnapshot;

  /** With {@code hasSideEffect}, the query can run again only after a rollback. */
  DecidedQuery(
      StatementRouter router,
      ReadPlan plan,
      Command command,
      boolean hasSideEffect,
      Supplier<ValidatedStep> stepFactory) {
    this.plan = plan;
    this.command = command;
    this.stepFactory = stepFactory;
    this.hasSideEffect = hasSideEffect;
    connection = router.connection();
    holder = connection.getHolder();
    transaction = connection.getTransaction();
    isFirstStatement = connection.isAutoCommit() || transaction.getLog().isEmpty();
    canDeferReplay =
        isFirstStatement || (transaction.getLog().hasOnlyPureQueries() && !holder.hasCursors());
    wait =
        new QueryWait(
            connection.getParticipant(),
            holder,
            router.options().getQueryTimeoutSeconds(),
            canRestart() || canRepeatInPlace());
  }

  /** Returns the run whose result the application gets. */
  QueryRun runQuery() throws SQLException {
    ResultUsage usage = isEarlyReleaseUseful() ? plan.getResultUsage() : null;
    QueryRun run;
    try {
      run = repeatUntilDecided(usage != null && usage.permitsCopy());
    } finally {
      resumeCredits();
    }
    checkDeclarations(run);
    if (usage != null) {
      run.getStep().getStatement().getResults().setUsage(usage);
      holder.observeUsage(usage);
    }
    if (!hasSideEffect && !connection.isAutoCommit()) {
      transaction.getLog().recordPureQuery();
    }
    return run;
  }

  /** Follows the validation, whose keys may miss the writers under later declarations (D2). */
  private void checkDeclarations(QueryRun run) throws SQLException {
    if (!plan.isOutdated()) {
      return;
    }
    String reason = "the resource's declarations changed during its query";
    if (hasSideEffect) {
      SQLException failure = SqlErrors.createSerializationFailure(reason, null);
      run.abortQuery(failure);
      throw failure;
    }
    discardRun(run);
    throw new ReplanException("The statement must be planned again, because " + reason, null);
  }

  /** Returns whether others wait for the connection, and only the result may depend on it. */
  private boolean isEarlyReleaseUseful() {
    Participant participant = connection.getParticipant();
    return participant.poolQueue().isExhausted()
        && connection.isAutoCommit()
        && !hasSideEffect
        && holder.hasServer()
        && !holder.isInUse()
        && !holder.isPinned()
        && participant.queryValidator().expectsCoordinatorAnswer();
  }

  /** With {@code mayDetach}, the first run returns its connection before its validation. */
  private QueryRun repeatUntilDecided(boolean mayDetach) throws SQLException {
    QueryKeys parameterKeys = QueryKeys.computeForParameters(plan, command.parameters(), holder);
    for (boolean isFirstRun = true; ; isFirstRun = false) {
      Fetch previousFetch = fetch;
      transaction.resumeTransaction();
      QueryRun run = new QueryRun(connection, stepFactory.get(), command, parameterKeys, fetch);
      boolean isDetached = false;
      if (mayDetach && isFirstRun) {
        isDetached = run.executeAndDetach(plan.getResultUsage());
      } else {
        run.executeQuery();
      }
      try {
        ReadStatus status = isDetached ? validateDetachedRun(run) : validateRun(run);
        if (status == ReadStatus.VALID) {
          run.acceptResult(wait.hasIgnoredWriter());
          return run;
        } else if (fetch != previousFetch) {
          continue;
        }
        runCount++;
        // Earlier results rarely survive a new snapshot of a busy database.
        boolean dependsOnSnapshot = needsSnapshot() && !isFirstStatement;
        if (isRepairable && (runCount >= RUN_COUNT_BEFORE_REPAIR || dependsOnSnapshot)) {
          QueryRun repaired = repairRange();
          if (repaired != null) {
            return repaired;
          }
        }
        if (status != ReadStatus.UNDECIDED) {
          renewSnapshot();
        }
        wait.prepareRepetition(run.getRead());
        if (runCount >= RUN_COUNT_BEFORE_PAUSE && !holdsLocks() && wait.canFindStaleKeys()) {
          if (connection.isAutoCommit() && !holder.isPinned()) {
            holder.releaseSession();
          }
          pause = CreditPause.tryStartPause(connection.getParticipant(), run.getKeys().keys());
        }
      } catch (SQLException | RuntimeException failure) {
        run.abortQuery(failure);
        throw failure;
      }
    }
  }

  /** Returns VALID, or discards {@code run} and returns STALE. */
  private ReadStatus validateDetachedRun(QueryRun run) throws SQLException {
    holder.releaseSession();
    Set<ReadKey> keys = run.getKeys().keys();
    ReadStatus status = wait.checkKeys(run.getRead(), keys);
    if (status == ReadStatus.UNDECIDED) {
      waitCount++;
      status = wait.awaitWriters(run.getRead(), keys);
    }
    if (status == ReadStatus.UNDECIDED) {
      throw wait.createFailure(status);
    } else if (status != ReadStatus.VALID) {
      discardRun(run);
    }
    return status;
  }

  /**
   * Discards {@code run} unless it is VALID. UNDECIDED means that it has also given up its
   * snapshot.
   */
  private ReadStatus validateRun(QueryRun run) throws SQLException {
    RecordedRead read = run.getRead();
    Set<ReadKey> keys = run.getKeys().keys();
    ReadStatus status = wait.checkKeys(read, keys);
    resumeCredits();
    if (status != ReadStatus.VALID
        && fetch == Fetch.AS_REQUESTED
        && run.isStreamedRange()
        && !hasSideEffect) {
      fetch = run.measureStream();
      discardRun(run);
      return ReadStatus.STALE;
    }
    isRepairable = status != ReadStatus.VALID && !hasSideEffect && run.isCopyableRange();
    if (status == ReadStatus.UNDECIDED) {
      waitCount++;
      if (!canRestart() || (!holdsLocks() && (run.isPinnedByOthers() || fetch == Fetch.STREAM))) {
        status = wait.awaitWithConnection(read, keys, holdsLocks());
        if (status == ReadStatus.UNDECIDED && (!canRestart() || run.isPinnedByOthers())) {
          throw wait.createFailure(status);
        }
      } else if (prefersConnection(run)) {
        status = wait.tryAwaitWithConnection(read, keys, keepsSnapshot());
      }
    }
    releasesSnapshot =
        status == ReadStatus.UNDECIDED
            && runCount == 0
            && isRepairable
            && keepsSnapshot()
            && !isFirstStatement
            && canDeferReplay;
    if (status == ReadStatus.VALID) {
      return status;
    } else if (status == ReadStatus.UNDECIDED && !releasesSnapshot) {
      return awaitWithoutConnection(run) ? ReadStatus.VALID : status;
    }
    discardRun(run);
    return status;
  }

  private void resumeCredits() {
    if (pause != null) {
      pause.close();
      pause = null;
    }
  }

  private void renewSnapshot() throws SQLException {
    if (!canRepeatInPlace() && !canRestart()) {
      throw wait.createFailure(ReadStatus.STALE);
    } else if (!canRepeatInPlace() && !connection.isAutoCommit()) {
      transaction.suspendForReplay();
    }
  }

  /** Returns an accepted run with the result of {@link RangeRepair}, or null. */
  private @Nullable QueryRun repairRange() throws SQLException {
    if (holdsLocks() || !wait.canFindStaleKeys()) {
      return null;
    }
    RangeCopy base = readCopy();
    if (base == null) {
      return null;
    }
    BufferedRows rows =
        new RangeRepair(base, wait, connection.getParticipant().outsideReader()).repairRows();
    QueryRun run = base.run();
    if (rows == null) {
      run.getRead().discardKeys();
      return null;
    }
    if (!connection.isAutoCommit()) {
      transaction.restoreQuery(run.getStep(), releasesSnapshot);
    }
    run.attachRows(rows);
    run.acceptResult(/* hasUnvalidatedKeys= */ true);
    return run;
  }

  /** Runs the query, and then releases the connection unless the application depends on it. */
  private @Nullable RangeCopy readCopy() throws SQLException {
    transaction.resumeTransaction();
    QueryKeys parameterKeys = QueryKeys.computeForParameters(plan, command.parameters(), holder);
    QueryRun run = new QueryRun(connection, stepFactory.get(), command, parameterKeys, fetch);
    RangeCopy copy = run.executeForCopy();
    if (copy == null) {
      discardRun(run);
      return null;
    }
    removeRun(run);
    if (releasesSnapshot || (!needsSnapshot() && canRestart() && !holder.isPinned())) {
      if (!connection.isAutoCommit()) {
        transaction.suspendForReplay();
      }
      holder.releaseSession();
    }
    return copy;
  }

  /** Returns whether to keep the snapshot during a long wait. SQLite's can block an undo. */
  private boolean keepsSnapshot() {
    return needsSnapshot()
        && !holdsLocks()
        && connection.getParticipant().sessions().getDialect().getSingleWriter().isEmpty();
  }

  /**
   * Returns whether a wait without the connection would cost a replay, or could be repeated forever
   * on a row that always has a writer.
   */
  private boolean prefersConnection(QueryRun run) throws SQLException {
    return waitCount == 1
        ? !isFirstStatement && !holdsLocks()
        : !isFirstStatement || needsSnapshot() || !run.canCopyRows();
  }

  /**
   * The first wait is followed by another run, so that the application gets the driver's own
   * result. Later waits keep a copy of the rows, which no later writer can delay.
   */
  private boolean awaitWithoutConnection(QueryRun run) throws SQLException {
    // A transaction that has lost its snapshot fails at its next statement if the rows differ.
    boolean keepsRows =
        !holdsLocks()
            && !hasSideEffect // The rollback reverts it, so the query must run again.
            && (needsSnapshot()
                ? canDeferReplay && (!isFirstStatement || waitCount > 2)
                : waitCount > 1);
    BufferedRows rows = keepsRows && run.canCopyRows() ? run.copyRows() : null;
    removeRun(run);
    if (!connection.isAutoCommit()) {
      transaction.suspendForReplay();
    }
    ReadStatus status;
    if (holder.isPinned()) {
      status = wait.awaitWithConnection(run.getRead(), run.getKeys().keys(), false);
    } else {
      holder.releaseSession();
      status = wait.awaitWriters(run.getRead(), run.getKeys().keys());
    }
    if (status == ReadStatus.UNDECIDED) {
      throw wait.createFailure(status);
    } else if (status != ReadStatus.VALID || rows == null) {
      run.getRead().discardKeys();
      return false;
    }
    if (!connection.isAutoCommit()) {
      transaction.restoreQuery(run.getStep(), needsSnapshot());
    }
    run.attachRows(rows);
    return true;
  }

  private void discardRun(QueryRun run) throws SQLException {
    removeRun(run);
    run.getRead().discardKeys();
  }

  private void removeRun(QueryRun run) throws SQLException {
    run.getStep().getStatement().closeCursor();
    transaction.getLog().removeStep(run.getStep());
  }

  /** Returns whether the transaction, if any, can be rolled back and replayed up to the query. */
  private boolean canRestart() {
    return connection.isAutoCommit() ? !hasSideEffect : transaction.getLog().isRecording();
  }

  private boolean canRepeatInPlace() {
    return !hasSideEffect && holder.hasStatementSnapshots();
  }

  /** Returns whether later statements must read the same snapshot. */
  private boolean needsSnapshot() {
    return !connection.isAutoCommit() && !holder.hasStatementSnapshots();
  }

  /** InnoDB's queries take shared locks in a SERIALIZABLE transaction. */
  private boolean holdsLocks() {
    return !connection.isAutoCommit()
        && (!transaction.isReadOnly()
            || (holder.getIsolationLevel() == Connection.TRANSACTION_SERIALIZABLE
                && connection.getParticipant().sessions().getDialect().locksBeyondSnapshot()));
  }
}
