package dev.quorate.spring.internal.transaction;

import dev.quorate.client.TransactionContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.regex.Pattern;

/**
 * Detects the tasks of the JDK's default executor. No request, job or message starts there: other
 * code has submitted the task, and the task has lost any transaction of that code.
 */
final class CommonPoolTasks {
  private static final Pattern DEFAULT_THREAD_NAME = Pattern.compile("Thread-\\d+");

  private CommonPoolTasks() {}

  /** Returns whether the calling thread runs such a task, and has no scope. */
  static boolean isInUnscopedTask() {
    if (TransactionContext.hasBinding()) {
      return false;
    } else if (Thread.currentThread() instanceof ForkJoinWorkerThread worker) {
      return worker.getPool().equals(ForkJoinPool.commonPool());
    }
    return ForkJoinPool.getCommonPoolParallelism() <= 1 && isThreadOfFuture();
  }

  /** With up to two processors, {@link CompletableFuture} starts a thread for each task instead. */
  private static boolean isThreadOfFuture() {
    return DEFAULT_THREAD_NAME.matcher(Thread.currentThread().getName()).matches()
        && StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                frames ->
                    frames
                        .map(StackWalker.StackFrame::getDeclaringClass)
                        .filter(type -> type != Thread.class)
                        .reduce((inner, outer) -> outer)
                        .filter(
                            CompletableFuture.AsynchronousCompletionTask.class::isAssignableFrom)
                        .isPresent());
  }
}
