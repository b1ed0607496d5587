package dev.quorate.testkit.check;

/** The safety checks of the workload specification. */
public enum SafetyCheck {
  /** Replies for one transaction agree, and its branches are all applied once or all absent. */
  ATOMICITY(1),
  /** Rows equal a replay of the committed transactions and never pass their lower bound. */
  REPLAY(2),
  /** No transaction writes a row between another's write and its commit request or undo. */
  ISOLATION(3),
  /** Abandoned transactions and late commit requests roll back. */
  TIMEOUT(4),
  /** No undo record and no lock remains. */
  CLEANUP(5),
  /** A minority grants nothing, and no database obeys a replaced leader. */
  FENCING(6);

  private final int number;

  SafetyCheck(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }
}
