package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.catalog.RoutineVersions;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices that DDL has added an overload, an operator or a cast through which a local write without
 * a code guard may have read any table. Its query travels with that write. See
 * journal/decisions/migrations/new-overloads.md.
 */
final class OverloadCheck {
  private @Nullable Snapshot firstSnapshot;
  private boolean isDue = true;
  private boolean hasChangedCode;

  /** Follows each run of {@code step}, which has started after {@code snapshot}. */
  void recordRun(Step step, Snapshot snapshot) {
    firstSnapshot = firstSnapshot == null ? snapshot : firstSnapshot.selectEarlier(snapshot);
    isDue |= !(step instanceof WriteStep);
  }

  /**
   * Precedes a write that was planned with {@code current}, after statements with {@code plans}.
   */
  void scheduleCheck(Session session, RoutineVersions current, Collection<ReadPlan> plans)
      throws SQLException {
    if (!isDue) {
      return;
    }
    Set<RoutineVersions> generations = new HashSet<>(selectPlans(plans).keySet());
    generations.add(current);
    for (RoutineVersions versions : generations) {
      versions.scheduleComparison(
          session,
          isCurrent -> {
            isDue = false;
            hasChangedCode |= !isCurrent;
          });
    }
  }

  /** Follows that write. Returns a read of every table if one of {@code plans} is outdated. */
  @Nullable RecordedRead findUnplannedRead(SessionHolder holder, Collection<ReadPlan> plans)
      throws SQLException {
    Snapshot snapshot = firstSnapshot;
    if (!hasChangedCode || snapshot == null) {
      return null;
    }
    hasChangedCode = false;
    for (Map.Entry<RoutineVersions, ReadPlan> entry : selectPlans(plans).entrySet()) {
      ReadKeys keys = entry.getValue().computeRedefinitionKeys(holder);
      if (!keys.getKeys().isEmpty() && holder.readCatalog(entry.getKey()::hasFirstOverload)) {
        return RecordedRead.createForKeys(entry.getValue(), snapshot, keys, other -> false);
      }
    }
    return null;
  }

  /** Returns one plan of each generation of the schema. */
  private static Map<RoutineVersions, ReadPlan> selectPlans(Collection<ReadPlan> plans) {
    Map<RoutineVersions, ReadPlan> selected = new HashMap<>();
    for (ReadPlan plan : plans) {
      RoutineVersions versions = plan.findUnverifiedRoutines();
      if (versions != null) {
        selected.put(versions, plan);
      }
    }
    return selected;
  }
}
