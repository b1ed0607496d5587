package dev.quorate.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ConcurrentCallsTest {
  private static final Executor THREAD_PER_TASK = task -> new Thread(task).start();

  private final AtomicInteger runCount = new AtomicInteger();

  @Property(seed = "1", tries = 100)
  void allCallsEndInTheContextAndAnyFailurePreventsTheCommit(
      @ForAll @Size(min = 1, max = 5) List<Boolean> failureFlags) {
    TransactionContext context = TransactionContext.forTransaction(42);
    CyclicBarrier allStarted = new CyclicBarrier(failureFlags.size());
    List<TransactionContext> observedContexts = Collections.synchronizedList(new ArrayList<>());
    List<ConcurrentCalls.Call<Exception>> calls = new ArrayList<>();
    for (boolean isFailing : failureFlags) {
      calls.add(
          () -> {
            allStarted.await(1, MINUTES);
            Thread.sleep(isFailing ? 0 : 3);
            observedContexts.add(TransactionContext.getCurrent());
            if (isFailing) {
              throw new IOException();
            }
          });
    }

    Throwable thrown = catchFailure(context, () -> ConcurrentCalls.runAll(THREAD_PER_TASK, calls));

    int failureCount = Collections.frequency(failureFlags, true);
    assertThat(observedContexts).hasSameSizeAs(calls).containsOnly(context);
    assertThat(context.isRollbackOnly()).isEqualTo(failureCount > 0);
    assertThat(thrown == null ? 0 : 1 + thrown.getSuppressed().length).isEqualTo(failureCount);
  }

  @Test
  void failureOutsideATransactionIsThrownUnchangedAndSkipsQueuedCalls() {
    Error failure = new StackOverflowError();

    assertThatThrownBy(
            () ->
                ConcurrentCalls.runAll(
                    Runnable::run,
                    runCount::incrementAndGet,
                    () -> {
                      throw failure;
                    },
                    runCount::incrementAndGet))
        .isSameAs(failure);
    assertThat(runCount).hasValue(1);
  }

  @Test
  void rejectionPreventsTheCommit() {
    TransactionContext context = TransactionContext.forTransaction(42);
    Executor fullExecutor =
        task -> {
          throw new RejectedExecutionException();
        };

    assertThat(catchFailure(context, () -> ConcurrentCalls.runAll(fullExecutor, () -> {})))
        .isInstanceOf(RejectedExecutionException.class);
    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  void timeoutPreventsTheCommitAndSkipsQueuedCalls() {
    assertWaitFails(
        TransactionContext.forTransaction(42, Duration.ofMillis(10)), ErrorCode.TRANSACTION_CLOSED);
  }

  @Test
  void interruptPreventsTheCommitAndSkipsQueuedCalls() {
    Thread.currentThread().interrupt();
    assertWaitFails(TransactionContext.forTransaction(42), ErrorCode.INTERRUPTED);
    assertThat(Thread.interrupted()).isTrue();
  }

  private void assertWaitFails(TransactionContext context, ErrorCode expectedCode) {
    List<Runnable> queue = new ArrayList<>();

    Throwable thrown =
        catchFailure(context, () -> ConcurrentCalls.runAll(queue::add, runCount::incrementAndGet));
    queue.forEach(Runnable::run);

    assertThat(thrown).hasFieldOrPropertyWithValue("code", expectedCode);
    assertThat(context.isRollbackOnly()).isTrue();
    assertThat(runCount).hasValue(0);
  }

  private static Throwable catchFailure(
      TransactionContext context, ConcurrentCalls.Call<Exception> call) {
    try (var scope = context.bind()) {
      return catchThrowable(call::run);
    }
  }
}
