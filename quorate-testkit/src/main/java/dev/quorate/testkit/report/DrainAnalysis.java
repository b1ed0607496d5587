package dev.quorate.testkit.report;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.Settlements;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds how long each backlog took to drain. A drain starts at the end of a fault or of the load,
 * and covers the branches that were decided by then and not yet settled.
 */
final class DrainAnalysis {
  private final class Drain {
    final long startUs;
    final LongAdder backlogCount = new LongAdder();
    final AtomicLongArray endTimesUs = new AtomicLongArray(databaseFaults.size());
    final AtomicLongArray firstCommitTimesUs = new AtomicLongArray(databaseFaults.size());

    Drain(long startUs) {
      this.startUs = startUs;
      for (int databaseIndex = 0; databaseIndex < databaseFaults.size(); databaseIndex++) {
        endTimesUs.set(databaseIndex, startUs);
        firstCommitTimesUs.set(databaseIndex, HistoryClock.NEVER);
      }
    }

    long getEndUs() {
      return IntStream.range(0, endTimesUs.length())
          .mapToLong(endTimesUs::get)
          .max()
          .orElse(startUs);
    }
  }

  private final RunLog log;
  private final Settlements settlements;
  private final List<IntervalSet> databaseFaults;
  private final long[] startTimesUs;
  private final List<Drain> drains;

  DrainAnalysis(RunLog log, int databaseCount, Settlements settlements) {
    this.log = log;
    this.settlements = settlements;
    databaseFaults =
        IntStream.range(0, databaseCount)
            .mapToObj(
                index ->
                    new IntervalSet(streamFaults(index).map(FaultEvent.DatabaseFault::interval)))
            .toList();
    startTimesUs =
        Stream.of(
                LongStream.of(log.getMeasuredInterval().endUs()),
                log.streamEvents(FaultEvent.Injection.class)
                    .mapToLong(FaultEvent.Injection::drainStartUs),
                log.streamEvents(FaultEvent.DatabaseFault.class)
                    .mapToLong(fault -> fault.interval().endUs()))
            .flatMapToLong(times -> times)
            .distinct()
            .sorted()
            .toArray();
    drains = Arrays.stream(startTimesUs).mapToObj(Drain::new).toList();
  }

  /** Any number of threads may call this. */
  void recordTransaction(Observation observation) {
    for (BranchRecord branch : observation.transaction().branches()) {
      if (branch.result() == BranchResult.SUCCEEDED) {
        recordPendingBranch(observation, branch.write().databaseIndex());
        if (observation.isCommitted()) {
          recordCommit(observation, branch.write().databaseIndex());
        }
      }
    }
  }

  Stream<FaultEvent.DatabaseFault> streamFaults(int databaseIndex) {
    return log.streamEvents(FaultEvent.DatabaseFault.class)
        .filter(fault -> fault.databaseIndex() == databaseIndex);
  }

  /** Returns the interval of {@code fault}, extended until its database has drained. */
  Interval extendByDrain(FaultEvent.DatabaseFault fault) {
    return new Interval(
        fault.interval().startUs(), getDrain(fault).endTimesUs.get(fault.databaseIndex()));
  }

  /** Returns the part of the drain after {@code fault} that follows the database's first commit. */
  Interval getRecoveryInterval(FaultEvent.DatabaseFault fault) {
    long endUs = extendByDrain(fault).endUs();
    return new Interval(
        Math.min(endUs, getDrain(fault).firstCommitTimesUs.get(fault.databaseIndex())), endUs);
  }

  double computeMaxDrainS() {
    IntervalSet exemptions = log.collectExemptions();
    return streamMeasuredDrains()
            .mapToLong(drain -> exemptions.measureOutsideUs(drain.startUs, drain.getEndUs()))
            .max()
            .orElse(0)
        / 1e6;
  }

  double computeMaxDuplicateShare() {
    List<Settlements.Duplicate> duplicates = settlements.getDuplicates();
    return streamMeasuredDrains()
        .mapToDouble(
            drain -> {
              long duplicateCount =
                  duplicates.stream()
                      .filter(
                          duplicate ->
                              duplicate.timeUs() > drain.startUs
                                  && duplicate.timeUs()
                                      <= drain.endTimesUs.get(duplicate.databaseIndex()))
                      .count();
              return (double) duplicateCount / Math.max(1, drain.backlogCount.sum());
            })
        .max()
        .orElse(0);
  }

  private Stream<Drain> streamMeasuredDrains() {
    return drains.stream().filter(drain -> drain.startUs >= log.getMeasuredInterval().startUs());
  }

  private Drain getDrain(FaultEvent.DatabaseFault fault) {
    return drains.get(Arrays.binarySearch(startTimesUs, fault.interval().endUs()));
  }

  private void recordPendingBranch(Observation observation, int databaseIndex) {
    long settleTimeUs =
        Math.min(
            log.endUs(),
            settlements.getSettleTimeUs(observation.transaction().transactionId(), databaseIndex));
    for (int index = countDrainsBefore(observation.getDecisionTimeUs());
        index < drains.size() && startTimesUs[index] < settleTimeUs;
        index++) {
      Drain drain = drains.get(index);
      // A branch that another fault of its database delays belongs to the drain of that fault.
      if (!databaseFaults.get(databaseIndex).overlapsRange(drain.startUs, settleTimeUs)) {
        drain.backlogCount.increment();
        drain.endTimesUs.accumulateAndGet(databaseIndex, settleTimeUs, Math::max);
      }
    }
  }

  private void recordCommit(Observation observation, int databaseIndex) {
    long replyTimeUs = observation.transaction().replyTimeUs();
    for (int index = countDrainsBefore(observation.transaction().arrivalTimeUs()) - 1;
        index >= 0 && replyTimeUs < drains.get(index).firstCommitTimesUs.get(databaseIndex);
        index--) {
      drains.get(index).firstCommitTimesUs.accumulateAndGet(databaseIndex, replyTimeUs, Math::min);
    }
  }

  private int countDrainsBefore(long timeUs) {
    int index = Arrays.binarySearch(startTimesUs, timeUs);
    return index < 0 ? -index - 1 : index;
  }
}
