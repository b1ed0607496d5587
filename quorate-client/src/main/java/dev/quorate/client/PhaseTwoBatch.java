package dev.quorate.client;

import java.util.List;

/**
 * Phase-two work for one resource. A batch without orders only raises the stored term.
 *
 * @param term the fencing token: refuse the batch if the resource has stored a higher one
 * @param cleanupTransactionIds committed: delete their undo records, and leave their barriers
 * @param confirms committed: apply the deferred work in their records and delete those
 * @param undos rolled back
 * @param endedBranches branches that start no local commit: delete their barriers, never a record
 * @param verifications committed: change nothing, and report those that lack a record
 * @param binding for a handler that has called {@link QuorateClient#claimDatabase}
 */
public record PhaseTwoBatch(
    long term,
    List<Long> cleanupTransactionIds,
    List<Confirm> confirms,
    List<Undo> undos,
    List<EndedBranch> endedBranches,
    List<Verification> verifications,
    Binding binding) {

  /** Creates a batch without a binding, in which each confirm expects one branch. */
  public PhaseTwoBatch(
      long term,
      List<Long> cleanupTransactionIds,
      List<Long> confirmTransactionIds,
      List<Undo> undos,
      List<EndedBranch> endedBranches) {
    this(
        term,
        cleanupTransactionIds,
        confirmTransactionIds.stream().map(id -> new Confirm(id, 1, List.of())).toList(),
        undos,
        endedBranches,
        List.of(),
        Binding.NONE);
  }

  /** Returns the transaction id of each of {@link #confirms}. */
  public List<Long> confirmTransactionIds() {
    return confirms.stream().map(Confirm::transactionId).toList();
  }

  /**
   * The database that a batch is for. A handler that finds another server, or a checkpoint below
   * {@code minCheckpoint}, claims its database again and fails the batch if that is refused.
   *
   * @param serverId see {@link DatabaseIdentity#computeId}
   * @param newCheckpoint to be stored durably before the orders, if it is above the stored one
   * @param finalCheckpoint to be stored likewise between the orders and their report
   * @param signedPosition at most 128 ASCII characters to be stored before either checkpoint, or
   *     empty. In a claim, it halts a group whose log was restored to a state before this batch
   */
  public record Binding(
      long serverId,
      long minCheckpoint,
      long newCheckpoint,
      long finalCheckpoint,
      String signedPosition) {
    public static final Binding NONE = new Binding(0, 0, 0, 0, "");

    /**
     * Returns whether the batch has neither orders nor a new term, and only verifies the database.
     */
    public boolean isInspection() {
      return serverId != 0 && newCheckpoint == 0 && finalCheckpoint == 0;
    }

    /** Returns the binding to apply after the orders. */
    public Binding createFinalBinding() {
      return finalCheckpoint == 0
          ? NONE
          : new Binding(serverId, minCheckpoint, finalCheckpoint, 0, signedPosition);
    }
  }

  /**
   * Undoes every branch of one transaction in this resource.
   *
   * @param unvotedBranchIds each needs a barrier first, unless its undo record exists
   * @param preparedBranchCount the number of branches that voted PREPARED or PREPARED_DEFERRED
   * @param preparedBranchIds their ids; empty if a release before 0.3 logged the outcome
   * @param conflictFingerprint that of the {@link PhaseTwoReport.Conflict} which {@code mode}
   *     resolves
   */
  public record Undo(
      long transactionId,
      List<Long> unvotedBranchIds,
      int preparedBranchCount,
      UndoMode mode,
      List<Long> preparedBranchIds,
      long conflictFingerprint) {

    /** Creates an order that names neither its prepared branches nor a conflict. */
    public Undo(
        long transactionId, List<Long> unvotedBranchIds, int preparedBranchCount, UndoMode mode) {
      this(transactionId, unvotedBranchIds, preparedBranchCount, mode, List.of(), 0);
    }
  }

  /**
   * Applies the deferred work of one transaction. The branches are named as in {@link Undo}.
   *
   * @param skipsConflicts an operator's choice: drop only the work that has a conflict
   */
  public record Confirm(
      long transactionId,
      int preparedBranchCount,
      List<Long> preparedBranchIds,
      boolean skipsConflicts) {
    public Confirm(long transactionId, int preparedBranchCount, List<Long> preparedBranchIds) {
      this(transactionId, preparedBranchCount, preparedBranchIds, /* skipsConflicts= */ false);
    }
  }

  /**
   * A committed transaction that must have {@code recordCount} records. Its cleanup is ordered only
   * after the report is logged, so every delivery finds the same records.
   */
  public record Verification(long transactionId, int recordCount) {}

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
