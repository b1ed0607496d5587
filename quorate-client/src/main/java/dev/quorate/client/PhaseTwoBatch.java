package dev.quorate.client;

import java.util.List;

/**
 * Phase-two work for one resource. A batch without orders only raises the stored term.
 *
 * @param term the fencing token: refuse the batch if the resource has stored a higher one
 * @param cleanupTransactionIds committed: delete their undo records, and leave their barriers
 * @param confirmTransactionIds committed: apply the deferred work in their records and delete those
 * @param undos rolled back
 * @param endedBranches branches that start no local commit: delete their barriers, never a record
 * @param isFirstDelivery true if no order of the batch can have been delivered before
 * @param binding for a handler that has called {@link QuorateClient#claimDatabase}
 */
public record PhaseTwoBatch(
    long term,
    List<Long> cleanupTransactionIds,
    List<Long> confirmTransactionIds,
    List<Undo> undos,
    List<EndedBranch> endedBranches,
    boolean isFirstDelivery,
    Binding binding) {
  /** Creates a batch of a resource that is bound to no database. */
  public PhaseTwoBatch(
      long term,
      List<Long> cleanupTransactionIds,
      List<Long> confirmTransactionIds,
      List<Undo> undos,
      List<EndedBranch> endedBranches,
      boolean isFirstDelivery) {
    this(
        term,
        cleanupTransactionIds,
        confirmTransactionIds,
        undos,
        endedBranches,
        isFirstDelivery,
        Binding.NONE);
  }

  /**
   * The database that a batch is for. A handler that finds another server, or a checkpoint below
   * {@code minCheckpoint}, claims its database again and fails the batch if that is refused.
   *
   * @param serverId see {@link DatabaseIdentity#computeId}
   * @param newCheckpoint to be stored durably before the orders, if it is above the stored one
   * @param finalCheckpoint to be stored likewise between the orders and their report
   * @param additionalRecordIds repeats each cleanup id once per record after its first
   * @param isBacklogRecent true if no order that awaits a report is a minute old, so that no older
   *     barrier stands for an applied record
   */
  public record Binding(
      long serverId,
      long minCheckpoint,
      long newCheckpoint,
      long finalCheckpoint,
      List<Long> additionalRecordIds,
      boolean isBacklogRecent) {
    public static final Binding NONE = new Binding(0, 0, 0, 0, List.of(), false);

    /** Returns the binding to apply after the orders. */
    public Binding createFinalBinding() {
      return finalCheckpoint == 0
          ? NONE
          : new Binding(serverId, minCheckpoint, finalCheckpoint, 0, List.of(), false);
    }
  }

  /**
   * Undoes every branch of one transaction in this resource.
   *
   * @param unvotedBranchIds each needs a barrier first, unless its undo record exists
   * @param preparedBranchCount the number of branches that voted PREPARED or PREPARED_DEFERRED
   */
  public record Undo(
      long transactionId, List<Long> unvotedBranchIds, int preparedBranchCount, UndoMode mode) {}

  /** What an undo does with a row that differs from its after image. */
  public enum UndoMode {
    /** Change nothing and report a conflict. */
    VERIFY,
    /** An operator's choice: write the before images regardless. */
    RESTORE,
    /** An operator's choice: keep the current rows and delete the records. */
    KEEP
  }

  public record EndedBranch(long transactionId, long branchId) {}
}
