package dev.quorate.client.internal.participant;

import org.jspecify.annotations.Nullable;

/**
 * Records whether one thread, or a task of it, has started work that a global rollback does not
 * undo. A request with such work must not get a response that invites a retry.
 */
public final class IndependentWork implements AutoCloseable {
  private static final ThreadLocal<@Nullable IndependentWork> CURRENT = new ThreadLocal<>();

  private volatile boolean hasStarted;

  private IndependentWork() {}

  /** Tracks the calling thread until the result is closed. */
  public static IndependentWork beginTracking() {
    IndependentWork work = new IndependentWork();
    CURRENT.set(work);
    return work;
  }

  /**
   * Notes a global commit, or a write, an event or a task outside the calling thread's global
   * transaction.
   */
  public static void recordStart() {
    IndependentWork work = CURRENT.get();
    if (work != null) {
      work.hasStarted = true;
    }
  }

  static @Nullable IndependentWork findCurrent() {
    return CURRENT.get();
  }

  /** Makes the calling thread report to {@code work}, and returns the previous value. */
  static @Nullable IndependentWork replaceCurrent(@Nullable IndependentWork work) {
    IndependentWork previous = CURRENT.get();
    CURRENT.set(work);
    return previous;
  }

  public boolean hasStarted() {
    return hasStarted;
  }

  @Override
  public void close() {
    CURRENT.remove();
  }
}
