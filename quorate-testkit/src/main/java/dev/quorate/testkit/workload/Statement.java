package dev.quorate.testkit.workload;

/** The write that a branch applies to each of its rows. */
public enum Statement {
  INSERT,
  COUNTER_DELTA,
  ABSOLUTE_UPDATE,
  DELETE
}
