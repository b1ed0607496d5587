package dev.quorate.testkit.report;

import java.util.List;

/**
 * The state of all processes at one time. Counts and CPU times are totals since their start.
 *
 * @param backlogCount decided branches that await phase two, according to the coordinators
 * @param openCount arrivals whose initiator has not finished
 * @param workerCpuTimeUs of the service, load and database server processes
 */
public record Sample(
    long timeUs,
    long committedCount,
    long rolledBackCount,
    long openCount,
    long backlogCount,
    long workerCpuTimeUs,
    List<Coordinator> coordinators) {

  /** The resource usage of one coordinator process. */
  public record Coordinator(
      int nodeId, long cpuTimeUs, long rssBytes, long peakRssBytes, long diskBytes) {}

  long sumCoordinatorCpuTimeUs() {
    return coordinators.stream().mapToLong(Coordinator::cpuTimeUs).sum();
  }
}
