package dev.quorate.testkit.participant.memory;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.EscrowAmount;
import dev.quorate.client.LockRequest;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.testkit.history.AcquireRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.StripedRecordWriter;
import dev.quorate.testkit.participant.BatchingExecutor;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.BranchFailures;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.InstanceFaults;
import dev.quorate.testkit.participant.RecordingPhaseTwoHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of an instance, with its own client. A branch is a chain of callbacks: acquire,
 * the optional delay, the local commit, the vote.
 *
 * <p>Branches run on the client's event loop, which all instances of a database share, so the state
 * of the clients and the database stays in one processor's cache.
 */
final class MemoryInstance {
  /** The default of the JDBC wrapper. */
  private static final Duration LOCK_WAIT = DataSourceOptions.builder().build().lockWaitTimeout();

  private enum State {
    RUNNING,
    PAUSED,
    KILLED
  }

  /** What all instances of a process share. */
  record Environment(
      List<TableLocks> tableLocks,
      ScheduledExecutorService timer,
      StripedRecordWriter<DeliveryRecord> deliveryWriter,
      RecordWriter<AcquireRecord> acquireWriter) {}

  /** The amount of each row, and its margin unless all are 0. */
  private record Grant(List<EscrowAmount> amounts, List<Long> margins) {}

  private final Environment environment;
  private final MemoryDatabase database;
  private final InstanceFaults faults;
  private final QuorateClient client;
  private final Executor eventLoop;
  private final Resource resource;
  private final List<Runnable> pausedSteps = new ArrayList<>();
  private volatile State state = State.RUNNING;

  MemoryInstance(
      Environment environment,
      Catalog.Instance instance,
      ClientFactory clientFactory,
      MemoryDatabase database,
      InstanceFaults faults) {
    this.environment = environment;
    this.database = database;
    this.faults = faults;
    client = clientFactory.connectClient(instance.formatName());
    eventLoop = BatchingExecutor.forEventLoop(client.getEventLoop());
    resource =
        client.openResource(
            instance.database().name(),
            new RecordingPhaseTwoHandler(
                this::applyBatch,
                instance.database().index(),
                faults,
                environment.deliveryWriter()::writeRecord));
    resource.witnessTerm(database.getTerm());
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  void callBranch(BranchCall call, BranchCallback callback) {
    eventLoop.execute(() -> startBranch(call, callback));
  }

  private void startBranch(BranchCall call, BranchCallback callback) {
    switch (state) {
      case RUNNING -> acquireLocks(call, callback);
      case PAUSED -> runStep(() -> startBranch(call, callback));
      case KILLED -> callback.handleFailure(BranchResult.UNREACHABLE);
    }
  }

  synchronized void pause() {
    if (state == State.RUNNING) {
      state = State.PAUSED;
    }
  }

  void resume() {
    changeState(State.RUNNING);
  }

  /** Ends the incarnation: no branch commits locally afterwards, and no pending vote is sent. */
  void kill() {
    client.abort();
    changeState(State.KILLED);
  }

  private void changeState(State newState) {
    List<Runnable> steps;
    synchronized (this) {
      if (state != State.KILLED) {
        state = newState;
      }
      steps = List.copyOf(pausedSteps);
      pausedSteps.clear();
    }
    steps.forEach(Runnable::run);
  }

  /** Runs {@code step} now, or at the end of the current pause. */
  private void runStep(Runnable step) {
    if (state == State.PAUSED) {
      synchronized (this) {
        if (state == State.PAUSED) {
          pausedSteps.add(step);
          return;
        }
      }
    }
    step.run();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives every failure.
  private void acquireLocks(BranchCall call, BranchCallback callback) {
    if (faults.isDatabaseUnreachable()) {
      callback.handleFailure(BranchResult.FAILED);
      return;
    }
    TableLocks locks = environment.tableLocks().get(call.write().tableIndex());
    TransactionContext context = call.createContext();
    Branch branch = resource.openBranch(context);
    boolean isSampled = AcquireRecord.isSampled(call.transactionId());
    long startUs = isSampled ? HistoryClock.getTimeUs() : 0;
    LockRequest request = locks.createRequest(call);
    CompletableFuture<AcquireResult> grant = branch.acquireAsync(request, LOCK_WAIT);
    grant.whenComplete(
        (result, failure) -> {
          if (isSampled && failure == null) {
            environment
                .acquireWriter()
                .writeRecord(new AcquireRecord(startUs, HistoryClock.getTimeUs() - startUs));
          }
          scheduleStep(
              failure == null ? call.localCommitDelayUs() + faults.getCommitDelayUs() : 0,
              () ->
                  finishBranch(
                      call,
                      context,
                      branch,
                      new Grant(request.amounts(), failure == null ? result.margins() : List.of()),
                      failure,
                      callback));
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleStep(long delayUs, Runnable step) {
    if (delayUs == 0) {
      runStep(step);
    } else {
      environment.timer().schedule(() -> runStep(step), delayUs, TimeUnit.MICROSECONDS);
    }
  }

  private void finishBranch(
      BranchCall call,
      TransactionContext context,
      Branch branch,
      Grant grant,
      @Nullable Throwable acquireFailure,
      BranchCallback callback) {
    if (state == State.KILLED) {
      callback.handleFailure(BranchResult.NO_RESPONSE);
      return;
    }
    BranchResult result;
    if (acquireFailure != null) {
      result = BranchFailures.classifyFailure(acquireFailure);
    } else if (faults.isDatabaseUnreachable()) {
      result = BranchResult.FAILED;
    } else if (call.isProbe()) {
      result = database.commitLockingBranch(call, branch.getBranchId());
    } else {
      int position;
      synchronized (database) {
        position = database.findMarginConflict(call.write(), grant.margins);
        result =
            position < 0 ? database.commitBranch(call, branch.getBranchId()) : BranchResult.FAILED;
      }
      if (position >= 0) {
        awaitEarlierAmounts(
            branch,
            grant,
            position,
            (renewed, failure) -> finishBranch(call, context, branch, renewed, failure, callback));
        return;
      }
    }
    branch.vote(result == BranchResult.SUCCEEDED ? BranchVote.PREPARED : BranchVote.FAILED);
    callback.handleResponse(result, context.createReceipt());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // nextStep receives every failure.
  private void awaitEarlierAmounts(
      Branch branch, Grant grant, int position, BiConsumer<Grant, @Nullable Throwable> nextStep) {
    EscrowAmount amount = grant.amounts.get(position);
    branch
        .acquireAsync(
            LockRequest.forEarlierAmounts(amount, /* approachesBound= */ amount.debit() > 0),
            LOCK_WAIT)
        .whenComplete(
            (result, failure) -> {
              List<Long> margins = new ArrayList<>(grant.margins);
              if (failure == null) {
                margins.set(position, result.getMargin(0));
              }
              runStep(() -> nextStep.accept(new Grant(grant.amounts, margins), failure));
            });
  }

  private CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    CompletableFuture<PhaseTwoReport> report = new CompletableFuture<>();
    scheduleStep(
        faults.getCommitDelayUs(),
        () ->
            report.complete(
                state == State.KILLED || faults.isDatabaseUnreachable()
                    ? new PhaseTwoReport.Failed("The database is unreachable")
                    : database.applyBatch(batch)));
    return report;
  }
}
