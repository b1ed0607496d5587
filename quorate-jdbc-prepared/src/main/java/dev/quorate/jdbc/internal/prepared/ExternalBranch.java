package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A branch whose SQL another process runs on its own connection to PostgreSQL. This process
 * registers it, verifies its prepare, votes and applies phase two. Thread-safe.
 */
public final class ExternalBranch {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExternalBranch.class);

  /** How the other process has ended its database transaction. */
  public enum Result {
    PREPARED,
    READ_ONLY,
    /** The branch is not prepared, and never will be. */
    FAILED,
    /** The prepare has no reply. */
    UNKNOWN
  }

  /**
   * The branch's scripts, each for one simple query.
   *
   * @param beginSql its last result has the columns is_only_execution and is_bound_server, which
   *     must both be true
   * @param writeCheckSql returns the column has_written; if that is false, {@code readOnlyEndSql}
   *     can replace {@code prepareSql}
   */
  public record Scripts(
      String beginSql, String writeCheckSql, String readOnlyEndSql, String prepareSql) {}

  private final PreparedResource resource;
  private final TransactionContext context;
  private final Registration registration;
  private final Scripts scripts;
  private final Future<?> expiry;

  private ExternalBranch(
      PreparedResource resource,
      TransactionContext context,
      Registration registration,
      Scripts scripts,
      Runnable expiryListener) {
    this.resource = resource;
    this.context = context;
    this.registration = registration;
    this.scripts = scripts;
    expiry =
        Timers.scheduleTask(
            context.getRemainingTime(),
            () -> {
              registration.reportUnknownPrepare();
              expiryListener.run();
            });
  }

  /** Fails unless {@code resource} can have such branches. */
  public static void checkResource(PreparedResource resource) throws SQLException {
    getDialect(resource);
  }

  /**
   * Returns once the branch is a member, so the other process may prepare at any time (P2).
   *
   * @param expiryListener runs if the transaction's timeout precedes {@link #endBranch}
   */
  public static ExternalBranch beginBranch(
      PreparedResource resource, TransactionContext context, Runnable expiryListener)
      throws SQLException {
    PostgresqlPreparedDialect dialect = getDialect(resource);
    resource.database().guard.checkDurability(null);
    Registration registration = new Registration(resource, context);
    try {
      registration.awaitAcceptance();
      Scripts scripts =
          new Scripts(
              dialect.formatBeginSql(
                  registration.createStart(null), resource.database().serverDescription),
              PostgresqlPreparedDialect.HAS_WRITTEN_SQL,
              PostgresqlPreparedDialect.EXTERNAL_READ_ONLY_END_SQL,
              dialect.formatPrepareSql(context.getTransactionId(), registration.getBranchId()));
      return new ExternalBranch(resource, context, registration, scripts, expiryListener);
    } catch (SQLException | RuntimeException failure) {
      registration.voteFailed();
      throw failure;
    }
  }

  public Scripts getScripts() {
    return scripts;
  }

  /**
   * Votes, and returns the context's receipt.
   *
   * @throws SQLException if the database does not confirm {@code result}; the transaction rolls
   *     back
   */
  public String endBranch(Result result) throws SQLException {
    expiry.cancel(/* mayInterruptIfRunning= */ false);
    try {
      boolean hasVoted =
          switch (result) {
            case PREPARED ->
                verifyDatabase(/* expectsPrepared= */ true) && registration.votePrepared();
            case READ_ONLY ->
                verifyDatabase(/* expectsPrepared= */ false) && registration.voteReadOnly();
            case FAILED -> {
              voteAfterFailure();
              yield false;
            }
            case UNKNOWN -> false;
          };
      return hasVoted ? context.createReceipt() : CallReceipts.FAILURE_RECEIPT;
    } finally {
      registration.reportUnknownPrepare();
    }
  }

  /**
   * A failed branch gets no phase-two command, so one that is prepared after all votes as such, and
   * rolls its transaction back. The prepared transaction may also be that of an earlier call.
   */
  private void voteAfterFailure() {
    boolean isPrepared = false;
    try (Connection connection = resource.pool().getConnection()) {
      connection.setAutoCommit(true);
      isPrepared =
          resource
              .database()
              .dialect
              .listPrepared(connection)
              .containsKey(context.getTransactionId());
    } catch (SQLException failure) {
      LOGGER.debug("The failure of a branch of transaction {} is not verified", context, failure);
    }
    if (isPrepared && registration.votePrepared()) {
      context.markRollbackOnly("a branch has failed");
      var unused = resource.client().abortTransactionAsync(context);
    }
    registration.voteFailed();
  }

  /**
   * Returns whether the bound database has the prepared branch, or without {@code expectsPrepared}
   * neither an open nor a prepared one.
   */
  private boolean verifyDatabase(boolean expectsPrepared) throws SQLException {
    PreparedDatabase database = resource.database();
    try (Connection connection = resource.pool().getConnection()) {
      connection.setAutoCommit(true);
      database.guard.verifyConnection(connection);
      database.guard.verifyCheckpoint(connection, resource.handle().getMinCheckpoint());
      if (expectsPrepared
          && !database.dialect.listPrepared(connection).containsKey(context.getTransactionId())) {
        context.markRollbackOnly("a branch that was reported as prepared is not prepared");
        return false;
      } else if (!expectsPrepared
          && getDialect(resource).hasBranch(connection, context.getTransactionId())) {
        context.markRollbackOnly("a branch that was reported as ended is open or prepared");
        return false;
      }
      return true;
    }
  }

  private static PostgresqlPreparedDialect getDialect(PreparedResource resource)
      throws SQLException {
    if (resource.database().dialect instanceof PostgresqlPreparedDialect dialect) {
      return dialect;
    }
    throw SqlStates.createRefusal(
        "prepared branches of another process on MySQL; they need PostgreSQL");
  }
}
