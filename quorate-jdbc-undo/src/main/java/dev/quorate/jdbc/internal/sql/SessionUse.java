package dev.quorate.jdbc.internal.sql;

/** How a statement depends on the physical connection beyond its transaction. */
public enum SessionUse {
  NONE,
  /** It reads the key that an earlier statement generated, as {@code LAST_INSERT_ID()} does. */
  READS_GENERATED_KEY,
  /** It may leave a variable, a setting or an advisory lock in the session. */
  CHANGES_STATE
}
