package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Composes the last statement of a transaction: its preconditions, undo record and commit. */
public interface CommitSql {
  /** One row of {@code quorate_undo}. */
  @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor modified.
  record EncodedRecord(long transactionId, long branchId, byte[] payload) {
    public List<Object> listParameters() {
      return List.of(transactionId, branchId, payload);
    }
  }

  /**
   * SQL with the values of its placeholders. Those of a deferred write are opaque to the dialect.
   */
  record BoundSql(String text, List<Object> parameters, boolean returnsRows) {}

  /**
   * Returns the insert of {@code record}. It assigns a sequence number above that of every
   * committed record of the same transaction, fails on a duplicate key, and leaves the session's
   * last generated key unchanged.
   *
   * @param write follows the preconditions, and fails like a definition check unless it counts
   *     exactly one row; null unless {@link Dialect#canWriteWithUndo}
   * @param commit is {@code NONE} unless {@link Dialect#canCommitWithUndo}
   */
  BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit);

  /**
   * Like {@link #composeInsert} without a write, for {@code preconditions} with a checkpoint. The
   * statement first locks the record of {@code coveringBranchId}, if there is one, and fails if
   * that record is missing. Returns null if the dialect has no such statement.
   *
   * @param mayCallFunction if false, the statement is an {@code INSERT} that can get a {@code
   *     RETURNING} clause
   */
  default @Nullable BoundSql composeGuardedInsert(
      CommitPreconditions preconditions,
      EncodedRecord record,
      OptionalLong coveringBranchId,
      boolean mayCallFunction,
      UndoCommit commit) {
    return null;
  }

  /** Returns a commit without a record. Called only if {@link #canVerify} accepts the argument. */
  default BoundSql composeCommit(CommitPreconditions preconditions, UndoCommit commit) {
    throw new UnsupportedOperationException("The commit cannot verify " + preconditions);
  }

  /** Returns whether a statement can carry {@code preconditions}, which have a checkpoint. */
  default boolean canVerify(CommitPreconditions preconditions) {
    return false;
  }

  /**
   * Follows a failure of a statement that had a checkpoint, and returns whether it did not get past
   * its preconditions.
   */
  default boolean recordPreconditionFailure(SQLException failure) {
    return false;
  }

  /** Returns whether that failure aborts the transaction, which must then be replayed. */
  default boolean abortsOnFailure() {
    return false;
  }

  /**
   * Returns one statement that inserts all {@code records} or none, or null if there is no such
   * statement.
   */
  default @Nullable BoundSql composeBatchInsert(List<EncodedRecord> records) {
    return null;
  }
}
