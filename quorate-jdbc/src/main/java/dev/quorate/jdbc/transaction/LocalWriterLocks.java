package dev.quorate.jdbc.transaction;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.catalog.LockSet;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  LocalWriterLocks(Participant participant) {
    this.participant = participant;
  }

  @Override
  public boolean confirmLocks(LockSet locks) {
    if (locks.isEmpty()) {
      return true;
    } else if (ticket != null) {
      // Asking again for granted keys proves that the ticket's transaction has not timed out.
      return ticket.branch.tryAcquire(locks.getWriteKeys(), locks.getReservationKeys());
    }
    List<LockKey> keys = new ArrayList<>(locks.getWriteKeys());
    keys.addAll(locks.getReservationKeys());
    for (int start = 0; start < keys.size(); start += Limits.MAX_KEY_COUNT) {
      int end = Math.min(keys.size(), start + Limits.MAX_KEY_COUNT);
      if (!participant.resource().areUnlocked(keys.subList(start, end))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void awaitLocks(LockSet locks, Duration timeout) {
    if (ticket == null) {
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
    ticket.branch.acquire(locks.getWriteKeys(), locks.getReservationKeys(), timeout);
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
