package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes a write outside a global transaction respect global locks. It is enough that nobody else
 * holds them at one instant while the writer holds its database locks. To wait its turn after a
 * conflict, the writer queues as the only branch of a transaction that records nothing.
 */
final class LocalWriterLocks implements GlobalLocks {
  private record QueueTicket(GlobalTransaction transaction, Branch branch) {}

  private final Participant participant;
  private @Nullable QueueTicket ticket;
  private boolean hasLockConflict;

  /**
   * Whether an increment was too near a bound, so that the ticket must exclude all reservations.
   */
  private boolean hasMarginConflict;

  LocalWriterLocks(Participant participant) {
    this.participant = participant;
  }

  @Override
  public LockSet findMissingLocks(LockSet locks) {
    return locks.withoutMarks();
  }

  @Override
  public boolean wasHeld(ReadKey key, Snapshot snapshot) {
    return false;
  }

  @Override
  public AcquireResult confirmLocks(
      LockSet missing, List<ReadSet> reads, long declarationsVersion) {
    if (ticket != null) {
      // Asking again for granted keys proves that the ticket's transaction has not timed out.
      return recordMargins(
          missing,
          ticket.branch.acquire(
              GlobalLocks.createRequest(missing, reads, OptionalLong.of(declarationsVersion)),
              Duration.ZERO));
    } else if (!missing.getEscrowEntries().isEmpty()
        && missing.getWriteKeys().size() + missing.getReservationKeys().size()
            <= Limits.MAX_KEY_COUNT / 2) {
      return confirmIncrements(missing, reads);
    }
    List<LockKey> keys = new ArrayList<>(missing.getWriteKeys());
    keys.addAll(missing.getReservationKeys());
    int end = Math.min(keys.size(), Limits.MAX_KEY_COUNT);
    CheckResult result = participant.resource().check(keys.subList(0, end), reads, Duration.ZERO);
    hasLockConflict = !result.lockedKeys().isEmpty();
    for (int start = end; start < keys.size() && !hasLockConflict; start = end) {
      end = Math.min(keys.size(), start + Limits.MAX_KEY_COUNT);
      hasLockConflict = !findLockedKeys(keys.subList(start, end)).isEmpty();
    }
    return recordMargins(missing, new AcquireResult(!hasLockConflict, result.readStatuses()));
  }

  /** The row of an increment may be reserved (C5). */
  private AcquireResult confirmIncrements(LockSet missing, List<ReadSet> reads) {
    LockSet checked = new LockSet();
    for (EscrowEntry entry : missing.getEscrowEntries()) {
      checked.addReservationKey(entry.getRowKey());
      checked.addEscrowEntry(entry);
    }
    missing.getWriteKeys().forEach(checked::addWriteKey);
    missing.getReservationKeys().stream()
        .filter(key -> !checked.getReservationKeys().contains(key))
        .forEach(checked::addWriteKey);
    AcquireResult result =
        recordMargins(
            checked,
            participant
                .resource()
                .checkRequest(GlobalLocks.createRequest(checked, reads, OptionalLong.empty())));
    hasLockConflict = !result.isGranted();
    return result;
  }

  private AcquireResult recordMargins(LockSet locks, AcquireResult answer) {
    AcquireResult result = GlobalLocks.recordMargins(locks, answer);
    hasMarginConflict |= answer.isGranted() && !result.isGranted();
    return result;
  }

  @Override
  public AcquireResult awaitLocks(
      LockSet missing, List<ReadSet> reads, long declarationsVersion, Duration timeout) {
    if (ticket == null && !hasLockConflict) {
      return new AcquireResult(
          false, participant.resource().check(List.of(), reads, timeout).readStatuses());
    } else if (ticket == null) {
      long timeoutMs =
          Math.min(3 * participant.lockWaitTimeout().toMillis(), Limits.MAX_TIMEOUT_MS);
      // The outer scope ends the binding that begin gives the application's thread.
      try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
        GlobalTransaction transaction = participant.client().begin(Duration.ofMillis(timeoutMs));
        ticket =
            new QueueTicket(
                transaction, participant.resource().openBranch(transaction.getContext()));
      }
    }
    LockSet awaited = new LockSet();
    missing.getWriteKeys().forEach(awaited::addWriteKey);
    missing
        .getReservationKeys()
        .forEach(hasMarginConflict ? awaited::addWriteKey : awaited::addReservationKey);
    return ticket.branch.acquire(
        GlobalLocks.createRequest(awaited, reads, OptionalLong.of(declarationsVersion)), timeout);
  }

  @Override
  public CheckResult checkLocks(Collection<LockKey> keys, List<ReadSet> reads) {
    return ticket == null
        ? participant.resource().check(keys, reads, Duration.ZERO)
        : ticket.branch.check(keys, reads);
  }

  @Override
  public void reportEnd(BranchVote vote) {
    if (ticket != null) {
      // Either outcome frees the locks, and a rollback needs no reply.
      ticket.branch.vote(
          ticket.transaction.getContext().isRollbackOnly()
              ? BranchVote.FAILED
              : BranchVote.READ_ONLY);
      ticket.transaction.close();
      ticket = null;
    }
  }

  @Override
  public void reportUnknownCommit() {
    reportEnd(BranchVote.READ_ONLY);
  }
}
