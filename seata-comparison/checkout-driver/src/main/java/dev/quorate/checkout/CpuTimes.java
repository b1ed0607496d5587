package dev.quorate.checkout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The user and system time of a deployment's processes. */
record CpuTimes(double postgresqlMs, double mysqlMs, double servicesMs, double coordinatorsMs) {
  private static final int MS_PER_CLOCK_TICK = 10;

  /** The index of {@code utime} among the fields after the command name in /proc/PID/stat. */
  private static final int USER_TIME_INDEX = 11;

  static CpuTimes measure(Deployment deployment) {
    return new CpuTimes(
        sumTimesMs(deployment.databases().postgresql().listProcesses()),
        sumTimesMs(deployment.databases().mysql().listProcesses()),
        sumTimesMs(
            deployment.services().stream().map(service -> service.process().toHandle()).toList()),
        sumTimesMs(deployment.coordinators().processes()));
  }

  CpuTimes computeMeanSince(CpuTimes start, long checkoutCount) {
    return new CpuTimes(
        (postgresqlMs - start.postgresqlMs) / (double) checkoutCount,
        (mysqlMs - start.mysqlMs) / (double) checkoutCount,
        (servicesMs - start.servicesMs) / (double) checkoutCount,
        (coordinatorsMs - start.coordinatorsMs) / (double) checkoutCount);
  }

  private static double sumTimesMs(List<ProcessHandle> processes) {
    return processes.stream().mapToDouble(CpuTimes::readTimeMs).sum();
  }

  /** Includes exited children, such as autovacuum workers, which {@link ProcessHandle} omits. */
  private static double readTimeMs(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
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
