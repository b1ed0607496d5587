package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Back-to-back transactions without contention, for runs in which only one node fails. A begin that
 * is repeated succeeds within 2 s, and every transaction that began commits within 2 s more.
 */
final class AvailabilityProbe {
  private static final long MAX_DURATION_NANOS = MILLISECONDS.toNanos(2_000);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);

  private final Services services;
  private final Scheduler scheduler;
  private final ServiceInstance.Session session;

  AvailabilityProbe(Services services, ServiceInstance.Session session) {
    this.services = services;
    this.session = session;
    scheduler = services.getScheduler();
  }

  void start() {
    if (services.isLoadRunning()) {
      beginTransaction(scheduler.getTimeNanos());
    }
  }

  private void beginTransaction(long startNanos) {
    session
        .process()
        .runOnCompletion(
            session.client().beginAsync(TRANSACTION_TIMEOUT),
            (transaction, failure) -> {
              checkStep("BeginSucceedsWithinTwoSeconds", startNanos, null);
              if (failure != null) {
                beginTransaction(startNanos);
              } else {
                runBranch(transaction, scheduler.getTimeNanos());
              }
            });
  }

  private void runBranch(GlobalTransaction transaction, long startNanos) {
    ServiceInstance.Session callee = scheduler.drawElement(services.listSessions());
    Branch branch = callee.resource().openBranch(transaction.getContext());
    LockKey key = LockKey.inNamespace("probe").addInteger(transaction.getId()).build();
    session
        .process()
        .runOnCompletion(
            branch
                .acquireAsync(List.of(key), List.of())
                .thenRun(() -> branch.vote(BranchVote.READ_ONLY))
                .thenCompose(ignored -> transaction.commitAsync()),
            (ignored, failure) -> {
              checkStep("TransactionSurvivesFailover", startNanos, failure);
              session.process().schedule(scheduler.drawDelayNanos(5, 100), this::start);
            });
  }

  private void checkStep(String invariantName, long startNanos, @Nullable Throwable failure) {
    long elapsedNanos = scheduler.getTimeNanos() - startNanos;
    if (failure != null || elapsedNanos > MAX_DURATION_NANOS) {
      throw new InvariantViolation(
          invariantName,
          "host %d took %.0f ms, with failure %s"
              .formatted(session.process().getHostId(), elapsedNanos / 1e6, failure));
    }
  }
}
