package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.product.PostgresqlInspector;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The preconditions are an expression inside the undo insert. Its failure makes the server skip the
 * {@code COMMIT} that follows in the same round trip.
 */
final class PostgresqlCommitSql implements CommitSql {
  /** What determines a statement's text. */
  private record Shape(
      boolean hasRecord, boolean hasCheckpoint, int keyCount, boolean hasServer, boolean commits) {}

  private final Dialect dialect;
  private final Map<Shape, String> textsByShape = new ConcurrentHashMap<>();

  PostgresqlCommitSql(Dialect dialect) {
    this.dialect = dialect;
  }

  @Override
  public BoundSql composeInsert(
      CommitPreconditions preconditions,
      @Nullable BoundSql write,
      EncodedRecord record,
      UndoCommit commit) {
    return composeStatement(preconditions, record, commit);
  }

  @Override
  public BoundSql composeCommit(CommitPreconditions preconditions, UndoCommit commit) {
    return composeStatement(preconditions, null, commit);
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
    return CommitPreconditions.isFailure(failure, "22P02"); // The assertion is a failed cast.
  }

  private BoundSql composeStatement(
      CommitPreconditions preconditions, @Nullable EncodedRecord record, UndoCommit commit) {
    List<Object> parameters = new ArrayList<>(record == null ? List.of() : record.listParameters());
    CheckpointRange range = preconditions.checkpoint();
    if (range != null) {
      parameters.addAll(
          List.of(
              range.min(), range.max(), range.resourceName(), range.clusterId(), range.min() == 0));
    }
    parameters.addAll(preconditions.migrationKeys());
    String server = preconditions.server();
    if (server != null) {
      parameters.add(server);
    }
    Shape shape =
        new Shape(
            record != null,
            range != null,
            preconditions.migrationKeys().size(),
            server != null,
            commit != UndoCommit.NONE);
    return new BoundSql(
        textsByShape.computeIfAbsent(shape, this::formatStatement), parameters, record == null);
  }

  /** The WAL position exceeds that of every earlier commit, and leaves {@code lastval} alone. */
  private String formatStatement(Shape shape) {
    String suffix = shape.commits ? "; COMMIT" : "";
    if (!shape.hasRecord) {
      return "SELECT " + formatAssertion(shape) + suffix;
    }
    String position = dialect.formatDurableValue("pg_current_wal_insert_lsn() - '0/0'");
    return "INSERT INTO %s (transaction_id, branch_id, payload, sequence_number) VALUES (?, ?, ?, %s)%s"
        .formatted(
            quoteHomeTable("quorate_undo"),
            shape.hasCheckpoint
                ? "CASE WHEN %s THEN %s END".formatted(formatAssertion(shape), position)
                : position,
            suffix);
  }

  private String formatAssertion(Shape shape) {
    String condition =
        "coalesce((SELECT log_index BETWEEN ? AND ? FROM %s WHERE resource_name = ? AND cluster_id = ?), ?)"
                .formatted(quoteHomeTable("quorate_checkpoint"))
            + " AND pg_catalog.pg_try_advisory_xact_lock_shared(?)".repeat(shape.keyCount)
            + (shape.hasServer ? " AND " + PostgresqlInspector.DESCRIPTION_SQL + " = ?" : "");
    Assertion assertion =
        dialect.getAssertion().replaceFailureText(CommitPreconditions.FAILURE_TEXT);
    return assertion.template().formatSql(condition);
  }

  private String quoteHomeTable(String name) {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), name));
  }
}
