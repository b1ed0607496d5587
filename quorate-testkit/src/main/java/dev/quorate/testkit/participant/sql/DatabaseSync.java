package dev.quorate.testkit.participant.sql;

/** SQLite's {@code synchronous} mode. Database servers keep their own settings. */
public enum DatabaseSync {
  /** A commit survives the death of its process, but not a power loss. */
  NORMAL,
  FULL
}
