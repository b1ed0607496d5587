package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminRequest.MAX_PAGE_SIZE;
import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.GroupInspector.HotKeyView;
import dev.quorate.coordinator.GroupInspector.LockWaitView;
import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.coordinator.GroupInspector.ResolutionView;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.UndoOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Inspects transactions and resolves conflicts. Each group answers from its leader's current state;
 * the answers of different groups are not one snapshot. It is not thread-safe.
 */
public final class TransactionAdmin {
  private final AdminClient client;
  private final LeaderCaller leaders;
  private final Predicate<GroupStatus> groupFilter;

  /** {@code timeout} limits the wait for each group's leader. */
  public TransactionAdmin(AdminClient client, Duration timeout) {
    this(client, timeout, _ -> true);
  }

  /**
   * The lists of waits, keys and conflicts cover only the groups that satisfy {@code groupFilter}.
   */
  public TransactionAdmin(
      AdminClient client, Duration timeout, Predicate<GroupStatus> groupFilter) {
    this.client = client;
    this.groupFilter = groupFilter;
    leaders = new LeaderCaller(client, timeout);
  }

  /**
   * Returns up to {@code maxCount} transactions above an id, by id: those that are undecided, and
   * those whose outcome some resource group has not logged yet.
   */
  public List<TransactionView> listTransactions(long afterTransactionId, int maxCount)
      throws IOException {
    List<TransactionView> page = new ArrayList<>();
    for (int groupId = TransactionIds.getGroupId(afterTransactionId);
        groupId < leaders.getGroupCount() && page.size() < maxCount;
        groupId++) {
      var request =
          new AdminRequest.ListTransactions(groupId, afterTransactionId, maxCount - page.size());
      page.addAll(List.of(leaders.callLeader(request, TransactionView[].class)));
    }
    return page;
  }

  /** Throws {@link IllegalArgumentException} if the id names a group that the cluster lacks. */
  public TransactionReport inspectTransaction(long transactionId) throws IOException {
    if (TransactionIds.getGroupId(transactionId) >= leaders.getGroupCount()) {
      throw new IllegalArgumentException(
          "Transaction " + TransactionIds.format(transactionId) + " is of another cluster");
    }
    List<Long> ids = List.of(transactionId);
    TransactionReport report = inspectTransactions(ids).getFirst();
    return new DiagnosisAdmin(client, leaders.getCachedStatus())
        .findDiagnoses(ids).stream().findFirst().map(report::withDiagnosis).orElse(report);
  }

  /**
   * Returns the latest transaction with a business key.
   *
   * @throws IllegalArgumentException if none has begun within the outcome retention
   */
  public long findTransactionId(BusinessKey key) throws IOException {
    int groupId = BusinessKey.computeGroupId(key.computeHash(), leaders.getFoundingGroupCount());
    long transactionId =
        leaders.callLeader(new AdminRequest.FindBusinessKey(groupId, key.value()), Long.class);
    if (transactionId == 0) {
      throw new IllegalArgumentException(
          "No transaction has begun with this business key within the outcome retention");
    }
    return transactionId;
  }

  /** Returns one report for each distinct id, in the order given and without a diagnosis. */
  public List<TransactionReport> inspectTransactions(List<Long> transactionIds) throws IOException {
    List<Long> distinctIds = transactionIds.stream().distinct().toList();
    Map<Long, TransactionReport> reports = new LinkedHashMap<>();
    for (int start = 0; start < distinctIds.size(); start += MAX_PAGE_SIZE) {
      List<Long> ids =
          distinctIds.subList(start, Math.min(start + MAX_PAGE_SIZE, distinctIds.size()));
      for (TransactionReport share :
          callEveryLeader(
              groupId -> new AdminRequest.InspectTransactions(groupId, ids),
              TransactionReport[].class)) {
        reports.merge(share.transactionId(), share, TransactionReport::merge);
      }
    }
    return List.copyOf(reports.values());
  }

  /** Returns up to {@code maxCount} queued lock requests, the longest wait first. */
  public List<LockWaitView> listLockWaits(int maxCount) throws IOException {
    return callEveryLeader(
            groupId -> new AdminRequest.ListLockWaits(groupId, maxCount), LockWaitView[].class)
        .stream()
        .sorted(comparingLong(LockWaitView::waitMs).reversed())
        .limit(maxCount)
        .toList();
  }

  /** Returns up to {@code maxCount} keys that have a queue, the longest queue first. */
  public List<HotKeyView> listHotKeys(int maxCount) throws IOException {
    return callEveryLeader(
            groupId -> new AdminRequest.ListHotKeys(groupId, maxCount), HotKeyView[].class)
        .stream()
        .sorted(comparingLong(HotKeyView::waiterCount).reversed())
        .limit(maxCount)
        .toList();
  }

  /**
   * Returns a {@link GroupInspector#selectConflictPage page} of the conflicts above a transaction
   * id.
   */
  public List<ParticipationView> listConflicts(long afterTransactionId, int maxCount)
      throws IOException {
    return GroupInspector.selectConflictPage(
        callEveryLeader(
            groupId -> new AdminRequest.ListConflicts(groupId, afterTransactionId, maxCount),
            ParticipationView[].class)
            .stream(),
        maxCount);
  }

  /** Returns each group's most recent resolutions, with who chose them and when. */
  public List<ResolutionView> listResolutions() throws IOException {
    return callEveryLeader(AdminRequest.ListResolutions::new, ResolutionView[].class);
  }

  /** Logs a choice for a parked conflict. Returns false if no such conflict is parked. */
  public boolean resolveConflict(
      ResourceName resource, long transactionId, UndoOrder.Mode mode, String note)
      throws IOException {
    int groupId = new ResourceLocator(leaders).findOwnerGroupId(resource);
    return leaders.callLeader(
        new AdminRequest.ResolveConflict(groupId, resource.value(), transactionId, mode, note),
        Boolean.class);
  }

  private <T> List<T> callEveryLeader(
      IntFunction<AdminRequest.ToLeader> requestsByGroup, Class<T[]> resultType)
      throws IOException {
    List<T> items = new ArrayList<>();
    for (GroupStatus group : leaders.getCachedStatus().groups()) {
      if (groupFilter.test(group)) {
        items.addAll(
            List.of(leaders.callLeader(requestsByGroup.apply(group.groupId()), resultType)));
      }
    }
    return items;
  }
}
