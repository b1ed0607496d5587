package dev.quorate.testkit.report;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.TransactionRecord;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Decides which transactions and intervals an injected fault accounts for. */
final class FaultImpact {
  private static final long FAILOVER_DURATION_US = 5_000_000;

  private final IntervalSet exemptions;
  private final IntervalSet failovers;
  private final IntervalSet exemptionsAndFailovers;
  private final long[] singleLeaderFailureTimesUs;
  private final List<IntervalSet> instanceFaults;

  /** By database: unavailable, and then draining. */
  private final List<IntervalSet> unavailability;

  /** By database: {@link #unavailability}, or phase two blocked. */
  private final List<IntervalSet> unhealthiness;

  /** By database: any fault, and then draining. */
  private final List<IntervalSet> faultsAndDrains;

  private final List<IntervalSet> recoveries;

  FaultImpact(RunLog log, Catalog catalog, DrainAnalysis drains) {
    exemptions = log.collectExemptions();
    failovers =
        new IntervalSet(
            log.streamEvents(FaultEvent.LeaderFailure.class)
                .map(
                    failure ->
                        new Interval(failure.timeUs(), failure.timeUs() + FAILOVER_DURATION_US)));
    exemptionsAndFailovers =
        new IntervalSet(Stream.concat(exemptions.streamIntervals(), failovers.streamIntervals()));
    singleLeaderFailureTimesUs =
        log.streamEvents(FaultEvent.LeaderFailure.class)
            .mapToLong(FaultEvent.LeaderFailure::timeUs)
            .filter(timeUs -> !exemptions.overlapsRange(timeUs, timeUs))
            .toArray();
    instanceFaults =
        catalog.listInstances().stream()
            .map(
                instance ->
                    new IntervalSet(
                        log.streamEvents(FaultEvent.InstanceFault.class)
                            .filter(fault -> fault.instanceIndex() == instance.index())
                            .map(FaultEvent.InstanceFault::interval)))
            .toList();
    unavailability =
        collectByDatabase(
            catalog,
            drains,
            fault -> fault.isPhaseTwoOnly() ? new Interval(0, 0) : drains.extendByDrain(fault));
    unhealthiness =
        collectByDatabase(
            catalog,
            drains,
            fault -> fault.isPhaseTwoOnly() ? fault.interval() : drains.extendByDrain(fault));
    faultsAndDrains = collectByDatabase(catalog, drains, drains::extendByDrain);
    recoveries = collectByDatabase(catalog, drains, drains::getRecoveryInterval);
  }

  IntervalSet getExemptions() {
    return exemptions;
  }

  /** Returns the intervals that subsets and their rates omit. */
  IntervalSet getExemptionsAndFailovers() {
    return exemptionsAndFailovers;
  }

  /** Returns the intervals in which a database is not expected to commit. */
  IntervalSet collectExcusedOutages(int databaseIndex) {
    return new IntervalSet(
        Stream.concat(
            exemptions.streamIntervals(), unhealthiness.get(databaseIndex).streamIntervals()));
  }

  boolean isExcludedFromSubsets(Observation observation) {
    return isActiveDuring(exemptionsAndFailovers, observation)
        || usesFaultedInstance(observation)
        || usesDatabaseDuring(faultsAndDrains, observation);
  }

  /** Returns whether the transaction needs something that is down, so that it cannot commit. */
  boolean lacksDependency(Observation observation) {
    return isActiveDuring(exemptions, observation)
        || usesFaultedInstance(observation)
        || usesDatabaseDuring(unavailability, observation);
  }

  boolean isRepliedDuringFailover(Observation observation) {
    long replyTimeUs = observation.transaction().replyTimeUs();
    return observation.hasReply()
        && failovers.overlapsRange(replyTimeUs, replyTimeUs)
        && !isActiveDuring(exemptions, observation);
  }

  boolean isUndecidedAtLeaderFailure(Observation observation) {
    TransactionRecord transaction = observation.transaction();
    for (long timeUs : singleLeaderFailureTimesUs) {
      if (transaction.hasBegun()
          && transaction.beginTimeUs() <= timeUs
          && timeUs < observation.getActiveEndUs()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the transaction arrived while one of its databases was recovering. */
  boolean arrivesDuringRecovery(Observation observation) {
    long arrivalTimeUs = observation.transaction().arrivalTimeUs();
    for (BranchRecord branch : observation.transaction().branches()) {
      if (recoveries
          .get(branch.write().databaseIndex())
          .overlapsRange(arrivalTimeUs, arrivalTimeUs)) {
        return true;
      }
    }
    return false;
  }

  private boolean usesFaultedInstance(Observation observation) {
    for (BranchRecord branch : observation.transaction().branches()) {
      if (branch.instanceIndex() >= 0
          && isActiveDuring(instanceFaults.get(branch.instanceIndex()), observation)) {
        return true;
      }
    }
    return false;
  }

  private static boolean usesDatabaseDuring(
      List<IntervalSet> intervalsByDatabase, Observation observation) {
    for (BranchRecord branch : observation.transaction().branches()) {
      if (intervalsByDatabase
          .get(branch.write().databaseIndex())
          .overlapsRange(
              observation.transaction().arrivalTimeUs(), observation.getSettledEndUs())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isActiveDuring(IntervalSet intervals, Observation observation) {
    return intervals.overlapsRange(
        observation.transaction().arrivalTimeUs(), observation.getActiveEndUs());
  }

  private static List<IntervalSet> collectByDatabase(
      Catalog catalog,
      DrainAnalysis drains,
      Function<FaultEvent.DatabaseFault, Interval> toInterval) {
    return catalog.listDatabases().stream()
        .map(database -> new IntervalSet(drains.streamFaults(database.index()).map(toInterval)))
        .toList();
  }
}
