package dev.quorate.jdbc;

import dev.quorate.jdbc.internal.reads.ValidationLevel;

/**
 * What a query may return. A comment in the query, such as {@code quorate:provisional}, overrides
 * the mode of its thread. See docs/concepts/reads.md.
 */
public enum ReadMode {
  /** The query may return writes that are undone later. A later write validates the result. */
  PROVISIONAL,

  /**
   * The default. The query waits for every writer that can affect it, except for the debits of
   * reservable columns.
   */
  DECIDED,

  /** Like DECIDED, and the query also waits for debits. */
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
