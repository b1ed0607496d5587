package dev.quorate.client.tcc;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.client.tcc.BranchRecord.TryState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Phase two of single branches. A callback runs under a lease that was stored in the order's term,
 * so a duplicate order, or one from a replaced leader, starts none (R8).
 */
final class BranchFinisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(BranchFinisher.class);

  private static final int MAX_DELAY_EXPONENT = 30;
  private static final long WARNING_INTERVAL_NANOS = 1_000_000_000;

  private final TccStore store;
  private final ActionRegistry actions;
  private final TccOptions options;
  private final LeaseTimer leases;
  private final ActionSlots slots;
  private final AtomicLong lastWarningInterval = new AtomicLong(-1);

  BranchFinisher(TccStore store, ActionRegistry actions, TccOptions options) {
    this.store = store;
    this.actions = actions;
    this.options = options;
    leases = new LeaseTimer(options.callbackLease());
    slots = new ActionSlots(actions, options.workerCount());
  }

  ActionSlots getSlots() {
    return slots;
  }

  /**
   * Runs the callback of a due record. The first callbacks of one transaction keep their order, so
   * this may run those of its other records first.
   */
  void finishDueRecord(BranchRecord due) {
    List<BranchRecord> records = new ArrayList<>(List.of(due));
    if (due.progress().cancelCount() == 0) {
      records = new ArrayList<>(store.readRecords(due.transactionId()));
      records.removeIf(
          record ->
              record.progress().repeatTimeMs() == BranchRecord.Progress.NEVER
                  || record.progress().cancelCount() > 0);
    }
    if (due.tryState() != TryState.COMMITTED) {
      Collections.reverse(records);
    }
    for (BranchRecord record : records) {
      if (record.progress().repeatTimeMs() > store.readTimeMs() || !finishWithoutOrder(record)) {
        return;
      }
    }
  }

  private boolean finishWithoutOrder(BranchRecord record) {
    if (actions.hasAction(record.actionName())) {
      return record.tryState() == TryState.COMMITTED
          ? confirmBranch(record, TccStore.UNFENCED)
          : cancelBranch(record, TccStore.UNFENCED);
    }
    if (record.progress().leaseExpiryMs() == 0) {
      // It stays due for the instances that have its action, behind the other due records.
      store.replaceRecord(record.withRepeatTime(store.readTimeMs()), TccStore.UNFENCED);
    }
    return false;
  }

  /** Logs at most one failure per second as a warning. */
  void logFailure(String operation, Throwable failure) {
    long interval = System.nanoTime() / WARNING_INTERVAL_NANOS;
    (lastWarningInterval.getAndSet(interval) == interval ? LOGGER.atDebug() : LOGGER.atWarn())
        .setCause(failure)
        .log("{} in {} failed and will be retried", operation, store.getResourceName());
  }

  /** Returns whether the callback has succeeded. The record is then a barrier. */
  boolean confirmBranch(BranchRecord record, long term) {
    Optional<BranchRecord> claim = runCallback(record, term, CallbackFailure.Callback.CONFIRM);
    claim.ifPresent(
        claimed -> RecordUpdates.updateRecord(store, claimed, current -> endRecord(current, term)));
    return claim.isPresent();
  }

  /** Returns whether the callback has succeeded, and the try has not ended meanwhile. */
  boolean cancelBranch(BranchRecord record, long term) {
    BranchRecord claimed = runCallback(record, term, CallbackFailure.Callback.CANCEL).orElse(null);
    return claimed != null
        && RecordUpdates.updateRecord(
                store, claimed, current -> completeCancel(claimed, current, term))
            .filter(replaced -> replaced.tryState() != claimed.tryState())
            .isEmpty();
  }

  /**
   * Only a cancel that started after the try had returned is certainly final. Any other try keeps
   * its record indefinitely, since a paused instance cannot be told from a dead one, nor a delayed
   * request from a lost one.
   */
  private Optional<BranchRecord> completeCancel(
      BranchRecord claimed, BranchRecord current, long term) {
    if (current.tryState() != claimed.tryState()) {
      return Optional.of(current.withLease(0));
    }
    int cancelCount = current.progress().cancelCount();
    if (current.tryState() == TryState.SUCCEEDED || current.tryState() == TryState.COMMITTED) {
      return endRecord(current, term);
    }
    long delayMs =
        options.firstCancelRepeatDelay().toMillis() << Math.min(cancelCount, MAX_DELAY_EXPONENT);
    return Optional.of(current.withCompletedCancel(store.readTimeMs() + delayMs));
  }

  /** Only an order has a report, after which the leader has the barrier deleted. */
  private static Optional<BranchRecord> endRecord(BranchRecord record, long term) {
    return term == TccStore.UNFENCED ? Optional.empty() : Optional.of(record.toBarrier());
  }

  /** Returns the claimed version of {@code record} if the callback has succeeded or is skipped. */
  private Optional<BranchRecord> runCallback(
      BranchRecord record, long term, CallbackFailure.Callback callback) {
    BranchRecord claimed =
        record.withLease(store.readTimeMs() + options.callbackLease().toMillis());
    long startNanos = System.nanoTime();
    if (leases.isLeased(record)) {
      leases.saveMeasurement(store, record, term);
      return Optional.empty();
    }
    CallbackFailure stored = record.progress().isClaimed() ? store.findFailure(record) : null;
    CallbackFailure previous =
        stored != null && stored.tryState() == record.tryState() ? stored : null;
    if (previous != null && previous.isDelayed(store.readTimeMs())) {
      if (term == TccStore.UNFENCED) {
        // It would otherwise stay ahead of the other due records.
        store.replaceRecord(record.withRepeatTime(claimed.progress().leaseExpiryMs()), term);
      }
      return Optional.empty();
    }
    slots.acquireSlot(record.actionName(), /* isRetry= */ record.progress().isClaimed());
    if (!store.replaceRecord(claimed, term)) {
      return Optional.empty();
    } else if (previous != null && previous.state() == CallbackFailure.State.SKIPPED) {
      return Optional.of(claimed);
    }
    Exception failure = invokeAction(record, callback);
    if (failure == null) {
      if (stored != null) {
        store.deleteFailure(record);
      }
      return Optional.of(claimed);
    }
    try {
      // An instance that lacks the action must not delay those that have it.
      if (actions.hasAction(record.actionName())) {
        store.saveFailure(
            record,
            CallbackFailure.createNext(previous, record, callback, failure, store.readTimeMs()));
      }
    } finally {
      releaseLease(claimed, term, startNanos);
    }
    return Optional.empty();
  }

  /** Returns the callback's exception, or null. */
  private @Nullable Exception invokeAction(BranchRecord record, CallbackFailure.Callback callback) {
    String idempotencyKey = ActionRegistry.formatIdempotencyKey(record);
    try {
      RegisteredAction action = actions.getAction(record.actionName());
      boolean isConfirm = callback == CallbackFailure.Callback.CONFIRM;
      PhaseTwoTracing.runInSpan(
          (isConfirm ? "quorate confirm " : "quorate cancel ") + record.actionName(),
          record.transactionId(),
          record.findTraceParent(),
          isConfirm
              ? () -> action.confirm(idempotencyKey, record)
              : () -> action.cancel(idempotencyKey, record));
      return null;
    } catch (PermanentFailureException failure) {
      LOGGER.error(
          "{} of {} branch {} has failed permanently. See `quorate actions list {}`",
          callback,
          record.actionName(),
          idempotencyKey,
          store.getResourceName(),
          failure);
      return failure;
    } catch (Exception failure) {
      logFailure("Phase two of " + record.actionName() + " branch " + idempotencyKey, failure);
      return failure;
    }
  }

  /** Within the lease, a measurement in a later version can only be one of this claim. */
  private void releaseLease(BranchRecord claimed, long term, long startNanos) {
    BranchRecord current = claimed;
    // No leader paces the retries without an order.
    while (!store.replaceRecord(
        term == TccStore.UNFENCED
            ? current.withRepeatTime(claimed.progress().leaseExpiryMs())
            : current.withLease(0),
        TccStore.UNFENCED)) {
      current =
          store.readRecords(claimed.transactionId()).stream()
              .filter(record -> record.branchId() == claimed.branchId())
              .findAny()
              .orElse(null);
      if (current == null
          || current.progress().getMeasuredLeaseMs() == 0
          || System.nanoTime() - startNanos >= options.callbackLease().toNanos()) {
        return;
      }
    }
  }
}
