package dev.quorate.junit;

/** What {@link LocalCluster#failNextCommit} does to a commit. */
public enum CommitFailure {
  /** The transaction rolls back, and its commit throws {@code TransactionRolledBackException}. */
  ROLLBACK,
  /** It commits, and its commit throws {@code OutcomeUnknownException}. */
  UNKNOWN_COMMIT,
  /** It rolls back, and its commit throws {@code OutcomeUnknownException}. */
  UNKNOWN_ROLLBACK
}
