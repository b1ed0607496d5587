package dev.quorate.server.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The members that each group should have, derived from the current ones with few moves. It has no
 * state beyond them, so a plan made after an interruption continues where the last one stopped.
 */
final class ReplicaPlan {
  private final List<SortedSet<Integer>> membersByGroup = new ArrayList<>();
  private final SortedSet<Integer> availableNodeIds;
  private final Comparator<Integer> byReplicaCount = Comparator.comparingLong(this::countReplicas);

  /** {@code availableNodeIds} are the nodes that can take a replica now. */
  ReplicaPlan(List<? extends Collection<Integer>> members, Collection<Integer> availableNodeIds) {
    members.forEach(nodeIds -> membersByGroup.add(new TreeSet<>(nodeIds)));
    this.availableNodeIds = new TreeSet<>(availableNodeIds);
  }

  SortedSet<Integer> getMembers(int groupId) {
    return membersByGroup.get(groupId);
  }

  /** Takes every replica from {@code nodeId}, and gives it to {@code successorId} unless 0. */
  void drainNode(int nodeId, int successorId) {
    availableNodeIds.remove(nodeId);
    for (SortedSet<Integer> members : membersByGroup) {
      if (members.remove(nodeId) && successorId != 0) {
        members.add(successorId);
      }
    }
  }

  /** Gives each group exactly {@code replicaCount} members. */
  void restoreReplicaCount(int replicaCount) throws AdminException {
    Comparator<Integer> removalPreference =
        Comparator.<Integer, Boolean>comparing(id -> !availableNodeIds.contains(id))
            .thenComparing(byReplicaCount);
    for (SortedSet<Integer> members : membersByGroup) {
      while (members.size() > replicaCount) {
        members.remove(members.stream().max(removalPreference).orElseThrow());
      }
      while (members.size() < replicaCount) {
        Optional<Integer> candidate =
            availableNodeIds.stream().filter(id -> !members.contains(id)).min(byReplicaCount);
        if (candidate.isEmpty()) {
          throw new AdminException(
              "Each group needs %d replicas, but only the nodes %s can host them; add a node first"
                  .formatted(replicaCount, availableNodeIds));
        }
        members.add(candidate.get());
      }
    }
  }

  /** Moves replicas until the counts of two available nodes differ by one at most. */
  void balanceReplicas() {
    while (!availableNodeIds.isEmpty()) {
      int source = availableNodeIds.stream().max(byReplicaCount).orElseThrow();
      int target = availableNodeIds.stream().min(byReplicaCount).orElseThrow();
      if (countReplicas(source) - countReplicas(target) <= 1) {
        return;
      }
      // The source hosts more groups than the target, so it hosts one that the target does not.
      SortedSet<Integer> members =
          membersByGroup.stream()
              .filter(nodeIds -> nodeIds.contains(source) && !nodeIds.contains(target))
              .findFirst()
              .orElseThrow();
      members.remove(source);
      members.add(target);
    }
  }

  private long countReplicas(int nodeId) {
    return membersByGroup.stream().filter(members -> members.contains(nodeId)).count();
  }
}
