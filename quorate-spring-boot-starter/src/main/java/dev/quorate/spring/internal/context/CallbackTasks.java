package dev.quorate.spring.internal.context;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the tasks that an after-commit callback submits, so that a shutdown can wait for them.
 */
public final class CallbackTasks {
  private static final ThreadLocal<List<CompletableFuture<?>>> COMPLETIONS = new ThreadLocal<>();

  private CallbackTasks() {}

  /** Runs {@code callback}, and adds the completion of each of its tasks to {@code completions}. */
  public static void runCallback(Runnable callback, List<CompletableFuture<?>> completions) {
    List<CompletableFuture<?>> outerCompletions = COMPLETIONS.get();
    COMPLETIONS.set(completions);
    try {
      callback.run();
    } finally {
      COMPLETIONS.set(outerCompletions);
    }
  }

  /** Returns the future to complete when a task that the calling thread submits has ended. */
  public static CompletableFuture<Boolean> registerTask() {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    List<CompletableFuture<?>> completions = COMPLETIONS.get();
    if (completions != null) {
      completions.add(completion);
    }
    return completion;
  }
}
