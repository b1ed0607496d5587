package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.LogPosition;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Replicas that return with an empty, damaged or old disk. Node 1 leads at the start. */
@PropertyDefaults(tries = 60, shrinking = ShrinkingMode.OFF)
class RecoveryTest {
  @SuppressWarnings("ImmutableEnumChecker") // The method references have no state.
  enum DiskFault {
    WIPED(SimulatedNode::wipeDisk),
    REINITIALIZED(SimulatedNode::reinitializeDisk),
    REPLACED(SimulatedNode::replaceFilesWithBackup),
    OVERWRITTEN_IN_PLACE(SimulatedNode::overwriteFilesWithBackup),
    RESTORED_AT_BLOCK_LEVEL(SimulatedNode::replaceFilesWithBackup),
    DAMAGED_LOG(node -> node.damageFiles(".segment")),
    DAMAGED_SNAPSHOT(node -> node.damageFiles(".snapshot"));

    final Consumer<SimulatedNode> action;

    DiskFault(Consumer<SimulatedNode> action) {
      this.action = action;
    }
  }

  /** Textbook Raft lets nodes 2 and 3 elect a leader here, and loses the committed entries. */
  @Property(seed = "1")
  void replicaThatLostCommittedEntriesFormsNoMajority(@ForAll long seed, @ForAll DiskFault fault) {
    SimulatedCluster cluster = startGroupWithBackups(seed, 3, fault);
    LogPosition committed = commitWithoutNode3AndStop(cluster);

    fault.action.accept(cluster.getNode(2));
    cluster.getNode(2).start();
    cluster.getNode(3).start();
    cluster.runFor(5_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(cluster.getNode(2).getStatus().role()).isEqualTo(Role.RECOVERING);
    cluster.getNode(1).start();
    assertThat(cluster.waitForConvergence().appliedIndex()).isGreaterThan(committed.index());
  }

  @Property(seed = "2")
  void restartedReplicaFormsMajorityWithOnePeer(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    LogPosition committed = commitWithoutNode3AndStop(cluster);

    cluster.getNode(2).start();
    cluster.getNode(3).start();

    assertThat(cluster.waitUntil("a leader serves", () -> cluster.findLeader().isPresent()))
        .isLessThan(1_000);
    assertThat(cluster.commitEntries(1).index()).isGreaterThan(committed.index());
  }

  @Property(seed = "3")
  void replicaRecoversUnderLoadWithoutElection(@ForAll long seed, @ForAll DiskFault fault) {
    SimulatedCluster cluster = startGroupWithBackups(seed, 3, fault);
    ReplicaStatus before = cluster.getNode(2).getStatus();
    cluster.startLoad(5, 100);

    cluster.getNode(2).losePower();
    fault.action.accept(cluster.getNode(2));
    cluster.getNode(2).start();
    cluster.runFor(1_000);

    ReplicaStatus after = cluster.getNode(2).getStatus();
    assertThat(after.role()).isEqualTo(Role.FOLLOWER);
    assertThat(after.term()).isEqualTo(before.term());
    assertThat(after.incarnation()).isNotEqualTo(before.incarnation());
  }

  @Property(seed = "4")
  void leaderDoesNotCommitWithRecoveringReplicaAlone(@ForAll long seed, @ForAll DiskFault fault) {
    SimulatedCluster cluster = startGroupWithBackups(seed, 3, fault);
    cluster.getNode(3).kill();
    cluster.getNode(2).kill();
    long historyLength = cluster.getInvariants().getHistoryLength();

    fault.action.accept(cluster.getNode(2));
    cluster.getNode(2).start();
    cluster.startLoad(5, 100);
    cluster.runFor(3_000);

    assertThat(cluster.getInvariants().getHistoryLength()).isEqualTo(historyLength);
    assertThat(cluster.findLeader()).isEmpty();
  }

  /** That change could not commit, and would exclude the previous disk if it returned. */
  @Property(seed = "4")
  void leaderWithoutAQuorumKeepsTheVoteOfALostDisk(@ForAll long seed) {
    SimulatedCluster cluster = SimulatedCluster.startGroup(seed, 3);
    cluster.commitEntries(1);
    cluster.getNode(3).kill();
    cluster.runFor(3_000);

    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    cluster.getNode(2).start();
    cluster.runFor(3_000);

    assertThat(cluster.getNode(1).getStatus().membership().getVoters()).hasSize(3);
    cluster.getNode(3).start();
    assertThat(cluster.waitForConvergence().membership().getVoters()).hasSize(3);
  }

  @Property(seed = "5")
  void groupOfFiveRecoversTwoReplicas(@ForAll long seed, @ForAll DiskFault fault) {
    SimulatedCluster cluster = startGroupWithBackups(seed, 5, fault);

    for (SimulatedNode node : List.of(cluster.getNode(1), cluster.getNode(2))) {
      node.losePower();
      fault.action.accept(node);
      node.start();
    }

    assertThat(cluster.waitForConvergence().membership().getVoters()).hasSize(5);
  }

  @Property(seed = "6", tries = 10)
  void supersededIncarnationDoesNotVoteAgain(@ForAll long seed) {
    SimulatedCluster cluster = startGroupWithBackups(seed, 3, DiskFault.RESTORED_AT_BLOCK_LEVEL);
    SimulatedNode node = cluster.getNode(2);
    long firstIncarnation = node.getStatus().incarnation();
    node.kill();
    node.wipeDisk();
    node.start();
    cluster.runFor(1_000);
    cluster.waitForConvergence();

    node.kill();
    node.replaceFilesWithBackup();
    node.start();
    cluster.runFor(1_000);

    cluster.waitForConvergence();
    assertThat(node.getStatus().incarnation()).isNotEqualTo(firstIncarnation);
  }

  /** Saves a backup of every disk, and then continues for long enough that it is outdated. */
  static SimulatedCluster startGroupWithBackups(long seed, int founderCount, DiskFault fault) {
    ClusterOptions options = ClusterOptions.forFounders(founderCount);
    SimulatedCluster cluster =
        SimulatedCluster.startGroup(
            seed,
            fault == DiskFault.RESTORED_AT_BLOCK_LEVEL ? options.withHiddenRestores() : options);
    // Storage must detect a copied backup by itself, even if no peer has seen a later state.
    boolean needsWitness = fault == DiskFault.RESTORED_AT_BLOCK_LEVEL;
    if (needsWitness) {
      cluster.getNodes().forEach(SimulatedNode::saveBackup);
    }
    cluster.commitEntries(60);
    cluster.runFor(1_200);
    if (!needsWitness) {
      cluster.getNodes().forEach(SimulatedNode::saveBackup);
      cluster.commitEntries(1);
      cluster.runFor(10);
    }
    return cluster;
  }

  static LogPosition commitWithoutNode3AndStop(SimulatedCluster cluster) {
    cluster.getNode(3).losePower();
    LogPosition committed = cluster.commitEntries(5);
    cluster.getNode(1).losePower();
    cluster.getNode(2).losePower();
    return committed;
  }
}
