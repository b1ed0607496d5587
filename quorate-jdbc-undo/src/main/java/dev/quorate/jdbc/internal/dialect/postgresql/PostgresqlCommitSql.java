package dev.quorate.jdbc.internal.dialect.postgresql;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.product.PostgresqlCoreDialect;
import dev.quorate.jdbc.internal.product.PostgresqlInspector;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The preconditions are an expression inside the undo insert. Its failure makes the server skip the
 * {@code COMMIT} that follows in the same round trip. If the driver prepares nothing, a function
 * runs that insert with a cached plan. See journal/decisions/jdbc/unprepared-commits.md.
 */
final class PostgresqlCommitSql implements CommitSql {
  /** A transaction can commit without it. */
  static final String FUNCTION_NAME = "quorate_commit_write";

  /**
   * The search path resolves its tables, so the caller names those that it expects. A null {@code
   * covering_branch_id} or {@code server_description} is not checked.
   */
  static final String FUNCTION_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_commit_write(new_transaction_id bigint, new_branch_id bigint, new_payload bytea,
        min_checkpoint bigint, max_checkpoint bigint, own_resource_name varchar, own_cluster_id varchar,
        migration_keys bigint[], server_description text, covering_branch_id bigint, expects_no_publication boolean,
        undo_table regclass, checkpoint_table regclass)
      RETURNS void LANGUAGE plpgsql AS $$
      DECLARE
        migration_key bigint;
        are_keys_free boolean := true;
      BEGIN
        IF covering_branch_id IS NOT NULL THEN PERFORM quorate_lock_record(new_transaction_id, covering_branch_id); END IF;
        FOREACH migration_key IN ARRAY migration_keys LOOP
          are_keys_free := are_keys_free AND pg_catalog.pg_try_advisory_xact_lock_shared(migration_key);
        END LOOP;
        INSERT INTO quorate_undo (transaction_id, branch_id, payload, sequence_number)
        VALUES (new_transaction_id, new_branch_id, new_payload, CASE WHEN CAST(CASE
          WHEN are_keys_free AND undo_table = CAST('quorate_undo' AS regclass)
            AND checkpoint_table = CAST('quorate_checkpoint' AS regclass)
            AND coalesce((SELECT log_index BETWEEN min_checkpoint AND max_checkpoint FROM quorate_checkpoint
              WHERE resource_name = own_resource_name AND cluster_id = own_cluster_id), min_checkpoint = 0)
            AND (NOT expects_no_publication OR %s)
            AND (server_description IS NULL OR server_description = %s)
          THEN 'true' ELSE '%s' END AS boolean)
          THEN %s END);
      END $$\
      """
          .formatted(
              UndoLimits.NO_PUBLICATION_SQL,
              PostgresqlInspector.DESCRIPTION_SQL,
              CommitPreconditions.FAILURE_TEXT,
              PostgresqlCoreDialect.formatDurableSql(PostgresqlCommitSql.POSITION_SQL));

  /** It exceeds that of every earlier commit, and leaves {@code lastval} alone. */
  private static final String POSITION_SQL = "pg_current_wal_insert_lsn() - '0/0'";

  /** An undefined function, and a missing privilege. */
  private static final Set<String> UNAVAILABLE_FUNCTION_STATES = Set.of("42883", "42501");

  /** What determines a statement's text. */
  private record Shape(
      boolean hasRecord,
      boolean hasCheckpoint,
      boolean locksRecord,
      int keyCount,
      boolean hasServer,
      boolean expectsNoPublication,
      boolean commits) {}

  private final Dialect dialect;
  private final boolean plansEachStatement;
  private final Map<Shape, String> textsByShape = new ConcurrentHashMap<>();
  private final Map<Shape, String> callsByShape = new ConcurrentHashMap<>();
  private volatile boolean isFunctionUnavailable;

  PostgresqlCommitSql(Dialect dialect, boolean plansEachStatement) {
    this.dialect = dialect;
    this.plansEachStatement = plansEachStatement;
  }

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    return composeStatement(preconditions, record, OptionalLong.empty(), commit);
  }

  @Override
  public BoundSql composeGuardedInsert(
      CommitPreconditions preconditions,
      EncodedRecord record,
      OptionalLong coveringBranchId,
      boolean mayCallFunction,
      UndoCommit commit) {
    return mayCallFunction && plansEachStatement && !isFunctionUnavailable
        ? composeCall(preconditions, record, coveringBranchId, commit)
        : composeStatement(preconditions, record, coveringBranchId, commit);
  }

  @Override
  public BoundSql composeCommit(CommitPreconditions preconditions, UndoCommit commit) {
    return composeStatement(preconditions, null, OptionalLong.empty(), commit);
  }

  @Override
  public boolean canVerify(CommitPreconditions preconditions) {
    return true;
  }

  @Override
  public boolean abortsOnFailure() {
    return true;
  }

  @Override
  public boolean recordPreconditionFailure(SQLException failure) {
    if (UNAVAILABLE_FUNCTION_STATES.contains(String.valueOf(failure.getSQLState()))
        && String.valueOf(failure.getMessage()).contains(FUNCTION_NAME)) {
      isFunctionUnavailable = true;
      return true;
    }
    return CommitPreconditions.isFailure(failure, "22P02"); // The assertion is a failed cast.
  }

  private BoundSql composeStatement(
      CommitPreconditions preconditions,
      @Nullable EncodedRecord record,
      OptionalLong coveringBranchId,
      UndoCommit commit) {
    List<Object> parameters = new ArrayList<>(record == null ? List.of() : record.listParameters());
    if (coveringBranchId.isPresent()) {
      parameters.add(requireNonNull(record).transactionId());
      parameters.add(coveringBranchId.getAsLong());
    }
    CheckpointRange range = preconditions.checkpoint();
    if (range != null) {
      Collections.addAll(
          parameters,
          range.min(),
          range.max(),
          range.resourceName(),
          range.clusterId(),
          range.min() == 0);
    }
    parameters.addAll(preconditions.migrationKeys());
    String server = preconditions.server();
    if (server != null) {
      parameters.add(server);
    }
    Shape shape = createShape(preconditions, record != null, coveringBranchId, commit);
    return new BoundSql(
        textsByShape.computeIfAbsent(shape, this::formatStatement), parameters, record == null);
  }

  private BoundSql composeCall(
      CommitPreconditions preconditions,
      EncodedRecord record,
      OptionalLong coveringBranchId,
      UndoCommit commit) {
    CheckpointRange range = requireNonNull(preconditions.checkpoint());
    List<Object> parameters = new ArrayList<>(record.listParameters());
    Collections.addAll(
        parameters, range.min(), range.max(), range.resourceName(), range.clusterId());
    parameters.addAll(preconditions.migrationKeys());
    String server = preconditions.server();
    if (server != null) {
      parameters.add(server);
    }
    coveringBranchId.ifPresent(parameters::add);
    Shape shape = createShape(preconditions, /* hasRecord= */ true, coveringBranchId, commit);
    return new BoundSql(
        callsByShape.computeIfAbsent(shape, this::formatCall), parameters, /* returnsRows= */ true);
  }

  private static Shape createShape(
      CommitPreconditions preconditions,
      boolean hasRecord,
      OptionalLong coveringBranchId,
      UndoCommit commit) {
    return new Shape(
        hasRecord,
        preconditions.checkpoint() != null,
        coveringBranchId.isPresent(),
        preconditions.migrationKeys().size(),
        preconditions.server() != null,
        preconditions.expectsNoPublication(),
        commit != UndoCommit.NONE);
  }

  private String formatStatement(Shape shape) {
    String suffix = shape.commits ? "; COMMIT" : "";
    if (!shape.hasRecord) {
      return "SELECT " + formatAssertion(shape) + suffix;
    }
    String position = dialect.formatDurableValue(POSITION_SQL);
    return "INSERT INTO %s (transaction_id, branch_id, payload, sequence_number) VALUES (?, ?, ?, %s)%s"
        .formatted(
            quoteHomeObject("quorate_undo"),
            shape.hasCheckpoint
                ? "CASE WHEN %s THEN %s END".formatted(formatAssertion(shape), position)
                : position,
            suffix);
  }

  private String formatAssertion(Shape shape) {
    String condition =
        (shape.locksRecord
                ? quoteHomeObject("quorate_lock_record") + "(?, ?) IS NOT NULL AND "
                : "")
            + "coalesce((SELECT log_index BETWEEN ? AND ? FROM %s WHERE resource_name = ? AND cluster_id = ?), ?)"
                .formatted(quoteHomeObject("quorate_checkpoint"))
            + " AND pg_catalog.pg_try_advisory_xact_lock_shared(?)".repeat(shape.keyCount)
            + (shape.hasServer ? " AND " + PostgresqlInspector.DESCRIPTION_SQL + " = ?" : "")
            + (shape.expectsNoPublication ? " AND " + UndoLimits.NO_PUBLICATION_SQL : "");
    Assertion assertion =
        dialect.getAssertion().replaceFailureText(CommitPreconditions.FAILURE_TEXT);
    return assertion.template().formatSql(condition);
  }

  private String formatCall(Shape shape) {
    return "SELECT %s(?, ?, ?, ?, ?, ?, ?, %s, %s, %s, %s, %s, %s) WHERE %s%s"
        .formatted(
            quoteHomeObject(FUNCTION_NAME),
            shape.keyCount == 0 ? "'{}'" : "ARRAY[?" + ", ?".repeat(shape.keyCount - 1) + "]",
            shape.hasServer ? "?" : "NULL",
            shape.locksRecord ? "?" : "NULL",
            shape.expectsNoPublication,
            PostgresqlNamespaceChecks.quoteString(quoteHomeObject("quorate_undo")),
            PostgresqlNamespaceChecks.quoteString(quoteHomeObject("quorate_checkpoint")),
            PostgresqlCoreDialect.ENABLE_WARNINGS_SQL,
            shape.commits ? "; COMMIT" : "");
  }

  private String quoteHomeObject(String name) {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), name));
  }
}
