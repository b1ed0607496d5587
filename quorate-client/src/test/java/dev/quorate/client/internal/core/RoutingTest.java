package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest extends ClientFixture {
  @Test
  void consecutiveClientsBeginInConsecutiveGroups() {
    for (int clientIndex = 0; clientIndex < 2 * MockCluster.GROUP_COUNT; clientIndex++) {
      client = cluster.connectClient(MockCluster.createConfig(), clientIndex);
      assertThat(beginAndGetGroupId()).isEqualTo(clientIndex % MockCluster.GROUP_COUNT);
    }
  }

  @Test
  void clientsWithoutResourcesUseAnnouncedHomeGroups() {
    cluster.homeGroupCount = 2;
    for (int clientIndex = 0; clientIndex < 2 * MockCluster.GROUP_COUNT; clientIndex++) {
      client = cluster.connectClient(MockCluster.createConfig(), clientIndex);
      assertThat(beginAndGetGroupId()).isEqualTo(clientIndex % 2);
    }
  }

  @Test
  void participantBeginsInGroupOfItsResource() {
    client = cluster.connectClient(MockCluster.createConfig(), 4);
    openResource();

    assertThat(beginAndGetGroupId()).isZero();
    assertThat(cluster.listOpenConnections()).hasSize(1);
  }

  @Test
  void beginWithHotResourceUsesItsGroupAndDoesNotMoveOtherBegins() {
    client = cluster.connectClient(MockCluster.createConfig(), 1);

    assertThat(beginWithHotResourceAndGetGroupId()).isZero();
    assertThat(beginAndGetGroupId()).isEqualTo(1);
  }

  @Test
  void beginWithHotResourceLeavesItsGroupOnlyWhileThatHasNoLeader() {
    client = cluster.connectClient(MockCluster.createConfig(), 1);
    beginTransaction();
    cluster.crashNode(1);

    assertThat(beginWithHotResourceAndGetGroupId()).isEqualTo(1);
    assertThat(cluster.measureMs(() -> client.beginWithHotResourceAsync(RESOURCE_NAME, TIMEOUT)))
        .isLessThan(10);

    cluster.setLeader(0, 2);
    cluster.runFor(Timeouts.SILENCE_MS);
    beginWithHotResourceAndGetGroupId();
    cluster.runFor(Timeouts.SILENCE_MS);
    assertThat(beginWithHotResourceAndGetGroupId()).isZero();
  }

  @Test
  void beginIsRefusedByAnOverloadedGroupAndDoesNotSpreadTheLoad() {
    cluster.scripts[0].beginStatus = Status.OVERLOADED;
    assertThat(getFailure(client.beginAsync(TIMEOUT)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  /** A turn takes 4,096 tasks, so the loop serves about half of these begins. */
  @Test
  void eventLoopThatFallsBehindRefusesBeginsUntilItHasCaughtUp() {
    cluster.loopDelayNanos = TimeUnit.MILLISECONDS.toNanos(500);
    CompletableFuture<?> lastBegin = CompletableFuture.completedFuture(null);
    for (int index = 0; index < 10 && !lastBegin.isCompletedExceptionally(); index++) {
      cluster.runFor(500);
      lastBegin = startBegins(8_000).get(7_999);
    }
    assertThat(lastBegin).isCompletedExceptionally();
    assertThat(getFailure(lastBegin).getCode()).isEqualTo(ErrorCode.OVERLOADED);

    cluster.loopDelayNanos = 0;
    cluster.runFor(2_000);
    assertThat(startBegins(1_000)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void pausesOfTheEventLoopCauseNoRefusal() {
    cluster.loopDelayNanos = TimeUnit.SECONDS.toNanos(2);
    for (int index = 0; index < 3; index++) {
      assertThat(startBegins(1_000)).noneMatch(CompletableFuture::isDone);
      cluster.runFor(2_100);
    }
  }

  @Test
  void retriesOfRefusedBeginsDoNotReachTheEventLoopUntilTheOverloadEnds() {
    cluster.scripts[0].beginStatus = Status.OVERLOADED;
    assertThat(getFailure(client.beginAsync(TIMEOUT)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.scripts[0].beginStatus = Status.OK;

    assertThat(startBegins(1_000)).filteredOn(begin -> !begin.isDone()).hasSize(64);
    cluster.runFor(100);
    assertThat(startBegins(1_000)).filteredOn(begin -> !begin.isDone()).hasSize(3 * 64);
    cluster.runFor(900);
    assertThat(startBegins(1_000)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void beginsThatAnOutageDelayedAreReportedAsADecayingBacklog() {
    beginTransaction();
    delayBegins(1_000, /* outageMs= */ 600);

    assertThat(readReportedBacklog()).isBetween(950, 1_000);
    cluster.runFor(10_000);
    assertThat(readReportedBacklog()).isBetween(340, 370);
  }

  @Test
  void outageDuringAnOverloadLeavesNoBacklog() {
    beginTransaction();
    cluster.scripts[0].beginStatus = Status.OVERLOADED;
    assertThat(getFailure(client.beginAsync(TIMEOUT)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.scripts[0].beginStatus = Status.OK;
    cluster.runFor(2_000);
    delayBegins(1_000, /* outageMs= */ 600);

    assertThat(readReportedBacklog()).isZero();
  }

  @Test
  void beginWaitsForALeaderForHalfOfItsTransactionTimeoutAtMost() {
    client =
        cluster.connectClient(MockCluster.createConfig().setBeginTimeout(Duration.ofSeconds(5)), 0);
    IntStream.rangeClosed(1, 3).forEach(cluster::crashNode);
    CompletableFuture<GlobalTransaction> begin = client.beginAsync(Duration.ofSeconds(4));

    assertThat(cluster.measureMs(() -> begin)).isBetween(2_000L, 2_020L);
    assertThat(getFailure(begin).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void shortSuspicionLeavesNoBacklog() {
    beginTransaction();
    delayBegins(1_000, /* outageMs= */ 300);

    assertThat(readReportedBacklog()).isZero();
  }

  private void delayBegins(int beginCount, int outageMs) {
    IntStream.rangeClosed(1, 3).forEach(cluster::pauseNode);
    cluster.listOpenConnections().forEach(cluster::reset);
    cluster.runFor(1);
    var begins = startBegins(beginCount).toArray(CompletableFuture[]::new);
    cluster.runFor(outageMs);
    cluster.resumeNodes();
    getResult(CompletableFuture.allOf(begins));
  }

  private int readReportedBacklog() {
    cluster.leaderFrames.clear();
    beginTransaction();
    return cluster.listRequests(RequestBatch::getBeginsList).get(0).getBacklogCount();
  }

  @Test
  void repliesOfABusyMachineAreNotShed() {
    beginTransaction();
    cluster.oneWayDelayNanos = TimeUnit.MILLISECONDS.toNanos(100);

    assertThat(beginFor(5_000)).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  private List<CompletableFuture<GlobalTransaction>> beginFor(int durationMs) {
    List<CompletableFuture<GlobalTransaction>> begins = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      begins.add(client.beginAsync(TIMEOUT));
      cluster.runFor(1);
    }
    return begins;
  }

  @Test
  void slowLeaderKeepsItsConnectionAndGetsNoDuplicate() {
    GlobalTransaction transaction = beginTransaction();
    var leaderConnection = cluster.listOpenConnections().get(0);
    cluster.pauseNode(1);
    CompletableFuture<Void> commit = transaction.commitAsync();
    cluster.runFor(3_000);
    cluster.resumeNodes();
    getResult(commit);

    assertThat(cluster.listOpenConnections())
        .filteredOn(open -> open.nodeId == 1)
        .containsExactly(leaderConnection);
    assertThat(cluster.listRequests(RequestBatch::getDecidesList)).hasSize(1);
  }

  @Test
  void halfOpenConnectionIsReplaced() {
    GlobalTransaction transaction = beginTransaction();
    cluster.listOpenConnections().get(0).isHalfOpen = true;
    CompletableFuture<Void> commit = transaction.commitAsync();

    assertThat(cluster.measureMs(() -> commit)).isLessThan(1_300);
    assertThat(commit).isCompleted();
  }

  @Test
  void idleSessionIsClosedAndReopened() {
    beginTransaction();
    cluster.runFor(31_000);

    assertThat(cluster.listOpenConnections()).isEmpty();
    assertThat(beginAndGetGroupId()).isZero();
  }

  @Test
  void idleClientFollowsTheReplacementOfAllNodes() {
    for (int oldNodeId = 1; oldNodeId <= 3; oldNodeId++) {
      cluster.nodeIds = List.of(oldNodeId + 1, oldNodeId + 2, oldNodeId + 3);
      cluster.crashNode(oldNodeId);
      for (int groupId = 0; groupId < MockCluster.GROUP_COUNT; groupId++) {
        cluster.setLeader(groupId, oldNodeId + 3);
      }
      cluster.runFor(10_000);
    }

    assertThat(beginAndGetGroupId()).isZero();
  }

  @Test
  void idleClientIgnoresTheTopologyOfAnotherCluster() {
    cluster.welcome.setClusterId("other");
    cluster.nodeIds = List.of(4, 5, 6);

    cluster.runFor(120_000);

    assertThat(cluster.connections).allMatch(connection -> connection.nodeId <= 3);
  }

  @Test
  void callsOfOneTurnShareOneFrame() {
    beginTransaction();
    cluster.leaderFrames.clear();
    getResult(CompletableFuture.allOf(startBegins(100).toArray(CompletableFuture[]::new)));

    assertThat(cluster.leaderFrames).extracting(RequestBatch::getBeginsCount).containsExactly(100);
  }

  @Test
  void lostRepliesExpireAndFreeTheirCapacity() {
    cluster.scripts[0].beginStatus = null;
    List<CompletableFuture<GlobalTransaction>> lostBegins = startBegins(100_000);

    assertThat(getFailure(client.beginAsync(TIMEOUT)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.runFor(5_100);
    assertThat(lostBegins).allMatch(CompletableFuture::isCompletedExceptionally);
    cluster.scripts[0].beginStatus = Status.OK;
    assertThat(beginAndGetGroupId()).isZero();
  }

  @Test
  void connectNamesUnreachableSeed() {
    cluster.crashNode(2);
    assertThat(getConnectFailure()).hasMessageContaining("node:2=connection reset");
  }

  @Test
  void connectReplacesUnansweredAttempt() {
    var connecting = ClientCore.connectAsync(MockCluster.createConfig().build(), cluster, 0);
    cluster.runFor(0);
    cluster.listOpenConnections().get(0).isHalfOpen = true;

    assertThat(getResult(connecting).getClusterId()).isEqualTo("cluster");
  }

  @Test
  void connectReportsPermanentRefusal() {
    cluster.welcome.setRefusal("unsupported protocol version");
    assertThat(getConnectFailure()).hasMessageContaining("unsupported protocol version");
  }

  private QuorateException getConnectFailure() {
    return getResult(
        ClientCore.connectAsync(MockCluster.createConfig().build(), cluster, 0)
            .handle((connected, failure) -> (QuorateException) failure.getCause()));
  }

  private List<CompletableFuture<GlobalTransaction>> startBegins(int count) {
    return IntStream.range(0, count).mapToObj(index -> client.beginAsync(TIMEOUT)).toList();
  }

  private int beginWithHotResourceAndGetGroupId() {
    return TransactionIds.getGroupId(
        getResult(client.beginWithHotResourceAsync(RESOURCE_NAME, TIMEOUT)).getId());
  }

  private int beginAndGetGroupId() {
    return TransactionIds.getGroupId(beginTransaction().getId());
  }
}
