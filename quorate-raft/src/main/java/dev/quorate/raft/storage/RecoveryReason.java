package dev.quorate.raft.storage;

/** Why a replica may have lost votes or entries that it acknowledged. */
public enum RecoveryReason {
  /** The directory was not formatted as a founding member, so it may replace a lost one. */
  EMPTY_DIRECTORY(1),
  /** File identities differ from the recorded ones: the files were copied or overwritten. */
  RESTORED_COPY(2),
  /** The log has a checksum mismatch or a missing segment before its tail. */
  DAMAGED_LOG(3),
  /** The group's snapshot file is missing or has a checksum mismatch. */
  DAMAGED_SNAPSHOT(4),
  /** This node may have hosted the group earlier and dropped it. */
  DROPPED_GROUP(5),
  /** A peer, client or database remembers state that this replica does not have. */
  EXTERNAL_EVIDENCE(6);

  private final byte code;

  RecoveryReason(int code) {
    this.code = (byte) code;
  }

  /** Returns the value that the log stores. */
  public byte getCode() {
    return code;
  }
}
