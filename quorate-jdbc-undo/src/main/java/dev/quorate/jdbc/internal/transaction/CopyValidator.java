package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;

/**
 * Validates the keys of one {@code COPY}. An active copy permits no other statement on its
 * connection, so a validation that needs the database uses another one.
 */
public final class CopyValidator {
  private static final String BLOCKED_SESSIONS_SQL =
      "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";

  private final Participant participant;
  private final SessionHolder holder;
  private final LocalTransaction transaction;
  private final SessionHolder validationHolder;

  /** Whether {@code transaction} has locked or written before the copy, which bounds each wait. */
  private final boolean holdsLocks;

  public CopyValidator(
      Participant participant, SessionHolder holder, LocalTransaction transaction) {
    this.participant = participant;
    this.holder = holder;
    this.transaction = transaction;
    validationHolder = new SessionHolder(participant);
    holdsLocks = !transaction.isReadOnly();
  }

  /** Precedes a statement that takes a new snapshot, or else reads that of its transaction. */
  public RecordedRead beginRead(ReadPlan plan, boolean takesSnapshot) throws SQLException {
    if (takesSnapshot) {
      holder.prepareSnapshot();
    }
    return RecordedRead.createForSnapshot(
        takesSnapshot ? holder.createSnapshot() : holder.getSnapshot(), plan);
  }

  /** Follows the snapshot of {@code read}. Returns UNDECIDED if its wait has timed out. */
  public ReadStatus validateRead(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    ReadStatus status = validateKeys(createWait(), read, keys, holdsLocks);
    return status == ReadStatus.VALID && read.hasSnapshotBeforeDeclarations()
        ? ReadStatus.STALE
        : status;
  }

  /**
   * Returns whether each transaction that now holds {@code keys} has committed or has been undone
   * before the timeout. Later writers do not prolong the wait (V6). It ends after 1 s if the copy's
   * transaction blocks another session, because no deadlock detection sees such a cycle.
   */
  public boolean tryAwaitCurrentWriters(ReadPlan plan, Set<ReadKey> keys) throws SQLException {
    QueryWait wait = createWait();
    long maxGrantIndex = 0;
    long remainingWaitCount = participant.lockWaitTimeout().toSeconds() + 1;
    ReadStatus status;
    do {
      RecordedRead read = RecordedRead.createForSnapshot(holder.createSnapshot(), plan);
      read.limitGrantIndex(maxGrantIndex);
      status = validateKeys(wait, read, keys, /* isShortWait= */ true);
      maxGrantIndex = read.getMaxGrantIndex();
      if (status == ReadStatus.UNDECIDED && (--remainingWaitCount == 0 || blocksOtherSession())) {
        return false;
      }
    } while (status != ReadStatus.VALID && !wait.isExpired());
    // A suspended transaction is still undecided, and a query may ignore it but a write may not.
    return status == ReadStatus.VALID && !wait.hasIgnoredWriter();
  }

  /** See {@link QueryWait#dependsOnRows}. */
  public boolean dependsOnRows(SQLException failure) {
    return createWait().dependsOnRows(failure);
  }

  /** Starts {@code pause} for {@code keys}, unless database locks could block their writers. */
  public void awaitPause(ReadPause pause, Set<ReadKey> keys) {
    if (!holdsLocks) {
      createWait().awaitPause(pause, keys);
    }
  }

  /** No copy may be active. */
  private boolean blocksOtherSession() throws SQLException {
    Connection connection = holder.getSession().getConnectionForSettings();
    return !Queries.queryStrings(connection, BLOCKED_SESSIONS_SQL).isEmpty();
  }

  private ReadStatus validateKeys(
      QueryWait wait, RecordedRead read, Set<ReadKey> keys, boolean isShortWait)
      throws SQLException {
    try {
      ReadStatus status = wait.checkKeys(read, keys);
      return status == ReadStatus.UNDECIDED
          ? wait.awaitWithConnection(read, keys, isShortWait)
          : status;
    } finally {
      validationHolder.releaseSession();
    }
  }

  private QueryWait createWait() {
    return new QueryWait(
        participant,
        validationHolder,
        transaction,
        /* queryTimeoutSeconds= */ 0,
        /* isRepeatable= */ true);
  }
}
