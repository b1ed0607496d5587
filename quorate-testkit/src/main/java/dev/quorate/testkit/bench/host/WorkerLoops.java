package dev.quorate.testkit.bench.host;

import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Workload;
import java.util.List;

/**
 * Sizes the event loops of the service and load processes. A loop that is mostly idle pays a
 * wake-up for each request, which slows every process of its machine. See
 * journal/measurements/checkout-accounting.md.
 */
record WorkerLoops(HostContext context) {
  // About half of the transactions per second that saturate a loop.
  private static final int SQLITE_RATE_PER_LOOP = 1_000;
  private static final int MEMORY_RATE_PER_LOOP = 4_000;

  private static final int MIN_HIGH_RATE_PER_S = 4_000;

  /**
   * Returns the loops of a service process that also run its SQLite branches. They take over half
   * of a checkout's processor time, and further loops would queue for processors; see
   * journal/measurements/sqlite-threads.md.
   */
  int computeDatabaseLoopCount(int databaseCount) {
    int processorCount = HostTuning.countProcessors();
    int loopCount =
        context.plan().nodeIds().isEmpty() && !context.plan().hasLoadWorker()
            ? processorCount * 3 / 4
            : limitByRate(processorCount * 9 / 16, SQLITE_RATE_PER_LOOP);
    return Math.clamp(loopCount / context.tuning().computeServiceProcessCount(), 1, databaseCount);
  }

  /** Returns whether the run can offer enough load for a heap that is sized in advance. */
  boolean hasHighRate() {
    return context.tuning().saturates() || computePeakRatePerS() >= MIN_HIGH_RATE_PER_S;
  }

  /** With memory participants, the load process also does the work of all services. */
  int computeLoadLoopCount() {
    if (context.tuning().loadThreadCount() > 0) {
      return context.tuning().loadThreadCount();
    }
    int processorCount = HostTuning.countProcessors();
    boolean runsNodes = !context.plan().nodeIds().isEmpty();
    int loopCount;
    if (context.spec().participants() == ParticipantKind.MEMORY) {
      loopCount =
          runsNodes
              ? limitByRate(processorCount * 3 / 8, MEMORY_RATE_PER_LOOP)
              : processorCount / 2;
    } else {
      loopCount =
          processorCount / (runsNodes || !context.plan().databaseIndexes().isEmpty() ? 16 : 4);
    }
    return Math.max(1, loopCount);
  }

  /** A search and the recovery from a fault need all loops, and a cold start needs half. */
  private int limitByRate(int maxLoopCount, int ratePerLoop) {
    Workload workload = context.catalog().getWorkload();
    if (context.tuning().saturates() || !workload.faults().isEmpty()) {
      return maxLoopCount;
    }
    return Math.clamp(
        Math.round(computePeakRatePerS() / ratePerLoop),
        Math.ceilDiv(maxLoopCount, 2),
        maxLoopCount);
  }

  private double computePeakRatePerS() {
    List<Phase> phases = context.catalog().getWorkload().phases();
    return phases.stream().mapToDouble(Phase::getRatePerS).max().orElse(0);
  }
}
