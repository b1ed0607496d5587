package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The steps of a local transaction, kept so that it can release its database locks and resume. */
public final class ReplayLog {
  /** Bounds the memory of a long transaction, in statements and values read. */
  private static final int MAX_ENTRY_COUNT = 200_000;

  private final List<Step> steps = new ArrayList<>();

  /** The user variables whose values from before the transaction are saved, by index. */
  private final List<String> savedVariables = new ArrayList<>(0);

  private boolean hasSavepoint;

  boolean hasSavepoint() {
    return hasSavepoint;
  }

  /** Whether a step has run under settings that a later one could change. */
  private boolean dependsOnSettings;

  private int entryCount;
  private int pureQueryCount;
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
  public void recordSessionEffects(
      SessionEffects effects, boolean isSessionStatement, SessionHolder holder)
      throws SQLException {
    boolean changesSetting =
        effects.hasKind(SessionEffects.Kind.CHANGES_SETTING)
            && !holder.getSession().getDialect().hasTransactionalSettings();
    dependsOnSettings |= !isSessionStatement || !effects.assignedVariables().isEmpty();
    if (effects.hasKind(SessionEffects.Kind.CHANGES_SESSION_LOCK)) {
      discardSteps("it takes or releases a lock of its session");
    } else if ((changesSetting && dependsOnSettings)
        || effects.hasKind(SessionEffects.Kind.CHANGES_STATE_IRREVERSIBLY)) {
      discardSteps("it changes a setting of its session, which a rollback does not revert");
    }
    for (String variable : effects.assignedVariables()) {
      if (isRecording() && !savedVariables.contains(variable)) {
        holder
            .getSession()
            .executeSql("SET @quorate_saved_%s = @%s".formatted(savedVariables.size(), variable));
        savedVariables.add(variable);
        holder.markSessionModified();
      }
    }
  }

  /**
   * Follows a step that only releases a session lock, which stays released after a rollback. A row
   * lock before it orders the lock's next holder after this transaction, and a replay would not.
   */
  public void omitLockRelease() {
    if (steps.isEmpty() || steps.stream().anyMatch(step -> step.getAccess() != Step.Access.READ)) {
      discardSteps("it releases a lock of its session");
    } else {
      removeLastStep();
    }
  }

  /** Follows a rollback for a replay. */
  void restoreSession(SessionHolder holder) throws SQLException {
    holder.recordReplayRollback();
    for (int index = 0; index < savedVariables.size(); index++) {
      holder
          .getSession()
          .executeSql("SET @%s = @quorate_saved_%s".formatted(savedVariables.get(index), index));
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

  /** Returns whether the transaction has certainly run no step. */
  public boolean isEmpty() {
    return isRecording() && steps.isEmpty();
  }

  /** Notes that the last step is a query without a side effect. */
  public void recordPureQuery() {
    pureQueryCount++;
  }

  /** Returns whether a rollback certainly has the same effect as a commit. */
  public boolean hasOnlyPureQueries() {
    return isRecording() && steps.size() == pureQueryCount;
  }

  /** Returns whether every step is known, and satisfies {@code predicate}. */
  boolean hasOnlySteps(Predicate<Step> predicate) {
    return isRecording() && steps.stream().allMatch(predicate);
  }

  /** Follows a rollback for good, and leaves only the steps of {@code predicate} to a replay. */
  void retainSteps(Predicate<Step> predicate) {
    steps.removeIf(predicate.negate());
    savedVariables.clear();
  }

  /** Forgets {@code step}, if it is the last one. The application has not received its result. */
  public void removeStep(Step step) {
    Step last = steps.isEmpty() ? null : steps.get(steps.size() - 1);
    if (step.equals(last instanceof FailedStep failed ? failed.step() : last)) {
      removeLastStep();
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
