package dev.quorate.client;

import java.util.List;

/** The result of a {@link PhaseTwoBatch}. */
public sealed interface PhaseTwoReport {
  /** Every order of the batch was applied durably. */
  PhaseTwoReport ALL_APPLIED = new Applied(List.of(), List.of(), List.of());

  /**
   * Every order was applied durably, except those of blocked and conflicting transactions.
   *
   * @param blockedTransactionIds transactions whose order, of any kind, is to be delivered again
   * @param conflicts transactions that await an operator
   * @param missingRecordTransactionIds transactions of which the database has lost a prepared
   *     branch
   * @param appliedBranches branches whose record became a barrier, which a later batch deletes
   * @param lateSuccessCount orders that were reported as blocked while they ran, and have succeeded
   *     since the last report. The next batch has space for their repetitions.
   */
  record Applied(
      List<Long> blockedTransactionIds,
      List<Conflict> conflicts,
      List<Long> missingRecordTransactionIds,
      List<PhaseTwoBatch.EndedBranch> appliedBranches,
      int lateSuccessCount)
      implements PhaseTwoReport {
    /** Creates the report of a handler whose orders end before their report. */
    public Applied(
        List<Long> blockedTransactionIds,
        List<Conflict> conflicts,
        List<Long> missingRecordTransactionIds,
        List<PhaseTwoBatch.EndedBranch> appliedBranches) {
      this(blockedTransactionIds, conflicts, missingRecordTransactionIds, appliedBranches, 0);
    }

    /** Creates the report of a handler that deletes the records that it applies. */
    public Applied(
        List<Long> blockedTransactionIds,
        List<Conflict> conflicts,
        List<Long> missingRecordTransactionIds) {
      this(blockedTransactionIds, conflicts, missingRecordTransactionIds, List.of());
    }
  }

  /** The batch failed as a whole, as when the database is unreachable. */
  record Failed(String description) implements PhaseTwoReport {
    /** {@code isUnapplied} has no effect, because every batch is safe to repeat. */
    public Failed(String description, boolean isUnapplied) {
      this(description);
    }
  }

  /** The batch was refused because the resource has stored the higher {@code storedTerm}. */
  record Fenced(long storedTerm) implements PhaseTwoReport {}

  /**
   * An undo or a confirm that changed nothing because a row differs from its after image, or that
   * applied its records and lacks others.
   *
   * @param description for the operator: the row and its before, after and current versions
   * @param fingerprint identifies the reported state of the rows, or is 0
   */
  record Conflict(long transactionId, String description, long fingerprint) {
    public Conflict(long transactionId, String description) {
      this(transactionId, description, 0);
    }
  }
}
