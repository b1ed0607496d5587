package dev.quorate.coordinator;

import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's view of one group's leader, valid until the end of the current turn of its event
 * loop. No method's cost grows with the phase-two backlog.
 */
public interface GroupInspector {
  /** Returns up to {@code maxCount} of this home group's transactions above an id, by id. */
  List<TransactionView> listTransactions(long afterTransactionId, int maxCount);

  /** Returns a transaction of this home group, or null if only its outcome, if any, is left. */
  @Nullable TransactionView findTransaction(long transactionId);

  /** Returns the latest transaction of a business key of this group, or 0 if none is retained. */
  long findKeyTransactionId(BusinessKey key);

  /** Returns the outcome of a transaction of this home group, as far as the log is applied. */
  Outcome getOutcome(long transactionId);

  /**
   * Returns where any group's transactions have locks, waits or orders in this group's resources.
   */
  List<ParticipationView> findParticipations(List<Long> transactionIds);

  /**
   * Returns the {@code maxCount} lowest of {@code conflicts} by id, and all others of the last
   * transaction, since the next page starts after its id.
   */
  static List<ParticipationView> selectConflictPage(
      Stream<ParticipationView> conflicts, int maxCount) {
    List<ParticipationView> sorted =
        conflicts.sorted(comparingLong(ParticipationView::transactionId)).toList();
    long lastId =
        sorted.stream()
            .limit(maxCount)
            .mapToLong(ParticipationView::transactionId)
            .max()
            .orElse(Long.MIN_VALUE);
    return sorted.stream().takeWhile(each -> each.transactionId() <= lastId).toList();
  }

  /** Returns up to {@code maxCount} parked conflicts above a transaction id, by that id. */
  List<ParticipationView> listConflicts(long afterTransactionId, int maxCount);

  /** Returns up to {@code maxCount} queued lock requests, the longest wait first. */
  List<LockWaitView> listLockWaits(int maxCount);

  /** Returns up to {@code maxCount} keys that have a queue, the longest queue first. */
  List<HotKeyView> listHotKeys(int maxCount);

  /** Returns the most recent choices that {@link #resolveConflict} logged, oldest first. */
  List<ResolutionView> listResolutions();

  /**
   * Logs an operator's choice for a parked conflict. {@code onResult} then receives whether the
   * conflict was parked; it is not called if leadership ends first.
   *
   * @param attribution who chose, and when
   */
  void resolveConflict(
      String resourceName,
      long transactionId,
      UndoOrder.Mode mode,
      String attribution,
      Consumer<Boolean> onResult);

  /** Returns null for an unknown resource. */
  @Nullable DeclarationsView findDeclarations(ResourceName name);

  /** Binds a resource to the server with {@code serverId}. Repeat it until it is done. */
  ResourceChange rebindResource(ResourceName name, long serverId, long commandId);

  /** Removes a resource that is not in use. Repeat it until it is done. */
  ResourceChange retireResource(ResourceName name, boolean discardsOrders);

  /**
   * Returns the names of the resources that still have an undo or confirm which was pending at this
   * leader's first call. After a format switch, those include all that an instance of the previous
   * release can have received.
   */
  List<String> listResourcesWithEarlierCommands();

  /** The state of an operator's command. It is in progress if it is neither done nor refused. */
  record ResourceChange(boolean isDone, @Nullable String refusal) {}

  enum Outcome {
    UNDECIDED,
    COMMITTED,
    ROLLED_BACK,
    EXPIRED,
    /** The log has no begin of that id. A forced recovery may have lost it. */
    NOT_ISSUED
  }

  record TransactionView(
      long transactionId,
      Transaction.Phase phase,
      RollbackCause rollbackCause,
      long ageMs,
      long timeoutMs,
      List<BranchView> branches) {}

  /** A member. Its resource's name is known in the group {@code resourceGroupId}. */
  record BranchView(long branchId, int resourceGroupId, long resourceId, Vote vote) {}

  enum ParticipationState {
    OPEN,
    WAITING,
    UNDOING,
    CONFIRMING,
    /** Committed, without locks. Its undo records are still to be deleted. */
    CLEANING_UP,
    PARKED
  }

  /** {@code outcome} is that of the resource's pending order, or null without one. */
  record ParticipationView(
      String resourceName,
      long transactionId,
      ParticipationState state,
      int lockedKeyCount,
      @Nullable String conflict,
      @Nullable Outcome outcome) {}

  record LockWaitView(
      String resourceName,
      String key,
      long transactionId,
      List<Long> blockerTransactionIds,
      long waitMs,
      @Nullable String reservableColumn) {}

  /**
   * A key with a queue.
   *
   * @param heldMs the time since its oldest listed holder left the queue or, if this queue is
   *     younger, was first granted a key in the resource
   * @param holdMs the mean hold time from which waits are predicted
   */
  record HotKeyView(
      String resourceName,
      String key,
      int waiterCount,
      List<Long> holderTransactionIds,
      long heldMs,
      double holdMs,
      long refusalCount) {}

  record ResolutionView(
      String resourceName, long transactionId, UndoOrder.Mode mode, String attribution) {}

  /**
   * The logged declarations of a resource.
   *
   * @param version 0 if none are logged
   * @param proposedDeclarations those of the oldest change that waits for transactions, if any
   */
  record DeclarationsView(
      long version, List<String> declarations, @Nullable List<String> proposedDeclarations) {}

  /** Returns what this group knows of the owner. Only the owner's own answer is current. */
  LocationView locateResource(ResourceName name);

  /** Moves a resource that has had {@code epoch} moves. Repeat the call until it is done. */
  ResourceChange moveResource(ResourceName name, int epoch, int targetGroupId);

  /** Like {@link #locateResource}, with the evidence that this group has lost a move. */
  OwnershipView inspectOwnership(ResourceName name);

  /** Raises a resource to {@code epoch} after a lost move. Repeat the call until it is done. */
  ResourceChange assignOwner(ResourceName name, int epoch, int ownerGroupId);

  /** Makes the group to which a resource has moved its owner, after that has lost the move. */
  void repeatMove(ResourceName name);

  /** Returns, for each resource, the requests that this leader has served. */
  List<RequestCountView> listRequestCounts();

  /**
   * Where a resource is.
   *
   * @param epoch the number of its moves
   * @param isMoving whether the owner may not have installed it yet
   */
  record LocationView(int ownerGroupId, int epoch, boolean isMoving) {}

  /**
   * Whether a group's {@code location} of a resource can be outdated.
   *
   * @param presentedEpoch the highest epoch that an instance knows and the group lacks, or 0
   * @param isUnconfirmed whether the group may have lost a move, and has accepted no claim since
   * @param checkpoint the latest that the group's copy has stored in the database, or 0
   */
  record OwnershipView(
      LocationView location, int presentedEpoch, boolean isUnconfirmed, long checkpoint) {}

  /** The load of one resource. */
  record RequestCountView(String resourceName, long requestCount) {}
}
