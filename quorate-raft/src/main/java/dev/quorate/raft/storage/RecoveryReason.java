package dev.quorate.raft.storage;

/**
 * Why a replica may have lost votes or entries that it acknowledged. The log stores the ordinal, so
 * new constants go at the end.
 */
public enum RecoveryReason {
  /** The directory was not formatted as a founding member, so it may replace a lost one. */
  EMPTY_DIRECTORY,
  /** File identities differ from the recorded ones: the files were copied or overwritten. */
  RESTORED_COPY,
  /** The log has a checksum mismatch or a missing segment before its tail. */
  DAMAGED_LOG,
  /** The group's snapshot file is missing or has a checksum mismatch. */
  DAMAGED_SNAPSHOT,
  /** This node may have hosted the group earlier and dropped it. */
  DROPPED_GROUP,
  /** A peer, client or database remembers state that this replica does not have. */
  EXTERNAL_EVIDENCE
}
