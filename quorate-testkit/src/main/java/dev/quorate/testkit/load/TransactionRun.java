package dev.quorate.testkit.load;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.core.ClientEnvironment;
import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes one plan as a chain of callbacks. A branch is called on the thread that completed the
 * previous step, and the decision is requested on the initiator's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every callback receives the failure.
final class TransactionRun implements BranchRouter.ResultHandler {
  /** How long after the transaction's deadline a branch may still respond. */
  private static final long RESPONSE_TIMEOUT_US = 3_000_000;

  private static final int NO_INSTANCE = -1;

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

  private int finishedBranchCount;

  /** Of the last finished branch; all earlier ones have succeeded. */
  private BranchResult lastResult = BranchResult.NOT_CALLED;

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
  }

  void start() {
    if (environment.recorder().admitArrival()) {
      initiator
          .client()
          .beginAsync(Duration.ofMillis(plan.timeoutMs()))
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
      handleResult(NO_INSTANCE, BranchResult.MISSING_ROW);
    } else {
      scheduleNextBranch();
    }
  }

  private void scheduleNextBranch() {
    long thinkTimeUs = getNextBranch().thinkTimeUs();
    if (thinkTimeUs == 0) {
      callNextBranch();
    } else {
      initiator.scheduleTask(thinkTimeUs, this::callNextBranch);
    }
  }

  private void callNextBranch() {
    TransactionPlan.PlannedBranch branch = getNextBranch();
    BranchCall call =
        new BranchCall(
            transactionId,
            requireNonNull(transaction).getContext().getRemainingTime().toMillis(),
            finishedBranchCount,
            branch.write(),
            branch.localCommitDelayUs());
    environment.router().routeCall(call, responseDeadlineUs, this);
  }

  @Override
  public void handleResult(int instanceIndex, BranchResult result) {
    instanceIndexes[finishedBranchCount++] = instanceIndex;
    lastResult = result;
    if (result == BranchResult.SUCCEEDED && finishedBranchCount < calledBranchCount) {
      scheduleNextBranch();
    } else {
      initiator.eventLoop().execute(this::endTransaction);
    }
  }

  private void endTransaction() {
    if (lastResult != BranchResult.SUCCEEDED) {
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
      BranchWrite write = branches[index].write();
      if (index < finishedBranchCount) {
        BranchResult result =
            index == finishedBranchCount - 1 ? lastResult : BranchResult.SUCCEEDED;
        records.add(new BranchRecord(write, instanceIndexes[index], result));
      } else {
        records.add(new BranchRecord(write, NO_INSTANCE, BranchResult.NOT_CALLED));
      }
    }
    return records;
  }

  private TransactionPlan.PlannedBranch getNextBranch() {
    return branches[finishedBranchCount];
  }
}
