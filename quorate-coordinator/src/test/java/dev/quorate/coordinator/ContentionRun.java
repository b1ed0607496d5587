package dev.quorate.coordinator;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Open-loop transactions against a {@link TimedCluster}, with databases that take fixed times. */
final class ContentionRun {
  private static final double WARM_UP_MS = 2_000;
  private static final double DRAIN_MS = 5_000;
  private static final double LOCAL_COMMIT_MS = 0.3;
  private static final double BUSINESS_ROLLBACK_SHARE = 0.03;
  private static final int DATABASES_PER_SERVICE = 2;
  private static final int LOCK_WAIT_MS = 2_000;

  /** A branch that writes one row. */
  record Step(String service, int rowIndex, double thinkTimeMs, boolean isNamedByBegin) {
    Step(String service, int rowIndex, double thinkTimeMs) {
      this(service, rowIndex, thinkTimeMs, /* isNamedByBegin= */ false);
    }

    ResourceName getResourceName() {
      return new ResourceName(service + "-" + rowIndex % DATABASES_PER_SERVICE);
    }
  }

  /** Figures of the arrivals after the warm-up. {@code p99Ms} covers every outcome. */
  record Result(
      double commitShare, double commitsPerS, double p99Ms, Map<Status, Integer> counts) {}

  private final TimedCluster cluster;
  private final List<TimedCluster.Connection> homes;
  private final Map<ResourceName, Database> databases = new HashMap<>();
  private final Map<Status, Integer> counts = new EnumMap<>(Status.class);
  private final List<Double> latenciesMs = new ArrayList<>();

  private ContentionRun(TimedCluster cluster) {
    this.cluster = cluster;
    homes = IntStream.range(0, TimedCluster.GROUP_COUNT).mapToObj(cluster::connect).toList();
  }

  static Result run(
      TimedCluster cluster,
      int ratePerS,
      int durationS,
      Function<RandomGenerator, List<Step>> drawSteps) {
    ContentionRun run = new ContentionRun(cluster);
    double endMs = WARM_UP_MS + 1_000.0 * durationS;
    for (double timeMs = 0; timeMs < endMs; ) {
      timeMs += 1_000 * cluster.random.nextExponential() / ratePerS;
      cluster.runUntil(timeMs);
      cluster.schedule(
          timeMs - cluster.getTimeMs(),
          () -> run.new Checkout(drawSteps.apply(cluster.random)).begin());
    }
    cluster.runUntil(endMs + DRAIN_MS);
    List<Double> sortedMs = run.latenciesMs.stream().sorted().toList();
    double commitCount = run.counts.getOrDefault(Status.COMMITTED, 0);
    return new Result(
        commitCount / (sortedMs.size() - run.counts.getOrDefault(Status.ROLLED_BACK, 0)),
        commitCount / durationS,
        sortedMs.get(sortedMs.size() * 99 / 100),
        run.counts);
  }

  private final class Database {
    private final long id;
    private final TimedCluster.Connection connection;

    Database(ResourceName resource) {
      id = resource.computeId();
      connection = cluster.connect(resource.computeGroupId(TimedCluster.GROUP_COUNT));
      connection.call(
          requestId ->
              RequestBatch.newBuilder()
                  .addAttaches(
                      AttachRequest.newBuilder()
                          .setRequestId(requestId)
                          .setResourceName(resource.value())),
          _ -> {});
      poll(RequestBatch.newBuilder());
      poll(RequestBatch.newBuilder());
    }

    private void poll(RequestBatch.Builder batch) {
      connection.call(
          requestId ->
              batch.addPolls(PollRequest.newBuilder().setRequestId(requestId).setResourceId(id)),
          reply -> {
            OrderReport.Builder report =
                OrderReport.newBuilder()
                    .setResourceId(id)
                    .setBatchId(reply.getOrders().getBatchId());
            cluster.schedule(
                LOCAL_COMMIT_MS, () -> poll(RequestBatch.newBuilder().addOrderReports(report)));
          });
    }
  }

  private final class Checkout {
    private final List<Step> steps;
    private final double startMs = cluster.getTimeMs();
    private final TimedCluster.Connection home;
    private long transactionId;

    Checkout(List<Step> steps) {
      this.steps = steps;
      int defaultGroupId = cluster.random.nextInt(homes.size());
      home =
          homes.get(
              steps.stream()
                  .filter(Step::isNamedByBegin)
                  .map(step -> step.getResourceName().computeGroupId(TimedCluster.GROUP_COUNT))
                  .findFirst()
                  .orElse(defaultGroupId));
    }

    void begin() {
      home.call(
          requestId ->
              RequestBatch.newBuilder()
                  .addBegins(BeginRequest.newBuilder().setRequestId(requestId).setTimeoutMs(5_000)),
          reply -> {
            transactionId = reply.getTransactionId();
            runStep(0);
          });
    }

    private void runStep(int index) {
      if (index < steps.size()) {
        cluster.schedule(steps.get(index).thinkTimeMs(), () -> acquire(index));
      } else {
        decide(cluster.random.nextDouble() < BUSINESS_ROLLBACK_SHARE ? Status.ROLLED_BACK : null);
      }
    }

    private void acquire(int index) {
      Step step = steps.get(index);
      Database database = databases.computeIfAbsent(step.getResourceName(), Database::new);
      AcquireRequest.Builder acquire =
          AcquireRequest.newBuilder()
              .setResourceId(database.id)
              .setTransactionId(transactionId)
              .setBranchId(index)
              .setPreparedBranchCount(index)
              .setWaitMs(LOCK_WAIT_MS)
              .addWriteKeys(LockKey.inNamespace("t").addInteger(step.rowIndex()).build().encoded());
      database.connection.call(
          requestId -> RequestBatch.newBuilder().addAcquires(acquire.setRequestId(requestId)),
          reply -> {
            if (reply.getStatus() != Status.OK) {
              decide(reply.getStatus());
              return;
            }
            cluster.schedule(
                LOCAL_COMMIT_MS,
                () -> {
                  vote(database, index);
                  runStep(index + 1);
                });
          });
    }

    private void vote(Database database, int index) {
      VoteRequest.Builder vote =
          VoteRequest.newBuilder()
              .setResourceId(database.id)
              .setTransactionId(transactionId)
              .setBranchId(index)
              .setVote(Vote.PREPARED);
      database.connection.call(
          requestId -> RequestBatch.newBuilder().addVotes(vote.setRequestId(requestId)), _ -> {});
    }

    /** Rolls back because of {@code failure}, or commits if it is null. */
    private void decide(Status failure) {
      DecideRequest.Builder decide = DecideRequest.newBuilder().setTransactionId(transactionId);
      if (failure != null) {
        decide.setRollbackCause(RollbackCause.REQUESTED);
      }
      home.call(
          requestId -> RequestBatch.newBuilder().addDecides(decide.setRequestId(requestId)),
          reply -> {
            if (startMs >= WARM_UP_MS) {
              counts.merge(failure == null ? reply.getStatus() : failure, 1, Integer::sum);
              latenciesMs.add(cluster.getTimeMs() - startMs);
            }
          });
    }
  }
}
