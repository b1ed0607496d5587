package dev.quorate.server;

import dev.quorate.raft.Role;
import java.util.HashMap;
import java.util.Map;

/** Decides when a starting node listens. Its outbound links to peers already work before that. */
final class ReplayProgress {
  /** The first commit index of each group. Under load a follower never reaches the latest. */
  private final Map<Integer, Long> targetIndexes = new HashMap<>();

  private boolean isReplaying;
  private boolean isLeading;

  void recordGroup(int groupId, Role role, long commitIndex, long appliedIndex) {
    isReplaying |= appliedIndex < targetIndexes.computeIfAbsent(groupId, _ -> commitIndex);
    isLeading |= role == Role.LEADER;
  }

  /** Follows one record of every group. A leader's clients have no other node to turn to. */
  boolean mustListen() {
    boolean mustListen = isLeading || !isReplaying;
    isReplaying = false;
    return mustListen;
  }
}
