package dev.quorate.jdbc.internal.dialect;

/** How a database lets an undo write rows that reference each other. */
public enum CycleStrategy {
  /** One statement writes all rows with data-modifying WITH, and is checked at its end. */
  SINGLE_STATEMENT,
  /** {@code PRAGMA defer_foreign_keys} postpones the checks until the commit. */
  DEFERRED_FOREIGN_KEYS,
  /** {@code foreign_key_checks} turns the checks off, so the wrapper must make them afterwards. */
  UNCHECKED_FOREIGN_KEYS
}
