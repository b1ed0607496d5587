package dev.quorate.raft;

/**
 * The identity and settings of one replica.
 *
 * @param foundingMembership the group's first members (see {@link Member#createFounder}), identical
 *     on all of them, or {@link Membership#EMPTY}. It is used only if it lists {@code nodeId} and
 *     the storage is that of a founding member which has never held this group. Any other empty
 *     replica waits for a leader.
 * @param firstLeaderNodeId the founder that starts the first election at once, while the others
 *     wait; 0 for none
 * @param firstTerm if not 0, an empty replica starts a new group in this term, as its only voter.
 *     The caller must know that no other replica of the group has a log.
 */
public record ReplicaOptions(
    int groupId,
    int nodeId,
    Membership foundingMembership,
    int firstLeaderNodeId,
    RaftSettings settings,
    long firstTerm) {

  public ReplicaOptions {
    if (groupId < 0 || nodeId < 1) {
      throw new IllegalArgumentException(
          "expected groupId >= 0 and nodeId >= 1, got %d and %d".formatted(groupId, nodeId));
    }
  }

  public ReplicaOptions(
      int groupId,
      int nodeId,
      Membership foundingMembership,
      int firstLeaderNodeId,
      RaftSettings settings) {
    this(groupId, nodeId, foundingMembership, firstLeaderNodeId, settings, /* firstTerm= */ 0);
  }

  public ReplicaOptions withSettings(RaftSettings value) {
    return new ReplicaOptions(
        groupId, nodeId, foundingMembership, firstLeaderNodeId, value, firstTerm);
  }
}
