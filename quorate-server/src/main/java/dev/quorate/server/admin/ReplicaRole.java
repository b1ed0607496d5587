package dev.quorate.server.admin;

/** What a replica currently does in its group. */
public enum ReplicaRole {
  LEADER,
  FOLLOWER,
  CANDIDATE,
  /** It receives the log but is not a voter. */
  LEARNER,
  /** Its disk was empty, old or damaged. It neither votes nor answers until it has caught up. */
  RECOVERING
}
