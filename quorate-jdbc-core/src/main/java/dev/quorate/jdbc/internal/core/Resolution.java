package dev.quorate.jdbc.internal.core;

/** How the records of a transaction end. Each choice deletes them. */
public enum Resolution {
  /** Applies the deferred credits. */
  COMMIT,
  /** Restores the rows, unless one has changed. */
  ROLLBACK,
  /** Also overwrites the changed rows that a rollback has reported. */
  RESTORE,
  DISCARD
}
