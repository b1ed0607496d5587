package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Debit;
import dev.quorate.jdbc.internal.capture.Debit.Target;
import dev.quorate.jdbc.internal.capture.FailedDebit;
import dev.quorate.jdbc.internal.catalog.Declarations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that local transactions of this process are debiting. Thread-safe. */
public final class HotRows {
  /** Bounds how long one transaction holds the row's database lock. */
  private static final int MAX_FOLLOWER_COUNT = 256;

  private final List<String> tablesWithCombinableTriggers;
  private final FinalFailures finalFailures = new FinalFailures();

  private final FailedDebitQueues failedDebitQueues = new FailedDebitQueues();
  private final Map<Target, Integer> debitCounts = new HashMap<>();
  private final Map<Target, HotRow> contendedRows = new HashMap<>();

  /** The groups whose leader has not locked its row yet. */
  private final Map<Target, Group> openGroups = new HashMap<>();

  /** A leader may wait for a lock that a follower holds, which no deadlock detector can see. */
  private volatile long groupTimeoutMs = 1_000;

  public HotRows(List<String> tablesWithCombinableTriggers) {
    this.tablesWithCombinableTriggers = tablesWithCombinableTriggers;
  }

  long getGroupTimeoutMs() {
    return groupTimeoutMs;
  }

  /** Lets a test hold a group together for as long as it needs. */
  public void setGroupTimeoutMs(long timeoutMs) {
    groupTimeoutMs = timeoutMs;
  }

  /** Returns whether {@code debit} may run on the connection of another transaction. */
  public boolean mayCombine(Debit debit) {
    return !debit.firesSafeTriggers()
        || Declarations.containsTable(
            tablesWithCombinableTriggers, debit.getTarget().plan().getTable().getName());
  }

  /** Returns whether the latest debit that equals {@code debit} has failed. */
  public boolean hasFailed(Debit debit) throws SQLException {
    FailedDebit.Condition condition =
        failedDebitQueues.hasEqualDebits() ? debit.findCondition() : null;
    return condition != null
        && failedDebitQueues.findEqualDebits(condition, /* createsQueue= */ false) != null;
  }

  /** Returns whether another debit of the row would be contended. */
  public synchronized boolean hasDebit(Target target) {
    return debitCounts.containsKey(target);
  }

  /** Returns null unless the row has another debit. */
  synchronized @Nullable HotRow addDebit(Target target) {
    return debitCounts.merge(target, 1, Integer::sum) > 1
        ? contendedRows.computeIfAbsent(target, absent -> new HotRow())
        : null;
  }

  synchronized void removeDebit(Target target) {
    if (debitCounts.computeIfPresent(target, (same, count) -> count == 1 ? null : count - 1)
        == null) {
      contendedRows.remove(target);
    }
  }

  /** Makes {@code debit} a follower of the open group, or else the leader of a new one. */
  synchronized Group joinGroup(Target target, HotDebit debit) {
    Group group = openGroups.get(target);
    // Followers must not hold the connections for which their leader waits.
    if (group == null
        || group.followers.size() == MAX_FOLLOWER_COUNT
        || (debit.hasConnection() && !group.leader.hasConnection())) {
      group = new Group(debit);
      openGroups.put(target, group);
    } else {
      group.followers.add(debit);
    }
    return group;
  }

  /** Returns false if the leader has taken {@code follower}. */
  synchronized boolean leaveGroup(Group group, HotDebit follower) {
    return group.followers.remove(follower);
  }

  /** Closes {@code group}, so that the next debit leads another. */
  synchronized List<HotDebit> takeFollowers(Target target, Group group) {
    openGroups.remove(target, group);
    List<HotDebit> followers = new ArrayList<>(group.followers);
    group.followers.clear();
    return followers;
  }

  /** Debits that commit in the database transaction of {@code leader}. */
  static final class Group {
    final HotDebit leader;
    private final List<HotDebit> followers = new ArrayList<>();

    private Group(HotDebit leader) {
      this.leader = leader;
    }
  }

  FinalFailures getFinalFailures() {
    return finalFailures;
  }

  FailedDebitQueues getFailedDebitQueues() {
    return failedDebitQueues;
  }
}
