package dev.quorate.coordinator.resource;

/** The ways in which a transaction holds a key. */
public enum KeyMode {
  WRITE,
  RESERVATION,
  MARK,

  /** The key is the id of a transaction, which holds it while it holds any amount. */
  AMOUNT
}
