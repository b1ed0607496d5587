package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.CheckResult;
import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.catalog.Agreement;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;
import dev.quorate.jdbc.internal.transaction.RecordedRead.Request;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * What the coordinator must confirm before a local transaction commits a write: its locks, its
 * marks, and that none of its reads saw a write that is undone. One request carries all of them. An
 * earlier confirmation is never needed for safety; it lets a statement wait instead of returning a
 * result that a replay would have to contradict.
 */
final class CommitConditions {
  private final Catalog catalog;
  private final GlobalLocks locks;
  private final ReadTracker reads;
  private final Set<Mark> unconfirmedMarks = new CompactSet<>();
  private LockSet unconfirmedLocks = new LockSet();
  private boolean hasUnconfirmedRows;

  /** No step of the open database transaction was planned under earlier declarations. */
  private Agreement agreement;

  CommitConditions(Catalog catalog, GlobalLocks locks, ReadTracker reads) {
    this.catalog = catalog;
    agreement = catalog.getAgreement();
    this.locks = locks;
    this.reads = reads;
  }

  static boolean isEmpty(LockSet locks) {
    return locks.isEmpty() && locks.getMarks().isEmpty();
  }

  GlobalLocks getLocks() {
    return locks;
  }

  ReadTracker getReads() {
    return reads;
  }

  /** Adds what a step has locked and marked in the open database transaction. */
  void addLocks(LockSet needed) {
    unconfirmedLocks.addKeys(needed);
    unconfirmedMarks.addAll(needed.getMarks());
  }

  /**
   * A request {@code includesMarks} if it precedes the commit, or if {@link EarlyMarks} says so.
   */
  LockSet getUnconfirmedLocks(boolean includesMarks) {
    if (includesMarks) {
      unconfirmedMarks.forEach(unconfirmedLocks::addMark);
      unconfirmedMarks.clear();
    }
    unconfirmedLocks = locks.findMissingLocks(unconfirmedLocks);
    return unconfirmedLocks;
  }

  boolean hasUnconfirmedLocks() {
    return !unconfirmedLocks.isEmpty();
  }

  /** Notes that a write has found existing rows, and has not asked for their locks. */
  void recordUnconfirmedRows() {
    hasUnconfirmedRows = true;
  }

  /**
   * Returns whether the locks of earlier writes must be confirmed before {@code step}. A query
   * could return their rows, and a step that must not wait could not wait for them either.
   */
  boolean isDueBefore(Step step) {
    hasUnconfirmedRows &= !unconfirmedLocks.isEmpty();
    return step.getAccess() == Step.Access.READ
        ? hasUnconfirmedRows && step.getRead() != null
        : !unconfirmedLocks.isEmpty() && step.getWaitLimit().policy() != WaitPolicy.WAIT;
  }

  /**
   * Returns whether the steps must run again under other declarations before a confirmation counts
   * (D2).
   */
  boolean areDeclarationsOutdated() {
    Agreement current = catalog.getAgreement();
    if (current.epoch() != agreement.epoch()) {
      return true;
    }
    agreement = current;
    return false;
  }

  /** Follows a rollback of the database transaction. */
  void discardWrites() {
    agreement = catalog.getAgreement();
    unconfirmedLocks = new LockSet();
    unconfirmedMarks.clear();
    if (locks instanceof BranchLocks branch) {
      branch.getUndoRecord().truncateStatements(0);
    }
  }

  boolean needsValidation(RecordedRead read) throws SQLException {
    return !reads.createRequests(List.of(read), locks).isEmpty();
  }

  /**
   * Returns whether {@code missing} is granted and all of {@code dueReads} are valid. It never
   * waits for another transaction, so the caller may hold database locks.
   */
  boolean tryConfirm(LockSet missing, List<RecordedRead> dueReads) throws SQLException {
    return tryConfirmWith(
        missing, dueReads, sets -> locks.confirmLocks(missing, sets, agreement.version()));
  }

  private boolean tryConfirmWith(
      LockSet missing, List<RecordedRead> dueReads, Function<List<ReadSet>, AcquireResult> sender)
      throws SQLException {
    List<Request> requests = reads.createRequests(dueReads, locks);
    for (RecordedRead read : dueReads) {
      if (read.isStale()) {
        return false;
      }
    }
    boolean isConfirmed =
        (isEmpty(missing) && requests.isEmpty())
            || (!areDeclarationsOutdated()
                && recordResult(requests, sender.apply(createReadSets(missing, requests))));
    if (isConfirmed) {
      unconfirmedLocks = unconfirmedLocks.subtractLocks(missing);
    }
    return isConfirmed;
  }

  /** Like {@link #tryConfirm} without reads, and runs {@code work} once, during the request. */
  boolean tryConfirmDuring(BranchLocks branch, LockSet missing, Runnable work) {
    if (areDeclarationsOutdated()) {
      work.run();
      return false;
    }
    return recordResult(
        List.of(), branch.confirmLocksDuring(missing, List.of(), agreement.version(), work));
  }

  /**
   * Like {@link #tryConfirm} for a {@code missing} that is not empty. It runs {@code work} during
   * the request, and so not at all if it returns false without one.
   */
  boolean tryConfirmDuring(
      BranchLocks branch, LockSet missing, List<RecordedRead> dueReads, Runnable work)
      throws SQLException {
    return tryConfirmWith(
        missing,
        dueReads,
        sets -> branch.confirmLocksDuring(missing, sets, agreement.version(), work));
  }

  /** Like {@link #tryConfirm}, but waits. The caller must hold no database locks. */
  boolean awaitConfirmation(LockSet missing, List<Request> requests, Duration timeout) {
    return !areDeclarationsOutdated()
        && recordResult(
            requests,
            locks.awaitLocks(
                missing, createReadSets(missing, requests), agreement.version(), timeout));
  }

  /** Returns whether a wait would be for the transaction of {@code other} alone. */
  boolean isBlockedOnlyBy(Branch other, LockSet missing, List<Request> requests) {
    Set<LockKey> keys = missing.getWriteKeys();
    List<ReadSet> sets = createReadSets(missing, requests);
    // In this order, a third transaction that ends in between changes nothing.
    return !isBlocked(other.check(keys, sets)) && isBlocked(locks.checkLocks(keys, sets));
  }

  private static boolean isBlocked(CheckResult result) {
    return !result.lockedKeys().isEmpty() || result.readStatuses().contains(ReadStatus.UNDECIDED);
  }

  /** Returns one set per request, or one for all if they would exceed a limit of the request. */
  private static List<ReadSet> createReadSets(LockSet missing, List<Request> requests) {
    int maxKeyCount =
        Limits.MAX_KEY_COUNT - missing.getWriteKeys().size() - missing.getReservationKeys().size();
    List<ReadSet> sets = new ArrayList<>(requests.size());
    int keyCount = 0;
    for (Request request : requests) {
      ReadSet reads =
          request
              .read()
              .addIdentityKeys(
                  request.snapshot().createReadSet(request.keys(), request.maxGrantIndex()));
      sets.add(reads);
      keyCount += reads.keys().size();
    }
    if (sets.isEmpty()
        || (sets.size() <= PendingReads.MAX_SEPARATE_READ_COUNT && keyCount <= maxKeyCount)) {
      return List.copyOf(sets);
    }
    Set<ReadKey> keys = new CompactSet<>();
    sets.forEach(set -> keys.addAll(set.keys()));
    return List.of(
        new ReadSet(
            sets.stream().mapToLong(ReadSet::position).min().orElseThrow(),
            /* replicaCheckpoint= */ 0,
            keys.size() <= maxKeyCount ? keys : replaceLockKeys(keys),
            List.of(),
            sets.stream().anyMatch(set -> set.isContinuation() || !set.relatedKeys().isEmpty()),
            /* maxGrantIndex= */ 0));
  }

  /** The holder of a write lock has a table mark if it has written. A debit has neither. */
  private static Set<ReadKey> replaceLockKeys(Set<ReadKey> keys) {
    keys.removeIf(ReadKey.WriteLock.class::isInstance);
    keys.add(ReadKey.EVERY_WRITER);
    return keys;
  }

  private boolean recordResult(List<Request> requests, AcquireResult result) {
    List<ReadStatus> statuses = result.readStatuses();
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      request.read().recordStatus(request, statuses.get(statuses.size() == 1 ? 0 : index));
    }
    return !areDeclarationsOutdated()
        && result.isGranted()
        && result.getReadStatus() == ReadStatus.VALID;
  }
}
