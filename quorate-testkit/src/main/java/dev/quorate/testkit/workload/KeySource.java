package dev.quorate.testkit.workload;

/** Where the row indexes of a branch come from. */
public sealed interface KeySource {

  /** Draws from the table's distribution. */
  record Draw() implements KeySource {}

  /** The rows of an earlier branch of the same transaction. */
  record Same(int branchIndex) implements KeySource {}

  /** The rows of an earlier branch of the same transaction, each index XOR 1. */
  record Pair(int branchIndex) implements KeySource {}

  /** The rows of a branch of the source transaction. */
  record Source(int branchIndex) implements KeySource {}
}
