package dev.quorate.jdbc.transaction;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.catalog.LockSet;
import dev.quorate.jdbc.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.undo.UndoRecord;
import dev.quorate.jdbc.undo.UndoTable;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.TransactionIds;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.List;

/** A branch of a global transaction: the locks that it holds and the record that undoes it. */
final class BranchLocks implements GlobalLocks, Capture.BranchState {
  private final Branch branch;
  private final UndoTable undoTable;
  private final UndoRecord undoRecord = UndoRecord.createEmpty();
  private final LockSet held = new LockSet();

  BranchLocks(Branch branch, UndoTable undoTable) {
    this.branch = branch;
    this.undoTable = undoTable;
  }

  long getTransactionId() {
    return branch.getTransactionId();
  }

  LockSet findMissingLocks(LockSet locks) {
    return held.isEmpty() ? locks : locks.subtractLocks(held);
  }

  @Override
  public boolean confirmLocks(LockSet locks) {
    LockSet missing = findMissingLocks(locks);
    if (!missing.isEmpty()
        && !branch.tryAcquire(missing.getWriteKeys(), missing.getReservationKeys())) {
      return false;
    }
    held.addAll(missing);
    return true;
  }

  @Override
  public void awaitLocks(LockSet locks, Duration timeout) {
    LockSet missing = findMissingLocks(locks);
    if (!missing.isEmpty()) {
      branch.acquire(missing.getWriteKeys(), missing.getReservationKeys(), timeout);
      held.addAll(missing);
    }
  }

  /** Returns the vote for after the commit. */
  BranchVote getCommitVote() {
    if (undoRecord.statements().isEmpty()) {
      return BranchVote.READ_ONLY;
    }
    return undoRecord.hasDeferredChanges() ? BranchVote.PREPARED_DEFERRED : BranchVote.PREPARED;
  }

  void writeUndoRecord(Session session, Checks checks) throws SQLException {
    try {
      undoTable.insertRecord(session, getTransactionId(), branch.getBranchId(), undoRecord, checks);
    } catch (SQLException failure) {
      if (session.getDialect().classifyFailure(failure) != FailureKind.DUPLICATE_KEY) {
        throw failure;
      }
      throw new SQLTransactionRollbackException(
          "Global transaction "
              + TransactionIds.format(getTransactionId())
              + " rolled back before this branch committed",
          "40000",
          failure);
    }
  }

  @Override
  public void reportEnd(BranchVote vote) {
    branch.vote(vote);
  }

  @Override
  public void reportUnknownCommit() {
    branch.reportUnknownCommit();
  }

  @Override
  public UndoRecord getUndoRecord() {
    return undoRecord;
  }

  @Override
  public boolean holdsWriteLock(LockKey key) {
    return held.getWriteKeys().contains(key);
  }

  @Override
  public List<UndoRecord> readSiblingRecords(Session session) throws SQLException {
    return undoTable.readRecords(session, getTransactionId());
  }
}
