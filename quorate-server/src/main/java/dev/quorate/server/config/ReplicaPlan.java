package dev.quorate.server.config;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that each group should have, derived from the current ones with few moves. It has no
 * state beyond them, so a plan made after an interruption continues where the last one stopped. The
 * founding of a cluster, the membership commands and the automatic repair all use it.
 */
public final class ReplicaPlan {
  private final List<SortedSet<Integer>> membersByGroup = new ArrayList<>();
  private final List<Long> groupLoads;
  private final SortedSet<Integer> availableNodeIds;
  private final int replicaCount;
  private final Zones zones;
  private final Comparator<Integer> byReplicaCount = Comparator.comparingLong(this::countReplicas);

  /** {@code availableNodeIds} are the nodes that can take a replica now. */
  public ReplicaPlan(
      List<? extends Collection<Integer>> members,
      List<Long> groupLoads,
      Collection<Integer> availableNodeIds,
      int replicaCount,
      Zones zones) {
    this.replicaCount = replicaCount;
    this.zones = zones;
    this.groupLoads = groupLoads;
    members.forEach(nodeIds -> membersByGroup.add(new TreeSet<>(nodeIds)));
    this.availableNodeIds = new TreeSet<>(availableNodeIds);
  }

  public SortedSet<Integer> getMembers(int groupId) {
    return membersByGroup.get(groupId);
  }

  /**
   * Replaces a member that is not available, if an available node can.
   *
   * @return the member that has this replica now, which may be {@code nodeId}
   */
  public int replaceUnavailableMember(int groupId, int nodeId) {
    SortedSet<Integer> members = getMembers(groupId);
    if (availableNodeIds.contains(nodeId) || !members.remove(nodeId)) {
      return nodeId;
    }
    int successorId = findCandidate(members).orElse(nodeId);
    members.add(successorId);
    return successorId;
  }

  /** Moves a replica to {@code target} if that is available and has fewer than {@code source}. */
  public boolean tryReturnReplica(int groupId, int source, int target) {
    return availableNodeIds.contains(target)
        && countReplicas(source) > countReplicas(target)
        && tryMoveReplica(groupId, source, target);
  }

  /** Takes every replica from {@code nodeId}, and gives it to {@code successorId} unless 0. */
  public void drainNode(int nodeId, int successorId) {
    availableNodeIds.remove(nodeId);
    for (SortedSet<Integer> members : membersByGroup) {
      if (members.remove(nodeId) && successorId != 0) {
        members.add(successorId);
      }
    }
  }

  /**
   * Gives each group exactly {@code replicaCount} members that {@link Zones} allows.
   *
   * @return false if the available nodes do not suffice
   */
  public boolean tryRestoreReplicaCount() {
    Comparator<Integer> removalPreference =
        Comparator.<Integer, Boolean>comparing(id -> !availableNodeIds.contains(id))
            .thenComparing(byReplicaCount);
    for (SortedSet<Integer> members : membersByGroup) {
      for (int nodeId : members.stream().sorted(removalPreference.reversed()).toList()) {
        if (!zones.allowsMember(nodeId, members, replicaCount)) {
          members.remove(nodeId);
        }
      }
      while (members.size() > replicaCount) {
        members.remove(members.stream().max(removalPreference).orElseThrow());
      }
      while (members.size() < replicaCount) {
        Optional<Integer> candidate = findCandidate(members);
        if (candidate.isEmpty()) {
          return false;
        }
        members.add(candidate.get());
      }
    }
    return true;
  }

  /** Explains why {@link #tryRestoreReplicaCount} has failed. */
  public String describeShortage() {
    return "Each group needs %d replicas without a majority in one zone, but only the nodes %s can host them; add a node first"
        .formatted(replicaCount, availableNodeIds);
  }

  /**
   * Moves replicas until the counts of available nodes differ by one, or zones forbid more moves.
   */
  public void balanceReplicas() {
    while (tryMoveReplica() || availableNodeIds.stream().anyMatch(this::tryMoveChain)) {
      // Each move lowers the variance of the counts, so the loop ends.
    }
  }

  private boolean tryMoveReplica() {
    List<Integer> nodeIds = availableNodeIds.stream().sorted(byReplicaCount).toList();
    for (int source : nodeIds.reversed()) {
      for (int target : nodeIds) {
        if (countReplicas(source) - countReplicas(target) > 1 && tryMoveReplica(source, target)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Prefers the group with which the loads of the nodes become even when their counts do. */
  private boolean tryMoveReplica(int source, int target) {
    long idealLoad =
        (sumLoads(source) - sumLoads(target)) / (countReplicas(source) - countReplicas(target));
    Comparator<Integer> preference =
        Comparator.comparingLong(groupId -> Math.abs(groupLoads.get(groupId) - idealLoad));
    for (int groupId : streamGroupIds().sorted(preference).toList()) {
      if (tryMoveReplica(groupId, source, target)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryMoveReplica(int groupId, int source, int target) {
    boolean isAllowed = canMove(groupId, source, target);
    if (isAllowed) {
      getMembers(groupId).remove(source);
      getMembers(groupId).add(target);
    }
    return isAllowed;
  }

  private boolean canMove(int groupId, int source, int target) {
    SortedSet<Integer> others = new TreeSet<>(getMembers(groupId));
    return !others.contains(target) && others.remove(source) && canJoin(target, others);
  }

  /**
   * Relieves {@code source} through nodes that each take one replica and give away another, if
   * zones forbid a direct move. The moves of a shortest chain do not exclude each other.
   */
  private boolean tryMoveChain(int source) {
    record Move(int groupId, int source) {}
    long maxTargetCount = countReplicas(source) - 2;
    if (availableNodeIds.stream().allMatch(id -> countReplicas(id) > maxTargetCount)) {
      return false;
    }
    Map<Integer, Move> movesByTarget = new HashMap<>();
    Queue<Integer> queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      if (countReplicas(nodeId) <= maxTargetCount) {
        for (int target = nodeId; movesByTarget.get(target) instanceof Move move; ) {
          var _ = tryMoveReplica(move.groupId(), move.source(), target);
          target = move.source();
        }
        return true;
      }
      for (int target : availableNodeIds) {
        if (target != source && !movesByTarget.containsKey(target)) {
          Optional<Integer> groupId =
              streamGroupIds().filter(id -> canMove(id, nodeId, target)).findFirst();
          if (groupId.isPresent()) {
            movesByTarget.put(target, new Move(groupId.get(), nodeId));
            queue.add(target);
          }
        }
      }
    }
    return false;
  }

  private Optional<Integer> findCandidate(SortedSet<Integer> members) {
    return availableNodeIds.stream().filter(id -> canJoin(id, members)).min(byReplicaCount);
  }

  private boolean canJoin(int nodeId, SortedSet<Integer> members) {
    return !members.contains(nodeId) && zones.allowsMember(nodeId, members, replicaCount);
  }

  private Stream<Integer> streamGroupIds() {
    return IntStream.range(0, membersByGroup.size()).boxed();
  }

  private long sumLoads(int nodeId) {
    return streamGroupIds()
        .filter(groupId -> getMembers(groupId).contains(nodeId))
        .mapToLong(groupLoads::get)
        .sum();
  }

  private long countReplicas(int nodeId) {
    return membersByGroup.stream().filter(members -> members.contains(nodeId)).count();
  }
}
