package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.phasetwo.UndoTrial;
import dev.quorate.jdbc.internal.session.DatabaseGuard;
import dev.quorate.jdbc.internal.session.DeferredWriteException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.session.WrittenTables;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import org.jspecify.annotations.Nullable;

/** The database's part of one local commit, which follows the coordinator's confirmation. */
final class DatabaseCommit {
  private final Participant participant;
  private final LocalTransaction transaction;
  private final SessionHolder holder;
  private final @Nullable GlobalLocks locks;
  private boolean mayHaveCommitted;

  DatabaseCommit(
      Participant participant,
      LocalTransaction transaction,
      SessionHolder holder,
      @Nullable GlobalLocks locks) {
    this.participant = participant;
    this.transaction = transaction;
    this.holder = holder;
    this.locks = locks;
  }

  void runCommit(boolean hasAttemptedWrite, boolean hasChangedSchema) throws SQLException {
    if (hasAttemptedWrite) {
      verifyDatabase();
    }
    prepareCommit(hasAttemptedWrite, hasChangedSchema);
    mayHaveCommitted = true;
    holder.getSession().commit();
  }

  /** Returns whether the database may have committed despite {@code failure}. */
  boolean hasUnknownResult(Throwable failure) {
    return mayHaveCommitted
        && !(failure instanceof SQLException rejection && isRejection(rejection));
  }

  private void verifyDatabase() throws SQLException {
    try {
      awaitMigrations();
      Session session = holder.getSession();
      session.getDiagnostics().recordInternalQuery();
      participant.guard().verifyTransaction(session);
      if (session.isWriting()) {
        verifyCheckpoint(session);
      }
    } catch (SQLException failure) {
      throwUnlessAborted(failure);
    }
  }

  /** Rolls a branch back while a migration uses its tables, and then replays it. */
  private void awaitMigrations() throws SQLException {
    long deadlineNanos = System.nanoTime() + participant.lockWaitTimeout().toNanos();
    while (locks instanceof BranchLocks branch) {
      MigrationKeys keys = branch.createMigrationKeys(participant.sessions().getDialect());
      if (keys.tryShareKeys(holder.getSession().getConnectionForSettings())) {
        return;
      }
      transaction.replayTransaction(
          new StaleSchemaException("A migration uses a written table"),
          () -> keys.awaitRelease(holder.getSession().getConnection(), deadlineNanos));
    }
  }

  /** Fails if the transaction has written to a restored backup. */
  private void verifyCheckpoint(Session session) throws SQLException {
    DatabaseGuard guard = participant.guard();
    long minCheckpoint = participant.resource().getMinCheckpoint();
    Connection connection = session.getConnectionForSettings();
    // A serializable read would conflict with phase two, and another role may lack the privilege.
    boolean canReadCheckpoint =
        holder.getIsolationLevel() != Connection.TRANSACTION_SERIALIZABLE
            && !holder.isSessionModified()
            && holder.getNamespace().equals(participant.poolDefaults().namespace());
    if (session.getDialect().getSingleWriter().isPresent()
        || (canReadCheckpoint && holder.hasStatementSnapshots())) {
      guard.verifyCheckpoint(connection, minCheckpoint);
    } else if (canReadCheckpoint
        ? !guard.hasRecentCheckpoint(connection, minCheckpoint)
        : participant.outsideReader().retainsConnection()) {
      participant
          .outsideReader()
          .readCatalog(
              other -> {
                guard.verifyCheckpoint(other, minCheckpoint);
                return true;
              });
    }
  }

  /** The commit of a transaction that the server has aborted is a rollback. */
  private static void throwUnlessAborted(SQLException failure) throws SQLException {
    if (!"25P02".equals(failure.getSQLState())) {
      throw failure;
    }
  }

  /**
   * Verifies the calls and the written tables and inserts the undo record, after a replay if DDL
   * requires one.
   */
  private void prepareCommit(boolean hasAttemptedWrite, boolean hasChangedSchema)
      throws SQLException {
    verifyCalls();
    scheduleWriteCount();
    // Its own DDL would fail the verification. A branch's DDL was refused, and so did not run.
    if (hasChangedSchema && !(locks instanceof BranchLocks)) {
      transaction.getEvents().insertEvents(holder.getSession(), locks);
      return;
    }
    transaction.getReads().verifyTableNames(/* precedesCommit= */ true);
    for (int attemptCount = 1; locks != null; attemptCount++) {
      WrittenTables tables = holder.getSession().getWrittenTables();
      try {
        if (locks instanceof BranchLocks branch) {
          Schema schema = participant.catalog().getSchema();
          boolean mayHideOrphans = branch.completeUndoRecord(holder.getSession(), schema);
          UndoTrial.verifyUndo(holder.getSession(), schema, branch.getUndoRecord(), mayHideOrphans);
        }
        transaction.getEvents().insertEvents(holder.getSession(), locks);
        tables.verifyDefinitions(
            tables.isEmpty() ? null : holder.findOutsideReader(),
            transaction.getCommitVote() == BranchVote.READ_ONLY ? null : this::writeUndoRecord);
        if (hasAttemptedWrite) {
          // Without an undo insert, sends the verification while a replay is still possible.
          holder.getSession().getConnection();
        }
        return;
      } catch (DeferredWriteException failure) {
        mayHaveCommitted = false;
        transaction.repeatOnlyStep();
      } catch (StaleSchemaException stale) {
        mayHaveCommitted = false;
        if (attemptCount >= StepRunner.MAX_FAILED_ATTEMPT_COUNT) {
          throw stale;
        }
        transaction.replayTransaction(stale);
        verifyDatabase();
        transaction.getReads().verifyTableNames(/* precedesCommit= */ true);
        verifyCalls();
        scheduleWriteCount();
      } catch (SQLException failure) {
        if (locks instanceof BranchLocks) {
          throw failure;
        }
        throwUnlessAborted(failure);
        holder.getSession().rollback();
        return;
      }
    }
  }

  /** An undo insert verifies the count itself. */
  private void scheduleWriteCount() throws SQLException {
    if (transaction.getCommitVote() == BranchVote.READ_ONLY) {
      holder.getSession().getWriteCounter().scheduleVerification();
    }
  }

  private void verifyCalls() throws SQLException {
    try {
      participant.catalog().getSchema().getCallInspector().verifyCalls(holder.getSession(), holder);
    } catch (SQLFeatureNotSupportedException refusal) {
      transaction.recordRefusedWrite();
      throw refusal;
    } catch (SQLException failure) {
      throwUnlessAborted(failure);
    }
  }

  private void writeUndoRecord(Checks checks) throws SQLException {
    if (locks instanceof BranchLocks branch) {
      Session session = holder.getSession();
      mayHaveCommitted = session.getUndoCommit() != UndoCommit.NONE;
      branch.writeUndoRecord(session, checks);
    }
  }

  /** Returns whether a failed commit certainly had no effect. */
  private boolean isRejection(SQLException failure) {
    FailureKind kind = participant.sessions().recordFailure(failure);
    return kind == FailureKind.CONSTRAINT
        || kind == FailureKind.DUPLICATE_KEY
        || "40001".equals(failure.getSQLState())
        || (failure.getCause() instanceof SQLException cause && isRejection(cause));
  }
}
