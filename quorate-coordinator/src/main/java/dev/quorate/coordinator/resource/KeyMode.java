package dev.quorate.coordinator.resource;

/** The ways in which a transaction holds a key. */
public enum KeyMode {
  WRITE,
  RESERVATION,
  MARK
}
