package dev.quorate.testkit.load;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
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
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes one plan as a chain of callbacks. Its steps run one after another, each on the thread
 * that completed the previous one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every callback receives the failure.
final class TransactionRun implements BranchRouter.ResultHandler {
  /** How long after the transaction's deadline a branch may still respond. */
  private static final long RESPONSE_TIMEOUT_US = 3_000_000;

  private static final int NO_INSTANCE = -1;

  /** What all runs of a worker share. */
  record Environment(
      BranchRouter router, ScheduledExecutorService timer, TransactionRecorder recorder) {}

  private final Environment environment;
  private final TransactionPlan plan;
  private final long arrivalTimeUs;
  private final List<BranchRecord> branches;
  private @Nullable GlobalTransaction transaction;
  private long beginTimeUs;
  private Ending requestedEnding = Ending.ABANDON;
  private long requestTimeUs = HistoryClock.NEVER;

  TransactionRun(Environment environment, TransactionPlan plan, long arrivalTimeUs) {
    this.environment = environment;
    this.plan = plan;
    this.arrivalTimeUs = arrivalTimeUs;
    branches = new ArrayList<>(plan.branches().size());
  }

  void start(QuorateClient client) {
    if (environment.recorder().admitArrival()) {
      client.beginAsync(Duration.ofMillis(plan.timeoutMs())).whenComplete(this::handleBegin);
    } else {
      beginTimeUs = HistoryClock.getTimeUs();
      finish(TransactionResult.BEGIN_FAILED, beginTimeUs);
    }
  }

  private void handleBegin(@Nullable GlobalTransaction begun, @Nullable Throwable failure) {
    beginTimeUs = HistoryClock.getTimeUs();
    transaction = begun;
    if (failure != null) {
      boolean isRefusal = BranchFailures.findErrorCode(failure) == ErrorCode.OVERLOADED;
      finish(
          isRefusal ? TransactionResult.BEGIN_REFUSED : TransactionResult.BEGIN_FAILED,
          beginTimeUs);
    } else if (plan.lacksSource()) {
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
      environment.timer().schedule(this::callNextBranch, thinkTimeUs, TimeUnit.MICROSECONDS);
    }
  }

  private void callNextBranch() {
    TransactionPlan.PlannedBranch branch = getNextBranch();
    BranchCall call =
        new BranchCall(
            requireNonNull(transaction).getId(),
            branches.size(),
            branch.write(),
            branch.localCommitDelayUs());
    long deadlineUs =
        beginTimeUs + plan.timeoutMs() * 1_000L + plan.sumDelaysUs() + RESPONSE_TIMEOUT_US;
    environment.router().routeCall(call, deadlineUs, this);
  }

  @Override
  public void handleResult(int instanceIndex, BranchResult result) {
    branches.add(new BranchRecord(getNextBranch().write(), instanceIndex, result));
    if (result != BranchResult.SUCCEEDED) {
      requestDecision(Ending.ROLLBACK);
    } else if (branches.size() < plan.calledBranchCount()) {
      scheduleNextBranch();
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
    while (branches.size() < plan.branches().size()) {
      branches.add(new BranchRecord(getNextBranch().write(), NO_INSTANCE, BranchResult.NOT_CALLED));
    }
    environment
        .recorder()
        .recordTransaction(
            plan,
            new TransactionRecord(
                transaction == null ? 0 : transaction.getId(),
                plan.typeIndex(),
                plan.phaseIndex(),
                plan.isHot(),
                plan.timeoutMs(),
                plan.ending(),
                plan.sumDelaysUs(),
                arrivalTimeUs,
                beginTimeUs,
                requestedEnding,
                requestTimeUs,
                result,
                replyTimeUs,
                branches));
  }

  private TransactionPlan.PlannedBranch getNextBranch() {
    return plan.branches().get(branches.size());
  }
}
