package dev.quorate.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.raft.Member;
import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.raft.Replica;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.service.ModelDatabase;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Resolves parked conflicts, and moves one replica at a time with repeated requests. */
final class Operator {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int MAX_CONFLICT_COUNT = 100;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final History history;
  private int startedCount;
  private int completedCount;

  private record Move(int number, int groupId, int addedNodeId, int removedNodeId) {}

  Operator(Scheduler scheduler, SimulatedCluster cluster, History history) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.history = history;
  }

  /** Looks for conflicts from time to time, until the run ends. */
  void startResolvingConflicts() {
    scheduler.schedule(
        scheduler.drawDelayNanos(50, 500),
        () -> {
          for (int groupId = 0; groupId < cluster.getGroupCount(); groupId++) {
            cluster.runOnLeader(groupId, this::resolveConflicts);
          }
          startResolvingConflicts();
        });
  }

  private void resolveConflicts(HostedGroup group) {
    GroupInspector inspector = group.getCoordinator().getInspector();
    for (GroupInspector.ParticipationView conflict :
        inspector.listConflicts(0, MAX_CONFLICT_COUNT)) {
      String description = String.valueOf(conflict.conflict());
      if (!description.equals(ModelDatabase.INJECTED_FAILURE)
          && !history.getLostTransactions().mayLackEntry(conflict.transactionId())
          && !history.hasLostCommit(
              conflict.transactionId(), new ResourceName(conflict.resourceName()))) {
        throw new InvariantViolation("OnlyInjectedConflictsPark", conflict.toString());
      }
      inspector.resolveConflict(
          conflict.resourceName(),
          conflict.transactionId(),
          description.endsWith(ModelDatabase.INJECTED_FAILURE)
              ? scheduler.drawElement(List.of(UndoOrder.Mode.VERIFY, UndoOrder.Mode.RESTORE))
              : UndoOrder.Mode.KEEP,
          "simulated operator",
          wasParked -> {});
    }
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
