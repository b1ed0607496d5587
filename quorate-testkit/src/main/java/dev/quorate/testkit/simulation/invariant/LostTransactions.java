package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The transactions of which a forced recovery may have lost a log entry. The guarantees do not hold
 * for them, and they hold for all others.
 */
public final class LostTransactions {
  /**
   * The entries that {@code groupIds} appended after a backup, or after their survivor's stop.
   *
   * @param decidedIds the transactions whose outcome the remaining entries have
   * @param finishedIds those of them that no group had a participation of
   * @param ownershipEndNanos for each resource that one of the groups owned in the lost entries,
   *     the last such time
   */
  public record Loss(
      Set<Integer> groupIds,
      Set<Long> decidedIds,
      Set<Long> finishedIds,
      Map<ResourceName, Long> ownershipEndNanos,
      long endNanos) {}

  private final List<Loss> losses = new ArrayList<>();
  private final Map<Long, Long> beginNanosById = new HashMap<>();
  private final Map<Long, Map<ResourceName, Long>> branchNanosById = new HashMap<>();

  /** {@code requestNanos} is the time at which the initiator requested the begin. */
  public void recordBegin(long transactionId, long requestNanos) {
    beginNanosById.put(transactionId, requestNanos);
  }

  public void recordBranch(long transactionId, ResourceName resource, long openNanos) {
    branchNanosById
        .computeIfAbsent(transactionId, _ -> new HashMap<>())
        .merge(resource, openNanos, Math::min);
  }

  public void addLoss(Loss loss) {
    losses.add(loss);
  }

  public void removeLoss(Loss loss) {
    losses.remove(loss);
  }

  public boolean hasAnyLoss() {
    return !losses.isEmpty();
  }

  /** Returns whether the home group may have lost the transaction's outcome. */
  public boolean mayLackOutcome(long transactionId) {
    return losses.stream()
        .anyMatch(
            loss -> !loss.decidedIds.contains(transactionId) && hasLostHome(loss, transactionId));
  }

  /** Returns whether any group may have lost an entry of the transaction. */
  public boolean mayLackEntry(long transactionId) {
    return losses.stream()
        .anyMatch(
            loss ->
                !loss.finishedIds.contains(transactionId)
                    && (hasLostHome(loss, transactionId) || hasLostBranch(loss, transactionId)));
  }

  /** A transaction without a recorded begin has written no row. */
  private boolean hasLostHome(Loss loss, long transactionId) {
    return !(beginNanosById.get(transactionId) instanceof Long beginNanos)
        || (beginNanos <= loss.endNanos
            && loss.groupIds.contains(TransactionIds.getGroupId(transactionId)));
  }

  private boolean hasLostBranch(Loss loss, long transactionId) {
    return branchNanosById.getOrDefault(transactionId, Map.of()).entrySet().stream()
        .anyMatch(
            branch ->
                branch.getValue() <= loss.ownershipEndNanos.getOrDefault(branch.getKey(), -1L));
  }
}
