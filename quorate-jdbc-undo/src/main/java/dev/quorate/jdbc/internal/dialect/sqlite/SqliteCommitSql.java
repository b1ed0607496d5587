package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import org.jspecify.annotations.Nullable;

/** SQLite has no round trips to save, so its undo insert carries nothing else. */
final class SqliteCommitSql implements CommitSql {
  private static final String INSERT_SQL =
      "INSERT INTO main.quorate_undo (transaction_id, branch_id, sequence_number, payload)"
          + " VALUES (?1, ?2,"
          + " (SELECT coalesce(max(sequence_number), 0) + 1 FROM main.quorate_undo"
          + " WHERE transaction_id = ?1), ?3)";

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    return new BoundSql(INSERT_SQL, record.listParameters(), /* returnsRows= */ false);
  }
}
