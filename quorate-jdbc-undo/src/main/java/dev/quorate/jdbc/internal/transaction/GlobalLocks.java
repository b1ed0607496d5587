package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.LockRequest;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A local transaction's requests to the coordinator. A refusal is a {@code QuorateException}. */
sealed interface GlobalLocks permits BranchLocks, LocalWriterLocks {
  static LockRequest createRequest(
      LockSet locks, List<ReadSet> reads, OptionalLong declarationsVersion) {
    return new LockRequest(
        locks.getWriteKeys(),
        locks.getReservationKeys(),
        locks.getMarks(),
        reads,
        declarationsVersion,
        locks.getEscrowEntries().isEmpty()
            ? List.of()
            : locks.getEscrowEntries().stream().map(EscrowEntry::getAmount).toList(),
        LockRequest.WaitKind.ORDINARY,
        locks.getAdditionColumn());
  }

  /**
   * Follows the request for {@code locks}. A grant does not count if an addition that has run does
   * not fit its margin (C2).
   */
  static AcquireResult recordMargins(LockSet locks, AcquireResult result) {
    if (!result.isGranted()) {
      return result;
    }
    boolean doAllFit = true;
    int index = 0;
    for (EscrowEntry entry : locks.getEscrowEntries()) {
      doAllFit &= entry.recordMargin(result.getMargin(index), result.getRange(index));
      index++;
    }
    return doAllFit ? result : new AcquireResult(false, result.readStatuses());
  }

  /** Returns those of {@code locks} that need a request. */
  LockSet findMissingLocks(LockSet locks);

  /** Returns whether {@code key} is a write lock that was granted before {@code snapshot}. */
  boolean wasHeld(ReadKey key, Snapshot snapshot);

  /**
   * Asks whether another transaction holds {@code missing} against this one, and validates {@code
   * reads}. It never queues, so the caller may hold database locks.
   */
  AcquireResult confirmLocks(LockSet missing, List<ReadSet> reads, long declarationsVersion);

  /** Like {@link #confirmLocks}, but queues. The caller must hold no database locks. */
  AcquireResult awaitLocks(
      LockSet missing, List<ReadSet> reads, long declarationsVersion, Duration timeout);

  /** Returns those of {@code keys} that another transaction holds or reserves. */
  default Set<LockKey> findLockedKeys(Collection<LockKey> keys) {
    return checkLocks(keys, List.of()).lockedKeys();
  }

  /** Neither waits nor acquires. */
  CheckResult checkLocks(Collection<LockKey> keys, List<ReadSet> reads);

  /** Returns the transaction in which a local writer has queued, if any. */
  default @Nullable TransactionContext findTicket() {
    return null;
  }

  /** Frees the locks of {@link #findTicket}. That is always safe, and loses only the turn. */
  default void releaseTicket() {}

  void reportEnd(BranchVote vote);

  void reportUnknownCommit();
}
