package dev.quorate.testkit.bench.host;

import dev.quorate.testkit.load.LoadCounters;
import dev.quorate.testkit.report.Sample;
import java.util.List;

/**
 * A sample of one machine's processes.
 *
 * @param awaitsCoordinatorStart true until its coordinators are started, so also after a reboot
 * @param unexpectedExits descriptions of the processes that ended without a fault
 * @param unexpectedServiceExits those of {@code unexpectedExits} that describe a service process
 */
public record HostState(
    boolean awaitsCoordinatorStart,
    List<Sample.Coordinator> coordinators,
    long workerCpuTimeUs,
    LoadCounters counters,
    List<String> unexpectedExits,
    List<String> unexpectedServiceExits) {}
