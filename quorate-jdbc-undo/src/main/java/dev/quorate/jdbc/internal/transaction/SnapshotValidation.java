package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are valid in the snapshot of a REPEATABLE READ transaction. Its later queries skip
 * them, because a second check of a busy table would count the writers that followed the snapshot.
 */
public final class SnapshotValidation {
  private static final int MAX_KEY_COUNT = 10_000;

  private final SessionHolder holder;
  private Set<ReadKey> validKeys = Set.of();

  /** The global transaction whose writes the checks of {@link #validKeys} have ignored, if any. */
  private @Nullable TransactionContext ignoredWriter;

  /** The snapshot that {@link #validKeys} belong to, and that the database has certainly taken. */
  private @Nullable Snapshot takenSnapshot;

  /** The log index of the first check that certainly followed {@link #takenSnapshot}, or 0. */
  private long maxGrantIndex;

  SnapshotValidation(SessionHolder holder) {
    this.holder = holder;
  }

  /**
   * Makes the database take the transaction's snapshot now, unless it has. InnoDB takes none for a
   * query that it can answer without a table.
   *
   * @return false unless the transaction's further queries read that snapshot
   */
  public boolean tryTakeSnapshot() throws SQLException {
    if (!holder.hasRepeatableReads()) {
      return false;
    } else if (isSnapshotOpen()) {
      return true;
    }
    Session session = holder.prepareSnapshot();
    session.beginRead();
    Snapshot snapshot = holder.getSnapshot();
    if (!holder.isSnapshotOpen(snapshot)) {
      return false;
    }
    if (!tryReadSnapshot(session)) {
      return false;
    }
    recordSnapshot();
    return true;
  }

  /**
   * Replaces the open transaction, which has only read, by one under REPEATABLE READ for one query,
   * and takes its snapshot. The caller must call {@link #endOwnSnapshot}.
   *
   * @return a read of {@code plan} that precedes the snapshot, or null if none was taken
   */
  public @Nullable RecordedRead tryBeginOwnSnapshot(ReadPlan plan) throws SQLException {
    holder.rollBackForRetry();
    Session session = holder.prepareSnapshot();
    RecordedRead read = RecordedRead.createForSnapshot(holder, plan);
    session.beginRead();
    Queries.executeSql(session.getConnection(), "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    return tryReadSnapshot(session) ? read : null;
  }

  public void endOwnSnapshot() throws SQLException {
    holder.rollBackForRetry();
  }

  private static boolean tryReadSnapshot(Session session) throws SQLException {
    Dialect dialect = session.getDialect();
    String undoTable = dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME));
    try {
      Queries.executeSql(
          session.getConnection(),
          dialect.locksBeyondSnapshot()
              ? "SELECT 1 FROM " + undoTable + " WHERE transaction_id = 0"
              : "SELECT 1");
      return true;
    } catch (SQLSyntaxErrorException denied) {
      return false; // The account may lack the privilege, which aborts no transaction of InnoDB.
    } finally {
      session.getDiagnostics().recordInternalQuery();
    }
  }

  /** Follows a statement that has certainly taken the transaction's snapshot. */
  public void recordSnapshot() {
    if (holder.hasRepeatableReads() && !isSnapshotOpen()) {
      takenSnapshot = holder.getSnapshot();
      validKeys = new HashSet<>();
      ignoredWriter = null;
      maxGrantIndex = 0;
    }
  }

  /** Follows the validation of {@code read}, a query that has read only the open snapshot. */
  public void recordMaxGrantIndex(RecordedRead read) {
    if (maxGrantIndex == 0 && isSnapshotOpen()) {
      maxGrantIndex = read.getMaxGrantIndex();
    }
  }

  /** Precedes the validation of {@code read}, a query that has read only the open snapshot. */
  public void applyMaxGrantIndex(RecordedRead read) {
    if (isSnapshotOpen()) {
      read.limitGrantIndex(maxGrantIndex);
    }
  }

  /**
   * Follows the validation of {@code keys} for the open snapshot, without ignored suspended
   * transactions.
   */
  public void recordValidKeys(Set<ReadKey> keys) {
    if (isSnapshotOpen() && validKeys.size() < MAX_KEY_COUNT && isIgnoredWriterCurrent()) {
      validKeys.addAll(keys);
      ignoredWriter = TransactionContext.getCurrent();
    }
  }

  public boolean hasValidKeys() {
    return !validKeys.isEmpty() && isSnapshotOpen() && isIgnoredWriterCurrent();
  }

  public boolean areKeysValid(Set<ReadKey> keys) {
    return hasValidKeys() && validKeys.containsAll(keys);
  }

  private boolean isIgnoredWriterCurrent() {
    TransactionContext context = TransactionContext.getCurrent();
    return ignoredWriter == null || (context != null && context.hasSameTransaction(ignoredWriter));
  }

  boolean isSnapshotOpen() {
    return takenSnapshot != null && holder.isSnapshotOpen(takenSnapshot);
  }
}
