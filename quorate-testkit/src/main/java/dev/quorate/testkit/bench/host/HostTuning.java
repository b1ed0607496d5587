package dev.quorate.testkit.bench.host;

import java.util.ArrayList;
import java.util.List;

/**
 * How the processes of one machine use it. Machines may differ in these.
 *
 * @param serviceProcessCount processes for the instances that are not fault targets; 0 means one
 * @param loadThreadCount event loops of the load process; 0 derives it from the processor count and
 *     the rate
 * @param saturates whether the run offers more than the workload's rates
 * @param jvmOptions added to the options of every child process
 */
public record HostTuning(
    int serviceProcessCount, int loadThreadCount, boolean saturates, List<String> jvmOptions) {
  public static final HostTuning DEFAULTS = new HostTuning(0, 0, false, List.of());

  /** For short runs at low rates, in which the optimizing compiler costs more than it gains. */
  public static final HostTuning LIGHT_LOAD =
      new HostTuning(1, 1, false, List.of("-XX:TieredStopAtLevel=1"));

  static final String PARALLEL_COLLECTOR_OPTION = "-XX:+UseParallelGC";

  /** Keeps the initial heap within the 32 GB that compressed references address. */
  private static final int MAX_HEAP_THREAD_COUNT = 48;

  public HostTuning {
    if (serviceProcessCount < 0 || loadThreadCount < 0) {
      throw new IllegalArgumentException(
          "--service-processes and --load-threads must not be negative");
    }
  }

  /** Every further process compiles the same code again. */
  int computeServiceProcessCount() {
    return Math.max(1, serviceProcessCount);
  }

  /** Returns the number of event loops of a service process that runs only its clients on them. */
  int computeClientLoopCount(int instanceCount) {
    return Math.clamp(Math.min(countProcessors() / 8, instanceCount / 16), 1, 4);
  }

  /**
   * Few, busy carriers of virtual threads sleep less. See
   * journal/decisions/verification/sqlite-stand-in.md.
   */
  int computeCarrierThreadCount() {
    return Math.max(4, countProcessors() * 3 / 4 / computeServiceProcessCount());
  }

  /** The coordinators of a machine share its processors. */
  static int computeCoordinatorProcessorCount(int nodeCount) {
    return Math.max(2, countProcessors() / Math.max(1, nodeCount));
  }

  /**
   * An event loop that runs SQLite or memory participants allocates up to 200 MB/s. It gets a young
   * generation that lasts about a second, in huge pages that are touched before the load starts.
   * See journal/measurements/load-process-cpu.md.
   */
  static List<String> listBusyLoopHeapOptions(int loopCount) {
    int threadCount = Math.min(Math.min(loopCount, countProcessors()), MAX_HEAP_THREAD_COUNT);
    return List.of(
        "-Xms" + (256 + 512 * threadCount) + "m",
        "-XX:NewSize=" + 128 * threadCount + "m",
        "-XX:MaxNewSize=" + 192 * threadCount + "m",
        "-XX:G1HeapRegionSize=4m",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseTransparentHugePages");
  }

  /**
   * Like {@link #listBusyLoopHeapOptions}, for loops that run the wrapper. Almost nothing of theirs
   * survives a collection, and G1's write barriers cost them 5%. See
   * journal/measurements/peak-rate.md.
   */
  static List<String> listDatabaseLoopHeapOptions(int loopCount) {
    List<String> options = new ArrayList<>(listBusyLoopHeapOptions(loopCount));
    options.addAll(
        List.of(
            PARALLEL_COLLECTOR_OPTION,
            "-XX:-UseAdaptiveSizePolicy",
            // With this collector, growth of the classes or of the compiled code starts a full
            // collection.
            "-XX:MetaspaceSize=256m",
            "-XX:SweeperThreshold=75"));
    return options;
  }

  static int countProcessors() {
    return Runtime.getRuntime().availableProcessors();
  }
}
