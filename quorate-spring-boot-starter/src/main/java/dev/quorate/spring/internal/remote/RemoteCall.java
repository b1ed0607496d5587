package dev.quorate.spring.internal.remote;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.ObservedFuture;
import dev.quorate.spring.internal.context.TransactionScope;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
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

  private static final Map<String, RemoteCall> OPEN_CALLS = new ConcurrentHashMap<>();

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
  private volatile boolean hasClientErrorStatus;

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
    TransactionContext current = TransactionContext.getCurrent();
    RemoteCall call = OPEN_CALLS.get(headerValue);
    // The handler of a call to this process has another context, and may forward the header.
    return call != null
        && (current == null
            || current.equals(call.context)
            || !current.hasSameTransaction(call.context));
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
      OPEN_CALLS.put(headerValue, this);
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

  /**
   * Notes that the caller gets an exception instead of the result, as when the body cannot be
   * decoded. Only the exception for a 4xx status tells the caller what the participant has
   * answered.
   */
  public void recordCallerFailure() {
    if (!hasClientErrorStatus) {
      context.markRollbackOnly("a call to a participant ended with an exception for its caller");
    }
  }

  public PendingWork getWork() {
    return work;
  }

  /** Notes the {@code future} from which the caller gets the result. */
  public void setFuture(Future<?> future) {
    work.setFuture(future);
  }

  /** Returns the future to give the caller instead of {@code result}. */
  public <T> CompletableFuture<T> observeResult(CompletableFuture<T> result) {
    // A call that times out rolls back whether or not its receipt reports a write.
    ObservedFuture<T> observed = ObservedFuture.observeFuture(result, work);
    setFuture(observed);
    return observed;
  }

  /** {@code headers} returns the first value of a response header, or null. */
  public void recordHttpResponse(int httpStatus, Function<String, @Nullable String> headers) {
    InnerOutcomes.recordHeader(context, headers.apply(InnerOutcomes.HEADER));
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
    InnerOutcomes.recordHeader(context, headers.apply(InnerOutcomes.HEADER));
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
    hasClientErrorStatus = httpStatus >= MIN_CLIENT_ERROR_STATUS && !isServerError(httpStatus);
    if (hasClientErrorStatus) {
      call.recordRefusal(receipt);
    } else {
      call.recordReceipt(receipt);
      if (CallReceipts.reportsBranches(receipt)) {
        work.recordWrite();
      }
    }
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
    var unused = result.whenComplete((value, failure) -> close()); // For a cancellation.
    return observeResult(result);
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
    OPEN_CALLS.remove(headerValue);
    work.endWork();
  }
}
