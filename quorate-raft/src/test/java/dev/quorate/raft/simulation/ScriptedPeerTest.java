package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.ClockOffset;
import dev.quorate.raft.message.LocalTime;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.VoteKind;
import dev.quorate.raft.message.MessageBody.VoteRequest;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import dev.quorate.raft.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Rules whose violation needs an interleaving too rare for random runs. The test plays the peers of
 * node 1, which is a candidate with one uncommitted entry from the term that it led.
 */
class ScriptedPeerTest {
  private static final long PEER_INCARNATION = 1;
  private static final long OTHER_INCARNATION = 77;
  private static final LocalTime PEER_TIME = new LocalTime(1, 0);

  private final SimulatedCluster cluster = SimulatedCluster.startGroup(1, 3);
  private final SimulatedNode node = cluster.getNode(1);
  private final List<MessageBody> sentBodies = new ArrayList<>();
  private LogPosition uncommitted;
  private long clockId;

  @BeforeEach
  void startElection() {
    cluster.getNode(2).kill();
    cluster.getNode(3).kill();
    cluster.getNetwork().setFilter(message -> sentBodies.add(message.body()));
    cluster.proposeEntry(node, 10);
    cluster.waitUntil("node 1 asks for pre-votes", () -> node.hasRole(Role.CANDIDATE));
    VoteRequest request = (VoteRequest) sentBodies.getLast();
    clockId = request.sendTime().clockId();
    uncommitted = request.lastPosition();
    grantVote(VoteKind.PRE_VOTE, PEER_INCARNATION, clockId);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithOneOfCurrentTerm() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId);

    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index(), 0, PEER_TIME));
    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() - 1);
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1, 0, PEER_TIME));
    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() + 1);
  }

  @Test
  void membershipDoesNotChangeBeforeEntryOfCurrentTermCommits() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId);

    node.getReplica().addMember(4, ByteString.EMPTY);
    assertThat(node.getStatus().membership().members()).hasSize(3);
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1, 0, PEER_TIME));
    node.getReplica().addMember(4, ByteString.EMPTY);
    assertThat(node.getStatus().membership().members()).hasSize(4);
  }

  @Test
  void voteForEarlierRunOrFromAnotherIncarnationDoesNotCount() {

    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId + 1);
    grantVote(VoteKind.ELECTION, OTHER_INCARNATION, clockId);
    assertThat(node.getStatus().role()).isEqualTo(Role.CANDIDATE);
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId);
    assertThat(node.getStatus().role()).isEqualTo(Role.LEADER);
  }

  @Test
  void delayedResponseOfLostIncarnationDoesNotCount() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId);

    deliverMessage(OTHER_INCARNATION, new AppendResponse(2, 0, 0, PEER_TIME));
    deliverMessage(PEER_INCARNATION, new AppendResponse(1, uncommitted.index() + 1, 0, PEER_TIME));

    assertThat(node.getStatus().commitIndex()).isEqualTo(uncommitted.index() - 1);
  }

  @Test
  void voteIsSentOnlyOnceDurable() {
    node.setFsyncDelayMs(100, 100);

    sendMessage(
        2, uncommitted.term() + 2, new VoteRequest(VoteKind.ELECTION, uncommitted, 1, PEER_TIME));

    assertThat(waitForMessage(body -> body instanceof VoteResponse vote && vote.isGranted()))
        .isGreaterThanOrEqualTo(100);
  }

  @Test
  void fsyncOfReplacedEntryDoesNotAcknowledgeItsReplacement() {
    long term = uncommitted.term() + 2;
    node.setFsyncDelayMs(1_000, 1_000);
    sendMessage(2, term, createAppendRequest(List.of(createEntry(term))));
    sendMessage(3, term + 1, createAppendRequest(List.of()));
    cluster.runFor(999);

    sendMessage(3, term + 1, createAppendRequest(List.of(createEntry(term + 1))));

    assertThat(
            waitForMessage(
                body ->
                    body instanceof AppendResponse response
                        && response.matchIndex() > uncommitted.index()))
        .isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void secondLeaderOfOneTermHaltsGroup() {
    grantVote(VoteKind.ELECTION, PEER_INCARNATION, clockId);
    cluster.getInvariants().expectLoss();

    deliverMessage(PEER_INCARNATION, createAppendRequest(List.of()));

    assertThat(node.getStatus().haltReason()).get().asString().contains("second leader");
  }

  private LogEntry createEntry(long term) {
    return new LogEntry(uncommitted.index() + 1, term, 0, 0, new byte[0]);
  }

  private AppendRequest createAppendRequest(List<LogEntry> entries) {
    return new AppendRequest(1, ClockOffset.NONE, uncommitted, entries, 0, 0, List.of());
  }

  /** Returns the time until node 1 sends a message that satisfies {@code condition}. */
  private long waitForMessage(Predicate<MessageBody> condition) {
    sentBodies.clear();
    return cluster.waitUntil("the message is sent", () -> sentBodies.stream().anyMatch(condition));
  }

  private void grantVote(VoteKind kind, long incarnation, long candidateClockId) {
    deliverMessage(
        incarnation,
        new VoteResponse(
            kind, true, node.getStatus().term(), new ClockOffset(candidateClockId, 0, 0)));
  }

  /** Delivers a message of node 2 in the current term, and waits until it is processed. */
  private void deliverMessage(long incarnation, MessageBody body) {
    sendMessage(2, incarnation, node.getStatus().term(), body);
    cluster.runFor(5);
  }

  private void sendMessage(int senderNodeId, long term, MessageBody body) {
    sendMessage(senderNodeId, PEER_INCARNATION, term, body);
  }

  private void sendMessage(int senderNodeId, long incarnation, long term, MessageBody body) {
    node.receiveMessage(
        new Message(0, senderNodeId, 1, incarnation, 0, 0, term, Acknowledgement.NONE, body));
  }
}
