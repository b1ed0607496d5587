package dev.quorate.coordinator;

/** Events that a replica counts while it leads, so a sum over all nodes counts each once. */
public enum Counter {
  TRANSACTIONS_BEGUN,
  TRANSACTIONS_COMMITTED,
  TRANSACTIONS_ROLLED_BACK,
  /** The rollbacks that a deadline caused. */
  TRANSACTIONS_TIMED_OUT,
  /** Milliseconds from begin to commit, summed over committed transactions. */
  COMMIT_DURATION_MS,
  OVERLOAD_REFUSALS,
  BACKLOG_REFUSALS,
  LOCK_WAITS,
  LOCK_QUEUE_REFUSALS,
  LOCK_WAIT_TIMEOUTS,
  DEADLOCK_VICTIMS,
  ORDERS_DELIVERED,
  ORDER_BATCH_FAILURES,
  UNDO_CONFLICTS,
  MISSING_UNDO_RECORDS
}
