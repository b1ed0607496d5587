package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.phasetwo.UndoTrial;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.DeferredWriteException;
import dev.quorate.jdbc.internal.session.PreconditionException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.session.WrittenTables;
import dev.quorate.jdbc.internal.undo.HazardousChanges;
import dev.quorate.jdbc.internal.undo.MigrationFenceException;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import dev.quorate.jdbc.internal.undo.WrittenRow;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The database's part of one local commit, which follows the coordinator's confirmation: verify,
 * write the undo record, commit. A stage that needs a replay throws, and {@link #runCommit} has the
 * only loop. See journal/decisions/jdbc/commit-preconditions.md.
 */
final class DatabaseCommit {
  /** What the transaction has done, and so what its commit must verify. */
  enum Kind {
    /** It has only read, and holds no lock. */
    QUERY,
    /** It has locked rows, or has asked the coordinator to validate its reads. */
    LOCKING_READ,
    WRITE,
    /** It has run DDL outside a global transaction, which would fail the definition checks. */
    SCHEMA_CHANGE
  }

  private enum State {
    /** Nothing that could commit has been sent, or the database has rejected it. */
    UNSENT,
    SENT
  }

  private static final class RunningMigrationException extends SQLTransientException {
    private static final long serialVersionUID = 1;

    RunningMigrationException() {
      super("A migration uses a written table", "40001");
    }
  }

  private final Participant participant;
  private final LocalTransaction transaction;
  private final SessionHolder holder;
  private final Kind kind;
  private final @Nullable BranchLocks branch;
  private final DatabasePreconditions preconditions;
  private final long startNanos = System.nanoTime();
  private MigrationKeys migrationKeys;
  private Set<TableName> recordedTables = Set.of();
  private State state = State.UNSENT;
  private boolean hasRejectedPreconditions;
  private int staleAttemptCount;

  DatabaseCommit(
      Participant participant,
      LocalTransaction transaction,
      SessionHolder holder,
      Kind kind,
      @Nullable BranchLocks branch) {
    this.participant = participant;
    this.transaction = transaction;
    this.holder = holder;
    this.kind = kind;
    this.branch = branch;
    preconditions = new DatabasePreconditions(participant, holder);
    migrationKeys = MigrationKeys.createEmpty(participant.sessions().getDialect());
  }

  void runCommit() throws SQLException {
    boolean isWritten = false;
    for (int attemptCount = 0; !isWritten; attemptCount++) {
      try {
        if (attemptCount == 0) {
          transaction.applyFollowers();
        }
        CommitPreconditions remaining = verifyDatabase();
        verifyStatements();
        completeRecords();
        writeRecord(remaining);
        isWritten = true;
      } catch (SQLException failure) {
        isWritten = recoverFrom(failure);
      }
    }
    state = State.SENT;
    holder.getSession().commit(); // It sends nothing if the last statement has committed.
    if (hasWritten()) {
      participant.sessions().recordSuccess();
    }
  }

  /** Returns whether the database may have committed despite {@code failure}. */
  boolean hasUnknownResult(Throwable failure) {
    return state == State.SENT
        && !(failure instanceof SQLException rejection && isRejection(rejection));
  }

  /** Returns the preconditions that are left to the statement that commits. */
  private CommitPreconditions verifyDatabase() throws SQLException {
    if (!hasWritten()) {
      return CommitPreconditions.NONE;
    }
    holder.getSession().getDiagnostics().recordInternalQuery();
    Dialect dialect = participant.sessions().getDialect();
    if (branch != null) {
      branch.addLockMarks();
    }
    if (branch != null && dialect.getSingleWriter().isEmpty()) {
      recordedTables = branch.getUndoRecord().listTables();
      if (recordedTables.isEmpty() && transaction.getEvents().getEventCount() > 0) {
        // The record gets its only change later, with the insert of the events.
        recordedTables = Set.of(new TableName(dialect.getHomeSchema(), EventRow.TABLE_NAME));
      }
      migrationKeys = branch.createMigrationKeys(dialect, recordedTables);
      branch.addSeedKeys(migrationKeys, holder.getSession());
      if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL) {
        HazardousChanges.addUniqueValueKeys(
            migrationKeys, holder.getSession(), branch.getUndoRecord());
      }
    }
    CommitPreconditions combined =
        kind == Kind.SCHEMA_CHANGE || hasRejectedPreconditions
            ? null
            : preconditions.tryCombine(
                migrationKeys, transaction.getLog().isRecording(), hasRecord());
    if (combined == null) {
      verifyPreconditionsSeparately();
    }
    return combined == null ? CommitPreconditions.NONE : combined;
  }

  private void verifyPreconditionsSeparately() throws SQLException {
    if (!preconditions.verifySeparately(migrationKeys)) {
      throw new RunningMigrationException();
    }
  }

  /** Verifies the functions that the statements have called, and the tables that they have read. */
  private void verifyStatements() throws SQLException {
    Session session = holder.getSession();
    try {
      participant.catalog().getSchema().getCallInspector().verifyCalls(session, holder);
    } catch (SQLFeatureNotSupportedException refusal) {
      transaction.recordRefusedWrite();
      throw refusal;
    }
    if (!hasRecord()) {
      session.getWriteCounter().scheduleVerification(); // An undo insert does that itself.
    }
    if (kind != Kind.SCHEMA_CHANGE) {
      transaction.getReads().verifyTableNames(/* precedesCommit= */ true);
    }
  }

  /** Adds to the undo record what needs the final rows, and inserts the events. */
  private void completeRecords() throws SQLException {
    Session session = holder.getSession();
    if (branch != null) {
      Schema schema = participant.catalog().getSchema();
      List<WrittenRow> rows = branch.getUndoRecord().completeRows(session, schema);
      boolean mayHideOrphans = branch.completeUndoRecord(session, schema, rows);
      UndoTrial.verifyUndo(session, schema, branch.getUndoRecord(), rows, mayHideOrphans);
      if (session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL
          && HazardousChanges.addOrphanKeys(migrationKeys, branch.getUndoRecord())) {
        verifyPreconditionsSeparately();
      }
    }
    transaction.getEvents().insertEvents(holder, branch);
  }

  /** Verifies the written tables' definitions, and sends the undo record and {@code remaining}. */
  private void writeRecord(CommitPreconditions remaining) throws SQLException {
    if (kind == Kind.QUERY || kind == Kind.SCHEMA_CHANGE) {
      return;
    }
    Session session = holder.getSession();
    WrittenTables tables = session.getWrittenTables();
    boolean hasStatement = hasRecord() || remaining.checkpoint() != null;
    CommitPreconditions due =
        remaining.checkpoint() != null && tables.takePublicationCheck()
            ? remaining.addPublicationCheck()
            : remaining;
    tables.verifyDefinitions(
        tables.isEmpty() ? null : holder.findOutsideReader(),
        hasStatement ? checks -> sendGuardedStatement(due, checks) : null);
    if (!hasStatement && kind == Kind.WRITE) {
      session.getConnection(); // Sends the scheduled checks while a replay is still possible.
    }
  }

  /** A rejection that leaves the transaction open needs no replay, unless a migration caused it. */
  private void sendGuardedStatement(CommitPreconditions remaining, Checks checks)
      throws SQLException {
    CommitPreconditions due = hasRejectedPreconditions ? CommitPreconditions.NONE : remaining;
    try {
      sendStatement(due.addDefinitionChecks(checks));
    } catch (PreconditionException rejection) {
      state = State.UNSENT;
      if (participant.sessions().getDialect().getCommitSql().abortsOnFailure()) {
        throw rejection;
      }
      verifyPreconditionsSeparately();
      hasRejectedPreconditions = true;
      sendStatement(CommitPreconditions.NONE.addDefinitionChecks(checks));
    }
  }

  private void sendStatement(CommitPreconditions due) throws SQLException {
    Session session = holder.getSession();
    state = session.getUndoCommit() == UndoCommit.NONE ? State.UNSENT : State.SENT;
    if (branch != null && hasRecord()) {
      branch.writeUndoRecord(session, due);
    } else {
      participant.undoTable().commitWithoutRecord(session, due);
    }
  }

  /**
   * Replays the transaction and returns false, or rethrows {@code failure}. Returns true if the
   * server had aborted the transaction; as with the driver, its commit is then a rollback.
   */
  private boolean recoverFrom(SQLException failure) throws SQLException {
    if ("25P02".equals(failure.getSQLState())) { // An earlier error has aborted the transaction.
      state = State.UNSENT;
      if (branch != null && kind == Kind.WRITE) {
        throw failure;
      }
      holder.getSession().rollback();
      return true;
    } else if (failure instanceof MigrationFenceException) {
      participant
          .client()
          .reportWriteRefusal(
              participant.resource().getName(), String.valueOf(failure.getMessage()));
      throw failure;
    } else if (failure instanceof DeferredWriteException) {
      state = State.UNSENT;
      transaction.repeatOnlyStep();
    } else if (failure instanceof PreconditionException
        || failure instanceof RunningMigrationException) {
      hasRejectedPreconditions = true;
      transaction.replayTransaction(
          new StaleSchemaException(String.valueOf(failure.getMessage())), this::awaitMigration);
    } else if (failure instanceof StaleSchemaException stale
        && (kind == Kind.WRITE || kind == Kind.LOCKING_READ)) {
      state = State.UNSENT;
      if (++staleAttemptCount >= StepRunner.MAX_FAILED_ATTEMPT_COUNT) {
        throw stale;
      }
      transaction.replayTransaction(stale);
    } else {
      throw failure;
    }
    return false;
  }

  /**
   * Waits without a connection until no migration holds a key. A migration must wait for a
   * transaction that has an undo record, so that transaction does not wait for the migration.
   */
  private void awaitMigration(GlobalWait wait) throws SQLException {
    if (branch != null && !recordedTables.isEmpty()) {
      Dialect dialect = participant.sessions().getDialect();
      MigrationKeys formerKeys = branch.createMigrationKeys(dialect, recordedTables);
      branch.loadEarlierTables(holder.getSession().getConnection());
      migrationKeys.removeKeys(formerKeys);
      migrationKeys.addKeys(branch.createMigrationKeys(dialect, recordedTables));
    }
    long deadlineNanos = startNanos + participant.lockWaitTimeout().toNanos();
    while (true) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new SQLTransactionRollbackException(
            "A migration of the written tables did not end within the lock wait timeout", "40001");
      } else if (participant.undoTable().getMigrationPolls().areKeysFree(migrationKeys, holder)) {
        return;
      }
      wait.sleepForPollInterval();
    }
  }

  private boolean hasWritten() {
    return kind == Kind.WRITE || kind == Kind.SCHEMA_CHANGE;
  }

  private boolean hasRecord() {
    return transaction.getCommitVote() != BranchVote.READ_ONLY;
  }

  /** Returns whether a failed commit certainly had no effect. */
  private boolean isRejection(SQLException failure) {
    FailureKind failureKind = participant.sessions().recordFailure(failure);
    return failure instanceof MigrationFenceException
        || failureKind == FailureKind.CONSTRAINT
        || failureKind == FailureKind.DUPLICATE_KEY
        || "40001".equals(failure.getSQLState())
        || (failure.getCause() instanceof SQLException cause && isRejection(cause));
  }
}
