package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.capture.FailedDebit;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.CatalogReader.CatalogQuery;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets one step's debit fail only if no undecided debit has taken the amount (D5).
 *
 * <p>A debit gets its marks before it runs, so the holders of a sold-out row's marks include the
 * buyers that have failed too. They must not wait for each other. So the coordinator lists the
 * holders, and their undo records show which of them have subtracted from the row. See
 * journal/failed-debits.md.
 */
final class FailedDebitCheck {
  /** Bounds a wait that the coordinator's deadlock detection does not see. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The undos of failed buyers can overlap every attempt, unless a database lock excludes them. */
  private static final int MAX_UNLOCKED_ATTEMPT_COUNT = 2;

  private static final int IDS_PER_QUERY = 64;

  private final Participant participant;
  private final SessionHolder holder;
  private final GlobalLocks locks;
  private final Set<Long> blockerIds = new HashSet<>();

  private Set<ReadKey> keys = Set.of();
  private boolean areBlockersUnknown;
  private int attemptCount;
  private long position;

  FailedDebitCheck(Participant participant, SessionHolder holder, GlobalLocks locks) {
    this.participant = participant;
    this.holder = holder;
    this.locks = locks;
  }

  /** Returns whether the next attempt should lock each row before it debits it. */
  boolean needsRowLocks() {
    return attemptCount >= MAX_UNLOCKED_ATTEMPT_COUNT;
  }

  /**
   * Returns whether {@code debits} would fail whatever is undone. It never waits for a transaction.
   *
   * @param mayBeAborted whether an error may have aborted the database transaction
   */
  boolean areFailuresFinal(List<FailedDebit> debits, RecordedRead read, boolean mayBeAborted)
      throws SQLException {
    attemptCount++;
    position = read.getSnapshot().position();
    blockerIds.clear();
    keys =
        read.computeDebitKeys(
            holder,
            debits.stream().map(debit -> debit.table().getName()).collect(Collectors.toSet()));
    if (keys.isEmpty()) {
      return true;
    }
    boolean areRowsLocked =
        participant.sessions().getDialect().getSingleWriter().isPresent()
            || (!mayBeAborted && debits.stream().allMatch(FailedDebit::isRowLocked));
    Optional<List<Long>> holderIds = participant.resource().listMarkHolders(keys);
    areBlockersUnknown = holderIds.isEmpty();
    List<Long> otherIds =
        holderIds.orElse(List.of()).stream()
            .filter(id -> !(locks instanceof BranchLocks branch && branch.getTransactionId() == id))
            .toList();
    if (!otherIds.isEmpty()) {
      Optional<Set<Long>> selectedIds =
          tryReadLatestRows(
              connection -> selectBlockers(connection, otherIds, debits, areRowsLocked),
              mayBeAborted);
      if (selectedIds.isEmpty()) {
        return false;
      }
      blockerIds.addAll(selectedIds.get());
    }
    if (!blockerIds.isEmpty() || (areRowsLocked && !areBlockersUnknown)) {
      return blockerIds.isEmpty();
    }
    // An undo may have completed between the debit and those two queries.
    ReadStatus status = checkMarks();
    return status == ReadStatus.VALID || (status == ReadStatus.UNDECIDED && !areBlockersUnknown);
  }

  /** Waits until another attempt is due. No database transaction may be open. */
  void awaitBlockers(GlobalWait wait) throws SQLException {
    Resource resource = participant.resource();
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    do {
      wait.checkDeadline();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SqlErrors.createSerializationFailure(
            "its debit needs an amount that other debits have reserved, and those were not decided within "
                + MAX_WAIT.toMillis()
                + " ms",
            null);
      }
      if (areBlockersUnknown || !blockerIds.isEmpty()) {
        wait.runWait(
            () ->
                resource.check(
                    List.of(),
                    List.of(new ReadSet(resource.getReadPosition(), keys)),
                    POLL_INTERVAL));
        boolean hasBlockerEnded =
            blockerIds.retainAll(new HashSet<>(resource.listMarkHolders(keys).orElse(List.of())));
        if (hasBlockerEnded && checkMarks().compareTo(ReadStatus.STALE) >= 0) {
          return; // One undo may have returned enough.
        }
      }
    } while (!blockerIds.isEmpty());
  }

  private ReadStatus checkMarks() {
    return locks.checkLocks(List.of(), List.of(new ReadSet(position, keys))).getReadStatus();
  }

  /** Gives up while phase two is busy, because its undo may wait for the debit's row lock. */
  private Optional<Set<Long>> tryReadLatestRows(CatalogQuery<Set<Long>> query, boolean mayBeAborted)
      throws SQLException {
    Session session = holder.getSession();
    if (session.getDialect().getSingleWriter().isEmpty()
        && (mayBeAborted || !holder.hasStatementSnapshots())) {
      return participant.outsideReader().tryReadCatalog(query);
    }
    session.getDiagnostics().recordInternalQuery();
    return Optional.of(query.runQuery(session.getConnection()));
  }

  /**
   * A barrier is an undo that has been applied, perhaps after a debit that held no database lock.
   */
  private Set<Long> selectBlockers(
      Connection connection, List<Long> ids, List<FailedDebit> debits, boolean ignoresBarriers)
      throws SQLException {
    Dialect dialect = participant.sessions().getDialect();
    String sql =
        "SELECT transaction_id, payload FROM %s WHERE transaction_id IN (?%s)"
            .formatted(
                dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME)),
                ", ?".repeat(IDS_PER_QUERY - 1));
    Set<Long> selectedIds = new HashSet<>();
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int start = 0; start < ids.size(); start += IDS_PER_QUERY) {
        for (int index = 0; index < IDS_PER_QUERY; index++) {
          query.setLong(index + 1, ids.get(Math.min(start + index, ids.size() - 1)));
        }
        try (ResultSet rows = query.executeQuery()) {
          while (rows.next()) {
            byte[] payload = rows.getBytes(2);
            if (payload == null
                ? !ignoresBarriers
                : hasDebit(
                    UndoEncoding.decodeInHomeSchema(payload, dialect.getHomeSchema()), debits)) {
              selectedIds.add(rows.getLong(1));
            }
          }
        }
      }
    }
    return selectedIds;
  }

  private static boolean hasDebit(UndoRecord record, List<FailedDebit> debits) {
    return record.listChanges(CounterChange.class).stream()
        .anyMatch(change -> debits.stream().anyMatch(debit -> debit.dependsOn(change)));
  }
}
