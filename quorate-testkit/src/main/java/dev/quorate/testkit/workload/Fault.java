package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;

/**
 * One {@code [[fault]]} entry.
 *
 * @param atMs offset from the start of the load
 * @param backlogCount applies to {@link FaultKind#KILL_WITH_BACKLOG}
 * @param offsetMs applies to {@link FaultKind#CLOCK_STEP}
 * @param delayMs applies to {@link FaultKind#SLOW_FSYNC} and {@link FaultKind#SLOW_UPLINK}
 * @param groupCount applies to {@link FaultKind#ADD_GROUPS}
 */
public record Fault(
    int index,
    FaultKind kind,
    FaultTarget target,
    long atMs,
    long durationMs,
    long backlogCount,
    long offsetMs,
    long delayMs,
    int groupCount) {

  /** Returns the fault in the notation of the workload file, for messages. */
  public String formatLabel() {
    return "fault[%d] (%s %s)"
        .formatted(index, TomlTable.formatConstant(kind), target.formatLabel());
  }
}
