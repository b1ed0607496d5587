package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;

import dev.quorate.protocol.wire.UndoOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All branches of one transaction in one resource, for as long as they hold locks. The branches
 * share their locks and are undone together (R7).
 *
 * <p>A participation is immutable, its arrays included, so a snapshot only copies references. An
 * outage leaves millions of them, which is why they are flat and use arrays.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Participation {
  long transactionId();

  /** For operators. Snapshots omit it and restore their own time, so it decides no result. */
  long firstGrantMs();

  long[] writeKeys();

  long[] reservationKeys();

  long[] marks();

  HeldAmount[] amounts();

  /** Branches that voted after the rollback. Their barriers are deleted after the undo (R3). */
  long[] endedBranchIds();

  /** Snapshots omit it; see {@link GrantHistory}. */
  @Nullable Grant lastGrant();

  /**
   * The outcome is not known here yet.
   *
   * @param firstBranchId the branch that registered it, which a later enlistment names (R6)
   * @param grantedBranchIds the only branches that can have written
   */
  record Open(
      long transactionId,
      long firstGrantMs,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks,
      HeldAmount[] amounts,
      long[] endedBranchIds,
      @Nullable Grant lastGrant,
      long firstBranchId,
      long[] grantedBranchIds)
      implements Participation {
    static Open register(long transactionId, long branchId) {
      return new Open(
          transactionId,
          0,
          EMPTY,
          EMPTY,
          EMPTY,
          HeldAmount.NONE,
          EMPTY,
          /* lastGrant= */ null,
          branchId,
          EMPTY);
    }

    /** Returns whether a branch other than {@code branchId} can have written. */
    public boolean hasOtherGrantedBranch(long branchId) {
      return grantedBranchIds.length > 1
          || (grantedBranchIds.length == 1 && grantedBranchIds[0] != branchId);
    }

    Open withGrant(
        long branchId,
        EntryClock clock,
        @Nullable Grant newLastGrant,
        long[] newWriteKeys,
        long[] newReservationKeys,
        long[] newMarks,
        HeldAmount[] newAmounts) {
      HeldAmount[] allAmounts =
          amounts.length == 0
              ? newAmounts
              : Arrays.copyOf(amounts, amounts.length + newAmounts.length);
      System.arraycopy(newAmounts, 0, allAmounts, amounts.length, newAmounts.length);
      return new Open(
          transactionId,
          grantedBranchIds.length == 0 ? clock.getTimeMs() : firstGrantMs,
          LongArraySets.join(writeKeys, newWriteKeys),
          LongArraySets.join(reservationKeys, newReservationKeys),
          LongArraySets.join(marks, newMarks),
          allAmounts,
          endedBranchIds,
          newLastGrant,
          firstBranchId,
          LongArraySets.add(grantedBranchIds, branchId));
    }

    Open withEndedBranch(long branchId) {
      return new Open(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          amounts,
          LongArraySets.add(endedBranchIds, branchId),
          lastGrant,
          firstBranchId,
          grantedBranchIds);
    }

    Pending toPending(
        boolean keepsGrants,
        boolean isCommitted,
        int preparedBranchCount,
        long[] preparedBranchIds,
        long[] unvotedBranchIds) {
      return new Pending(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          amounts,
          endedBranchIds,
          keepsGrants ? lastGrant : null,
          isCommitted,
          preparedBranchCount,
          preparedBranchIds,
          unvotedBranchIds,
          UndoOrder.Mode.VERIFY,
          null,
          0);
    }
  }

  /**
   * Keeps its locks until the database has applied an undo, or the deferred work of a commit (R4).
   *
   * @param preparedBranchIds empty if the outcome was logged before format version 3
   * @param conflict not null while it is parked for an operator
   * @param conflictFingerprint that of the latest conflict, which a restore must match
   */
  record Pending(
      long transactionId,
      long firstGrantMs,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks,
      HeldAmount[] amounts,
      long[] endedBranchIds,
      @Nullable Grant lastGrant,
      boolean isCommitted,
      int preparedBranchCount,
      long[] preparedBranchIds,
      long[] unvotedBranchIds,
      UndoOrder.Mode mode,
      @Nullable String conflict,
      long conflictFingerprint)
      implements Participation {
    Pending withEndedBranch(long branchId) {
      return copy(LongArraySets.add(endedBranchIds, branchId), mode, conflict, conflictFingerprint);
    }

    Pending toParked(String description, long fingerprint) {
      return copy(endedBranchIds, mode, description, fingerprint);
    }

    Pending toResumed(UndoOrder.Mode newMode) {
      return copy(endedBranchIds, newMode, null, conflictFingerprint);
    }

    private Pending copy(
        long[] newEndedIds,
        UndoOrder.Mode newMode,
        @Nullable String newConflict,
        long newFingerprint) {
      return new Pending(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          amounts,
          newEndedIds,
          lastGrant,
          isCommitted,
          preparedBranchCount,
          preparedBranchIds,
          unvotedBranchIds,
          newMode,
          newConflict,
          newFingerprint);
    }
  }
}
