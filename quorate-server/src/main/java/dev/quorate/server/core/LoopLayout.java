package dev.quorate.server.core;

/**
 * Assigns groups to the event loops of a node. Each loop owns a range of consecutive groups.
 * Consecutive groups have their leaders on different nodes, so a node's leaders spread over its
 * loops; a modulo would put them on one loop whenever the loop count equals the node count.
 */
public record LoopLayout(int groupCount, int loopCount) {
  public LoopLayout {
    if (loopCount < 1 || loopCount > groupCount) {
      throw new IllegalArgumentException(
          "loopCount " + loopCount + " must be between 1 and groupCount " + groupCount);
    }
  }

  public boolean containsGroup(int groupId) {
    return groupId >= 0 && groupId < groupCount;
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
    return groupId * loopCount / groupCount;
  }
}
