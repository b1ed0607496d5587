package dev.quorate.client.tcc;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.protocol.ResourceName;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How long a batch waits for an order that does not end. No other batch runs meanwhile. */
class PhaseTwoWorkersTest {
  private static final long BLOCKED_ID = 1;
  private static final long HEALTHY_ID = 2;

  /** Orders from this id on fail, each after it has taken one of {@link #failurePermits}. */
  private static final long MIN_SLOW_ID = 100;

  private final CountDownLatch testEnd = new CountDownLatch(1);
  private final Semaphore failurePermits = new Semaphore(0);
  private final CompletableFuture<Boolean> healthyStart = new CompletableFuture<>();
  private final AtomicInteger searchCount = new AtomicInteger();
  private volatile long setupDelayMs;
  private final TccStore store =
      (TccStore)
          Proxy.newProxyInstance(
              TccStore.class.getClassLoader(),
              new Class<?>[] {TccStore.class},
              (proxy, method, arguments) -> answerStoreCall(method.getName(), arguments));
  private final PhaseTwoWorkers workers =
      new PhaseTwoWorkers(
          store,
          new BranchFinisher(store, new ActionRegistry(List.of()), TccOptions.DEFAULTS),
          TccOptions.DEFAULTS);

  @AfterEach
  void stopWorkers() {
    testEnd.countDown();
    failurePermits.release(Short.MAX_VALUE);
    workers.close();
  }

  @Test
  void oneStalledQueryDoesNotExtendTheTimeout() {
    setupDelayMs = 200;

    assertOnlyBlockedOrderIsReported(deliverUndos(createUndo(BLOCKED_ID, 1_000)));
  }

  @Test
  void branchesOfAnotherOrderDoNotExtendTheTimeout() {
    setupDelayMs = 200;
    deliverUndos().toCompletableFuture().join();

    assertOnlyBlockedOrderIsReported(deliverUndos(createUndo(BLOCKED_ID, 0), createUndo(2, 1_000)));
  }

  @Test
  void orderThatSucceedsAfterItsReportIsCountedOnce() {
    assertOnlyBlockedOrderIsReported(deliverUndos(createUndo(BLOCKED_ID, 0)));
    assertThat(takeLateSuccessCount()).isZero();

    testEnd.countDown();

    await().atMost(Duration.ofMinutes(1)).until(() -> takeLateSuccessCount() == 1);
    assertThat(takeLateSuccessCount()).isZero();
  }

  @Test
  void queuedRetriesDoNotDelayAFirstAttempt() {
    Undo[] undos = createSlowUndos(2 * TccOptions.DEFAULTS.workerCount());
    failurePermits.release(undos.length);
    deliverUndos(undos).toCompletableFuture().join();
    // A delivery queues only the orders whose earlier attempt has ended.
    await().atMost(Duration.ofMinutes(1)).until(() -> failurePermits.availablePermits() == 0);
    deliverUndos(undos).toCompletableFuture().join();
    deliverUndos(createUndo(HEALTHY_ID, 0)).toCompletableFuture().join();

    failurePermits.release();

    assertThat(healthyStart).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void searchForDueCancelsContinuesAfterAnError() {
    workers.close();
    TccOptions options =
        new TccOptions(1, TccOptions.DEFAULTS.callbackLease(), Duration.ofMillis(10));
    BranchFinisher finisher = new BranchFinisher(store, new ActionRegistry(List.of()), options);

    try (PhaseTwoWorkers ignored = new PhaseTwoWorkers(store, finisher, options)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> searchCount.get() > 1);
    }
  }

  @Test
  void commandIsRepeatedAfterItsThreadCouldNotBeCreated() {
    AtomicInteger threadCount = new AtomicInteger();
    ThreadFactory threadFactory =
        task -> {
          // The two dispatchers precede the first worker.
          if (threadCount.incrementAndGet() == 3) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return new Thread(task);
        };
    TccOptions options = TccOptions.DEFAULTS;
    BranchFinisher finisher = new BranchFinisher(store, new ActionRegistry(List.of()), options);
    PhaseTwoBatch batch =
        new PhaseTwoBatch(1, List.of(), List.of(), List.of(createUndo(HEALTHY_ID, 0)), List.of());

    try (PhaseTwoWorkers handler = new PhaseTwoWorkers(store, finisher, options, threadFactory)) {
      handler.applyBatch(batch).handle((report, failure) -> true).toCompletableFuture().join();
      assertThat(healthyStart).isNotDone();
      handler.applyBatch(batch).toCompletableFuture().join();

      assertThat(healthyStart).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  private static Undo[] createSlowUndos(int undoCount) {
    return LongStream.range(MIN_SLOW_ID, MIN_SLOW_ID + undoCount)
        .mapToObj(id -> createUndo(id, 0))
        .toArray(Undo[]::new);
  }

  private int takeLateSuccessCount() {
    return ((PhaseTwoReport.Applied) deliverUndos().toCompletableFuture().join())
        .lateSuccessCount();
  }

  @Test
  void repeatedStallsExtendTheTimeoutByAtMostFiveSecondsPerQuery() {
    assertThat(PhaseTwoWorkers.estimateQueryNanos(MINUTES.toNanos(1), MINUTES.toNanos(1)))
        .isEqualTo(SECONDS.toNanos(5));
  }

  private static void assertOnlyBlockedOrderIsReported(CompletionStage<PhaseTwoReport> report) {
    assertThat(report)
        .succeedsWithin(Duration.ofMinutes(1))
        .isInstanceOfSatisfying(
            PhaseTwoReport.Applied.class,
            applied -> assertThat(applied.blockedTransactionIds()).containsExactly(BLOCKED_ID));
  }

  private CompletionStage<PhaseTwoReport> deliverUndos(Undo... undos) {
    return workers.applyBatch(
        new PhaseTwoBatch(1, List.of(), List.of(), List.of(undos), List.of()));
  }

  private static Undo createUndo(long transactionId, int unvotedBranchCount) {
    List<Long> branchIds = LongStream.rangeClosed(1, unvotedBranchCount).boxed().toList();
    return new Undo(transactionId, branchIds, 0, UndoMode.VERIFY);
  }

  private @Nullable Object answerStoreCall(String methodName, Object[] arguments)
      throws InterruptedException {
    return switch (methodName) {
      case "getResourceName" -> new ResourceName("payments");
      case "raiseTerm" -> {
        Thread.sleep(setupDelayMs);
        yield arguments[0];
      }
      case "readRecords" -> {
        if (arguments[0].equals(BLOCKED_ID)) {
          testEnd.await();
        } else if (arguments[0].equals(HEALTHY_ID)) {
          healthyStart.complete(true);
        } else if ((Long) arguments[0] >= MIN_SLOW_ID) {
          failurePermits.acquire();
          throw new IllegalStateException("The provider has timed out");
        }
        yield List.of();
      }
      case "readDueRecords" -> {
        if (searchCount.incrementAndGet() == 1) {
          throw new OutOfMemoryError("The first search fails");
        }
        yield List.of();
      }
      case "readTimeMs" -> 0L;
      case "insertRecord" -> true;
      default -> null;
    };
  }
}
