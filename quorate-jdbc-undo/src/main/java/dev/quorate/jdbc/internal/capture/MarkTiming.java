package dev.quorate.jdbc.internal.capture;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Whether the lock request of one statement carries its branch's marks, as learned from the earlier
 * branches that ran it. Thread-safe. See journal/decisions/jdbc/statement-waits.md.
 */
public final class MarkTiming {
  private enum State {
    UNKNOWN,
    EARLY,
    LATE
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.UNKNOWN);

  public boolean isEarly() {
    return state.get() == State.EARLY;
  }

  /** Follows a commit whose marks were all known at the statement's request. */
  public void recordFinalWrite() {
    if (state.get() == State.UNKNOWN) {
      state.compareAndSet(State.UNKNOWN, State.EARLY);
    }
  }

  /** Follows a read of marks, or a deadlock, after the statement's request. That is permanent. */
  public void disableEarlyMarks() {
    state.set(State.LATE);
  }
}
