package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rule R14. */
class TransactionSignatureTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void unsignedRequestsAreRefusedAndAppendNothing() {
    long transactionId = cluster.connectInstance(1).prepare(1);
    TestInstance instance = cluster.connectInstance(1);
    TestClient home = cluster.connectToHome();
    instance.signsRequests = false;
    home.signsRequests = false;
    long appliedCount = instance.group.getAppliedIndex() + home.group.getAppliedIndex();

    assertThat(
            List.of(
                instance.lock(transactionId, 2),
                instance.vote(transactionId, Vote.FAILED),
                instance.call(
                    (batch, id) ->
                        batch.addLockChecks(
                            CheckLocksRequest.newBuilder()
                                .setRequestId(id)
                                .setResourceId(instance.resource.computeId())
                                .setTransactionId(transactionId))),
                home.decide(transactionId, RollbackCause.REQUESTED),
                home.decide(transactionId + 1, RollbackCause.REQUESTED),
                home.decide(transactionId, null)))
        .extracting(TestClient.Call::getStatus)
        .containsOnly(Status.PERMISSION_DENIED);
    assertThat(instance.group.getAppliedIndex() + home.group.getAppliedIndex())
        .isEqualTo(appliedCount);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void signatureOfBeginReplyOutlastsBothLeaders() throws IOException {
    Reply begin = cluster.connectToHome().begin(TestCluster.TIMEOUT_MS).getReply();
    cluster.replaceLeader(0);
    cluster.replaceLeader(1);
    TestInstance instance = cluster.connectInstance(1);
    instance.signsRequests = false;

    var acquire =
        instance
            .createAcquire(begin.getTransactionId())
            .setTransactionSignature(begin.getTransactionSignature());

    assertThat(instance.acquire(acquire).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void requestsWaitInOrderForALostKeyAndAreThenVerified() {
    long transactionId = cluster.begin();
    cluster.unreachableGroupIds = Set.of(0);
    cluster.getGroup(1).electLeader();
    TestInstance instance = cluster.connectInstance(1);
    TestInstance unsigned = cluster.connectInstance(1);
    unsigned.signsRequests = false;

    var calls =
        List.of(
            unsigned.vote(transactionId, Vote.FAILED),
            instance.lock(transactionId, 1),
            instance.vote(transactionId, Vote.READ_ONLY));
    assertThat(calls).noneMatch(TestClient.Call::isAnswered);
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(200);

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(calls)
        .extracting(TestClient.Call::getStatus)
        .containsExactly(Status.PERMISSION_DENIED, Status.OK, Status.OK);
  }

  @Test
  void requestsThatWaitForAKeyLeaveMemoryForBegins() {
    TestCluster smallCluster = new TestCluster(CoordinatorSettings.DEFAULTS, 1 << 20);
    long transactionId = smallCluster.begin();
    smallCluster.unreachableGroupIds = Set.of(0);
    smallCluster.getGroup(1).electLeader();
    TestInstance instance = smallCluster.connectInstance(1);
    int[] rows = IntStream.range(0, 100).toArray();

    var calls = Stream.generate(() -> instance.lock(transactionId, rows)).limit(100).toList();

    assertThat(calls.getFirst().isAnswered()).isFalse();
    assertThat(calls.getLast().getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(instance.begin(TestCluster.TIMEOUT_MS).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void positionsFromBothSidesOfTheFormatSwitchAreValidAtTheNextLeader() {
    TestCluster upgraded = TestCluster.startAtFormatVersion(FormatVersions.V3);
    upgraded.begin();
    LogPosition earlier = upgraded.connectToHome().sendPing().getPosition();
    upgraded.enableFormatVersion(FormatVersions.V4);
    LogPosition later = upgraded.connectToHome().sendPing().getPosition();
    TestGroup home = upgraded.getGroup(0);
    home.electLeader();

    for (LogPosition position : List.of(earlier, later)) {
      assertThat(home.coordinator.hasValidSignature(position)).isTrue();
      assertThat(
              List.of(
                  position.toBuilder().setIndex(position.getIndex() + 1).build(),
                  position.toBuilder().setTerm(position.getTerm() + 1).build(),
                  position.toBuilder().setTermId(position.getTermId() + 1).build()))
          .noneMatch(home.coordinator::hasValidSignature);
    }
  }
}
