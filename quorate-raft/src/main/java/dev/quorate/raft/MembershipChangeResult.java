package dev.quorate.raft;

/** The answer to a membership request. Requests are idempotent: repeat one until it is complete. */
public enum MembershipChangeResult {
  /** The committed membership satisfies the request. An added member is a voter. */
  COMPLETE,
  /** The change has started, or waits for an earlier change or for a leadership transfer. */
  IN_PROGRESS,
  /** Ask the leader. */
  NOT_LEADER,
  /** The reachable voters would not be a quorum after the removal, or no voter would remain. */
  QUORUM_AT_RISK,
  /** The group has {@link Membership#MAX_MEMBER_COUNT} members. */
  TOO_MANY_MEMBERS
}
