package dev.quorate.jdbc.internal.product;

/** What a database error means for the connection and its transaction. */
public enum FailureKind {
  /** The database is unreachable or closed the session. The result of a commit is unknown. */
  CONNECTION,
  /** The database rolled back the whole transaction, or may have, as after a deadlock. */
  TRANSACTION_ROLLBACK,
  /** The statement timed out waiting for a database lock and had no effect. */
  LOCK_TIMEOUT,
  /** The statement violated a primary or unique key and had no effect. */
  DUPLICATE_KEY,
  /** The statement violated another constraint or a type's range and had no effect. */
  CONSTRAINT,
  /** The statement names a table or column that does not exist, or its result type changed. */
  SCHEMA,
  /** The statement failed for another reason and had no effect. */
  STATEMENT
}
