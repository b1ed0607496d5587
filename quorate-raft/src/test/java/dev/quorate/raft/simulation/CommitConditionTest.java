package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.CommitCondition;
import dev.quorate.raft.Replica;
import org.junit.jupiter.api.Test;

/** A follower meets a commit condition only if a quorum has synced the entry. Node 1 leads. */
class CommitConditionTest {
  private final SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
  private final Replica leader = cluster.waitForLeader().getReplica();

  @Test
  void conditionNeedsTheSyncsOfBothReplicasButNoResponse() {
    cluster.getNode(3).kill();
    cluster.getNode(1).setFsyncDelayMs(20, 20);
    cluster.getNode(2).setFsyncDelayMs(60, 60);
    cluster.getNetwork().blockLink(2, 1);
    long index = appendEntry();

    assertThat(leader.createCommitCondition(2, index)).isNull();
    cluster.runFor(30);
    CommitCondition condition = leader.createCommitCondition(2, index);
    assertThat(isMetByFollower(condition)).isFalse();
    cluster.runFor(100);

    assertThat(isMetByFollower(condition)).isTrue();
    assertThat(cluster.getNode(1).getStatus().commitIndex()).isLessThan(index);
  }

  @Test
  void entryOfALaterTermDoesNotMeetIt() {
    cluster.isolateNode(1);
    long index = appendEntry();
    CommitCondition condition = leader.createCommitCondition(2, index);
    CommitCondition otherCondition = leader.createCommitCondition(3, index);
    cluster.runFor(2_000);

    assertThat(cluster.commitEntries(2).index()).isGreaterThan(index);
    assertThat(isMetByFollower(condition)).isFalse();
    assertThat(cluster.getNode(3).getReplica().meetsCommitCondition(otherCondition)).isFalse();
  }

  @Test
  void anotherIncarnationDoesNotMeetIt() {
    CommitCondition condition = leader.createCommitCondition(2, appendEntry());
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    cluster.getNode(2).start();

    assertThat(cluster.waitForConvergence().term()).isEqualTo(condition.term());
    assertThat(isMetByFollower(condition)).isFalse();
  }

  @Test
  void groupOfFiveHasNoCondition() {
    SimulatedCluster largeCluster = SimulatedCluster.startGroup(1, 5);
    long index = largeCluster.commitEntries(1).index();
    largeCluster.runFor(100);

    assertThat(largeCluster.waitForLeader().getReplica().createCommitCondition(2, index)).isNull();
  }

  private long appendEntry() {
    cluster.proposeEntry(cluster.getNode(1), 10);
    cluster.runFor(10);
    return cluster.getNode(1).getStatus().lastIndex();
  }

  private boolean isMetByFollower(CommitCondition condition) {
    return cluster.getNode(2).getReplica().meetsCommitCondition(condition);
  }
}
