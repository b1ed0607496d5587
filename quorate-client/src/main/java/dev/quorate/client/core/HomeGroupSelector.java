package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.IntFunction;

/**
 * Chooses the home group of new transactions. A client keeps to one group so that its requests
 * share frames, leaves it while it has no leader, and then returns.
 */
final class HomeGroupSelector {
  /** Bounds the connections that a client opens while every group is unavailable. */
  private static final long MIN_MOVE_INTERVAL_NANOS = MILLISECONDS.toNanos(60);

  /** After a restart of all nodes no group is better, and each move costs TLS handshakes. */
  private static final long LEADERLESS_MOVE_INTERVAL_NANOS = MILLISECONDS.toNanos(600);

  private static final long RETURN_DELAY_NANOS = SECONDS.toNanos(1);

  /** How likely a group is to accept a begin, most likely first. */
  private enum Rank {
    CONNECTED_ON_OTHER_NODE,
    LED_BY_OTHER_NODE,
    CONNECTED,
    UNKNOWN
  }

  private final ClientEnvironment environment;
  private final IntFunction<GroupSession> sessions;
  private final ClusterView view;
  private final int groupCount;
  private final long beginTimeoutNanos;

  private int preferredGroupId;
  private boolean isPreferenceFromResource;
  private int currentGroupId;
  private long lastMoveNanos = -RETURN_DELAY_NANOS;

  HomeGroupSelector(
      ClientEnvironment environment,
      IntFunction<GroupSession> sessions,
      ClusterView view,
      int clientIndex,
      long beginTimeoutNanos) {
    this.environment = environment;
    this.sessions = sessions;
    this.view = view;
    groupCount = view.getGroupCount();
    this.beginTimeoutNanos = beginTimeoutNanos;
    preferredGroupId = Math.floorMod(clientIndex, groupCount);
    currentGroupId = preferredGroupId;
  }

  /** Prefers the group of the client's first resource, whose connection exists anyway. */
  void preferResourceGroup(int groupId) {
    if (!isPreferenceFromResource) {
      isPreferenceFromResource = true;
      preferredGroupId = groupId;
      currentGroupId = groupId;
    }
  }

  GroupSession selectSession(long nowNanos) {
    if (currentGroupId != preferredGroupId && nowNanos - lastMoveNanos >= RETURN_DELAY_NANOS) {
      LeaderTracker preferred = sessions.apply(preferredGroupId).getTracker();
      preferred.searchForLeader(nowNanos);
      if (preferred.isAvailable()) {
        currentGroupId = preferredGroupId;
      }
    }
    if (sessions.apply(currentGroupId).getTracker().isFailing(nowNanos)) {
      leaveGroup(currentGroupId, nowNanos);
    }
    return sessions.apply(currentGroupId);
  }

  /** Tries to move away from {@code groupId}, and returns whether another group is current. */
  private boolean leaveGroup(int groupId, long nowNanos) {
    long intervalNanos =
        view.isAnyLeaderKnown() ? MIN_MOVE_INTERVAL_NANOS : LEADERLESS_MOVE_INTERVAL_NANOS;
    if (groupId == currentGroupId && nowNanos - lastMoveNanos >= intervalNanos) {
      currentGroupId = findBestOtherGroup(nowNanos);
      lastMoveNanos = nowNanos;
    }
    return groupId != currentGroupId;
  }

  /** Refuses the overdue begins of a session without a leader, and moves the others. */
  void rerouteBegins(GroupSession session, long nowNanos) {
    if (session.getTracker().isAvailable() || !session.hasCall(BeginCall.class::isInstance)) {
      return;
    }
    List<Call> overdueCalls =
        session.removeCalls(
            call ->
                call instanceof BeginCall && nowNanos - call.getStartNanos() >= beginTimeoutNanos);
    overdueCalls.forEach(call -> call.handleFailure(session.createTimeoutFailure(call, nowNanos)));
    if (session.getTracker().isFailing(nowNanos) && leaveGroup(session.getGroupId(), nowNanos)) {
      for (Call call : session.removeCalls(BeginCall.class::isInstance)) {
        ((BeginCall) call).moveTo(sessions.apply(currentGroupId), nowNanos);
      }
    }
  }

  /** Starts at a random group, so that the clients of a failed group spread over the others. */
  private int findBestOtherGroup(long nowNanos) {
    int failedNodeId = sessions.apply(currentGroupId).getTracker().getPresumedLeaderNodeId();
    int bestGroupId = currentGroupId;
    Rank bestRank = Rank.UNKNOWN;
    int firstGroupId = Math.floorMod(environment.nextRandomLong(), groupCount);
    for (int offset = 0; offset < groupCount; offset++) {
      int groupId = (firstGroupId + offset) % groupCount;
      if (groupId != currentGroupId) {
        Rank rank = rankGroup(sessions.apply(groupId).getTracker(), failedNodeId, nowNanos);
        if (bestGroupId == currentGroupId || rank.compareTo(bestRank) < 0) {
          bestGroupId = groupId;
          bestRank = rank;
        }
      }
    }
    return bestGroupId;
  }

  private static Rank rankGroup(LeaderTracker tracker, int failedNodeId, long nowNanos) {
    int nodeId = tracker.getPresumedLeaderNodeId();
    boolean isOnOtherNode = nodeId != failedNodeId && nodeId != ClusterView.NO_NODE;
    if (tracker.isAvailable()) {
      return isOnOtherNode ? Rank.CONNECTED_ON_OTHER_NODE : Rank.CONNECTED;
    }
    return isOnOtherNode && !tracker.isFailing(nowNanos) ? Rank.LED_BY_OTHER_NODE : Rank.UNKNOWN;
  }
}
