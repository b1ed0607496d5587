package dev.quorate.server.core;

import dev.quorate.protocol.Limits;

/**
 * Assigns groups to the event loops of a node. Consecutive groups have their leaders on different
 * nodes, and host the resources of one service. So the loops take {@code nodeCount} consecutive
 * groups each in rotation, which spreads both a node's leaders and a service over all loops. The
 * groups of an incomplete last round are divided evenly, and groups that are added later go to the
 * loops three at a time. See journal/decisions/runtime/many-groups.md.
 *
 * @param groupCount the founding number of groups
 * @param nodeCount the number of nodes in this node's configuration. It affects only the balance
 */
public record LoopLayout(int groupCount, int loopCount, int nodeCount) {
  private static final int MIN_GROUPS_PER_TURN = 3;

  public LoopLayout {
    if (loopCount < 1) {
      throw new IllegalArgumentException("loopCount must be positive, but is " + loopCount);
    }
  }

  /** Returns whether a group can have this id, now or after an addition. */
  public boolean containsGroup(int groupId) {
    return groupId >= 0 && groupId < Limits.MAX_GROUP_COUNT;
  }

  /** Returns the index of the loop that owns the group of {@code message}, or else 0. */
  public int findRecipientIndex(PeerMessage message) {
    int groupId =
        switch (message) {
          case PeerMessage.Raft raft -> raft.message().groupId();
          case PeerMessage.ToLeader toLeader -> toLeader.groupId();
          case PeerMessage.Relay relay -> relay.message().groupId();
          case PeerMessage.Conditional conditional -> conditional.groupId();
          case PeerMessage.Gossip _ -> 0;
        };
    return containsGroup(groupId) ? getLoopIndex(groupId) : 0;
  }

  public int getLoopIndex(int groupId) {
    if (groupId >= groupCount) {
      return (groupId - groupCount) / MIN_GROUPS_PER_TURN % loopCount;
    }
    int groupsPerTurn = Math.max(MIN_GROUPS_PER_TURN, nodeCount);
    int lastRoundSize = groupCount % (groupsPerTurn * loopCount);
    int lastRoundOffset = groupId - (groupCount - lastRoundSize);
    return lastRoundOffset < 0
        ? groupId / groupsPerTurn % loopCount
        : lastRoundOffset * loopCount / lastRoundSize;
  }
}
