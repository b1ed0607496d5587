package dev.quorate.testkit.simulation.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The initiator of one transaction. Besides the usual course, it abandons the transaction, lets a
 * branch race its decision, or swallows a branch's failure and asks for commit.
 */
final class TransactionRun {
  private static final List<Integer> TIMEOUTS_MS = List.of(60, 300, 1_000, 1_000, 2_500, 2_500);

  private final Services services;
  private final ServiceInstance.Session session;
  private final Scheduler scheduler;
  private final History history;
  private final GlobalTransaction transaction;
  private final int timeoutMs;
  private final int branchCount;
  private int startedBranchCount;
  private @Nullable BranchRun ownBranch;
  private boolean hasOwnResponse;

  private TransactionRun(
      Services services,
      ServiceInstance.Session session,
      GlobalTransaction transaction,
      int timeoutMs) {
    this.services = services;
    this.session = session;
    this.transaction = transaction;
    this.timeoutMs = timeoutMs;
    scheduler = services.getScheduler();
    history = services.getHistory();
    branchCount = scheduler.getRandom().nextInt(1, 5);
  }

  static void start(Services services, ServiceInstance.Session session) {
    int timeoutMs = services.getScheduler().drawElement(TIMEOUTS_MS);
    if (services.usesBusinessKeys() && services.getScheduler().drawChance(0.7)) {
      startWithKey(services, session, timeoutMs);
      return;
    }
    if (services.getScheduler().drawChance(0.3)) {
      startWithOwnBranch(services, session, timeoutMs);
      return;
    }
    LongConsumer beginRecorder = createBeginRecorder(services, timeoutMs);
    session
        .process()
        .runOnCompletion(
            session.client().beginAsync(Duration.ofMillis(timeoutMs)),
            (transaction, failure) -> {
              if (failure == null) {
                beginRecorder.accept(transaction.getId());
                new TransactionRun(services, session, transaction, timeoutMs).scheduleNextStep();
              }
            });
  }

  /** Call it when the begin is requested, and pass the transaction's id to the result. */
  private static LongConsumer createBeginRecorder(Services services, int timeoutMs) {
    long requestNanos = services.getScheduler().getTimeNanos();
    return id -> {
      services.getHistory().getLostTransactions().recordBegin(id, requestNanos);
      services.getHistory().recordObservation(new Observation.Began(id, timeoutMs));
    };
  }

  /** The keys in use move with the time, and a few begins repeat one from any earlier time. */
  private static void startWithKey(
      Services services, ServiceInstance.Session session, int timeoutMs) {
    Scheduler scheduler = services.getScheduler();
    History history = services.getHistory();
    long newestNumber = scheduler.getTimeNanos() / MILLISECONDS.toNanos(50);
    long age = scheduler.getRandom().nextLong(scheduler.drawChance(0.2) ? newestNumber + 1 : 4);
    String key = "key-" + (newestNumber - age);
    LongConsumer beginRecorder = createBeginRecorder(services, timeoutMs);
    session
        .process()
        .runOnCompletion(
            session.client().beginWithKeyAsync(key, Duration.ofMillis(timeoutMs)),
            (transaction, failure) -> {
              if (failure == null) {
                beginRecorder.accept(transaction.getId());
                history.recordObservation(new Observation.KeyShown(transaction.getId(), key));
                new TransactionRun(services, session, transaction, timeoutMs).scheduleNextStep();
              } else if (failure instanceof DuplicateTransactionException duplicate) {
                long id = duplicate.getTransactionId();
                history.recordObservation(new Observation.KeyShown(id, key));
                history.recordObservation(new Observation.OutcomeShown(id, true, "a duplicate"));
              }
            });
  }

  /** The begin travels with that branch's first acquire, if the format version permits (R15). */
  private static void startWithOwnBranch(
      Services services, ServiceInstance.Session session, int timeoutMs) {
    GlobalTransaction transaction =
        ((ClientCore) session.client()).createDeferredTransaction(Duration.ofMillis(timeoutMs));
    transaction.getContext().runWhenBegun(createBeginRecorder(services, timeoutMs));
    TransactionRun run = new TransactionRun(services, session, transaction, timeoutMs);
    run.startedBranchCount++;
    run.ownBranch =
        services.startOwnBranch(session, transaction.getContext(), run::handleOwnResponse);
    if (run.scheduler.drawChance(0.03)) {
      session.process().schedule(run.scheduler.drawDelayNanos(0.01, 10), run::abandonOwnBranch);
    }
  }

  private void handleOwnResponse(BranchRun.Response response) {
    if (!hasOwnResponse) {
      hasOwnResponse = true;
      if (response.isSucceeded()) {
        scheduleNextStep();
      } else {
        transaction.close();
      }
    }
  }

  /** A branch that responds before its local commit responds twice, and only the first counts. */
  private Consumer<BranchRun.Response> createOwnResponder() {
    AtomicBoolean hasResponse = new AtomicBoolean();
    return response -> {
      if (hasResponse.getAndSet(true)) {
        return;
      }
      if (response.isSucceeded() || scheduler.drawChance(0.5)) {
        scheduleNextStep();
      } else {
        transaction.close();
      }
    };
  }

  private void abandonOwnBranch() {
    handleOwnResponse(new BranchRun.Response(false, true));
  }

  private void scheduleNextStep() {
    if (scheduler.drawChance(0.01)) {
      if (ownBranch != null) {
        ownBranch.abandonCoveredBranches();
      }
    } else {
      long thinkTimeNanos =
          scheduler.drawChance(0.06)
              ? scheduler.getRandom().nextLong(MILLISECONDS.toNanos(timeoutMs + 400L))
              : scheduler.drawDelayNanos(0.01, 10);
      session
          .process()
          .schedule(
              thinkTimeNanos, startedBranchCount < branchCount ? this::callBranch : this::decide);
    }
  }

  private void callBranch() {
    startedBranchCount++;
    if (ownBranch != null
        && scheduler.drawChance(0.6)
        && ownBranch.tryStartCoveredBranch(createOwnResponder())) {
      return;
    }
    BranchCall call = new BranchCall();
    call.branch =
        services.callBranch(
            BranchRun.createCalleeContext(call.outgoingCall),
            /* isRequired= */ true,
            response -> session.process().execute(() -> call.complete(response)));
    session
        .process()
        .schedule(
            scheduler.drawDelayNanos(100, 3_000),
            () -> call.complete(new BranchRun.Response(false, false)));
  }

  private void decide() {
    if (scheduler.drawChance(0.03)) {
      services.startLateBranches(transaction);
      session.process().schedule(scheduler.drawDelayNanos(5, 50), this::rollBack);
      return;
    }
    if (scheduler.drawChance(0.08)) {
      services.callBranch(
          BranchRun.createDuplicateContext(transaction), /* isRequired= */ false, response -> {});
    }
    if (scheduler.drawChance(0.1)) {
      rollBack();
      return;
    }
    history.recordObservation(new Observation.CommitRequested(transaction.getId(), branchCount));
    session
        .process()
        .runOnCompletion(
            transaction.commitAsync(), (ignored, failure) -> recordReply(true, failure));
    if (scheduler.drawChance(0.03)) {
      session.process().schedule(scheduler.drawDelayNanos(0.01, 100), this::rollBack);
    }
  }

  private void rollBack() {
    session
        .process()
        .runOnCompletion(
            transaction.rollbackAsync(), (ignored, failure) -> recordReply(false, failure));
  }

  private void recordReply(boolean isCommitRequest, @Nullable Throwable failure) {
    ErrorCode code = failure == null ? null : ((QuorateException) failure).getCode();
    if (code == ErrorCode.OUTCOME_UNKNOWN) {
      services.queryOutcome(session, transaction.getId(), outcome -> {});
    } else {
      boolean isCommitted = code == null ? isCommitRequest : code == ErrorCode.ALREADY_COMMITTED;
      history.recordObservation(
          new Observation.OutcomeShown(transaction.getId(), isCommitted, "a reply"));
    }
  }

  /** A call to another service, which ends with its first response or its timeout. */
  private final class BranchCall {
    private final OutgoingCall outgoingCall = transaction.getContext().beginCall();
    private @Nullable BranchRun branch;
    private boolean isComplete;

    void complete(BranchRun.Response response) {
      if (isComplete) {
        return;
      }
      isComplete = true;
      // R2 covers a swallowed failure of a member, or one that the response reports.
      if (branch != null
          && (response.isSucceeded() || (branch.isMember() && scheduler.drawChance(0.5)))) {
        outgoingCall.recordReceipt(branch.createOptimisticReceipt());
        scheduleNextStep();
      } else if (response.isRollbackOnly() && scheduler.drawChance(0.5)) {
        outgoingCall.close();
        scheduleNextStep();
      } else {
        outgoingCall.close();
        rollBack();
      }
    }
  }
}
