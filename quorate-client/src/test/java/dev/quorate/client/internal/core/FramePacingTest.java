package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Resource;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.RequestBatch;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FramePacingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final MockCluster cluster = new MockCluster(1);
  private ClientCore client = cluster.connectClient(MockCluster.createConfig(), 0);

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1_000, 5_000, 50_000})
  void distanceAloneHoldsNoRequest(int roundTripUs) {
    cluster.oneWayDelayNanos = 500L * roundTripUs;
    beginTransaction();

    assertThat(measureFrameSizes()).hasSizeGreaterThan(90).containsOnly(1);
  }

  @Test
  void congestedConnectionHasOneFrameInFlightUntilTheQueueEnds() {
    addQueueDelay(10);
    assertThat(measureFrameSizes()).hasSize(10).containsOnly(10);

    cluster.oneWayDelayNanos = 200_000;
    assertThat(measureFrameSizes()).containsOnly(1);
  }

  @Test
  void slowRepliesOfALightlyLoadedLeaderHoldNoRequestUntilItsLevelRises() {
    cluster.scripts[0].batchLevel = 0;
    addQueueDelay(10);
    assertThat(measureFrameSizes()).hasSize(100).containsOnly(1);

    cluster.scripts[0].batchLevel = 50;
    assertThat(measureFrameSizes()).hasSize(10).containsOnly(10);
  }

  @Test
  void requestDoesNotWaitForADistantReply() {
    cluster.oneWayDelayNanos = MILLISECONDS.toNanos(10);
    GlobalTransaction transaction = beginTransaction();
    addQueueDelay(21);
    for (int count = 0; count < 50; count++) {
      beginTransaction();
    }

    assertThat(measureCommitBehindAFrameMs(transaction)).isEqualTo(21);
  }

  @Test
  void quietConnectionSendsAtOnceOnACongestedPath() {
    addQueueDelay(10);
    measureFrameSizes();
    cluster.runFor(30);

    assertThat(cluster.measureMs(() -> client.beginAsync(TIMEOUT))).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20})
  void unansweredFrameHoldsTheNextForAtMostMaxBatchDelay(int maxBatchDelayMs) {
    client =
        cluster.connectClient(
            MockCluster.createConfig().setMaxBatchDelay(Duration.ofMillis(maxBatchDelayMs)), 0);
    GlobalTransaction transaction = beginTransaction();
    addQueueDelay(10);
    measureFrameSizes();
    cluster.runFor(30);
    cluster.scripts[0].commitStatus = null;
    var unused = transaction.commitAsync();
    cluster.runFor(10);

    assertThat(cluster.measureMs(() -> client.beginAsync(TIMEOUT))).isEqualTo(10 + maxBatchDelayMs);
  }

  @Test
  void requestThatIsReportedAsWaitingHoldsNoOther() {
    GlobalTransaction holder = beginTransaction();
    addQueueDelay(10);
    measureFrameSizes();
    cluster.runFor(30);
    cluster.scripts[0].outcomeStatus = null;
    cluster.scripts[0].reportsOutcomeQueriesAsWaiting = true;
    var unused = client.queryOutcomeAsync(holder.getId());
    cluster.runFor(10);

    assertThat(cluster.measureMs(holder::commitAsync)).isEqualTo(10);
  }

  @Test
  void onlyAnUrgentTransactionIsSentAheadOfTheReply() {
    GlobalTransaction ordinary = beginTransaction();
    GlobalTransaction urgent = beginTransaction();
    cluster.scripts[0].urgentTransactionIds = List.of(urgent.getId());
    addQueueDelay(10);
    measureFrameSizes();

    assertThat(measureCommitBehindAFrameMs(ordinary)).isEqualTo(19);
    assertThat(measureCommitBehindAFrameMs(urgent)).isEqualTo(10);
  }

  @Test
  void pathThatIsSlowerThanMaxBatchDelayStillGetsBatches() {
    addQueueDelay(80);
    assertThat(measureFrameSizes()).hasSizeBetween(4, 6);
  }

  @Test
  void closingClientPingsForTheRepliesToItsVotes() {
    GlobalTransaction transaction = beginTransaction();
    Branch branch =
        client
            .openResource(new ResourceName("stock"), batch -> new CompletableFuture<>())
            .openBranch(transaction.getContext());
    cluster.runUntilDone(branch.acquireAsync(List.of(), List.of())).join();
    Arrays.stream(cluster.scripts).forEach(script -> script.voteStatus = null);
    branch.vote(BranchVote.PREPARED);
    cluster.leaderFrames.clear();
    cluster.runFor(150);
    assertThat(cluster.leaderFrames).doesNotContain(RequestBatch.getDefaultInstance());

    client.startClose();
    cluster.runFor(1);
    assertThat(cluster.leaderFrames).contains(RequestBatch.getDefaultInstance());
  }

  @Test
  void impliedVoteOfABusyConnectionSharesTheNextFrame() {
    Branch branch = openGrantedBranch(/* frameGapMs= */ 1);

    branch.vote(BranchVote.PREPARED);
    cluster.runFor(1);
    beginTransaction();

    assertThat(cluster.leaderFrames)
        .extracting(RequestBatch::getVotesCount, RequestBatch::getBeginsCount)
        .containsExactly(tuple(1, 1));
  }

  @ParameterizedTest
  @CsvSource({"PREPARED, 1, 3", "PREPARED, 10, 1", "PREPARED_DEFERRED, 1, 1", "READ_ONLY, 1, 1"})
  void onlyAnImpliedVoteOfABusyConnectionWaitsForALaterRequest(
      BranchVote vote, int frameGapMs, int maxDelayMs) {
    openGrantedBranch(frameGapMs).vote(vote);
    cluster.runFor(maxDelayMs);

    assertThat(cluster.leaderFrames).extracting(RequestBatch::getVotesCount).containsExactly(1);
  }

  private Branch openGrantedBranch(int frameGapMs) {
    Arrays.stream(cluster.scripts)
        .forEach(script -> script.clusterFormatVersion = FormatVersions.V4);
    Resource resource =
        client.openResource(new ResourceName("stock"), batch -> new CompletableFuture<>());
    for (int count = 0; count < 50; count++) {
      beginTransaction();
      cluster.runFor(frameGapMs);
    }
    Branch branch = resource.openBranch(beginTransaction().getContext());
    cluster.runUntilDone(branch.acquireAsync(List.of(), List.of())).join();
    cluster.leaderFrames.clear();
    return branch;
  }

  private long measureCommitBehindAFrameMs(GlobalTransaction transaction) {
    cluster.runFor(30);
    var unused = client.beginAsync(TIMEOUT);
    cluster.runFor(1);
    return cluster.measureMs(transaction::commitAsync);
  }

  /** Lets the client see the idle path, and then raises the round trip. */
  private void addQueueDelay(int roundTripMs) {
    beginTransaction();
    cluster.oneWayDelayNanos = MILLISECONDS.toNanos(roundTripMs) / 2;
  }

  private GlobalTransaction beginTransaction() {
    return cluster.runUntilDone(client.beginAsync(TIMEOUT)).join();
  }

  /** Begins a transaction every millisecond, and returns the frames of the last 100 ms. */
  private List<Integer> measureFrameSizes() {
    for (int elapsedMs = 0; elapsedMs < 500; elapsedMs++) {
      if (elapsedMs == 400) {
        cluster.leaderFrames.clear();
      }
      var unused = client.beginAsync(TIMEOUT);
      cluster.runFor(1);
    }
    return cluster.leaderFrames.stream().map(RequestBatch::getBeginsCount).toList();
  }
}
