package dev.quorate.jdbc.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.PhaseTwoReport.Conflict;
import dev.quorate.jdbc.catalog.Catalog;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.StaleSchemaException;
import dev.quorate.jdbc.undo.ResourceTable;
import dev.quorate.jdbc.undo.UndoTable;
import dev.quorate.protocol.TransactionIds;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one batch of orders. Barriers commit first and separately. The other orders share one
 * local transaction; if that fails, halves of them are retried until the failing orders run alone.
 * Every local transaction holds the shared lock of the term row.
 */
final class BatchExecution {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchExecution.class);
  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(2);

  /** After this time in lock timeouts, a failed group of orders is redelivered without a retry. */
  private static final long MAX_BLOCKED_NANOS = Duration.ofSeconds(3).toNanos();

  private sealed interface Order {
    long transactionId();
  }

  private record Barriers(long transactionId, List<Long> branchIds) implements Order {}

  private record Rollback(long transactionId, Undo undo) implements Order {}

  private record Confirm(long transactionId) implements Order {}

  private record Cleanup(long transactionId) implements Order {}

  private record BarrierRemoval(long transactionId, long branchId) implements Order {}

  /** Ends the batch, because a newer leader has given orders to this database. */
  private static final class FencedException extends SQLException {
    private static final long serialVersionUID = 1;
    private final long storedTerm;

    FencedException(long storedTerm) {
      this.storedTerm = storedTerm;
    }
  }

  private final Session session;
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final PhaseTwoBatch batch;
  private final Set<Long> blockedIds = new LinkedHashSet<>();
  private final List<Conflict> conflicts = new ArrayList<>();
  private final List<Long> missingIds = new ArrayList<>();
  private long blockedNanos;

  BatchExecution(
      Session session,
      Catalog catalog,
      UndoTable undoTable,
      ResourceTable resourceTable,
      PhaseTwoBatch batch) {
    this.session = session;
    this.catalog = catalog;
    this.undoTable = undoTable;
    this.resourceTable = resourceTable;
    this.batch = batch;
  }

  /** Returns the report; an exception fails the whole batch. */
  PhaseTwoReport applyBatch() throws SQLException {
    try {
      List<Order> barriers = new ArrayList<>();
      for (Undo undo : batch.undos()) {
        if (!undo.unvotedBranchIds().isEmpty()) {
          barriers.add(new Barriers(undo.transactionId(), undo.unvotedBranchIds()));
        }
      }
      if (!barriers.isEmpty()) {
        applyOrders(barriers);
      }
      applyOrders(listOrders());
      return new PhaseTwoReport.Applied(List.copyOf(blockedIds), conflicts, missingIds);
    } catch (FencedException fenced) {
      return new PhaseTwoReport.Fenced(fenced.storedTerm);
    } finally {
      session.rollback();
    }
  }

  private List<Order> listOrders() {
    List<Order> orders = new ArrayList<>();
    for (Undo undo : batch.undos()) {
      if (!blockedIds.contains(undo.transactionId())) {
        orders.add(new Rollback(undo.transactionId(), undo));
      }
    }
    batch.confirmTransactionIds().forEach(id -> orders.add(new Confirm(id)));
    batch.cleanupTransactionIds().forEach(id -> orders.add(new Cleanup(id)));
    for (EndedBranch branch : batch.endedBranches()) {
      orders.add(new BarrierRemoval(branch.transactionId(), branch.branchId()));
    }
    return orders;
  }

  private void applyOrders(List<Order> orders) throws SQLException {
    beginFencedTransaction();
    long startNanos = System.nanoTime();
    try {
      commitOrders(orders, false);
    } catch (SQLException | RuntimeException failure) {
      FailureKind kind = rollBackAfterFailure(failure);
      boolean isBlocked = kind == FailureKind.LOCK_TIMEOUT;
      blockedNanos += isBlocked ? System.nanoTime() - startNanos : 0;
      if (orders.isEmpty()) {
        throw failure;
      } else if (isBlocked && (orders.size() == 1 || blockedNanos > MAX_BLOCKED_NANOS)) {
        orders.forEach(order -> blockedIds.add(order.transactionId()));
      } else if (orders.size() == 1) {
        retryOrder(orders.get(0));
      } else {
        applyOrders(orders.subList(0, orders.size() / 2));
        applyOrders(orders.subList(orders.size() / 2, orders.size()));
      }
    }
  }

  /** Makes the last attempt at an order, with fresh definitions and any order of rows. */
  private void retryOrder(Order order) throws SQLException {
    catalog.invalidateSchema();
    beginFencedTransaction();
    try {
      commitOrders(List.of(order), true);
    } catch (SQLException | RuntimeException failure) {
      FailureKind kind = rollBackAfterFailure(failure);
      String transactionId = TransactionIds.format(order.transactionId());
      // Only a failure that the data causes needs an operator; a full disk or a deadlock passes.
      boolean isConflict =
          failure instanceof UndoConflictException
              || !(failure instanceof SQLException)
              || failure instanceof SQLDataException
              || failure instanceof SQLFeatureNotSupportedException
              || kind == FailureKind.CONSTRAINT
              || kind == FailureKind.DUPLICATE_KEY;
      if (!(order instanceof Rollback || order instanceof Confirm)) {
        // The order touches only the undo table, so every other order would fail as well.
        throw failure;
      } else if (isConflict) {
        LOGGER.error(
            "Transaction {} has a conflict and awaits an operator", transactionId, failure);
        conflicts.add(new Conflict(order.transactionId(), ConflictReport.describeFailure(failure)));
      } else {
        LOGGER.warn(
            "Phase two of transaction {} failed and will be retried", transactionId, failure);
        blockedIds.add(order.transactionId());
      }
    }
  }

  private void commitOrders(List<Order> orders, boolean reordersRows) throws SQLException {
    OrderApplier applier =
        new OrderApplier(session, catalog.getVerifiedSchema(session), undoTable, reordersRows);
    List<Long> cleanupIds = new ArrayList<>();
    List<Long> incompleteIds = new ArrayList<>();
    for (Order order : orders) {
      long transactionId = order.transactionId();
      boolean isComplete = true;
      if (order instanceof Cleanup) {
        cleanupIds.add(transactionId);
      } else if (order instanceof Rollback rollback) {
        isComplete = applier.applyUndo(rollback.undo) >= rollback.undo.preparedBranchCount();
      } else if (order instanceof Confirm) {
        isComplete = applier.applyConfirm(transactionId) > 0;
      } else if (order instanceof BarrierRemoval removal) {
        undoTable.deleteBarrier(session, transactionId, removal.branchId);
      } else if (order instanceof Barriers barriers) {
        for (long branchId : barriers.branchIds) {
          undoTable.insertBarrier(session, transactionId, branchId);
        }
      }
      if (!isComplete) {
        incompleteIds.add(transactionId);
      }
    }
    Set<Long> foundIds = undoTable.deleteAndListRecords(session, cleanupIds);
    session.getWrittenTables().verifyDefinitions(null, null);
    session.commit();
    if (batch.isFirstDelivery()) {
      missingIds.addAll(incompleteIds);
      cleanupIds.stream().filter(id -> !foundIds.contains(id)).forEach(missingIds::add);
    }
  }

  private void beginFencedTransaction() throws SQLException {
    session.beginWrite(WRITER_TIMEOUT);
    long storedTerm = resourceTable.lockTerm(session);
    if (storedTerm < batch.term()) {
      // Two holders of the shared lock would deadlock if both upgraded it.
      session.rollback();
      session.beginWrite(WRITER_TIMEOUT);
      resourceTable.raiseTerm(session, batch.term());
      session.commit();
      beginFencedTransaction();
    } else if (storedTerm > batch.term()) {
      throw new FencedException(storedTerm);
    }
  }

  private FailureKind rollBackAfterFailure(Exception failure) throws SQLException {
    FailureKind kind = FailureKind.STATEMENT;
    if (failure instanceof StaleSchemaException) {
      catalog.invalidateSchema();
    } else if (failure instanceof SQLException databaseFailure) {
      kind = session.getDialect().classifyFailure(databaseFailure);
      if (kind == FailureKind.CONNECTION) {
        throw databaseFailure;
      }
    }
    session.rollback();
    return kind;
  }
}
