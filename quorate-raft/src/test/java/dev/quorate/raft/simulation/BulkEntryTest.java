package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large entry that other messages overtake. Node 1 leads, and needs node 2 for a commit. */
class BulkEntryTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startGroup(
          1, ClusterOptions.forFounders(3).withSettings(RaftSettings.DEFAULTS));
  private final List<Message> withheldMessages = new ArrayList<>();
  private final List<Message> rejections = new ArrayList<>();
  private ReplicaStatus initialStatus;

  @BeforeEach
  void proposeBulkEntryBetweenSmallOnes() {
    cluster.getNode(3).kill();
    initialStatus = cluster.getNode(1).getStatus();
    cluster.getNetwork().setFilter(this::filterMessage);
    cluster.proposeEntry(cluster.getNode(1), 100);
    cluster.proposeEntry(cluster.getNode(1), MessageBody.MIN_BULK_PAYLOAD_BYTES);
    cluster.proposeEntry(cluster.getNode(1), 100);
    cluster.runFor(1_000);
  }

  @Test
  void slowEntryIsSentOnceAndCausesNoElection() {
    assertThat(withheldMessages.size()).isOne();
    assertThat(withheldMessages.getFirst().body().isBulk()).isTrue();
    assertThat(rejections).isEmpty();

    cluster.getNode(2).receiveMessage(withheldMessages.getFirst());

    waitForCommitInSameTerm();
    assertThat(withheldMessages.size()).isOne();
  }

  @Test
  void lostEntryIsRepeated() {
    cluster.getNetwork().setFilter(_ -> true);

    waitForCommitInSameTerm();
  }

  private void waitForCommitInSameTerm() {
    SimulatedNode leader = cluster.getNode(1);
    cluster.waitUntil(
        "all entries are applied",
        () -> leader.getStatus().appliedIndex() >= initialStatus.lastIndex() + 3);
    assertThat(leader.getStatus().term()).isEqualTo(initialStatus.term());
  }

  private boolean filterMessage(Message message) {
    if (message.body() instanceof AppendRejection) {
      rejections.add(message);
    }
    boolean isWithheld =
        message.recipientNodeId() == 2
            && message.body() instanceof AppendRequest request
            && MessageBody.isBulkBatch(request.entries());
    if (isWithheld) {
      withheldMessages.add(message);
    }
    return !isWithheld;
  }
}
