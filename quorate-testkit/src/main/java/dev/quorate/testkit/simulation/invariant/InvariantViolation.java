package dev.quorate.testkit.simulation.invariant;

/** Ends a run. It is an error, so that no handler in the code under test takes it for its own. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  public InvariantViolation(String invariantName, String detail) {
    super(invariantName + ": " + detail);
  }
}
