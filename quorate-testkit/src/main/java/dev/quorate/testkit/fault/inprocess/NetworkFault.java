package dev.quorate.testkit.fault.inprocess;

/** Which traffic of a coordinator process is blocked. */
public enum NetworkFault {
  NONE,
  /** Traffic from other coordinators. */
  INBOUND_FROM_PEERS,
  /** Traffic to and from other coordinators. */
  PEERS,
  ALL
}
