package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One compound statement runs the preconditions, a deferred write, the insert and the commit. */
final class MariadbCommitSql implements CommitSql {
  private static final String ROW_COUNT_CHECK =
      MysqlProbes.formatCheck(
          "ROW_COUNT() <> 1 OR @@warning_count > 0",
          "The write has warnings or did not count one row");

  private final String batchPrefix;
  private final String batchRow;
  private final String insertSql;
  private final String checkpointTable;

  MariadbCommitSql(String homeSchema) {
    String qualifier = MysqlDialect.quoteName(homeSchema) + ".";
    insertSql =
        "INSERT INTO %1$squorate_undo (transaction_id, branch_id, payload, sequence_number) VALUES (?, ?, ?, NEXTVAL(%1$squorate_undo_sequence)); "
            .formatted(qualifier);
    batchPrefix =
        "INSERT INTO %squorate_undo (transaction_id, branch_id, payload, sequence_number) VALUES "
            .formatted(qualifier);
    batchRow = "(?, ?, ?, NEXTVAL(%squorate_undo_sequence))".formatted(qualifier);
    checkpointTable = qualifier + "quorate_checkpoint";
  }

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    return composeStatement(preconditions, write, record, commit);
  }

  @Override
  public BoundSql composeBatchInsert(List<EncodedRecord> records) {
    return new BoundSql(
        batchPrefix + String.join(", ", Collections.nCopies(records.size(), batchRow)),
        records.stream().flatMap(record -> record.listParameters().stream()).toList(),
        /* returnsRows= */ false);
  }

  @Override
  public BoundSql composeCommit(CommitPreconditions preconditions, UndoCommit commit) {
    return composeStatement(preconditions, null, null, commit);
  }

  @Override
  public boolean canVerify(CommitPreconditions preconditions) {
    return preconditions.server() == null;
  }

  @Override
  public boolean recordPreconditionFailure(SQLException failure) {
    return CommitPreconditions.isFailure(failure, MysqlCommitSql.SIGNAL_STATE);
  }

  private BoundSql composeStatement(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      @Nullable EncodedRecord record,
      UndoCommit commit) {
    List<Object> parameters = new ArrayList<>();
    CheckpointRange range = preconditions.checkpoint();
    String guardSql = "";
    if (range != null) {
      guardSql = formatGuard(preconditions.migrationKeys().size());
      parameters.addAll(List.of(range.min(), range.max()));
      preconditions.migrationKeys().forEach(key -> parameters.add("quorate_" + key));
      parameters.addAll(List.of(range.resourceName(), range.clusterId()));
    }
    StringBuilder sql =
        MysqlProbes.beginCompoundStatement(
            write == null ? "" : write.text() + "; " + ROW_COUNT_CHECK + "; ",
            preconditions.definitionChecks());
    sql.insert(MysqlProbes.COMPOUND_PREFIX.length(), guardSql);
    if (write != null) {
      parameters.addAll(write.parameters());
    }
    if (record != null) {
      sql.append(insertSql);
      parameters.addAll(record.listParameters());
    }
    sql.append(
        switch (commit) {
          case NONE -> "END";
          case COMMIT -> "COMMIT; END";
          case ENABLE_AUTOCOMMIT -> "SET autocommit = 1; END";
        });
    return new BoundSql(sql.toString(), parameters, /* returnsRows= */ false);
  }

  /**
   * A query with {@code INTO} reads without row locks, unlike a subquery of {@code IF}. It takes
   * the metadata write lock, for which a migration waits, before it tests the keys.
   */
  private String formatGuard(int keyCount) {
    return "BEGIN DECLARE is_met BOOL; SELECT (COALESCE(MAX(log_index), 0) BETWEEN ? AND ?)"
        + " AND IS_FREE_LOCK(?)".repeat(keyCount)
        + " INTO is_met FROM "
        + checkpointTable
        + " WHERE resource_name = ? AND cluster_id = ?"
        + (keyCount == 0
            ? ""
            : " AND NOT EXISTS (SELECT 1 FROM " + checkpointTable + " WHERE FALSE FOR UPDATE)")
        + "; IF is_met IS NOT TRUE THEN "
        + MysqlCommitSql.SIGNAL_SQL
        + "; END IF; END; ";
  }
}
