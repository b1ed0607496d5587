package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.proxy.QueryRun.Fetch;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.PredictedReads;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import dev.quorate.jdbc.internal.transaction.ReadPause;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.SnapshotValidation;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query until its result contains only decided writes. See
 * journal/decisions/reads/decided-reads.md.
 */
final class DecidedQuery {
  /** After this many runs, or after two and {@link #DELAY_BEFORE_PAUSE}, it pauses its writers. */
  private static final int RUN_COUNT_BEFORE_PAUSE = 4;

  private static final Duration DELAY_BEFORE_PAUSE = Duration.ofMillis(500);

  /**
   * The snapshot of a slower query is validated first, so that its pause need not cover its run.
   */
  private static final Duration MAX_PAUSED_RUN_TIME = Duration.ofMillis(100);

  private static final Pattern ASSIGNMENT = Pattern.compile("(?is)\\s*+(?:/\\*.*?\\*/\\s*)?SET\\b");

  private final LogicalConnection connection;
  private final SessionHolder holder;
  private final LocalTransaction transaction;
  private final ReadPlan plan;
  private final Command command;
  private final Supplier<ValidatedStep> stepFactory;
  private final UnaryOperator<Step> callCheckFactory;
  private final boolean hasSideEffect;
  private final boolean isGlobal;
  private final boolean isFirstStatement;

  /** Whether the transaction can end without a replay, should it lose its snapshot. */
  private final boolean canDeferReplay;

  private final QueryWait wait;
  private final ReadPause pause;
  private QueryKeys parameterKeys = QueryKeys.NONE;
  private Fetch fetch = Fetch.AS_REQUESTED;
  private int waitCount;
  private int runCount;
  private boolean isSlow;

  /** The error of an earlier run whose writers have committed. */
  private @Nullable String decidedFailureText;

  /** With {@code hasSideEffect}, the query can run again only after a rollback. */
  DecidedQuery(
      StatementRouter router,
      ReadPlan plan,
      Command command,
      boolean hasSideEffect,
      Supplier<ValidatedStep> stepFactory,
      UnaryOperator<Step> callCheckFactory) {
    this.callCheckFactory = callCheckFactory;
    isGlobal = router.context() != null;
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
            transaction,
            router.options().getQueryTimeoutSeconds(),
            canRestart() || canRepeatInPlace());
    pause = new ReadPause(connection.getParticipant());
  }

  /** Returns the run whose result the application gets. */
  QueryRun runQuery() throws SQLException {
    if (connection.isAutoCommit() && !canRestart()) {
      Participant participant = connection.getParticipant();
      participant.pendingReleases().prepareTransaction(participant, holder);
    }
    ResultUsage usage = isEarlyReleaseUseful() ? plan.getResultUsage() : null;
    QueryRun run;
    try (pause) {
      run = repeatUntilDecided(usage != null && usage.permitsCopy());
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
        && !isGlobal
        && !hasSideEffect
        && holder.hasServer()
        && !holder.isInUse()
        && !holder.isPinned()
        && participant.queryValidator().expectsCoordinatorAnswer();
  }

  /** With {@code mayDetach}, the first run returns its connection before its validation. */
  private QueryRun repeatUntilDecided(boolean mayDetach) throws SQLException {
    parameterKeys = QueryKeys.computeForParameters(plan, command.parameters(), holder);
    for (boolean isFirstRun = true; ; isFirstRun = false) {
      Fetch previousFetch = fetch;
      transaction.resumeTransaction();
      applyPredictions();
      prepareSnapshot(parameterKeys);
      ValidatedStep step = stepFactory.get();
      QueryRun run =
          new QueryRun(
              connection, step, callCheckFactory.apply(step), command, parameterKeys, fetch);
      boolean isDetached = false;
      boolean isSnapshotValid = false;
      long startNanos = System.nanoTime();
      try {
        if (mayDetach && isFirstRun) {
          isDetached = run.executeAndDetach(plan.getResultUsage());
        } else if (needsOwnSnapshot(run)) {
          isSnapshotValid = executeInOwnSnapshot(run, parameterKeys);
        } else {
          run.executeQuery();
        }
      } catch (SQLException failure) {
        if (!wait.dependsOnRows(failure) || isFailureDecided(run, failure)) {
          throw failure;
        }
        continue;
      }
      isSlow = System.nanoTime() - startNanos > MAX_PAUSED_RUN_TIME.toNanos();
      try {
        ReadStatus status =
            isSnapshotValid
                ? ReadStatus.VALID
                : isDetached ? validateDetachedRun(run) : validateRun(run);
        if (status == ReadStatus.VALID) {
          run.acceptResult(wait.hasIgnoredWriter());
          recordValidKeys(run);
          return run;
        } else if (fetch != previousFetch) {
          continue;
        }
        if (status != ReadStatus.UNDECIDED) {
          renewSnapshot();
        }
        prepareRepetition(run);
      } catch (SQLException | RuntimeException failure) {
        run.abortQuery(failure);
        throw failure;
      }
    }
  }

  private void prepareRepetition(QueryRun run) throws SQLException {
    runCount++;
    wait.prepareRepetition(run.getRead());
    if (isPauseDue()) {
      pauseWriters(run);
    }
  }

  /**
   * Returns whether committed rows have caused {@code failure}, and otherwise prepares another run.
   * That also follows a wait, whose rollback ends what the error did to the transaction.
   */
  private boolean isFailureDecided(QueryRun run, SQLException failure) throws SQLException {
    RecordedRead read = run.getRead();
    Set<ReadKey> keys = parameterKeys.keys();
    if (keys.isEmpty() || failure.toString().equals(decidedFailureText)) {
      return true;
    }
    try {
      read.addRelatedKeys(parameterKeys.debitKeys());
      ReadStatus status = wait.checkKeys(read, keys);
      if (status == ReadStatus.UNDECIDED && !canRestart()) {
        status = wait.awaitWithConnection(read, keys, holdsLocks());
      }
      if (status == ReadStatus.VALID) {
        return true;
      } else if (!canRestart()) {
        throw wait.createFailure(status);
      }
      rollBackRun(run);
      if (status == ReadStatus.UNDECIDED && awaitAfterRollback(read, keys) == ReadStatus.VALID) {
        decidedFailureText = failure.toString();
      }
      read.discardKeys();
      prepareRepetition(run);
      return false;
    } catch (SQLException | RuntimeException validationFailure) {
      validationFailure.addSuppressed(failure);
      run.abortQuery(validationFailure);
      throw validationFailure;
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
    if (readsTransactionSnapshot() && holder.isSnapshotOf(read)) {
      holder.getSnapshotValidation().applyMaxGrantIndex(read);
    }
    ReadStatus status = isValidInSnapshot(keys) ? ReadStatus.VALID : wait.checkKeys(read, keys);
    if (status != ReadStatus.VALID
        && fetch == Fetch.AS_REQUESTED
        && run.isStreamedRange()
        && !hasSideEffect) {
      fetch = run.measureStream();
      discardRun(run);
      return ReadStatus.STALE;
    }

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
    if (status == ReadStatus.VALID || (status == ReadStatus.STALE && isSnapshotDecided(run))) {
      return ReadStatus.VALID;
    }
    recordLostSnapshot();
    if (status == ReadStatus.UNDECIDED) {
      return awaitWithoutConnection(run) ? ReadStatus.VALID : status;
    }
    discardRun(run);
    return status;
  }

  /** Scans the undo records only where a new snapshot could change an earlier result. */
  private boolean isSnapshotDecided(QueryRun run) throws SQLException {
    return !isFirstStatement
        && readsTransactionSnapshot()
        && !run.getStep().getStatement().isStreaming()
        && wait.isSnapshotDecided(run.getRead(), run.getKeys().keys());
  }

  private void applyPredictions() throws SQLException {
    if (!readsTransactionSnapshot()) {
      return;
    }
    PredictedReads predictedReads = transaction.getReads().findPredictedReads();
    if (isFirstStatement) {
      if (predictedReads == null) {
        predictedReads = new PredictedReads(connection.getParticipant(), command.sql(), isGlobal);
        transaction.getReads().setPredictedReads(predictedReads);
      }
      predictedReads.prepareSnapshot(holder, transaction, wait, plan, parameterKeys);
    } else if (predictedReads != null) {
      predictedReads.recordQuery(plan, parameterKeys);
    }
  }

  private void recordLostSnapshot() {
    PredictedReads predictedReads = transaction.getReads().findPredictedReads();
    if (!isFirstStatement && predictedReads != null && readsTransactionSnapshot()) {
      predictedReads.recordLostSnapshot(plan, parameterKeys);
    }
  }

  /** Lets a scan share its validation, and lets a pause end before a slow query has run. */
  private void prepareSnapshot(QueryKeys keys) throws SQLException {
    if (sharesSnapshot()
        && keys.hasWholeTable()
        && (pause.isActive() || locksBeyondSnapshot())
        && holder.getSnapshotValidation().tryTakeSnapshot()
        && pause.isActive()
        && wait.checkSnapshot(plan, keys) == ReadStatus.VALID) {
      holder.getSnapshotValidation().recordValidKeys(keys.keys());
      pause.close();
    }
  }

  private boolean needsOwnSnapshot(QueryRun run) throws SQLException {
    return isSlow
        && pause.isActive()
        && (connection.isAutoCommit() || holder.hasStatementSnapshots())
        && canDeferReplay
        && !holdsLocks()
        && readsOnlySnapshot()
        && !isGlobal
        && holder.hasServer()
        && !holder.isPinned()
        && !holder.hasCursors()
        && run.fetchesAllRows();
  }

  /** Returns whether the result is valid, because {@code keys} were before the query ran. */
  private boolean executeInOwnSnapshot(QueryRun run, QueryKeys keys) throws SQLException {
    SnapshotValidation validation = holder.getSnapshotValidation();
    try {
      RecordedRead read = validation.tryBeginOwnSnapshot(plan);
      if (read != null) {
        read.addRelatedKeys(keys.debitKeys());
      }
      if (read != null && wait.checkKeys(read, keys.keys()) == ReadStatus.VALID) {
        pause.close();
        run.executeQuery();
        if (run.hasChangedDefinition()) {
          SQLException failure =
              SqlErrors.createSerializationFailure(
                  "a view or a routine of its query has changed", null);
          run.abortQuery(failure);
          throw failure;
        }
        return true;
      }
    } finally {
      validation.endOwnSnapshot();
    }
    run.executeQuery();
    return false;
  }

  private void recordValidKeys(QueryRun run) throws SQLException {
    if (readsTransactionSnapshot() && holder.isSnapshotOf(run.getRead())) {
      if (!locksBeyondSnapshot() || run.hasReadTableRow()) {
        holder.getSnapshotValidation().recordSnapshot();
      }
      holder.getSnapshotValidation().recordMaxGrantIndex(run.getRead());
      if (sharesSnapshot() && !wait.hasIgnoredWriter()) {
        holder.getSnapshotValidation().recordValidKeys(run.getKeys().keys());
      }
    }
  }

  private boolean isValidInSnapshot(Set<ReadKey> keys) throws SQLException {
    if (connection.isAutoCommit()
        || !holder.getSnapshotValidation().hasValidKeys()
        || !readsOnlySnapshot()) {
      return false;
    }
    SnapshotValidation validation = holder.getSnapshotValidation();
    return validation.areKeysValid(keys)
        || (!keys.contains(ReadKey.EVERY_WRITER)
            && (validation.areKeysValid(parameterKeys.keys())
                || validation.areKeysValid(QueryKeys.computeForTables(plan).keys())));
  }

  /** The check of a global transaction ignores its own writes, so its result is not kept. */
  private boolean sharesSnapshot() {
    return !isGlobal && readsTransactionSnapshot();
  }

  private boolean readsTransactionSnapshot() {
    return !connection.isAutoCommit()
        && !holdsLocks()
        && holder.hasRepeatableReads()
        && readsOnlySnapshot();
  }

  /** A routine that locks or writes rows can see their latest versions. */
  private boolean readsOnlySnapshot() {
    return !hasSideEffect && !plan.getSessionEffects().hasKind(SessionEffects.Kind.LOCKS_ROWS);
  }

  private boolean locksBeyondSnapshot() {
    return connection.getParticipant().sessions().getDialect().locksBeyondSnapshot();
  }

  private boolean isPauseDue() {
    return !pause.isActive()
        && (canRestart() || !holdsLocks())
        && (runCount >= RUN_COUNT_BEFORE_PAUSE
            || (runCount >= 2 && wait.getElapsedTime().compareTo(DELAY_BEFORE_PAUSE) >= 0));
  }

  /** The awaited writers may need the connection, or the transaction's database locks. */
  private void pauseWriters(QueryRun run) throws SQLException {
    if (canRestart()) {
      if (!connection.isAutoCommit()) {
        transaction.suspendForReplay();
      }
      if (!holder.isPinned()) {
        holder.releaseSession();
      }
    }
    wait.awaitPause(pause, run.getKeys().keys());
  }

  private void renewSnapshot() throws SQLException {
    if (!canRepeatInPlace() && !canRestart()) {
      throw wait.createFailure(ReadStatus.STALE);
    } else if (!canRepeatInPlace() && !connection.isAutoCommit()) {
      transaction.suspendForReplay();
    }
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
    rollBackRun(run);
    ReadStatus status = awaitAfterRollback(run.getRead(), run.getKeys().keys());
    if (status != ReadStatus.VALID || rows == null) {
      run.getRead().discardKeys();
      return false;
    }
    if (!connection.isAutoCommit()) {
      transaction.restoreQuery(run.getTransactionStep(), needsSnapshot());
    }
    run.attachRows(rows);
    return true;
  }

  private void rollBackRun(QueryRun run) throws SQLException {
    removeRun(run);
    if (!connection.isAutoCommit()) {
      transaction.suspendForReplay();
    }
  }

  /** Returns VALID or STALE. It releases the connection unless the application depends on that. */
  private ReadStatus awaitAfterRollback(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    ReadStatus status;
    if (holder.isPinned()) {
      status = wait.awaitWithConnection(read, keys, false);
    } else {
      holder.releaseSession();
      status = wait.awaitWriters(read, keys);
    }
    if (status == ReadStatus.UNDECIDED) {
      throw wait.createFailure(status);
    }
    return status;
  }

  private void discardRun(QueryRun run) throws SQLException {
    removeRun(run);
    run.getRead().discardKeys();
  }

  private void removeRun(QueryRun run) throws SQLException {
    run.getStep().getStatement().closeCursor();
    transaction.getLog().removeStep(run.getTransactionStep());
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

  /** InnoDB's queries take shared locks in a SERIALIZABLE transaction, and inside SET. */
  private boolean holdsLocks() {
    return !connection.isAutoCommit()
        && (!transaction.isReadOnly()
            || (locksBeyondSnapshot()
                && (holder.getIsolationLevel() == Connection.TRANSACTION_SERIALIZABLE
                    || ASSIGNMENT.matcher(command.sql()).lookingAt())));
  }
}
