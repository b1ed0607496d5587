package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One call of the application within a local transaction, which can be repeated. */
public interface Step {
  /** What a step needs from its transaction. */
  enum Access {
    READ,
    /** Takes global locks, and leaves no database transaction of its own open. */
    DECLARATION,
    /** Takes row locks and changes nothing. */
    LOCK,
    WRITE
  }

  /** The query of a step that can run as an {@link OverlappedRead}. */
  interface RowQuery {
    RecordedRead getRead();

    /** Sets whether further runs return no row instead of waiting for its database lock. */
    void setSkipsLockedRow(boolean isEnabled);

    /** Forgets the latest run, of which the application has received nothing. */
    void discardResult() throws SQLException;
  }

  Access getAccess();

  /** Returns what each run of the step records of its reads; null if it reads no rows. */
  default @Nullable RecordedRead getRead() {
    return null;
  }

  /** Returns the captured write that this step is or wraps, if any. */
  default @Nullable WriteStep findWrite() {
    return null;
  }

  default WaitLimit getWaitLimit() {
    return WaitLimit.NONE;
  }

  /**
   * For SKIP LOCKED: leaves the last run's rows with {@code lockedKeys} out of further runs.
   *
   * @return false if one of the keys belongs to another step
   */
  default boolean skipRows(Set<LockKey> lockedKeys) {
    return false;
  }

  /** Returns whether the step should queue for its locks before it takes database locks. */
  default boolean expectsContention(Capture capture) throws SQLException {
    return true;
  }

  /** Returns whether the step is a query that locks one row by its key, if that row exists. */
  default boolean locksOneRow(Capture capture) throws SQLException {
    return false;
  }

  /** Returns null unless the step {@link #locksOneRow} exclusively, and can skip that row. */
  default @Nullable RowQuery findRowQuery(Capture capture) throws SQLException {
    return null;
  }

  /** Follows the run of a step that {@link #locksOneRow}. */
  default boolean hasFoundRow() throws SQLException {
    return false;
  }

  /** Returns whether the step changes no existing row. */
  default boolean onlyInserts(Capture capture) throws SQLException {
    return false;
  }

  /** Follows a conflict of the step's transaction on {@code lockedKeys}. */
  default void recordContention(Capture capture, Set<LockKey> lockedKeys) throws SQLException {}

  /** Returns whether a replay after a conflict would probably give the last run's result again. */
  default boolean hasRepeatableResult() {
    return false;
  }

  /** See {@link dev.quorate.jdbc.internal.capture.Plan.Write#predictLocks}. */
  default void predictLocks(Capture capture, boolean mayRead) throws SQLException {}

  /** Returns whether the step is complete once its predicted locks are granted. */
  default boolean onlyPredictsLocks() {
    return false;
  }

  /** Precedes {@link #execute} if the session has no open transaction. */
  default void prepareSession(Capture capture) throws SQLException {}

  /** Runs the step. The application sees the result of the last call only. */
  void execute(Capture capture) throws SQLException;

  /** Returns whether the last run has failed because the step's writes cannot be captured. */
  default boolean isRefused() {
    return false;
  }

  /** Returns whether the database may still compute rows of the step's result. */
  default boolean isStreaming() throws SQLException {
    return false;
  }

  /** Runs the step in a new database transaction; false if the application would see a change. */
  boolean replay(Capture capture) throws SQLException;
}
