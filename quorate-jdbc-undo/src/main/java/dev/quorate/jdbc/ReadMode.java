package dev.quorate.jdbc;

import dev.quorate.jdbc.internal.reads.ValidationLevel;

/**
 * What a query outside a global transaction may return. A comment in the query, such as {@code
 * quorate:provisional}, overrides the mode of its thread. See docs/concepts/reads.md.
 */
public enum ReadMode {
  /** The query may return writes that are undone later. A later write validates the result. */
  PROVISIONAL,

  /**
   * The default. The query waits for the writers of the keys that it seeks and of the rows that it
   * returns. Aggregates of a range, absence from a range, and debits stay provisional.
   */
  DECIDED,

  /** The query waits for every writer that can affect it, and can time out on a busy table. */
  SNAPSHOT;

  /** Restores the previous mode. The thread that opened it must close it. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  /** Returns the mode of the calling thread. */
  public static ReadMode getCurrent() {
    return valueOf(ValidationLevel.getCurrent().name());
  }

  /** Applies this mode to the calling thread's queries until the result is closed. */
  public Scope openScope() {
    ValidationLevel previous = ValidationLevel.getCurrent();
    ValidationLevel.setCurrent(ValidationLevel.valueOf(name()));
    return () -> ValidationLevel.setCurrent(previous);
  }
}
