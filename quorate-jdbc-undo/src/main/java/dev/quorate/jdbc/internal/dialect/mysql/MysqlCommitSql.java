package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * MySQL has no compound statement outside a stored program, so procedures combine the steps of a
 * commit. It has no sequences either, and an auto-increment value replaces the {@code
 * LAST_INSERT_ID()} that the application may read next, so they restore that.
 */
final class MysqlCommitSql implements CommitSql {
  static final String UNDO_PROCEDURE_NAME = "quorate_insert_undo";

  /** The procedure that also verifies the preconditions. A transaction can commit without it. */
  static final String COMMIT_PROCEDURE_NAME = "quorate_commit_write";

  static final String SIGNAL_STATE = "45000";

  static final String SIGNAL_SQL =
      "SIGNAL SQLSTATE '%s' SET MESSAGE_TEXT = '%s'"
          .formatted(SIGNAL_STATE, CommitPreconditions.FAILURE_TEXT);

  private static final String COMMIT_SQL =
      """
      IF undo_commit = 'COMMIT' THEN COMMIT; END IF;
        IF undo_commit = 'ENABLE_AUTOCOMMIT' THEN SET autocommit = 1; END IF;\
      """;

  static final String UNDO_PROCEDURE_SQL =
      """
      CREATE PROCEDURE IF NOT EXISTS quorate_insert_undo(
        new_transaction_id BIGINT, new_branch_id BIGINT, new_payload LONGBLOB,
        probe_mask BIGINT, undo_commit VARCHAR(20))
      MODIFIES SQL DATA SQL SECURITY INVOKER
      BEGIN
        DECLARE previous_id BIGINT UNSIGNED DEFAULT LAST_INSERT_ID();
        %s
        INSERT INTO quorate_undo (transaction_id, branch_id, payload)
          VALUES (new_transaction_id, new_branch_id, new_payload);
        DO LAST_INSERT_ID(previous_id);
        %s
      END\
      """
          .formatted(MysqlProbes.formatMaskDispatch("probe_mask"), COMMIT_SQL);

  /**
   * A query with {@code INTO} reads without row locks, unlike a subquery of any other statement.
   * The metadata write lock, for which a migration waits, must precede the test of its keys. Each
   * of {@code migration_keys} ends with a comma.
   */
  static final String COMMIT_PROCEDURE_SQL =
      """
      CREATE PROCEDURE IF NOT EXISTS quorate_commit_write(
        new_transaction_id BIGINT, new_branch_id BIGINT, new_payload LONGBLOB,
        probe_mask BIGINT, undo_commit VARCHAR(20), min_checkpoint BIGINT, max_checkpoint BIGINT,
        own_resource_name VARCHAR(128) CHARACTER SET ascii COLLATE ascii_bin,
        own_cluster_id VARCHAR(128) CHARACTER SET ascii COLLATE ascii_bin, migration_keys TEXT)
      MODIFIES SQL DATA SQL SECURITY INVOKER
      BEGIN
        DECLARE previous_id BIGINT UNSIGNED DEFAULT LAST_INSERT_ID();
        DECLARE stored_checkpoint BIGINT;
        IF migration_keys = '' THEN
          SELECT COALESCE(MAX(log_index), 0) INTO stored_checkpoint FROM quorate_checkpoint
            WHERE resource_name = own_resource_name AND cluster_id = own_cluster_id;
        ELSE
          SELECT COALESCE(MAX(log_index), 0) INTO stored_checkpoint FROM quorate_checkpoint
            WHERE resource_name = own_resource_name AND cluster_id = own_cluster_id
              AND NOT EXISTS (SELECT 1 FROM quorate_checkpoint WHERE FALSE FOR UPDATE);
          WHILE migration_keys <> '' AND IS_FREE_LOCK(SUBSTRING_INDEX(migration_keys, ',', 1)) DO
            SET migration_keys = SUBSTRING(migration_keys, LOCATE(',', migration_keys) + 1);
          END WHILE;
        END IF;
        IF migration_keys <> '' OR stored_checkpoint < min_checkpoint OR stored_checkpoint > max_checkpoint THEN
          %s;
        END IF;
        %s
        IF new_transaction_id IS NOT NULL THEN
          INSERT INTO quorate_undo (transaction_id, branch_id, payload)
            VALUES (new_transaction_id, new_branch_id, new_payload);
          DO LAST_INSERT_ID(previous_id);
        END IF;
        %s
      END\
      """
          .formatted(SIGNAL_SQL, MysqlProbes.formatMaskDispatch("probe_mask"), COMMIT_SQL);

  /** ER_SP_DOES_NOT_EXIST and ER_PROCACCESS_DENIED_ERROR. */
  private static final Set<Integer> UNAVAILABLE_PROCEDURE_ERRORS = Set.of(1305, 1370);

  /** A {@code TEXT} holds this many. */
  private static final int MAX_KEY_COUNT = 2_000;

  private final String callPrefix;
  private volatile boolean hasCommitProcedure = true;

  MysqlCommitSql(String homeSchema) {
    callPrefix = "CALL " + MysqlDialect.quoteName(homeSchema) + ".";
  }

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    return composeCall(preconditions, "?, ?, ?", record.listParameters(), commit);
  }

  @Override
  public BoundSql composeCommit(CommitPreconditions preconditions, UndoCommit commit) {
    return composeCall(preconditions, "NULL, NULL, NULL", List.of(), commit);
  }

  @Override
  public boolean canVerify(CommitPreconditions preconditions) {
    return hasCommitProcedure
        && preconditions.server() == null
        && preconditions.migrationKeys().size() <= MAX_KEY_COUNT;
  }

  @Override
  public boolean recordPreconditionFailure(SQLException failure) {
    if (UNAVAILABLE_PROCEDURE_ERRORS.contains(failure.getErrorCode())) {
      hasCommitProcedure = false;
      return true;
    }
    return CommitPreconditions.isFailure(failure, SIGNAL_STATE);
  }

  private BoundSql composeCall(
      CommitPreconditions preconditions,
      String recordSql,
      List<Object> recordParameters,
      UndoCommit commit) {
    CheckpointRange range = preconditions.checkpoint();
    String text =
        callPrefix
            + (range == null ? UNDO_PROCEDURE_NAME : COMMIT_PROCEDURE_NAME)
            + "("
            + recordSql
            + ", "
            + MysqlProbes.computeMask(preconditions.definitionChecks())
            + ", '"
            + commit
            + (range == null ? "')" : "', ?, ?, ?, ?, ?)");
    if (range == null) {
      return new BoundSql(text, recordParameters, /* returnsRows= */ false);
    }
    StringBuilder keys = new StringBuilder();
    preconditions.migrationKeys().forEach(key -> keys.append("quorate_").append(key).append(','));
    List<Object> parameters = new ArrayList<>(recordParameters);
    parameters.addAll(
        List.of(
            range.min(), range.max(), range.resourceName(), range.clusterId(), keys.toString()));
    return new BoundSql(text, parameters, /* returnsRows= */ false);
  }
}
