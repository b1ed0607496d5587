package dev.quorate.testkit.workload;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload with the command-line overrides applied. Every count, rate and threshold is
 * already scaled, and the {@code index} of a service, table or transaction type is its position in
 * the corresponding list.
 *
 * @param warmupMs the initial part of the load, which only the safety checks cover
 * @param outcomeRetention replaces the coordinators' setting, unless it is null
 */
public record Workload(
    String name,
    long seed,
    long warmupMs,
    List<Phase> phases,
    int replicasPerGroup,
    ClusterShape cluster,
    @Nullable Duration outcomeRetention,
    List<Service> services,
    List<Table> tables,
    List<TransactionType> transactionTypes,
    List<Fault> faults,
    Expectations expectations) {

  /** Returns the sum of the durations of the phases. */
  public long getDurationMs() {
    return phases.getLast().getEndMs();
  }

  /** Returns the index of the phase that contains {@code offsetMs}, or of the last phase. */
  public int findPhaseIndex(long offsetMs) {
    int index = 0;
    while (index < phases.size() - 1 && offsetMs >= phases.get(index).getEndMs()) {
      index++;
    }
    return index;
  }

  /** Returns a copy whose load is a single phase with the transaction mix of the last phase. */
  public Workload withSinglePhase(double ratePerS, long durationMs, long newWarmupMs) {
    Phase phase = phases.getLast().withRate(ratePerS).withInterval(0, durationMs);
    return new Workload(
        name,
        seed,
        newWarmupMs,
        List.of(phase),
        replicasPerGroup,
        cluster,
        outcomeRetention,
        services,
        tables,
        transactionTypes,
        faults,
        expectations);
  }

  /** Returns a copy that injects no faults. */
  public Workload withoutFaults() {
    return new Workload(
        name,
        seed,
        warmupMs,
        phases,
        replicasPerGroup,
        cluster,
        outcomeRetention,
        services,
        tables,
        transactionTypes,
        List.of(),
        expectations);
  }

  /** Returns the longest sum of think times and local commit delays of any transaction. */
  public long computeMaxScriptedDelayUs() {
    return transactionTypes.stream()
        .mapToLong(
            type ->
                type.branches().stream()
                    .mapToLong(
                        branch ->
                            branch.thinkTime().maximumUs() + branch.localCommitDelay().maximumUs())
                    .sum())
        .max()
        .orElse(0);
  }
}
