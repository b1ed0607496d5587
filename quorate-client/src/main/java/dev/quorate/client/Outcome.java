package dev.quorate.client;

/** What a transaction's home group has logged about it. */
public enum Outcome {
  COMMITTED,
  ROLLED_BACK,
  UNDECIDED,
  /** The outcome is no longer retained, or the cluster never issued the id. */
  EXPIRED
}
