package dev.quorate.testkit.bench.host;

import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.participant.sql.DatabaseSync;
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

  /**
   * Returns the number of processors that the service and load processes leave to the coordinators
   * of their machine: one for each event loop, or none if the workers would have too few. A
   * checkout visits those loops dozens of times, so each wait for a processor counts that often.
   * See journal/decisions/verification/service-tail.md.
   */
  int computeReservedProcessorCount() {
    int nodeCount = context.plan().nodeIds().size();
    int databaseCount = context.plan().databaseIndexes().size();
    if (databaseCount == 0 || !runsBranchesOnLoops() || !hasHighRate()) {
      return 0;
    }
    int nodeLoopCount =
        nodeCount
            * (HostTuning.computeCoordinatorProcessorCount(
                    nodeCount, /* runsSqliteServices= */ true)
                / 2);
    // The load has a thread for branch calls beside each loop, and the disk may take a processor.
    int otherCount =
        computeDatabaseLoopCount(databaseCount) * context.tuning().computeServiceProcessCount()
            + 2 * computeLoadLoopCount()
            + 1;
    return nodeLoopCount + otherCount <= HostTuning.countProcessors() ? nodeLoopCount : 0;
  }

  boolean runsBranchesOnLoops() {
    return context.spec().participants() == ParticipantKind.SQLITE
        && context.spec().settings().sync() == DatabaseSync.NORMAL;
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
