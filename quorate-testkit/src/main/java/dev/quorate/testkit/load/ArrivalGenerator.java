package dev.quorate.testkit.load;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Workload;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/** One of {@code generatorCount} equal streams of open-loop Poisson arrivals, for one thread. */
public final class ArrivalGenerator {
  /**
   * A sleep costs more than planning an arrival, so from this total rate on each one lasts at least
   * {@link #BATCHING_SLEEP_US}. The delay counts as latency, because arrivals keep their schedule.
   */
  private static final double BATCHING_RATE_PER_S = 20_000;

  private static final long BATCHING_SLEEP_US = 250;

  /**
   * A sleep ends about 0.1 ms late, which is a tenth of a begin at a light load. Below this total
   * rate, the thread therefore spins for the last {@link #SPIN_US} before an arrival.
   */
  private static final double SPINNING_RATE_PER_S = 500;

  private static final long SPIN_US = 200;

  private final Workload workload;
  private final TransactionPlanner planner;

  public ArrivalGenerator(
      Catalog catalog,
      SourcePool sourcePool,
      DatabasePartition partition,
      int generatorIndex,
      int generatorCount) {
    workload = catalog.getWorkload();
    planner =
        new TransactionPlanner(catalog, sourcePool, partition, generatorIndex, generatorCount);
  }

  /**
   * Passes each plan and its scheduled {@link HistoryClock} time to {@code handler}, and returns
   * after the last one. A generator that falls behind catches up. A later call continues with new
   * keys.
   */
  public void generateArrivals(
      List<Phase> phases,
      long startTimeUs,
      BooleanSupplier isStopped,
      ObjLongConsumer<TransactionPlan> handler) {
    for (int phaseIndex = 0; phaseIndex < phases.size(); phaseIndex++) {
      Phase phase = phases.get(phaseIndex);
      TrafficMix mix = new TrafficMix(workload, phase, phaseIndex);
      double ratePerS = phase.getRatePerS();
      long minSleepUs = ratePerS >= BATCHING_RATE_PER_S ? BATCHING_SLEEP_US : 0;
      long spinUs = ratePerS < SPINNING_RATE_PER_S ? SPIN_US : 0;
      double offsetUs = phase.startMs() * 1e3 + planner.drawGapUs(ratePerS);
      for (;
          offsetUs < phase.getEndMs() * 1e3 && !isStopped.getAsBoolean();
          offsetUs += planner.drawGapUs(ratePerS)) {
        long arrivalTimeUs = startTimeUs + (long) offsetUs;
        sleepUntil(arrivalTimeUs - spinUs, minSleepUs);
        while (spinUs > 0 && HistoryClock.getTimeUs() < arrivalTimeUs) {
          Thread.onSpinWait();
        }
        handler.accept(planner.planTransaction(mix, (long) offsetUs / 1_000), arrivalTimeUs);
      }
    }
  }

  private static void sleepUntil(long timeUs, long minSleepUs) {
    for (long nowUs = HistoryClock.getTimeUs(); nowUs < timeUs; nowUs = HistoryClock.getTimeUs()) {
      LockSupport.parkNanos(Math.max(minSleepUs, timeUs - nowUs) * 1_000);
    }
  }
}
