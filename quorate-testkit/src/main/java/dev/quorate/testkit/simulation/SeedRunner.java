package dev.quorate.testkit.simulation;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs consecutive seeds in parallel. Runs share nothing, so the threads change no result. */
public final class SeedRunner {
  private SeedRunner() {}

  /** Returns after all runs. It calls {@code consumer} from one thread at a time, in any order. */
  public static void runSeeds(
      long firstSeed, long seedCount, int threadCount, Consumer<SimulationResult> consumer) {
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          for (long offset; (offset = nextOffset.getAndIncrement()) < seedCount; ) {
            SimulationResult result = Simulation.runSeed(firstSeed + offset, null);
            synchronized (nextOffset) {
              consumer.accept(result);
            }
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        threads.execute(worker);
      }
    }
  }
}
