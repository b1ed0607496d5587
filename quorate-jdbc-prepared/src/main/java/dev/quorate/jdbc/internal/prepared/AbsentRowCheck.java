package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link LostUpdateCheck} for one statement or batch that upserts rows which the branch
 * has queried and not found. It first learns on the branch's connection whether such a row may have
 * existed, so that an uncontended insert borrows no second connection and takes no gap lock. See
 * journal/bugs/jdbc/prepared-upsert-after-empty-result.md.
 */
final class AbsentRowCheck {
  /**
   * The equivalent update of one such row.
   *
   * @param executionIndex the index of its upsert in the batch
   * @param readWriteCount the branch's number of writes before the query
   */
  record Candidate(BoundStatement update, int executionIndex, int readWriteCount) {}

  private final LostUpdateCheck lostUpdates;
  private final PreparedDialect dialect;
  private final Connection connection;
  private final List<BoundStatement> executions;
  private final List<Candidate> candidates;

  /** {@link PreparedDialect#countUpdatedRows} before the execution. */
  private long initialUpdatedRowCount = -1;

  AbsentRowCheck(
      LostUpdateCheck lostUpdates,
      PreparedDialect dialect,
      Connection connection,
      List<BoundStatement> executions,
      List<Candidate> candidates) {
    this.lostUpdates = lostUpdates;
    this.dialect = dialect;
    this.connection = connection;
    this.executions = executions;
    this.candidates = candidates;
  }

  /**
   * Replaces the other methods on MySQL at READ COMMITTED, and precedes the execution. A locking
   * query waits for an uncommitted insert there, and locks no gap.
   */
  void checkWithLocks() throws SQLException {
    for (Candidate candidate : candidates) {
      if (candidate.update().queryRow(connection, List.of("1"), " FOR UPDATE") != null) {
        checkCandidate(candidate);
      }
    }
  }

  /** Precedes the execution. */
  void recordUpdatedRowCount() throws SQLException {
    initialUpdatedRowCount = countUpdatedRows();
  }

  /** Follows the execution of {@code statement}, whose driver has returned {@code result}. */
  void checkResult(Statement statement, @Nullable Object result) throws SQLException {
    if (initialUpdatedRowCount < 0) {
      checkUpdateCounts(statement, listUpdateCounts(statement, result));
      return;
    }
    long otherRowCount =
        executions.stream().mapToLong(AbsentRowCheck::countRows).sum() - candidates.size();
    if (countUpdatedRows() - initialUpdatedRowCount > otherRowCount) {
      for (Candidate candidate : candidates) {
        checkCandidate(candidate);
      }
    }
  }

  /**
   * MySQL counts a changed row as 2, and an unchanged one as 0 or, like an inserted one, as 1. At
   * REPEATABLE READ, the unchanged one stays outside the branch's snapshot. The query for that sets
   * {@code ROW_COUNT()} to 1, so it is omitted unless that is the last of {@code updateCounts}.
   */
  private void checkUpdateCounts(Statement statement, long[] updateCounts) throws SQLException {
    if (updateCounts.length != executions.size()) {
      return;
    }
    boolean hasLoadedWarnings = false;
    for (Candidate candidate : candidates) {
      int index = candidate.executionIndex();
      if (countRows(executions.get(index)) != 1 || updateCounts[index] < 0) {
        continue;
      }
      if (updateCounts[index] != 1) {
        checkCandidate(candidate);
      } else if (updateCounts[updateCounts.length - 1] == 1) {
        if (!hasLoadedWarnings) {
          // Connector/J loads the warnings on demand and retains them. The query clears the
          // server's.
          statement.getWarnings();
          hasLoadedWarnings = true;
        }
        if (!candidate.update().isVisibleInSnapshot(connection)) {
          checkCandidate(candidate);
        }
      }
    }
  }

  private void checkCandidate(Candidate candidate) throws SQLException {
    lostUpdates.checkRowIsUncommitted(candidate.update(), candidate.readWriteCount());
  }

  private long countUpdatedRows() throws SQLException {
    return dialect.countUpdatedRows(connection, candidates.get(0).update().shape().table());
  }

  private static int countRows(BoundStatement execution) {
    Upsert upsert = execution.shape().upsert();
    return upsert == null ? 1 : upsert.rows().size();
  }

  private static long[] listUpdateCounts(Statement statement, @Nullable Object result)
      throws SQLException {
    if (result instanceof long[] counts) {
      return counts;
    } else if (result instanceof int[] counts) {
      return Arrays.stream(counts).asLongStream().toArray();
    }
    return new long[] {
      result instanceof Number count ? count.longValue() : statement.getUpdateCount()
    };
  }
}
