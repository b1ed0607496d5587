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

  /** A node with this many processors has three event loops. */
  private static final int THREE_LOOP_PROCESSOR_COUNT = 6;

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

  /**
   * The coordinators of a machine share its processors, unless SQLite services need most of them.
   * See journal/measurements/sqlite-threads.md.
   */
  static int computeCoordinatorProcessorCount(int nodeCount, boolean runsSqliteServices) {
    int processorCount = Math.max(2, countProcessors() / Math.max(1, nodeCount));
    return runsSqliteServices
        ? Math.min(processorCount, Math.max(THREE_LOOP_PROCESSOR_COUNT, countProcessors() / 5))
        : processorCount;
  }

  /**
   * An event loop that runs memory participants allocates up to 200 MB/s. It gets a young
   * generation that lasts about a second. See journal/measurements/load-process-cpu.md.
   */
  static List<String> listMemoryLoopHeapOptions(int loopCount) {
    int threadCount = countHeapThreads(loopCount);
    return listHeapOptions(
        threadCount,
        "-XX:NewSize=" + 128 * threadCount + "m",
        "-XX:MaxNewSize=" + 192 * threadCount + "m",
        "-XX:G1HeapRegionSize=4m");
  }

  /**
   * For the processes of a run with SQLite, in which almost nothing survives a collection. A pause
   * delays every open transaction, so the young generation lasts three seconds or more. G1's write
   * barriers would cost the services 5%. See journal/measurements/sqlite-service-cpu.md.
   */
  static List<String> listSqliteHeapOptions(int loopCount) {
    int threadCount = countHeapThreads(loopCount);
    return listHeapOptions(
        threadCount,
        PARALLEL_COLLECTOR_OPTION,
        "-XX:NewSize=" + 320 * threadCount + "m",
        "-XX:MaxNewSize=" + 320 * threadCount + "m",
        "-XX:SurvivorRatio=16",
        "-XX:-UseAdaptiveSizePolicy",
        // A pause lasts until its last thread has had a processor, and the paused loops free
        // theirs.
        "-XX:ParallelGCThreads=" + Math.max(2, threadCount * 2 / 3),
        // With this collector, more classes or compiled code would start full collections.
        "-XX:MetaspaceSize=256m",
        "-XX:SweeperThreshold=75");
  }

  /** The heap is in huge pages that are touched before the load starts. */
  private static List<String> listHeapOptions(int threadCount, String... collectorOptions) {
    List<String> options = new ArrayList<>(List.of(collectorOptions));
    options.add("-Xms" + (256 + 512 * threadCount) + "m");
    options.add("-XX:+AlwaysPreTouch");
    options.add("-XX:+UseTransparentHugePages");
    return options;
  }

  private static int countHeapThreads(int loopCount) {
    return Math.min(Math.min(loopCount, countProcessors()), MAX_HEAP_THREAD_COUNT);
  }

  static int countProcessors() {
    return Runtime.getRuntime().availableProcessors();
  }
}
