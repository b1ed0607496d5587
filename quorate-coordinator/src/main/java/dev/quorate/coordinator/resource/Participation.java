package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;

import dev.quorate.protocol.wire.UndoOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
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

  /** Branches that voted after the rollback. Their barriers are deleted after the undo (R3). */
  long[] endedBranchIds();

  /**
   * The outcome is not known here yet.
   *
   * @param firstBranchId the branch that registered it, which a later sync names (R6)
   * @param grantedBranchIds the only branches that can have written
   * @param grantIndexes the log index of the last grant to each of them. Snapshots omit it, and
   *     restore 0, so no applied result may depend on it
   */
  record Open(
      long transactionId,
      long firstGrantMs,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks,
      long[] endedBranchIds,
      long firstBranchId,
      long[] grantedBranchIds,
      long[] grantIndexes)
      implements Participation {
    static Open register(long transactionId, long branchId) {
      return new Open(transactionId, 0, EMPTY, EMPTY, EMPTY, EMPTY, branchId, EMPTY, EMPTY);
    }

    /** Returns whether a branch other than {@code branchId} had a grant after {@code logIndex}. */
    public boolean hasOtherGrantAfter(long branchId, long logIndex) {
      return IntStream.range(0, grantedBranchIds.length)
          .anyMatch(index -> grantedBranchIds[index] != branchId && grantIndexes[index] > logIndex);
    }

    Open withGrant(
        long branchId,
        EntryClock clock,
        long[] newWriteKeys,
        long[] newReservationKeys,
        long[] newMarks) {
      long[] newBranchIds = LongArraySets.add(grantedBranchIds, branchId);
      long[] newGrantIndexes = Arrays.copyOf(grantIndexes, newBranchIds.length);
      newGrantIndexes[LongArraySets.findIndex(newBranchIds, branchId)] = clock.getIndex();
      return new Open(
          transactionId,
          grantedBranchIds.length == 0 ? clock.getTimeMs() : firstGrantMs,
          LongArraySets.join(writeKeys, newWriteKeys),
          LongArraySets.join(reservationKeys, newReservationKeys),
          LongArraySets.join(marks, newMarks),
          endedBranchIds,
          firstBranchId,
          newBranchIds,
          newGrantIndexes);
    }

    Open withEndedBranch(long branchId) {
      return new Open(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          LongArraySets.add(endedBranchIds, branchId),
          firstBranchId,
          grantedBranchIds,
          grantIndexes);
    }

    Pending toPending(boolean isCommitted, int preparedBranchCount, long[] unvotedBranchIds) {
      return new Pending(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          endedBranchIds,
          isCommitted,
          preparedBranchCount,
          unvotedBranchIds,
          UndoOrder.Mode.VERIFY,
          null);
    }
  }

  /**
   * Keeps its locks until the database has applied an undo, or the deferred work of a commit (R4).
   *
   * @param conflict not null while it is parked for an operator
   */
  record Pending(
      long transactionId,
      long firstGrantMs,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks,
      long[] endedBranchIds,
      boolean isCommitted,
      int preparedBranchCount,
      long[] unvotedBranchIds,
      UndoOrder.Mode mode,
      @Nullable String conflict)
      implements Participation {
    Pending withEndedBranch(long branchId) {
      return copy(LongArraySets.add(endedBranchIds, branchId), mode, conflict);
    }

    Pending toParked(String description) {
      return copy(endedBranchIds, mode, description);
    }

    Pending toResumed(UndoOrder.Mode newMode) {
      return copy(endedBranchIds, newMode, null);
    }

    private Pending copy(long[] newEndedIds, UndoOrder.Mode newMode, @Nullable String newConflict) {
      return new Pending(
          transactionId,
          firstGrantMs,
          writeKeys,
          reservationKeys,
          marks,
          newEndedIds,
          isCommitted,
          preparedBranchCount,
          unvotedBranchIds,
          newMode,
          newConflict);
    }
  }
}
