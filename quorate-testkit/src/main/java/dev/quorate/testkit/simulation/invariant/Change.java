package dev.quorate.testkit.simulation.invariant;

/** One statement of a branch. */
public record Change(Kind kind, Row row, long amount) {
  public enum Kind {
    /** Stores the amount, under the write lock. */
    SET,
    /** Subtracts in phase one, under a reservation. */
    DEBIT,
    /** Adds in phase two, under a reservation. */
    CREDIT,
    /** Adds in phase one, under a reservation and within its margin (C2). */
    ESCROW_CREDIT
  }

  public boolean isExclusive() {
    return kind == Kind.SET;
  }

  public long applyTo(long value) {
    return switch (kind) {
      case SET -> amount;
      case DEBIT -> value - amount;
      case CREDIT, ESCROW_CREDIT -> value + amount;
    };
  }
}
