package dev.quorate.testkit.participant.sql;

import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Runs each task on a virtual thread whose carrier is one event loop. Blocking JDBC code then waits
 * for its global locks without a thread wake-up, and a database stays in one processor's cache. See
 * journal/decisions/verification/service-event-loops.md.
 *
 * <p>A task stalls the loop while it blocks in native code. It must not contend for a lock that the
 * loop's own code takes too, such as the logger's: the loop could queue behind the task, which only
 * the loop can resume.
 */
public final class EventLoopThreads implements Executor {
  /** JDK 25 has no public API that selects the scheduler of a virtual thread. */
  public static final String JVM_OPTION = "--add-opens=java.base/java.lang=ALL-UNNAMED";

  private final ThreadFactory threadFactory;

  EventLoopThreads(Executor eventLoop) {
    try {
      Constructor<? extends Thread.Builder> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      threadFactory = constructor.newInstance(eventLoop).factory();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(
          "This JDK cannot schedule virtual threads on an event loop", failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    threadFactory.newThread(task).start();
  }
}
