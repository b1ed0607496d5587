package dev.quorate.testkit.history;

import java.util.List;

/** What the initiator learned from one branch call. */
public enum BranchResult {
  /** The transaction ended before this branch was called. */
  NOT_CALLED,
  /** The local transaction committed. */
  SUCCEEDED,
  /** A delta would have passed the table's lower bound. */
  REJECTED,
  /** A row to change does not exist, or there was no source transaction to select. */
  MISSING_ROW,
  /** A row to insert exists already. */
  DUPLICATE_ROW,
  /** The locks were not granted: a full queue, a wait timeout or a deadlock. */
  LOCK_REFUSED,
  /** The database has too many branches that await phase two. */
  BACKLOG_FULL,
  /** The call reached no instance, so the branch did not run. */
  UNREACHABLE,
  /** The instance reported another error. */
  FAILED,
  /** The call was sent, and its connection closed or its timeout expired before a response. */
  NO_RESPONSE;

  public static final List<BranchResult> CONSTANTS = List.of(values());
}
