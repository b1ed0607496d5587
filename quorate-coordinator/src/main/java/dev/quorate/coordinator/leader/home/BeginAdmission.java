package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.format.CongestionReport;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** Connects one home leader to the {@link LoopAdmission} of its event loop. */
public final class BeginAdmission {
  private static final long RENEWAL_AGE_MS = AdmissionWindow.HISTORY_MS / 4;

  /** See {@link HomeLeader#handleBegin} for {@code idListener}. */
  record PendingBegin(Request request, BeginRequest message, LongConsumer idListener) {}

  /** The group time from which the window counts a transaction, and its branches until then. */
  private record Renewal(long timeMs, int branchCount) {}

  private final LeaderContext context;
  private final ObjLongConsumer<PendingBegin> beginHandler;
  private final LoopAdmission loop;

  /** The loop's time minus the group time, which is constant during a term. */
  private final long clockOffsetMs;

  /** By transaction id. The window counts any other transaction from its begin. */
  private final Long2ObjectMap<Renewal> renewals = new Long2ObjectOpenHashMap<>();

  private int waitingCount;
  private boolean isClosed;

  /** {@code beginHandler} receives each admitted begin, and the milliseconds that it has waited. */
  BeginAdmission(LeaderContext context, ObjLongConsumer<PendingBegin> beginHandler) {
    this.context = context;
    this.beginHandler = beginHandler;
    loop = context.runtime.getLoopAdmission();
    clockOffsetMs = loop.getTimeMs() - context.runtime.getTimeMs();
  }

  void addBegin(PendingBegin begin) {
    BeginRequest message = begin.message();
    long nowMs = context.nowMs + clockOffsetMs;
    if (message.getBacklogCount() > 0) {
      loop.recordBacklog(begin.request().session(), message.getBacklogCount(), nowMs);
    }
    waitingCount++;
    loop.addBegin(new Waiter(begin), message.getTimeoutMs(), nowMs);
  }

  int getWaitingCount() {
    return waitingCount;
  }

  /** Serves the waiting begins. It follows all other requests of a turn. */
  void flush() {
    loop.serveBegins(context.nowMs + clockOffsetMs);
  }

  /** Drops the waiting begins. The open transactions leave the window by their age. */
  public void close() {
    isClosed = true;
  }

  public int computeTargetDelayMs() {
    return loop.computeTargetDelayMs();
  }

  /** Returns the congestion that {@code batch} has met, in milliseconds. */
  public long recordRequests(RequestBatch batch, long leaderDelayMs) {
    return loop.recordFrame(
        batch.getBeginsCount(), Integer.toUnsignedLong(batch.getQueueDelayMs()), leaderDelayMs);
  }

  public long getSlowLogLatencyMs() {
    return loop.getSlowLogLatencyMs();
  }

  public long computeLogQueueDelayMs() {
    return loop.computeLogQueueDelayMs();
  }

  void recordLateDecision() {
    loop.recordLateDecision();
  }

  public void recordBranchCongestion(CongestionReport report) {
    loop.recordBranchCongestion(report.getLevel(), report.getRequestCount());
  }

  void recordInheritedTransaction(Transaction transaction) {
    loop.recordStart(transaction.getBeginMs() + clockOffsetMs);
  }

  public void recordAppliedEntry(long entryTimeMs) {
    loop.recordEntryLatency(context.nowMs - entryTimeMs);
  }

  void recordLoggedBegin(Transaction transaction) {
    loop.recordBeginLatency(context.nowMs - transaction.getBeginMs());
  }

  /**
   * Keeps a transaction in the window while it adds branches, so that the window bounds the work in
   * flight however many branches a transaction has. One that has been idle does not return.
   */
  void recordActivity(Transaction transaction) {
    if (context.nowMs - transaction.getBeginMs() < RENEWAL_AGE_MS || transaction.isDecided()) {
      return;
    }
    loop.recordPartialBranchCount(transaction.getMemberCount());
    Renewal previous = renewals.get(transaction.getId());
    long startMs = previous == null ? transaction.getBeginMs() : previous.timeMs();
    long ageMs = context.nowMs - startMs;
    int addedCount = transaction.getMemberCount() - (previous == null ? 0 : previous.branchCount());
    if (addedCount > 0 && ageMs >= RENEWAL_AGE_MS && ageMs < AdmissionWindow.HISTORY_MS) {
      renewals.put(transaction.getId(), new Renewal(context.nowMs, transaction.getMemberCount()));
      loop.recordEnd(startMs + clockOffsetMs);
      loop.recordStart(context.nowMs + clockOffsetMs);
      loop.recordBranchDuration((double) ageMs / addedCount);
    }
  }

  void recordDecision(Transaction transaction) {
    Renewal renewal = renewals.remove(transaction.getId());
    loop.recordEnd((renewal == null ? transaction.getBeginMs() : renewal.timeMs()) + clockOffsetMs);
    if (transaction.getPhase() == Transaction.Phase.COMMITTED) {
      loop.recordCommit(
          context.nowMs - transaction.getBeginMs(),
          transaction.getDeadlineMs() - context.nowMs,
          transaction.getMemberCount());
    } else {
      loop.recordPartialBranchCount(transaction.getMemberCount());
    }
  }

  /** The flush of any group of the loop may end its wait. */
  private final class Waiter implements LoopAdmission.PendingBegin {
    private final PendingBegin begin;

    Waiter(PendingBegin begin) {
      this.begin = begin;
    }

    @Override
    public boolean tryStart(long waitMs) {
      if (!endWait()) {
        return false;
      }
      // Other groups of the node may have used the memory meanwhile. A refusal still counts in the
      // window, so that a brief shortage does not refuse all waiting begins at once.
      if (context.memory.checkBegin(begin.request(), /* waitingCount= */ 0)) {
        beginHandler.accept(begin, waitMs);
      } else {
        begin.idListener().accept(HomeLeader.NO_TRANSACTION_ID);
      }
      return true;
    }

    @Override
    public void refuse(int windowLimit) {
      if (endWait()) {
        context.counters.increment(Counter.OVERLOAD_REFUSALS);
        begin
            .request()
            .refuse(
                Status.OVERLOADED,
                "The admission window of " + windowLimit + " transactions is full");
        begin.idListener().accept(HomeLeader.NO_TRANSACTION_ID);
      }
    }

    /** Returns false if the term has ended. */
    private boolean endWait() {
      waitingCount--;
      if (!isClosed) {
        context.runtime.requestFlush();
      }
      return !isClosed;
    }
  }
}
