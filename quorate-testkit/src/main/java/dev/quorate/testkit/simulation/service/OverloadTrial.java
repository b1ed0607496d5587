package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A step to three times the capacity of one bottleneck, and back, with transactions that never
 * conflict. The step must not lower the goodput, and everything must commit again after it.
 */
public final class OverloadTrial {
  /** What limits the rate. */
  public enum Bottleneck {
    NODES,
    ALL_INSTANCES,
    /** The transactions that do not use this instance must all commit. */
    ONE_INSTANCE,
    /** A queue before every first branch, which no client can measure, as in a web server. */
    APPLICATION_QUEUE
  }

  private static final int CAPACITY_PER_S = 2_000;
  private static final long TRANSACTION_COST_NANOS = 1_000_000_000 / CAPACITY_PER_S;
  private static final int BRANCH_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int STEP_S = 5;
  private static final double MIN_GOODPUT_SHARE = 0.7;

  private final Scheduler scheduler;
  private final List<ServiceInstance.Session> sessions;
  private final Bottleneck bottleneck;
  private long applicationQueueEndNanos;
  private int commitCount;
  private int failureCount;

  /** All instances must be connected. {@code nodeCostSetter} sets the cost of one request. */
  public OverloadTrial(
      Services services, Bottleneck bottleneck, int nodeCount, LongConsumer nodeCostSetter) {
    this.bottleneck = bottleneck;
    scheduler = services.getScheduler();
    sessions = services.listSessions();
    if (bottleneck == Bottleneck.NODES) {
      nodeCostSetter.accept(TRANSACTION_COST_NANOS * nodeCount / (2 * BRANCH_COUNT + 1));
    }
  }

  public void runTrial() {
    offerLoad(CAPACITY_PER_S / 2, 1);
    offerLoad(3 * CAPACITY_PER_S, 1);
    offerLoad(3 * CAPACITY_PER_S, STEP_S);
    if (commitCount < MIN_GOODPUT_SHARE * CAPACITY_PER_S * STEP_S) {
      throw createViolation("OverloadKeepsGoodput");
    }
    offerLoad(CAPACITY_PER_S / 2, 3);
    offerLoad(CAPACITY_PER_S / 2, 1);
    if (failureCount > 0) {
      throw createViolation("OverloadEndsWithTheLoad");
    }
  }

  private InvariantViolation createViolation(String invariantName) {
    return new InvariantViolation(
        invariantName,
        "%d commits and %d failures with the bottleneck %s"
            .formatted(commitCount, failureCount, bottleneck));
  }

  private void offerLoad(int ratePerS, int durationS) {
    commitCount = 0;
    failureCount = 0;
    for (int elapsedMs = 0; elapsedMs < 1_000 * durationS; elapsedMs++) {
      for (int count = 0; count < ratePerS / 1_000; count++) {
        Checkout checkout = new Checkout();
        checkout.initiator.process().execute(checkout::beginTransaction);
      }
      scheduler.runFor(1);
    }
  }

  private long getBranchCostNanos(ServiceInstance.Session callee) {
    boolean isLimited =
        bottleneck == Bottleneck.ALL_INSTANCES
            || (bottleneck == Bottleneck.ONE_INSTANCE && callee.equals(sessions.getFirst()));
    return isLimited ? TRANSACTION_COST_NANOS * sessions.size() / BRANCH_COUNT : 0;
  }

  private final class Checkout {
    final ServiceInstance.Session initiator =
        scheduler.drawElement(sessions.subList(1, sessions.size()));
    private final List<ServiceInstance.Session> callees =
        List.of(scheduler.drawElement(sessions), scheduler.drawElement(sessions));

    void beginTransaction() {
      initiator
          .process()
          .runOnCompletion(
              initiator.client().beginAsync(TIMEOUT),
              (transaction, failure) -> {
                if (failure == null) {
                  scheduler.schedule(enterApplicationQueue(), () -> callBranch(transaction, 0));
                } else {
                  recordResult(false);
                }
              });
    }

    /** Returns the time until the transaction leaves the queue. */
    private long enterApplicationQueue() {
      if (bottleneck != Bottleneck.APPLICATION_QUEUE) {
        return 0;
      }
      long nowNanos = scheduler.getTimeNanos();
      applicationQueueEndNanos =
          Math.max(applicationQueueEndNanos, nowNanos) + TRANSACTION_COST_NANOS;
      return applicationQueueEndNanos - nowNanos;
    }

    private void callBranch(GlobalTransaction transaction, int branchIndex) {
      ServiceInstance.Session callee = callees.get(branchIndex);
      OutgoingCall call = transaction.getContext().beginCall();
      TransactionContext context = BranchRun.createCalleeContext(call);
      Branch branch = callee.resource().openBranch(context);
      LockKey key = LockKey.inNamespace("overload").addInteger(transaction.getId()).build();
      callee
          .process()
          .runOnCompletion(
              branch.acquireAsync(List.of(key), List.of()),
              (_, failure) -> {
                callee.process().consumeCpu(failure == null ? getBranchCostNanos(callee) : 0);
                branch.vote(failure == null ? BranchVote.READ_ONLY : BranchVote.FAILED);
                call.recordReceipt(context.createReceipt());
                if (failure == null && branchIndex + 1 < BRANCH_COUNT) {
                  callBranch(transaction, branchIndex + 1);
                } else {
                  initiator
                      .process()
                      .runOnCompletion(
                          transaction.commitAsync(),
                          (_, rollback) -> recordResult(rollback == null));
                }
              });
    }

    private void recordResult(boolean isCommitted) {
      if (isCommitted) {
        commitCount++;
        return;
      }
      failureCount++;
      if (bottleneck == Bottleneck.ONE_INSTANCE && !callees.contains(sessions.getFirst())) {
        throw createViolation("OverloadIsIsolated");
      }
    }
  }
}
