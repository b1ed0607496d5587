package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster that has left its startup, with one database for each group. */
final class CheckoutTrial {
  private static final int FIRST_INSTANCE_HOST_ID = 10;

  final Scheduler scheduler;
  final Network network;
  final SimulatedCluster cluster;
  private final List<ServiceInstance.Session> sessions;
  private final int branchCount;
  int commitCount;
  private boolean retriesBegins = true;

  CheckoutTrial(long seed, SimulatedCluster.Size size, int branchCount) {
    this.branchCount = branchCount;
    scheduler = new Scheduler(seed);
    History history = new History(scheduler, null);
    network =
        new Network(
            scheduler, FIRST_INSTANCE_HOST_ID + size.groupCount(), MICROSECONDS.toNanos(200));
    cluster = new SimulatedCluster(scheduler, network, history, size, LimitChoice.DEFAULTS);
    cluster.startFoundingNodes();
    scheduler.runFor(10_000);
    List<ServiceInstance> instances = new ArrayList<>();
    for (int index = 0; index < size.groupCount(); index++) {
      instances.add(
          new ServiceInstance(
              FIRST_INSTANCE_HOST_ID + index,
              new ModelDatabase(new ResourceName("database-" + index), 1, history),
              scheduler,
              cluster,
              ClientConfig.builder().setSeeds(cluster.listSeeds()).build(),
              ServiceInstance.Defect.NONE));
    }
    scheduler.runFor(1_000);
    sessions = new Services(scheduler, history, instances, 0, 0).listSessions();
  }

  void disableRetries() {
    retriesBegins = false;
  }

  List<Long> listTerms() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listGroups().stream())
        .map(group -> group.getReplica().getTerm())
        .toList();
  }

  List<Checkout> offerLoad(int ratePerS, int durationMs) {
    List<Checkout> checkouts = new ArrayList<>();
    for (long elapsedMs = 1; elapsedMs <= durationMs; elapsedMs++) {
      while (checkouts.size() < ratePerS * elapsedMs / 1_000) {
        Checkout checkout = new Checkout();
        checkouts.add(checkout);
        checkout.process.execute(checkout::beginTransaction);
      }
      scheduler.runFor(1);
    }
    return checkouts;
  }

  final class Checkout {
    private final ServiceInstance.Session initiator = scheduler.drawElement(sessions);
    private final SimulatedProcess process = initiator.process();
    private final long arrivalNanos = scheduler.getTimeNanos();
    long beginMs = Long.MAX_VALUE;
    long commitMs = Long.MAX_VALUE;

    boolean isCommitted() {
      return commitMs != Long.MAX_VALUE;
    }

    @Override
    public String toString() {
      return "arrivalNanos=%d beginMs=%d commitMs=%d".formatted(arrivalNanos, beginMs, commitMs);
    }

    void beginTransaction() {
      process.runOnCompletion(
          initiator.client().beginAsync(Duration.ofSeconds(5)),
          (transaction, failure) -> {
            if (failure == null) {
              beginMs = measureElapsedMs();
              runBranches(transaction, branchCount);
            } else if (retriesBegins) {
              process.schedule(MILLISECONDS.toNanos(50), this::beginTransaction);
            }
          });
    }

    private void runBranches(GlobalTransaction transaction, int remainingCount) {
      if (remainingCount == 0) {
        process.runOnCompletion(
            transaction.commitAsync(),
            (_, failure) -> {
              if (failure == null) {
                commitMs = measureElapsedMs();
                commitCount++;
              }
            });
        return;
      }
      ServiceInstance.Session callee = scheduler.drawElement(sessions);
      LockKey key =
          LockKey.inNamespace("row")
              .addInteger(transaction.getId())
              .addInteger(remainingCount)
              .build();
      Branch branch = callee.resource().openBranch(transaction.getContext());
      callee
          .process()
          .runOnCompletion(
              branch.acquireAsync(List.of(key), List.of()),
              (_, failure) -> {
                branch.vote(failure == null ? BranchVote.READ_ONLY : BranchVote.FAILED);
                runBranches(transaction, failure == null ? remainingCount - 1 : 0);
              });
    }

    private long measureElapsedMs() {
      return NANOSECONDS.toMillis(scheduler.getTimeNanos() - arrivalNanos);
    }
  }
}
