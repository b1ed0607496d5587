package dev.quorate.jdbc.internal.dialect;

/** Whether and how the statement that inserts an undo record ends its transaction. */
public enum UndoCommit {
  NONE,
  COMMIT,
  /** Commits by returning to the pool's autocommit mode. */
  ENABLE_AUTOCOMMIT
}
