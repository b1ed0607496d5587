package dev.quorate.jdbc.phasetwo;

import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.jdbc.catalog.Schema;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.phasetwo.RowOperation.Write;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.undo.Change;
import dev.quorate.jdbc.undo.UndoRecord;
import dev.quorate.jdbc.undo.UndoRecord.Counter;
import dev.quorate.jdbc.undo.UndoTable;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Applies the undo or the confirm of one transaction, in the session's open transaction. */
final class OrderApplier {
  private static final String SAVEPOINT = "SAVEPOINT quorate_undo";

  private final Session session;
  private final Schema schema;
  private final UndoTable undoTable;
  private final boolean reordersRows;

  /**
   * With {@code reordersRows}, a row that violates a constraint is retried after the other rows of
   * its statement. That costs a savepoint per row, so it is for a second attempt.
   */
  OrderApplier(Session session, Schema schema, UndoTable undoTable, boolean reordersRows) {
    this.session = session;
    this.schema = schema;
    this.undoTable = undoTable;
    this.reordersRows = reordersRows;
  }

  /** Returns the number of records that were found and deleted. */
  int applyUndo(Undo undo) throws SQLException {
    List<Long> transactionIds = List.of(undo.transactionId());
    if (undo.mode() == UndoMode.KEEP) {
      // The records are not decoded, so this also resolves one that is unreadable.
      undoTable.deleteRecords(session, transactionIds);
      return undo.preparedBranchCount();
    }
    List<UndoRecord> records = undoTable.claimRecords(session, undo.transactionId());
    List<List<Change>> statements = new ArrayList<>();
    records.forEach(record -> statements.addAll(record.statements()));
    for (List<RowOperation> operations :
        UndoPlanner.planUndo(session, schema, statements, undo.mode() == UndoMode.VERIFY)) {
      if (reordersRows) {
        applyInAnyOrder(operations);
      } else {
        for (RowOperation operation : operations) {
          operation.applyOperation(session);
        }
      }
    }
    undoTable.deleteRecords(session, transactionIds);
    return records.size();
  }

  /** Applies the deferred credits, and returns the number of records found and deleted. */
  int applyConfirm(long transactionId) throws SQLException {
    List<UndoRecord> records = undoTable.claimRecords(session, transactionId);
    for (Map.Entry<Counter, BigDecimal> credit : UndoRecord.sumPendingCredits(records).entrySet()) {
      Counter counter = credit.getKey();
      LayoutBinding binding = LayoutBinding.bindLayout(session, schema, counter.layout(), true);
      new RowOperation.Addition(
              binding.table(), counter.key(), binding.getCounterIndex(), credit.getValue())
          .applyOperation(session);
    }
    undoTable.deleteRecords(session, List.of(transactionId));
    return records.size();
  }

  /** Alternating the direction resolves a chain, such as shifted unique values, in two passes. */
  private void applyInAnyOrder(List<RowOperation> operations) throws SQLException {
    List<RowOperation> remaining = operations;
    while (!remaining.isEmpty()) {
      List<RowOperation> rejected = new ArrayList<>();
      String violation = "";
      for (RowOperation operation : remaining) {
        session.executeUpdate(new SqlBuilder(SAVEPOINT));
        try {
          operation.applyOperation(session);
        } catch (SQLException failure) {
          checkIsViolation(failure);
          rejected.add(operation);
          violation =
              String.format(
                  "Row %s of %s cannot be restored: %s",
                  operation.key(), operation.table(), failure.getMessage());
          session.executeUpdate(new SqlBuilder("ROLLBACK TO " + SAVEPOINT));
        }
        session.executeUpdate(new SqlBuilder("RELEASE " + SAVEPOINT));
      }
      if (rejected.size() == remaining.size() && !removeCycle(rejected)) {
        throw new UndoConflictException(violation);
      }
      Collections.reverse(rejected);
      remaining = rejected;
    }
  }

  /** Applies and removes operations that only succeed together, and returns whether any did. */
  private boolean removeCycle(List<RowOperation> rejected) throws SQLException {
    List<Write> writes =
        rejected.stream().filter(Write.class::isInstance).map(Write.class::cast).toList();
    try {
      return !writes.isEmpty()
          && rejected.removeAll(
              new HashSet<>(new CycleWriter(session, schema).applyTogether(writes)));
    } catch (SQLException failure) {
      checkIsViolation(failure);
      return false;
    }
  }

  private void checkIsViolation(SQLException failure) throws SQLException {
    FailureKind kind = session.getDialect().classifyFailure(failure);
    if (kind != FailureKind.DUPLICATE_KEY && kind != FailureKind.CONSTRAINT) {
      throw failure;
    }
  }
}
