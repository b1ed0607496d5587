package dev.quorate.raft.simulation;

import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.Replica;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.simulation.SimulatedNetwork.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One seeded run: clients and random faults, then a fault-free phase in which the group must
 * converge. Each seed enables a different subset of the faults, which reaches states that a uniform
 * mix does not.
 */
final class RandomFaultRun {
  private static final int FAULT_PHASE_MS = 15_000;
  private static final int[] FOUNDER_COUNTS = {1, 3, 3, 3, 5, 5};

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<Runnable> faults = new ArrayList<>();
  private final int meanFaultGapMs;
  private final int meanRequestGapMs;

  /** Whether a majority of disks may be lost. The group may then stop, but must stay consistent. */
  private final boolean allowsMajorityLoss;

  private LogPosition witnessedPosition = new LogPosition(0, 0);
  private boolean hasLostMajority;
  private boolean isFaultPhase = true;

  RandomFaultRun(long seed) {
    int founderCount = FOUNDER_COUNTS[Math.floorMod(seed, FOUNDER_COUNTS.length)];
    int paddingBytes = seed % 5 == 0 ? 20_000 : 0;
    cluster =
        new SimulatedCluster(
            seed, ClusterOptions.forFounders(founderCount).withSnapshotPadding(paddingBytes));
    scheduler = cluster.getScheduler();
    random = cluster.getRandom();
    meanFaultGapMs = 20 << random.nextInt(6);
    meanRequestGapMs = 4 << random.nextInt(6);
    allowsMajorityLoss = random.nextInt(5) == 0;
    List<Runnable> allFaults =
        List.of(
            this::crashNode,
            this::crashLeader,
            this::crashAllNodes,
            this::pauseNode,
            this::splitNetwork,
            this::isolateLeader,
            this::changeNetworkConditions,
            this::changeDiskSpeed,
            this::loseDisk,
            this::loseDisk,
            this::changeMembership,
            this::transferLeadership);
    faults.add(cluster.getNetwork()::unblockLinks);
    allFaults.stream().filter(_ -> random.nextInt(3) > 0).forEach(faults::add);
  }

  /** Returns a digest of the run, and throws {@link AssertionError} if an invariant fails. */
  long runToEnd() {
    repeatAction(meanFaultGapMs, () -> faults.get(random.nextInt(faults.size())).run());
    repeatAction(meanRequestGapMs, this::sendClientRequests);
    cluster.runFor(FAULT_PHASE_MS);

    isFaultPhase = false;
    cluster.getNetwork().unblockLinks();
    cluster.getNetwork().setConditions(Conditions.RELIABLE);
    cluster.getNodes().forEach(node -> node.setFsyncDelayMs(0, 1));
    cluster.runFor(3_000);
    if (!hasLostMajority && cluster.getNodes().stream().noneMatch(this::isPromotingLostLearner)) {
      cluster.waitForConvergence();
      cluster.commitEntries(1);
      cluster.waitForConvergence();
    }
    return cluster.getNetwork().getMessageCount() * 31 + cluster.getInvariants().getHistoryLength();
  }

  private void repeatAction(int meanGapMs, Runnable action) {
    scheduler.schedule(
        random.nextInt(2 * meanGapMs),
        () -> {
          if (isFaultPhase) {
            action.run();
            repeatAction(meanGapMs, action);
          }
        });
  }

  /** Replaced leaders get requests too. */
  private void sendClientRequests() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getReplica() != null && node.getReplica().isLeading()) {
        switch (random.nextInt(8)) {
          case 0, 1 -> node.submit(replica -> readLinearizably(node, replica));
          case 2 -> node.submit(this::presentWitnessedPosition);
          case 3 -> cluster.proposeEntry(node, random.nextInt(3_000));
          default -> cluster.proposeEntry(node, random.nextInt(200));
        }
      }
    }
  }

  private void readLinearizably(SimulatedNode node, Replica replica) {
    if (replica.isLeading()) {
      Invariants invariants = cluster.getInvariants();
      long requiredIndex = invariants.getHistoryLength();
      replica.runLinearizableRead(
          () ->
              invariants.checkLinearizableRead(
                  node.getId(), requiredIndex, replica.getAppliedIndex()));
    }
  }

  private void presentWitnessedPosition(Replica replica) {
    if (replica.isLeading()
        && replica.checkWitnessedPosition(witnessedPosition.term(), witnessedPosition.index())) {
      witnessedPosition = new LogPosition(replica.getTerm(), replica.getAppliedIndex());
    }
  }

  private void crashNode() {
    restartLater(drawNode(), drawDowntimeMs());
  }

  private void crashLeader() {
    cluster.findLeader().ifPresent(leader -> restartLater(leader, drawDowntimeMs()));
  }

  private void crashAllNodes() {
    if (random.nextInt(4) == 0) {
      int downtimeMs = drawDowntimeMs();
      cluster.getNodes().forEach(node -> restartLater(node, downtimeMs + random.nextInt(300)));
    }
  }

  private void restartLater(SimulatedNode node, int downtimeMs) {
    if (!node.isRunning()) {
      return;
    }
    if (random.nextBoolean()) {
      node.losePower();
    } else {
      node.kill();
      cluster.reportDisconnection(node.getId());
    }
    if (random.nextInt(4) == 0) {
      node.saveBackup();
    }
    scheduler.schedule(downtimeMs, node::start);
  }

  private void pauseNode() {
    drawNode().pauseFor(drawDowntimeMs());
  }

  private void splitNetwork() {
    cluster.getNetwork().unblockLinks();
    boolean isOneWay = random.nextBoolean();
    int sideMask = random.nextInt(1 << (cluster.getNodes().size() + 1));
    for (SimulatedNode sender : cluster.getNodes()) {
      for (SimulatedNode recipient : cluster.getNodes()) {
        boolean crossesSplit =
            (sideMask >> sender.getId() & 1) != (sideMask >> recipient.getId() & 1);
        if (isOneWay ? random.nextInt(4) == 0 : crossesSplit) {
          cluster.getNetwork().blockLink(sender.getId(), recipient.getId());
        }
      }
    }
  }

  private void isolateLeader() {
    cluster.getNetwork().unblockLinks();
    cluster.findLeader().ifPresent(leader -> cluster.isolateNode(leader.getId()));
  }

  private void changeNetworkConditions() {
    cluster
        .getNetwork()
        .setConditions(
            new Conditions(
                random.nextInt(1 << random.nextInt(7)),
                drawProbability(),
                drawProbability(),
                drawProbability()));
  }

  private void changeDiskSpeed() {
    drawNode().setFsyncDelayMs(0, 1 << random.nextInt(11));
  }

  private void loseDisk() {
    SimulatedNode node = drawNode();
    boolean isTolerated = areAllVotersIntact();
    if (!node.isRunning() || !(isTolerated || allowsMajorityLoss)) {
      return;
    }
    hasLostMajority |= !isTolerated;
    node.losePower();
    switch (random.nextInt(node.hasBackup() ? 3 : 1)) {
      case 0 -> node.wipeDisk();
      case 1 -> node.replaceFilesWithBackup();
      default -> node.overwriteFilesWithBackup();
    }
    scheduler.schedule(drawDowntimeMs(), node::start);
  }

  private boolean areAllVotersIntact() {
    return cluster
        .findLeader()
        .map(SimulatedNode::getStatus)
        .filter(status -> status.appliedIndex() == cluster.getInvariants().getHistoryLength())
        .filter(status -> status.membership().equals(status.committedMembership()))
        .map(status -> status.membership().getVoters())
        .filter(voters -> voters.size() >= 3)
        .filter(
            voters ->
                voters.stream().allMatch(voter -> cluster.getNode(voter.nodeId()).holdsVote(voter)))
        .isPresent();
  }

  /**
   * A learner and a voter that lose their disks together are tolerated, unless the learner's last
   * response is in flight. The leader then promotes it, and two of four voters are lost.
   *
   * <p>Only an intact voter's log makes that final: it needs three votes itself, and denies its
   * vote to a shorter log. The entry in any other log can be overwritten.
   */
  private boolean isPromotingLostLearner(SimulatedNode node) {
    if (node.getReplica() == null) {
      return false;
    }
    List<Member> voters = node.getStatus().membership().getVoters();
    List<Member> committedVoters = node.getStatus().committedMembership().getVoters();
    List<Member> lostVoters = voters.stream().filter(this::isLost).toList();
    return voters.size() == 4
        && committedVoters.size() == 3
        && lostVoters.size() == 2
        && !committedVoters.containsAll(lostVoters)
        && committedVoters.stream()
            .anyMatch(voter -> voter.nodeId() == node.getId() && !isLost(voter));
  }

  private boolean isLost(Member voter) {
    SimulatedNode node = cluster.getNode(voter.nodeId());
    return node.getReplica() == null || node.getStatus().incarnation() != voter.voterIncarnation();
  }

  private void changeMembership() {
    int nodeId = drawNode().getId();
    for (SimulatedNode node : cluster.getNodes()) {
      node.submit(
          replica -> {
            Membership membership = replica.getStatus().membership();
            if (membership.findMember(nodeId).isEmpty()) {
              replica.addMember(nodeId, SimulatedCluster.getAddress(nodeId));
            } else if (membership.getVoters().size() > 3 || allowsMajorityLoss) {
              hasLostMajority |= membership.getVoters().size() <= 3;
              replica.removeMember(nodeId);
            }
          });
    }
  }

  private void transferLeadership() {
    int targetNodeId = random.nextBoolean() ? 0 : drawNode().getId();
    cluster
        .getNodes()
        .forEach(node -> node.submit(replica -> replica.transferLeadership(targetNodeId)));
  }

  private SimulatedNode drawNode() {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
  }

  private int drawDowntimeMs() {
    return random.nextInt(2 << random.nextInt(11));
  }

  private double drawProbability() {
    return random.nextBoolean() ? 0 : random.nextDouble(0.25);
  }
}
