package dev.quorate.testkit.simulation;

import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The parameters of one run. Each run enables a random subset of the fault kinds, because one
 * frequent kind can hide the interleavings that another needs.
 *
 * @param rowCount rows per database
 * @param reservationShare the share of changes that are debits and credits
 * @param readerShare the share of branches that validate a read and declare marks
 * @param meanFaultGapMs the mean time between the starts of two faults
 * @param isTrial replaces the random faults and small limits with one failed leader or an overload,
 *     and checks availability
 */
record Scenario(
    SimulatedCluster.Size clusterSize,
    int databaseCount,
    int instancesPerDatabase,
    int rowCount,
    double reservationShare,
    double readerShare,
    int ratePerS,
    int durationMs,
    long networkLatencyNanos,
    int meanFaultGapMs,
    Set<FaultKind> faultKinds,
    boolean isTrial) {

  /** Draws the cluster of an overload trial, in which every node leads one group. */
  static Scenario drawOverloadScenario(Scheduler scheduler) {
    return new Scenario(
        new SimulatedCluster.Size(3, 3, 3, 1),
        /* databaseCount= */ 3,
        /* instancesPerDatabase= */ 2,
        /* rowCount= */ 30,
        /* reservationShare= */ 0.5,
        /* readerShare= */ 0.5,
        /* ratePerS= */ 10,
        /* durationMs= */ 0,
        scheduler.drawDelayNanos(0.05, 5),
        /* meanFaultGapMs= */ 0,
        Set.of(),
        /* isTrial= */ true);
  }

  /**
   * Draws a cluster with spare nodes. Only the repair moves replicas, because the simulated
   * operator lacks the checks with which commands tolerate each other.
   */
  static Scenario drawRepairScenario(Scheduler scheduler) {
    Scenario base = drawScenario(scheduler);
    int nodeCount = scheduler.drawElement(List.of(4, 5, 6, 6, 7));
    Set<FaultKind> faultKinds = EnumSet.of(FaultKind.CRASH_NODE);
    faultKinds.addAll(base.faultKinds);
    faultKinds.remove(FaultKind.MOVE_REPLICA);
    return new Scenario(
        new SimulatedCluster.Size(
            nodeCount,
            nodeCount == 7 ? 5 : 3,
            scheduler.drawElement(List.of(2, 3, 4)),
            base.clusterSize.eventLoopCount()),
        base.databaseCount,
        base.instancesPerDatabase,
        base.rowCount,
        base.reservationShare,
        base.readerShare,
        /* ratePerS= */ 10,
        /* durationMs= */ 8_000,
        base.networkLatencyNanos,
        scheduler.drawElement(List.of(400, 1_000)),
        faultKinds,
        /* isTrial= */ false);
  }

  /** Draws a cluster for a {@link CombinedRun}, whose disks lose data only in its own steps. */
  static Scenario drawCombinedScenario(Scheduler scheduler) {
    Scenario base = drawScenario(scheduler);
    Set<FaultKind> faultKinds = EnumSet.of(FaultKind.PAUSE_INSTANCE, FaultKind.CRASH_INSTANCE);
    faultKinds.addAll(base.faultKinds);
    faultKinds.removeAll(
        EnumSet.of(
            FaultKind.MOVE_REPLICA,
            FaultKind.EMPTY_DISK,
            FaultKind.OLD_DISK,
            FaultKind.FLIPPED_BIT,
            FaultKind.LOST_DATABASE_SUFFIX));
    return new Scenario(
        new SimulatedCluster.Size(
            scheduler.drawElement(List.of(3, 3, 4, 5)),
            /* replicaCount= */ 3,
            scheduler.drawElement(List.of(1, 2, 2, 3)),
            base.clusterSize.eventLoopCount()),
        scheduler.drawElement(List.of(1, 2, 2)),
        /* instancesPerDatabase= */ 2,
        base.rowCount,
        base.reservationShare,
        base.readerShare,
        scheduler.drawElement(List.of(10, 25)),
        /* durationMs= */ 2_500,
        base.networkLatencyNanos,
        scheduler.drawElement(List.of(400, 1_000, 4_000)),
        faultKinds,
        /* isTrial= */ false);
  }

  static Scenario drawScenario(Scheduler scheduler) {
    int nodeCount = scheduler.drawElement(List.of(3, 3, 3, 3, 4, 5));
    Set<FaultKind> faultKinds = EnumSet.of(scheduler.drawElement(List.of(FaultKind.values())));
    double enabledShare = scheduler.drawElement(List.of(0.15, 0.4, 0.9));
    for (FaultKind kind : FaultKind.values()) {
      if (scheduler.drawChance(enabledShare)) {
        faultKinds.add(kind);
      }
    }
    return new Scenario(
        new SimulatedCluster.Size(
            nodeCount,
            nodeCount == 5 && scheduler.drawChance(0.7) ? 5 : 3,
            scheduler.drawElement(List.of(1, 2, 2, 3)),
            scheduler.drawElement(List.of(1, 1, 2))),
        scheduler.drawElement(List.of(1, 2, 2, 3)),
        scheduler.drawElement(List.of(1, 2, 2)),
        scheduler.drawElement(List.of(3, 10, 30)),
        scheduler.drawElement(List.of(0.0, 0.5, 0.9)),
        scheduler.drawElement(List.of(0.0, 0.5, 1.0)),
        scheduler.drawElement(List.of(10, 25, 60)),
        scheduler.drawElement(List.of(2_000, 4_000, 6_000)),
        scheduler.drawDelayNanos(0.05, 5),
        scheduler.drawElement(List.of(150, 400, 1_000)),
        faultKinds,
        scheduler.drawChance(0.1));
  }
}
