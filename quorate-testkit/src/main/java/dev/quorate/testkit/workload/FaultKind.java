package dev.quorate.testkit.workload;

/** The effect of a fault; {@code docs/reference/benchmark.md} describes each. */
public enum FaultKind {
  KILL,
  PAUSE,
  POWER_LOSS,
  MACHINE_LOSS,
  UNREACHABLE,
  PARTITION_FROM_PEERS,
  DROP_INBOUND,
  BLOCK_PHASE_TWO,
  KILL_WITH_BACKLOG,
  ROLLING_RESTART,
  CLOCK_STEP,
  SLOW_FSYNC,
  SLOW_UPLINK,
  RESET_CONNECTIONS,
  EMPTY_DISK,
  OLD_DISK,
  ADD_GROUPS,
  REBALANCE,
  MOVE_RESOURCES
}
