package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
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
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a write outside a global transaction respect global locks. It is enough that nobody else
 * holds them at one instant while the writer holds its database locks. To wait its turn after a
 * conflict, the writer queues as the only branch of a transaction that records nothing.
 */
final class LocalWriterLocks implements GlobalLocks {
  private record QueueTicket(
      GlobalTransaction transaction, Branch branch, Set<LockKey> writeKeys) {}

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
      try {
        // Asking again for granted keys proves that the ticket's transaction has not timed out.
        return recordMargins(
            missing, acquireLocks(ticket, missing, reads, declarationsVersion, Duration.ZERO));
      } catch (QuorateException refusal) {
        releaseExpiringTicket(refusal);
      }
    }
    if (!missing.getEscrowEntries().isEmpty()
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
    long startNanos = System.nanoTime();
    try {
      return awaitAsTicket(missing, reads, declarationsVersion, timeout);
    } catch (QuorateException refusal) {
      Duration remainingTime = timeout.minusNanos(System.nanoTime() - startNanos);
      if (remainingTime.toMillis() <= 0) {
        throw refusal;
      }
      releaseExpiringTicket(refusal);
      return awaitAsTicket(missing, reads, declarationsVersion, remainingTime);
    }
  }

  private AcquireResult awaitAsTicket(
      LockSet missing, List<ReadSet> reads, long declarationsVersion, Duration timeout) {
    if (ticket == null && !hasLockConflict) {
      return new AcquireResult(
          false, participant.resource().check(List.of(), reads, timeout).readStatuses());
    } else if (ticket == null) {
      // The outer scope ends the binding that begin gives the application's thread.
      try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
        GlobalTransaction transaction = participant.client().begin(computeTicketTimeout());
        ticket =
            new QueueTicket(
                transaction,
                participant.resource().openBranch(transaction.getContext()),
                new HashSet<>());
      }
    }
    LockSet awaited = new LockSet();
    missing.getWriteKeys().forEach(awaited::addWriteKey);
    missing
        .getReservationKeys()
        .forEach(hasMarginConflict ? awaited::addWriteKey : awaited::addReservationKey);
    return acquireLocks(ticket, awaited, reads, declarationsVersion, timeout);
  }

  private AcquireResult acquireLocks(
      QueueTicket holder,
      LockSet locks,
      List<ReadSet> reads,
      long declarationsVersion,
      Duration timeout) {
    AcquireResult result =
        holder.branch.acquire(
            GlobalLocks.createRequest(locks, reads, OptionalLong.of(declarationsVersion)), timeout);
    if (result.isGranted()) {
      holder.writeKeys.addAll(locks.getWriteKeys());
      participant.queueTickets().addKeys(holder.transaction.getContext(), locks.getWriteKeys());
    }
    return result;
  }

  private Duration computeTicketTimeout() {
    return Duration.ofMillis(
        Math.min(3 * participant.lockWaitTimeout().toMillis(), Limits.MAX_TIMEOUT_MS));
  }

  /**
   * Throws {@code refusal} unless the ticket's timeout may have caused it. A local transaction has
   * no timeout, so it then continues without that ticket.
   */
  private void releaseExpiringTicket(QuorateException refusal) {
    TransactionContext context = findTicket();
    if (context == null
        || context.getRemainingTime().compareTo(computeTicketTimeout().dividedBy(3)) >= 0) {
      throw refusal;
    }
    releaseTicket();
  }

  @Override
  public @Nullable TransactionContext findTicket() {
    return ticket == null ? null : ticket.transaction.getContext();
  }

  @Override
  public CheckResult checkLocks(Collection<LockKey> keys, List<ReadSet> reads) {
    return ticket == null
        ? participant.resource().check(keys, reads, Duration.ZERO)
        : ticket.branch.check(keys, reads);
  }

  @Override
  public void reportEnd(BranchVote vote) {
    releaseTicket();
  }

  @Override
  public void releaseTicket() {
    if (ticket != null) {
      participant.queueTickets().removeKeys(ticket.transaction.getContext(), ticket.writeKeys);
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
