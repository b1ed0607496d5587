package dev.quorate.raft.simulation;

import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The safety properties, checked against one history of the group as events happen. */
final class Invariants {
  private record AppliedEntry(long term, long timeMs, long hash) {}

  /** By how much the group time trailed the simulated time when an entry was appended. */
  private record ClockLag(long term, long lagMs) {}

  private final RaftSettings settings;
  private final List<AppliedEntry> history = new ArrayList<>();
  private final Map<Long, Integer> leaderByTerm = new HashMap<>();
  private final Map<LogPosition, Long> appendTimesMs = new HashMap<>();
  private final Map<Long, Long> previousHashes = new HashMap<>();
  private ClockLag lastClockLag;

  private boolean isLossExpected;

  Invariants(RaftSettings settings) {
    this.settings = settings;
  }

  /** Returns the highest index that any replica has applied. */
  long getHistoryLength() {
    return history.size();
  }

  /** Returns whether a log that ends at {@code index} can hold all that must be preserved. */
  boolean isComplete(long index) {
    return isLossExpected || index >= history.size();
  }

  long getTimeMs(long index) {
    return history.get((int) index - 1).timeMs();
  }

  /** Stops comparing replicas, for a scenario that destroys committed entries on purpose. */
  void expectLoss() {
    isLossExpected = true;
  }

  void recordAppend(LogPosition position, long simulatedTimeMs) {
    appendTimesMs.put(position, simulatedTimeMs);
  }

  void checkConsecutiveIndex(int nodeId, long appliedIndex, long index) {
    if (index != appliedIndex + 1) {
      failInvariant(
          "ConsecutiveIndexes", "node %d applied %d after %d", nodeId, index, appliedIndex);
    }
  }

  void recordAppliedEntry(int nodeId, long index, long term, long timeMs, long hash) {
    if (isLossExpected) {
      return;
    }
    AppliedEntry entry = new AppliedEntry(term, timeMs, hash);
    if (index > history.size()) {
      checkGroupTime(index, entry);
      history.add(entry);
    } else if (!entry.equals(history.get((int) index - 1))) {
      failInvariant(
          "StateMachineSafety",
          "node %d applied %s at index %d, others %s",
          nodeId,
          entry,
          index,
          history.get((int) index - 1));
    }
  }

  void recordPredecessor(long hash, long previousHash) {
    if (isLossExpected) {
      previousHashes.put(hash, previousHash);
    }
  }

  /** Where histories branch, the state with {@code hash} must descend from the committed one. */
  void checkDescendant(long hash, long committedHash) {
    for (Long ancestor = hash; ancestor != null; ancestor = previousHashes.get(ancestor)) {
      if (ancestor == committedHash) {
        return;
      }
    }
    failInvariant("CommitsAfterRecoverySurvive", "state %d lacks state %d", hash, committedHash);
  }

  void checkSnapshot(int nodeId, long appliedIndex, long index, long hash) {
    if (!isLossExpected && (index < appliedIndex || history.get((int) index - 1).hash() != hash)) {
      failInvariant("SnapshotMatchesLog", "node %d installed index %d", nodeId, index);
    }
  }

  void checkLeaderCompleteness(int nodeId, long term, long appliedIndex) {
    if (!isLossExpected
        && appliedIndex < history.size()
        && history.get((int) appliedIndex).term() < term) {
      failInvariant("LeaderCompleteness", "node %d leads term %d too early", nodeId, term);
    }
  }

  /** {@code requiredIndex} is the history's length when the read was requested. */
  void checkLinearizableRead(int nodeId, long requiredIndex, long appliedIndex) {
    if (!isLossExpected && appliedIndex < requiredIndex) {
      failInvariant(
          "LinearizableRead",
          "node %d read index %d after %d",
          nodeId,
          appliedIndex,
          requiredIndex);
    }
  }

  /** Runs after every turn of a replica. */
  void checkStatus(int nodeId, ReplicaStatus status) {
    if (status.logBytes() > 4 * (settings.maxCatchUpBytes() + settings.maxUnappliedBytes())) {
      failInvariant("BoundedMemory", "node %d has %s", nodeId, status);
    }
    if (isLossExpected) {
      return;
    }
    if (status.role() == Role.HALTED) {
      failInvariant("NoFalseHalt", "node %d has %s", nodeId, status);
    }
    if (status.role() == Role.LEADER) {
      int leaderNodeId = leaderByTerm.computeIfAbsent(status.term(), _ -> nodeId);
      if (leaderNodeId != nodeId) {
        failInvariant("SingleLeader", "nodes %d and %d lead: %s", leaderNodeId, nodeId, status);
      }
      if (!status.membership().isVoter(nodeId, status.incarnation())) {
        failInvariant("LeaderIsVoter", "node %d has %s", nodeId, status);
      }
    }
  }

  /** Only a lost or restored disk may cost a replica its vote. */
  void checkIncarnationKept(int nodeId, long expectedIncarnation, ReplicaStatus status) {
    if (status.incarnation() != expectedIncarnation) {
      failInvariant("NoFalseRecovery", "node %d has %s", nodeId, status);
    }
  }

  /** Between any two entries, the group time advances at least as much as the simulated time. */
  private void checkGroupTime(long index, AppliedEntry entry) {
    if (!history.isEmpty() && entry.timeMs() < history.getLast().timeMs()) {
      failInvariant("GroupTimeNeverDecreases", "%s follows %s", entry, history.getLast());
    }
    Long appendTimeMs = appendTimesMs.remove(new LogPosition(entry.term(), index));
    if (appendTimeMs == null) {
      return;
    }
    ClockLag lag = new ClockLag(entry.term(), appendTimeMs - entry.timeMs());
    if (lastClockLag != null && lag.lagMs() > lastClockLag.lagMs()) {
      failInvariant("GroupTimeKeepsPace", "%s follows %s", lag, lastClockLag);
    }
    lastClockLag = lag;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static void failInvariant(String name, String format, Object... arguments) {
    throw new AssertionError(name + ": " + String.format(format, arguments));
  }
}
