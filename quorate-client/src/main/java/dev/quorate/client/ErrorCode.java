package dev.quorate.client;

/** The cause of a {@link QuorateException}. */
public enum ErrorCode {
  /** No leader answered in time. */
  UNAVAILABLE,
  /** The cluster or this client sheds new work. */
  OVERLOADED,
  /** The transaction is decided, or closed to new branches. */
  TRANSACTION_CLOSED,
  /** The queue of a key is too long for the request to be served within its lock wait. */
  LOCK_QUEUE_FULL,
  LOCK_WAIT_TIMEOUT,
  DEADLOCK_VICTIM,
  /** The resource has too many branches that await phase two. */
  BACKLOG_FULL,
  LIMIT_EXCEEDED,
  INVALID_REQUEST,
  /** The node refused this client, or its credentials do not cover the resource. */
  PERMISSION_DENIED,
  /** The resource is bound to another database. */
  WRONG_DATABASE,
  /** The client, the resource or the branch is closed. */
  CLOSED,
  /** The waiting thread was interrupted; its interrupt status is set. */
  INTERRUPTED,
  /** The transaction has committed, but a rollback was requested or its response was discarded. */
  ALREADY_COMMITTED,
  /** See {@link TransactionRolledBackException}. */
  ROLLED_BACK,
  /** See {@link OutcomeUnknownException}. */
  OUTCOME_UNKNOWN,
  /** The transaction may have read a write that is undone. It rolls back and may be retried. */
  STALE_READ,
  /** See {@link DuplicateTransactionException}. */
  DUPLICATE_KEY
}
