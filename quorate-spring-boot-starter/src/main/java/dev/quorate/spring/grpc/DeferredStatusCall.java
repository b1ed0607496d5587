package dev.quorate.spring.grpc;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.DecisionListeners;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Defers a status that a handler sets inside a global transaction until the handler returns. A
 * transactional handler completes its observer before it commits, and the commit may still fail.
 */
class DeferredStatusCall<RequestT, ResponseT>
    extends SimpleForwardingServerCall<RequestT, ResponseT> {
  private volatile @Nullable Thread callbackThread;
  private volatile @Nullable DeferredStatus deferredStatus;
  private volatile boolean hasHandlerFailed;

  private record DeferredStatus(Status status, Metadata trailers, boolean isFromCallback) {}

  DeferredStatusCall(ServerCall<RequestT, ResponseT> delegate) {
    super(delegate);
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (status.isOk()
        && DecisionListeners.tryAddListener(isCommitted -> handleDecision(isCommitted, trailers))) {
      return;
    }
    if (isInCallback() && TransactionContext.getCurrent() != null) {
      deferStatus(status, trailers);
    } else {
      // A handler that catches the commit's exception replaces the deferred status.
      deferredStatus = null;
      super.close(status, trailers);
    }
  }

  private void handleDecision(boolean isCommitted, Metadata trailers) {
    Status status =
        isCommitted
            ? Status.OK
            : Status.UNKNOWN.withDescription(
                "The global transaction rolled back, or its outcome is unknown");
    if (isInCallback()) {
      deferStatus(status, trailers);
    } else {
      super.close(status, trailers);
    }
  }

  /** Like {@link #runCallback}, for the callback that gets a request message. */
  void deliverMessage(Runnable callback) {
    runCallback(callback);
  }

  final boolean hasStatus() {
    return deferredStatus != null;
  }

  /** Runs a callback of the handler, and then sends the status that it has set. */
  final void runCallback(Runnable callback) {
    boolean wasOpen = deferredStatus == null;
    invokeHandler(callback);
    DeferredStatus deferred = deferredStatus;
    if (wasOpen && deferred != null && deferred.isFromCallback()) {
      sendDeferredStatus();
    }
  }

  /** After an exception, gRPC or an exception handler chooses the status. */
  void invokeHandler(Runnable callback) {
    callbackThread = Thread.currentThread();
    try {
      callback.run();
    } catch (Throwable failure) {
      hasHandlerFailed = true;
      throw failure;
    } finally {
      callbackThread = null;
    }
  }

  /**
   * Precedes the transmission of a deferred status. It may block, add trailers, and return another
   * status.
   */
  Status prepareStatus(Status status, Metadata trailers) {
    return status;
  }

  final boolean isInCallback() {
    return Thread.currentThread().equals(callbackThread);
  }

  final void deferStatus(Status status, Metadata trailers) {
    if (deferredStatus != null) {
      throw new IllegalStateException("The call is already closed; cannot send " + status);
    }
    deferredStatus = new DeferredStatus(status, trailers, isInCallback());
  }

  final void sendDeferredStatus() {
    DeferredStatus deferred = deferredStatus;
    if (deferred != null) {
      Status status = prepareStatus(deferred.status(), deferred.trailers());
      if (!hasHandlerFailed) {
        super.close(status, deferred.trailers());
      }
    }
  }
}
