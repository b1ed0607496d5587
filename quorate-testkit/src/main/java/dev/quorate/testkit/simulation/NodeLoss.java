package dev.quorate.testkit.simulation;

import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.config.Zones;
import dev.quorate.server.core.Substitutions;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.service.FinalAudit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Loses one node for all of a run's faults, and then lets it return. The repair delay is so short
 * that the other faults start repairs too.
 */
final class NodeLoss {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(1);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int ZONE_COUNT = 3;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final int replicaCount;
  private final int nodeId;
  private long initialReplicaCount;
  private boolean isLost;

  /** Configures {@code cluster}, whose nodes must not have started. */
  NodeLoss(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    int nodeCount = cluster.getConfig().nodes().size();
    cluster.configureRepair(nodeCount == 2 * ZONE_COUNT ? ZONE_COUNT : 0, REPAIR_DELAY);
    replicaCount = cluster.getConfig().replicasPerGroup();
    nodeId = scheduler.getRandom().nextInt(nodeCount) + 1;
  }

  void loseNode(FinalAudit audit) {
    audit.waitUntilEmpty("EveryGroupStarts", cluster::listDegradedGroupIds);
    initialReplicaCount = countReplicas(nodeId);
    isLost = true;
    getNode().setLost(true);
    checkQuorums();
  }

  /** Waits for the repair, and then for the node's replicas. Call it once the faults have ended. */
  void checkRepairAndReturn(FinalAudit audit) {
    audit.waitUntilEmpty("LostReplicasAreRebuilt", cluster::listDegradedGroupIds);
    audit.waitUntilEmpty("RepairRespectsPlacement", this::listMisplacedMemberships);
    isLost = false;
    getNode().setLost(false);
    getNode().start();
    audit.waitUntilEmpty(
        "ReturnedNodeGetsReplicas",
        () ->
            listMemberships().stream()
                .filter(membership -> countReplicas(nodeId) < initialReplicaCount)
                .filter(this::owesReplica)
                .toList());
    audit.waitUntilEmpty("RepairRespectsPlacement", this::listMisplacedMemberships);
  }

  /** Other repairs may have left a substitute with no more replicas than the returned node. */
  private boolean owesReplica(Membership membership) {
    return membership.findMember(nodeId).isEmpty()
        && membership.members().stream()
            .anyMatch(
                member ->
                    readOriginalNodeId(member) == nodeId
                        && countReplicas(member.nodeId()) > countReplicas(nodeId));
  }

  private static int readOriginalNodeId(Member member) {
    return Substitutions.readSubstitution(member).getOriginalNodeId();
  }

  /** With a fourth voter beside the lost one, the quorum would need every live voter. */
  private void checkQuorums() {
    for (Membership membership : listMemberships()) {
      List<Member> voters = membership.getVoters();
      boolean raisesQuorum =
          isLost
              && replicaCount == 3
              && voters.size() > replicaCount
              && voters.stream().anyMatch(voter -> voter.nodeId() == nodeId);
      if (raisesQuorum
          || membership.members().size() < replicaCount
          || membership.getQuorumSize() <= replicaCount / 2) {
        throw new InvariantViolation("RepairKeepsTheLiveMajority", membership.toString());
      }
    }
    scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkQuorums);
  }

  private List<Membership> listMisplacedMemberships() {
    Zones zones = Zones.fromNodes(cluster.getConfig().nodes());
    return listMemberships().stream()
        .filter(
            membership -> {
              List<Integer> ids = membership.members().stream().map(Member::nodeId).toList();
              return ids.size() != replicaCount
                  || !ids.stream().allMatch(id -> zones.allowsMember(id, ids, replicaCount));
            })
        .toList();
  }

  private long countReplicas(int memberNodeId) {
    return listMemberships().stream()
        .filter(membership -> membership.findMember(memberNodeId).isPresent())
        .count();
  }

  private List<Membership> listMemberships() {
    return IntStream.range(0, cluster.getGroupCount())
        .boxed()
        .flatMap(groupId -> cluster.findLeaderStatus(groupId).stream())
        .map(ReplicaStatus::membership)
        .toList();
  }

  private SimulatedNode getNode() {
    return cluster.getNodes().get(nodeId - 1);
  }
}
