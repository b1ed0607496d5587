package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.OutcomeRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** A connection to one group. Each request runs the cluster until it is idle. */
class TestClient implements ClientConnection {
  final TestCluster cluster;
  final TestGroup group;

  private final Map<Long, Reply> replies = new HashMap<>();
  private long nextRequestId;
  ReplyBatch lastFrame;
  boolean isDisconnected;
  DeclarationSet declarations = DeclarationSet.getDefaultInstance();

  /** While set, each request gets the valid signature of its transaction. */
  boolean signsRequests = true;

  /** A request that may not have been answered yet. */
  final class Call {
    final long requestId = ++nextRequestId;

    private boolean isVote;

    boolean isAnswered() {
      if (isVote) {
        sendPing();
      }
      return replies.containsKey(requestId);
    }

    Reply getReply() {
      assertThat(isAnswered()).as("request %d is answered", requestId).isTrue();
      return replies.get(requestId);
    }

    Status getStatus() {
      return getReply().getStatus();
    }
  }

  TestClient(TestCluster cluster, int groupId) {
    this.cluster = cluster;
    this.group = cluster.getGroup(groupId);
  }

  Call call(BiConsumer<RequestBatch.Builder, Long> addRequest) {
    Call call = new Call();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    addRequest.accept(batch, call.requestId);
    call.isVote = batch.getVotesCount() > 0;
    var signatures =
        new TestSignatures(
            TestCluster.GROUP_COUNT, groupId -> cluster.getGroup(groupId).coordinator);
    group.coordinator.handleRequests(
        this, signsRequests ? signatures.signRequests(batch) : batch.build(), 0);
    cluster.runUntilIdle();
    return call;
  }

  /** Returns the frame that answers a ping. It has the replies to votes. */
  ReplyBatch sendPing() {
    call((_, _) -> {});
    return lastFrame;
  }

  Call begin(int timeoutMs) {
    return call(
        (batch, id) ->
            batch.addBegins(BeginRequest.newBuilder().setRequestId(id).setTimeoutMs(timeoutMs)));
  }

  Call decide(long transactionId, RollbackCause rollbackCause) {
    DecideRequest.Builder decide = DecideRequest.newBuilder().setTransactionId(transactionId);
    if (rollbackCause != null) {
      decide.setRollbackCause(rollbackCause);
    }
    return call((batch, id) -> batch.addDecides(decide.setRequestId(id)));
  }

  Call queryOutcome(long transactionId) {
    return call(
        (batch, id) ->
            batch.addOutcomeQueries(
                OutcomeRequest.newBuilder().setRequestId(id).setTransactionId(transactionId)));
  }

  @Override
  public void send(ReplyBatch batch) {
    if (isDisconnected) {
      return;
    }
    lastFrame = batch;
    batch.getDeclarationSetsList().forEach(entry -> declarations = entry.getDeclarations());
    batch.getRepliesList().forEach(reply -> recordReply(reply.getRequestId(), reply));
    batch.getSucceededRequestIdsList().forEach(id -> recordReply(id, Reply.getDefaultInstance()));
  }

  @Override
  public void disconnect() {
    isDisconnected = true;
  }

  @Override
  public boolean isAuthorized(ResourceName resource) {
    return !resource.value().startsWith("forbidden");
  }

  @Override
  public String getName() {
    return "test";
  }

  private void recordReply(long requestId, Reply reply) {
    assertThat(replies.put(requestId, reply)).as("earlier reply to %d", requestId).isNull();
  }
}
