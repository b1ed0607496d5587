package dev.quorate.server.core;

import dev.quorate.server.config.ReplicaPlan;
import dev.quorate.server.config.Zones;
import dev.quorate.server.wire.RouteRecord;
import dev.quorate.server.wire.Substitution;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The moves that the automatic repair has to make, in order. They are a function of the announced
 * routes and of the nodes' states, so leaders agree on them without talking.
 */
final class RepairPlan {
  /** Gives {@code targetNodeId} a replica, with {@code substitution} as its metadata. */
  record Move(int groupId, int targetNodeId, Substitution substitution) {}

  /**
   * What a node knows of all nodes.
   *
   * @param availableIds those that may get a replica
   */
  record Nodes(Set<Integer> lostIds, Collection<Integer> availableIds, Zones zones) {}

  private RepairPlan() {}

  /** Returns the moves in progress, then the replacements of lost members, then the returns. */
  static List<Move> listMoves(List<RouteRecord> routes, Nodes nodes, int replicaCount) {
    List<Move> moves = new ArrayList<>();
    List<RouteRecord> stableRoutes = new ArrayList<>();
    List<Set<Integer>> members = new ArrayList<>();
    for (RouteRecord route : routes) {
      Set<Integer> memberIds = new TreeSet<>(route.getMemberNodeIdsList());
      members.add(memberIds);
      // A group whose last leader is lost has no majority, and would delay the others.
      if (nodes.lostIds().contains(route.getLeaderNodeId())) {
        continue;
      }
      if (memberIds.size() == replicaCount) {
        stableRoutes.add(route);
      }
      listSubstitutions(route)
          .forEach(
              (nodeId, substitution) -> {
                if (memberIds.remove(substitution.getReplacedNodeId())) {
                  moves.add(new Move(route.getGroupId(), nodeId, substitution));
                }
              });
    }
    ReplicaPlan plan =
        new ReplicaPlan(
            members,
            routes.stream().map(GroupLoad::getLoad).toList(),
            nodes.availableIds(),
            replicaCount,
            nodes.zones());
    stableRoutes.forEach(route -> replaceLostMembers(route, nodes, plan, moves));
    stableRoutes.forEach(route -> returnReplicas(route, nodes, plan, moves));
    return moves;
  }

  private static void replaceLostMembers(
      RouteRecord route, Nodes nodes, ReplicaPlan plan, List<Move> moves) {
    for (int nodeId : route.getMemberNodeIdsList()) {
      int targetId =
          nodes.lostIds().contains(nodeId)
              ? plan.replaceUnavailableMember(route.getGroupId(), nodeId)
              : nodeId;
      if (targetId != nodeId) {
        int inheritedId =
            route
                .getSubstitutionsOrDefault(nodeId, Substitution.getDefaultInstance())
                .getOriginalNodeId();
        int originalId = inheritedId == 0 ? nodeId : inheritedId;
        moves.add(createMove(route, targetId, nodeId, originalId == targetId ? 0 : originalId));
      }
    }
  }

  private static void returnReplicas(
      RouteRecord route, Nodes nodes, ReplicaPlan plan, List<Move> moves) {
    if (route.getMemberNodeIdsList().stream().noneMatch(nodes.lostIds()::contains)) {
      listSubstitutions(route)
          .forEach(
              (nodeId, substitution) -> {
                int originalId = substitution.getOriginalNodeId();
                if (plan.tryReturnReplica(route.getGroupId(), nodeId, originalId)) {
                  moves.add(createMove(route, originalId, nodeId, /* originalId= */ 0));
                }
              });
    }
  }

  private static Map<Integer, Substitution> listSubstitutions(RouteRecord route) {
    return new TreeMap<>(route.getSubstitutionsMap());
  }

  private static Move createMove(RouteRecord route, int targetId, int replacedId, int originalId) {
    return new Move(
        route.getGroupId(),
        targetId,
        Substitution.newBuilder()
            .setReplacedNodeId(replacedId)
            .setOriginalNodeId(originalId)
            .build());
  }
}
