package dev.quorate.client.internal.participant;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a future on an application's thread. On a worker of a {@link ForkJoinPool}, the
 * future's own methods would run other queued tasks inside the caller's transaction.
 */
public final class FutureWaits {
  private FutureWaits() {}

  /** Like {@link CompletableFuture#get()}. */
  public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future)
      throws InterruptedException, ExecutionException {
    if (mayRunOtherTasks(future)) {
      waitForCompletion(future, Long.MAX_VALUE);
    }
    WaitSampler.Caller caller = beginOwnWait(future);
    try {
      return future.get();
    } finally {
      endOwnWait(caller);
    }
  }

  /** Like {@link CompletableFuture#get(long, TimeUnit)}. */
  public static <T extends @Nullable Object> T getResult(
      CompletableFuture<T> future, long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (mayRunOtherTasks(future)) {
      waitForCompletion(future, unit.toNanos(timeout));
      if (!future.isDone()) {
        throw new TimeoutException();
      }
    }
    WaitSampler.Caller caller = beginOwnWait(future);
    try {
      return future.get(timeout, unit);
    } finally {
      endOwnWait(caller);
    }
  }

  /** Like {@link CompletableFuture#join}, which keeps an interrupt pending. */
  public static <T extends @Nullable Object> T joinResult(CompletableFuture<T> future) {
    boolean wasInterrupted = false;
    while (mayRunOtherTasks(future)) {
      try {
        waitForCompletion(future, Long.MAX_VALUE);
      } catch (InterruptedException interruption) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    WaitSampler.Caller caller = beginOwnWait(future);
    try {
      return future.join();
    } finally {
      endOwnWait(caller);
    }
  }

  /** Hides the wait from each {@link TimeoutProbe}. Returns the argument of {@link #endOwnWait}. */
  private static WaitSampler.@Nullable Caller beginOwnWait(CompletableFuture<?> future) {
    WaitSampler.Caller caller = future.isDone() ? null : WaitSampler.findCaller();
    if (caller != null) {
      caller.isInOwnWait = true;
    }
    return caller;
  }

  private static void endOwnWait(WaitSampler.@Nullable Caller caller) {
    if (caller != null) {
      caller.isInOwnWait = false;
    }
  }

  private static boolean mayRunOtherTasks(CompletableFuture<?> future) {
    return !future.isDone() && Thread.currentThread() instanceof ForkJoinWorkerThread;
  }

  /** The pool may start another worker meanwhile, as it does for the future's own methods. */
  private static void waitForCompletion(CompletableFuture<?> future, long timeoutNanos)
      throws InterruptedException {
    CountDownLatch completion = new CountDownLatch(1);
    var unused = future.whenComplete((result, failure) -> completion.countDown());
    ForkJoinPool.ManagedBlocker blocker =
        new ForkJoinPool.ManagedBlocker() {
          @Override
          public boolean block() throws InterruptedException {
            completion.await(timeoutNanos, TimeUnit.NANOSECONDS);
            return true;
          }

          @Override
          public boolean isReleasable() {
            return future.isDone();
          }
        };
    try {
      ForkJoinPool.managedBlock(blocker);
    } catch (RejectedExecutionException threadLimit) {
      // The awaited operation has started, so the caller needs its result.
      blocker.block();
    }
  }
}
