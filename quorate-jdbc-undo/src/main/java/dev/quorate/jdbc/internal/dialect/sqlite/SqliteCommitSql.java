package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The undo insert of SQLite, which also verifies the checkpoint. Thread-safe. */
final class SqliteCommitSql implements CommitSql {
  private static final String INSERT_FORMAT =
      "INSERT INTO main.quorate_undo (transaction_id, branch_id, sequence_number, payload)"
          + " VALUES (?1, %s,"
          + " (SELECT coalesce(max(sequence_number), 0) + 1 FROM main.quorate_undo"
          + " WHERE transaction_id = ?1), ?3)";

  private static final String INSERT_SQL = INSERT_FORMAT.formatted("?2");

  /** The names are literals, because binding a text costs as much as the search for it. */
  private record CheckedInsert(String resourceName, String clusterId, String sql) {}

  private volatile @Nullable CheckedInsert cachedInsert;

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    CheckpointRange range = preconditions.checkpoint();
    return range == null
        ? new BoundSql(INSERT_SQL, record.listParameters(), /* returnsRows= */ false)
        : new BoundSql(
            getCheckedSql(range),
            List.of(
                record.transactionId(),
                record.branchId(),
                record.payload(),
                range.min(),
                range.max()),
            /* returnsRows= */ false);
  }

  @Override
  public boolean canVerify(CommitPreconditions preconditions) {
    return preconditions.server() == null;
  }

  @Override
  public boolean recordPreconditionFailure(SQLException failure) {
    return String.valueOf(failure.getMessage())
        .contains("NOT NULL constraint failed: quorate_undo.branch_id");
  }

  private String getCheckedSql(CheckpointRange range) {
    CheckedInsert insert = cachedInsert;
    if (insert == null
        || !insert.resourceName.equals(range.resourceName())
        || !insert.clusterId.equals(range.clusterId())) {
      // The primary key rejects the NULL of a checkpoint outside its range.
      String branchId =
          "CASE WHEN coalesce((SELECT log_index FROM main.quorate_checkpoint WHERE resource_name = %s AND cluster_id = %s), 0) BETWEEN ?4 AND ?5 THEN ?2 END"
              .formatted(quoteText(range.resourceName()), quoteText(range.clusterId()));
      insert =
          new CheckedInsert(
              range.resourceName(), range.clusterId(), INSERT_FORMAT.formatted(branchId));
      cachedInsert = insert;
    }
    return insert.sql;
  }

  private static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
