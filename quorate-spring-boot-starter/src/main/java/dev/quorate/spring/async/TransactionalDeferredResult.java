package dev.quorate.spring.async;

import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.TransactionContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.ErrorResponse;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * A {@code DeferredResult} whose value belongs to the global transaction that sets it, and is sent
 * after the commit. A rollback discards the value, and leaves the result to a retry, to {@link
 * #setErrorResult} or to its timeout.
 *
 * <p>An exception, or a value with an error status, is sent after any outcome.
 *
 * @param <T> the type of the value
 */
public class TransactionalDeferredResult<T> extends DeferredResult<T> {
  private final CompletionQueue completions = new CompletionQueue();

  public TransactionalDeferredResult() {}

  public TransactionalDeferredResult(Long timeoutMs) {
    super(timeoutMs);
  }

  public TransactionalDeferredResult(@Nullable Long timeoutMs, Object timeoutResult) {
    super(timeoutMs, timeoutResult);
  }

  public TransactionalDeferredResult(@Nullable Long timeoutMs, Supplier<?> timeoutResult) {
    super(timeoutMs, timeoutResult);
  }

  /**
   * Sets {@code result} when the calling thread's transactions have committed, or now in a local
   * scope. The first result that takes effect wins.
   *
   * @return false if the result is already set or expired
   * @throws OutcomeUnknownException if {@code result} is no error, and the calling thread has
   *     neither a transaction nor a local scope ({@link TransactionContext#runLocal}), and is not
   *     in the handler that created this result; the request then gets the same exception
   */
  @Override
  public final boolean setResult(@Nullable T result) {
    return isError(result)
        ? !isSetOrExpired() && completions.submitError(() -> super.setResult(result))
        : completions.submitValue(
            isSetOrExpired(), () -> super.setResult(result), super::setErrorResult);
  }

  /** Like {@link #setResult}, because Spring sends any object but an error with the status 200. */
  @Override
  public final boolean setErrorResult(Object result) {
    return isError(result)
        ? !isSetOrExpired() && completions.submitError(() -> super.setErrorResult(result))
        : completions.submitValue(
            isSetOrExpired(), () -> super.setErrorResult(result), super::setErrorResult);
  }

  /** {@code callback} runs in a local scope, so it can set any result. */
  @Override
  public final void onTimeout(Runnable callback) {
    super.onTimeout(() -> TransactionContext.runLocal(callback::run));
  }

  /** {@code callback} runs in a local scope, so it can set any result. */
  @Override
  public final void onError(Consumer<Throwable> callback) {
    super.onError(failure -> TransactionContext.runLocal(() -> callback.accept(failure)));
  }

  /** Precedes the use of this result as the calling thread's response. */
  final void verifyResponse() {
    completions.verifyConsumer();
    if (!hasResult()
        && completions.listDeadlockSignals().stream().anyMatch(CompletableFuture::isDone)) {
      throw new IllegalStateException(
          "The transaction of this request has set this result, which takes effect at the decision, and the decision waits for this response. Create the result in the handler");
    }
  }

  private static boolean isError(@Nullable Object result) {
    return result instanceof Throwable
        || (result instanceof ProblemDetail problem
            && problem.getStatus() >= HttpStatus.BAD_REQUEST.value())
        || (result instanceof ErrorResponse error && error.getStatusCode().isError())
        || (result instanceof ResponseEntity<?> entity && entity.getStatusCode().isError());
  }
}
