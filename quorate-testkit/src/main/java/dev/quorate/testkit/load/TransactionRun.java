package dev.quorate.testkit.load;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.internal.core.ClientEnvironment;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Executes one plan as a chain of callbacks. A stage is a branch and the concurrent ones that
 * follow it. Its calls start on the thread that completed the previous step, and all of them end
 * before the next step, also after a failure. The decision is requested on the initiator's event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every callback receives the failure.
final class TransactionRun implements BranchRouter.ResultHandler {
  /** How long after the transaction's deadline a branch may still respond. */
  private static final long RESPONSE_TIMEOUT_US = 3_000_000;

  private static final int NO_INSTANCE = -1;
  private static final AtomicIntegerFieldUpdater<TransactionRun> OPEN_CALL_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(TransactionRun.class, "openCallCount");

  /** What all runs of a worker share. */
  record Environment(BranchRouter router, TransactionRecorder recorder) {}

  /** A client that begins transactions, and the executor of its event loop. */
  record Initiator(QuorateClient client, Executor eventLoop) {
    /** Uses the timer of the client's own loop, because a shared timer limits the rate. */
    void scheduleTask(long delayUs, Runnable task) {
      ClientEnvironment timer = (ClientEnvironment) client.getEventLoop();
      long dueNanos = timer.getTimeNanos() + TimeUnit.MICROSECONDS.toNanos(delayUs);
      eventLoop.execute(() -> timer.schedule(dueNanos - timer.getTimeNanos(), task));
    }
  }

  private final Environment environment;
  private final TransactionPlan plan;
  private final Initiator initiator;
  private final long arrivalTimeUs;

  // Each step runs on another processor and pays a cache miss for every object that it reads, so
  // these fields repeat what the steps need from the plan and the transaction.
  private final TransactionPlan.PlannedBranch[] branches;
  private final int calledBranchCount;
  private final long scriptedDelayUs;
  private long transactionId;
  private long responseDeadlineUs;

  /** By branch index: the instance that was called last. */
  private final int[] instanceIndexes;

  private final BranchResult[] results;
  private int startedBranchCount;
  private boolean hasFailedBranch;

  /** Of the current stage. Its decrement publishes a call's result to the next step. */
  private volatile int openCallCount;

  private @Nullable GlobalTransaction transaction;
  private long beginTimeUs;
  private Ending requestedEnding = Ending.ABANDON;
  private long requestTimeUs = HistoryClock.NEVER;

  TransactionRun(
      Environment environment, TransactionPlan plan, Initiator initiator, long arrivalTimeUs) {
    this.environment = environment;
    this.plan = plan;
    this.initiator = initiator;
    this.arrivalTimeUs = arrivalTimeUs;
    branches = plan.branches().toArray(TransactionPlan.PlannedBranch[]::new);
    calledBranchCount = plan.calledBranchCount();
    scriptedDelayUs = plan.sumDelaysUs();
    instanceIndexes = new int[branches.length];
    results = new BranchResult[branches.length];
    Arrays.fill(instanceIndexes, NO_INSTANCE);
    Arrays.fill(results, BranchResult.NOT_CALLED);
  }

  void start(@Nullable ResourceName hotResource) {
    if (environment.recorder().admitArrival()) {
      Duration timeout = Duration.ofMillis(plan.timeoutMs());
      (hotResource == null
              ? initiator.client().beginAsync(timeout)
              : initiator.client().beginWithHotResourceAsync(hotResource, timeout))
          .whenComplete(this::handleBegin);
    } else {
      beginTimeUs = HistoryClock.getTimeUs();
      finish(TransactionResult.BEGIN_FAILED, beginTimeUs);
    }
  }

  private void handleBegin(@Nullable GlobalTransaction begun, @Nullable Throwable failure) {
    beginTimeUs = HistoryClock.getTimeUs();
    if (begun == null) {
      boolean isRefusal =
          BranchFailures.findErrorCode(requireNonNull(failure)) == ErrorCode.OVERLOADED;
      finish(
          isRefusal ? TransactionResult.BEGIN_REFUSED : TransactionResult.BEGIN_FAILED,
          beginTimeUs);
      return;
    }
    transaction = begun;
    transactionId = begun.getId();
    responseDeadlineUs =
        beginTimeUs + plan.timeoutMs() * 1_000L + scriptedDelayUs + RESPONSE_TIMEOUT_US;
    if (plan.lacksSource()) {
      results[0] = BranchResult.MISSING_ROW;
      initiator.eventLoop().execute(() -> requestDecision(Ending.ROLLBACK));
    } else {
      startNextStage();
    }
  }

  private void startNextStage() {
    int startIndex = startedBranchCount;
    int endIndex = startIndex + 1;
    while (endIndex < calledBranchCount && branches[endIndex].isConcurrent()) {
      endIndex++;
    }
    startedBranchCount = endIndex;
    openCallCount = endIndex - startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      scheduleBranch(index);
    }
  }

  private void scheduleBranch(int branchIndex) {
    long thinkTimeUs = branches[branchIndex].thinkTimeUs();
    if (thinkTimeUs == 0) {
      callBranch(branchIndex);
    } else {
      initiator.scheduleTask(thinkTimeUs, () -> callBranch(branchIndex));
    }
  }

  private void callBranch(int branchIndex) {
    TransactionPlan.PlannedBranch branch = branches[branchIndex];
    OutgoingCall outgoingCall = requireNonNull(transaction).getContext().beginCall();
    BranchCall call =
        new BranchCall(
            transactionId,
            outgoingCall.getHeaderValue(),
            branchIndex,
            branch.write(),
            branch.localCommitDelayUs());
    environment.router().routeCall(call, outgoingCall, responseDeadlineUs, this);
  }

  @Override
  public void handleResult(int branchIndex, int instanceIndex, BranchResult result) {
    instanceIndexes[branchIndex] = instanceIndex;
    results[branchIndex] = result;
    if (result != BranchResult.SUCCEEDED) {
      hasFailedBranch = true;
    }
    if (OPEN_CALL_COUNT.decrementAndGet(this) > 0) {
      return;
    }
    if (!hasFailedBranch && startedBranchCount < calledBranchCount) {
      startNextStage();
    } else {
      initiator.eventLoop().execute(this::endTransaction);
    }
  }

  private void endTransaction() {
    if (hasFailedBranch) {
      requestDecision(Ending.ROLLBACK);
    } else if (plan.ending() == Ending.ABANDON) {
      finish(TransactionResult.UNKNOWN, HistoryClock.NEVER);
    } else {
      requestDecision(plan.ending());
    }
  }

  private void requestDecision(Ending ending) {
    GlobalTransaction handle = requireNonNull(transaction);
    requestedEnding = ending;
    requestTimeUs = HistoryClock.getTimeUs();
    (ending == Ending.COMMIT ? handle.commitAsync() : handle.rollbackAsync())
        .whenComplete((_, failure) -> finish(classifyReply(failure), HistoryClock.getTimeUs()));
  }

  private TransactionResult classifyReply(@Nullable Throwable failure) {
    if (failure == null) {
      return requestedEnding == Ending.COMMIT
          ? TransactionResult.COMMITTED
          : TransactionResult.ROLLED_BACK;
    }
    return switch (BranchFailures.findErrorCode(failure)) {
      case ROLLED_BACK -> TransactionResult.ROLLED_BACK;
      case ALREADY_COMMITTED -> TransactionResult.COMMITTED;
      case null, default -> TransactionResult.UNKNOWN;
    };
  }

  private void finish(TransactionResult result, long replyTimeUs) {
    environment
        .recorder()
        .recordTransaction(
            plan,
            new TransactionRecord(
                transactionId,
                plan.typeIndex(),
                plan.phaseIndex(),
                plan.isHot(),
                plan.timeoutMs(),
                plan.ending(),
                scriptedDelayUs,
                arrivalTimeUs,
                beginTimeUs,
                requestedEnding,
                requestTimeUs,
                result,
                replyTimeUs,
                createBranchRecords()));
  }

  private List<BranchRecord> createBranchRecords() {
    List<BranchRecord> records = new ArrayList<>(branches.length);
    for (int index = 0; index < branches.length; index++) {
      records.add(
          new BranchRecord(branches[index].write(), instanceIndexes[index], results[index]));
    }
    return records;
  }
}
