package dev.quorate.jdbc.servers.conformance;

/** What is between a scenario and its pool. */
enum Mode {
  /** Nothing, so the scenario shows the driver's own behaviour. */
  BARE,
  UNDO,
  PREPARED
}
