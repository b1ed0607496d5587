package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.catalog.KeyHints;
import dev.quorate.jdbc.internal.catalog.LockSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The lock request that would follow one update, sent while the database runs that update. Safety
 * does not depend on the prediction, because the step still confirms the locks of what it has
 * written. See journal/decisions/jdbc/overlapped-lock-request.md.
 */
final class OverlappedRequest implements Capture.LockRequester {
  private final CommitConditions conditions;
  private final BranchLocks branch;
  private final KeyHints keyHints;
  private final boolean precedesCommit;
  private boolean isDeclined;
  private @Nullable WriteResult result;
  private @Nullable SQLException failure;

  OverlappedRequest(
      CommitConditions conditions, BranchLocks branch, KeyHints keyHints, boolean precedesCommit) {
    this.keyHints = keyHints;
    this.conditions = conditions;
    this.branch = branch;
    this.precedesCommit = precedesCommit;
  }

  /** Returns whether the request has met another holder, or other declarations. */
  boolean isDeclined() {
    return isDeclined;
  }

  @Override
  public KeyHints getKeyHints() {
    return keyHints;
  }

  @Override
  public WriteResult requestDuringWrite(LockSet predicted, Capture.Write write)
      throws SQLException {
    // Pending reads would travel with the request after the write, and now need one of their own.
    if (branch.areExclusive(predicted)
        || branch.findMissingLocks(predicted).isEmpty()
        || !conditions.getReads().listReads().isEmpty()) {
      return write.runWrite();
    }
    boolean includesMarks = precedesCommit || branch.sendsMarksWith(predicted);
    LockSet needed = includesMarks ? predicted : predicted.withoutMarks();
    needed.addAll(conditions.getUnconfirmedLocks(includesMarks));
    isDeclined =
        !conditions.tryConfirmDuring(
            branch, branch.findMissingLocks(needed), () -> runWrite(write));
    if (failure != null) {
      isDeclined = false; // The failure is validated by its reads, and needs none of these locks.
      throw failure;
    }
    return requireNonNull(result);
  }

  private void runWrite(Capture.Write write) {
    try {
      result = write.runWrite();
    } catch (SQLException rejection) {
      failure = rejection;
    }
  }
}
