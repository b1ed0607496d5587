package dev.quorate.raft;

import com.google.protobuf.ByteString;

/**
 * One member of a group.
 *
 * @param nodeId the positive id of the node that hosts the replica
 * @param voterIncarnation the only incarnation on that node whose votes and acknowledgements count,
 *     or {@link #NO_INCARNATION} for a learner
 * @param metadata bytes that Raft does not interpret, such as the node's address
 */
public record Member(int nodeId, long voterIncarnation, ByteString metadata) {
  public static final int MAX_METADATA_BYTES = 4096;

  static final long NO_INCARNATION = 0;

  /** The incarnation with which founding members start. All others are random. */
  static final long FOUNDING_INCARNATION = 1;

  public Member {
    if (nodeId < 1 || metadata.size() > MAX_METADATA_BYTES) {
      throw new IllegalArgumentException(
          "expected nodeId >= 1 and at most %d metadata bytes, got %d and %d"
              .formatted(MAX_METADATA_BYTES, nodeId, metadata.size()));
    }
  }

  /** Returns a voter of a new group. */
  public static Member createFounder(int nodeId, ByteString metadata) {
    return new Member(nodeId, FOUNDING_INCARNATION, metadata);
  }

  public boolean isVoter() {
    return voterIncarnation != NO_INCARNATION;
  }

  Member withVoterIncarnation(long incarnation) {
    return new Member(nodeId, incarnation, metadata);
  }
}
