package dev.quorate.jdbc.transaction;

import dev.quorate.client.BranchVote;
import dev.quorate.jdbc.catalog.LockSet;
import java.time.Duration;

/** A local transaction's use of global locks. A refusal is a {@code QuorateException}. */
sealed interface GlobalLocks permits BranchLocks, LocalWriterLocks {
  /**
   * Returns whether no other transaction holds {@code locks} against this one. It never queues, so
   * the caller may hold database locks.
   */
  boolean confirmLocks(LockSet locks);

  /** Queues for {@code locks}. The caller must hold no database locks. */
  void awaitLocks(LockSet locks, Duration timeout);

  void reportEnd(BranchVote vote);

  void reportUnknownCommit();
}
