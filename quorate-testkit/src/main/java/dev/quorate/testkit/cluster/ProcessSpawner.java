package dev.quorate.testkit.cluster;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Starts the processes of a run, with the {@link ProcessorAffinity} of a benchmark. */
public final class ProcessSpawner {
  /**
   * A child inherits the affinity of the thread that forked, and its parent-death signal follows
   * that thread, so the thread must never end.
   */
  private static final ExecutorService SPAWNER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("process-spawner").daemon().factory());

  private ProcessSpawner() {}

  /** Starts the process that {@code builder} describes. {@code name} appears in errors. */
  public static Process startProcess(String name, ProcessBuilder builder) {
    return startProcess(name, builder, 0);
  }

  /** Starts a process that leaves the first {@code reservedProcessorCount} processors to others. */
  static Process startProcess(String name, ProcessBuilder builder, int reservedProcessorCount) {
    boolean hasSpareProcessor = ProcessorAffinity.hasSpareProcessor();
    try {
      return SPAWNER
          .submit(
              () -> {
                if (hasSpareProcessor) {
                  ProcessorAffinity.excludeDiskProcessor();
                }
                return ProcessorAffinity.callWithoutFirstProcessors(
                    reservedProcessorCount, builder::start);
              })
          .get();
    } catch (ExecutionException | InterruptedException e) {
      throw new ProcessException("cannot start " + name + ": " + e.getMessage(), e);
    }
  }
}
