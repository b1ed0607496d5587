package dev.quorate.testkit.fault;

/** The steps of a fault on one target, in order. */
public enum FaultStage {
  /** Before an {@code old_disk} fault: copy the data directory. */
  PREPARE,
  INJECT,
  /** Each second of a {@code reset_connections} fault. */
  REPEAT,
  RESTORE
}
