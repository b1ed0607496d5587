package dev.quorate.spring.internal.remote;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.PendingWork;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call to a participant. It decides which results prevent the commit. */
public final class RemoteCall implements AutoCloseable {
  /** A response header with the method of a request that no participant has redirected. */
  public static final String REQUEST_METHOD_HEADER = "Quorate-Request-Method";

  private static final int MIN_CLIENT_ERROR_STATUS = 400;
  private static final int MIN_SERVER_ERROR_STATUS = 500;

  private final TransactionContext context;
  private final OutgoingCall call;
  private final PendingWork work;
  private volatile @Nullable Runnable clientErrorRecorder;

  public RemoteCall(TransactionContext context) {
    this.context = context;
    call = context.beginCall();
    work = PendingWork.beginWork(context);
  }

  static boolean isServerError(int httpStatus) {
    return httpStatus >= MIN_SERVER_ERROR_STATUS;
  }

  public String getHeaderValue() {
    return call.getHeaderValue();
  }

  /** {@code headers} returns the first value of a response header, or null. */
  public void recordHttpResponse(
      String requestMethod, int httpStatus, Function<String, @Nullable String> headers) {
    if (!requestMethod.equals("GET")
        && !requestMethod.equals("HEAD")
        && Objects.equals(headers.apply(REQUEST_METHOD_HEADER), "GET")) {
      context.markRollbackOnly(
          "a redirect replaced a " + requestMethod + " request with a GET request");
    }
    recordResponse(
        httpStatus,
        headers.apply(TransactionContext.ROLLBACK_ONLY_HEADER) != null,
        headers.apply(TransactionContext.RECEIPT_HEADER));
  }

  /**
   * Notes a response before the application's filters see it. If they turn a 4xx status into an
   * exception, {@link #close} records this response.
   */
  public void observeHttpResponse(
      String requestMethod, int httpStatus, Function<String, @Nullable String> headers) {
    clientErrorRecorder =
        httpStatus < MIN_CLIENT_ERROR_STATUS || isServerError(httpStatus)
            ? null
            : () -> recordHttpResponse(requestMethod, httpStatus, headers);
  }

  /** Discards the observed response, because a filter sends the request again. */
  public void beginAttempt() {
    clientErrorRecorder = null;
  }

  public void recordResponse(
      int httpStatus, boolean hasRollbackOnlyHeader, @Nullable String receipt) {
    clientErrorRecorder = null;
    if (hasRollbackOnlyHeader || isServerError(httpStatus)) {
      context.markRollbackOnly(
          isServerError(httpStatus)
              ? "a call to a participant failed with HTTP status " + httpStatus
              : "a participant reported a failure");
    }
    call.recordReceipt(receipt);
    work.endWork();
  }

  /** Returns the future of {@code sender}, but completed after {@code recorder} has run. */
  public <T> CompletableFuture<T> sendAsync(
      Supplier<CompletableFuture<T>> sender, Consumer<T> recorder) {
    CompletableFuture<T> response;
    try {
      response = sender.get();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    CompletableFuture<T> result =
        response.whenComplete(
            (value, failure) -> {
              if (value != null) {
                recorder.accept(value);
              }
              close();
            });
    // The caller can fail the result itself, through cancel or orTimeout.
    var unused = result.whenComplete((value, failure) -> close());
    return result;
  }

  /** Ends the call. Without a response it is a failure. */
  @Override
  public void close() {
    Runnable recorder = clientErrorRecorder;
    if (recorder != null) {
      recorder.run();
    }
    call.close();
    work.endWork();
  }
}
