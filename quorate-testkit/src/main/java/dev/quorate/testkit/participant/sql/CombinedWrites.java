package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.DatabaseEntry;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Attributes the audited writes of additions that shared a commit. They all have the context of the
 * leading branch. Its own write comes first, and the others follow in the order of the undo records
 * that it has inserted for them and has not deleted again.
 */
final class CombinedWrites {
  /** The {@code table_index} of an audit row for the insert of an undo record. */
  static final int RECORD_TABLE_INDEX = -2;

  private record Leader(long transactionId, int branchIndex) {}

  private final Map<Leader, Deque<Long>> followerIds = new HashMap<>();
  private final Set<Leader> startedLeaders = new HashSet<>();

  /** Reads the records that branches have inserted and deleted for other transactions. */
  CombinedWrites(Statement statement) throws SQLException {
    String sql =
        """
        SELECT transaction_id, branch_index, row_id, table_index FROM bench_audit
        WHERE table_index < 0 AND branch_index <> %d AND row_id <> transaction_id ORDER BY sequence_number"""
            .formatted(DatabaseEntry.PHASE_TWO);
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        Deque<Long> ids =
            followerIds.computeIfAbsent(
                new Leader(rows.getLong(1), rows.getInt(2)), _ -> new ArrayDeque<>());
        if (rows.getInt(4) == RECORD_TABLE_INDEX) {
          ids.add(rows.getLong(3));
        } else {
          ids.remove(rows.getLong(3));
        }
      }
    }
  }

  /** Returns whether a branch has inserted records for other transactions. */
  boolean isLeader(long transactionId, int branchIndex) {
    return followerIds.containsKey(new Leader(transactionId, branchIndex));
  }

  /**
   * Returns {@code write} with the transaction that it belongs to. Call it in the audit's order.
   */
  DatabaseEntry.AuditedWrite attributeWrite(DatabaseEntry.AuditedWrite write) {
    Leader leader = new Leader(write.transactionId(), write.branchIndex());
    Deque<Long> ids = followerIds.get(leader);
    return ids == null || startedLeaders.add(leader) || ids.isEmpty()
        ? write
        : new DatabaseEntry.AuditedWrite(
            ids.remove(),
            DatabaseEntry.COMBINED_BRANCH,
            write.timeUs(),
            write.tableIndex(),
            write.row(),
            write.beforeValue(),
            write.afterValue());
  }
}
