package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.FailedDebit;
import dev.quorate.jdbc.internal.core.CatalogReader.CatalogQuery;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.TableName;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets one step's debit fail only if no undecided debit has taken the amount (D5).
 *
 * <p>A debit gets its marks before it runs, so the holders of a sold-out row's marks include the
 * buyers that have failed too. They must not wait for each other. So the coordinator lists the
 * holders, and their undo records show which of them have subtracted from the row. See
 * journal/decisions/hot-rows/failed-debits.md.
 */
final class FailedDebitCheck {
  /** Bounds a wait that the coordinator's deadlock detection does not see. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);

  /** Each poll lists every waiter of the row, and a long wait has many. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(320);

  /** The undos of failed buyers can overlap every attempt, unless a database lock excludes them. */
  private static final int MAX_UNLOCKED_ATTEMPT_COUNT = 1;

  private static final int IDS_PER_QUERY = 64;

  private final Participant participant;
  private final SessionHolder holder;
  private final GlobalLocks locks;
  private final GlobalWait wait;
  private final Set<Long> blockerIds = new HashSet<>();

  private Set<ReadKey> keys = Set.of();
  private boolean areBlockersUnknown;

  /** Whether a query has shown that no stored write of this transaction caused the failure. */
  private boolean isIndependentOfOwnRecords;

  /** The failures of the latest attempt that hold for equal debits, as of {@code failureNanos}. */
  private List<FailedDebit> sharedFailures = List.of();

  private long failureNanos;
  private int attemptCount;
  private long position;

  FailedDebitCheck(
      Participant participant, SessionHolder holder, GlobalLocks locks, GlobalWait wait) {
    this.participant = participant;
    this.holder = holder;
    this.locks = locks;
    this.wait = wait;
  }

  /** Returns whether the next attempt should lock each row before it debits it. */
  boolean needsRowLocks() {
    return attemptCount >= MAX_UNLOCKED_ATTEMPT_COUNT;
  }

  /**
   * Returns whether the failed debits of {@code capture} would fail whatever is undone. It never
   * waits for a transaction.
   *
   * @param mayBeAborted whether an error may have aborted the database transaction
   */
  boolean areFailuresFinal(Capture capture, RecordedRead read, boolean mayBeAborted)
      throws SQLException {
    List<FailedDebit> debits = capture.getFailedDebits();
    FinalFailures finalFailures = participant.hotRows().getFinalFailures();
    sharedFailures = List.of();
    if (debits.stream()
        .allMatch(debit -> finalFailures.hasFailedSince(debit, read.getCreationNanos()))) {
      return true;
    }
    boolean areRowsLocked =
        participant.sessions().getDialect().getSingleWriter().isPresent()
            || (!mayBeAborted
                && (locksUnmatchedRows() || debits.stream().allMatch(FailedDebit::isRowLocked)));
    failureNanos = areRowsLocked ? System.nanoTime() : read.getSnapshot().timeNanos();
    if (!checkFailures(debits, read, mayBeAborted, areRowsLocked)) {
      return false;
    }
    if (isIndependentOfOwnRecords
        && !mayBeAborted
        && capture.getChanges().isEmpty()
        && locks instanceof BranchLocks branch) {
      sharedFailures =
          debits.stream().filter(debit -> !debit.dependsOnWrites(branch.getUndoRecord())).toList();
    }
    return true;
  }

  /**
   * Lets equal debits skip their check. It follows the validation of the attempt's read, because an
   * undecided holder of the row's write lock can cause a failure too.
   *
   * @return whether equal debits would have failed too
   */
  boolean shareFailures() {
    FinalFailures finalFailures = participant.hotRows().getFinalFailures();
    sharedFailures.forEach(debit -> finalFailures.recordFailure(debit, failureNanos));
    return !sharedFailures.isEmpty();
  }

  /**
   * Returns the known transactions that {@link #awaitBlockers} awaits; null if it does not wait.
   */
  @Nullable Set<Long> findBlockerIds() {
    return areBlockersUnknown || !blockerIds.isEmpty() ? blockerIds : null;
  }

  /** A debit that gets its amount with no time left rolls back, and so would each one after it. */
  static long computeTimeoutNanos(GlobalLocks locks) {
    return locks instanceof BranchLocks branch
        ? Math.min(MAX_WAIT.toNanos(), branch.getContext().getRemainingTime().toNanos() / 2)
        : MAX_WAIT.toNanos();
  }

  static SQLException createTimeout(long timeoutNanos) {
    return SqlErrors.createSerializationFailure(
        "its addition needs an amount that other transactions have reserved, and those were not decided within "
            + Duration.ofNanos(Math.max(0, timeoutNanos)).toMillis()
            + " ms",
        null);
  }

  /** From REPEATABLE READ on, InnoDB keeps the lock of a row that an UPDATE has not matched. */
  private boolean locksUnmatchedRows() {
    return participant.sessions().getDialect().locksBeyondSnapshot()
        && holder.getIsolationLevel() >= Connection.TRANSACTION_REPEATABLE_READ
        && !holder.isSessionModified()
        && !participant.hasSqlSetIsolation().get();
  }

  private boolean checkFailures(
      List<FailedDebit> debits, RecordedRead read, boolean mayBeAborted, boolean areRowsLocked)
      throws SQLException {
    attemptCount++;
    isIndependentOfOwnRecords = false;
    position = read.getSnapshot().position();
    blockerIds.clear();
    keys =
        read.computeDebitKeys(
            holder,
            debits.stream().map(debit -> debit.table().getName()).collect(Collectors.toSet()));
    if (keys.isEmpty()) {
      return true;
    }
    Optional<List<Long>> holderIds = participant.resource().listMarkHolders(keys);
    areBlockersUnknown = holderIds.isEmpty();
    List<Long> ids = new ArrayList<>(holderIds.orElse(List.of()));
    boolean needsQuery = !ids.stream().allMatch(this::isOwnTransaction);
    // A guard that matches no row leaves no mark. Its failure is shared only after this query.
    if (locks instanceof BranchLocks branch
        && debits.stream().anyMatch(debit -> debit.condition() != null)) {
      needsQuery = true;
      if (!ids.contains(branch.getTransactionId())) {
        ids.add(branch.getTransactionId());
      }
    }
    if (needsQuery) {
      Optional<Set<Long>> selectedIds =
          tryReadLatestRows(
              connection -> selectBlockers(connection, ids, debits, areRowsLocked), mayBeAborted);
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
  void awaitBlockers() throws SQLException {
    Resource resource = participant.resource();
    long timeoutNanos = computeTimeoutNanos(locks);
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    Duration nextInterval = MIN_POLL_INTERVAL;
    do {
      Duration interval = nextInterval;
      nextInterval =
          interval.compareTo(MAX_POLL_INTERVAL) < 0 ? interval.multipliedBy(2) : interval;
      wait.checkDeadline();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw createTimeout(timeoutNanos);
      }
      if (areBlockersUnknown || !blockerIds.isEmpty()) {
        wait.runWait(
            () ->
                resource.check(
                    List.of(), List.of(new ReadSet(resource.getReadPosition(), keys)), interval));
        boolean hasBlockerEnded =
            blockerIds.retainAll(new HashSet<>(resource.listMarkHolders(keys).orElse(List.of())));
        if (hasBlockerEnded && checkMarks().compareTo(ReadStatus.STALE) >= 0) {
          return; // One undo may have returned enough.
        }
      }
    } while (!blockerIds.isEmpty());
  }

  private boolean isOwnTransaction(long transactionId) {
    return locks instanceof BranchLocks branch && branch.getTransactionId() == transactionId;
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
    isIndependentOfOwnRecords = ids.stream().anyMatch(this::isOwnTransaction);
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int start = 0; start < ids.size(); start += IDS_PER_QUERY) {
        for (int index = 0; index < IDS_PER_QUERY; index++) {
          query.setLong(index + 1, ids.get(Math.min(start + index, ids.size() - 1)));
        }
        try (ResultSet rows = query.executeQuery()) {
          while (rows.next()) {
            byte[] payload = rows.getBytes(2);
            UndoRecord record =
                payload == null
                    ? null
                    : UndoEncoding.decodeInHomeSchema(payload, dialect.getHomeSchema());
            if (isOwnTransaction(rows.getLong(1))) {
              isIndependentOfOwnRecords &=
                  record != null
                      && debits.stream().noneMatch(debit -> debit.dependsOnWrites(record));
            } else if (record == null ? !ignoresBarriers : hasDebit(record, debits)) {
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
