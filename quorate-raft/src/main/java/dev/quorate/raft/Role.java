package dev.quorate.raft;

/** The part that a replica currently plays in its group. */
public enum Role {
  LEADER,
  /** A voter that has lost contact with the leader and requests pre-votes or votes. */
  CANDIDATE,
  FOLLOWER,
  /** A member that receives the log and becomes a voter once it has caught up. */
  LEARNER,
  /** The disk was empty, damaged or outdated, and no leader has admitted this incarnation yet. */
  RECOVERING,
  /** The group has lost committed entries. It stays stopped until a {@link ForcedRecovery}. */
  HALTED,
  /**
   * The replica was removed, or a {@link ForcedRecovery} elsewhere has superseded its log. The host
   * must call {@link Replica#delete}, and open a new replica if a leader sends to it later.
   */
  OBSOLETE
}
