package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.Role;
import dev.quorate.raft.message.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Sequences of forced recoveries from intact, wiped and restored disks, some of them abandoned.
 * Terms must rise, commits after a recovery must survive until the next, and no position from
 * before a recovery may halt the group.
 */
class RandomRecoveryTest {
  private static final int RECOVERY_COUNT = 4;
  private static final long MAX_CLOCK_ERROR_MS = 3_600_000;

  private final List<LogPosition> witnessedPositions = new ArrayList<>();
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private List<SimulatedNode> nodes;

  @Property(seed = "1", tries = 100, shrinking = ShrinkingMode.OFF)
  void recoveriesLoseOnlyWhatTheirSurvivorLacks(@ForAll long seed) {
    cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getInvariants().expectLoss();
    random = cluster.getRandom();
    nodes = new ArrayList<>(cluster.getNodes().subList(0, 3));
    nodes.forEach(SimulatedNode::saveBackup);
    witnessedPositions.clear();
    witnessedPositions.add(cluster.commitEntries(5));

    for (int count = 1; count <= RECOVERY_COUNT; count++) {
      // After a fast clock, a recovery from an older backup has a lower term.
      runRecovery(
          count == RECOVERY_COUNT ? random.nextLong(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS) : 0);
    }
  }

  private void runRecovery(long abandonedClockErrorMs) {
    nodes.forEach(this::stopWithDiskFault);
    Collections.shuffle(nodes, random);
    SimulatedNode survivor = nodes.getFirst();
    if (random.nextBoolean()) {
      nodes.getLast().forceRecovery(abandonedClockErrorMs);
    }
    survivor.forceRecovery();
    cluster.runFor(100);
    survivor.start();
    assertThat(cluster.commitEntries(1).term()).isGreaterThan(witnessedPositions.getLast().term());

    for (SimulatedNode returning : nodes.subList(1, 3)) {
      witnessedPositions.add(cluster.commitEntries(random.nextInt(1, 60)));
      long committedHash = cluster.waitForLeader().getStateMachine().getHash();
      returning.start();
      cluster.runFor(random.nextInt(300));
      restartRandomNode();
      waitUntilRunningNodesVote(survivor);
      cluster
          .getInvariants()
          .checkDescendant(cluster.waitForLeader().getStateMachine().getHash(), committedHash);
    }
    for (LogPosition position : witnessedPositions) {
      assertThat(
              cluster
                  .waitForLeader()
                  .getReplica()
                  .checkWitnessedPosition(position.term(), position.index()))
          .isTrue();
    }
  }

  private void stopWithDiskFault(SimulatedNode node) {
    node.losePower();
    switch (random.nextInt(4)) {
      case 0 -> node.wipeDisk();
      case 1 -> node.replaceFilesWithBackup();
      case 2 -> node.saveBackup();
      default -> {}
    }
  }

  private void restartRandomNode() {
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    if (node.isRunning()) {
      node.losePower();
      node.start();
    }
  }

  /** If two recoveries conflict, the operator chooses {@code survivor} again. */
  private void waitUntilRunningNodesVote(SimulatedNode survivor) {
    cluster.waitUntil(
        "all running nodes vote or the group halts",
        () -> survivor.hasRole(Role.HALTED) || addRunningNodes());
    if (survivor.hasRole(Role.HALTED)) {
      assertThat(survivor.getStatus().haltReason().orElseThrow())
          .contains("different forced recoveries");
      cluster.runFor(100);
      survivor.kill();
      survivor.forceRecovery();
      survivor.start();
      cluster.waitUntil("all running nodes vote", this::addRunningNodes);
    }
    cluster.runFor(1_000);
  }

  /** Returns whether all of them vote. An empty survivor knows no other member. */
  private boolean addRunningNodes() {
    SimulatedNode leader = cluster.findLeader().orElse(null);
    if (leader == null) {
      return false;
    }
    for (SimulatedNode node : nodes) {
      int nodeId = node.getId();
      boolean isVoter =
          node.getReplica() != null
              && leader
                  .getStatus()
                  .committedMembership()
                  .isVoter(nodeId, node.getStatus().incarnation());
      if (node.isRunning() && !isVoter) {
        leader.submit(replica -> replica.addMember(nodeId, SimulatedCluster.getAddress(nodeId)));
        return false;
      }
    }
    return true;
  }
}
