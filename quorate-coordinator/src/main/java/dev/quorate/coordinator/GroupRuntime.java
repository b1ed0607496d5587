package dev.quorate.coordinator;

import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.wire.Topology;

/**
 * What a {@code GroupCoordinator} needs from the node that hosts it. Every call, in either
 * direction, is made on the event loop that owns the group, and none calls back before it returns.
 */
public interface GroupRuntime {
  /**
   * Returns the group time in milliseconds: the clock that stamps log entries. It never decreases.
   * Called only on the leader.
   */
  long getTimeMs();

  /** Returns the Unix time. It only keeps a restored group from issuing an id again. */
  long getWallTimeMs();

  /**
   * Appends an entry with {@code payload} to the leader's log and returns its index. The entry at
   * that index is this one unless {@code GroupCoordinator.stopLeading} is called first.
   */
  long append(byte[] payload);

  /**
   * Runs {@code action} once a quorum round that starts after this call has confirmed leadership
   * and every entry committed before this call is applied. Drops it if leadership ends first.
   */
  void runLinearizableRead(Runnable action);

  /**
   * Sends {@code message} to the presumed leader of {@code groupId}, which may be this group. It
   * may be lost, duplicated or reordered.
   */
  void sendToGroup(int groupId, byte[] message);

  /** Like {@link #sendToGroup}, but {@code message} may wait up to 10 ms to share a packet. */
  default void sendDeferrableToGroup(int groupId, byte[] message) {
    sendToGroup(groupId, message);
  }

  /** Returns whether {@link #sendToGroupAtCommit} can currently reach {@code groupId}. */
  default boolean canSendAtCommit(int groupId) {
    return false;
  }

  /**
   * Like {@link #sendToGroup}, but {@code message} arrives only if this leader's entry at {@code
   * index} is committed, and possibly before this leader knows that. No call may have a lower
   * {@code index} than an earlier one of the term.
   */
  default void sendToGroupAtCommit(int groupId, long index, byte[] message) {}

  /**
   * Returns the format version whose switch is complete in all groups, as far as the node knows.
   * Clients see this version. A group whose log lacks it, because it is new or was recovered by
   * force, logs it before it serves them.
   */
  int getClusterFormatVersion();

  /** Returns the number of groups that clients may use, or 0 for the founding number. */
  default int getGroupCount() {
    return 0;
  }

  /** Returns the node's view of the cluster, for a client that must reach another group. */
  default Topology getTopology() {
    return Topology.getDefaultInstance();
  }

  /** Returns the budget that all groups of the node share. */
  MemoryBudget getMemoryBudget();

  /** Returns the admission that all groups of the event loop share. */
  LoopAdmission getLoopAdmission();

  /** Ensures a flush soon, because the flush of another group may have given this one work. */
  default void requestFlush() {}

  /** Returns the log that all groups of the node share. */
  DiagnosticLog getDiagnosticLog();

  /** Returns the node's {@link Batching batch level}. */
  int getBatchLevel();

  /** Returns the round trip to the nearest peer, which scales the deferral of commands. */
  int getRoundTripUs();
}
