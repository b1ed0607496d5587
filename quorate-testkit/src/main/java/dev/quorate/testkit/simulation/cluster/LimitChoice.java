package dev.quorate.testkit.simulation.cluster;

/** Which limits of the nodes may be far below their defaults. */
public enum LimitChoice {
  DEFAULTS,
  /** Those of Raft and storage, which only delay requests. */
  SMALL_BUFFERS,
  /** Also those past which requests are refused. */
  SMALL_CAPACITIES
}
