package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Pins what one checkout costs the coordinator, without phase two. Production clients send the
 * requests of the Spring example to simulated nodes: 6 acquires in three branches, and a covered
 * one.
 */
class CheckoutCostTest {
  private static final int GROUP_COUNT = 3;

  private final Scheduler scheduler = new Scheduler(1);
  private final History history = new History(scheduler, null);
  private Network network = new Network(scheduler, 10, 100_000);
  private SimulatedCluster cluster = createCluster();
  private final Map<String, Integer> requestCounts = new TreeMap<>();
  private final Map<String, Integer> recordCounts = new TreeMap<>();
  private final Set<List<Long>> countedEntries = new HashSet<>();

  /** Each delivered record is a message between leaders, and its answer is another. */
  private int leaderMessageCount;

  @Test
  void checkoutHasPinnedCost() {
    List<ServiceInstance.Session> sessions = startServices();
    history.setListener(this::countObservation);

    runCheckout(sessions.get(0), sessions.get(1), sessions.get(2));
    scheduler.runFor(2_000);

    assertThat(requestCounts)
        .isEqualTo(Map.of("begin", 1, "acquire", 6, "vote", 3, "decide", 1, "acknowledgement", 1));
    assertThat(recordCounts)
        .isEqualTo(
            Map.of(
                "begin",
                1,
                "acquire",
                6,
                "enlistment",
                2,
                "decide",
                1,
                "saved commit",
                1,
                "outcome",
                2,
                "forget",
                1,
                "acknowledgement",
                1));
    assertThat(leaderMessageCount).isEqualTo(8);
  }

  /** Both take two round trips. Waiting for the home leader's apply would add a third (M6). */
  @Test
  void enlistmentAddsNoRoundTripToAnAcquire() {
    network = new Network(scheduler, 10, /* baseLatencyNanos= */ 3_000_000);
    cluster = createCluster();
    List<ServiceInstance.Session> sessions = startServices();
    long[] durationsNanos = new long[GROUP_COUNT];

    for (int count = 0; count < 30; count++) {
      GlobalTransaction transaction =
          awaitResult(
              sessions.getFirst(),
              () -> sessions.getFirst().client().beginAsync(Duration.ofSeconds(30)));
      history.recordObservation(new Observation.Began(transaction.getId(), 30_000));
      for (int index = 0; index < GROUP_COUNT; index++) {
        Branch branch = sessions.get(index).resource().openBranch(transaction.getContext());
        long startNanos = scheduler.getTimeNanos();
        durationsNanos[index] +=
            awaitResult(
                sessions.get(index),
                () ->
                    branch
                        .acquireAsync(List.of(), List.of())
                        .thenApply(_ -> scheduler.getTimeNanos() - startNanos));
      }
    }

    assertThat(Math.max(durationsNanos[1], durationsNanos[2]))
        .isLessThan(durationsNanos[0] * 5 / 4);
  }

  /** The other two nodes commit the acquire, but only the resource leader's gets the enlistment. */
  @Test
  void grantWaitsUntilAQuorumHasSyncedTheEnlistment() {
    List<ServiceInstance.Session> sessions = startServices();
    GlobalTransaction transaction = beginWithBranch(sessions.getFirst());
    int homeNodeId = findLeaderNode(0).getId();
    network.blockLink(homeNodeId, findLeaderNode(2).getId());
    findLeaderNode(1).getDisk().addLatency(MILLISECONDS.toNanos(80));
    long startNanos = scheduler.getTimeNanos();

    runBranch(sessions.get(1), transaction.getContext(), /* acquireCount= */ 1);

    assertThat(scheduler.getTimeNanos() - startNanos).isGreaterThan(MILLISECONDS.toNanos(80));
  }

  @Test
  void closingClientDeliversACommitWithACoveredBranch() {
    ServiceInstance.Session order = startServices().getFirst();
    GlobalTransaction transaction = beginWithBranch(order);
    commitBranch(order, openCoveredBranch(order, transaction));
    history.recordObservation(new Observation.CommitRequested(transaction.getId(), 0));

    awaitResult(
        order,
        () -> {
          CompletableFuture<Void> commit = transaction.commitAsync();
          ((ClientCore) order.client()).startClose();
          return commit;
        });

    assertThat(order.resource().openBranch(transaction.getContext()).tryCover()).isFalse();
  }

  @Test
  void unfinishedCoveredBranchRollsTheCommitBack() {
    ServiceInstance.Session order = startServices().getFirst();
    GlobalTransaction transaction = beginWithBranch(order);
    openCoveredBranch(order, transaction);

    assertThatThrownBy(() -> awaitResult(order, transaction::commitAsync))
        .hasCauseInstanceOf(TransactionRolledBackException.class)
        .hasMessageContaining("a local transaction was unfinished");
  }

  @Test
  void participantCannotCoverABranch() {
    ServiceInstance.Session order = startServices().getFirst();
    String header = beginWithBranch(order).getContext().beginCall().getHeaderValue();

    assertThat(order.resource().openBranch(TransactionContext.fromHeader(header)).tryCover())
        .isFalse();
  }

  private SimulatedCluster createCluster() {
    return new SimulatedCluster(
        scheduler,
        network,
        history,
        new SimulatedCluster.Size(3, 3, GROUP_COUNT, 1),
        LimitChoice.DEFAULTS);
  }

  private SimulatedNode findLeaderNode(int databaseIndex) {
    int groupId = new ResourceName("database-" + databaseIndex).computeGroupId(GROUP_COUNT);
    return cluster.findLeader(groupId).orElseThrow();
  }

  /** Names that end in consecutive numbers have different groups. */
  private List<ServiceInstance.Session> startServices() {
    cluster.startFoundingNodes();
    List<ServiceInstance> instances = new ArrayList<>();
    for (int index = 0; index < GROUP_COUNT; index++) {
      instances.add(
          new ServiceInstance(
              5 + index,
              new ModelDatabase(new ResourceName("database-" + index), 1, history),
              scheduler,
              cluster,
              ClientConfig.builder().setSeeds(cluster.listSeeds()).build(),
              ServiceInstance.Defect.NONE));
      instances.getLast().stopFaults();
    }
    scheduler.runFor(3_000);
    return instances.stream().map(ServiceInstance::findSession).toList();
  }

  private void runCheckout(
      ServiceInstance.Session order,
      ServiceInstance.Session stock,
      ServiceInstance.Session wallet) {
    GlobalTransaction transaction = beginWithBranch(order);
    callService(stock, transaction, /* acquireCount= */ 3);
    callService(wallet, transaction, /* acquireCount= */ 2);
    commitBranch(order, openCoveredBranch(order, transaction));
    history.recordObservation(new Observation.CommitRequested(transaction.getId(), 0));
    awaitResult(order, transaction::commitAsync);
  }

  private GlobalTransaction beginWithBranch(ServiceInstance.Session order) {
    GlobalTransaction transaction =
        awaitResult(order, () -> order.client().beginAsync(Duration.ofSeconds(30)));
    history.recordObservation(new Observation.Began(transaction.getId(), 30_000));
    runBranch(order, transaction.getContext(), /* acquireCount= */ 1);
    return transaction;
  }

  private static Branch openCoveredBranch(
      ServiceInstance.Session order, GlobalTransaction transaction) {
    Branch covered = order.resource().openBranch(transaction.getContext());
    assertThat(covered.tryCover()).isTrue();
    return covered;
  }

  private void callService(
      ServiceInstance.Session callee, GlobalTransaction transaction, int acquireCount) {
    OutgoingCall call = transaction.getContext().beginCall();
    TransactionContext context = TransactionContext.fromHeader(call.getHeaderValue());
    runBranch(callee, context, acquireCount);
    call.recordReceipt(context.createReceipt());
  }

  private void runBranch(
      ServiceInstance.Session session, TransactionContext context, int acquireCount) {
    Branch branch = session.resource().openBranch(context);
    for (int row = 0; row < acquireCount; row++) {
      List<LockKey> keys = List.of(LockKey.inNamespace("rows").addInteger(row).build());
      awaitResult(session, () -> branch.acquireAsync(keys, List.of()));
    }
    commitBranch(session, branch);
  }

  private void commitBranch(ServiceInstance.Session session, Branch branch) {
    session.database().commitBranch(branch.getTransactionId(), branch.getBranchId(), List.of());
    awaitResult(
        session,
        () -> {
          branch.vote(BranchVote.PREPARED);
          return CompletableFuture.completedFuture(true);
        });
  }

  private <T> T awaitResult(ServiceInstance.Session session, Supplier<CompletableFuture<T>> call) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    session.process().execute(() -> results.add(call.get()));
    assertThat(scheduler.runUntil(() -> !results.isEmpty() && results.getFirst().isDone(), 200))
        .isTrue();
    return results.getFirst().join();
  }

  private void countObservation(Observation observation) {
    if (observation instanceof Observation.RequestsArrived arrived) {
      RequestBatch requests = arrived.requests();
      addCount(requestCounts, "begin", requests.getBeginsCount());
      addCount(requestCounts, "acquire", requests.getAcquiresCount());
      addCount(requestCounts, "vote", requests.getVotesCount());
      addCount(requestCounts, "decide", requests.getDecidesCount());
      addCount(requestCounts, "acknowledgement", requests.getAcknowledgedTransactionIdsCount());
    } else if (observation instanceof Observation.RaftMessageSent(Message message)
        && message.body() instanceof MessageBody.AppendRequest request) {
      long index = request.previous().index();
      for (LogEntry entry : request.entries()) {
        if (countedEntries.add(List.of((long) message.groupId(), ++index))) {
          countRecords(parseCommands(entry));
        }
      }
    }
  }

  private void countRecords(CommandBatch commands) {
    addCount(recordCounts, "begin", commands.getBeginTimeoutsMsCount());
    addCount(recordCounts, "acquire", countWordRecords(commands.getAcquires(), Acquire::readFrom));
    addCount(recordCounts, "decide", commands.getDecidesCount());
    addCount(recordCounts, "saved commit", commands.getSavedCommitTransactionIdsCount());
    addCount(recordCounts, "forget", commands.getForgottenTransactionIdsCount());
    addCount(recordCounts, "acknowledgement", commands.getAcknowledgedTransactionIdsCount());
    for (Delivery delivery : commands.getDeliveriesList()) {
      countDelivered(
          "enlistment", countWordRecords(delivery.getEnlistments(), Enlistment::readFrom));
      countDelivered(
          "vote",
          countWordRecords(
              delivery.getVotes(), dev.quorate.coordinator.command.BranchVote::readFrom));
      countDelivered("outcome", countWordRecords(delivery.getResolves(), Resolve::readFrom));
    }
  }

  private void countDelivered(String kind, int recordCount) {
    addCount(recordCounts, kind, recordCount);
    leaderMessageCount += 2 * recordCount;
  }

  private static int countWordRecords(ByteString words, Consumer<WordReader> recordReader) {
    int recordCount = 0;
    for (WordReader reader = new WordReader(words); reader.hasNext(); recordCount++) {
      recordReader.accept(reader);
    }
    return recordCount;
  }

  private static CommandBatch parseCommands(LogEntry entry) {
    try {
      return CommandBatch.parseFrom(entry.payload());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private static void addCount(Map<String, Integer> counts, String kind, int count) {
    if (count > 0) {
      counts.merge(kind, count, Integer::sum);
    }
  }
}
