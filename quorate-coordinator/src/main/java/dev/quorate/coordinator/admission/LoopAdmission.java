package dev.quorate.coordinator.admission;

import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import dev.quorate.protocol.Timeouts;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;

/**
 * Decides when the home leaders of one event loop begin a transaction. They share its processor,
 * and so one window, however many they are. Its bounds count branches, and it shrinks while most
 * begins or most branches wait in queues, or while transactions finish later and later.
 *
 * <p>A begin does not name its databases, so the window ignores a queue that only some branches
 * meet. The client of that database limits those. Times are those of {@link #getTimeMs}. See
 * journal/decisions/runtime/overload.md and journal/decisions/runtime/admission-per-loop.md.
 */
public final class LoopAdmission implements AdmissionWindow.Listener<LoopAdmission.PendingBegin> {
  /** A transaction meets this wait for an event loop about twenty times. */
  public static final int MAX_TARGET_DELAY_MS = 40;

  private static final int MIN_TARGET_DELAY_MS = 10;

  /** A loop's share of the node's idle limit is at least this. */
  private static final int MIN_IDLE_LIMIT = 2 * AdmissionWindow.MIN_LIMIT;

  /** A begin that waits for the window. Exactly one of the methods is called. */
  public interface PendingBegin {
    /** Returns false if its leader's term has ended, so that it takes no room in the window. */
    boolean tryStart(long waitMs);

    void refuse(int windowLimit);
  }

  private final LongSupplier clock;
  private final AdmissionWindow<PendingBegin> window;
  private final CongestionMeter beginMeter = new CongestionMeter(MAX_TARGET_DELAY_MS);
  private final CongestionMeter branchMeter = new CongestionMeter(MAX_TARGET_DELAY_MS);
  private final CompletionMeter completionMeter = new CompletionMeter();
  private final ClientBacklogs backlogs = new ClientBacklogs();
  private final TransactionSize size = new TransactionSize();
  private final int idleLimit;
  private LongSummaryStatistics logLatencies = new LongSummaryStatistics();
  private long serveTimeMs;

  /** The mean of the latest interval in which a begin was logged. */
  private long logLatencyMs;

  /** The highest latency of any entry in this interval, and in the previous one that had any. */
  private long peakEntryLatencyMs = -1;

  private long previousPeakEntryLatencyMs;

  /** {@code clock} is monotonic, in milliseconds. {@code loopCount} is that of the node. */
  public LoopAdmission(LongSupplier clock, int loopCount) {
    this.clock = clock;
    idleLimit = Math.max(MIN_IDLE_LIMIT, AdmissionWindow.IDLE_LIMIT / loopCount);
    window = new AdmissionWindow<>(this, clock.getAsLong());
    window.setBounds(AdmissionWindow.MIN_LIMIT, idleLimit);
  }

  public long getTimeMs() {
    return clock.getAsLong();
  }

  public void addBegin(PendingBegin begin, int timeoutMs, long nowMs) {
    completionMeter.recordBegin(timeoutMs);
    size.recordTimeout(timeoutMs);
    window.addRequest(begin, nowMs);
  }

  /** Records how many begins of {@code client} an outage has delayed. */
  public void recordBacklog(Object client, int beginCount, long nowMs) {
    backlogs.recordReport(client, beginCount, nowMs);
  }

  /** Returns whether a begin was refused within a second before the last {@link #serveBegins}. */
  public boolean isOverloaded() {
    return window.isOverloaded(serveTimeMs);
  }

  /** Starts or refuses the waiting begins of all groups, in the order of their arrival. */
  public void serveBegins(long nowMs) {
    serveTimeMs = nowMs;
    window.setBacklogCount(backlogs.countAdmissibleBegins(nowMs));
    window.serveRequests(nowMs);
  }

  /**
   * The target falls with the square root of the window, as in Swift. A delay at a small window is
   * more often a busy machine than a queue of transactions, and a large window lengthens collection
   * pauses.
   */
  public int computeTargetDelayMs() {
    double scale = Math.sqrt(4.0 * window.getMinLimit() / window.getLimit());
    return Math.clamp(
        Math.round(scale * MAX_TARGET_DELAY_MS), MIN_TARGET_DELAY_MS, MAX_TARGET_DELAY_MS);
  }

  /**
   * Returns the congestion that a frame has met, in milliseconds. A client may be late by the
   * latency of a slow log, because the replies of one write reach it together.
   */
  public long recordFrame(int beginCount, long clientDelayMs, long leaderDelayMs) {
    long delayMs = leaderDelayMs + Math.max(0, clientDelayMs - getSlowLogLatencyMs());
    beginMeter.recordDelay(delayMs, beginCount);
    backlogs.recordLeaderDelay(leaderDelayMs);
    return delayMs;
  }

  public void recordBranchCongestion(double level, long requestCount) {
    branchMeter.recordLevel(level, requestCount);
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

  /** Begins alone understate a slow log, when they arrive in bursts just before its writes. */
  public void recordEntryLatency(long latencyMs) {
    peakEntryLatencyMs = Math.max(peakEntryLatencyMs, latencyMs);
  }

  public void recordBeginLatency(long latencyMs) {
    logLatencies.accept(latencyMs);
    logLatencyMs = (long) logLatencies.getAverage();
  }

  /** Counts a transaction from {@code startMs}, without a request. */
  public void recordStart(long startMs) {
    window.recordStart(startMs);
  }

  public void recordEnd(long startMs) {
    window.recordEnd(startMs);
  }

  public void recordCommit(long durationMs, long remainingMs, int branchCount) {
    completionMeter.recordCommit(durationMs, remainingMs, branchCount);
    size.recordFinalBranchCount(branchCount);
  }

  /** Records the branches of a transaction that is still running, or has rolled back. */
  public void recordPartialBranchCount(int branchCount) {
    size.recordPartialBranchCount(branchCount);
  }

  /** Records the mean time between the latest branches of a running transaction. */
  public void recordBranchDuration(double durationMs) {
    size.recordBranchDuration(durationMs);
  }

  public void recordLateDecision() {
    completionMeter.recordLateDecision();
  }

  @Override
  public double takeCongestionLevel() {
    if (window.getLimit() <= window.getMinLimit()) {
      completionMeter.raiseBase();
    }
    double weight = size.getMeanWeight();
    window.setBounds(
        (int) Math.ceil(AdmissionWindow.MIN_LIMIT / weight), (int) Math.ceil(idleLimit / weight));
    backlogs.adjustLimit();
    if (logLatencies.getCount() == 0) {
      // A loop that gets no more begins must not report an old queue forever.
      logLatencyMs -= Math.min(computeLogQueueDelayMs(), AdmissionWindow.INTERVAL_MS);
    }
    logLatencies = new LongSummaryStatistics();
    if (peakEntryLatencyMs >= 0) {
      previousPeakEntryLatencyMs = peakEntryLatencyMs;
      peakEntryLatencyMs = -1;
    }
    double queueLevel = Math.max(beginMeter.takeLevel(), branchMeter.takeLevel());
    // With this loop's own target, a larger window would see less congestion than a smaller one.
    double waitMs = logLatencyMs + MAX_TARGET_DELAY_MS * queueLevel / CongestionMeter.TARGET_LEVEL;
    beginMeter.setTargetDelayMs(computeTargetDelayMs());
    double durationLevel =
        Math.max(size.computeDurationLevel(waitMs), completionMeter.takeLevel(logLatencyMs));
    double headroom = CongestionMeter.TARGET_LEVEL - Math.max(queueLevel, durationLevel);
    // Long transactions show the effect of a larger window late, so it grows more slowly for them.
    return CongestionMeter.TARGET_LEVEL - Math.min(headroom, headroom / Math.sqrt(weight));
  }

  @Override
  public void startRequest(PendingBegin begin, long waitMs) {
    if (!begin.tryStart(waitMs)) {
      window.recordEnd(serveTimeMs);
    }
  }

  @Override
  public void refuseRequest(PendingBegin begin) {
    begin.refuse(window.getLimit());
  }
}
