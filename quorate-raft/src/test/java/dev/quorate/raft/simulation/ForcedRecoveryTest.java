package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.StorageException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Groups that have lost committed entries: how they halt, and how an operator restarts them. */
@PropertyDefaults(tries = 10, shrinking = ShrinkingMode.OFF)
class ForcedRecoveryTest {
  @Property(seed = "1")
  void witnessedIndexHaltsGroupUntilForcedRecovery(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithBackups(seed);
    LogPosition lost = cluster.commitEntries(20);
    restoreNodes(cluster, getFounders(cluster));

    assertThat(presentPosition(cluster, lost)).isFalse();
    waitUntilAllHalt(cluster);
    getFounders(cluster).forEach(SimulatedNode::losePower);
    getFounders(cluster).forEach(SimulatedNode::start);
    cluster.runFor(2_000);
    assertThat(getFounders(cluster)).allMatch(node -> node.hasRole(Role.HALTED));

    cluster.getNode(2).kill();
    cluster.getNode(2).forceRecovery();
    cluster.getNode(2).start();
    assertThat(cluster.waitForConvergence().membership().getVoters()).hasSize(3);
    assertThat(presentPosition(cluster, lost)).isTrue();
  }

  @Property(seed = "2")
  void witnessedTermHaltsGroup(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithBackups(seed);
    for (int count = 0; count < 5; count++) {
      cluster.waitForLeader().submit(replica -> replica.transferLeadership(0));
      cluster.runFor(200);
    }
    long lostTerm = cluster.commitEntries(1).term();
    restoreNodes(cluster, getFounders(cluster));

    assertThat(presentPosition(cluster, new LogPosition(lostTerm, 0))).isFalse();
    waitUntilAllHalt(cluster);
  }

  @Property(seed = "3")
  void witnessedTermDoesNotHaltReplacedLeader(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.isolateNode(1);
    cluster.waitUntil(
        "another node leads",
        () -> cluster.getNode(2).isLeading() || cluster.getNode(3).isLeading());
    LogPosition position = cluster.commitEntries(1);

    assertThat(
            cluster
                .getNode(1)
                .getReplica()
                .checkWitnessedPosition(position.term(), position.index()))
        .isFalse();
    cluster.getNetwork().unblockLinks();

    assertThat(cluster.waitForConvergence().term()).isEqualTo(position.term());
  }

  @Property(seed = "4")
  void replicaWithContradictedCommittedEntriesHaltsGroup(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithBackups(seed);
    cluster.commitEntries(20);
    cluster.runFor(1_000);
    restoreNodes(cluster, getFounders(cluster).subList(1, 3));
    cluster.commitEntries(30);

    cluster.getNode(1).start();

    waitUntilAllHalt(cluster);
  }

  @Property(seed = "5")
  void survivorKeepsItsEntriesAndOldMembersRejoin(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    ReplicaStatus survived = cluster.getNode(3).getStatus();
    long survivedTimeMs = cluster.getInvariants().getTimeMs(survived.appliedIndex());
    RecoveryTest.commitWithoutNode3AndStop(cluster);
    cluster.getInvariants().expectLoss();

    cluster.getNode(3).forceRecovery();
    cluster.getNode(3).start();
    LogPosition position = cluster.commitEntries(10);

    assertThat(position.term()).isGreaterThan(survived.term() + (1 << 16));
    assertThat(position.index()).isEqualTo(survived.lastIndex() + 2 + 10);
    assertThat(cluster.getNode(3).getReplica().getTimeMs())
        .isGreaterThan(survivedTimeMs + (1L << 32));
    cluster.getNode(1).start();
    cluster.getNode(2).start();
    assertThat(cluster.waitForConvergence().membership().getVoters()).hasSize(3);
  }

  @Property(seed = "6")
  void recoveryOnTwoSurvivorsEndsInOneGroup(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getInvariants().expectLoss();

    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.getNode(1).forceRecovery();
    cluster.getNode(2).forceRecovery();
    getFounders(cluster).forEach(SimulatedNode::start);

    assertThat(cluster.waitForConvergence().membership().getVoters()).hasSize(3);
  }

  @Property(seed = "7")
  void abandonedRecoveryYieldsToLaterOne(@ForAll long seed) {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(seed, 0);
    LogPosition committed = cluster.commitEntries(10);

    cluster.getNode(3).start();
    cluster.runFor(2_000);

    assertThat(cluster.waitForConvergence().lastIndex()).isGreaterThanOrEqualTo(committed.index());
  }

  @Property(seed = "8")
  void abandonedRecoveryWithFastClockHaltsUntilOperatorChooses(@ForAll long seed) {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(seed, 3_600_000);
    LogPosition committed = cluster.commitEntries(10);

    cluster.getNode(3).start();
    waitUntilAllHalt(cluster);
    cluster.getNode(2).kill();
    cluster.getNode(2).forceRecovery();
    cluster.getNode(2).start();

    assertThat(cluster.waitForConvergence().lastIndex()).isGreaterThan(committed.index());
  }

  @Property(seed = "9")
  void supersededLogIsArchived(@ForAll long seed) throws StorageException {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.getNode(3).kill();
    LogPosition committed = cluster.commitEntries(100);
    cluster.getInvariants().expectLoss();

    cluster.getNode(3).forceRecovery();
    cluster.getNode(3).start();
    cluster.runFor(1_000);
    cluster.waitForConvergence();

    for (SimulatedNode node : getFounders(cluster).subList(0, 2)) {
      node.losePower();
      RecoveredState archived = node.readArchive();
      assertThat(archived.snapshot().index() + archived.entries().size())
          .isEqualTo(committed.index());
    }
  }

  @Property(seed = "10")
  void laterRecoveryHaltsServingSurvivorUntilOperatorChooses(
      @ForAll long seed, @ForAll boolean keepsServingSurvivor) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.getInvariants().expectLoss();
    cluster.getNode(3).forceRecovery();
    cluster.runFor(100);
    cluster.getNode(1).forceRecovery();
    cluster.getNode(3).start();
    LogPosition committed = cluster.commitEntries(100);
    cluster.getNode(3).losePower();

    cluster.getNode(3).start();
    cluster.getNode(1).start();
    cluster.runFor(2_000);

    assertThat(cluster.getNode(1).getStatus().role()).isEqualTo(Role.HALTED);
    assertThat(cluster.getNode(3).getStatus().role()).isEqualTo(Role.HALTED);
    SimulatedNode chosen = cluster.getNode(keepsServingSurvivor ? 3 : 1);
    chosen.kill();
    chosen.forceRecovery();
    chosen.start();
    cluster.getNode(2).start();
    ReplicaStatus converged = cluster.waitForConvergence();
    assertThat(converged.membership().getVoters()).hasSize(3);
    assertThat(converged.lastIndex() > committed.index()).isEqualTo(keepsServingSurvivor);
  }

  /** No message shows that node 3 served after the recovery on node 1, and not before it. */
  @Test
  void survivorThatServedAfterConfirmedRecoveryArchivesItsLog() throws StorageException {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(1, -1_000);
    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::kill);
    cluster.runFor(100);
    cluster.getNode(3).start();
    LogPosition committed = cluster.commitEntries(10);

    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::start);
    cluster.runFor(5_000);

    cluster.waitForConvergence();
    cluster.getNode(3).losePower();
    RecoveredState archived = cluster.getNode(3).readArchive();
    assertThat(archived.snapshot().index() + archived.entries().size())
        .isGreaterThanOrEqualTo(committed.index());
  }

  /** A database that has seen the term of the earlier recovery refuses a lower one. */
  @Test
  void laterRecoveryHasALowerTermThanOneWithAFastClock() {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(1, 3_600_000);
    long laterTerm = cluster.waitForLeader().getStatus().term();
    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::kill);
    cluster.runFor(100);

    cluster.getNode(3).start();

    assertThat(laterTerm).isLessThan(cluster.waitForLeader().getStatus().term());
  }

  /** Nodes 1 and 2 have the same input as if node 3 had only crashed. */
  @Test
  void oldMajorityServesUntilItReachesTheRecoveredNode() {
    SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.getInvariants().expectLoss();
    cluster.getNode(3).forceRecovery();

    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::start);
    cluster.runFor(5_000);

    long oldTerm = cluster.findLeader().orElseThrow().getStatus().term();

    cluster.getNode(3).start();
    long recoveredTerm = cluster.getNode(3).getStatus().term();
    cluster.runFor(5_000);

    assertThat(recoveredTerm).isGreaterThan(oldTerm);
    assertThat(getFounders(cluster)).allMatch(node -> node.getStatus().term() >= recoveredTerm);
  }

  /** The leader promotes node 4 on responses whose senders have lost their disks. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void lossOfALearnerAndAVoterDuringAPromotionNeedsNoRecovery() {
    SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
    SimulatedNode leader = cluster.getNode(1);
    leader.submit(replica -> replica.addMember(4, SimulatedCluster.getAddress(4)));
    cluster
        .getNetwork()
        .setFilter(
            message ->
                message.recipientNodeId() < 3
                    || leader.getStatus().membership().getVoters().size() == 3);
    cluster.runFor(200);
    for (SimulatedNode node : List.of(cluster.getNode(3), cluster.getNode(4))) {
      node.losePower();
      node.wipeDisk();
      node.start();
    }

    cluster.getNetwork().setFilter(_ -> true);
    cluster.runFor(10_000);

    assertThat(cluster.findLeader()).isPresent();
  }

  /** Node 2 has the files of a power loss before the commit, after which it must vote. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void oneRestoredVolumeLosesNoCommittedEntry() {
    SimulatedCluster cluster = startGroupWithBackups(1);
    cluster.getNode(3).kill();
    LogPosition position = cluster.commitEntries(20);
    cluster.getInvariants().expectLoss();
    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::kill);
    cluster.runFor(100);
    cluster.getNode(2).replaceFilesWithBackup();
    getFounders(cluster).subList(1, 3).forEach(SimulatedNode::start);

    cluster.runFor(10_000);

    assertThat(cluster.findLeader().stream())
        .allMatch(leader -> leader.getStatus().appliedIndex() >= position.index());
  }

  /** See journal/decisions/consensus/limits-of-recovery.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void oldMajorityElectsNoLeaderAfterAForcedRecovery() {
    SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.getInvariants().expectLoss();
    cluster.getNode(3).forceRecovery();

    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::start);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void survivorOfAnAbandonedRecoveryElectsNoLeader() {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(1, -1_000);
    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::kill);

    cluster.getNode(3).start();
    cluster.runFor(5_000);

    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void laterRecoveryHasAHigherTermThanOneWithAFastClock() {
    SimulatedCluster cluster = recoverAfterAbandonedRecovery(1, 3_600_000);
    long laterTerm = cluster.waitForLeader().getStatus().term();
    getFounders(cluster).subList(0, 2).forEach(SimulatedNode::kill);
    cluster.runFor(100);

    cluster.getNode(3).start();

    assertThat(laterTerm).isGreaterThan(cluster.waitForLeader().getStatus().term());
  }

  /** Recovers on node 3, which stays down, and then on node 1, which node 2 joins as a voter. */
  private static SimulatedCluster recoverAfterAbandonedRecovery(long seed, long clockErrorMs) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.getInvariants().expectLoss();
    cluster.getNode(3).forceRecovery(clockErrorMs);
    cluster.getNode(1).forceRecovery();
    cluster.getNode(1).start();
    cluster.getNode(2).start();
    cluster.runFor(3_000);
    assertThat(cluster.waitForLeader().getStatus().membership().getVoters()).hasSize(2);
    return cluster;
  }

  private static SimulatedCluster startGroupWithBackups(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(seed, ClusterOptions.forFounders(3).withHiddenRestores());
    cluster.getNodes().forEach(SimulatedNode::saveBackup);
    return cluster;
  }

  private static List<SimulatedNode> getFounders(SimulatedCluster cluster) {
    return cluster.getNodes().subList(0, 3);
  }

  /** Starts only {@code nodes}, once no message in flight can reveal that they are outdated. */
  private static void restoreNodes(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    cluster.getInvariants().expectLoss();
    getFounders(cluster).forEach(SimulatedNode::kill);
    cluster.runFor(100);
    nodes.forEach(SimulatedNode::replaceFilesWithBackup);
    nodes.forEach(SimulatedNode::start);
  }

  private static boolean presentPosition(SimulatedCluster cluster, LogPosition position) {
    return cluster
        .waitForLeader()
        .getReplica()
        .checkWitnessedPosition(position.term(), position.index());
  }

  private static void waitUntilAllHalt(SimulatedCluster cluster) {
    cluster.waitUntil(
        "all replicas halt",
        () -> getFounders(cluster).stream().allMatch(node -> node.hasRole(Role.HALTED)));
    cluster.runFor(100);
  }
}
