package dev.quorate.testkit.cluster;

import dev.quorate.testkit.history.HistoryClock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Blocking orchestration steps. An interrupt surfaces as {@link CancellationException}. */
public final class Tasks {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Tasks() {}

  /** Runs {@code task} on a daemon thread of its own. */
  public static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Tasks::startThread);
  }

  /** Applies {@code function} to all inputs at once. The first failure is thrown without delay. */
  public static <T, R> List<R> mapInParallel(Collection<T> inputs, Function<T, R> function) {
    List<CompletableFuture<R>> results =
        inputs.stream()
            .map(
                input ->
                    CompletableFuture.supplyAsync(() -> function.apply(input), Tasks::startThread))
            .toList();
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<R> result : results) {
      var _ =
          result.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  completion.completeExceptionally(failure);
                }
              });
    }
    awaitTask(completion);
    return results.stream().map(CompletableFuture::join).toList();
  }

  public static <T> void runInParallel(Collection<T> inputs, Consumer<T> action) {
    var _ =
        mapInParallel(
            inputs,
            input -> {
              action.accept(input);
              return input;
            });
  }

  /** Waits for {@code task} and rethrows its own exception, not a wrapper. */
  public static void awaitTask(CompletableFuture<Void> task) {
    try {
      task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Polls {@code condition} and returns whether it held within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      sleepFor(POLL_INTERVAL);
    }
    return true;
  }

  /** Sleeps; a negative {@code duration} returns at once. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  /** Sleeps until the {@link HistoryClock} reads {@code timeUs}. */
  public static void sleepUntil(long timeUs) {
    sleepFor(Duration.of(timeUs - HistoryClock.getTimeUs(), ChronoUnit.MICROS));
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }
}
