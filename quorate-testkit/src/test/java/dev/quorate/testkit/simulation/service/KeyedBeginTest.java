package dev.quorate.testkit.simulation.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client's part of K1, in simulated time. */
class KeyedBeginTest {
  private static final int CLIENT_HOST_ID = 5;
  private static final String KEY = "checkout/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Scheduler scheduler = new Scheduler(1);
  private final History history = new History(scheduler, null);
  private final Network network = new Network(scheduler, 10, 100_000);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, history, new SimulatedCluster.Size(3, 3, 3, 1), LimitChoice.DEFAULTS);

  @SuppressWarnings("NullAway.Init") // Each test calls startService.
  private ServiceInstance.Session session;

  @Test
  void retryRunsWithItsFullTimeoutAfterAnAbandonedAttempt() {
    startService(FormatVersions.V4);
    awaitResult(() -> beginWithKey(Duration.ofSeconds(3)), 100);

    GlobalTransaction retry = awaitResult(() -> beginWithKey(Duration.ofSeconds(3)), 3_200);
    scheduler.runFor(2_500);
    awaitResult(retry::commitAsync, 100);

    assertThatThrownBy(() -> awaitResult(() -> beginWithKey(TIMEOUT), 100))
        .cause()
        .isInstanceOfSatisfying(
            DuplicateTransactionException.class,
            duplicate -> assertThat(duplicate.getTransactionId()).isEqualTo(retry.getId()));
  }

  @Test
  void waitEndsAtTheRetrysTimeout() {
    startService(FormatVersions.V4);
    awaitResult(() -> beginWithKey(TIMEOUT), 100);

    assertFailure(ErrorCode.LOCK_WAIT_TIMEOUT, Duration.ofSeconds(2), 3_100);
  }

  @Test
  void cancelledBeginFreesItsKey() {
    startService(FormatVersions.V4);
    session.process().execute(() -> beginWithKey(TIMEOUT).cancel(false));
    scheduler.runFor(100);

    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 100)::commitAsync, 100);
  }

  /** The leader logs the begin, and no reply reaches the client. */
  @Test
  void unansweredBeginFreesItsKey() {
    startService(FormatVersions.V4);
    history.setListener(
        observation -> {
          if (observation instanceof Observation.RequestsArrived arrived
              && arrived.requests().getBeginsCount() > 0) {
            cluster.getNodes().forEach(node -> network.blockLink(node.getId(), CLIENT_HOST_ID));
          }
        });
    assertFailure(ErrorCode.UNAVAILABLE, TIMEOUT, 6_500);
    history.setListener(_ -> {});
    cluster.getNodes().forEach(node -> network.unblockLink(node.getId(), CLIENT_HOST_ID));

    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 5_000)::commitAsync, 100);
  }

  /** Node 0 does not exist, so the client then reaches no node. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 0", "3, 0", "0, 3000", "1, 3000", "2, 3000", "3, 3000"})
  void minoritySideRefusesWithinOneSecond(int minorityNodeId, long delayMs) {
    startService(FormatVersions.LATEST);
    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 100)::rollbackAsync, 100);
    forEachLinkOfMinority(minorityNodeId, network::blockLink);
    scheduler.runFor(delayMs);

    assertFailure(ErrorCode.UNAVAILABLE, TIMEOUT, 1_000);

    forEachLinkOfMinority(minorityNodeId, network::unblockLink);
    scheduler.runFor(2_000);
    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 5_000)::commitAsync, 100);
  }

  @Test
  void beginWaitsForAnElectionWhileAMajorityIsReachable() {
    startService(FormatVersions.LATEST);
    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 100)::rollbackAsync, 100);
    int groupId = BusinessKey.computeGroupId(new BusinessKey(KEY).computeHash(), 3);
    int leaderId = cluster.findLeader(groupId).orElseThrow().getId();
    int followerId = leaderId % 3 + 1;
    int otherFollowerId = followerId % 3 + 1;
    for (int hostId : List.of(followerId, otherFollowerId, CLIENT_HOST_ID)) {
      network.blockLink(leaderId, hostId);
    }
    network.blockLink(followerId, otherFollowerId);
    CompletableFuture<GlobalTransaction> begin = beginWithKey(TIMEOUT);
    scheduler.runFor(2_000);
    assertThat(begin).isNotDone();

    network.unblockLink(followerId, otherFollowerId);

    awaitResult(awaitResult(() -> begin, 4_000)::commitAsync, 1_000);
  }

  /** The node leads again when the copy arrives, and has seen no later begin of the client. */
  @Test
  void lateCopyAtANewLeaderTakesNoKey() {
    startService(FormatVersions.LATEST);
    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 100)::rollbackAsync, 100);
    int groupId = BusinessKey.computeGroupId(new BusinessKey(KEY).computeHash(), 3);
    int nodeId = cluster.findLeader(groupId).orElseThrow().getId();
    network.blockLink(CLIENT_HOST_ID, nodeId);
    CompletableFuture<GlobalTransaction> begin = beginWithKey(TIMEOUT);
    scheduler.runFor(20);
    transferLeadership(groupId, nodeId % 3 + 1);
    awaitResult(awaitResult(() -> begin, 5_000)::rollbackAsync, 5_000);
    transferLeadership(groupId, nodeId);
    List<Observation> lateCopies = new ArrayList<>();
    history.setListener(
        observation -> {
          if (observation instanceof Observation.RequestsArrived arrived
              && arrived.requests().getBeginsCount() > 0) {
            lateCopies.add(arrived);
          }
        });

    network.unblockLink(CLIENT_HOST_ID, nodeId);
    assertThat(scheduler.runUntil(() -> !lateCopies.isEmpty(), 5_000)).isTrue();
    scheduler.runFor(100);

    awaitResult(awaitResult(() -> beginWithKey(TIMEOUT), 5_000)::commitAsync, 100);
  }

  @Test
  void keyIsNotSentBeforeTheFormatSwitch() {
    startService(FormatVersions.V3);
    history.setListener(
        observation -> {
          if (observation instanceof Observation.RequestsArrived arrived) {
            assertThat(arrived.requests().getBeginsList()).isEmpty();
          }
        });

    assertFailure(ErrorCode.INVALID_REQUEST, TIMEOUT, 100);
  }

  private static void forEachLinkOfMinority(
      int minorityNodeId, BiConsumer<Integer, Integer> action) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      for (int hostId : List.of(minorityNodeId, CLIENT_HOST_ID)) {
        if (nodeId != minorityNodeId && hostId != 0) {
          action.accept(nodeId, hostId);
          action.accept(hostId, nodeId);
        }
      }
    }
  }

  private void transferLeadership(int groupId, int nodeId) {
    cluster.runOnLeader(groupId, group -> group.getReplica().transferLeadership(nodeId));
    assertThat(
            scheduler.runUntil(
                () ->
                    cluster.findLeader(groupId).filter(node -> node.getId() == nodeId).isPresent(),
                5_000))
        .isTrue();
  }

  private void startService(int formatVersion) {
    cluster.startFoundingNodes(formatVersion);
    ServiceInstance instance =
        new ServiceInstance(
            CLIENT_HOST_ID,
            new ModelDatabase(new ResourceName("orders"), 1, history),
            scheduler,
            cluster,
            ClientConfig.builder().setSeeds(cluster.listSeeds()).build(),
            ServiceInstance.Defect.NONE);
    instance.stopFaults();
    scheduler.runFor(3_000);
    session = requireNonNull(instance.findSession());
  }

  private CompletableFuture<GlobalTransaction> beginWithKey(Duration timeout) {
    return session.client().beginWithKeyAsync(KEY, timeout);
  }

  private void assertFailure(ErrorCode expectedCode, Duration timeout, long maxDurationMs) {
    assertThatThrownBy(() -> awaitResult(() -> beginWithKey(timeout), maxDurationMs))
        .cause()
        .isInstanceOfSatisfying(
            QuorateException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private <T> T awaitResult(Supplier<CompletableFuture<T>> call, long timeoutMs) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    session.process().execute(() -> results.add(call.get()));
    assertThat(
            scheduler.runUntil(() -> !results.isEmpty() && results.getFirst().isDone(), timeoutMs))
        .as("a result within %d ms", timeoutMs)
        .isTrue();
    return results.getFirst().join();
  }
}
