package dev.quorate.checkout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The user and system time of a deployment's processes.
 *
 * @param compilersMs the part of {@code servicesMs} that their JIT compilers take
 */
record CpuTimes(
    double postgresqlMs,
    double mysqlMs,
    double servicesMs,
    double compilersMs,
    double coordinatorsMs) {
  private static final int MS_PER_CLOCK_TICK = 10;

  /** The index of {@code utime} among the fields after the command name in /proc/PID/stat. */
  private static final int USER_TIME_INDEX = 11;

  static CpuTimes measure(Deployment deployment) {
    return new CpuTimes(
        sumTimesMs(deployment.databases().postgresql().listProcesses()),
        sumTimesMs(deployment.databases().mysql().listProcesses()),
        sumTimesMs(
            deployment.services().stream().map(service -> service.process().toHandle()).toList()),
        deployment.services().stream().mapToDouble(CpuTimes::readCompilerTimeMs).sum(),
        sumTimesMs(deployment.coordinators().processes()));
  }

  CpuTimes computeMeanSince(CpuTimes start, long checkoutCount) {
    return new CpuTimes(
        (postgresqlMs - start.postgresqlMs) / (double) checkoutCount,
        (mysqlMs - start.mysqlMs) / (double) checkoutCount,
        (servicesMs - start.servicesMs) / (double) checkoutCount,
        (compilersMs - start.compilersMs) / (double) checkoutCount,
        (coordinatorsMs - start.coordinatorsMs) / (double) checkoutCount);
  }

  private static double sumTimesMs(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToDouble(process -> readTimeMs(Path.of("/proc/" + process.pid()), ""))
        .sum();
  }

  private static double readCompilerTimeMs(Service service) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + service.process().pid() + "/task"))) {
      return threads.mapToDouble(thread -> readTimeMs(thread, "CompilerThre")).sum();
    } catch (IOException exited) {
      return 0;
    }
  }

  /**
   * Returns 0 unless the name of the process or thread contains {@code namePart}. Includes exited
   * children, such as autovacuum workers, which {@link ProcessHandle} omits.
   */
  private static double readTimeMs(Path procDirectory, String namePart) {
    try {
      String status = Files.readString(procDirectory.resolve("stat"));
      if (!status.contains(namePart)) {
        return 0;
      }
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      return MS_PER_CLOCK_TICK
          * Arrays.stream(fields, USER_TIME_INDEX, USER_TIME_INDEX + 4)
              .mapToDouble(Double::parseDouble)
              .sum();
    } catch (IOException exited) {
      return 0;
    }
  }
}
