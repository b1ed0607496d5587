package dev.quorate.client.tcc;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Confirm;
import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.BatchExecution;
import dev.quorate.client.internal.participant.FailureDescriptions;
import dev.quorate.client.internal.participant.ReportBuilder;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads that run orders and repeated cancels, a bounded number at a time. */
final class PhaseTwoWorkers implements PhaseTwoHandler, AutoCloseable {
  /**
   * Orders that are unfinished by then are reported as blocked, but stay queued. It is below the
   * second after which the leader gives the batch to another instance. A slow store extends it.
   */
  private static final long REPORT_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Timeouts.OUTAGE_MS - Timeouts.SILENCE_MS);

  /** Bounds the extension of the timeout, during which a blocked callback delays all orders. */
  private static final long MAX_QUERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long CLOSE_TIMEOUT_S = 5;
  private static final int MAX_PENDING_ORDER_COUNT = 4_096;
  private static final int MAX_REPEAT_BATCH_SIZE = 256;
  private static final PhaseTwoReport UNFINISHED =
      new PhaseTwoReport.Failed("The phase-two command has not finished");

  private record Task(
      long transactionId,
      Supplier<PhaseTwoReport> work,
      CompletableFuture<PhaseTwoReport> result) {}

  private final TccStore store;
  private final BranchFinisher finisher;

  private final ExecutorService workers;
  private final WorkerQueue queue;

  /** The transactions with a queued or running order. It bounds the queue of {@code workers}. */
  private final Set<Long> pendingTransactionIds = ConcurrentHashMap.newKeySet();

  /** One thread for the current batch, and one for repeated cancels. */
  private final ScheduledExecutorService dispatchers;

  private final AtomicInteger lateSuccessCount = new AtomicInteger();

  /** The duration of the queries that preceded the orders of the last batch. */
  private volatile long lastSetupNanos;

  PhaseTwoWorkers(TccStore store, BranchFinisher finisher, TccOptions options) {
    this(store, finisher, options, createThreadFactory("quorate-tcc-" + store.getResourceName()));
  }

  PhaseTwoWorkers(
      TccStore store, BranchFinisher finisher, TccOptions options, ThreadFactory threadFactory) {
    this.store = store;
    this.finisher = finisher;
    workers = Executors.newFixedThreadPool(options.workerCount(), threadFactory);
    queue = new WorkerQueue(workers);
    dispatchers = Executors.newScheduledThreadPool(2, threadFactory);
    long intervalMs = options.firstCancelRepeatDelay().toMillis();
    var unused =
        dispatchers.scheduleWithFixedDelay(
            this::repeatDueCancels, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  private static ThreadFactory createThreadFactory(String threadName) {
    return task -> {
      Thread thread = new Thread(task, threadName);
      thread.setDaemon(true);
      return thread;
    };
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
    try {
      return applyOrders(batch);
    } catch (TccStoreException failure) {
      finisher.logFailure("A phase-two batch", failure);
      return new PhaseTwoReport.Failed(FailureDescriptions.describeFailure(failure));
    }
  }

  private PhaseTwoReport applyOrders(PhaseTwoBatch batch) {
    long startNanos = System.nanoTime();
    long term = batch.term();
    store.applyBinding(batch.binding());
    long storedTerm = store.raiseTerm(term);
    if (storedTerm > term) {
      return new PhaseTwoReport.Fenced(storedTerm);
    }
    store.deleteBarriers(batch.endedBranches());
    long setupNanos = System.nanoTime() - startNanos;
    long queryNanos = estimateQueryNanos(setupNanos, lastSetupNanos);
    lastSetupNanos = setupNanos;
    // A late order settles only when its repetition ends in time, which takes one query and one
    // more for each unvoted branch.
    IntToLongFunction computeTimeoutNanos =
        unvotedBranchCount ->
            Math.max(REPORT_TIMEOUT_NANOS - setupNanos, (2 + unvotedBranchCount) * queryNanos);

    Map<Long, CompletableFuture<PhaseTwoReport>> results = new LinkedHashMap<>();
    for (Confirm confirm : batch.confirms()) {
      long id = confirm.transactionId();
      long timeoutNanos = computeTimeoutNanos.applyAsLong(0);
      results.put(
          id, startOrder(id, timeoutNanos, () -> applyOrder(term, List.of(confirm), List.of())));
    }
    for (Undo undo : batch.undos()) {
      long id = undo.transactionId();
      // An action is parked only if branches are lost. Accepting that drops no other cancel.
      Undo cancel =
          undo.mode() == UndoMode.KEEP
              ? new Undo(id, undo.unvotedBranchIds(), 0, UndoMode.VERIFY)
              : undo;
      long timeoutNanos = computeTimeoutNanos.applyAsLong(undo.unvotedBranchIds().size());
      results.put(
          id, startOrder(id, timeoutNanos, () -> applyOrder(term, List.of(), List.of(cancel))));
    }
    PhaseTwoReport report = mergeResults(results);
    store.applyBinding(batch.binding().createFinalBinding());
    return report;
  }

  /** One slow batch is a stall, which says nothing about the next queries. */
  static long estimateQueryNanos(long setupNanos, long previousSetupNanos) {
    return Math.min(MAX_QUERY_NANOS, Math.min(setupNanos, previousSetupNanos));
  }

  private PhaseTwoReport applyOrder(long term, List<Confirm> confirms, List<Undo> undos) {
    PhaseTwoBatch part =
        new PhaseTwoBatch(
            term, List.of(), confirms, undos, List.of(), List.of(), PhaseTwoBatch.Binding.NONE);
    return BatchExecution.applyBatch(
        new TccBranchStore(store, finisher, part.term()), part, System::nanoTime);
  }

  private PhaseTwoReport mergeResults(Map<Long, CompletableFuture<PhaseTwoReport>> results) {
    ReportBuilder report = new ReportBuilder();
    results.forEach(
        (id, result) -> {
          if (result.join() instanceof PhaseTwoReport.Applied applied) {
            report.addReport(applied);
          } else {
            report.addBlockedTransaction(id);
          }
        });
    report.setLateSuccessCount(lateSuccessCount.getAndSet(0));
    return report.buildReport();
  }

  private CompletableFuture<PhaseTwoReport> startOrder(
      long transactionId, long timeoutNanos, Supplier<PhaseTwoReport> task) {
    CompletableFuture<PhaseTwoReport> execution =
        startTask(transactionId, /* isRepetition= */ false, task);
    CompletableFuture<PhaseTwoReport> reportedResult =
        execution.copy().completeOnTimeout(UNFINISHED, timeoutNanos, TimeUnit.NANOSECONDS);
    var unused =
        execution.thenAcceptBoth(
            reportedResult,
            (actual, reported) -> {
              if (reported.equals(UNFINISHED) && isSuccess(actual)) {
                lateSuccessCount.incrementAndGet();
              }
            });
    return reportedResult;
  }

  private CompletableFuture<PhaseTwoReport> startTask(
      long transactionId, boolean isRepetition, Supplier<PhaseTwoReport> work) {
    if (pendingTransactionIds.size() >= MAX_PENDING_ORDER_COUNT
        || !pendingTransactionIds.add(transactionId)) {
      return CompletableFuture.completedFuture(UNFINISHED);
    }
    Task task = new Task(transactionId, work, new CompletableFuture<>());
    submitTask(task, isRepetition, null);
    return task.result;
  }

  private void submitTask(Task task, boolean isRepetition, ActionSlots.@Nullable Share slot) {
    try {
      if (slot != null) {
        queue.submitFirst(() -> runTask(task, slot));
      } else if (isRepetition) {
        queue.submitRepetition(() -> runTask(task, null));
      } else {
        queue.submitTask(task.transactionId, () -> runTask(task, null));
      }
    } catch (RuntimeException | Error failure) {
      // The task is not queued, as when no thread can be created, so a later delivery must start
      // it.
      endTask(task, UNFINISHED);
      if (!workers.isShutdown()) {
        finisher.logFailure(
            "Starting phase two of transaction " + TransactionIds.format(task.transactionId),
            failure);
        if (slot != null) {
          finisher.getSlots().returnSlot(slot);
        }
      }
    }
  }

  private static boolean isSuccess(PhaseTwoReport report) {
    return report instanceof PhaseTwoReport.Applied applied
        && applied.blockedTransactionIds().isEmpty();
  }

  private void runTask(Task task, ActionSlots.@Nullable Share grantedSlot) {
    ActionSlots slots = finisher.getSlots();
    PhaseTwoReport report = UNFINISHED;
    slots.startTask(grantedSlot);
    try {
      if (!workers.isShutdown()) {
        report = task.work.get();
      }
    } catch (ActionSlots.BusyActionException busy) {
      if (slots.tryAwaitSlot(
          busy,
          MAX_PENDING_ORDER_COUNT,
          slot -> submitTask(task, /* isRepetition= */ false, slot))) {
        return;
      }
    } catch (RuntimeException | Error failure) {
      finisher.logFailure(
          "Phase two of transaction " + TransactionIds.format(task.transactionId), failure);
    } finally {
      slots.releaseSlot();
    }
    queue.recordResult(task.transactionId, isSuccess(report));
    endTask(task, report);
  }

  private void endTask(Task task, PhaseTwoReport report) {
    pendingTransactionIds.remove(task.transactionId);
    task.result.complete(report);
  }

  /** Reads page after page of the records that are due now, as fast as the workers take them. */
  private void repeatDueCancels() {
    try {
      long nowMs = store.readTimeMs();
      Set<EndedBranch> previousBranches = Set.of();
      for (boolean hasNextPage = true; hasNextPage; ) {
        List<BranchRecord> records =
            store.readDueRecords(
                nowMs,
                MAX_REPEAT_BATCH_SIZE,
                finisher.getSlots().listBusyActions(MAX_REPEAT_BATCH_SIZE / 2));
        Set<EndedBranch> branches = new HashSet<>();
        List<CompletableFuture<PhaseTwoReport>> results = new ArrayList<>();
        for (BranchRecord record : records) {
          EndedBranch branch = new EndedBranch(record.transactionId(), record.branchId());
          branches.add(branch);
          if (!previousBranches.contains(branch)) {
            results.add(startRepetition(record));
          }
        }
        previousBranches = branches;
        hasNextPage = records.size() == MAX_REPEAT_BATCH_SIZE && !results.isEmpty();
        if (hasNextPage) {
          // A record is due until its task has started.
          CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
              .completeOnTimeout(null, Timeouts.SILENCE_MS, TimeUnit.MILLISECONDS)
              .get();
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | RuntimeException | Error failure) {
      finisher.logFailure("The search for due cancels", failure);
    }
  }

  private CompletableFuture<PhaseTwoReport> startRepetition(BranchRecord record) {
    return startTask(
        record.transactionId(),
        /* isRepetition= */ true,
        () -> {
          finisher.finishDueRecord(record);
          return PhaseTwoReport.ALL_APPLIED;
        });
  }
}
