package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The steps of a local transaction, kept so that it can release its database locks and resume. */
public final class ReplayLog {
  /** Bounds the memory of a long transaction, in statements and values read. */
  private static final int MAX_ENTRY_COUNT = 200_000;

  private final List<Step> steps = new ArrayList<>();
  private final Set<String> assignedVariables = new HashSet<>();
  private boolean hasSavepoint;

  boolean hasSavepoint() {
    return hasSavepoint;
  }

  /** The user variables whose values from before the transaction a step has used. */
  private final Set<String> inputVariables = new HashSet<>();

  private int entryCount;
  private @Nullable String discardReason;

  /** Returns whether steps should still record what the application observes. */
  public boolean isRecording() {
    return discardReason == null;
  }

  /** Accounts for {@code count} recorded statements or values. */
  public void countEntries(int count) {
    entryCount += isRecording() ? count : 0;
    if (entryCount > MAX_ENTRY_COUNT) {
      discardSteps("it has over " + MAX_ENTRY_COUNT + " statements and values");
    }
  }

  /** Precedes a statement. A replay would repeat its {@code effects}, or start from them. */
  public void recordSessionEffects(SessionEffects effects) {
    for (String variable : effects.readVariables()) {
      if (!assignedVariables.contains(variable)) {
        inputVariables.add(variable);
      }
    }
    assignedVariables.addAll(effects.assignedVariables());
    if (effects.changesSessionLock()) {
      discardSteps("it takes or releases a lock of its session");
    } else if (!Collections.disjoint(inputVariables, effects.assignedVariables())) {
      discardSteps("it changes a user variable that it has read");
    }
  }

  /** Makes a replay impossible. */
  public void discardSteps(String reason) {
    if (isRecording()) {
      discardReason = reason;
      steps.clear();
    }
  }

  void addStep(Step step) {
    hasSavepoint |= step instanceof SavepointStep;
    if (isRecording()) {
      steps.add(step);
      countEntries(1);
    }
  }

  Step removeLastStep() {
    return steps.remove(steps.size() - 1);
  }

  void checkReplayable(@Nullable SQLException cause) throws SQLException {
    if (!isRecording()) {
      throw SqlErrors.createSerializationFailure(
          "it met a conflict and cannot be replayed, because " + discardReason, cause);
    }
  }

  /** Returns a copy, because a replay can discard the steps. */
  List<Step> getSteps() {
    return List.copyOf(steps);
  }
}
