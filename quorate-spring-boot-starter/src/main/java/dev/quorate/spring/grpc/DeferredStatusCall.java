package dev.quorate.spring.grpc;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.DecisionListeners;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Defers a status that a handler sets inside a global transaction until the handler returns. A
 * transactional handler completes its observer before it commits, and the commit may still fail.
 * The messages of a transaction that this service has begun follow its commit.
 */
class DeferredStatusCall<RequestT, ResponseT>
    extends SimpleForwardingServerCall<RequestT, ResponseT> {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredStatusCall.class);

  private volatile @Nullable Thread callbackThread;
  private volatile @Nullable DeferredStatus deferredStatus;
  private volatile boolean hasHandlerFailed;

  /** Completes after the last deferred message. gRPC's contract orders the calls that set it. */
  private volatile CompletableFuture<?> lastOutput = CompletableFuture.completedFuture(true);

  /** Whether a message was discarded although its transaction may have committed. */
  private volatile boolean hasUnknownOutcome;

  private record DeferredStatus(Status status, Metadata trailers, boolean isFromCallback) {}

  DeferredStatusCall(ServerCall<RequestT, ResponseT> delegate) {
    super(delegate);
  }

  @Override
  public void sendMessage(ResponseT message) {
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    if (initiators.isEmpty() && lastOutput.isDone()) {
      super.sendMessage(message);
      return;
    }
    enqueueOutput(
        initiators,
        isCommitted -> {
          if (isCommitted) {
            super.sendMessage(message);
          } else if (initiators.stream().noneMatch(DecisionListeners::isRolledBack)) {
            hasUnknownOutcome = true;
          }
        });
  }

  /**
   * Runs {@code output} after all earlier output, with whether {@code initiators} have committed.
   */
  private void enqueueOutput(List<DecisionListeners> initiators, Consumer<Boolean> output) {
    lastOutput =
        lastOutput
            .thenAcceptBoth(
                DecisionListeners.combineDecisions(initiators),
                (previous, isCommitted) -> output.accept(isCommitted))
            .exceptionally(
                failure -> {
                  LOGGER.debug("Sending the deferred output of a gRPC call failed", failure);
                  return null;
                });
  }

  @Override
  public void close(Status status, Metadata trailers) {
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    if (status.isOk() && (!initiators.isEmpty() || !lastOutput.isDone() || hasUnknownOutcome)) {
      if (initiators.isEmpty()) {
        deferredStatus = null;
      }
      enqueueOutput(
          initiators, isCommitted -> handleDecision(isCommitted && !hasUnknownOutcome, trailers));
    } else if (isInCallback() && TransactionContext.getCurrent() != null) {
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

  final boolean hasStatusFromCallback() {
    DeferredStatus deferred = deferredStatus;
    return deferred != null && deferred.isFromCallback();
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
