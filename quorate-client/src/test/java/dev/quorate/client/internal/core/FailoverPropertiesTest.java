package dev.quorate.client.internal.core;

import static dev.quorate.client.internal.core.ClientFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.TransactionIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The client's share of the failover time, for any jitter and any moment of the failure. */
class FailoverPropertiesTest {
  private MockCluster cluster;
  private ClientCore client;

  @Property(tries = 200, seed = "1")
  void beginMovesToAnotherNodeBeforeAnyElection(@ForAll long seed, @ForAll boolean isCrash) {
    beginAndFailLeader(seed, isCrash);
    CompletableFuture<GlobalTransaction> begin = client.beginAsync(TIMEOUT);

    assertThat(cluster.measureMs(() -> begin)).isLessThan(isCrash ? 50 : 320);
    assertThat(begin).isCompleted();
  }

  @Property(tries = 200, seed = "2")
  void commitFollowsTheElection(
      @ForAll long seed, @ForAll boolean isCrash, @ForAll @IntRange(max = 1_500) int electionMs) {
    CompletableFuture<Void> commit = beginAndFailLeader(seed, isCrash).commitAsync();
    cluster.schedule(TimeUnit.MILLISECONDS.toNanos(electionMs), () -> cluster.setLeader(0, 3));

    assertThat(cluster.measureMs(() -> commit)).isLessThan(Math.max(electionMs, 300) + 200);
    assertThat(commit).isCompleted();
  }

  @Property(tries = 200, seed = "3")
  void minorityIsRefusedWithinOneSecond(
      @ForAll long seed, @ForAll boolean isCrash, @ForAll boolean isLeaderKnown) {
    beginAndFailLeader(seed, isCrash);
    cluster.pauseNode(3);
    for (int groupId = 0; groupId < MockCluster.GROUP_COUNT; groupId++) {
      cluster.setLeader(groupId, isLeaderKnown ? 3 : 0);
    }
    for (int attempt = 0; attempt < 10; attempt++) {
      CompletableFuture<GlobalTransaction> begin = client.beginAsync(TIMEOUT);
      assertThat(cluster.measureMs(() -> begin)).isLessThan(1_000);
      assertThat(begin).isCompletedExceptionally();
    }
    assertThat(cluster.connections).hasSizeLessThan(500);
  }

  @Property(tries = 50, seed = "4")
  void longElectionCostsOneConnectionPerLiveReplica(@ForAll long seed) {
    CompletableFuture<Void> commit = beginAndFailLeader(seed, true).commitAsync();
    cluster.connections.clear();
    cluster.runFor(3_500);
    cluster.setLeader(0, 3);

    assertThat(cluster.measureMs(() -> commit)).isLessThan(200);
    assertThat(commit).isCompleted();
    assertThat(cluster.connections.stream().map(connection -> connection.nodeId))
        .filteredOn(nodeId -> nodeId != 1)
        .containsExactlyInAnyOrder(2, 3);
    assertThat(cluster.listOpenConnections()).filteredOn(open -> open.nodeId != 1).hasSize(2);
  }

  @Property(tries = 20, seed = "10")
  void slowHandshakesCompleteAndDoNotMultiply(@ForAll long seed) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    cluster.connections.clear();
    cluster.handshakeNanos = TimeUnit.MILLISECONDS.toNanos(3_900);

    assertThat(cluster.runUntilDone(client.queryOutcomeAsync(TransactionIds.create(0, 1))))
        .isCompleted();
    assertThat(cluster.connections).as("two per replica").hasSize(6);
  }

  @Property(tries = 10, seed = "20")
  void handshakeThatWaitsForOthersStartsNoFurtherOne(@ForAll long seed) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    cluster.connections.clear();
    cluster.delayHandshakes(3_900);

    assertThat(cluster.runUntilDone(client.queryOutcomeAsync(TransactionIds.create(0, 1))))
        .isCompleted();
    assertThat(cluster.connections).hasSize(1);
  }

  @Property(tries = 10, seed = "9")
  void standbyLearnsTheWitnessedPositionBeforeItServes(@ForAll long seed) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    long id = cluster.runUntilDone(client.beginAsync(TIMEOUT)).join().getId();
    cluster.runFor(20_000);

    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      cluster.leaderFrames.clear();
      cluster.setLeader(0, nodeId);
      assertThat(cluster.runUntilDone(client.queryOutcomeAsync(id))).isCompleted();
    }

    assertThat(cluster.leaderFrames.stream().filter(frame -> frame.getSerializedSize() > 0))
        .first()
        .matches(frame -> frame.getWitnessedPosition().getTerm() == 2);
  }

  @Property(tries = 50, seed = "8")
  void failoverOfABusyClientNeedsNoHandshake(@ForAll long seed, @ForAll boolean isCrash) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    GlobalTransaction transaction =
        cluster.runUntilDone(client.beginAsync(TIMEOUT.plusSeconds(20))).join();
    cluster.runFor(20_000);
    int connectionCount = cluster.connections.size();

    failFirstNode(isCrash);
    cluster.setLeader(0, 3);

    assertThat(cluster.runUntilDone(transaction.commitAsync())).isCompleted();
    assertThat(cluster.connections.stream().skip(connectionCount))
        .allMatch(link -> link.nodeId == 1);
    assertThat(cluster.listOpenConnections().stream().filter(link -> link.nodeId == 3)).hasSize(1);
  }

  @Property(tries = 50, seed = "5")
  void beginDoesNotTryEveryGroupWhileNoneHasALeader(@ForAll long seed) {
    beginAndFailLeader(seed, true);
    for (int groupId = 0; groupId < MockCluster.GROUP_COUNT; groupId++) {
      cluster.setLeader(groupId, 0);
    }
    cluster.connections.clear();
    var unused = cluster.runUntilDone(client.beginAsync(TIMEOUT));

    assertThat(cluster.connections.stream().map(link -> link.hello.getGroupId()).distinct())
        .hasSizeBetween(1, 3);
  }

  @Property(tries = 50, seed = "6")
  void clientWaitsInItsPreferredGroupWhileAllNodesAreDown(@ForAll long seed) {
    beginAndFailLeader(seed, true);
    cluster.crashNode(2);
    cluster.crashNode(3);

    assertThat(listGroupsOfRepeatedBegins()).containsOnly(0);
  }

  @Property(tries = 50, seed = "7")
  void minorityClientTriesOnlyGroupsThatItsNodeMayLead(@ForAll long seed) {
    beginAndFailLeader(seed, false);
    cluster.pauseNode(3);
    cluster.setLeader(1, 0);
    cluster.setLeader(4, 0);

    assertThat(listGroupsOfRepeatedBegins()).containsOnly(0);
  }

  @Property(tries = 50, seed = "11")
  void unreachableLeaderIsUsedThroughAFollowerUntilTheLinkReturns(@ForAll long seed) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    long id = cluster.runUntilDone(client.beginAsync(TIMEOUT)).join().getId();

    cluster.unreachableNodeIds.add(1);
    assertAnsweredWithin(id, 1_300);
    cluster.unreachableNodeIds.add(getRelayNodeId());
    assertAnsweredWithin(id, 1_300);

    cluster.unreachableNodeIds.clear();
    cluster.runFor(16_000);
    assertAnsweredWithin(id, 10);
    assertThat(getRelayNodeId()).isZero();
  }

  @Property(tries = 50, seed = "12")
  void newClientReachesAnUnreachableLeaderThroughAFollower(@ForAll long seed) {
    cluster = new MockCluster(seed);
    cluster.unreachableNodeIds.add(1);
    client = cluster.connectClient(MockCluster.createConfig(), 0);

    assertAnsweredWithin(TransactionIds.create(0, 1), 800);
  }

  @Property(tries = 100, seed = "13")
  void restartOfAllNodesOpensNoTunnel(@ForAll long seed) {
    beginAndFailLeader(seed, true);
    cluster.crashNode(2);
    cluster.crashNode(3);
    listGroupsOfRepeatedBegins();
    cluster.connections.clear();
    cluster.handshakeNanos = TimeUnit.MILLISECONDS.toNanos(400);
    List.of(1, 2, 3).forEach(cluster::restartNode);

    assertThat(cluster.measureMs(() -> beginWithRetries(client))).isLessThan(1_000);
    assertThat(cluster.connections).allMatch(link -> link.relayNodeId == 0);
  }

  @Property(tries = 100, seed = "14")
  void silentNodeDoesNotHideARestartedMajority(@ForAll long seed, @ForAll boolean isPaused) {
    beginAndFailLeader(seed, true);
    cluster.crashNode(2);
    cluster.crashNode(3);
    listGroupsOfRepeatedBegins();
    List.of(1, 2, 3).forEach(cluster::restartNode);
    if (isPaused) {
      cluster.pauseNode(2);
    } else {
      cluster.unreachableNodeIds.add(2);
    }

    assertThat(cluster.measureMs(() -> beginWithRetries(client))).isLessThan(1_300);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void manyClientsWithLittleCpuBeginWithinTwoSecondsOfARestartOfAllNodes() {
    cluster = new MockCluster(1);
    List<ClientCore> clients =
        IntStream.range(0, 200)
            .mapToObj(index -> cluster.connectClient(MockCluster.createConfig(), index))
            .toList();
    List.of(1, 2, 3).forEach(cluster::crashNode);
    CompletableFuture<Void> begins =
        CompletableFuture.allOf(
            clients.stream()
                .map(FailoverPropertiesTest::beginWithRetries)
                .toArray(CompletableFuture<?>[]::new));
    cluster.runFor(3_000);
    cluster.handshakeCpuNanos = TimeUnit.MILLISECONDS.toNanos(4);
    List.of(1, 2, 3).forEach(cluster::restartNode);

    long beginMs = cluster.measureMs(() -> begins);
    assertThat(beginMs).isLessThan(2_000);
  }

  private static CompletableFuture<GlobalTransaction> beginWithRetries(ClientCore caller) {
    return caller.beginAsync(TIMEOUT).exceptionallyCompose(failure -> beginWithRetries(caller));
  }

  private void assertAnsweredWithin(long transactionId, long timeoutMs) {
    var outcome = client.queryOutcomeAsync(transactionId);
    assertThat(cluster.measureMs(() -> outcome)).isLessThan(timeoutMs);
    assertThat(outcome).isCompleted();
  }

  /** Returns the relay of the only connection to node 1, or 0 if it is direct. */
  private int getRelayNodeId() {
    var links = cluster.listOpenConnections().stream().filter(link -> link.nodeId == 1).toList();
    assertThat(links).hasSize(1);
    return links.get(0).relayNodeId;
  }

  /** Returns the group of each connection that is opened after the first refusal. */
  private List<Integer> listGroupsOfRepeatedBegins() {
    for (int attempt = 0; attempt < 8; attempt++) {
      assertThat(cluster.runUntilDone(client.beginAsync(TIMEOUT))).isCompletedExceptionally();
      if (attempt == 0) {
        cluster.connections.clear();
      }
    }
    return cluster.connections.stream().map(link -> link.hello.getGroupId()).toList();
  }

  private GlobalTransaction beginAndFailLeader(long seed, boolean isCrash) {
    cluster = new MockCluster(seed);
    client = cluster.connectClient(MockCluster.createConfig(), 0);
    GlobalTransaction transaction = cluster.runUntilDone(client.beginAsync(TIMEOUT)).join();
    cluster.runFor(Math.floorMod(seed, 200));
    failFirstNode(isCrash);
    return transaction;
  }

  private void failFirstNode(boolean isCrash) {
    if (isCrash) {
      cluster.crashNode(1);
    } else {
      cluster.pauseNode(1);
    }
  }
}
