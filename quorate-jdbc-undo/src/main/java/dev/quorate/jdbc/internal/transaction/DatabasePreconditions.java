package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A write may commit only while no migration uses its tables, on the bound server, and in a
 * database that no backup has replaced. The commit carries these conditions where it can. Queries
 * of their own verify them otherwise, and find the cause if the commit has rejected them.
 */
record DatabasePreconditions(Participant participant, SessionHolder holder) {
  /** Returns null unless the commit can carry the conditions. It runs no SQL. */
  @Nullable CommitPreconditions tryCombine(
      MigrationKeys keys, boolean isReplayable, boolean hasRecord) throws SQLException {
    Session session = holder.getSession();
    CommitSql sql = session.getDialect().getCommitSql();
    // A single writer's undo insert carries them, although it does not commit.
    boolean isSingleWriter = session.getDialect().hasSingleWriter();
    boolean hasStatement =
        isSingleWriter
            ? hasRecord
            : session.getUndoCommit() != UndoCommit.NONE && canReadCheckpoint();
    boolean readsLatestRows = isSingleWriter || holder.hasStatementSnapshots();
    // An old snapshot fails in normal operation, which must not cost the transaction.
    if (!session.isWriting()
        || !hasStatement
        || (sql.abortsOnFailure() && !(isReplayable && readsLatestRows))) {
      return null;
    }
    DatabaseGuard.Expectation expected =
        participant
            .guard()
            .createExpectation(session, participant.resource().getMinCheckpoint(), readsLatestRows);
    if (expected == null) {
      return null;
    }
    CommitPreconditions combined =
        new CommitPreconditions(
            Checks.NONE, keys.listKeys(), expected.checkpoint(), expected.serverDescription());
    return sql.canVerify(combined) ? combined : null;
  }

  /** Returns false if a migration holds one of {@code keys}, and fails for a wrong database. */
  boolean verifySeparately(MigrationKeys keys) throws SQLException {
    Session session = holder.getSession();
    if (!keys.tryShareKeys(session.getConnectionForSettings())) {
      return false;
    }
    participant.guard().verifyTransaction(session);
    if (session.isWriting()) {
      verifyCheckpoint(session);
    }
    return true;
  }

  /** A serializable read would conflict with phase two, and another role may lack the privilege. */
  private boolean canReadCheckpoint() {
    return holder.getIsolationLevel() != Connection.TRANSACTION_SERIALIZABLE
        && !holder.isSessionModified()
        && holder.getNamespace().equals(participant.poolDefaults().namespace());
  }

  private void verifyCheckpoint(Session session) throws SQLException {
    DatabaseGuard guard = participant.guard();
    long minCheckpoint = participant.resource().getMinCheckpoint();
    Connection connection = session.getConnectionForSettings();
    if (session.getDialect().getSingleWriter().isPresent()) {
      guard.verifyCheckpoint(session, minCheckpoint);
    } else if (canReadCheckpoint() && holder.hasStatementSnapshots()) {
      guard.verifyCheckpoint(connection, minCheckpoint);
    } else if (canReadCheckpoint()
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
}
