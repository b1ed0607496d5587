package dev.quorate.testkit.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.cluster.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark. The component names are keys of the JSON report, so they must stay
 * stable.
 *
 * @param floorMs the latency of a bare replicated, synced operation, or null on several machines
 * @param safetyViolations descriptions of the first violations
 * @param inconclusiveSafetyReason why the violations may be pending phase two, or null
 * @param overlappingDeltaCount permitted overlaps of two deltas on a reservable column
 */
public record Report(
    String workload,
    @JsonUnwrapped Figures figures,
    @Nullable Double floorMs,
    long safetyViolationCount,
    List<String> safetyViolations,
    @Nullable String inconclusiveSafetyReason,
    long overlappingDeltaCount,
    List<String> failedExpectations,
    List<String> missedTargets,
    Setup setup) {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

  /**
   * The conditions that the figures depend on. Coordinators always run with fsync.
   *
   * @param processorCount of the controller's machine
   */
  public record Setup(
      String participants,
      String databaseSync,
      boolean reservable,
      boolean audit,
      double scale,
      long seed,
      boolean tls,
      int machineCount,
      int processorCount) {}

  /**
   * Judges a load.
   *
   * @param runFailures problems that the controller saw, such as a process that exited
   * @param serviceExits descriptions of the service processes that ended without a fault
   */
  public static Report create(
      RunLog log,
      Setup setup,
      Figures figures,
      @Nullable Double floorMs,
      CheckResult checkResult,
      List<String> runFailures,
      List<String> serviceExits) {
    Verdict verdict = Verdict.evaluateFigures(log.workload().expectations(), figures);
    List<String> failures = new ArrayList<>(runFailures);
    log.streamEvents(FaultEvent.InjectionFailure.class)
        .map(FaultEvent.InjectionFailure::message)
        .forEach(failures::add);
    failures.addAll(verdict.failedExpectations());
    log.workload()
        .expectations()
        .finalValues()
        .forEach(
            (table, expected) -> {
              Long actual = checkResult.firstRowValues().get(table);
              if (!expected.equals(actual)) {
                failures.add(
                    "final_values.%s = %d, actual: %s"
                        .formatted(table, expected, actual == null ? "no row" : actual));
              }
            });
    List<String> grants =
        log.streamEvents(FaultEvent.MinorityResponse.class)
            .filter(FaultEvent.MinorityResponse::isGranted)
            .map(
                grant ->
                    "node %d began a transaction in group %d while in a minority"
                        .formatted(grant.nodeId(), grant.groupId()))
            .toList();
    return new Report(
        log.workload().name(),
        figures,
        floorMs,
        checkResult.countViolations() + grants.size(),
        Stream.concat(grants.stream().distinct(), checkResult.examples().stream()).toList(),
        serviceExits.isEmpty() || checkResult.countViolations() == 0
            ? null
            : "the violations may be phase two that is pending because a service process ended without a fault: "
                + String.join(", ", serviceExits),
        checkResult.overlappingDeltaCount(),
        failures,
        verdict.missedTargets(),
        setup);
  }

  public boolean hasPassed() {
    return safetyViolationCount == 0 && failedExpectations.isEmpty();
  }

  /** Formats the report as one line of JSON. */
  public String formatJson() {
    return roundNumbers(Json.convertToTree(this)).toString();
  }

  /** Formats the main figures and the verdict for a terminal. */
  public List<String> formatSummary() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Throughput  %,.0f offered/s, %,.0f committed and settled/s, commit share %s",
            figures.offeredPerS(),
            figures.settledPerS(),
            Verdict.formatNumber(figures.commitShare())));
    lines.add(
        "Latency     p50 %s, p99 %s, p99.9 %s (ms)"
            .formatted(
                Verdict.formatNumber(figures.p50Ms()),
                Verdict.formatNumber(figures.p99Ms()),
                Verdict.formatNumber(figures.p999Ms())));
    lines.add(
        "One wait    begin %s, acquire %s, floor %s (p50, ms)"
            .formatted(
                Verdict.formatNumber(figures.beginP50Ms()),
                Verdict.formatNumber(figures.acquireP50Ms()),
                Verdict.formatNumber(floorMs)));
    lines.add(
        String.format(
            Locale.ROOT,
            "Worst case  begin %.0f ms, outage %.0f ms, drain %.2f s",
            figures.maxBeginMs(),
            figures.maxOutageMs(),
            figures.maxBacklogDrainS()));
    lines.add("Safety      " + safetyViolationCount + " violations");
    if (inconclusiveSafetyReason != null) {
      lines.add("Cause       " + inconclusiveSafetyReason);
    }
    safetyViolations.stream()
        .limit(MAX_PRINTED_VIOLATION_COUNT)
        .forEach(violation -> lines.add("VIOLATION   " + violation));
    missedTargets.forEach(miss -> lines.add("Missed      " + miss));
    failedExpectations.forEach(failure -> lines.add("FAILED      " + failure));
    lines.add("Result      " + (hasPassed() ? "passed" : "failed"));
    return lines;
  }

  private static JsonNode roundNumbers(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.properties().forEach(property -> property.setValue(roundNumbers(property.getValue())));
    } else if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, roundNumbers(array.get(index)));
      }
    }
    return node.isDouble()
        ? DoubleNode.valueOf(Double.parseDouble(Verdict.formatNumber(node.doubleValue())))
        : node;
  }
}
