package dev.quorate.testkit.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs consecutive seeds in parallel. Runs share nothing, so the threads change no result. */
public final class SeedRunner {
  private SeedRunner() {}

  /** Returns after all runs. It calls {@code consumer} from one thread at a time, in any order. */
  public static void runSeeds(
      long firstSeed, long seedCount, int threadCount, Consumer<SimulationResult> consumer) {
    runSeeds(firstSeed, seedCount, threadCount, seed -> Simulation.runSeed(seed, null), consumer);
  }

  /** Like the other overload, with {@code simulation} in place of {@link Simulation#runSeed}. */
  public static void runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      LongFunction<SimulationResult> simulation,
      Consumer<SimulationResult> consumer) {
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          for (long offset; (offset = nextOffset.getAndIncrement()) < seedCount; ) {
            SimulationResult result = simulation.apply(firstSeed + offset);
            synchronized (nextOffset) {
              consumer.accept(result);
            }
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      // Joining rethrows an error that ends a worker, whose seeds would otherwise seem to pass.
      Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
