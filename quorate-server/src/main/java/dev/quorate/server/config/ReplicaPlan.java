package dev.quorate.server.config;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that each group should have, derived from the current ones with few moves. It has no
 * state beyond them, so a plan made after an interruption continues where the last one stopped.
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

  /** Replaces a member that cannot become a voter, if an available node can. */
  public void replaceStoppedLearner(int groupId, int nodeId) {
    SortedSet<Integer> members = getMembers(groupId);
    if (!availableNodeIds.contains(nodeId) && members.remove(nodeId)) {
      members.add(findCandidate(members).orElse(nodeId));
    }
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
    while (tryMoveReplica()) {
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
      SortedSet<Integer> members = getMembers(groupId);
      if (members.remove(source)) {
        boolean isAllowed = canJoin(target, members);
        members.add(isAllowed ? target : source);
        if (isAllowed) {
          return true;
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
