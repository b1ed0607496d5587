package dev.quorate.client;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs independent steps of a global transaction at the same time. */
public final class ConcurrentCalls {
  /** A call to a participant, or a local transaction. */
  @FunctionalInterface
  public interface Call<E extends Exception> {
    void run() throws E;
  }

  private final @Nullable TransactionContext context = TransactionContext.getCurrent();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final CountDownLatch completion;

  private ConcurrentCalls(int callCount) {
    completion = new CountDownLatch(callCount);
  }

  /** Like {@link #runAll(Executor, List)}. */
  @SafeVarargs
  @SuppressWarnings("varargs") // List.of copies the array.
  public static <E extends Exception> void runAll(Executor executor, Call<E>... calls) throws E {
    runAll(executor, List.of(calls));
  }

  /**
   * Runs {@code calls} on {@code executor}, in the calling thread's global transaction if it has
   * one, and returns once all have succeeded.
   *
   * <p>If a call throws or {@code executor} rejects it, the transaction becomes rollback-only, and
   * the calls that have not started are skipped. This method waits for the running ones, and then
   * throws the first failure, with the others as suppressed exceptions.
   *
   * @throws QuorateException with {@link ErrorCode#TRANSACTION_CLOSED} at the transaction's
   *     timeout, or with {@link ErrorCode#INTERRUPTED}; calls may then still run, but the
   *     transaction is rollback-only
   */
  public static <E extends Exception> void runAll(Executor executor, List<? extends Call<E>> calls)
      throws E {
    ConcurrentCalls group = new ConcurrentCalls(calls.size());
    for (Call<E> call : calls) {
      group.submitCall(executor, call);
    }
    group.waitForCalls();
    group.<E>throwFirstFailure();
  }

  private void submitCall(Executor executor, Call<?> call) {
    try {
      TransactionContext.wrapExecutor(executor).execute(() -> runCall(call));
    } catch (RuntimeException | Error rejection) {
      recordFailure(rejection);
      completion.countDown();
    }
  }

  private void runCall(Call<?> call) {
    try {
      if (failures.isEmpty()) {
        call.run();
      }
    } catch (Throwable failure) {
      recordFailure(failure);
    } finally {
      completion.countDown();
    }
  }

  private void recordFailure(Throwable failure) {
    // The cause must precede the failures that the flag provokes in other calls.
    failures.add(failure);
    if (context != null) {
      context.markRollbackOnly(failure.getClass().getName());
    }
  }

  private void waitForCalls() {
    if (context == null ? waitWithoutTimeout() : context.waitForWork(completion)) {
      return;
    }
    String state = " with " + completion.getCount() + " unfinished concurrent calls";
    recordFailure(
        Thread.currentThread().isInterrupted()
            ? new QuorateException(ErrorCode.INTERRUPTED, "The thread was interrupted" + state)
            : new QuorateException(
                ErrorCode.TRANSACTION_CLOSED, "Transaction " + context + " timed out" + state));
  }

  private boolean waitWithoutTimeout() {
    try {
      completion.await();
      return true;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"}) // A failure is an E or is unchecked.
  private <E extends Throwable> void throwFirstFailure() throws E {
    Throwable first = failures.peek();
    if (first != null) {
      failures.stream().filter(failure -> failure != first).forEach(first::addSuppressed);
      throw (E) first;
    }
  }
}
