package dev.quorate.testkit.simulation.invariant;

/** A property that is checked against every observation. Its class names it in a violation. */
interface Invariant {
  void checkObservation(Observation observation, long nowNanos);

  /** Returns the exception for a violation of this invariant. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a runtime dependency.
  default InvariantViolation createViolation(String format, Object... arguments) {
    return new InvariantViolation(getClass().getSimpleName(), format.formatted(arguments));
  }
}
