package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the home group of new transactions. A client keeps to one group so that its requests
 * share frames, leaves it while it has no leader, and then returns.
 *
 * <p>A move costs TLS handshakes, at a moment when all clients need some. So it is prompt only if a
 * reachable node leads the other group, and during an outage of the whole cluster the client waits
 * in its preferred group. See journal/decisions/runtime/reconnection.md.
 */
final class HomeGroupSelector {
  private static final long MIN_MOVE_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.RETRY_MS);

  /** How long the current group gets to elect a leader while no other group is more promising. */
  private static final long ELECTION_WAIT_NANOS = MILLISECONDS.toNanos(Timeouts.FAILOVER_MS);

  private static final long RETURN_DELAY_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  /** How likely a group is to accept a begin, most likely first. */
  private enum Rank {
    CONNECTED_ON_OTHER_NODE,
    LED_BY_OTHER_NODE,
    CONNECTED,
    UNKNOWN,
    UNREACHABLE
  }

  private record Candidate(int groupId, Rank rank) {}

  private final ClientEnvironment environment;
  private final IntFunction<GroupSession> sessions;
  private final ClusterView view;
  private final long beginTimeoutNanos;

  private int preferredGroupId;
  private @Nullable ResourceRoute preferredResource;
  private int currentGroupId;
  private long lastMoveNanos = -RETURN_DELAY_NANOS;
  private long nextRankingNanos;
  private long outageEndNanos;

  HomeGroupSelector(
      ClientEnvironment environment,
      IntFunction<GroupSession> sessions,
      ClusterView view,
      int clientIndex,
      long beginTimeoutNanos) {
    this.environment = environment;
    this.sessions = sessions;
    this.view = view;
    this.beginTimeoutNanos = beginTimeoutNanos;
    preferredGroupId = Math.floorMod(clientIndex, view.getHomeGroupCount());
    currentGroupId = preferredGroupId;
  }

  /** Prefers the group of the client's first resource, whose connection exists anyway. */
  void preferResource(ResourceRoute resource) {
    if (preferredResource == null) {
      preferredResource = resource;
      preferredGroupId = resource.groupId();
      currentGroupId = preferredGroupId;
    }
  }

  /** Follows a move of {@code resource}. Begins change over once its new group is connected. */
  void followResource(ResourceRoute resource) {
    if (resource.equals(preferredResource)) {
      preferredGroupId = resource.groupId();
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

  /** Returns the session of the presumed owner of {@code resource}, unless that has no leader. */
  GroupSession selectSessionOf(ResourceName resource, long nowNanos) {
    GroupSession session = sessions.apply(view.findOwnerGroupId(resource));
    if (!session.getTracker().isFailing(nowNanos)) {
      return session;
    }
    session.getTracker().searchForLeader(nowNanos);
    return selectSession(nowNanos);
  }

  /** Tries to move away from {@code groupId}, and returns whether another group is current. */
  private boolean leaveGroup(int groupId, long nowNanos) {
    if (groupId != currentGroupId || nowNanos < nextRankingNanos) {
      return groupId != currentGroupId;
    }
    nextRankingNanos = nowNanos + MIN_MOVE_INTERVAL_NANOS;
    Candidate best = findBestOtherGroup(nowNanos);
    if (best.rank() == Rank.CONNECTED_ON_OTHER_NODE || best.rank() == Rank.CONNECTED) {
      moveToGroup(best.groupId(), nowNanos);
    } else if (!view.isAnyLeaderKnown() || best.rank() == Rank.UNREACHABLE) {
      moveToGroup(preferredGroupId, nowNanos);
      outageEndNanos = nowNanos + ELECTION_WAIT_NANOS;
    } else if (nowNanos >= outageEndNanos
        && (best.rank() != Rank.UNKNOWN || nowNanos - lastMoveNanos >= ELECTION_WAIT_NANOS)) {
      moveToGroup(best.groupId(), nowNanos);
    }
    return groupId != currentGroupId;
  }

  private void moveToGroup(int groupId, long nowNanos) {
    currentGroupId = groupId;
    lastMoveNanos = nowNanos;
  }

  /** Refuses the overdue begins of a session without a leader, and moves the others. */
  void rerouteBegins(GroupSession session, long nowNanos) {
    if (session.getTracker().isAvailable() || !session.hasCall(BeginCall.class::isInstance)) {
      return;
    }
    List<Call> overdueCalls =
        session.removeCalls(
            call ->
                call instanceof BeginCall begin && begin.isOverdue(beginTimeoutNanos, nowNanos));
    overdueCalls.forEach(call -> call.handleFailure(session.createTimeoutFailure(call, nowNanos)));
    if (session.getTracker().isFailing(nowNanos) && leaveGroup(session.getGroupId(), nowNanos)) {
      for (Call call : session.removeCalls(BeginCall.class::isInstance)) {
        ((BeginCall) call).moveTo(sessions.apply(currentGroupId), nowNanos);
      }
    }
  }

  /**
   * Refuses the overdue keyed begins on the minority side. They cannot move to another group, so
   * they wait for an election while a majority is reachable.
   */
  void refuseKeyedBegins(GroupSession session, long nowNanos) {
    if (session.getTracker().isFailing(nowNanos)
        && !view.isMajorityReachable(session.getGroupId(), nowNanos)) {
      session
          .removeCalls(call -> KeyedBegin.isOverdueBegin(call, beginTimeoutNanos, nowNanos))
          .forEach(call -> call.handleFailure(session.createTimeoutFailure(call, nowNanos)));
    }
  }

  /** Starts at a random group, so that the clients of a failed group spread over the others. */
  private Candidate findBestOtherGroup(long nowNanos) {
    int failedNodeId = sessions.apply(currentGroupId).getTracker().getPresumedLeaderNodeId();
    int groupCount = view.getGroupCount();
    int bestGroupId = currentGroupId;
    Rank bestRank = Rank.UNKNOWN;
    int firstGroupId = Math.floorMod(environment.nextRandomLong(), groupCount);
    for (int offset = 0; offset < groupCount; offset++) {
      int groupId = (firstGroupId + offset) % groupCount;
      if (groupId != currentGroupId) {
        Rank rank = rankGroup(groupId, failedNodeId, nowNanos);
        if (bestGroupId == currentGroupId || rank.compareTo(bestRank) < 0) {
          bestGroupId = groupId;
          bestRank = rank;
        }
      }
    }
    return new Candidate(bestGroupId, bestRank);
  }

  private Rank rankGroup(int groupId, int failedNodeId, long nowNanos) {
    LeaderTracker tracker = sessions.apply(groupId).getTracker();
    int nodeId = tracker.getPresumedLeaderNodeId();
    if (!view.isReachable(nodeId, nowNanos)) {
      return view.isGroupReachable(groupId, nowNanos) ? Rank.UNKNOWN : Rank.UNREACHABLE;
    }
    boolean isOnOtherNode = nodeId != failedNodeId;
    if (tracker.isAvailable()) {
      return isOnOtherNode ? Rank.CONNECTED_ON_OTHER_NODE : Rank.CONNECTED;
    }
    return isOnOtherNode && !tracker.isFailing(nowNanos) ? Rank.LED_BY_OTHER_NODE : Rank.UNKNOWN;
  }
}
