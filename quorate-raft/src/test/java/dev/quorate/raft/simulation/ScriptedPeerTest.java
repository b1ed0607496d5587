package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.VoteKind;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import dev.quorate.raft.storage.LogEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Rules whose violation needs an interleaving too rare for random runs. The test plays node 2 for
 * node 1, which is a candidate with one uncommitted entry from the term that it led.
 */
class ScriptedPeerTest {
  private static final long PEER_INCARNATION = 1;
  private static final long OTHER_INCARNATION = 77;

  private final SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
  private final SimulatedNode node = cluster.getNode(1);
  private LogPosition uncommitted;

  @BeforeEach
  void startElection() {
    cluster.getNode(2).kill();
    cluster.getNode(3).kill();
    cluster.proposeEntry(node, 10);
    cluster.waitUntil("node 1 asks for pre-votes", () -> node.hasRole(Role.CANDIDATE));
    uncommitted = new LogPosition(node.getStatus().term(), node.getStatus().lastIndex());
    grantVote(VoteKind.PRE_VOTE, PEER_INCARNATION, uncommitted);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithOneOfCurrentTerm() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, uncommitted);

    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index()));
    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() - 1);
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1));
    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() + 1);
  }

  @Test
  void membershipDoesNotChangeBeforeEntryOfCurrentTermCommits() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, uncommitted);

    node.getReplica().addMember(4, ByteString.EMPTY);
    assertThat(node.getStatus().membership().members()).hasSize(3);
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1));
    node.getReplica().addMember(4, ByteString.EMPTY);
    assertThat(node.getStatus().membership().members()).hasSize(4);
  }

  @Test
  void voteForAnotherLogOrFromAnotherIncarnationDoesNotCount() {
    LogPosition longer = new LogPosition(uncommitted.term(), uncommitted.index() + 1);

    grantVote(VoteKind.ELECTION, PEER_INCARNATION, longer);
    grantVote(VoteKind.ELECTION, OTHER_INCARNATION, uncommitted);
    assertThat(node.getStatus().role()).isEqualTo(Role.CANDIDATE);
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, uncommitted);
    assertThat(node.getStatus().role()).isEqualTo(Role.LEADER);
  }

  @Test
  void delayedResponseOfLostIncarnationDoesNotCount() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, uncommitted);

    deliverMessage(OTHER_INCARNATION, new AppendResponse(2, 0));
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1));

    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() - 1);
  }

  @Test
  void secondLeaderOfOneTermHaltsGroup() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, uncommitted);
    cluster.getInvariants().expectLoss();
    LogEntry entry =
        new LogEntry(uncommitted.index() + 1, uncommitted.term() + 1, 0, 0, new byte[0]);

    deliverMessage(
        PEER_INCARNATION, new AppendRequest(1, 0, uncommitted, List.of(entry), 0, 0, List.of()));

    assertThat(node.getStatus().haltReason()).get().asString().contains("second leader");
  }

  private void grantVote(VoteKind kind, long incarnation, LogPosition position) {
    deliverMessage(
        incarnation, new VoteResponse(kind, true, node.getStatus().term(), position, 0, 0));
  }

  private void deliverMessage(long incarnation, MessageBody body) {
    ReplicaStatus status = node.getStatus();
    node.receiveMessage(
        new Message(0, 2, 1, incarnation, 0, status.term(), Acknowledgement.NONE, body),
        cluster.getScheduler().getNowMs());
    cluster.runFor(5);
  }
}
