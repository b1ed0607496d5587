package dev.quorate.testkit.participant.sql;

import java.lang.reflect.Constructor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task on a virtual thread whose carrier is one event loop. Blocking JDBC code then waits
 * for its global locks without a thread wake-up, and a database stays in one processor's cache. See
 * journal/decisions/verification/service-event-loops.md.
 *
 * <p>A task stalls the loop while it blocks in native code. It must not contend for a lock that the
 * loop's own code takes too, such as the logger's: the loop could queue behind the task, which only
 * the loop can resume.
 *
 * <p>A thread that anything but the loop's own code unparks runs next. It has usually waited for
 * the database's only connection, and later branches queue behind it. At the tail of the loop's
 * queue, it would limit its instance to one branch per pass through that queue.
 */
public final class EventLoopThreads implements Executor {
  /** JDK 25 has no public API that selects the scheduler of a virtual thread. */
  public static final String JVM_OPTION = "--add-opens=java.base/java.lang=ALL-UNNAMED";

  private static final ThreadLocal<Carrier> CARRIER =
      ThreadLocal.withInitial(
          () -> new Carrier(Thread.currentThread(), new ConcurrentLinkedQueue<>()));

  private final Executor eventLoop;
  private final Constructor<? extends Thread.Builder> builderConstructor;

  EventLoopThreads(Executor eventLoop) {
    this.eventLoop = eventLoop;
    try {
      builderConstructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      builderConstructor.setAccessible(true);
    } catch (ReflectiveOperationException failure) {
      throw createUnsupportedFailure(failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    try {
      builderConstructor.newInstance(new ThreadScheduler()).start(task);
    } catch (ReflectiveOperationException failure) {
      throw createUnsupportedFailure(failure);
    }
  }

  private static IllegalStateException createUnsupportedFailure(Exception cause) {
    return new IllegalStateException(
        "This JDK cannot schedule virtual threads on an event loop", cause);
  }

  /** The thread of an event loop, and the continuations that precede the rest of its queue. */
  private record Carrier(Thread thread, Queue<Runnable> urgentContinuations) {
    void runUrgentContinuations() {
      while (!urgentContinuations.isEmpty()) {
        urgentContinuations.remove().run();
      }
    }
  }

  /** Schedules one virtual thread. The JDK orders the calls by that thread's state. */
  private final class ThreadScheduler implements Executor {
    /** Null until the thread has run. */
    private @Nullable Carrier carrier;

    /** A thread that yields is submitted by its carrier, and so goes to the tail. */
    @Override
    public void execute(Runnable continuation) {
      if (carrier == null || carrier.thread().equals(Thread.currentThread())) {
        eventLoop.execute(() -> runContinuation(continuation));
      } else {
        carrier.urgentContinuations().add(continuation);
        eventLoop.execute(carrier::runUrgentContinuations);
      }
    }

    private void runContinuation(Runnable continuation) {
      Carrier currentCarrier = CARRIER.get();
      carrier = currentCarrier;
      continuation.run();
      currentCarrier.runUrgentContinuations();
    }
  }
}
