package dev.quorate.spring.http;

import static jakarta.servlet.http.HttpServletResponse.SC_BAD_REQUEST;

import dev.quorate.spring.internal.context.DecisionListeners;
import dev.quorate.spring.internal.context.EarlyResults;
import dev.quorate.spring.internal.context.RequestTransactions;
import jakarta.servlet.ServletRequest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.ErrorResponse;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.DeferredResultProcessingInterceptor;
import org.springframework.web.context.request.async.WebAsyncUtils;

/**
 * Spring MVC dispatches a {@code DeferredResult} that is already set on the handler's thread, where
 * the transaction that has set it is not bound. This makes {@code response} wait for that one.
 */
final class EarlyResultInterceptor implements DeferredResultProcessingInterceptor, AutoCloseable {
  private final DependentResponse response;
  private final RequestTransactions transactions = new RequestTransactions();
  private final RequestTransactions.@Nullable Binding outerBinding =
      RequestTransactions.replaceBinding(transactions.createBinding());
  private volatile @Nullable Thread handlerThread = Thread.currentThread();

  /** The source of the next {@code DeferredResult}, if the handler has returned a future. */
  private final AtomicReference<@Nullable Object> returnedFuture = new AtomicReference<>();

  /** A response that reports success only if the transactions that set its result commit. */
  interface DependentResponse {
    /** With {@code isError}, the result confirms nothing, so it is sent after any outcome. */
    void setResultTransactions(
        CompletableFuture<List<DecisionListeners>> transactions, boolean isError);
  }

  private EarlyResultInterceptor(DependentResponse response) {
    this.response = response;
  }

  /** The interceptor must be closed when the calling thread leaves {@code request}. */
  static EarlyResultInterceptor registerInterceptor(
      ServletRequest request, DependentResponse response) {
    EarlyResultInterceptor interceptor = new EarlyResultInterceptor(response);
    WebAsyncUtils.getAsyncManager(request)
        .registerDeferredResultInterceptor(EarlyResultInterceptor.class, interceptor);
    return interceptor;
  }

  static void recordReturnedFuture(ServletRequest request, CompletableFuture<?> future) {
    if (WebAsyncUtils.getAsyncManager(request)
            .getDeferredResultInterceptor(EarlyResultInterceptor.class)
        instanceof EarlyResultInterceptor interceptor) {
      interceptor.returnedFuture.set(future);
    }
  }

  @Override
  public <T> void postProcess(
      NativeWebRequest request, DeferredResult<T> result, @Nullable Object value) {
    Object source = Objects.requireNonNullElse(returnedFuture.getAndSet(null), result);
    boolean isEarly = Thread.currentThread().equals(handlerThread);
    response.setResultTransactions(
        EarlyResults.findCompleters(source, isEarly, transactions), isErrorResult(value));
  }

  private static boolean isErrorResult(@Nullable Object value) {
    return value instanceof Throwable
        || (value instanceof ProblemDetail problem && problem.getStatus() >= SC_BAD_REQUEST)
        || (value instanceof ErrorResponse error && error.getStatusCode().isError())
        || (value instanceof ResponseEntity<?> entity && entity.getStatusCode().isError());
  }

  @Override
  public void close() {
    handlerThread = null;
    transactions.recordHandlerReturn();
    RequestTransactions.replaceBinding(outerBinding);
  }
}
