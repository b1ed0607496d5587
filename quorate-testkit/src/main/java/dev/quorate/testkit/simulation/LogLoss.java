package dev.quorate.testkit.simulation;

import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.GroupInspector.Outcome;
import dev.quorate.coordinator.state.ResourceLocations;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.testkit.simulation.cluster.NodeDisk;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.invariant.LostTransactions;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Makes groups lose committed entries, recovers them by the runbook, and tells the invariants which
 * transactions those entries can have concerned.
 */
final class LogLoss {
  /** Exceeds the lag of a follower without faults, and the errors of the wall clocks. */
  private static final int SETTLING_MS = 300;

  private static final int MAX_NETWORK_DELAY_MS = 3_000;
  private static final int MAX_BACKUP_ATTEMPT_COUNT = 100;

  /** Each commit adds a sample, because a leader can install a resource and stop within this. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The disks of all nodes, and what every replica had applied when they were copied. */
  record Backup(
      long timeNanos,
      Set<Long> decidedIds,
      Set<Long> finishedIds,
      List<List<SimulatedNode>> votersByGroupId,
      List<Runnable> fileRestores,
      List<Runnable> volumeRestores) {
    int getGroupCount() {
      return votersByGroupId.size();
    }
  }

  private record Ownership(int groupId, ResourceName name) {}

  private final Scheduler scheduler;
  private final History history;
  private final SimulatedCluster cluster;
  private final List<ResourceName> resourceNames;
  private final Map<Ownership, Long> ownershipEndNanos = new HashMap<>();
  private final Map<Integer, HostedGroup> sampledLeadersByGroupId = new HashMap<>();

  LogLoss(
      Scheduler scheduler,
      History history,
      SimulatedCluster cluster,
      List<ResourceName> resourceNames) {
    this.scheduler = scheduler;
    this.history = history;
    this.cluster = cluster;
    this.resourceNames = resourceNames;
    history.setListener(
        observation -> {
          if (observation instanceof Observation.EntriesCommitted committed) {
            sampleGroupOwnerships(committed.groupId());
          }
        });
    sampleOwnerships();
  }

  /** No fault may be active. The load continues. */
  Backup createBackup() {
    for (int attemptCount = 0; attemptCount < MAX_BACKUP_ATTEMPT_COUNT; attemptCount++) {
      if (!scheduler.runUntil(() -> cluster.listDegradedGroupIds().isEmpty(), 60_000)) {
        throw new InvariantViolation(
            "EveryGroupRecovers", "before a backup: " + cluster.listDegradedGroupIds());
      }
      long timeNanos = scheduler.getTimeNanos();
      List<HostedGroup> leaders =
          listGroupIds().stream().map(id -> cluster.findLeadingGroup(id).orElseThrow()).toList();
      List<Long> indexes = leaders.stream().map(LogLoss::getAppliedIndex).toList();
      Set<Long> decidedIds = new HashSet<>();
      Set<Long> finishedIds = new HashSet<>();
      classifyTransactions(leaders, decidedIds, finishedIds);
      List<List<SimulatedNode>> voters = listVoters();
      scheduler.runFor(SETTLING_MS);
      boolean areApplied =
          cluster.getNodes().stream()
              .flatMap(
                  node ->
                      node.listGroups().stream()
                          .filter(
                              group ->
                                  group.getGroupId() < voters.size()
                                      && voters.get(group.getGroupId()).contains(node)))
              .allMatch(group -> getAppliedIndex(group) >= indexes.get(group.getGroupId()));
      scheduler.runFor(SETTLING_MS); // A follower applies an entry before it has synced it.
      if (areApplied && cluster.listDegradedGroupIds().isEmpty() && listVoters().equals(voters)) {
        history.recordNote("backup of the entries up to " + indexes);
        List<NodeDisk> disks = cluster.getNodes().stream().map(SimulatedNode::getDisk).toList();
        return new Backup(
            timeNanos,
            decidedIds,
            finishedIds,
            voters,
            disks.stream().map(NodeDisk::prepareRestore).toList(),
            disks.stream().map(NodeDisk::prepareVolumeRestore).toList());
      }
    }
    throw new InvariantViolation(
        "ReplicasCatchUp",
        "before a backup: " + listGroupIds().stream().map(cluster::findLeaderStatus).toList());
  }

  /** Recovers some of the groups of {@code survivor}, which has been down since {@code backup}. */
  void loseMajority(Backup backup, SimulatedNode survivor) {
    List<Integer> groupIds = new ArrayList<>(listGroupIds());
    groupIds.removeIf(id -> !backup.votersByGroupId.get(id).contains(survivor));
    Collections.shuffle(groupIds, scheduler.getRandom());
    List<Integer> lostIds =
        groupIds.subList(
            0, scheduler.drawChance(0.6) ? 1 : scheduler.getRandom().nextInt(groupIds.size()) + 1);
    history.recordNote("loss of the majority of the groups " + lostIds);
    stopNodes();
    history.getLostTransactions().addLoss(describeLoss(backup, lostIds));
    recoverGroups(Map.of(survivor.getId(), lostIds));
  }

  /** A restore of volumes leaves no trace, so the nodes may serve before the recovery. */
  void restoreBackup(Backup backup, boolean restoresVolumes) {
    history.recordNote(
        "restore of the backup at %d ms, of volumes: %b"
            .formatted(backup.timeNanos / 1_000_000, restoresVolumes));
    List<Integer> lostIds = listGroupIds();
    stopNodes();
    scheduler.runFor(MAX_NETWORK_DELAY_MS); // No message of a lost group arrives after the restore.
    cluster.resetGroupCount(backup.getGroupCount());
    if (restoresVolumes) {
      backup.volumeRestores.forEach(Runnable::run);
    } else {
      cluster.getNodes().forEach(node -> node.getDisk().deleteAllFiles());
      backup.fileRestores.forEach(Runnable::run);
    }
    LostTransactions lostTransactions = history.getLostTransactions();
    if (restoresVolumes && scheduler.drawChance(0.5)) {
      Map<ResourceName, Long> endNanos = new HashMap<>();
      resourceNames.forEach(name -> endNanos.put(name, Long.MAX_VALUE));
      var unboundedLoss =
          new LostTransactions.Loss(
              Set.copyOf(lostIds), backup.decidedIds, backup.finishedIds, endNanos, Long.MAX_VALUE);
      lostTransactions.addLoss(unboundedLoss);
      cluster.getNodes().forEach(LogLoss::startNode);
      scheduler.runFor(scheduler.getRandom().nextInt(200, 900));
      stopNodes();
      lostTransactions.removeLoss(unboundedLoss);
    }
    lostTransactions.addLoss(describeLoss(backup, lostIds));
    Map<Integer, List<Integer>> groupIdsByNodeId = new TreeMap<>();
    for (int groupId : listGroupIds()) {
      int nodeId = scheduler.drawElement(backup.votersByGroupId.get(groupId)).getId();
      groupIdsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(groupId);
    }
    recoverGroups(groupIdsByNodeId);
  }

  /** The survivors start first, so that the old replicas reach them before they elect a leader. */
  private void recoverGroups(Map<Integer, List<Integer>> groupIdsByNodeId) {
    history.recordNote("forced recovery of " + groupIdsByNodeId);
    List<SimulatedNode> survivors =
        cluster.getNodes().stream()
            .filter(node -> groupIdsByNodeId.containsKey(node.getId()))
            .toList();
    survivors.forEach(
        node -> forceRecovery(node, groupIdsByNodeId.getOrDefault(node.getId(), List.of())));
    survivors.forEach(LogLoss::startNode);
    for (SimulatedNode node : cluster.getNodes()) {
      if (!survivors.contains(node)) {
        scheduler.runFor(SETTLING_MS);
        startNode(node);
      }
    }
  }

  /** The operator repeats a command that meets the failure of an fsync. */
  private static void forceRecovery(SimulatedNode node, List<Integer> groupIds) {
    try {
      node.forceRecovery(groupIds);
    } catch (UncheckedIOException failure) {
      if (!node.getDisk().isFailureExpected()) {
        throw failure;
      }
      node.crash(/* isPowerLoss= */ true);
      node.forceRecovery(groupIds);
    }
  }

  private void stopNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.crash(scheduler.drawChance(0.5));
      node.setLost(true);
    }
    scheduler.runFor(SETTLING_MS);
  }

  private static void startNode(SimulatedNode node) {
    node.setLost(false);
    node.start();
  }

  private LostTransactions.Loss describeLoss(Backup backup, List<Integer> groupIds) {
    Map<ResourceName, Long> endNanos = new HashMap<>();
    ownershipEndNanos.forEach(
        (ownership, timeNanos) -> {
          if (groupIds.contains(ownership.groupId) && timeNanos >= backup.timeNanos) {
            endNanos.merge(ownership.name, timeNanos, Math::max);
          }
        });
    return new LostTransactions.Loss(
        Set.copyOf(groupIds),
        backup.decidedIds,
        backup.finishedIds,
        endNanos,
        scheduler.getTimeNanos());
  }

  private void classifyTransactions(
      List<HostedGroup> leaders, Set<Long> decidedIds, Set<Long> finishedIds) {
    List<GroupInspector> inspectors =
        leaders.stream().map(group -> group.getCoordinator().getInspector()).toList();
    List<Long> ids = history.listTransactionIds();
    for (long id : ids) {
      GroupInspector home = inspectors.get(TransactionIds.getGroupId(id));
      if (home.getOutcome(id) == Outcome.COMMITTED || home.getOutcome(id) == Outcome.ROLLED_BACK) {
        decidedIds.add(id);
        if (home.findTransaction(id) == null) {
          finishedIds.add(id);
        }
      }
    }
    inspectors.stream()
        .flatMap(inspector -> inspector.findParticipations(ids).stream())
        .forEach(participation -> finishedIds.remove(participation.transactionId()));
    if (inspectors.stream()
        .anyMatch(
            inspector ->
                resourceNames.stream()
                    .anyMatch(name -> inspector.locateResource(name).isMoving()))) {
      finishedIds.clear(); // A frozen resource does not list its participations.
    }
  }

  private void sampleOwnerships() {
    listGroupIds().forEach(this::sampleGroupOwnerships);
    scheduler.schedule(SAMPLE_INTERVAL_NANOS, this::sampleOwnerships);
  }

  /** A group counts as an owner from the installation to the drop, and while it is down. */
  private void sampleGroupOwnerships(int groupId) {
    Optional<HostedGroup> leader = cluster.findLeadingGroup(groupId);
    if (sampledLeadersByGroupId.remove(groupId) instanceof HostedGroup previous
        && !leader.equals(Optional.of(previous))) {
      sampleFormerLeader(previous);
    }
    leader.ifPresent(group -> sampledLeadersByGroupId.put(groupId, group));
    for (ResourceName name : resourceNames) {
      Ownership ownership = new Ownership(groupId, name);
      boolean isOwner =
          leader
              .map(group -> group.getCoordinator().getInspector().locateResource(name))
              .map(location -> location.isMoving() || location.ownerGroupId() == groupId)
              .orElse(ownershipEndNanos.getOrDefault(ownership, 0L) >= scheduler.getTimeNanos());
      if (isOwner) {
        ownershipEndNanos.put(ownership, scheduler.getTimeNanos() + SAMPLE_INTERVAL_NANOS);
      }
    }
  }

  /** A leader can apply an installation, acknowledge it and step down in one event loop turn. */
  private void sampleFormerLeader(HostedGroup group) {
    ResourceLocations locations = group.getCoordinator().getState().getLocations();
    for (ResourceName name : resourceNames) {
      if (locations.getEpoch(name.computeId()) > 0 && !locations.hasLeft(name.computeId())) {
        ownershipEndNanos.put(
            new Ownership(group.getGroupId(), name),
            scheduler.getTimeNanos() + SAMPLE_INTERVAL_NANOS);
      }
    }
  }

  private List<List<SimulatedNode>> listVoters() {
    return listGroupIds().stream()
        .map(id -> cluster.findLeaderStatus(id).orElseThrow().membership().getVoters())
        .map(
            voters ->
                voters.stream().map(voter -> cluster.getNodes().get(voter.nodeId() - 1)).toList())
        .toList();
  }

  private List<Integer> listGroupIds() {
    return IntStream.range(0, cluster.getGroupCount()).boxed().toList();
  }

  private static long getAppliedIndex(HostedGroup group) {
    return group.getReplica().getStatus().appliedIndex();
  }
}
