package dev.quorate.server.config;

/** Validation shared by the configuration records. Messages use the names of the TOML fields. */
final class Settings {
  private Settings() {}

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  static void requireInRange(String field, long value, long minimum, long maximum) {
    require(
        value >= minimum && value <= maximum,
        field + " must be between " + minimum + " and " + maximum + ", but is " + value);
  }
}
