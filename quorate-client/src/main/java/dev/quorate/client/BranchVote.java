package dev.quorate.client;

/** How a branch's local transaction ended. */
public enum BranchVote {
  /** It committed with an undo record. */
  PREPARED,
  /** As PREPARED, and a global commit has work to apply before the locks are freed. */
  PREPARED_DEFERRED,
  /** It succeeded and wrote nothing, so it needs no phase two. */
  READ_ONLY,
  /** It certainly did not commit. The context becomes rollback-only and the transaction aborts. */
  FAILED
}
