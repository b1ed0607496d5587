package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.protocol.TransactionIds;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the commit or the rollback of one transaction, in autocommit mode (P3, P4). */
record CommandApplier(PreparedDatabase database, CoreSession session) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandApplier.class);

  /** One phase-two command. */
  @FunctionalInterface
  private interface Command {
    PhaseTwoReport.Applied applyCommand() throws SQLException;
  }

  /** {@code binding} is that of the command's batch. */
  PhaseTwoReport.Applied applyCommit(PhaseTwoBatch.Confirm confirm, PhaseTwoBatch.Binding binding)
      throws SQLException {
    return reportFailureAsBlocked(confirm.transactionId(), () -> commitBranch(confirm, binding));
  }

  PhaseTwoReport.Applied applyRollback(PhaseTwoBatch.Undo undo) throws SQLException {
    return reportFailureAsBlocked(undo.transactionId(), () -> rollBackBranch(undo));
  }

  static PhaseTwoReport.Applied createBlockedReport(long transactionId) {
    return new PhaseTwoReport.Applied(List.of(transactionId), List.of(), List.of());
  }

  private PhaseTwoReport.Applied commitBranch(
      PhaseTwoBatch.Confirm confirm, PhaseTwoBatch.Binding binding) throws SQLException {
    long id = confirm.transactionId();
    Connection connection = session.getConnection();
    boolean wasPrepared = database.dialect.finishPrepared(connection, id, /* commits= */ true);
    // In this order, a concurrent commit by another instance shows in one of the two.
    if ((!wasPrepared || confirm.preparedBranchCount() > 1)
        && database.dialect.listPrepared(connection).containsKey(id)) {
      return createBlockedReport(id);
    }
    // Identifiers are global to the server, so the branch may have been that of a previous schema.
    if (database.witnesses.countWitnesses(session, id) < confirm.preparedBranchCount()) {
      // A later batch may have committed the branch and deleted its witness. If not, the leader
      // repeats the command with a new checkpoint.
      if (database.guard.isSuperseded(connection, binding)) {
        return createBlockedReport(id);
      }
      return createConflictReport(
          id,
          "The transaction has committed, but its branch is neither prepared nor committed in the database. It was rolled back there by hand, or the database has lost data",
          List.of(id));
    }
    return createAppliedReport(id, confirm.preparedBranchIds());
  }

  private PhaseTwoReport.Applied rollBackBranch(PhaseTwoBatch.Undo undo) throws SQLException {
    long id = undo.transactionId();
    Connection connection = session.getConnection();
    boolean wasPrepared = database.dialect.finishPrepared(connection, id, /* commits= */ false);
    if (!wasPrepared || undo.preparedBranchCount() + undo.unvotedBranchIds().size() > 1) {
      if (database.dialect.listPrepared(connection).containsKey(id)) {
        return createBlockedReport(id);
      }
      // A branch that prepares meanwhile holds the key, so this times out and is repeated.
      for (long branchId : undo.unvotedBranchIds()) {
        database.witnesses.insertBarrier(session, id, branchId);
      }
      if (undo.mode() != PhaseTwoBatch.UndoMode.KEEP
          && database.witnesses.countWitnesses(session, id) > 0) {
        return createConflictReport(
            id,
            "The transaction has rolled back, but its prepared branch was committed in the database by hand",
            List.of());
      }
    }
    return createAppliedReport(id, List.of());
  }

  private PhaseTwoReport.Applied reportFailureAsBlocked(long transactionId, Command command)
      throws SQLException {
    try {
      return command.applyCommand();
    } catch (SQLException failure) {
      FailureKind kind = database.core.classifyFailure(failure);
      if (kind == FailureKind.CONNECTION || database.guard.isReadOnlyFailure(failure)) {
        throw failure;
      } else if (kind != FailureKind.LOCK_TIMEOUT) {
        LOGGER.warn(
            "Phase two of transaction {} failed and will be retried: {}",
            TransactionIds.format(transactionId),
            failure.toString());
      }
      return createBlockedReport(transactionId);
    }
  }

  /** A later batch deletes the witnesses of {@code branchIds}, once this report is logged. */
  private static PhaseTwoReport.Applied createAppliedReport(
      long transactionId, List<Long> branchIds) {
    return new PhaseTwoReport.Applied(
        List.of(),
        List.of(),
        List.of(),
        branchIds.stream().map(id -> new PhaseTwoBatch.EndedBranch(transactionId, id)).toList());
  }

  private static PhaseTwoReport.Applied createConflictReport(
      long transactionId, String description, List<Long> missingIds) {
    LOGGER.error(
        "Transaction {} awaits an operator. {}", TransactionIds.format(transactionId), description);
    return new PhaseTwoReport.Applied(
        List.of(), List.of(new PhaseTwoReport.Conflict(transactionId, description)), missingIds);
  }
}
