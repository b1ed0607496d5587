package dev.quorate.server.admin;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.BranchStep;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Failure;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.LockWait;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.server.admin.TransactionDiagnosis.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the timeline and the reason of one transaction from the records of all nodes. */
final class DiagnosisBuilder {
  /** A vote counts as the end of an interval if it follows within this fraction of its length. */
  private static final int VOTE_DELAY_DIVISOR = 10;

  private final Decision decision;
  private final List<DiagnosticRecord> records;
  private final Map<Long, String> resourceNames;
  private final long beginTimeMs;

  private record Reason(String text, long resourceId, @Nullable String key) {}

  /** {@code precedingActivity} describes the time between the previous event and this one. */
  private record Event(
      long timeMs, long resourceId, String description, long blockerId, String precedingActivity) {}

  DiagnosisBuilder(
      Decision decision, List<DiagnosticRecord> records, Map<Long, String> resourceNames) {
    this.decision = decision;
    this.records = records.stream().sorted(comparingLong(DiagnosticRecord::timeMs)).toList();
    this.resourceNames = resourceNames;
    beginTimeMs = decision.timeMs() - decision.durationMs();
  }

  TransactionDiagnosis buildDiagnosis() {
    List<Event> events = listEvents();
    Reason reason = findReason(events);
    return new TransactionDiagnosis(
        decision.transactionId(),
        decision.rollbackCause() == null ? Status.COMMITTED : Status.ROLLED_BACK,
        decision.rollbackCause(),
        beginTimeMs,
        decision.durationMs(),
        reason.text(),
        findResourceName(reason.resourceId()),
        reason.key(),
        events.stream().map(this::createStep).toList());
  }

  private Reason findReason(List<Event> events) {
    long unvotedId = decision.unvotedResourceId();
    return switch (decision.rollbackCause()) {
      case null -> explainDuration("Spent", events);
      case TIMED_OUT -> explainDuration("Timed out, with", events);
      case VOTE_MISSING ->
          new Reason(
              unvotedId == 0
                  ? "A resource group did not report its branches in time"
                  : "No vote came from " + describeBranch(unvotedId),
              unvotedId,
              null);
      case RECEIPT_MISMATCH ->
          new Reason(
              "A call ran more than once, or wrote after its response: a branch is in no receipt",
              0,
              null);
      default -> explainFailure();
    };
  }

  /** Names the longest lock wait, or the longest interval between two events if that is longer. */
  private Reason explainDuration(String prefix, List<Event> events) {
    Event intervalEnd = events.getFirst();
    long intervalMs = 0;
    for (int index = 1; index < events.size(); index++) {
      Event event = events.get(index);
      long elapsedMs = event.timeMs() - events.get(index - 1).timeMs();
      if (event.timeMs() <= decision.timeMs() && elapsedMs > intervalMs) {
        intervalEnd = event;
        intervalMs = elapsedMs;
      }
    }
    LockWait wait =
        streamRecords(LockWait.class).max(comparingLong(LockWait::durationMs)).orElse(null);
    if (wait != null && wait.durationMs() >= intervalMs) {
      return explainWait("%s %d ms in a wait".formatted(prefix, wait.durationMs()), wait);
    }
    long voterId = findOvertakenVoter(intervalEnd.timeMs(), intervalMs / VOTE_DELAY_DIVISOR);
    String activity =
        voterId == 0 ? intervalEnd.precedingActivity() : "in " + describeBranch(voterId);
    String text = "%s %d ms %s".formatted(prefix, intervalMs, activity);
    return new Reason(text, voterId == 0 ? intervalEnd.resourceId() : voterId, null);
  }

  /**
   * Returns the resource of a branch that joined before {@code timeMs} and voted within {@code
   * maxDelayMs} after it, or 0. Nobody waits for a vote, so the next branch can overtake it.
   */
  private long findOvertakenVoter(long timeMs, long maxDelayMs) {
    List<Long> joinedIds = new ArrayList<>();
    for (BranchStep step : streamRecords(BranchStep.class).toList()) {
      if (step.timeMs() >= timeMs && step.timeMs() <= timeMs + maxDelayMs) {
        if (step.kind() == BranchStep.Kind.JOINED) {
          joinedIds.add(step.resourceId());
        } else if (step.kind() == BranchStep.Kind.VOTED && !joinedIds.remove(step.resourceId())) {
          return step.resourceId();
        }
      }
    }
    return 0;
  }

  /**
   * Combines the reports of the client that failed first. The initiator's request counts last,
   * because it can overtake the vote of the branch that caused it.
   */
  private Reason explainFailure() {
    List<Failure> failures = streamRecords(Failure.class).filter(this::mayBeCause).toList();
    Optional<Failure> first =
        failures.stream().min(comparing(failure -> failure.cause() == RollbackCause.REQUESTED));
    if (first.isEmpty()) {
      boolean isRequested = decision.rollbackCause() == RollbackCause.REQUESTED;
      return new Reason(isRequested ? "The initiator rolled back" : "A branch failed", 0, null);
    }
    long resourceId = 0;
    String reason = "";
    for (Failure failure : failures) {
      if (failure.clientName().equals(first.get().clientName())) {
        resourceId = resourceId == 0 ? failure.resourceId() : resourceId;
        reason = reason.isEmpty() ? failure.reason() : reason;
      }
    }
    if (findFailedWait(resourceId) instanceof LockWait wait) {
      return explainWait("%s after %d ms".formatted(wait.result(), wait.durationMs()), wait);
    }
    return new Reason(describeFailure(first.get(), resourceId, reason), resourceId, null);
  }

  /** A branch that found the transaction closed failed because of the rollback. */
  private boolean mayBeCause(Failure failure) {
    Stream<Failure> branchFailures =
        failure.resourceId() == 0
            ? Stream.of(failure)
            : streamRecords(Failure.class)
                .filter(other -> other.resourceId() == failure.resourceId());
    return branchFailures.noneMatch(each -> each.reason().equals(Status.TRANSACTION_CLOSED.name()));
  }

  private @Nullable LockWait findFailedWait(long resourceId) {
    return streamRecords(LockWait.class)
        .filter(wait -> wait.resourceId() == resourceId)
        .filter(wait -> wait.result() != Status.OK && wait.result() != Status.TRANSACTION_CLOSED)
        .findFirst()
        .orElse(null);
  }

  private Reason explainWait(String prefix, LockWait wait) {
    return new Reason(
        "%s for %s in %s".formatted(prefix, describeKey(wait), findResourceName(wait.resourceId())),
        wait.resourceId(),
        wait.key().isEmpty() ? null : wait.key());
  }

  private List<Event> listEvents() {
    List<Event> events = new ArrayList<>();
    events.add(new Event(beginTimeMs, 0, "Began", 0, "after its begin"));
    streamRecords(BranchStep.class).forEach(step -> addBranchEvents(step, events));
    streamRecords(LockWait.class).forEach(wait -> addWaitEvents(wait, events));
    for (Failure failure : streamRecords(Failure.class).toList()) {
      String description = describeFailure(failure, failure.resourceId(), failure.reason());
      // Requests are repeated, and a branch reports its failure to both of its groups.
      if (events.stream()
          .noneMatch(event -> (event.description() + ":").startsWith(description + ":"))) {
        events.add(
            new Event(failure.timeMs(), failure.resourceId(), description, 0, "before a failure"));
      }
    }
    long unvotedId = decision.unvotedResourceId();
    events.add(
        new Event(
            decision.timeMs(),
            unvotedId,
            decision.rollbackCause() == null
                ? "Committed"
                : "Rolled back" + (unvotedId == 0 ? "" : ", without this branch's vote"),
            0,
            unvotedId == 0
                ? "before a commit request, outside any branch"
                : "in " + describeBranch(unvotedId)));
    events.sort(comparingLong(Event::timeMs));
    return events;
  }

  private void addBranchEvents(BranchStep step, List<Event> events) {
    String branch = describeBranch(step.resourceId());
    long grantTimeMs = step.timeMs() - step.heldMs();
    // A later branch has a JOINED step of its own.
    if (step.heldMs() > 0 && grantTimeMs - beginTimeMs < DiagnosticLog.LATE_STEP_MS) {
      long timeMs = Math.max(beginTimeMs, grantTimeMs);
      events.add(
          new Event(timeMs, step.resourceId(), "Got its first locks", 0, "before " + branch));
    }
    String description =
        switch (step.kind()) {
          case JOINED -> "A branch joined";
          case VOTED -> "A branch voted";
          case RELEASED -> "Released its locks after " + step.heldMs() + " ms";
          case UNDONE -> "Was undone, and released its locks after " + step.heldMs() + " ms";
        };
    String activity = (step.kind() == BranchStep.Kind.JOINED ? "before " : "in ") + branch;
    events.add(new Event(step.timeMs(), step.resourceId(), description, 0, activity));
  }

  private void addWaitEvents(LockWait wait, List<Event> events) {
    String branch = describeBranch(wait.resourceId());
    events.add(
        new Event(
            wait.timeMs() - wait.durationMs(),
            wait.resourceId(),
            "Started to wait for " + describeKey(wait),
            wait.blockerTransactionId(),
            "before a lock request of " + branch));
    String end = "The wait ended after " + wait.durationMs() + " ms";
    String description = wait.result() == Status.OK ? end : end + " with " + wait.result();
    events.add(new Event(wait.timeMs(), wait.resourceId(), description, 0, "in " + branch));
  }

  private Step createStep(Event event) {
    return new Step(
        event.timeMs() - beginTimeMs,
        findResourceName(event.resourceId()),
        event.description(),
        event.blockerId() == 0 ? null : event.blockerId());
  }

  private String describeFailure(Failure failure, long resourceId, String reason) {
    String action = failure.cause() == RollbackCause.REQUESTED ? "rolled back" : "failed";
    return "Client %s %s%s%s"
        .formatted(
            failure.clientName(),
            action,
            resourceId == 0 ? "" : " in " + findResourceName(resourceId),
            reason.isEmpty() ? "" : ": " + reason);
  }

  private String describeBranch(long resourceId) {
    return "its branch in " + findResourceName(resourceId);
  }

  private static String describeKey(LockWait wait) {
    return wait.key().isEmpty() ? "the writer of rows that it read" : "row " + wait.key();
  }

  private @Nullable String findResourceName(long resourceId) {
    return resourceId == 0 ? null : resourceNames.getOrDefault(resourceId, "(unknown resource)");
  }

  private <T> Stream<T> streamRecords(Class<T> type) {
    return records.stream().filter(type::isInstance).map(type::cast);
  }
}
