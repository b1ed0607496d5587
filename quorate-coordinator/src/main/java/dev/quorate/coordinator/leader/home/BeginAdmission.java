package dev.quorate.coordinator.leader.home;

import static dev.quorate.coordinator.leader.channel.GroupChannel.MAX_TARGET_DELAY_MS;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.CongestionReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.LongSummaryStatistics;
import java.util.function.ObjLongConsumer;

/**
 * Decides when a home leader begins a transaction. Its window shrinks while most begins or most
 * branches wait in queues, or while transactions finish later and later.
 *
 * <p>A begin does not name its databases, so the window ignores a queue that only some branches
 * meet. The client of that database limits those. See journal/overload.md.
 */
public final class BeginAdmission implements AdmissionWindow.Listener<BeginAdmission.PendingBegin> {
  private static final int MIN_TARGET_DELAY_MS = 10;

  record PendingBegin(Request request, BeginRequest message) {}

  private final LeaderContext context;
  private final ObjLongConsumer<PendingBegin> beginHandler;
  private final AdmissionWindow<PendingBegin> window;
  private final CongestionMeter beginMeter = new CongestionMeter(MAX_TARGET_DELAY_MS);
  private final CongestionMeter branchMeter = new CongestionMeter(MAX_TARGET_DELAY_MS);
  private final CompletionMeter completionMeter = new CompletionMeter();
  private final ClientBacklogs backlogs = new ClientBacklogs();
  private LongSummaryStatistics logLatencies = new LongSummaryStatistics();

  /** The mean of the latest interval in which a begin was logged. */
  private long logLatencyMs;

  /** The highest latency of any entry in this interval, and in the previous one that had any. */
  private long peakEntryLatencyMs = -1;

  private long previousPeakEntryLatencyMs;

  /** {@code beginHandler} receives each admitted begin, and the milliseconds that it has waited. */
  BeginAdmission(LeaderContext context, ObjLongConsumer<PendingBegin> beginHandler) {
    this.context = context;
    this.beginHandler = beginHandler;
    window = new AdmissionWindow<>(this, context.nowMs);
  }

  void addBegin(Request request, BeginRequest message) {
    if (message.getBacklogCount() > 0) {
      backlogs.recordReport(message.getInitiatorToken(), message.getBacklogCount(), context.nowMs);
    }
    completionMeter.recordBegin(message.getTimeoutMs());
    window.addRequest(new PendingBegin(request, message), context.nowMs);
  }

  int getWaitingCount() {
    return window.getWaiterCount();
  }

  /** Serves the waiting begins. It follows all other requests of a turn. */
  void flush() {
    window.setBacklogCount(backlogs.countAdmissibleBegins(context.nowMs));
    window.serveRequests(context.nowMs);
  }

  /**
   * The target falls with the square root of the window, as in Swift. A delay at a small window is
   * more often a busy machine than a queue of transactions, and a large window lengthens collection
   * pauses.
   */
  public int computeTargetDelayMs() {
    double scale = Math.sqrt(4.0 * AdmissionWindow.MIN_LIMIT / window.getLimit());
    return Math.clamp(
        Math.round(scale * MAX_TARGET_DELAY_MS), MIN_TARGET_DELAY_MS, MAX_TARGET_DELAY_MS);
  }

  /**
   * Returns the congestion that {@code batch} has met, in milliseconds. A client may be late by the
   * latency of a slow log, because the replies of one write reach it together.
   */
  public long recordRequests(RequestBatch batch, long leaderDelayMs) {
    long clientDelayMs = Integer.toUnsignedLong(batch.getQueueDelayMs());
    long delayMs = leaderDelayMs + Math.max(0, clientDelayMs - getSlowLogLatencyMs());
    beginMeter.recordDelay(delayMs, batch.getBeginsCount());
    backlogs.recordLeaderDelay(leaderDelayMs);
    return delayMs;
  }

  /** Returns the highest latency of the recent entries, or 0 if the log is not slow. */
  public long getSlowLogLatencyMs() {
    long latencyMs = Math.max(peakEntryLatencyMs, previousPeakEntryLatencyMs);
    return latencyMs > MAX_TARGET_DELAY_MS ? latencyMs : 0;
  }

  /** Returns the latency of the log beyond that of any working disk or network: a queue. */
  public long computeLogQueueDelayMs() {
    return Math.max(0, logLatencyMs - Timeouts.FAILOVER_MS);
  }

  void recordLateDecision() {
    completionMeter.recordLateDecision();
  }

  public void recordBranchCongestion(CongestionReport report) {
    branchMeter.recordLevel(report.getLevel(), report.getRequestCount());
  }

  void recordInheritedTransaction(Transaction transaction) {
    window.recordStart(transaction.getBeginMs());
  }

  /** Begins alone understate a slow log, when they arrive in bursts just before its writes. */
  public void recordAppliedEntry(long entryTimeMs) {
    peakEntryLatencyMs = Math.max(peakEntryLatencyMs, context.nowMs - entryTimeMs);
  }

  void recordLoggedBegin(Transaction transaction) {
    logLatencies.accept(context.nowMs - transaction.getBeginMs());
    logLatencyMs = (long) logLatencies.getAverage();
  }

  void recordDecision(Transaction transaction) {
    window.recordEnd(transaction.getBeginMs());
    if (transaction.getPhase() == Transaction.Phase.COMMITTED) {
      completionMeter.recordCommit(
          context.nowMs - transaction.getBeginMs(),
          transaction.getDeadlineMs() - context.nowMs,
          transaction.getMemberCount());
    }
  }

  @Override
  public double takeCongestionLevel() {
    if (window.getLimit() == AdmissionWindow.MIN_LIMIT) {
      completionMeter.raiseBase();
    }
    backlogs.adjustLimit();
    if (logLatencies.getCount() == 0) {
      // A group that gets no more begins must not report an old queue forever.
      logLatencyMs -= Math.min(computeLogQueueDelayMs(), AdmissionWindow.INTERVAL_MS);
    }
    logLatencies = new LongSummaryStatistics();
    if (peakEntryLatencyMs >= 0) {
      previousPeakEntryLatencyMs = peakEntryLatencyMs;
      peakEntryLatencyMs = -1;
    }
    double queueLevel = Math.max(beginMeter.takeLevel(), branchMeter.takeLevel());
    beginMeter.setTargetDelayMs(computeTargetDelayMs());
    return Math.max(queueLevel, completionMeter.takeLevel(logLatencyMs));
  }

  @Override
  public void startRequest(PendingBegin begin, long waitMs) {
    // Other groups of the node may have used the memory meanwhile.
    if (context.memory.checkBegin(begin.request(), /* waitingCount= */ 0)) {
      beginHandler.accept(begin, waitMs);
    }
  }

  @Override
  public void refuseRequest(PendingBegin begin) {
    context.counters.increment(Counter.OVERLOAD_REFUSALS);
    begin
        .request()
        .refuse(
            Status.OVERLOADED,
            "The admission window of " + window.getLimit() + " transactions is full");
  }
}
