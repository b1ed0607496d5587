package dev.quorate.client.internal.participant;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoBatch.Verification;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.PhaseTwoReport.Conflict;
import dev.quorate.client.internal.participant.BranchStore.StoredBranch;
import dev.quorate.client.internal.participant.BranchStoreException.Kind;
import dev.quorate.protocol.TransactionIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one batch of orders to a {@link BranchStore}. Barriers commit first and separately (R7).
 * The other orders share one local transaction; an order that fails splits it into those before and
 * those after it.
 *
 * <p>An applied record stays as a barrier until the coordinator has logged the report. So a branch
 * that voted and has no row is lost. Its order applies the other records, and is then a conflict.
 */
public final class BatchExecution<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchExecution.class);

  /** After this time, a failure leaves the orders behind it to a later batch. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Fewer undos save less than a failed attempt to combine them can cost. */
  private static final int MIN_COMBINED_UNDO_COUNT = 8;

  private sealed interface Order {
    List<Long> listTransactionIds();
  }

  private record Barriers(Undo undo) implements Order {
    @Override
    public List<Long> listTransactionIds() {
      return List.of(undo.transactionId());
    }
  }

  /** Precedes the rollbacks of {@code transactionIds}; see {@link BranchStore#combineUndos}. */
  private record Combination(List<Long> transactionIds) implements Order {
    @Override
    public List<Long> listTransactionIds() {
      return transactionIds;
    }
  }

  private record Rollback(Undo undo) implements Order {
    @Override
    public List<Long> listTransactionIds() {
      return List.of(undo.transactionId());
    }
  }

  private record Confirm(PhaseTwoBatch.Confirm confirm) implements Order {
    @Override
    public List<Long> listTransactionIds() {
      return List.of(confirm.transactionId());
    }
  }

  /**
   * All deletions and verifications. They touch no row of the application, so they fail together.
   */
  private record Deletions(
      List<Long> transactionIds, List<EndedBranch> branches, List<Verification> verifications)
      implements Order {
    @Override
    public List<Long> listTransactionIds() {
      List<Long> ids = new ArrayList<>(transactionIds);
      branches.forEach(branch -> ids.add(branch.transactionId()));
      verifications.forEach(verification -> ids.add(verification.transactionId()));
      return ids;
    }
  }

  /** {@code orderIndex} is the number of orders if the commit failed. */
  private record Failure(int orderIndex, BranchStoreException cause) {}

  private final BranchStore<R> store;
  private final PhaseTwoBatch batch;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final ReportBuilder report = new ReportBuilder();

  /** By transaction id, what the latest attempt of an order has found to be lost. */
  private final Map<Long, String> lossDescriptions = new HashMap<>();

  /** The orders that committed local transactions have left to later ones. */
  private final List<Order> postponedOrders = new ArrayList<>();

  private long storedTerm;

  private BatchExecution(BranchStore<R> store, PhaseTwoBatch batch, LongSupplier nanoClock) {
    this.store = store;
    this.batch = batch;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
  }

  public static <R> PhaseTwoReport applyBatch(
      BranchStore<R> store, PhaseTwoBatch batch, LongSupplier nanoClock) {
    return new BatchExecution<>(store, batch, nanoClock).applyAllOrders();
  }

  private PhaseTwoReport applyAllOrders() {
    try {
      List<Order> barriers =
          batch.undos().stream()
              .filter(undo -> !undo.unvotedBranchIds().isEmpty())
              .<Order>map(Barriers::new)
              .toList();
      if (!barriers.isEmpty()) {
        applyOrders(barriers);
      }
      List<Order> orders = listOrders();
      do {
        if (!tryCommitCombined(orders)) {
          applyOrders(orders);
        }
        orders = List.copyOf(postponedOrders);
        postponedOrders.clear();
      } while (!orders.isEmpty() && nanoClock.getAsLong() - startNanos < TIMEOUT_NANOS);
      orders.forEach(order -> report.blockedIds.addAll(order.listTransactionIds()));
    } catch (BranchStoreException failure) {
      return FailureDescriptions.reportFailure(failure);
    }
    return storedTerm > batch.term() ? new PhaseTwoReport.Fenced(storedTerm) : report.buildReport();
  }

  private List<Order> listOrders() {
    List<Order> orders = new ArrayList<>();
    for (Undo undo : batch.undos()) {
      if (!report.blockedIds.contains(undo.transactionId())) {
        orders.add(new Rollback(undo));
      }
    }
    batch.confirms().forEach(confirm -> orders.add(new Confirm(confirm)));
    if (!batch.cleanupTransactionIds().isEmpty()
        || !batch.endedBranches().isEmpty()
        || !batch.verifications().isEmpty()) {
      orders.add(
          new Deletions(
              batch.cleanupTransactionIds(), batch.endedBranches(), batch.verifications()));
    }
    return orders;
  }

  /** Returns false, and changes nothing, if each order must be applied by itself. */
  private boolean tryCommitCombined(List<Order> orders) {
    List<Long> transactionIds = new ArrayList<>();
    for (Order order : orders) {
      if (order instanceof Rollback rollback && rollback.undo.mode() == UndoMode.VERIFY) {
        transactionIds.add(rollback.undo.transactionId());
      }
    }
    if (transactionIds.size() < MIN_COMBINED_UNDO_COUNT || !store.canCombineUndos()) {
      return false;
    }
    List<Order> combined = new ArrayList<>(orders);
    combined.add(0, new Combination(transactionIds));
    return tryCommit(combined, /* isLastAttempt= */ false) == null;
  }

  private void applyOrders(List<Order> orders) {
    List<Order> remaining = orders;
    do {
      Failure failure = tryCommit(remaining, /* isLastAttempt= */ false);
      if (failure == null) {
        return;
      }
      int count = remaining.size();
      if (failure.orderIndex == count && count > 1) {
        // Any order may have violated a deferred constraint.
        applyOrders(remaining.subList(0, count / 2));
        remaining = remaining.subList(count / 2, count);
      } else {
        int failedIndex = Math.min(failure.orderIndex, count - 1);
        if (failedIndex > 0) {
          applyOrders(remaining.subList(0, failedIndex));
        }
        retryOrder(remaining.get(failedIndex), failure);
        remaining = remaining.subList(failedIndex + 1, count);
      }
    } while (!remaining.isEmpty() && nanoClock.getAsLong() - startNanos < TIMEOUT_NANOS);
    remaining.forEach(order -> report.blockedIds.addAll(order.listTransactionIds()));
  }

  private void retryOrder(Order order, Failure firstFailure) {
    Failure failure =
        firstFailure.cause.getKind() == Kind.BLOCKED
            ? firstFailure
            : tryCommit(List.of(order), /* isLastAttempt= */ true);
    if (failure == null) {
      return;
    }
    Kind kind = failure.cause.getKind();
    long transactionId = order.listTransactionIds().get(0);
    String formattedId = TransactionIds.format(transactionId);
    if (kind == Kind.BLOCKED) {
      report.blockedIds.addAll(order.listTransactionIds());
    } else if (order instanceof Barriers || order instanceof Deletions) {
      // The order touches only the store's own rows, so every other order would fail as well.
      throw failure.cause;
    } else if (kind == Kind.CONFLICT) {
      LOGGER.error(
          "Transaction {} has a conflict and awaits an operator", formattedId, failure.cause);
      String description = String.valueOf(failure.cause.getMessage());
      String loss = lossDescriptions.get(transactionId);
      if (loss != null) {
        report.missingIds.add(transactionId);
        description = loss + ". The others have a conflict. " + description;
      }
      report.conflicts.add(
          new Conflict(transactionId, description, failure.cause.getConflictFingerprint()));
    } else {
      LOGGER.warn(
          "Phase two of transaction {} failed and will be retried", formattedId, failure.cause);
      report.blockedIds.add(transactionId);
    }
  }

  /** Returns null if {@code orders} were committed, or if the batch is fenced. */
  private @Nullable Failure tryCommit(List<Order> orders, boolean isLastAttempt) {
    storedTerm = store.beginTransaction(batch.term(), isLastAttempt);
    if (storedTerm > batch.term()) {
      store.rollBackTransaction();
      return null;
    }
    ReportBuilder results = new ReportBuilder();
    List<Order> skippedOrders = new ArrayList<>();
    int orderIndex = 0;
    try {
      for (; orderIndex < orders.size(); orderIndex++) {
        if (!tryApplyOrder(orders.get(orderIndex), results)) {
          skippedOrders.add(orders.get(orderIndex));
        }
      }

      store.commitTransaction();
      postponedOrders.addAll(skippedOrders);
      report.addReport(results.buildReport());
      return null;
    } catch (BranchStoreException failure) {
      if (failure.getKind() == Kind.UNAVAILABLE || orders.isEmpty()) {
        throw failure;
      }
      store.rollBackTransaction();
      return new Failure(orderIndex, failure);
    }
  }

  /** Returns false if the store has postponed {@code order}. */
  private boolean tryApplyOrder(Order order, ReportBuilder results) {
    try {
      applyOrder(order, results);
      return true;
    } catch (BranchStoreException failure) {
      if (failure.getKind() != Kind.POSTPONED) {
        throw failure;
      }
      return false;
    }
  }

  private void applyOrder(Order order, ReportBuilder results) {
    if (order instanceof Barriers barriers) {
      for (long branchId : barriers.undo.unvotedBranchIds()) {
        store.insertBarrier(barriers.undo.transactionId(), branchId);
      }
    } else if (order instanceof Combination combination) {
      store.combineUndos(combination.transactionIds);
    } else if (order instanceof Rollback rollback) {
      applyUndo(rollback.undo, results);
    } else if (order instanceof Confirm confirm) {
      long id = confirm.confirm.transactionId();
      applyRecords(
          id,
          confirm.confirm.preparedBranchCount(),
          confirm.confirm.preparedBranchIds(),
          List.of(),
          confirm.confirm.skipsConflicts()
              ? records -> store.confirmRecordsSkippingConflicts(id, records)
              : records -> store.confirmRecords(id, records),
          results);
    } else if (order instanceof Deletions deletions) {
      results.missingIds.addAll(findMissingIds(deletions.verifications));
      store.deleteBarriers(deletions.branches);
      store.deleteRecords(deletions.transactionIds);
    }
  }

  /** Returns the committed transactions that have fewer records than prepared branches. */
  private Set<Long> findMissingIds(List<Verification> verifications) {
    Map<Long, Integer> missingCounts = new LinkedHashMap<>();
    verifications.forEach(each -> missingCounts.put(each.transactionId(), each.recordCount()));
    store
        .listRecords(List.copyOf(missingCounts.keySet()))
        .forEach(id -> missingCounts.merge(id, -1, Integer::sum));
    missingCounts.values().removeIf(count -> count <= 0);
    return missingCounts.keySet();
  }

  private void applyUndo(Undo undo, ReportBuilder results) {
    if (undo.mode() == UndoMode.KEEP) {
      // This also resolves a record that is unreadable.
      int recordCount = store.discardRecords(undo.transactionId());
      LOGGER.info(
          "Deleting {} records of transaction {} without an undo, by an operator's choice",
          recordCount,
          TransactionIds.format(undo.transactionId()));
      return;
    }
    applyRecords(
        undo.transactionId(),
        undo.preparedBranchCount(),
        undo.preparedBranchIds(),
        undo.unvotedBranchIds(),
        records -> store.undoRecords(undo, records),
        results);
  }

  private void applyRecords(
      long transactionId,
      int preparedBranchCount,
      List<Long> preparedBranchIds,
      List<Long> unvotedBranchIds,
      Consumer<List<R>> action,
      ReportBuilder results) {
    Set<Long> preparedIds = Set.copyOf(preparedBranchIds);
    List<R> records = new ArrayList<>();
    List<EndedBranch> appliedBranches = new ArrayList<>();
    int foundCount = 0;
    for (StoredBranch<R> branch : store.claimBranches(transactionId)) {
      boolean isPrepared = preparedIds.contains(branch.branchId());
      // An order without ids can only count the rows that may be those of prepared branches.
      if (preparedIds.isEmpty() ? !unvotedBranchIds.contains(branch.branchId()) : isPrepared) {
        foundCount++;
      }
      if (branch.record() != null) {
        records.add(branch.record());
      }
      // Any other barrier, also one of an earlier order, may still have a local commit to refuse
      // (R3).
      if (branch.record() != null || isPrepared) {
        appliedBranches.add(new EndedBranch(transactionId, branch.branchId()));
      }
    }
    lossDescriptions.remove(transactionId);
    if (foundCount < preparedBranchCount) {
      lossDescriptions.put(
          transactionId,
          "The database has %d of %d branches that were committed in it, so it has lost data"
              .formatted(foundCount, preparedBranchCount));
    }
    if (!records.isEmpty()) {
      action.accept(records);
    }
    results.appliedBranches.addAll(appliedBranches);
    String loss = lossDescriptions.get(transactionId);
    if (loss != null) {
      results.missingIds.add(transactionId);
      results.conflicts.add(
          new Conflict(
              transactionId,
              foundCount == 0
                  ? loss
                  : loss + ". The phase-two command is applied to those that it has"));
    }
  }
}
