package dev.quorate.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.quorate.raft.Member;
import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.raft.Replica;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** An operator who moves one replica at a time, and repeats each request until it is complete. */
final class ReplicaMover {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private int startedCount;
  private int completedCount;

  private record Move(int number, int groupId, int addedNodeId, int removedNodeId) {}

  ReplicaMover(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  /** Does nothing if a move is in progress, or the group has no leader or no other node. */
  void startMove(int groupId) {
    cluster.runOnLeader(
        groupId,
        group -> {
          List<Integer> memberIds =
              group.getReplica().getStatus().membership().members().stream()
                  .map(Member::nodeId)
                  .toList();
          List<Integer> otherIds =
              cluster.getNodes().stream()
                  .map(SimulatedNode::getId)
                  .filter(nodeId -> !memberIds.contains(nodeId))
                  .toList();
          if (startedCount == completedCount && !otherIds.isEmpty()) {
            continueMove(
                new Move(
                    ++startedCount,
                    groupId,
                    scheduler.drawElement(otherIds),
                    scheduler.drawElement(memberIds)));
          }
        });
  }

  private void continueMove(Move move) {
    cluster.runOnLeader(
        move.groupId(),
        group -> {
          Replica replica = group.getReplica();
          if (replica.addMember(move.addedNodeId(), ByteString.EMPTY)
                  == MembershipChangeResult.COMPLETE
              && replica.removeMember(move.removedNodeId()) == MembershipChangeResult.COMPLETE) {
            completedCount = move.number();
          }
        });
    if (completedCount < move.number()) {
      scheduler.schedule(RETRY_DELAY_NANOS, () -> continueMove(move));
    }
  }
}
