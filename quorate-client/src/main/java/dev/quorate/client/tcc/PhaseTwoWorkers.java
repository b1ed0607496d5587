package dev.quorate.client.tcc;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.tcc.BranchFinisher.OrderResult;
import dev.quorate.protocol.TransactionIds;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The threads that run orders and repeated cancels, a bounded number at a time. */
final class PhaseTwoWorkers implements PhaseTwoHandler, AutoCloseable {
  /**
   * Orders that are unfinished by then are reported as blocked, but stay queued. It is below the
   * second after which the leader gives the batch to another instance.
   */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long MIN_RETRY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int RETRY_STORE_ACCESS_COUNT = 8;
  private static final long CLOSE_TIMEOUT_S = 5;
  private static final int MAX_PENDING_ORDER_COUNT = 4_096;
  private static final int MAX_REPEAT_BATCH_SIZE = 256;

  private final TccStore store;
  private final BranchFinisher finisher;
  private final InstantSource clock;
  private final ExecutorService workers;

  /** The transactions with a queued or running order. It bounds the queue of {@code workers}. */
  private final Set<Long> pendingTransactionIds = ConcurrentHashMap.newKeySet();

  /** One thread for the current batch, and one for repeated cancels. */
  private final ScheduledExecutorService dispatchers;

  PhaseTwoWorkers(
      TccStore store, BranchFinisher finisher, TccOptions options, InstantSource clock) {
    this.store = store;
    this.finisher = finisher;
    this.clock = clock;
    ThreadFactory threadFactory =
        task -> {
          Thread thread = new Thread(task, "quorate-tcc-" + store.getResourceName());
          thread.setDaemon(true);
          return thread;
        };
    workers = Executors.newFixedThreadPool(options.workerCount(), threadFactory);
    dispatchers = Executors.newScheduledThreadPool(2, threadFactory);
    long intervalMs = options.firstCancelRepeatDelay().toMillis();
    var unused =
        dispatchers.scheduleWithFixedDelay(
            this::repeatDueCancels, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(() -> runBatch(batch), dispatchers);
  }

  /** Lets running callbacks finish for a few seconds, so that a restart repeats none of them. */
  @Override
  public void close() {
    dispatchers.shutdownNow();
    workers.shutdown();
    try {
      workers.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    workers.shutdownNow();
  }

  private PhaseTwoReport runBatch(PhaseTwoBatch batch) {
    long term = batch.term();
    long startNanos = System.nanoTime();
    try {
      long storedTerm = store.raiseTerm(term);
      if (storedTerm > term) {
        return new PhaseTwoReport.Fenced(storedTerm);
      }
      batch.endedBranches().forEach(finisher::deleteBarrier);
    } catch (TccStoreException failure) {
      finisher.logFailure("A phase-two batch", failure);
      return new PhaseTwoReport.Failed(failure.toString());
    }
    long deadlineNanos = computeReportDeadline(batch, startNanos);
    Map<Long, Supplier<OrderResult>> orders = new LinkedHashMap<>();
    for (long id : batch.confirmTransactionIds()) {
      orders.put(id, () -> finisher.confirmTransaction(id, term));
    }
    for (PhaseTwoBatch.Undo undo : batch.undos()) {
      orders.put(undo.transactionId(), () -> finisher.cancelTransaction(undo, term));
    }
    Map<Long, CompletableFuture<OrderResult>> results = new LinkedHashMap<>();
    orders.forEach((id, order) -> results.put(id, startOrder(id, order)));
    return createReport(batch, results, deadlineNanos);
  }

  /**
   * Retries arrive a few at a time, so waiting for their callbacks would leave the workers idle
   * after an outage. Their timeout only covers finding a finished order in the store, whose latency
   * this batch has just sampled.
   */
  private static long computeReportDeadline(PhaseTwoBatch batch, long startNanos) {
    long storeLatencyNanos = System.nanoTime() - startNanos;
    long retryTimeoutNanos = MIN_RETRY_TIMEOUT_NANOS + RETRY_STORE_ACCESS_COUNT * storeLatencyNanos;
    long timeoutNanos =
        batch.isFirstDelivery()
            ? REPORT_TIMEOUT_NANOS
            : Math.min(REPORT_TIMEOUT_NANOS, retryTimeoutNanos);
    return startNanos + storeLatencyNanos + timeoutNanos;
  }

  /** A cleanup order is a commit without a confirm, so it belongs to a data source of this name. */
  private static PhaseTwoReport createReport(
      PhaseTwoBatch batch, Map<Long, CompletableFuture<OrderResult>> results, long deadlineNanos) {
    List<Long> blockedIds = new ArrayList<>(batch.cleanupTransactionIds());
    List<Long> missingRecordIds = new ArrayList<>();
    results.forEach(
        (id, future) -> {
          long remainingNanos = deadlineNanos - System.nanoTime();
          OrderResult result =
              future
                  .completeOnTimeout(OrderResult.BLOCKED, remainingNanos, TimeUnit.NANOSECONDS)
                  .join();
          if (result == OrderResult.BLOCKED) {
            blockedIds.add(id);
          } else if (result == OrderResult.RECORD_MISSING && batch.isFirstDelivery()) {
            missingRecordIds.add(id);
          }
        });
    return new PhaseTwoReport.Applied(blockedIds, List.of(), missingRecordIds);
  }

  private CompletableFuture<OrderResult> startOrder(
      long transactionId, Supplier<OrderResult> order) {
    if (pendingTransactionIds.size() >= MAX_PENDING_ORDER_COUNT
        || !pendingTransactionIds.add(transactionId)) {
      return CompletableFuture.completedFuture(OrderResult.BLOCKED);
    }
    // A timeout completes the copy. On the original, it would cancel the queued task.
    return CompletableFuture.supplyAsync(() -> runOrder(transactionId, order), workers).copy();
  }

  private OrderResult runOrder(long transactionId, Supplier<OrderResult> order) {
    try {
      return workers.isShutdown() ? OrderResult.BLOCKED : order.get();
    } catch (RuntimeException | Error failure) {
      finisher.logFailure(
          "Phase two of transaction " + TransactionIds.format(transactionId), failure);
      return OrderResult.BLOCKED;
    } finally {
      pendingTransactionIds.remove(transactionId);
    }
  }

  private void repeatDueCancels() {
    try {
      for (BranchRecord record : store.readDueRecords(clock.millis(), MAX_REPEAT_BATCH_SIZE)) {
        Supplier<OrderResult> repetition =
            () -> {
              finisher.repeatCancel(record);
              return OrderResult.APPLIED;
            };
        var unused = startOrder(record.transactionId(), repetition);
      }
    } catch (RuntimeException failure) {
      finisher.logFailure("The search for due cancels", failure);
    }
  }
}
