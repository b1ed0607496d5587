package dev.quorate.testkit.check;

import dev.quorate.protocol.TransactionIds;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.workload.Table;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Accumulates a {@link CheckResult}. It is thread-safe. */
final class Findings {
  private static final int EXAMPLES_PER_CHECK = 5;

  private final Map<SafetyCheck, Long> violationCounts = new EnumMap<>(SafetyCheck.class);
  private final List<String> examples = new ArrayList<>();
  private final Set<Long> invalidRejectionIds = new HashSet<>();
  private final Map<String, Long> firstRowValues = new HashMap<>();
  private final String subject;
  private long overlappingDeltaCount;

  /** {@code subject} names what is being checked, in every description. */
  Findings(String subject) {
    this.subject = subject;
  }

  synchronized void addViolation(SafetyCheck check, String description) {
    if (violationCounts.merge(check, 1L, Long::sum) <= EXAMPLES_PER_CHECK) {
      examples.add("check " + check.getNumber() + ", " + subject + ": " + description);
    }
  }

  void addViolation(SafetyCheck check, long transactionId, String description) {
    addViolation(check, "transaction " + TransactionIds.format(transactionId) + " " + description);
  }

  synchronized void addOverlappingDelta() {
    overlappingDeltaCount++;
  }

  synchronized void addInvalidRejection(long transactionId) {
    invalidRejectionIds.add(transactionId);
  }

  synchronized void setFirstRowValue(Table table, long value) {
    firstRowValues.put(table.name(), value);
  }

  synchronized CheckResult createResult() {
    return CheckResult.EMPTY.merge(
        new CheckResult(
            violationCounts, examples, overlappingDeltaCount, invalidRejectionIds, firstRowValues));
  }

  static String formatRow(Table table, long row) {
    return "row " + row + " of " + table.name();
  }

  static String formatValue(long value) {
    return value == DatabaseEntry.ABSENT ? "absent" : Long.toString(value);
  }
}
