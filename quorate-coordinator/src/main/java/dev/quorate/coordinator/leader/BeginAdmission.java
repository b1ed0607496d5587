package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.CongestionReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.function.ObjLongConsumer;

/**
 * Decides when a home leader begins a transaction. Its window shrinks while most begins or most
 * branches wait in queues, while the log falls behind, or while transactions fail to finish in
 * time.
 *
 * <p>A begin does not name its databases, so the window ignores a queue that only some branches
 * meet. The client of that database limits those. See journal/overload.md.
 */
final class BeginAdmission implements AdmissionWindow.Listener<BeginAdmission.PendingBegin> {
  /** A transaction meets this wait for an event loop about twenty times. */
  static final int TARGET_QUEUE_DELAY_MS = 20;

  /** Far above a distant replica or a slow disk, which fewer transactions would not speed up. */
  private static final int TARGET_COMMIT_TIME_MS = 300;

  record PendingBegin(Request request, BeginRequest message) {}

  private final LeaderContext context;
  private final ObjLongConsumer<PendingBegin> beginHandler;
  private final AdmissionWindow<PendingBegin> window;
  private final CongestionMeter beginMeter = new CongestionMeter(TARGET_QUEUE_DELAY_MS);
  private final CongestionMeter branchMeter = new CongestionMeter(TARGET_QUEUE_DELAY_MS);
  private final CongestionMeter logMeter = new CongestionMeter(TARGET_COMMIT_TIME_MS);
  private long lateDecisionCount;
  private long commitCount;
  private boolean hasTimelyCommit;

  /** {@code beginHandler} receives each admitted begin, and the milliseconds that it has waited. */
  BeginAdmission(LeaderContext context, ObjLongConsumer<PendingBegin> beginHandler) {
    this.context = context;
    this.beginHandler = beginHandler;
    window = new AdmissionWindow<>(this, context.nowMs);
  }

  void addBegin(Request request, BeginRequest message) {
    window.addRequest(new PendingBegin(request, message), context.nowMs);
  }

  /** Serves the waiting begins. It follows all other requests of a turn. */
  void flush() {
    window.serveRequests(context.nowMs);
  }

  void recordRequests(RequestBatch batch, long queueDelayMs) {
    beginMeter.recordDelay(queueDelayMs, batch.getBeginsCount());
  }

  void recordLateDecision() {
    lateDecisionCount++;
  }

  void recordBranchCongestion(CongestionReport report) {
    branchMeter.recordLevel(report.getLevel(), report.getRequestCount());
  }

  void recordInheritedTransaction(Transaction transaction) {
    window.recordStart(transaction.getBeginMs());
  }

  void recordDecision(Transaction transaction) {
    window.recordEnd(transaction.getBeginMs());
    if (transaction.getPhase() == Transaction.Phase.COMMITTED) {
      commitCount++;
      hasTimelyCommit |=
          context.nowMs - transaction.getBeginMs() < transaction.getDeadlineMs() - context.nowMs;
    }
  }

  @Override
  public double takeCongestionLevel() {
    logMeter.recordDelay(context.proposals.getOldestEntryAgeMs(context.nowMs), 1);
    double queueLevel = Math.max(beginMeter.takeLevel(), branchMeter.takeLevel());
    return Math.max(queueLevel, Math.max(logMeter.takeLevel(), takeLatenessLevel()));
  }

  @Override
  public void startRequest(PendingBegin begin, long waitMs) {
    beginHandler.accept(begin, waitMs);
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

  /**
   * Detects a queue that no client or node measures, such as that of a web server. One commit in
   * the first half of its timeout proves that not every transaction meets that queue.
   */
  private double takeLatenessLevel() {
    boolean isCongested = lateDecisionCount > commitCount && !hasTimelyCommit;
    lateDecisionCount = 0;
    commitCount = 0;
    hasTimelyCommit = false;
    return isCongested ? 1 : 0;
  }
}
