package dev.quorate.testkit.report;

import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Workload;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the controller recorded during one load, beside the workers' history.
 *
 * @param startUs the time from which the offsets of phases and faults count
 * @param endUs when the drain ended or was given up
 * @param samples in ascending order of time; never empty
 */
public record RunLog(
    Workload workload,
    long startUs,
    long endUs,
    List<FaultEvent> faultEvents,
    List<Sample> samples) {

  /** Returns the load without its warm-up. */
  Interval getMeasuredInterval() {
    return new Interval(
        startUs + workload.warmupMs() * 1_000, startUs + workload.getDurationMs() * 1_000);
  }

  /** Returns the part of {@code phase} after the warm-up, which may be empty. */
  Interval getMeasuredInterval(Phase phase) {
    long endMs = phase.getEndMs();
    return new Interval(
        startUs + Math.clamp(workload.warmupMs(), phase.startMs(), endMs) * 1_000,
        startUs + endMs * 1_000);
  }

  public <E extends FaultEvent> Stream<E> streamEvents(Class<E> type) {
    return faultEvents.stream().filter(type::isInstance).map(type::cast);
  }

  IntervalSet collectExemptions() {
    return new IntervalSet(
        streamEvents(FaultEvent.Exemption.class).map(FaultEvent.Exemption::interval));
  }
}
