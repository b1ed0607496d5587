package dev.quorate.spring.internal.context;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.internal.participant.FutureWaits;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * Records which transactions complete a future or a {@code DeferredResult}. Spring MVC registers
 * its callback only after the handler has returned, so this class registers one earlier.
 */
final class ObservedResult {
  /** Bounds the wait for a callback that other code has replaced, or that follows a slow one. */
  private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(1);

  /** Each thread that wakes in {@code join} may take one, and the completing thread needs one. */
  private static final int FUTURE_CALLBACK_COUNT = 8;

  /** Bounds the pause of a thread that has taken a callback, but has not completed the future. */
  private static final Duration COMPLETING_THREAD_TIMEOUT = Duration.ofSeconds(1);

  /** The methods of a future and its tasks that run the callbacks on the completing thread. */
  private static final Set<String> COMPLETING_METHODS =
      Set.of(
          "complete",
          "completeExceptionally",
          "cancel",
          "obtrudeValue",
          "obtrudeException",
          "run",
          "exec");

  private static final Field RESULT_HANDLER_FIELD =
      requireNonNull(ReflectionUtils.findField(DeferredResult.class, "resultHandler"));
  private static final WeakIdentityMap<ObservedResult> OBSERVATION_BY_RESULT =
      new WeakIdentityMap<>();

  static {
    ReflectionUtils.makeAccessible(RESULT_HANDLER_FIELD);
  }

  /**
   * The transactions that can have completed the result. The value is true if the result is an
   * argument, which the transaction may also complete on a thread without its context.
   */
  private final Map<DecisionListeners, Boolean> candidates = new ConcurrentHashMap<>();

  private final CompletableFuture<List<DecisionListeners>> completers = new CompletableFuture<>();

  private ObservedResult() {}

  /** Returns null if {@code result} is complete. */
  static @Nullable ObservedResult observeResult(Object result) {
    if (!isUnset(result)) {
      return null;
    }
    ObservedResult existing = findObservation(result);
    if (existing != null) {
      return existing;
    }
    ObservedResult created = new ObservedResult();
    existing = OBSERVATION_BY_RESULT.putIfAbsent(result, created);
    if (existing != null) {
      return existing;
    }
    if (result instanceof DeferredResult<?> deferred) {
      // DeferredResult guards its only callback with its monitor.
      synchronized (deferred) {
        if (deferred.isSetOrExpired()) {
          created.completers.complete(List.of());
        } else if (ReflectionUtils.getField(RESULT_HANDLER_FIELD, deferred) == null) {
          deferred.setResultHandler(value -> created.recordCompletingThread());
        }
      }
    } else {
      for (int index = 0; index < FUTURE_CALLBACK_COUNT; index++) {
        var unused =
            ((CompletableFuture<?>) result)
                .whenComplete((value, failure) -> created.handleFutureEnd());
      }
    }
    return created;
  }

  static @Nullable ObservedResult findObservation(Object result) {
    return OBSERVATION_BY_RESULT.getValue(result);
  }

  static boolean isUnset(Object result) {
    try {
      return result instanceof DeferredResult<?> deferred
          ? !deferred.hasResult()
          : !((CompletableFuture<?>) result).isDone();
    } catch (UnsupportedOperationException minimalStage) {
      return false; // Its holder cannot complete it.
    }
  }

  void addCandidate(DecisionListeners transaction, boolean isArgument) {
    candidates.merge(transaction, isArgument, Boolean::logicalOr);
  }

  void removeCandidate(DecisionListeners transaction) {
    candidates.remove(transaction);
  }

  /** Returns the candidates that have the result as an argument. */
  List<DecisionListeners> listOwners() {
    return candidates.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the transactions that have completed the result, which must be complete. */
  CompletableFuture<List<DecisionListeners>> findCompleters() {
    return completers.isDone()
        ? completers
        : completers.completeOnTimeout(
            List.copyOf(candidates.keySet()), CALLBACK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void recordCompletingThread() {
    completers.complete(DecisionListeners.listUndecided());
  }

  private void handleFutureEnd() {
    if (completers.isDone()) {
      return;
    }
    if (isOnCompletingThread()) {
      recordCompletingThread();
      return;
    }
    // Pausing here leaves the next callback to the completing thread.
    if (!candidates.isEmpty()) {
      try {
        FutureWaits.getResult(
            completers, COMPLETING_THREAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException unknownThread) {
        // The candidates replace it.
      }
    }
    completers.complete(List.copyOf(candidates.keySet()));
  }

  /** A thread that waits for a future, or adds a stage to it, can also run its callbacks. */
  private static boolean isOnCompletingThread() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .dropWhile(frame -> !isFutureFrame(frame))
                    .takeWhile(ObservedResult::isFutureFrame)
                    .anyMatch(frame -> COMPLETING_METHODS.contains(frame.getMethodName())));
  }

  private static boolean isFutureFrame(StackWalker.StackFrame frame) {
    return frame.getClassName().startsWith(CompletableFuture.class.getName());
  }
}
