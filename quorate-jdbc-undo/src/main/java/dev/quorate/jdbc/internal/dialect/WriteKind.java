package dev.quorate.jdbc.internal.dialect;

/** The kinds of statement that the wrapper can undo. */
public enum WriteKind {
  /** An insert that never changes an existing row, including one that skips duplicates. */
  INSERT,
  /** An insert that updates or replaces the rows that it conflicts with. */
  UPSERT,
  UPDATE,
  DELETE
}
