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

  public int getLoopIndex(int groupId) {
    return groupId * loopCount / groupCount;
  }
}
