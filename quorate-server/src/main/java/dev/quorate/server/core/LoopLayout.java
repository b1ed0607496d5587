package dev.quorate.server.core;

import dev.quorate.protocol.Limits;

/**
 * Assigns groups to the event loops of a node. Each loop owns a range of consecutive groups.
 * Consecutive groups have their leaders on different nodes, so a node's leaders spread over its
 * loops; a modulo would put them on one loop whenever the loop count equals the node count. Groups
 * that are added later go to the loops in rotation, three at a time.
 *
 * @param groupCount the founding number of groups
 */
public record LoopLayout(int groupCount, int loopCount) {
  private static final int ADDED_GROUPS_PER_TURN = 3;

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
          case PeerMessage.Gossip _ -> 0;
        };
    return containsGroup(groupId) ? getLoopIndex(groupId) : 0;
  }

  public int getLoopIndex(int groupId) {
    return groupId < groupCount
        ? groupId * loopCount / groupCount
        : (groupId - groupCount) / ADDED_GROUPS_PER_TURN % loopCount;
  }
}
