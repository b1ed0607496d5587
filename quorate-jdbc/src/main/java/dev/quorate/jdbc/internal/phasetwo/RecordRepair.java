package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.ChangeFormat;
import dev.quorate.jdbc.internal.undo.ResourceTable;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;

/**
 * An operator's access to the undo records of one database, without a service or a coordinator. It
 * takes no global locks.
 */
public final class RecordRepair implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** How the records of a transaction end. Each choice deletes them. */
  public enum Resolution {
    /** Applies the deferred credits. */
    COMMIT,
    /** Restores the rows, unless one has changed. */
    ROLLBACK,
    /** Also overwrites the changed rows that a rollback has reported. */
    RESTORE,
    DISCARD
  }

  private final PhaseTwoSession sessions;
  private final String clusterId;
  private final Catalog catalog;
  private final UndoTable undoTable;

  /** Fails unless {@code database} is that of {@code resourceName}. */
  public RecordRepair(DataSource database, String resourceName) throws SQLException {
    Dialect dialect;
    try (Connection connection = database.getConnection()) {
      dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
      String storedName =
          Queries.queryString(connection, "SELECT resource_name FROM " + ResourceTable.NAME);
      checkIdentity("resource", storedName, resourceName);
      clusterId = Queries.queryString(connection, "SELECT cluster_id FROM " + ResourceTable.NAME);
    }
    catalog =
        new Catalog(
            dialect, new Declarations(List.of(), List.of(), List.of(), List.of(), List.of(), null));
    undoTable = new UndoTable(dialect);
    sessions = new PhaseTwoSession(new SessionSource(database, dialect, TIMEOUT), true);
  }

  /** Another cluster would take every record for an orphan. */
  public void checkCluster(String expectedClusterId) throws SQLException {
    checkIdentity("cluster", clusterId, expectedClusterId);
  }

  /** Describes each recorded change of a transaction, in the order of the writes. */
  public List<String> describeChanges(long transactionId) throws SQLException {
    List<UndoRecord> records =
        runTransaction(session -> undoTable.readRecords(session, transactionId));
    return UndoRecord.combineRecords(records).listChanges(Change.class).stream()
        .map(ChangeFormat::formatChange)
        .toList();
  }

  /** Describes each row that would keep the transaction from being undone now, with its values. */
  public List<String> describeConflicts(long transactionId) throws SQLException {
    return runTransaction(
        session -> {
          UndoRecord record =
              UndoRecord.combineRecords(undoTable.readRecords(session, transactionId));
          try {
            return UndoPlanner.planUndo(session, catalog.getVerifiedSchema(session), record, true)
                .report()
                .formatDetails();
          } catch (UndoConflictException conflict) {
            return List.of(ConflictReport.describeFailure(conflict));
          }
        });
  }

  /**
   * Ends the records of a transaction for which the coordinator will give no order.
   *
   * @throws SQLException on a conflict, which leaves the rows and the records
   */
  public void resolveRecords(long transactionId, Resolution resolution) throws SQLException {
    runTransaction(
        session -> {
          OrderApplier applier =
              new OrderApplier(session, catalog.getVerifiedSchema(session), undoTable, true);
          if (resolution == Resolution.COMMIT) {
            applier.applyCredits(undoTable.claimRecords(session, transactionId));
          } else if (resolution != Resolution.DISCARD) {
            applier.undoChanges(
                transactionId,
                undoTable.claimRecords(session, transactionId),
                resolution == Resolution.RESTORE);
          }
          undoTable.deleteRecords(session, List.of(transactionId));
          session.getWrittenTables().verifyDefinitions(null, null);
          session.commit();
          return resolution;
        });
  }

  @Override
  public void close() {
    sessions.close();
  }

  private static void checkIdentity(String kind, String stored, String expected)
      throws SQLException {
    if (!stored.equals(expected)) {
      throw new SQLNonTransientException(
          "The database belongs to " + kind + " " + stored + ", not to " + expected, "55000");
    }
  }

  private <T> T runTransaction(PhaseTwoSession.SessionAction<T> action) throws SQLException {
    return sessions.runAction(
        session -> {
          session.beginWrite(TIMEOUT);
          try {
            return action.runAction(session);
          } finally {
            session.rollback();
          }
        });
  }
}
