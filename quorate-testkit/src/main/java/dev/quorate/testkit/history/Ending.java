package dev.quorate.testkit.history;

import java.util.List;

/** How an initiator ends a transaction. */
public enum Ending {
  COMMIT,
  ROLLBACK,
  /** The initiator sends no decision request. */
  ABANDON;

  static final List<Ending> CONSTANTS = List.of(values());
}
