package dev.quorate.testkit.simulation.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A begin travels with its transaction's first acquire (R15), in simulated time. */
class DeferredBeginTest {
  private static final int CLIENT_HOST_ID = 5;
  private static final int HOST_COUNT = 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<LockKey> KEYS = List.of(LockKey.inNamespace("rows").build());

  private final Scheduler scheduler = new Scheduler(1);
  private final History history = new History(scheduler, null);
  private final Network network = new Network(scheduler, HOST_COUNT, 100_000);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, history, new SimulatedCluster.Size(3, 3, 3, 1), LimitChoice.DEFAULTS);
  private final List<RequestBatch> beginBatches = new ArrayList<>();
  private final Map<String, CommandBatch> beginEntries = new TreeMap<>();

  @SuppressWarnings("NullAway.Init") // Each test calls startService.
  private ServiceInstance.Session session;

  private int groupId;

  /** Runs when a leader has appended the next begin. */
  private Runnable appendAction = () -> {};

  @Test
  void oneEntryLogsTheBeginAndTheAcquire() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();
    scheduler.runFor(100);
    assertThat(beginBatches).isEmpty();

    Branch branch = session.resource().openBranch(transaction.getContext());
    assertThat(awaitResult(() -> branch.tryAcquireAsync(KEYS, List.of()), 100)).isTrue();

    assertThat(beginBatches).singleElement().matches(batch -> batch.getAcquiresCount() == 1);
    assertThat(beginEntries.values())
        .singleElement()
        .matches(entry -> !entry.getAcquires().isEmpty());
    commitTransaction(transaction, branch);
  }

  @Test
  void beginPrecedesTheAcquireAtFormatVersion3() {
    startService(FormatVersions.V3);
    GlobalTransaction transaction = createTransaction();
    Branch branch = session.resource().openBranch(transaction.getContext());

    assertThat(awaitResult(() -> branch.tryAcquireAsync(KEYS, List.of()), 100)).isTrue();

    assertThat(beginBatches)
        .singleElement()
        .matches(
            batch ->
                batch.getAcquiresCount() == 0 && batch.getBegins(0).getTransactionToken() == 0);
    commitTransaction(transaction, branch);
  }

  @Test
  void repeatedBeginFindsItsTransaction() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();
    Branch branch = session.resource().openBranch(transaction.getContext());
    appendAction = () -> cluster.resetConnections(1);

    assertThat(awaitResult(() -> branch.tryAcquireAsync(KEYS, List.of()), 1_000))
        .as("no conflict with its own duplicate")
        .isTrue();

    assertThat(beginBatches).hasSize(2);
    assertThat(beginEntries).hasSize(1);
    commitTransaction(transaction, branch);
  }

  /** The leader logs the grant, and no reply reaches the client, whose begin moves on. */
  @Test
  void abandonedBeginReleasesItsLocks() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();
    Branch branch = session.resource().openBranch(transaction.getContext());
    int leaderId = cluster.findLeader(groupId).orElseThrow().getId();
    appendAction = () -> network.blockLink(leaderId, CLIENT_HOST_ID);

    awaitResult(() -> branch.acquireAsync(KEYS, List.of(), TIMEOUT), 5_000);

    assertThat(TransactionIds.getGroupId(transaction.getId())).isNotEqualTo(groupId);
    assertThat(beginEntries.values()).anyMatch(entry -> !entry.getAcquires().isEmpty());
    commitTransaction(transaction, branch);
  }

  @Test
  void minorityRefusesTheFirstAcquireWithinOneSecond() {
    startService(FormatVersions.V4);
    int leaderId = cluster.findLeader(groupId).orElseThrow().getId();
    for (int hostId = 0; hostId < HOST_COUNT; hostId++) {
      for (int minorityId : List.of(leaderId, CLIENT_HOST_ID)) {
        if (hostId != leaderId && hostId != CLIENT_HOST_ID) {
          network.blockLink(hostId, minorityId);
          network.blockLink(minorityId, hostId);
        }
      }
    }
    GlobalTransaction transaction = createTransaction();
    Branch branch = session.resource().openBranch(transaction.getContext());

    assertThatThrownBy(() -> awaitResult(() -> branch.acquireAsync(KEYS, List.of()), 1_000))
        .cause()
        .isInstanceOfSatisfying(
            QuorateException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(transaction.getContext().hasId()).isFalse();
    assertThatThrownBy(() -> awaitResult(transaction::commitAsync, 100))
        .hasCauseInstanceOf(QuorateException.class);
  }

  @Test
  void transactionThatEndsWithoutRequestSendsNothing() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();

    transaction.close();
    Branch branch = session.resource().openBranch(transaction.getContext());

    assertThatThrownBy(() -> awaitResult(() -> branch.acquireAsync(KEYS, List.of()), 100))
        .hasMessageContaining("ended before its begin");
    assertThat(beginBatches).isEmpty();
  }

  @Test
  void cancelledCommitThatFollowsTheBeginIsStillRequested() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();

    session
        .process()
        .execute(
            () -> {
              transaction.commitAsync().cancel(true);
              transaction.close();
            });
    scheduler.runFor(100);

    assertThat(awaitResult(() -> session.client().queryOutcomeAsync(transaction.getId()), 100))
        .isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void closingClientWaitsForCommitThatFollowsTheBegin() {
    startService(FormatVersions.V4);
    GlobalTransaction transaction = createTransaction();

    awaitResult(
        () -> {
          CompletableFuture<Void> commit = transaction.commitAsync();
          ((ClientCore) session.client()).startClose();
          return commit;
        },
        100);

    assertThat(beginEntries).hasSize(1);
  }

  /** A leader's first begin carries nothing, because it precedes the knowledge of the next id. */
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
    session = instance.findSession();
    GlobalTransaction first = createTransaction();
    Branch branch = session.resource().openBranch(first.getContext());
    awaitResult(() -> branch.acquireAsync(KEYS, List.of()), 200);
    commitTransaction(first, branch);
    groupId = TransactionIds.getGroupId(first.getId());
    scheduler.runFor(500);
    history.setListener(this::recordObservation);
  }

  private GlobalTransaction createTransaction() {
    return ((ClientCore) session.client()).createDeferredTransaction(TIMEOUT);
  }

  private void commitTransaction(GlobalTransaction transaction, Branch branch) {
    awaitResult(
        () -> {
          branch.vote(BranchVote.READ_ONLY);
          return transaction.commitAsync();
        },
        2_000);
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

  private void recordObservation(Observation observation) {
    if (observation instanceof Observation.RequestsArrived arrived
        && arrived.requests().getBeginsCount() > 0) {
      beginBatches.add(arrived.requests());
    } else if (observation instanceof Observation.RaftMessageSent(Message message)
        && message.body() instanceof MessageBody.AppendRequest request) {
      long index = request.previous().index();
      for (LogEntry entry : request.entries()) {
        index++;
        CommandBatch commands = parseCommands(entry);
        if (commands.getBeginTimeoutsMsCount() > 0) {
          beginEntries.put(message.groupId() + ":" + index, commands);
          scheduler.schedule(0, appendAction);
          appendAction = () -> {};
        }
      }
    }
  }

  private static CommandBatch parseCommands(LogEntry entry) {
    try {
      return CommandBatch.parseFrom(entry.payload());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
