package dev.quorate.testkit.participant.sql;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.protocol.LoadShedder;
import dev.quorate.testkit.participant.BranchCall;

/**
 * Refuses the first branch of transactions while an instance's calls queue for a processor, so that
 * transactions in progress finish. The coordinators cannot see that queue. Without this, a cold or
 * overloaded service runs only branches that later time out. See journal/service-event-loops.md.
 */
final class BranchAdmission {
  private static final double MIN_ADMISSIONS_PER_S = 10;
  private static final int SMOOTHING_CALL_COUNT = 16;

  private final LoadShedder shedder = new LoadShedder(MIN_ADMISSIONS_PER_S);

  /**
   * The shedder watches the minimum delay, and even an overloaded loop starts some calls at once.
   */
  private long meanDelayNs;

  /** Returns whether {@code call} may run now. Both times are from one monotonic clock. */
  synchronized boolean tryAdmit(BranchCall call, long arrivalNs, long nowNs) {
    long nowMs = NANOSECONDS.toMillis(nowNs);
    meanDelayNs += (nowNs - arrivalNs - meanDelayNs) / SMOOTHING_CALL_COUNT;
    shedder.recordDelay(NANOSECONDS.toMillis(meanDelayNs), nowMs);
    return call.branchIndex() != 0 || shedder.tryAdmit(nowMs);
  }
}
