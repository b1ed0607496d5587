package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.core.CheckpointRange;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the database must confirm before a transaction that has written commits. The statement that
 * commits carries it, and has no effect if a part fails. See
 * journal/decisions/jdbc/commit-preconditions.md.
 *
 * @param definitionChecks empty without {@link Dialect#getDefinitionProbes}
 * @param migrationKeys the advisory locks that no migration may hold; empty without {@code
 *     checkpoint}
 * @param checkpoint null if queries of their own have verified the checkpoint, the migration keys
 *     and the server
 * @param server the expected {@link ServerInspector#describeServer description}, or null if the
 *     connection cannot change its server
 * @param expectsNoPublication on PostgreSQL, whether an insert relies on an empty {@code
 *     pg_publication}; false without {@code checkpoint}
 */
public record CommitPreconditions(
    Checks definitionChecks,
    List<Long> migrationKeys,
    @Nullable CheckpointRange checkpoint,
    @Nullable String server,
    boolean expectsNoPublication) {
  public static final CommitPreconditions NONE =
      new CommitPreconditions(Checks.NONE, List.of(), null, null);

  /** Occurs in the message of the failure of any part besides {@code definitionChecks}. */
  public static final String FAILURE_TEXT = "quorate_precondition_failed";

  public CommitPreconditions(
      Checks definitionChecks,
      List<Long> migrationKeys,
      @Nullable CheckpointRange checkpoint,
      @Nullable String server) {
    this(definitionChecks, migrationKeys, checkpoint, server, /* expectsNoPublication= */ false);
  }

  /** A driver may append the statement to any message, so {@code sqlState} must match too. */
  public static boolean isFailure(SQLException failure, String sqlState) {
    return sqlState.equals(failure.getSQLState())
        && String.valueOf(failure.getMessage()).contains(FAILURE_TEXT);
  }

  public CommitPreconditions addDefinitionChecks(Checks checks) {
    return new CommitPreconditions(checks, migrationKeys, checkpoint, server, expectsNoPublication);
  }

  public CommitPreconditions addPublicationCheck() {
    return new CommitPreconditions(
        definitionChecks, migrationKeys, checkpoint, server, /* expectsNoPublication= */ true);
  }
}
