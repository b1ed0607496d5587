package dev.quorate.spring.internal.context;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.springframework.scheduling.concurrent.CustomizableThreadFactory;

/** The threads that block for a response, where neither its task nor an event loop may. */
public final class WaitThreads {
  public static final Executor EXECUTOR = createExecutor();

  private WaitThreads() {}

  private static Executor createExecutor() {
    CustomizableThreadFactory threads = new CustomizableThreadFactory("quorate-response-");
    threads.setDaemon(true);
    return Executors.newCachedThreadPool(threads);
  }
}
