package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.BoundTask;
import org.jspecify.annotations.Nullable;
import org.springframework.core.NestedExceptionUtils;

/**
 * Code that a circuit breaker runs for a blocked caller, on any thread. The breaker can reject it,
 * or give its caller a timeout while it still runs.
 */
public final class GuardedTask {
  /** The task of the Feign method that the calling thread has invoked. */
  private static final ThreadLocal<@Nullable GuardedTask> INVOKED = new ThreadLocal<>();

  private final BoundTask task = BoundTask.createBlockingTask();
  private volatile @Nullable Throwable ownFailure;
  private volatile boolean isEnded;
  private volatile boolean isReplaced;

  /** A later failure is that of the fallback. */
  private volatile boolean hasCallerFailure;

  /** Returns the task of the enclosing {@link #callBreaker}, or null. */
  public static @Nullable GuardedTask findInvoked() {
    return INVOKED.get();
  }

  /** Runs {@code invocation}, which may pass this task to a circuit breaker. */
  public @Nullable Object callBreaker(Invocation invocation) throws Throwable {
    GuardedTask outer = INVOKED.get();
    INVOKED.set(this);
    try {
      return invocation.proceed();
    } catch (Throwable failure) {
      recordCallerFailure(failure);
      throw failure;
    } finally {
      INVOKED.set(outer);
    }
  }

  /** Runs one attempt of {@code code} in the caller's scope. */
  public <T extends @Nullable Object, E extends Throwable> T runAttempt(
      TransactionContext.LocalCallable<T, E> code) throws E {
    ownFailure = null;
    isEnded = false;
    try {
      return TransactionScope.callTask(task, code);
    } catch (Throwable failure) {
      ownFailure = failure;
      throw failure;
    } finally {
      isEnded = true;
    }
  }

  /**
   * Notes the {@code failure} that the caller or its fallback gets. An interrupted attempt can
   * throw first, so only the failure itself shows a timeout.
   */
  @SuppressWarnings("ReferenceEquality")
  public void recordCallerFailure(Throwable failure) {
    Throwable own = ownFailure;
    if (!hasCallerFailure) {
      hasCallerFailure = true;
      isReplaced =
          own == null
              || NestedExceptionUtils.getMostSpecificCause(own)
                  != NestedExceptionUtils.getMostSpecificCause(failure);
    }
  }

  /**
   * Returns whether the caller has got neither the result nor the exception of the last attempt.
   */
  public boolean isResultLost() {
    return isReplaced || !isEnded;
  }
}
