package dev.quorate.jdbc.internal.transaction;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.LockSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A locking read of one row by its key, which runs while the request for its global lock is under
 * way. It skips a row with a database lock, so it never waits where no deadlock detector looks. See
 * journal/decisions/jdbc/overlapped-locking-read.md.
 */
final class OverlappedRead {
  private final CommitConditions conditions;
  private final BranchLocks branch;
  private final Step.RowQuery query;
  private final LockSet requestedLocks;
  private final List<RecordedRead> dueReads;
  private boolean isDeclined;
  private @Nullable SQLException failure;

  OverlappedRead(
      CommitConditions conditions,
      BranchLocks branch,
      Step.RowQuery query,
      LockSet requestedLocks) {
    this.conditions = conditions;
    this.branch = branch;
    this.query = query;
    this.requestedLocks = requestedLocks;
    dueReads = conditions.getReads().listReads();
  }

  LockSet getRequestedLocks() {
    return requestedLocks;
  }

  List<RecordedRead> getDueReads() {
    return dueReads;
  }

  /** If true, {@link #executeStep} has left no result, and the caller must roll back and wait. */
  boolean isDeclined() {
    return isDeclined;
  }

  /** Sends the request, and runs {@code step}, which is or wraps the query. */
  void executeStep(Step step, Capture capture) throws SQLException {
    isDeclined =
        !conditions.tryConfirmDuring(
            branch, requestedLocks, dueReads, () -> executeSkippingQuery(step, capture));
    if (isDeclined) {
      query.discardResult();
    } else if (failure != null) {
      throw failure;
    } else if (step.hasFoundRow()) {
      // The grant shows that the row's last writer is committed or undone. An undo needs the
      // database lock that the query holds, so it has preceded the query.
      query
          .getRead()
          .recordValidKeys(
              capture.getLocks().getWriteKeys().stream()
                  .filter(branch::holdsWriteLock)
                  .map(ReadKey::ofLock)
                  .collect(toUnmodifiableSet()));
    } else {
      step.execute(capture); // The row is absent or locked, so the query must follow the grant.
    }
  }

  private void executeSkippingQuery(Step step, Capture capture) {
    query.setSkipsLockedRow(true);
    try {
      step.execute(capture);
    } catch (SQLException rejection) {
      failure = rejection;
    } finally {
      query.setSkipsLockedRow(false);
    }
  }
}
