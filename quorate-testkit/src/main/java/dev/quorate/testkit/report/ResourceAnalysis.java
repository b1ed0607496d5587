package dev.quorate.testkit.report;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Derives figures from the process samples. Those of an external cluster are null. */
record ResourceAnalysis(RunLog log) {
  static final double BYTES_PER_GIB = 1L << 30;

  /** A backlog stops growing at its first refusal, and the next sample shows where. */
  private static final long SAMPLE_DELAY_US = 2_000_000;

  @Nullable Double computeCoordinatorCpuUs(long transactionCount) {
    return log.samples().getLast().coordinators().isEmpty()
        ? null
        : Figures.computeShare(measureIncrease(Sample::sumCoordinatorCpuTimeUs), transactionCount);
  }

  @Nullable Double computeTotalCpuUs(long transactionCount) {
    return Figures.computeShare(
        measureIncrease(sample -> sample.sumCoordinatorCpuTimeUs() + sample.workerCpuTimeUs()),
        transactionCount);
  }

  @Nullable Double computeMaxGib(ToLongFunction<Sample.Coordinator> sizeBytes) {
    long maxBytes =
        log.samples().stream()
            .flatMap(sample -> sample.coordinators().stream())
            .mapToLong(sizeBytes)
            .max()
            .orElse(0);
    return maxBytes == 0 ? null : maxBytes / BYTES_PER_GIB;
  }

  long computePeakBacklogCount(long firstRefusalTimeUs) {
    return log.samples().stream()
        .filter(
            sample ->
                sample.timeUs() >= log.startUs()
                    && sample.timeUs() - SAMPLE_DELAY_US <= firstRefusalTimeUs)
        .mapToLong(Sample::backlogCount)
        .max()
        .orElse(0);
  }

  private double measureIncrease(ToLongFunction<Sample> counter) {
    Interval interval = log.getMeasuredInterval();
    return interpolateCounter(counter, interval.endUs())
        - interpolateCounter(counter, interval.startUs());
  }

  private double interpolateCounter(ToLongFunction<Sample> counter, long timeUs) {
    List<Sample> samples = log.samples();
    Sample previous = samples.getFirst();
    for (Sample next : samples) {
      if (next.timeUs() > timeUs && previous.timeUs() <= timeUs) {
        double share = (double) (timeUs - previous.timeUs()) / (next.timeUs() - previous.timeUs());
        return counter.applyAsLong(previous)
            + share * (counter.applyAsLong(next) - counter.applyAsLong(previous));
      }
      previous = next;
    }
    return counter.applyAsLong(
        timeUs < samples.getFirst().timeUs() ? samples.getFirst() : previous);
  }
}
