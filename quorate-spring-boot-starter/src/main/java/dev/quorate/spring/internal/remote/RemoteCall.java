package dev.quorate.spring.internal.remote;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.PendingWork;
import dev.quorate.spring.internal.context.TransactionScope;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.util.PatternMatchUtils;

/** One call to a participant. It decides which results prevent the commit. */
public final class RemoteCall implements AutoCloseable {
  /** Request headers with which a participant detects that a proxy has changed the request. */
  public static final String REQUEST_METHOD_HEADER = "Quorate-Request-Method";

  public static final String REQUEST_PATH_HEADER = "Quorate-Request-Path";

  private static final Set<String> OPEN_HEADER_VALUES = ConcurrentHashMap.newKeySet();

  /** The requests of Spring's test support reach no network. */
  private static final String[] MOCK_TRANSPORT_PATTERNS = {
    "org.springframework.mock.*", "org.springframework.test.*"
  };

  private static final int MIN_REDIRECT_STATUS = 300;
  private static final int MIN_CLIENT_ERROR_STATUS = 400;
  private static final int MIN_SERVER_ERROR_STATUS = 500;

  private final TransactionContext context;
  private final List<String> transportPatterns;
  private final OutgoingCall call;
  private final PendingWork work;
  private final String headerValue;
  private final AtomicBoolean isHttpCall = new AtomicBoolean();
  private volatile @Nullable Runnable clientErrorRecorder;

  public RemoteCall(TransactionContext context) {
    this(context, List.of());
  }

  RemoteCall(TransactionContext context, List<String> transportPatterns) {
    this.transportPatterns = transportPatterns;
    this.context = context;
    call = context.beginCall();
    TransactionScope.refreshLoggedId();
    work = PendingWork.beginWork(context);
    headerValue = call.getHeaderValue();
  }

  /** Returns whether a client in an outer layer has begun a call with {@code headerValue}. */
  public static boolean isOpenCall(String headerValue) {
    return OPEN_HEADER_VALUES.contains(headerValue);
  }

  static boolean isServerError(int httpStatus) {
    return httpStatus >= MIN_SERVER_ERROR_STATUS;
  }

  public static boolean isRedirect(int httpStatus) {
    return httpStatus >= MIN_REDIRECT_STATUS
        && httpStatus < MIN_CLIENT_ERROR_STATUS
        && httpStatus != HttpURLConnection.HTTP_NOT_MODIFIED;
  }

  /**
   * For a transport whose redirects the starter cannot turn off.
   *
   * @throws IllegalTransactionStateException unless the application has declared {@code
   *     requestClass}
   */
  public void requireDeclaredTransport(Class<?> requestClass) {
    String className = requestClass.getName();
    if (!PatternMatchUtils.simpleMatch(MOCK_TRANSPORT_PATTERNS, className)
        && transportPatterns.stream()
            .noneMatch(pattern -> PatternMatchUtils.simpleMatch(pattern, className))) {
      context.markRollbackOnly("a call through a transport that may follow redirects");
      throw new IllegalTransactionStateException(
          "Transaction %s calls a participant through a transport that may follow a redirect, and send the transaction header to its target. Use one of Spring's request factories or connectors directly, or turn the transport's redirects off and add %s to quorate.non-redirecting-transports"
              .formatted(context, className));
    }
  }

  public String getHeaderValue() {
    return headerValue;
  }

  public void addHttpHeaders(String method, URI url, BiConsumer<String, String> headerSetter) {
    if (isHttpCall.compareAndSet(false, true)) {
      OPEN_HEADER_VALUES.add(headerValue);
    }
    String asciiUrl = url.toASCIIString();
    String path = (asciiUrl.equals(url.toString()) ? url : URI.create(asciiUrl)).getRawPath();
    headerSetter.accept(TransactionContext.TRANSACTION_ID_HEADER, headerValue);
    headerSetter.accept(REQUEST_METHOD_HEADER, method);
    headerSetter.accept(REQUEST_PATH_HEADER, path == null || path.isEmpty() ? "/" : path);
  }

  /** The application sees a failed call although it took effect, and may repeat it. */
  public void recordBodyFailure() {
    context.markRollbackOnly(
        "the response body of a call to a participant failed or was cancelled");
  }

  /** {@code headers} returns the first value of a response header, or null. */
  public void recordHttpResponse(int httpStatus, Function<String, @Nullable String> headers) {
    recordResponse(
        httpStatus,
        headers.apply(TransactionContext.ROLLBACK_ONLY_HEADER) != null,
        headers.apply(TransactionContext.RECEIPT_HEADER));
  }

  /**
   * Notes a response before the application's filters see it. If they turn a 4xx status into an
   * exception, {@link #close} records this response.
   */
  public void observeHttpResponse(int httpStatus, Function<String, @Nullable String> headers) {
    clientErrorRecorder =
        httpStatus < MIN_CLIENT_ERROR_STATUS || isServerError(httpStatus)
            ? null
            : () -> recordHttpResponse(httpStatus, headers);
  }

  /** Discards the observed response, because a filter sends the request again. */
  public void beginAttempt() {
    clientErrorRecorder = null;
  }

  public void recordResponse(
      int httpStatus, boolean hasRollbackOnlyHeader, @Nullable String receipt) {
    clientErrorRecorder = null;
    if (isRedirect(httpStatus)) {
      context.markRollbackOnly(
          "a call to a participant was redirected with HTTP status " + httpStatus);
    } else if (hasRollbackOnlyHeader || isServerError(httpStatus)) {
      context.markRollbackOnly(
          isServerError(httpStatus)
              ? "a call to a participant failed with HTTP status " + httpStatus
              : "a participant reported a failure");
    }
    call.recordReceipt(receipt);
    endCall();
  }

  /** Returns the future of {@code sender}, mapped by {@code recorder}. */
  public <T> CompletableFuture<T> sendAsync(
      Supplier<CompletableFuture<T>> sender, UnaryOperator<T> recorder) {
    CompletableFuture<T> response;
    try {
      response = sender.get();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    CompletableFuture<T> result =
        response.thenApply(recorder).whenComplete((value, failure) -> close());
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
    endCall();
  }

  private void endCall() {
    OPEN_HEADER_VALUES.remove(headerValue);
    work.endWork();
  }
}
